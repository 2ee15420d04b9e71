# The tests that release 4.0.0 changed

## The problem

A fault test's limits, timing, workload and seed may not be changed to make it pass. One that is wrong, or tests deleted code, must give way to one as strict.
This release redesigned founding, the upgrade, erasure after a restore, watermarks and the ticket reader, and so changed or removed about 150 test files.
Each change was read against 3.1.0 (9c8fdc42), apart from the work that made it, and the mutants whose code had moved were run.

The main lesson is that **a test can get looser with no line of it changed**. The worst losses were in files that nobody had touched, and only running the mutants showed them.

## The fault harness

The redesigns changed no limit, seed or schedule, and dropped no mutant. One mutant and three faults are new.

| change | judgement |
| --- | --- |
| The clause on uncounted votes is gone | Stricter: such a verdict is now refused, and no longer passes as a gap |
| The upgrade is one stop, and no longer rolls | Sound, as the promise changed. It adds crashes during the conversion, a node that is behind, and starts by mistake both ways |
| A restore is given the audit logs, in place of `erase again` | Stricter: names are looked for as soon as it serves, and again after a hand-over |
| `foreign-node` is founded by `init` | As strict |
| `forgetIncidents` takes cleared and unknown for the same, where an incident can change them | Looser for a sound reason, as the replay cannot know when an incident was judged. But nothing then held a party to be cleared when it has no incident. `TestOnlyItsOwnIncidentKeepsAPartyFromBeingCleared` does |

All 50 mutants compile, and 20 were run, on a busy machine. Six of those were not caught as they should be, though every other test passed.

| mutant | at first | why | now |
| --- | --- | --- | --- |
| `free-text-misread` | missed | it panicked | caught, with a new patch |
| `allowance-runs-in-overload` | missed | its new patch was too narrow | caught, with one that runs every clock, as the old did |
| `late-votes-not-revised`, `erased-witness-not-revised` | missed | the lag, as below | caught |
| `node-flags-count` | missed twice | the lag, as below | caught twice |
| `early-expiry` | caught by `clear-refusal` alone | its room's reports are refused as too old, before any ticket | that refusal breaks `expires` too. Whether 3.1.0 caught it was not tried |

The others were caught at once: `early-watermark`, `watermark-goes-back`, `allowance-runs-in-outage`, `allowance-runs-at-a-cut-edge`, `leap-expires`, `person-erased-in-one-room`,
`erasures-not-repeated`, `incident-never-named` and `late-not-revised`. Five more were run only after the mending, and caught: `departed-forgotten`, `shard-of-votes-skipped`,
`evidence-not-exported`, `keynote-verdict-kept` and `relay-never-shown-failed`.

### A mutant that only panicked

`free-text-misread` had been moved to a line where it made every free-text ticket panic. `TestMutantsFitTheSource` only sees that a patch fits.
The checker passed that run, since a broken connection looks like a fault's doing. It now fails a run in which one kind of question breaks 50 connections and is never answered.
The nodes' logs were empty too: `net/http` reports a handler's panic through the server's error log, which was at the debug level. It is now logged as an error.

### The lag outgrew the allowance

Watermarks now stay 12 s behind the clock, and the harness's allowance is 8 s. The workload took a span for final 38 s after its end, where it now is after 42 s.
So the rooms that were to report late came just in time, and the witness that was to be erased after a final went before it. `finalAt` now takes the longer of the two.
I took that for enough, but the erasure then came in the same tick as the first final, so it now waits half an allowance more.
That changes the workload's timing, but only to bring back the cases that it was written for.

The same leaves `not-early` little to say on a live report in calm times, as the lag alone outlasts its allowance. Only rooms that are played in the past still show an allowance that is cut short,
and a short run had one such room. So a small tardy one now opens every 4 s. An allowance of 16 s would mend live rooms too, and would double many faults' lengths. That was not tried.
With the new workload, a run through seven faults and a restore broke no promise.

## Other tests

