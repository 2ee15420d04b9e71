# Checking the promises from outside

## The problem

Each package has its own fault tests, written by whoever knew its code. They share that author's blind spots, and none sees a fault cross
the edge, the log, the watermark and the API. So the checker was written from the API and the docs. The source was read to place hooks and mutants, and to explain failures.

## A record, and then a checker

The workload judges nothing, and the checker runs nothing but `diagnose`. A failure can be checked again, and the same checker serves a cluster on other machines.

No linearizability search is needed, because reports only accumulate. Each has two times: first sent, and first acknowledged. An answer must hold all that was
acknowledged before it was asked, and nothing that was unsent when it came back. Every safety check is a bound of that kind, so a slow machine makes it weaker but not wrong.
The short run passed twice at once on two cores shared with four busy loops.

| question | options | choice |
| --- | --- | --- |
| What should a provisional verdict be? | Judge every possible subset; or make its count exact | The count. Reports end at least 300 ms from a whole second and spans start on one, so `coverage.reports` has exact bounds with no model of clock correction |
| What is a final's oracle? | `diagnose` on the export; or on the clients' copies | The clients' copies, as an export would agree with a cluster that lost a report. Only the late marks and default join times come from the export, and both are checked apart |
| When was there an outage? | The harness says so; or infer it | Infer it: clients kept trying and none got an ack. That also works when someone else cuts the power |
| How to lose power under a real process? | Pebble's in-memory disk; a write-back cache; a journal of syncs | The journal. The first cannot outlive SIGKILL, and the second must serve reads on every handle. Files are real, and are cut back after the kill |
| How to partition? | A proxy for each node; a dial hook | The hook, as a proxy cannot tell callers apart. Bytes are held and not refused, since a reset is the easy case |
| How to shift a clock? | `Time.Add`; or only the wall reading | Only the wall reading. `Add` moves the monotonic one too, which no real clock does, and would hide the jump from the code that looks for it |

These were chosen by reasoning. The losers were not built.

## What it found

No run lost an acknowledged report, counted one twice or gave two finals that differ. It found these:

| finding | evidence | fix |
| --- | --- | --- |
| Clients cut off from healthy fronts lost their windows | `--seed 21 --faults 1 --only outage-cut-off`: 1,552 breaches of `not-early`. The first run with this fault passed. It came straight after another outage, whose pause probably covered it | a7e9366: pause when every open stream falls silent. 0 breaches, and in the 200-fault run late reports fell from 925 to 140 |
| JSON posts had no admission | Under a flood not one got 429. They queued in Go's scheduler, and 19 of a small room's 240 tickets got 503 | c8dc7a8: a gate by lane |
| The gate's queues could fill the node's | With the gate alone, the keynote's five lanes took every place, and the small room lost 112 of 240 posts | the same commit: no room holds more than is still free. 0 of 240 |
| A ticket that lost its time in the queue said that data was out of reach | 290 of 8,614 got 503 with every node well | the same commit: it is 429 |
| Memory climbed under a flood | 421, 476, 649 MiB by thirds. The heap showed 8 bytes for each late report, kept until retention and rewritten at each seal | 2a29769: past 32,768 they are summed by the second. 406, 461, 459 MiB |
| An export broke on a damaged page, with two copies whole | Once in 200 faults, during a rolling restart, which I first blamed. The page had been damaged by an earlier fault | a lane's first 4 MiB are held back, so that it can start again |

A gate around only the parsing would have done nothing: on one core it is never contended, as the queue is in the scheduler. So a post keeps its turn until it is saved.
The price is that posts for a shard that is out of reach hold turns for up to 5 s.

Pausing whenever no reports arrive would cover more network faults, but a quiet cluster would then never close a window. Open streams are the evidence that someone is still there.

With those fixes, on a busy 32-core machine, tickets at the other processes took a median of 5 to 8 ms while one was away. The slowest took 572 ms in the
200-fault run, and 955 ms in any run, during a `pause`. In the five overload scenarios the small room's p99 was 278 to 481 ms for tickets, and 147 to 488 ms for posts.

