# Verdicts on reports that have not all come

## The problem

After two minutes of overload, the benchmark counted about one provisional verdict in seven as wrong, most of them for naming another sender. The grader had nothing like an overload:
its late reports were always those of people with a bad link. So I added `--backlog`, which holds back any share of a room's sessions by any amount, and had the wide mix ask early too.
Truth is model-labelled throughout.

## What the one in seven was

I expected the host's missing reports to be the cause, and a gateway that lets senders go first to be the cure. Both were wrong. In the wide mix, 79 verdicts named the wrong sender by the row `uplink-loss`,
and all 79 named a real fault. The complainant's own reports stopped before a worse one, by another sender. Senders' reports would have changed none.

| option | |
| --- | --- |
| `inconclusive` whenever 10 s of the person's reports are missing | [Tried before](wrong-answers.md). A closed tab leaves the same reports, and would be undecided for good. In an overload it would decide nothing |
| Judge the worse fault from the others' reports | Not built. It would tell somebody who had left that they were hit |
| **`inconclusive` if most others on the person's relay had a worse episode in that time** | Chosen. The 79 became 0. It is one more grid in the round of the probes |

That grid was first asked for all relays, which took 60 ms of CPU at 250,000 viewers. It now names one.
In the overload trial's `quarter`, run once with this and the first four rows below, 474 graded tickets were right, 124 undecided and none wrong. `triple` had 182, 366 and 1.

## The innocents

Behind those were real ones: 28 in 10,000 in single rooms, and 30 in the fleets. Nearly all came from taking a missing report as evidence.

| cause | now |
| --- | --- |
| A sender with no report had no relay, which was read as a platform that names none, so no relay could be suspected | Their relay is unknown |
| "Only the sender stopped reporting" convicted their uplink | Only if they stop as the episode begins, and the others have not |
| A camera switched off, a departure or a pause in speech looks like a fault until the sender's report explains it | Undecided until then. Witnesses of an outage are compared on the picture, if the speech has paused before |
| A viewer's queue convicted their link when nobody else on the relay had reported | Undecided while there is a sign of a backlog |
| An uplink with no sign of its relay was "most likely" at fault, though those who could tell were late | The audience of the 30 s before is counted |

The rules may not read the watermark or the coverage, so a backlog shows only as reports that stop. Sessions that are more than 30 s behind are invisible.

Dropping the second row's inference altogether would be cleaner. I kept it, because a bad uplink does hold its owner's reports up, and in a room with one sender and old clients nothing else then names the side.

## Fresh seeds kept finding more

I mended the misses of one range of seeds and then graded the next. Single rooms under a backlog went to 1.3 in 10,000 on the seeds that I had read, and were 3.9 on the next. The calm fleets were 3.3, then 6.3, and after more work 13 on a third range, where one room made a third of them.
A ticket is asked up to seven times, and a room has several, so one wrong room is 5 to 20 verdicts. The target of 1 in 10,000 is about one such room in 5,000. What is left is mostly wrong in the end too: a person's own fault that starts and ends with their relay's.
On the seeds from 9,600,000, whose misses I did not read, with the rules from before this page (`a85a292`†) and after:

| | before | after |
| --- | --- | --- |
| innocents in 10,000, single rooms under a backlog | 38 | 2.1 |
| the same in the fleets | 32 | 5.4 |
| the 57 kinds, calm | 1.7 | 1.5 |
| the fleets, calm | 6.9 | 6.7 |
| undecidable tickets misled, of 443 | 108 | 65 |
| right in the end, fleets | 99.73% | 99.70% |
| right side once it is over, single rooms under a backlog | 95.3% | 92.2% |

So a backlog now adds few innocents. But the rows that I added for the calm misses gained next to nothing on seeds that I had not read: each mended a kind that is too rare to come again. The calm target is still missed.

| tried | result |
| --- | --- |
| Undecided for any episode's first second | The median time to a right verdict rose from 1.8 to 2.0 s. Kept only where it points at the viewer or has no second witness, which leaves 1.8 s |
| Undecided for an uplink with no sign of its relay, until the sender's account is complete | Kept. The median stays, and the 90th percentile of 428 faults went from 3.2 to 4.8 s, each room judged alone |
| Undecided whenever a third of the relay's other rooms are hit | Broke six of the Firefox recordings, which were made side by side with faults in the same second. Kept only if the sender lost what they took in too |
| Undecided between the two relays whenever the sender's has no votes | No call behind an ingest relay could convict its viewers' relay any more, as the fault harness showed. Kept only if the sender is not cleared |
| Undecided if a sender's loss outlasts a failure of part of their relay, or if under 40% of its rooms were hit | Each mended a few verdicts on the seeds that I read. On the next, the first cost 162 right ones in a keynote, as such a failure hovers about two thirds of the rooms and seems short, and the second cost 23. The wide mix fell to 99.23% and the fleets to 99.45%. Both went |
| Four changes of the round trip that were due, and did not come, convict a relay | Too few within 2.5 s, where a check is a matter of chance: seven peers all missed one about once in 35 times. It takes six there |

## A relay that loses packets

Most undecidable tickets that named a wrong culprit were a relay losing packets of a room's only sender. But such a relay also loses its other clients' connectivity checks, and clients of this release count the responses.
Twelve peers over ten seconds are due about 50, and a loss of 25% each way leaves 28. So that now convicts the relay, and a full count clears it.
Clients of 1.0.0 have no such count. Their round trips would go stale too, but the simulator does not model that, so I wrote no rule that nothing could test.

## A slide show during an upgrade

Counting a slide show's viewers needed a new field in the probe, and old lanes made the ticket fail. The counts were in their answers all along, by class. Which of the listed witnesses were hit comes from naming them in a second probe, which any release answers.
The digest's sum of witnesses is that of the ordinary probe, so for a slide show it covers who was compared, and the count covers how many were hit.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
