# The record of 4.0.0

The redesigns since 3.1.0 were checked from outside in two rounds, with clients that share no code with the product or its harness.
[A third round](#the-third-round-large-rooms-hubs-and-regions) followed the later ones, and [the last](#the-last-round) has each promise's result for the release.

| round | what had changed |
| --- | --- |
| first, up to 08f15308 | `init`, numbered erasures, the conversion after one stop, each gateway's clock with the grace, controls, and `session_reused` |
| second, from 97d1edb1 | [owners of votes](owners-of-votes.md), a Welcome that says what is saved, several entries in flight, packed runs, no wait inside Apply, the pace with waking, the margin, cohorts, summaries and `affected.csv` |

No acknowledged data was lost, nothing erased came back, and no two finals on one question differed. Eight other faults were found. Seven are fixed, and one is a limit of the design.
The last whole run was on adb16c88. After the fixes of faults 7 and 8, only their own scenes and that of the controls were run again.

## Method

Real processes ran on loopback. The machine had 32 cores and a load of 30 to 240, so nothing here measures speed. The scripts are not in the repository.

**The record.** Three or five nodes and three edges serve 27 rooms on three relays for 70 to 200 s, with an allowance of 20 s or 120 s. Clients post JSON each second. One relay fails every 50 s, in turn for everyone and for two in three. Two sessions a second join, and are registered up to 9.5 s after `joined_at`. Some clients crash, some repeat what was acknowledged, and some hold their reports for all but 4 s of the allowance while they change relay and gateway. Six agents ask the same questions again and again, at any process.

Meanwhile nodes are killed, stopped, paused, emptied and cut off, alone or together, and edges are killed, paused, cut off and replaced. Two runs begin on 3.1.0, and crash the conversion up to seven times. Afterwards every ack is held against the exports, every answer against the acks and the earlier answers, and the last answers against `diagnose`: on all rooms, on each `evidence=relays` export, and for incidents.

The eight records on 08f15308 had 62 faults, 133,365 acks and 46,521 answers, of which 10,152 were final.

**Aimed scenes.** The new code was read for ways to break it, and each guess became a script. Four of the first round's six faults came from such guesses, one from the record, and one from comparing incidents in a scene that was meant for verdicts.

The second round repeated all of that, and added these.

| check | what it does |
| --- | --- |
| the record with tags | A provider also fails every 50 s. Incidents, summaries and `affected.csv` are read all along, and each that is called final must stand |
| streams | 84 WebSocket clients, written from [the specification](../docs/formats/wire.md), send beside 10,000 of the benchmark's. Every field is random, with values at the encodings' edges. Messages hold runs, holes, shuffles and repeats with other contents. Connections break every few seconds, and a client drops what a Welcome confirms. Besides kills, pauses and a lost disk, a majority stalls for a second at a time, to put several entries in flight. A second run makes half of the reports late |
| cohorts | In 180 past rooms, a provider, a relay or both fail. Late rooms, erasures and crashes follow, with the caches filled before each |
| a lone copy | On seven nodes, two copies of a shard hang. The third is up to date, has missed late rooms or erasures, or is rolled back. Each answer must be a 503 or have the digest of `diagnose` |
| the pace | 21 calls at two edges use every default. Alarms and tickets come while a node is well, hung and dead |
| a kill after a restart | One node restarts cleanly, and another is killed as soon as all copies are current |

## What was found

| | fault | seen on | now |
| --- | --- | --- | --- |
| 1 | Once any verdict had read a control, a past event on new relay ids was `revised` at its first answer. The totals have one watermark for all time | 437d11ee | fixed by b8be4730 |
| 2 | A final relay incident was not judged again when late reports or erasures changed its control. The totals' subject equalled the empty one, which was passed over | 437d11ee | fixed by 238d02b5 |
| 3 | A straggler who comes back within the allowance, at a gateway other than its last, and finds that one hung or cut off, is late. 3.1.0 passes the same scene | 14951d8f | the margin of 725c9ccd covers one such try, and the scene passes. More is a limit, in [the promises](../docs/promises.md), as no shard knows of that client |
| 4 | An edge that hung for 6 s in 8, and kept a client, never lapsed. One crashed client there held every relay, and nothing was final 330 s after `to` | 78d58015 | fixed by 08f15308: 226 s, as with a dead edge |
| 5 | When late rooms made a final verdict need a control, and a past session still owed reports, it got 503 in place of `revised` | 238d02b5 | passes on c94a69da |
| 6 | After late rooms of a control are erased, nodes warn that a final has changed with no late evidence. The answer is right, and is `revised` only because of its stored final. By reading, a lane that is gone has no time of creation, so its votes no longer count as late | 238d02b5 | passes on 97d1edb1, where a vote stores what it is late for |
| 7 | With a shard down and its last copy up to date, 10 of 36 settled tickets of people with tags got 503, "cohorts were not read in time". Without tags all 36 were answered. By reading, each round of a search waits anew to learn that the majority is gone | 8971e835 | fixed by d1e71002: all 36 |
| 8 | A node died within seconds of another's clean restart, though that one was ready. Half of the shards had no leader, and `status` asked for `vouch`. By reading, a copy that hears the third voter before it inherits its anchor keeps that anchor until its next probe, 10 s later. 3ce5495b has the fault too | 97d1edb1 | fixed by af162986: none in 60 rounds |

By reading alone, a gateway that was refusing by itself, as on a slow link, never lapsed. 725c9ccd lets it, which was not tried here.
The second round read the packing of runs, the entries in flight, the notices, the owners' pages and the shared searches for cohorts, and found no way to lose a report or change a final.

## Each promise

| promise | result | how far it was tried |
| --- | --- | --- |
| What is acknowledged survives crashes, unchanged and once | held | every record, and 448,240 reports of 3,000 WebSocket clients of 3.1.0 |
| It survives a lost or rolled-back disk | held | emptied nodes in the records; a rollback only across the upgrade. Kills lose no unsynced write, so a real power cut is not covered |
| A reused session id gets 409 and saves nothing, and a true repeat never does | held | 1,193 posts with random orders, clock steps, dropped `seq`s, seals and crashes |
| The same reports give the same digest, at any node and from `diagnose` | held | also with `evidence=relays`, and after late and erased rooms |
| An answer reads all that was acknowledged before it | held | `coverage.reports` of every answer |
| Finals agree, come after the watermark, and none is followed by a provisional one | held | every answer |
| Late data makes a verdict `revised`, and nothing else does | held | `earlier` was not checked |
| No watermark goes back | held for rooms | also across the upgrade. A relay's cannot be seen from outside |
| A report within the allowance is never late, whichever relay it names | held | also for stragglers across the upgrade |
| The allowance stands while the service fails | held, within the limit of fault 3 | outages of 40 s at an allowance of 20 s |
| The grace | held | 21 registrations were late. None got 200 within 10 s, and those that were looked at were first tried at a gateway that was dead, paused or cut off |
| A healthy room is final after 45 s | held | 42.0 to 42.7 s with no fault |
| Any verdict is final after 5 minutes | held | at most 268 s, with 16 deaths of edges in 3 minutes |
| A gateway's failure delays no other room | not covered | the median for healthy rooms stayed at 44 s, but rooms were not kept to one gateway |
| Final incidents are those of `diagnose`, with the same ids | held | also after late and erased rooms |
| Data, tokens, issued verdicts and clients of 3.1.0 survive the upgrade | held | with crashes in the conversion, and with a node that lagged, was emptied or was rolled back. Older releases are not covered |
| A backup restores, and nothing erased is served or stays on a disk | held | each node away in turn, logs of two nodes, logs with hashes only, a backup of 3.1.0, a crash in the restore, and a second restore. One log alone is refused. The archive is not covered |
| Only `init` founds a cluster | held | 12 rounds of three calls at once, with kills |
| What an Ack or a Welcome confirms is in the next export, once, with every field as first sent | held | about 47,000 reports a run, a quarter of them confirmed by a Welcome. How many were packed, or in flight together, was not counted |
| A lone copy gives a whole answer or none | held | about 290 tickets a run with a shard down |
| A shard that is down refuses only the tickets that need it | see fault 7 | the refusals' reasons were read, but not held against who owns which relay |
| One dead node stops no shard | see fault 8 | every record, and the kill after a restart |
| Cohorts' incidents are those of `diagnose`, and convict no relay | held | live and past, and after late and erased rooms |
| Summaries and `affected.csv` agree at all nodes and with what was planted, and finals stand | held | who was hit, not for how long. After a late or erased room, lists were read only once the incidents had been judged again |
| The first tags stand, and go with an erased room | held | the files were searched for them, and those of the kept rooms were found |
| An Alarm or a ticket wakes its room, and no other | held | in 0.1 s and 0.5 s, also with a node hung or dead. Only calls of three |
| The pace delays no final, and a crashed client delays one to 162 s | held | 42.2 to 42.6 s, and 162.4 s |

Not covered: a seal so slow that Apply rests, summaries of large rooms, tags from addresses, the shipped clients' choice of what may wait, invalid reports, lists of witnesses, timelines, the search for people, how far a provisional verdict reads behind, full disks, wrong clocks, overload, changes of members, retention, the webhook, access, and whether verdicts are right.

## Every run that failed

| run | why |
| --- | --- |
| the record with every kind of fault, four times in four | 4, 5, 6 and 4 late reports of fault 3. The first run did not note failed tries, so its cause is inferred |
| the third of those | It also made only one fault, as a restarted node answered 503 for minutes. Its logs were not kept. The recorder's own proxy searched `/proc` before each handshake, at a load of 120, and is the likely cause. With that search moved aside it did not recur |
| the scenes of faults 1 to 6 | as above, on each commit before the fix. Fault 8 is a race, and took 4 to 9 rounds in the five runs of seven that met it |
| two records of an upgrade | The check was wrong: it expected the grace of 3.1.0, which has none |
| the WebSocket clients, twice | The check was wrong: the benchmark's own stragglers are up to 90 s late, and the allowance was 20 s. At 95 s none is late |
| the restore, twice in five | fault 8, which is how it was found |
| the first two runs of streams | The check was wrong. It took the export's end mark for a changed field, and did not expect that an export with evidence can fail. It gave that 5 s at a load of over 100, and kept no reason |
| the controls, twice on adb16c88 | The check was wrong. At a load of over 400 it took minutes to send its rooms, so some were late, and it took first answers that were `revised` for finals. It passed unchanged on af162986 |
| a lone copy, once | Two nodes were gone when their pause ended, with nothing in their logs. A stopped process runs no code, so a signal from outside is likely. Its source was not found |

## Wrong guesses

- The scene of fault 4 passed twice. An edge says goodbye to a shard on which it has had no session for two minutes, which ended the wait. It fails only if the client that stays is on the crashed one's shard.
- Rooms that were quiet at the upgrade looked as if they would hold no relay. The old state names them, and they do.
- A late report under a dropped `seq`, or a clock that stepped back before a seal, looked as if it could pass for a second stay. Neither does.
- Fault 8 first showed as one erasure's 503 while 13 clusters were starting, and I put it down to the load. Four repeats showed one that went on for two minutes.
- A late room that only answers a cohort's roll call looked as if it could change a shared search with no notice. Every such report that names a relay is also a vote.

## The third round: large rooms, hubs and regions

No acknowledged data was lost, nothing erased came back, and no two finals differed. Two faults of the product were found and fixed.
The last runs were on f50b5f26, at a machine load of 4 to 37. The earlier ones had a load of 50 to 220.

The record and the streams ran again with six nodes and lanes of two or four. The counters of calls show that they passed hubs, judges and batches. Three checks are new.

| check | what it does |
| --- | --- |
| the drill `large` | It is part of the harness in `test/faults`. Hubs fail under ids of over 256 lanes, and each quiet answer is held against the offline desk |
| three regions | The record, with 160 ms between zones. Whole regions are killed and cut off |
| work that is shared | 24 backends register single sessions at two edges, with conflicts and repeats, while processes fail. Each person then reports, is counted in a shared timeline and is sought by name. One in ten is erased, and sought by misspellings too. Last, every process is killed in a storm of first finals, and late reports revise them all |

### What was found

| | fault | now |
| --- | --- | --- |
| 9 | A node had been dead for 65 s when another crashed, and every shard waited for `vouch`. The 60 s were counted in ticks, and a busy node drops ticks. Two nodes that lose the CPU for a third of the time show it, also on 3.1.0 | fixed by ddfe78ba |
| 10 | `witnesses.csv` said `provisional`, but not that other rooms had been out of reach. It showed once 5814acb7 let such a gap change a finding | a header says so. A saved file has only the status |

Two more things were seen, and left. While a name is being erased from many lanes, a ticket may be told that the person was only there at another time.
And since 5e3a719f, a relay that fails all of its ten rooms is `inconclusive` if more rooms than that, and 15% of all, begin to suffer elsewhere within 2 s. On the same reports 52f7eee3 blamed the relay, and was right.

### Each redesign

| redesign | promise | result | on f50b5f26 |
| --- | --- | --- | --- |
| hubs | An ack means saved. A hub's failure loses nothing and makes nothing late | held | 331,348 acks in the drill, and 36,601 of streams |
| hubs, and forwarded tickets | With one process away, the others answer within 2 s | held at a load of 27 to 37 | all of 9,345 tickets, the slowest in 0.6 s. At a load near 150, 20 of 8,470 had been refused |
| one read index, batched rounds, running totals | An answer reads all that was acknowledged, and is that of `diagnose` | held | the drill, and 4,499 answers of the record |
| batched finals | A final is stored before it is given | held | each of 3,018 was shown as `earlier` after the crash |
| shared timelines | None is older than its question | held | 3,105 |
| batched registrations | No request gets another's token or refusal | held | 3,105 sessions |
| resting lanes, and an id without limit | Old meetings answer as before, and a straggler wakes its lane | held | the drill |
| the index of names | A person is found once registered, and never after an erasure | held | 3,105 searches, and 1,926 for 321 erased names. The drill searched the disks for the raced rooms' names |
| growth | Nodes are added, drained and replaced under load | held | 262,165 acks. By reading, 5c61cef7 changes when a copy gets its vote, and no rule of a commit. It was not tried under overload |
| overload | Service is normal 10 s after it | held at a load of 5 to 11 | 19,457 calls |
| the upgrade | Rooms of many lanes from 3.1.0 survive crashes in the conversion | held | 15,114 acks |
| regions | A lost region loses nothing, and finals agree | held | not repeated. Earlier: 11 faults, 17,095 acks and 607 finals |
| narrower waking | An Alarm or a ticket wakes its room, also when the hub hangs or dies | held | not repeated. Earlier: in 0.2 s and 0.5 s, in calls of three |

The restore, the controls and the scene of fault 9 passed on f50b5f26 too. The scenes of cohorts and of a lone copy passed shortly before it, and were not repeated. The other scenes of the first two rounds were not run.
In that run of the lone copy, at a load of 138, 12 tickets got the refusal of fault 7. Whether only the load caused that is not known.

Not covered: waking a room of over 8,192 lane by lane, erasing a name from a lane whose last registration is over an hour old, the expiry of resting lanes, and lost packets between regions.

### Where the harness was wrong

| check | what was wrong | its successor |
| --- | --- | --- |
| `up-to-date`, `timelines`, `restores`, `same-as-offline` | The oracle had only a fleet's rooms, or only the audited ones, and a control reads all | It has every room's votes. Where some are in flight, one choice of them must give the whole answer. Each second's exported totals must also equal the clients' reports |
| `final-stands` | Late votes on other relays may revise a verdict | They count as a cause only if leaving some out changes the digest |
| `same-as-offline` | A verdict that names a gap had to equal the one without | It must be what the rules give with that gap. All 57 of the failed run were |
| `recovers` | No shard could wait for any gateway, though a retired node's is awaited for 2 minutes | In that time none may wait for a gateway that runs, within the old limit. Two new gauges say which is awaited |
| `other-rooms` | A planted relay had to be blamed, though other rooms' planted faults can look like a provider's | It may be `other-relays-too` if as many rooms were hit elsewhere, or two fifths of all. **This one is less strict** |

The last condition held for all three fleets of the mutant `control-always-echoed`, as a fifth or so of this workload's rooms are hit at any time. Only `up-to-date` and `timelines` caught that mutant, because their oracle lacks the bug.
So the harness still holds the cluster exactly to the rules, but no longer notices rules that are too shy to blame a relay. That is left to the graders. A strict check needs a fleet in whose seconds no other fault is planted.

Waiting until no room at all has a report in flight would have left nearly every control unchecked, so that was not built.

Six of eight new mutants were caught by the check that is meant to, and so were the three older ones of votes. The seventh is the one above.
`name-kept-in-resting-lanes` broke nothing: an erasure also visits each lane that had a registration in the last hour, so the mutant changes nothing in a short run. The command `mutants` fails on both.

### Every run that failed

| run | why |
| --- | --- |
| `TestPromisesHoldThroughFaults`, and two longer runs | the oracle's controls. The first record passes the new oracle. In the other two, the fleets' verdicts pass its replay |
| `TestPromisesHoldThroughFaults`, on ffd8deaf | the verdicts with a gap, and fault 10 |
| `--seed 34 --faults 14`, first | fault 9 |
| the same again, and `--only overload,outage-paused` twice | The timed check `overload`: 482, 19 and 3 calls. The first and the last ran at a load of about 150 or more. The shorter run passed at a load of 5 to 11. Seed 34 passed every other check, and was not repeated on an idle machine |
| the drill `large`, first | The check was wrong. It did not expect 12 refusals during an erasure, and its list of incidents began after the meetings |

## The last round

No acknowledged data was lost, nothing erased came back, and no two finals differed. Two promises were broken.

| | fault | now |
| --- | --- | --- |
| 11 | A relay that failed every viewer of its ten calls was `inconclusive`, though nothing changed elsewhere. In the smallest case 48 other calls, each on a relay of its own, suffer for 3 s in every 13, in turn. The control took each small relay's calm seconds for its usual state, and so counted all steady trouble as a rise. 3.1.0 blames the relay | mended by the commit "Do not count steady trouble elsewhere as a rise". The strict check needs that commit |
| 12 | With regions 250 ms apart, incidents were still provisional over six minutes after the last report, and some opened five minutes late. | **open**, and the drill `regions` fails on it. The cause is not known. It holds up relays' incidents: 6 of 91 had closed, and 111 of the senders' 113. On the same data with no distance, all closed within 16 s |

The third round had seen fault 11, put it down to chance, and loosened `other-rooms` to pass it. That was wrong. With the old condition back, and the workload as it was,
the check failed in five runs of mutants whose bugs do not touch a verdict's blame, whose details were not kept. Sliding one fleet through a run's other rooms gave `inconclusive` at 5 of 141 seconds, and at none with the fix.

### What the harness gained

| case | how it is checked | the mutant that shows it |
| --- | --- | --- |
| a fleet's relay is blamed | `other-rooms`, with no excuse, as in 52f7eee3 | `control-always-echoed` |
| a name in a lane at rest | the drill `large`, in a build whose rooms forget an assignment after 20 s | `name-kept-in-resting-lanes` |
| edges that come and go, and paced clients that crash | `edge-churn`, and the drill `churn` at the default allowance | `gateway-never-lapses`, `dead-gateway-delays-all` |
| stragglers who change relay | a fleet that has moved | `debtors-hold-no-relay` |
| short intervals | a brisk room | `dropped-seqs-last-a-second` |
| a mass reconnect | `reconnect` | `welcome-confirms-too-much` |
| a relay's owner fails or moves | `owner-fails`, `owner-moves` | `owner-ignores-notices` breaks an owner, but needs neither fault |
| a lost shard | the end of the drill `large` | `votes-need-every-shard` |
| slow disks, distance and a lost zone | `slow-disks`, and the drill `regions` | none, but the drill found fault 12 |

A seal that stalls, and a ticket's cost on 60 nodes, need more than a run has. Go tests count their work instead.

### Each promise

The last record ran on c3cb2260 with the mend of fault 11 and the strict check, on new seeds, at a load of up to 42. The harness made three runs: the drill `large`, a mix of faults with an archive, and an upgrade from 3.1.0.
They had 33 faults, 868,838 acknowledged reports and 11,666 final verdicts. The outside scripts added regions 160 ms apart, streams, shared work, cohorts, a lone copy, the pace, churning edges and a lost shard.

| promise | result | how far it was tried |
| --- | --- | --- |
| What is acknowledged survives, unchanged and once | held | kills, power cuts, lost and old disks, failed fsyncs and lost regions |
| The same reports give the same verdict, and every answer reads all that was acknowledged | held | every run of the harness |
| Finals agree and wait for the watermark, which never goes back. Late data revises | held | the same |
| The allowance holds, and stands while the service fails | held | also for stragglers who change relay, and for short intervals |
| A gateway's failure delays no other room, and every wait is bounded | held | 106 waits, with an edge killed each minute |
| A call whose relay fails gets that relay, and otherwise the viewer | held with the mend, and broken without it | 46 fleets |
| A cohort's fault convicts no relay | held | 381 answers, with erasures |
| Final incidents are those of `diagnose`, and the webhook hears of them | held at one site. **Fault 12** between regions | every run of the harness |
| A refusal is clear, and with one process away the others answer in 2 s | held | at a small load |
| A lost shard refuses only what needs it, and a lone copy gives a whole answer or none | held | with 4 shards of 48 down, 11 of 126 tickets missed their final |
| An Alarm or a ticket wakes its room | held | in 0.1 s and 0.5 s, also with a node hung or dead |
| What is erased is never served, and leaves the disks | held | also in resting lanes |
| A rolling restart fails no client, keys rotate, and retention refuses old spans | held | the mix of faults |
| Only `init` founds a cluster, and the upgrade from 3.1.0 loses nothing | held | the upgrade had no real clients of 3.1.0 this time |

Earlier in the round, and not again, the new faults, the drill `churn`, slow disks under the benchmark, and a ticket's cost on 60 nodes (11.7 ms against 6.4 ms on three) all passed.
Not tried in this round: overload, a stalled seal under load, the peak, a restore under load, growth, a failing archive, `vouch`, the browser client, and access beyond the rotation of keys.

### Reading the code

I read the read index and its moments, the owners' pages, forwarded tickets, batched finals and registrations, shared timelines, resting lanes, the index of names, the debtors, the hubs, and the move of erasure into its own package.
I found no way to lose data, leak a name or give a wrong final. The rasters, the summaries and the column coder were not read.

Three guesses were wrong. For fault 12 I blamed the monitor, which takes a pulse of two long round trips for a lack of CPU. With that limit at 1.25 s, and its waits doubled, the drill failed as before.
A shared timeline could be older than a later caller's question if it read under its first caller's moment, but only tickets take a moment.
And an owner could keep a page with a new stamp and old votes, but it raises its reads to the board's floors.

### Every run that failed

| run | why |
| --- | --- |
| the drill `churn`, first | The new check was wrong. Its rooms of four had episodes, so their verdicts read other rooms, and rightly waited for the dead edges. It now times healthy rooms |
| the drill `regions`, first and second | The workload was not made for distance. Its 24 senders could not deliver a keynote whose late posts took 1.5 to 2 s each. Then its operators gave up after 5 s on erasures that take 4.6 to 8.1 s there |
| the same, third | I stopped it, as its closing audit of four rooms at a time had run for twelve minutes |
| the same, fourth | faults 11 and 12. The machine's load was 80 to 400 |
| the drill `large`, first | The new check was wrong. It expected finals, with a shard down, on rooms that nobody had asked about, whose hosts' relays had no watermark yet. The verdicts that had been final stood |
| the same, in the last record | The new check was wrong again. It did not expect two refusals, of just those two rooms in 30 whose host's relay the lost shard owned. The promise allows them. The mended check has not been run |
| the drill `regions`, with a more patient monitor | fault 12, at a load of under 45 |
| all mutants | My limit of 50 minutes ended it with two still running. The other 63 had been caught, and those two were afterwards |
| a small scene for fault 12, twice | It gave no incident even at one site, so it showed nothing. I did not find out why |

## The release

An independent check recorded clients under load and faults, with a driver and a checker that share no code with the harness. Its 13 runs on `9a85142e` had 3 to 7 nodes and about 700,000 acknowledged reports.
The faults were kills, pauses, cuts of single links, wiped, rolled-back, damaged and full disks, vouches and changes of members, and each run ended in a restore.

Nothing was lost, and no final's digest changed. It found five bugs, which are fixed as far as their pages say: [a move onto a failing relay](bugs/moved-onto-failing-relay.md), [a late token](bugs/late-first-report.md), [a cohort's early start](bugs/cohort-starts-with-relay.md), [an incident's count](bugs/incident-counts-reports.md), and [the webhook's order](bugs/webhook-out-of-order.md).
With faults that overlap, a few verdicts in a thousand blamed the wrong party, and not all of those were examined.