| change | judgement |
| --- | --- |
| Tests of mixed clusters, `presence`, sifting, late repeats and founding by itself are gone | Sound: so is their code. The promises that remain have successors, in `wayin`, the watermark model, `erase_restore_test.go`, `found_test.go` and `init_test.go` |
| Bounds of 1.5 s became `watermark.Lag`. A shut way in no longer holds registrations. A silent session holds every relay | Sound: these are the new promises |
| Two tests of the relays' holds went, though their behaviour stays | No reason. They are back in `outage_relay_test.go`, and pass |
| The test of a lost pack had its second room saved after the upgrade | No reason: it could not show that the recount goes on. Both rooms are old again |
| Nothing tested the 503 for uncounted votes | `TestAVerdictIsRefusedWhileOtherRoomsVotesAreUncounted` does |
| `TestAnUpgradeMendsAnIncidentThatAnAddedShardLeftWrong` is gone | Sound: only deleted code could make its wrong incident. `TestIncidentsFromBeforeTheUpgradeAreJudgedAgain` plants one, for each earlier version |
| The test of reopened incidents ignored every case that it had not judged | Wider than needed. It now leaves out only the late report's own room |
| The test of odd input allows `Reused` | Sound, but one-sided. It now also requires it |
| The purge's tests look for a track's name and not a relay's. The shipment's tests cut by a command. An erased room's event gives way to a withdrawal | As strict. They had run at cluster versions 1 or 2, which no cluster has any more |
| The test of the rules' findings only logged while version 5 had no hash | As strict again, now that it has one |
| Some expected answers told the agent to choose a time where the room was in doubt | No reason: they had been rewritten to fit. The wording is mended |
| The browser client may take 12,500 bytes, not 12,000 | Looser by 4%, for new fields and a new refusal. No promise names the size |

The only new skips are for `-short` and for a fixture's writer. No new test was found that asserts nothing, or that must finish within a tight time.

### Free text

The corpus test is looser in two ways. 172 tickets are marked `agreeing`, and may get another reading if none has an episode. That is sound, as the verdict is then true of all of them.

The other way was not meant. The old reader went by the text alone, so one pass covered any episodes. The new one depends on them, and was tested with none and with the right one.
When every reading had an episode, 215 of the 4,488 tickets were misread, where 3.1.0, which was fitted to nearly all of them, misread none.

Three of them got the wrong person: a "me too" above a forwarded mail was answered for the mail's first writer, if that person had an episode, as they nearly always will.
The reader took "too" for a doubt about the time, which an episode settles. That is mended, and 136 of 4,534 are left, which a test holds as a ceiling.

## The graders

| change | judgement |
| --- | --- |
| The benchmark's outcome `lesser` is no miss | Looser, with a stated reason and three conditions. It is counted apart, and earlier counts of wrong tickets compare with `wrong` and `lesser` together |
| `inconclusive` is right in some new kinds | No older kind or label changed. But a cohort's members and any reconnection always allow it, so there the share that is right says little without the share that is inconclusive |
| The invariant on cleared parties needs the incident to cover half the episode. That on one culprit leaves out four kinds | The tests are new, so nothing was lost. The four kinds share one expected failure, which would not notice any of them getting worse |

## Afterwards

`TestDataOfEveryReleaseOpensWhole` failed once on a crowded machine, with all of a request's reports counted as duplicates. Its posts are repeated until they get an answer, and a try that got none can have saved them.
The four cluster tests that count what such a post saved now allow for that, and only if it was in fact repeated.
That is sound: a post that fails may have been saved. The counts must still add up, and either all the new reports or none must count as saved.

## The second half of the release

Owners of votes, the pace, the margin, cohorts and the log's beat added or changed about 90 more test files. These were read in the same way, from 63119dbf on.

### The harness got looser again, in the same place

Fifteen mutants were run, and two were missed: `late-votes-not-revised` and `erased-witness-not-revised`, as before. The late rooms and the erasure came 4 s after their room's watermark had passed.
But a relay's watermark starts only then, past rooms hold it for an allowance and now its margin too, and a stall pauses both. In the record the late reports came 0.6 s before the first final.
The earlier mending had only moved a time. Now both wait until a ticket has shown a final, and both mutants are caught.
I first let that wait give up after 24 s, and on a machine with a load of 250 the first mutant was missed again. It now lasts as long as the run. With the new workload, a run through five faults broke no promise.

The others were caught at once: `ack-before-fsync`, the three `allowance-runs-*`, `departed-forgotten`, `early-watermark`, `late-not-revised`, `no-dedup`, `node-flags-count`,
`shard-of-incidents-skipped`, `shard-of-votes-skipped`, `shed-streams-acknowledged` and `watermark-goes-back`. No mutant yet breaks an owner's notices, or what a Welcome says is saved.

### Changed tests