## Where the harness was wrong

Two mutants that had been caught got away on a second run. Both times the harness was made stricter.

- **Ack before fsync.** Putting reports' ends in mid-second had also put every delivery there, so for 600 ms of each second a power cut found nothing unsynced.
  With deliveries spread over the second (4108f3c), it was caught on 6 seeds of 6. The 200-fault run is from before this change, and the four runs of 50 from after it.
- **An ignored fsync error.** The disks healed before the power cut, which left time for a seal to make the loss good. Now the power goes while they fail: 4 seeds of 4.
  That change came after all the long runs.

At first no report was ever late. Nearly every fault pauses the allowance, and the faults came back to back, so `revised` was not tested at all. Now there is calm before every ten.

The check of rolling restarts twice blamed the wrong process: for a call to the next node just as that was stopped, and for a goodbye that lay unread in a socket
until after the restart. The first repair excused any connection that overlapped an absence of that process, and so excused it for the rest of its life.
It now excuses only a call that overlaps the absence, or a stream's first call after it.

## The release check

Six new seeds of 40 faults, 101 to 106, ran at 93524ba. No report was lost and no digest was wrong, but three seeds broke a check.

| seed | breach | cause | fix |
| --- | --- | --- | --- |
| 106 | `right-time`: a session registered without `joined_at` joined 13 s before its registration was taken | Just after a total outage no clock is trusted, so the shard used its last tick, from before the outage | 06f7372: such a registration waits up to 1.5 s for a trusted clock, or gets 503 |
| 101 | `seamless`: four 503s from `/v1/time` at a node that was not the one restarting | Its clock had been set right 0.6 s before, and was still in doubt, while `/readyz` said 200 | ec3ed4c: after a jump, as after a start, `/readyz` waits up to 5 s for the clock. The price: a step of all clocks at once makes all unready for about a second |
| 105 | `seamless`: a stream's write failed at an edge that was not restarting | The checker was wrong. A `clock` fault had killed that edge 24 s before, and the client had slept since | A fault now records which processes it ended. A stream's first call after that is excused, if it finds the socket dead |

The same seeds then broke nothing at ec3ed4c, with the checker still unchanged. A seed does not fix timing, so the evidence for the two fixes is their tests, which fail on the old code.
My first test for `joined_at` passed on the old code too, as the shard had had no tick yet.

The record of seed 105 predates the new field. With that one restart added from the edge's log, the new checker passes it; without, it still fails it, as it does seed 101.
In those six runs, the excuse for a goodbye that lay unread covered two failed calls.

## A net for caches

The hot paths were then rewritten: lanes kept answers, departed sessions left memory, one replica sealed for all, and reads stopped going through the leader.
The harness would have missed most of what can go wrong with those. Its rooms were too small to keep windows. And it compared a digest only when the verdict was
final, or all that it reads was in. A cache that is stale for a second passes both, as long as coverage is counted afresh.
The mutant `keynote-verdict-kept` is such a cache: it broke `up-to-date` 55 times, and no older check at all.

| question | options | choice |
| --- | --- | --- |
| What must an answer be while reports are still missing? | Any of the subsets of what was in flight; or only judge answers with nothing in flight | The latter. Subsets are exponential, and a verdict of several rounds may rightly mix them. Keynotes are replayed in waves to make such moments common: about two in three of all verdicts have one |
| How to judge them? | `diagnose` on each subset; or the offline desk in the checker's process | In process. There are thousands of subsets, and `diagnose` has no timelines. Each answer is served by a stretch of moments, and the fewest that serve all are replayed. The price: a record must be checked at its own commit, and a bug in the shared core is on both sides. `diagnose` is still the oracle for finals |
| How to have lanes of 4 and of 1,100 in one cluster? | A second cluster; or a different `--lane-size` at the edge | The edge, as the first registration fixes a room's size. Keynotes then meet the same faults as the small rooms |
| When must a span be refused as expired? | By the recorder's clock; or by the answer's own watermark | The watermark. Expiry moves with ticks, which stop in an outage, so the clock would need a timed allowance |
| How to check a restore? | Compare it with the old cluster; or with the record | The record. Calls to the restored cluster are given the backup's start and end, and then every other check applies as it is |
| When to take backups? | All the time; or as a fault | As a fault. A backup forces a seal, which would hide what a power cut loses |

