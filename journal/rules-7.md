# Rules 7 against rules 6 and 5

Three sets of changes met in rules 7: [the senders' counts](lost-once-or-twice.md), [chronic and unreachable relays](chronic-relay.md), and [the control](weighing-causes.md). Each was graded by itself. This is their sum, on the same rooms from seed 11,400,000, which none had seen.

| rooms | tickets | right: 5, 6, 7 | wrong: 6, 7 | false incidents: 6, 7 | missed incidents: 6, 7 |
| --- | --- | --- | --- | --- | --- |
| single rooms | 5,462 | 99.49, 99.73, 99.69% | 0, 0 | 0, 0 | 2, 2 |
| two faults at once | 2,482 | 99.56, 99.52, 99.52% | 0, 0 | 0, 0 | 5, 4 |
| fleets | 6,548 | 98.66, 98.59, 98.82% | 4, 5 | 0, 0 | 11, 6 |
| the wide mix | 1,028 | 100, 100, 100% | 0, 0 | | |
| cohorts, with tags | 52,266 | 98.43, 97.12, 98.05% | 25, 27 | 7, 13 | 99, 97 |
| cohorts, without | 52,266 | 97.87, 95.63, 97.23% | 33, 57 | 14, 19 | 78, 68 |

The grader of rules 5 counted `inconclusive` as right for a cohort's members, so its last two figures flatter it. Of the 72 undecidable tickets on two faults, those that blame the wrong party rose from 3 to 7.

So the aim that no group loses right answers or gains wrong ones is not met. One kind had 31 of the 57, and [a guard](weighing-causes.md#two-more-guards) then took that to 1, on this same draw. The false incidents remain, mostly on senders' uplinks in a provider's fault.
On the recorded and modelled cases with known causes, all 314 tickets now get a right answer, or a doubt where that is fair. [A second model](bugs/mirror-images.md) of hard scenes had 194 wrong answers of 2,102 under rules 6, and 36 under rules 7.

## Later fixes

[A storm's first answers](bugs/first-answers-in-a-storm.md), [the second model's last cases](bugs/mirror-images.md#the-rest) and [a thin loss](bugs/thin-loss-seemed-over.md) led to some twenty more fixes. These are the rules before and after them, on the same rooms.
I looked into the misses from seed 12,000,000, so only the draw from 12,500,000 is held out.

| rooms | right from 12,000,000 | wrong | right from 12,500,000 | wrong |
| --- | --- | --- | --- | --- |
| single rooms | 99.63, 99.67% | 1, 0 | 99.65, 99.65% | 0, 0 |
| two faults at once | 99.53, 99.53% | 4, 4 | 98.93, 98.93% | 3, 3 |
| fleets | 98.24, 98.25% | 2, 2 | 98.37, 98.40% | 1, 1 |
| the hardest group | 96.61, 96.73% | 17, 11 | 96.43, 96.45% | 24, 20 |
| cohorts, without tags | 96.84, 96.89% | 20, 16 | not run before | |

So no group lost right answers, and these kinds gain little. The fixes are for crowds, which the simulator's kinds seldom have. The false incidents, the relay that spares a fifth and the cohorts' grades against 4.0.0 were [taken up later](bugs/acquittals-and-few-rooms.md).