| change | judgement |
| --- | --- |
| Two mutants also take the margin away | As strict: each waits as long as before, against the same allowance. Only the shard's tests check the margin |
| Six tests of silent sessions set a shorter allowance, and two expect a longer wait | As exact as before, for a wait that is now longer by the margin. The [manual](../docs/concepts.md#watermarks) says so |
| The watermark model's clients leave an overloaded gateway within 110 s, not 400 s | Sound, as the gateway now sends them away, which a new test holds. That it never lapses while no other serves is left to a table's row |
| `TestAShardOutOfReachStopsNoLaterTicket` is gone | Its successor in `lost_shard_test.go` is stricter. It keeps the refusal and the provisional verdict, and adds that finals stand and that late reports are refused |
| The test of uncounted votes restarts its node | Sound: a real recount begins at a start, before any owner has gathered votes |
| The node tests repeat a post that is refused for late reports | Sound, and for that refusal alone |
| The test of `Interrupt` during a failing seal is gone | Sound: Apply no longer waits. Its successor holds Apply and Close to that |
| Three expected failures are ordinary tests, and the one of a lone founder on loopback is gone | Stricter. That founder now refuses the join, which is tested |
| The test of a cut-off edge has a second client, which is sent away | Stricter |
| `TestTrouble` lost the last report, and the benchmark's test changed its flags | As strict: `gather_test.go` has that row, and one report a message and the pace are both still run |
| The test of the prefetched TLS fields is gone, and the log's pacer has new gaps | Sound: that code is gone or changed |
| In the script `paths`, a second episode is split into a sender's and an inconclusive one | As strict. The sender's span is nearer the true one |
| The browser client may take 13,500 bytes | Looser by 8%, for gathering and the new Welcome. Its README gives the size |

### Tests that failed now and then

The new and changed tests were repeated up to 100 times, with and without the race detector, on 32 cores with a load of 100 to 650.
The real-time ones were also run with all their processes paused for some seconds at random. Only the last row needed the pauses.

| test | cause | now |
| --- | --- | --- |
| Any node test, under the race detector | A true data race: a ticket replaced the context that its shared search for cohorts was reading | The ticket has its own |
| `TestASealThatKeepsFailingHoldsUpNeitherApplyNorClose`, 4 times in 400 | It went on when the disk had given its error, and the seal had not yet noted it | It waits for the seal. None failed in 1,500 |
| `TestARestoredClusterWaitsForItsEdges` | It needed backup and restore to take under 1.5 s. After a longer gap every watermark rightly waits for a way in | It counts ticks for the same 22 s. A delay of 2 s fails the old test and not the new |
| `TestAProvidersFaultIsOneIncidentAndConvictsNoRelay` | One owing room was to keep the others from being late, but it holds only its own shard | All rooms are registered first. Spread over 36 s the old test fails, and over 54 s the new one passes |
| `TestHistoryInADirectory` | With a seal every 200 ms, a slow machine cut more blocks, and an erasure leaves their indexes. The archive held 96 KB and not 75 KB | No seal falls among the reports, and the limit is the same |
| `TestAnErasedNameDoesNotComeBackAsAnEarlierFinal` | A pause of 2 s ran a ticket into its deadline | Such a ticket is repeated, as in other node tests. A quicker 503 still fails it |

Reading found three more risks, none of which was seen to fail. Four tests used `synctest` without `bubble`, four packages' property tests had no seed, and one wait had no deadline.
Three of the six in the table are older tests, so repeating only the changed ones would have missed them.

## The redesigns for large rooms and regions

The redesigns for large rooms, regions and many machines changed or removed some forty test files. I wrote none of that code, and read every removed line since 52f7eee3.
Most changes only follow a new signature. These are the ones that change what passes.

### Tests that accept more than they did

| test | what it now accepts | judgement |
| --- | --- | --- |
| `TestALostRegionHoldsUpOnlyFirstFinalsAndOnlyForAnElection` | A first final that is asked within 1.2 s of the loss may get 503. It used to be answered within 3 s | This is a real narrowing of the product, which now keeps the 2 s and gives up "no 503". The test accepts only the refusal that says so. It had also stopped checking the side in that time. It does again, and each such ticket's repeat must be answered |
| the fault checker's oracle | A verdict that reads a control may match any of some choices of the votes that were in flight | The old oracle knew only the fleet's rooms, so it was wrong for controls. With no vote in doubt there is one choice, and every second's totals are now held to the clients' reports, which is stricter. A fleet may be `inconclusive` only by one rule, and only if the reports show other relays failing. They mostly do, so [that part is less strict](record-4.0.0.md#where-the-harness-was-wrong) |
| the same oracle | A provisional verdict that says that other rooms were out of reach may differ from `diagnose` | The contract allows that. It must still be just what the rules give with such a gap, and no other status may have one |
| the fault run's `recovers` | For two minutes after a node is retired, the allowance may pause for its gateway | That is the documented lapse. Meanwhile no shard may miss a gateway that runs, and afterwards the old check holds |
| the Raft simulation's read check | A read index need not cover what only a learner has applied | Sound, as `Reach` refuses on a learner. What a learner has applied counts as shown once it is one no longer, and the check for lost commands still counts learners |
| the comparison of two paces | A cohort's incident that was planted need not also exist without gathering | That was already so for relays and senders. Such an incident is true |
| the same comparison | Its relays' watermarks lag 12 s, on both sides | Recent incidents are then judged as open ones, as in a live cluster. Before, they were judged as final on reports that were still gathered, which no cluster does. The test still fails if gathering gives no blame or no incident |
| `TestRastersGiveTheAnswersOfScans` and the waking tests | Their counts of groupings and of pace levels are gone | Those designs are gone. The successors demand exact answers, and exact sets of woken sessions |
| `TestProbesLeaveOutOnlyTheLanesWithNoReportOfThatTime` | Removed with the code that it tested | `TestAChangeEndsALanesRest` has its report with a wild time. But no test of resting lanes had an episode, or looked at a person's row: see below |
| `sendNew`, in `test/cluster` | A first try may be answered as all duplicates | The old check was wrong, as the client and the cluster both repeat a slow request. The recording must now gain exactly the new reports. `TestAnAnswerTellsNewReportsFromDuplicates` keeps a cluster from always saying "duplicate" |

### Tests that are as strict

- **`TestARightVouchDeletesNoHistoryBeforeItIsReplaced`** has the same checks, and only makes its premise true. A copy whose history is ahead of its log is set aside, [which loses nothing](bugs/right-vouch-deletes.md).
- **`TestAnErasedNameDoesNotComeBackAsAnEarlierFinal`** still puts the erasure between the verdict and its note, and now also fails if no note was sent.
- **The benchmark's outcome `unproven`** was counted as `wrong`. It is still a miss, and so an endless wait. To compare with an earlier release, add the two.
- **The benchmark's prompt acks** leave out a report whose making the generator had put off. That is fair: the delay was the generator's, and a report that waits because the service is away still counts. But 4fa18b13 dropped the line that notes the delay, so runs from then until this entry counted those reports again, and their prompt acks look worse than they were.
- **The invariant that one fault has one culprit** lost its exception for four kinds, and one test lost its mark as a known bug.

### The mends, read again

The mends of afbec22f and 612344eb were read once more, and not run.

- **`TestReplicasAgreeWhateverTheySealAndLose`** keeps its checks, and only adds ticks until a seal is done. **The test of a lost region** is stricter: it also demands the side, and that a repeat is answered.
- **`cutDuring`** only waits longer for its cut to be reached.
- **`sendNew`** accepts more of an answer, and demands more of the recording. With `TestAnAnswerTellsNewReportsFromDuplicates`, only a cluster that sometimes calls a new report a duplicate would pass, which the promises allow.
- **The node tests' query service** asks again for votes that came too slowly. So those tests no longer notice votes that are always too slow at the first try. Every other gap still reaches them.

### What reading the code found

| fault | how it showed | test |
| --- | --- | --- |
| A person's row lost their other stays once those lanes rested | Random meetings with faults, crashes and rejoins, in which each view is asked with and without resting lanes | `TestNoAnswerDependsOnWhichLanesRest` |
| The second attempt at a repeated erasure passed over a resting lane to which the name was on its way | An early return lacked the new list of such lanes | `TestEachAttemptAtARepeatedErasureIsToldWhereSessionsAreJoining` |

In 300 seeds of the first, no digest differed. Two things still do, in provisional verdicts alone: a resting lane's crashed sessions are counted but not named, and `expected` is off by a few in a thousand.

**Wrong guesses.** I expected a ticket to be able to use a poll that began before it came, but a moment takes no reader once it has begun. A shared timeline is likewise never one that was begun earlier.
A closing registration that shares a command with a new session escapes being void, but it is stored without its name, just as if it had come second. A guessed end of the list of witnesses cannot give a full list that is wrong, as every path stops at it.

**One margin is thin.** An owner may keep open votes for 4 s, and may have gathered them by marks that were 1 s old. That is all of the 5 s which the contract allows. To pass it, the copy that was read must also be a second behind.

## Failures whose cause is not mended

- `TestABackupMovesOnFromANodeThatHangs` failed once, at a load of 165. The paused node was gone when the test came to wake it. Its log has no panic, and the kernel killed nothing for memory. Process ids wrap within minutes on that machine, so a stale signal from other work may have hit it. That is a guess.
- `TestErasure` and `TestAnErasureFailsThatTooFewNodesHaveLogged` failed once with the race detector and 24 tests at a time on 4 cores. The first got a refusal that says to try again, and the second ran out of patience. Neither showed an erased name.

None of the three has failed again: the first in 38 runs on a loaded machine, and each of the others in over 150 with the race detector, some of them under repeated pauses. The code of that day did not fail under those pauses either, so the causes are still unknown. A signal to a node that has ended now says how it ended.

## Three changes that a check found too loose

| test | what it had come to accept | now |
| --- | --- | --- |
| `TestNothingErasedComesBack` | Any handler's panic, as if it were an export that an erasure broke off | Only an export may break off, and a request that fails with `internal` fails the test |
| The tests of each release's data | A provisional verdict after any fixture | Only after one with earlier rules, as a final binds only its own. Allowing it for 1.0.0 alone was too strict: that of 2.0.0 then failed on a busy machine |
| The harness's `final-stands` | A revised verdict that became final again, whenever its room shared a relay | Only if another room's report may have arrived in between: `TestOnlyNewEvidenceMayUndoARevision` |

## Changes that came with the last fixes

Independent tests of the fixes read these changes too.

| test | change | judgement |
| --- | --- | --- |
| `TestErasuresAreRepeatedAfterARestore`, `TestAnErasedNameOutlastsTheErasureOfItsRoom` | They end the session before the erasure | Looser, as the product changed: a session that had not ended is now reloaded without its name |
| `TestAnOperatorCanReleaseAnAnchor`, and the two tests of overruled anchors | The first repeats its vouch, and the others accept a loss | Looser, as a vouch now outwaits a silent peer's hold |
| The harness's checks that every call succeeds | They let an export break off while a name of its room is being erased | Looser, as [the product changed](bugs/harness-export-beside-name-erasure.md) |
| The fault harness | It takes backups only at nodes | Narrower, as no edge serves them |
| The tests of each release's data | They wait for the relay's watermark after every fixture with earlier rules | The contract allows it, but a watermark that fell back in the conversion and recovered would pass |
| The mute property test | It demands 90% right in place of 75%, and lets any true cause be blamed on a borderline ticket | Stricter on the whole |
| `TestACohortIsFoundIfOnlyWhatItsMembersSendFails` | Its scene went from one sender to two | Looser, so the old scene is back beside the new one |
| `TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions` | While its edge hangs, other rooms with a silent session may be 3 s further behind. The old limit holds once that edge is killed | Looser, as two promises [conflict](right-before-quick.md#a-straggler-at-a-hung-gateway) there. The old limit during the hang is beside it, as a test that is expected to fail |

## A last reading of the fault harness

An independent review compared all of `test/faults` with `427a993f`, by reading. It found the checks of fleets, revisions, overload and time stricter, the liar trial as strict, and these changes looser.

| change | what would have passed | now |
| --- | --- | --- |
| The drill `large` ran only with brief assignments | A bug that needs their real life of half an hour | `large` has the real value, and `large-brief` the brief one |
| The harness's own list of promises went | Twelve of its entries had no number in the one list, and seven tests were named nowhere | They are P86 to P97. Going back during a rolling upgrade is not among them, as the upgrade to 4.0.0 takes a stop |
| Seven new faults have weights | Nothing, but a seed now draws another schedule | `--only` with the older names gives the old draw |

`TestALeaderWhoseSealStallsRefusesOnlyReportsAndIsStillRead` failed in 14 of 30 runs once a leader paced its intake while coding, as it took that passing refusal for the limit. It now waits until the seal hangs on the disk, and demands the same. No second reader has checked that.