Again the losers were not built.

| finding | evidence | fix |
| --- | --- | --- |
| A node panicked when its disk failed during an erasure | Seeds 400 and 501: "did not find manual compaction". Pebble keeps a compaction that our scheduler has put off, even after it is cancelled. It needed erasures and failing disks together | 8c809de: a purge stops the scheduler before it cancels |
| An export that raced its room's erasure got 500 | Seeds 401, 402 and 502 | 644ede9: it gets 404 |
| A node that started on a full disk exited | Seeds 406 and 505, in `overlap` | 51539a4: the start waits for space |
| A rolling restart broke a keynote's export at another process | Seed 508. Its lane was past the 4 MiB that are held back, and came from the node that was stopping | 524ce88: a stopping node takes no new streams, and finishes those under way |
| A flood of streams starved a small room on the same shard | At d14cb36, 9 of 240 tickets got 503, and posts had a p99 of 2.2 s | It went with the new lanes and reads: at 36bd032, 0 of 240 and 408 ms |

Of 42 runs of 25 or 30 faults during the rewrite, 10 broke a check: by those bugs, or by the wrong check below. None lost a report or gave a wrong answer.
The ten runs after the last fix broke nothing, and a run of 14 faults under the race detector found no race.

Reads with no leader are wrong only while one copy alone knows of a commit, which lasts about one fsync. `mute` stretches that with slow disks, and a third of all
deliveries are now followed at once by a ticket at another process. I expected power cuts to expose a restarted copy that is trusted too soon, and they did not.
`stale-majority` does, as it keeps two such copies without a leader for seconds.

One new check was wrong. It blamed a rolling restart for an export that broke off because its room was being erased (seeds 502, 600 and 601).
Now only an export that overlaps its own room's erasure may break off.

The floods were three times the measured capacity, but batches grow under load, so they were only two to three times what was accepted. Their pace now follows what is accepted, and the trial fails below three times.
The flood of tickets kept 61% of capacity in one run, and 81 to 97% in three later ones. That of JSON reports is at its limit of 70%, and fell to 35% on a crowded machine.
It accepts more than before, but its capacity doubled. So the flood is now some 20,000 requests a second, and 60% of a node's time goes to HTTP.
The nodes got only 2.0 to 2.4 of their 3 cores in those runs that counted them. The limit was left as it is.

The mutant `departed-forgotten` once got past `once`, though three other checks caught it. Probably so few sessions had left that each was woken again before it could be packed.
With a run of 80 s in place of 32, `once` caught it on that seed and on another.

## The check of the rewritten code

The promises were listed again from the contract and the docs, in a review that was independent of the work on the product and the harness. Five were tested but not listed, and now are.
Six new seeds of 35 faults, 801 to 806, broke nothing at 31fe0b8. All 24 mutants were caught on a new seed.

The same seeds at 6dd5284 found a bug. In seed 804 a backup was tried 464 times in two minutes, and each time met a page that failed its checksum
on the node that was asked. A ticket or an export that meets such a page has the shard fetched again. A backup's stream only returned the error, and the next attempt read the same copy.
It needs damage that no other read has found yet, which 15 other backups in these twelve runs did not trip on.

Since 7bfacb3 that stream reports the damage too. The attempt that meets it still fails, and a later one works.
The same six seeds, run once each at 8555b72, broke nothing in 210 faults, of which 8 were backups. In seed 804 the damaged node found a bad page in shard 0 during the backup, and began to fetch the shard.
That fault took 4.7 s, where it had taken 122. The log does not say whether the backup or another read found the page, and these seeds also passed at 31fe0b8, with the bug.
So the direct evidence is `TestABackupThatMeetsDamageHasItRepaired`, which fails if the stream only returns the error. It stops at the request for a repair, and takes no later backup.

