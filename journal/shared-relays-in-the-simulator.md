# Rooms that share relays, and a real relay's quirks

## The problem

The rules of release 1.0.0 were right on over 99.5% of the simulator's tickets, and wrong on a quarter of those from a real SFU. Every simulated room had
its relays to itself. So a call whose relay failed counted as undecidable and left the score, though a real relay has a hundred other rooms that decide it.
The grader was excusing the commonest wrong answer.

## What was built

| question | options | choice |
| --- | --- | --- |
| How many rooms in one scenario? | One world of 800 rooms with every fault in it; or a small fleet for each kind | A fleet of 18 to 99 rooms on three relays for each kind, so that a miss has a kind and replays in a second. `shared-mixed --rooms 800` is the one large world |
| When do other rooms decide a ticket? | Always, in a fleet; or when the rival fault would look different there | When three of them would. The test is the one that a single room already had, applied to the neighbours, so it needs no knowledge of how rooms vote |
| What is an innocent in a provisional verdict? | Anyone but the final culprit; or anyone who cost the person nothing | The latter. The old figure, provisional sides that changed, was 0.7% in the fleets while 14% of provisional verdicts blamed an innocent, because they stayed wrong |
| How is a room id reused in a run of minutes? | Register earlier days' meetings first; or end meetings within the run | Within the run. Five earlier meetings would be two million more registrations before the ramp at the peak. So the wide mix does not show the cost of a roster that is weeks old |
| May the standard mix change? | Give it shared relays; or leave it | Leave it, and pin its bytes with a hash that was taken from the code of release 1.0.0 |

The losers were not built.

## Release 1.0.0 on the new kinds

Its own binary graded the first two rows, from recordings. The others are its rules in the new grader.

| rooms | right | wrong blame |
| --- | --- | --- |
| `shared-mixed --rooms 800`, 24 relays, 1,552 tickets | 85.2% | 14.3%, and 24.8% of the tickets on a relay's fault |
| `own-relay-overload`, 60 seeds | 74.2% | 25.8% |
| `sfu`, 30 seeds | 73.1% | 19.5% |
| the wide mix, 2 seeds | 97.2% | 2.1% |

An earlier study of the same faults had found 13 to 17%, 23%, 30 to 43%, and 34 of 124 on a real SFU.

## Where the truth was wrong

- An overloaded relay under a sender was often "undecidable", as the marks of a fault were only who lost what. The rising round trips of everyone else on the relay are marks too,
  and so are unanswered checks. With them, 4 of 337 such tickets are undecidable, where 9 of 34 had been.
- A sender's loss was taken to show only once the fault was over. That holds for a blackout alone, and had excused every uplink that stayed bad to the end.
- An uplink fault that began before anyone had joined had no audience, so the sender's own ticket was `none`, and 13% of right verdicts were marked wrong.
  Those rooms now open before the fault.
- In `shared-mixed` all relays at first failed in the same millisecond, which unrelated faults do not. A room on two of them then looked like one fault of the sender's relay,
  and that was half of all wrong blame with the new rules. They now start within 20 s of each other. The figures above are from before this change.

A blip of a relay under a room's only sender stays undecidable within the room. One to three seconds can fall between two connectivity checks.

## The new rules on new seeds

Seeds from 9000 on, which nobody had tuned on, at `b4d834a`.

| rooms | decidable tickets | right | wrong blame | inconclusive | provisional verdicts that blame an innocent |
| --- | --- | --- | --- | --- | --- |
| all single rooms, 20 seeds | 6,927 | 99.91% | 0.01% | 0.04% | 8 of 20,675 |
| fleets, 10 seeds | 8,216 | 99.38% | 0.29% | 0.29% | 22 of 23,457 |
| the wide mix, 6 seeds | 6,206 | 99.92% | none | 0.08% | not graded |

The fleets miss the targets for right and wrong blame, and both rows miss 1 in 10,000. Most of the fleets' misses are tickets on a person's own fault:
96.8% of senders' are right, against 99.7% of relays'. A fleet starts such a fault within 4 s of the relay's in one room of ten, far more often than chance would.
