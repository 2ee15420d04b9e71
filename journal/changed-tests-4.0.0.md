# Are the changed tests of 4.0.0 as strict?

The redesigns for large rooms, regions and many machines changed or removed some forty test files. I wrote none of that code, and read every removed line since 52f7eee3.
Most changes only follow a new signature. These are the ones that change what passes.

## Tests that accept more than they did

| test | what it now accepts | judgement |
| --- | --- | --- |
| `TestALostRegionHoldsUpOnlyFirstFinalsAndOnlyForAnElection` | A first final that is asked within 1.2 s of the loss may get 503. It used to be answered within 3 s | This is a real narrowing of the product, which now keeps the 2 s and gives up "no 503". The test accepts only the refusal that says so. It had also stopped checking the side in that time. It does again, and each such ticket's repeat must be answered |
| the fault checker's oracle | A verdict that reads a control may match any of some choices of the votes that were in flight | The old oracle knew only the fleet's rooms, so it was wrong for controls. With no vote in doubt there is one choice, and every second's totals are now held to the clients' reports, which is stricter. A fleet may be `inconclusive` only by one rule, and only if the reports show other relays failing |
| the fault run's `recovers` | For two minutes after a node is retired, the allowance may pause for its gateway | That is the documented lapse. Meanwhile no shard may miss a gateway that runs, and afterwards the old check holds |
| the Raft simulation's read check | A read index need not cover what only a learner has applied | Sound, as `Reach` refuses on a learner. What a learner has applied counts as shown once it is one no longer, and the check for lost commands still counts learners |
| the comparison of two paces | A cohort's incident that was planted need not also exist without gathering | That was already so for relays and senders. Such an incident is true |
| `TestRastersGiveTheAnswersOfScans` and the waking tests | Their counts of groupings and of pace levels are gone | Those designs are gone. The successors demand exact answers, and exact sets of woken sessions |
| `TestProbesLeaveOutOnlyTheLanesWithNoReportOfThatTime` | Removed with the code that it tested | `TestAChangeEndsALanesRest` has its report with a wild time. But no test of resting lanes had an episode, or looked at a person's row: see below |
| `sendNew`, in `test/cluster` | A first try may be answered as all duplicates | The old check was wrong, as the client and the cluster both repeat a slow request. The recording must now gain exactly the new reports. `TestAnAnswerTellsNewReportsFromDuplicates` keeps a cluster from always saying "duplicate" |

## Tests that are as strict

- **`TestARightVouchDeletesNoHistoryBeforeItIsReplaced`** has the same checks, and only makes its premise true. A copy whose history is ahead of its log is set aside, [which loses nothing](right-vouch-deletes.md).
- **`TestAnErasedNameDoesNotComeBackAsAnEarlierFinal`** still puts the erasure between the verdict and its note, and now also fails if no note was sent.
- **The benchmark's outcome `unproven`** was counted as `wrong`. It is still a miss, and so an endless wait. To compare with an earlier release, add the two.
- **The benchmark's prompt acks** leave out a report whose making the generator had put off. That is fair: the delay was the generator's, and a report that waits because the service is away still counts. But 4fa18b13 dropped the line that notes the delay, so runs from then until this entry counted those reports again, and their prompt acks look worse than they were.
- **The invariant that one fault has one culprit** lost its exception for four kinds, and one test lost its mark as a known bug.

## What reading the code found

| fault | how it showed | test |
| --- | --- | --- |
| A person's row lost their other stays once those lanes rested | Random meetings with faults, crashes and rejoins, in which each view is asked with and without resting lanes | `TestNoAnswerDependsOnWhichLanesRest` |
| The second attempt at a repeated erasure passed over a resting lane to which the name was on its way | An early return lacked the new list of such lanes | `TestEachAttemptAtARepeatedErasureIsToldWhereSessionsAreJoining` |

In 300 seeds of the first, no digest differed. Two things still do, in provisional verdicts alone: a resting lane's crashed sessions are counted but not named, and `expected` is off by a few in a thousand.

**Wrong guesses.** I expected a ticket to be able to use a poll that began before it came, but a moment takes no reader once it has begun. A shared timeline is likewise never one that was begun earlier.
A closing registration that shares a command with a new session escapes being void, but it is stored without its name, just as if it had come second. A guessed end of the list of witnesses cannot give a full list that is wrong, as every path stops at it.

**One margin is thin.** An owner may keep open votes for 4 s, and may have gathered them by marks that were 1 s old. That is all of the 5 s which the contract allows. To pass it, the copy that was read must also be a second behind.