The overload trial failed both times that it ran.

| commit | the machine's load | capacity, batches a second | `tickets` | `reports` | `both` | batches a second in `both` |
| --- | --- | --- | --- | --- | --- | --- |
| 31fe0b8 | 8 to 41 | 7,000 | 70% | 100% | 60% | 1,384 |
| 6dd5284 | 5 to 14 | 11,600 | 85% | 50% | 62% | 3,088 |

The first showed that a flood of tickets starved posts, which 6dd5284 [eases](admission.md). The second shows that a busy machine was the wrong explanation for `reports`.
A busy machine can just as well hide the failure: it lowers the capacity that is measured, and the flood with it. The passing run accepted 7,026 batches a second
of 25,000 offered, and the failing one 5,756 of 34,600. The two also differ in the turns for posts, and no run has separated that from the load.
The limit stays at 70%, and the promise is listed as not kept.

## The runs of release 1.0.0

| run | commit | faults | reports acknowledged | verdicts | of those final, revised | checks broken |
| --- | --- | --- | --- | --- | --- | --- |
| seeds 801 to 806 with `--faults 35`, side by side on a shared 32-core AMD EPYC | `8555b72` | 210, of all 32 kinds | 1,380,220 | 126,879 | 26,546, 12,230 | none |
| the same seeds | `6dd5284` | 199, of all 32 kinds | 1,384,589 | 128,764 | 27,520, 13,892 | **`recovers`, once** |
| the same seeds | `31fe0b8` | 210, of all 32 kinds | 1,379,558 | 125,868 | 26,495, 12,985 | none |
| `drive --for 4m --seed 3`, against three 8-core virtual machines with TLS | `31fe0b8` | 12 | 34,321 | 11,400 | 2,836, 620 | none |

`6dd5284` differs from `31fe0b8` in one number, the turns for posts of reports. In neither does a backup start the repair of damage that it meets, as it does in `8555b72`.
At `6dd5284`, seed 804 therefore stopped at its 24th fault, as a backup failed for two minutes on damaged pages of one node's history. Nothing was lost, and no partial archive passed for a whole one.
At `8555b72`, a node found damage and began its repair during that same backup, which was whole within 5 s. The log does not say which read found it.
A seed does not always bring the case out, so the direct evidence for the fix is `TestABackupThatMeetsDamageHasItRepaired`. It checks that the attempt fails and asks for the repair, but takes no later backup.

In the three sets, with one process away, all 40,389 tickets at the others were answered, the slowest in 233 ms. 
The `drive` run had 3 power cuts of one machine and 2 of all three, which drop unsynced writes, 3 partitions, 2 one-way partitions and 2 pauses. It did not test `expires`, `restores`, `prompt` or `seamless`.

All 24 mutants were caught at `31fe0b8`. The overload trial gave:

| scenario | capacity, a second | accepted, as a share of capacity | offered, times what was accepted | the rest | a node's memory, by thirds |
| --- | --- | --- | --- | --- | --- |
| `tickets` | 1,540 tickets | 85% | 3.6 | all 429 | 166, 170, 182 MiB |
| `reports`, as JSON | 11,600 batches of 50 | **50%, which fails** | 6.0 | all 429 | 440, 375, 337 MiB |
| `both` | | **62%, which fails** | 4.2 and 5.6 | all 429 | 355, 353, 353 MiB |
| `streams`, on WebSockets | 1,707 batches | 161% | 3.5 | all refused as `overloaded` or `rate_limited` | 1,071, 1,687, 1,703 MiB |
| `exports`, 48 at once | | | | all 429 | 211, 204, 207 MiB |
| `runaway`, on 32 connections | | | | all 429 | 208, 231, 159 MiB |

This is one run at `6dd5284` on the same machine, with a load of 5 to 14 on its 32 cores. Every other check held.
The small room lost no request, and its p99 was at most 0.6 s for tickets and 1.1 s for posts. Service was normal as soon as each flood had drained.
All 31.9 million reports that the streams had had acknowledged were there. Liars kept a watermark 8.2 s behind, with an allowance of 8 s.

