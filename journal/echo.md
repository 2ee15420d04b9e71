# A control reads the timing of the trouble elsewhere

[Weighing the causes](weighing-causes.md) replaced the rules and thresholds that this entry describes.

[The control](controls.md) compared how many were hit on each relay. That left a provider which fills one relay undecided, and so too two relays that each fail some people. In small fleets it took one for the other.

One cause begins and ends everywhere together. So `relayvote/echo.go` keeps only that trouble on the other relays which kept step with the accused one's, and corrects the control by it.

| the echo | the control becomes |
| --- | --- |
| singles people out, even without the worst other relay | `Widespread` |
| is only whole rooms, while the accused singles many out | `Confined` |
| singles out more than spills over | `Echoed`, not `Confined` |
| is missing, as the other heavy trouble ended at another time | `Echoed`, not `Widespread` |

The last row was the cause of seed 8123022 of `two-relays-hit-some`. Two of three relays began two seconds apart and spilled over to the third, so all three looked alike. They ended six seconds apart.

## Method

I saved the totals behind 68,000 questions of some 4,000 simulated fleets, each with its true cause, so that a change to the control could be tried in seconds. A small decision tree over them showed which measures tell the causes apart. The thresholds were set on those fleets, whose seeds are all under 6,000,000, but for the two of known bugs.

These are the commands of [accuracy](../docs/accuracy.md) on seeds from 9,998,000, which no step had seen. They compare `00f71367` with the echo and [the other fixes](bugs/one-stream-settled-a-doubt.md).

| rooms | tickets | right before | after | wrong before | after |
| --- | --- | --- | --- | --- | --- |
| cohorts without tags | 54,399 | 92.48% | 95.96% | 94 | 80 |
| cohorts with tags | 54,399 | 96.46% | 97.15% | 60 | 48 |
| fleets | 6,789 | 99.07% | 99.13% | 2 | 0 |
| two faults at once | 2,461 | 99.47% | 99.47% | 1 | 1 |
| single rooms | 5,557 | 99.55% | 99.60% | 0 | 0 |

On the seeds that I tuned on, the wrong verdicts fell by over half. So most of that gain was particular to those fleets, while the gain in right verdicts held. `two-relays-hit-some` has 0.55% of wrong blames both before and after.
Without tags, false incidents rose from 23 of 3,758 to 27 of 3,974, and missed ones fell from 90 to 78. With tags they went from 15 to 17, and from 117 to 114.

## What failed

| tried | outcome |
| --- | --- |
| Doubting a person's link if a quarter of their relay's few rooms were in step | It made 7 of the 35 tickets on real Firefox rooms `inconclusive`, as those rooms had different faults at one time. Asking for two rooms still cost 3. |
| Counting the ticket's own room as in step whenever a peer was hit too | It mended 2 verdicts, and cost 80 right ones. |
| A row for a viewer's outage that covers their senders' lesser loss | It did not fire in its own case. |
| The first form of the echo | It acquitted relays that pause, and convicted the least hit of three relays that a provider had nearly emptied. |
| Letting the echo acquit in a fault's first seconds | Troubled clients report first, so a relay's blip was blamed on senders. It now waits: `TestAnEchoAcquitsNoRelayWhileReportsMayBeGathered`. |

## Against the start of the work

[Staggered faults](bugs/provider-staggered.md) and [relays with few rooms](bugs/relay-with-few-rooms.md) were mended later. These are the seeds and commands of [accuracy](../docs/accuracy.md), which no step had seen. They compare `427a993f` with `ca4ed29f`. The older was built with the newer's simulator and grader, as its own counted `inconclusive` as right for a cohort's members.

| rooms | tickets | right before | after | wrong before | after |
| --- | --- | --- | --- | --- | --- |
| cohorts without tags | 52,354 | 84.31% | 95.80% | 84 | 69 |
| cohorts with tags | 52,354 | 87.79% | 96.96% | 82 | 49 |
| fleets | 6,221 | 98.20% | 98.46% | 0 | 3 |
| two faults at once | 2,497 | 99.44% | 99.44% | 1 | 1 |
| single rooms | 5,431 | 99.59% | 99.59% | 1 | 1 |

So the target of 0.05% is still missed on cohorts. False incidents rose with the number of incidents, from 7 of 2,195 to 13 of 3,158 without tags, and from 4 of 1,567 to 11 of 1,876 with them. `provider-fills-relay` without tags went from 72% right and none wrong to over 95% right and 18 wrong.
On seeds from 10,100,000, which led to one last change, the wrong verdicts on cohorts went from 90 to 52 without tags, and from 104 to 47 with them. There, single rooms had 2 right verdicts fewer than before, and fleets 8 fewer.

## What is left

- [Gathering](gatherers.md) still adds 11 wrong blames to the 99,693 early verdicts of seeds 401 to 414, and a false incident. It also adds one "no episode", which it did not before the echo. I did not find which change brought that in.
- [A relay with a handful of rooms](bugs/relay-with-few-rooms.md) that fails one person in four for a few seconds is often taken for their links. That is the commonest wrong verdict.
- A provider that has nobody on the other relays of a small fleet, or takes everybody on one relay, is still taken for that relay. So is one that takes everybody on all relays, as a failed site does.
- In a table of 35,000 controls, doubting every conviction beside 5% of people singled out in step elsewhere would have mended 32 verdicts, and put about 260 right ones in doubt.
- The grader adds up all the stalls of one line, and a verdict names the worst single episode. So it counts a verdict as wrong that names a longer episode of somebody else's. I left the grader alone.