It could not judge P7, P20, P23, P32, P33, P37, P41, P42, P56, P58 to P60, P62, P63, P66, P68, P70 to P73, P75 to P79 and P82 to P84. It judged promises of time only in seconds in which the machine was not slow.

Another independent check repeated the record on `ed835715`, on a machine that was not slow. After that commit, the least loss that counts after a move and one condition of the desk were changed, and two small fixes of the rules were undone.

| seed | faults | acknowledged reports | lost | final answers | digests that changed | promises that held |
| --- | --- | --- | --- | --- | --- | --- |
| 101, single faults and links | 24 | 56,801 | none | 3,838 | none | 52 |
| 102, disks, double faults and erasures | 20 | 62,768 | none | 3,647 | none | 51 |
| 103, six nodes that change | 23 | 51,532 | none | 3,952 | none | 51 |

It judged no more promises than the first, and not P12. One check of P43 failed, in which the checker had missed a fault of 0.8 s. The record also showed [a gap in `affected.csv`](bugs/joiner-not-listed.md), which breaks P54 and is open.
The checker caught a lost report, a duplicate, a late mark, a changed digest and a wrong coverage that were planted in a copy of the record.

### What was not explained

| seen | what is known |
| --- | --- |
| `--seed 7 --faults 8 --only overload,pause,rolling-restart,cut-edge,slow-disks,outage-refusing,isolate` broke `prompt`, `seamless` and `overload`, about a thousand times each | The machine's load was 100 to 500, and the run was not repeated on an idle one. Its early finals were [a real bug](bugs/newcomer-at-cut-off-gateway.md), and are gone |
| One of 15,723 timelines had other episodes than its replay, with no fault | It was provisional. The record keeps only hashes, so it does not show which of the two was wrong. That build read a control for a keynote's lost senders, which the replay lacks, and [that is undone](bugs/relay-with-few-rooms.md) |
| Two finals said "no episode" of a real one, in an hour of the wide mix | Neither came back in 95 more minutes |
| Relays' watermarks stood still for about 240 s | Changes of members and outages followed each other without a pause. [A later trial](bugs/watermarks-stood-for-four-minutes.md) gave that figure with a dead gateway whose lapse the outages stretched |