A 429 costs about a quarter of what a batch does, so clients that ignore `Retry-After` [take half of the cores with refusals](admission.md).
The shares move with the capacity that a run measures. On a busier machine, at `31fe0b8`, that was 7,000 batches a second, and `tickets`, `reports` and `both` gave 70%, 100% and 60%.
The streams' capacity is measured on only 1.2 of the 3 cores, which is why their share exceeds 100%. Memory counts as flat if the last third's peak is within 25% of the middle one's.

## Other rooms, incidents, the archive and upgrades

The promises were listed again from the contract and the docs, and the checks were written before most of the code that they check had landed.

| question | options | choice |
| --- | --- | --- |
| Which rooms share a relay? | All, as their names happened to; or fleets of ten calls, and every other room alone | Fleets. With all on one relay no answer would ever have nothing in flight, and the replay would judge none |
| How to know which evidence was late for a relay? | Take the export's marks; or do without | Do without. Every answer is on all that was acknowledged, late or not, so the replay still gives the finding. For the status it is enough that finals agree, and that a revised verdict has a possible cause and another digest |
| How to check the Go client, which stamps its own reports? | Compare whole reports; or number them | Number them in `uplink_kbps`. Its connections go through a forwarder, or it would be the one client that reaches a cluster which all others are cut off from, and the allowance would rightly run |
| Which S3 server? | SeaweedFS behind a proxy; or 170 lines in memory | In memory, so that `go run` needs only Go, and so that it can damage what it stores and fail a write that took effect. The archive's own tests use the real one |
| Who is the oracle during an upgrade? | The new binary; or the one whose `rules_version` a verdict has | The latter. The old binary has no hooks, so the mixed cluster gets only kills and pauses |

| finding | evidence | outcome |
| --- | --- | --- |
| A verdict went from `revised` back to `provisional` | Seed 2, in an upgrade. A late report made it need other rooms, whose relay's watermark had not passed. The same could follow a `final` | It stays `revised`, or is refused |
| Upgraded processes refused tickets for as long as an old node held the room | The same run: 77 of 9,170 tickets and 46 timelines got 503 | Fixed: seed 9 had none |
| Rooms that were saved before the upgrade are no witnesses | The same run: a final `inconclusive`, where `diagnose` on all rooms blames the relay | A stated limit. For such rooms the harness asks only that finals agree, and that the export with its evidence gives the same digest |
| A verdict went from `final` back to `provisional` when a shard was added | Seed 7, 54 times, in `drain` and `growth`. The new shard's watermark for the relay began behind | Fixed: seed 8 had none |
| A timeline was refused as expired two minutes too soon | Every run with an aging room, once timelines read other rooms with a verdict's margin | Fixed: it goes without them |
| Reports were lost for good with an archive | Seed 6. A pack was damaged, and the whole copies noticed and kept its blocks. But wiped nodes linked to the pack instead of fetching them, and an export did not try another copy. An erasure could also write back a pack that it had misread | A copy that has the blocks mends the pack in place, and a rewrite reads twice. Seed 6 then passed |
| A timeline silently went without other rooms that were out of reach | Seed 21: three, whose episodes differed from the replay's. Seeds 23 and 24 had five more | It says `other_rooms_missing` |
| Incidents stayed provisional for good | Seed 21: five, all of the slice in which the judging node's clock was minutes off. A judgement was stamped by that clock, and the final one was ignored as older | It is now dated by its shard's log |

The harness was wrong in these ways:

- Its stream client did not wait for the Welcome, so it left the new fields out and then missed them in exports.
- It compared a provisional verdict's reply, and a person's status in a timeline, which have come to depend on when one asks.
- It expected a backup to restore a room whose later erasure had reached the archive. The docs say that it gets 503.
- A kill in the course of an upgrade was not recorded, so the streams that it broke counted against the next restart. It is now a fault of its own, and `prompt` holds during it too.
- Clients of an erased call came back and registered again, which rightly brought the room back.
- A fleet's first reports ended within a second of their registration. That excused every one of them as possibly late, so no relay's incident was ever compared. The count of comparisons showed it.

The mutant `any-block-borrowed` was no longer caught, by its old faults or by eight failures of a disk: the run broke no check at all. Copies now cut their checkpoints at the same entry of the log,
so a borrowed block has the right reports even when nobody compares them. It was removed, and `TestAFollowerTakesOnlyBlocksOfItsOwnReports` fails on the same bug.
The other 33 mutants that run faults were each caught once, by the check that was meant to. `shed-reports-acknowledged` was not run again.

| run | faults | reports acknowledged | verdicts | of those with other rooms as witnesses | broken |
| --- | --- | --- | --- | --- | --- |
| seed 31, after all of these fixes | 28 | 309,201 | 24,014 | 3,073 | nothing |
| seed 32, an upgrade from 1.0.0 | 9 | 259,660 | 13,485 | 194 | nothing |
| seed 33, with an archive | 16 | 347,382 | 19,712 | 2,396 | nothing |

## Real clients, overloads and wrong clocks

The promises were listed once more. The browser client had never met a node's fault, and no overload had had every answer checked. Nor did any run have `vouch`, a jump of all clocks,
a person's erasure, a verdict's `incident`, a slide show, a gallery, churn or a reused id, though the read path treats the last three in ways of their own.

| question | options | choice |
| --- | --- | --- |
| Where does the browser client run? | Chromium with real peers; or Node with scripted `getStats()` | Node. Real media cannot say what each report must hold, and a script can: the checker compares every count. The price is that no page is hidden or reloaded |
| How to run the clients of 1.0.0? | A copy of their source here; or a checkout | A checkout. The Go app is laid over it with `-overlay`, and the browser client is built by its own `npm run build` |
| How to overload nodes on a shared machine? | Pin them to a core; or stop and continue them, as a CPU quota does | The quota, which needs no idle core and no Linux. The overload trial has the other kind |
| What overloads them? | Only clients whose reports are recorded; or a flood beside those | Both were built. With 3,000 recorded clients, tickets were refused and not one report was, and the record was already 625 MB. The flood's 2 to 3 million reports are only counted. With it, 26,767 deliveries got 429 in two overloads |
| How to jump all clocks? | Forward under load; or back under load, and forward at the end | The latter. After a jump forward every later report is late, and the rest of the run would test little |
| How to show a stale read index? | Starve whole nodes; or slow only their applying | Both were built. The mutant `shown-by-a-majority` passed three `starve` and an `overload`, as a stopped node is as late to answer as to apply. With `slow-apply` it broke `whole` 166 times. That hook is a patch in the harness's build |

| finding | evidence | outcome |
| --- | --- | --- |
| A verdict named an earlier incident of the same culprit | Seeds 104 and 103: 68 verdicts after outages, and 18 in an overload. An open incident counted as lasting for ever, also while nothing judged it | It counts only as far as it has been judged |
| A slide show's ticket got 503 in mid-upgrade | Seed 105: 9 breaches of `prompt` and one of `seamless`. The docs admitted it, and 1.0.0 answered such tickets | The rules no longer need a question that old lanes lack |
| A new rule made every fleet's relay inconclusive | Seeds 116 to 118. It declined wherever the host's relay had no votes | A sender that stayed clean keeps the blame on the viewers' relay |
| A provisional verdict's `advice` came to depend on when one asks | The same seeds, against the replay | The same reports give the same advice again |
| A shard stayed without a leader for as long as one node was down and the other two had slow, busy disks | Seed 134: 210 s after a right `vouch`. In a repeat, making the disks fast gave it a leader within 2 s. After a failed election, a copy put off the next while its node was syncing, and the other shards kept it syncing. The same fault had passed on two earlier seeds | That wait is bounded |
| The cluster listed an incident that `diagnose` lacked | Seed 204, in the room with churn. Judging that slice offline gave the same incident, so only the choice of slices differed | [The filter no longer depends on the order of reports](incidents.md#a-filter-that-a-later-report-could-take-back) |
| An edge was slow for 18 s after an overload | Seed 205, on a saturated machine: 89 calls, all at the edge, where even `/v1/time` took hundreds of ms. Alone, the seed broke nothing. My guess is that an edge on one thread got too little CPU to seem busy | A second that ends late brings its threads back. The guess was not tested apart |
| `late` is too high for a client with few time exchanges | Seed 118: 28 for 20 late reports. One that a late neighbour moves counts at both places, as either may have been read | A stated term. Copies of 1.0.0 count the same way |

Incidents of rooms with late reports used to be left out. They are now compared if the last report came 45 s before the list, which took seed 111 from 92 comparisons to 167.

The harness was wrong, or weaker than I thought, in these ways:

- It wanted a session that joins in a span's last second to be counted as owing. Its first report is due only at the span's end. Only the room with churn has such sessions.
- While all clocks were back, it still wanted the true time in a default `joined_at`, and the right verdict from a library that had asked for the time (seed 119). The cluster cannot know better.
  That library still held the wrong exchanges 28 s after the clocks were right, as it renews one every 30 s.
- It wanted the host blamed in a library's room that the end of the run had cut short before the fault.
- A mutant that ignores only the pause for `overload` was not caught, though every shard refused for 21 s. The watermarks hardly moved in it: throttled nodes also pause for other reasons, probably the gaps between their ticks.
  So no fault shows that pause alone. The mutant that is kept ignores every pause.

The four digests that once differed in the overload trial are [explained](benchmark.md#two-false-alarms-of-the-digest-check) by the benchmark's own check. A surge of ten times what three nodes on one shared core could save gave no difference in 125.

The release check is seven runs side by side, which between them hold every kind of fault, the archive's, and an upgrade from 1.0.0 with its clients.

| commit | seeds | faults | reports recorded, and in floods | verdicts | broken |
| --- | --- | --- | --- | --- | --- |
| `fb6074d`† | 201 to 207 | 110 | 2,582,910 and 2,751,800 | 174,334 | **`incidents` once, and `overload` 89 times** |
| `6ef5c25`† | 204, 205, 211 to 213, 216, 217 | 110 | 2,797,382 and 4,093,000 | 174,924 | nothing |

The machine was less busy in the second. Of the 41 mutants, 40 were each caught once, on the code of one to two hours before. `shed-reports-acknowledged` was not run again.

## Not covered

The cluster has three to six nodes and one edge, no zones and no TLS on its public port. Its nodes have `GOMAXPROCS` set, so they keep no spare threads. Its largest room has 3,460 sessions, and its longest lasts 400 s.
A revised verdict's `late` and `earlier` are checked only in rooms that share no relay. Damage to history stays on one node at a time. The archive is not a real S3 server.
A mistaken `vouch`, `erase again`, a link for a customer, a relay's timeline and a page's reload have only their own tests. An upgrade meets only kills and pauses until it is over.
Whether a liar can outvote honest witnesses, and how often a provisional verdict blames an innocent, are matters for the rules, and are not checked here.

## The timed checks need their cores

Seeds 301 to 307 ran on `9069d53`† on 12 cores in all, beside the race detector's tests, at a load average over 55. Four broke a timed check: 503s and 429s where a ticket should have been prompt, or service normal again.
No check of data or verdicts broke. The same four seeds broke nothing on an idle machine, on `5b65241`†. The 503s have the words of [the large run's open fault](large-runs.md#what-they-found), so seed 302 on too few cores may be a cheap way to study it.

## The mutants on 3.1.0

One run of all 49, with seed 44 and eight at a time, was stopped after 15 minutes. 43 were caught by the check that is meant to.

| mutant | result |
| --- | --- |
| `early-expiry` | broke `clear-refusal`, and not `expires`: reports of an expired time are now refused |
| `fsync-error-ignored` | broke `clients` and `recovers`, and not `durable` |
| `shard-of-people-skipped` | broke nothing. None of the 20 rooms that were searched had its home on the skipped shard |
| `stale-disk-votes`, `vouch-ignored`, `webhook-tried-once` | had not finished |

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
