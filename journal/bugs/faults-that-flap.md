# A fault that flapped had two sides

**Found by** an independent storm, in which 5 to 10% of the tickets on the host's faults were `inconclusive`, and by replays of the storm in which the host flaps. The last four causes were found by that storm on 60,000 in a cluster.

**How it showed.** Sixty replays on 1,100 viewers had 226 `inconclusive` and 5 wrong among 22,112 decidable online first answers. Five storms had 135 of the 226, as one misread bout is in many tickets. Each wrong one blamed the host's relay.

## Causes and fixes

Most rules took the seconds before an episode for healthy, and the episode for one unbroken fault. With bouts of 2 to 4 s and lulls of 1 to 6 s, neither holds.

| what the verdict said | the cause | the fix |
| --- | --- | --- |
| The relay "seems to have answered their checks", or it was blamed for that | The episode joined several outages, and the answers came in the lulls | If an outage has lulls, answers count only while nothing came |
| The relay was blamed for the first of two outages | Answers on either side of it were joined into a working line. The episode was then cut before the report that books the loss | A line worked in an outage only if an answer lies inside it |
| The relay was blamed, or the host's "own reports show trouble too" | The usual round trip was that of the bout before, so a queue of 700 ms was none | If round trips came down and rose again, the usual one is that of the lulls |
| The same, for a light cap | A small count was set aside as stray, though the host's round trip had risen | It is stray only if the sender was not delayed either |
| A viewer's queue was "their own", on a relay that delayed everybody | The sampled neighbours had been waiting already, and so seemed spared | Such a neighbour is no witness |
| The host "was told of lost speech only" | The relay counts only what it could not repair, which looks like a listener's loss passed on | That is no doubt if viewers on several relays lost the speech, got the picture's packets late, and the relay served other senders |
| The host's count was taken for a listener's | One clean witness was enough for that, and a crowd always has one | It takes one in a hundred |
| The relay was blamed while the host's reports were seconds behind | A viewer's own loss began the episode early, so clean reports on its first seconds cleared the host. The check for that needed witnesses who were hit over 3 s later | The reports must reach 3 s past the witnesses' onset, and the sender counts as awaited until then |
| The relay was blamed for a cap of 2.5 s | It lost too few packets to count over a long episode, and its queue was 120 ms, or met no check | A sender whose round trip rose, then or just before a loss, is a rival of a relay that only their count accuses |
| A relay was blamed for a viewer's own outage of 24 s (`relay-viewers`) | The relay lost packets in bouts meanwhile, so all its viewers were hit. A sample shows that they never went dark, but crowds were spared that round | A crowd is sampled too if the outage borders on other trouble. The verdict is then `inconclusive` |
| The same for a viewer's own cap | One report without a picture made it an outage, in which a long round trip is no queue | It is none while speech goes on coming. The verdict is then `inconclusive` |

The last two rows have the rule and the true side of the one wrong ticket in [an earlier run](../many-machines-5.md), which I did not replay. So one of them is probably its cause.

**Tests.** `TestAFaultThatFlapsHasOneSide`, `TestFlapsBesideAViewersOwnTroubleConvictNoRelay` and the script `account-stops`.

## Gains

Each storm is played with no cluster, and each ticket is judged on what has been delivered one to two seconds after it is due. The counts are of decidable online first answers.

| storms on 1,100 | right | `inconclusive` | wrong |
| --- | --- | --- | --- |
| 60 from seed 9000, tuned on, with the first six fixes | 21,881 to 22,071 | 226 to 39 | 5 to 2, which the third fix mended once it was reworked |
| 30 from seed 14,800,100, held out | 9,485 to 9,565 | 209 to 130 | none |
| 12 from seed 9500, with clocks that step or tabs in the background | 4,324 to 4,466 | 158 to 18 | 3 to 1, which is now `inconclusive` |
| 30 from seed 14,800,000, held out, whose clients gather their reports; after only | 11,004 | 34 | none |

The later builds also had a crowd's probes on a lattice. So the held-out storms have 99.2% right at once in all. Of the second row's 130, 116 are in one storm, in which a speaker's uplink and their own relay are both out, 1.5 s apart.

The simulator's other kinds were graded before and after all the fixes, on 7,778 decidable tickets from seed 5,400,000, and no grade changed. Two earlier draws of that size had the same result for most of the fixes, and lost one false incident.

A second grading held the finished rules against those of commit ab956fd8, on new seeds from 6,200,000. The last three rows draw some of the first two rows' rooms again.

| kinds | decidable tickets | right | wrong | provisional verdicts that blame an innocent |
| --- | --- | --- | --- | --- |
| single faults, 16 seeds | 8,364 | 8,308 to 8,312 | 2, as before | 10 to 11 of 24,534 |
| `pairs`, 100 seeds | 4,045 | 4,014, as before | 3, as before | not asked |
| five groups of fleets, 3 seeds | 4,584 | 4,479 to 4,478 | 4, as before | not asked |
| `--old-clients`, 6 seeds | 1,915 | 1,904, as before | none | 10 to 11 of 5,597 |
| `--backlog`, 6 seeds | 1,786 | 1,784, as before | none | 10 to 11 of 9,553 |
| rooms of 900, 1 seed | 269 | 268, as before | none | not asked |

Five tickets of one `flapping` room became right. Two right ones became `inconclusive`, in `uplink-throughout` on seed 6,200,006 and `shared-mixed` on 6,200,000.
The new innocent is one ticket in all three rows: in `relay-stops-reading` on seed 6,200,002, a provisional verdict blames the host's uplink. None of these three was traced.
Scripted rooms found [one regression](answers-lost-to-a-viewers-outage.md) that these kinds do not draw.

**Cost.** An outage takes one more pass over its samples. In a crowd, an outage that is one phase of an episode takes two more rounds if a relay is accused.
A relay that loses part of one sender's packets on every way out, and also passes its listeners' loss on, now gets that uplink blamed.

## What is left

- Most of the rest are two faults in the same seconds: a viewer's own beside a shared one, or a speaker's uplink with their own relay.
- The witnesses' onset came out 3 s early in one ticket whose episode the viewer's own loss had begun. I did not trace why.
- **A bad uplink beside other flaky rooms** [stays `inconclusive`](rules-fixes-tested.md#what-is-left). My guess was that a relay's bouts spread evenly over its rooms, and lines' do not. But a relay that drops its senders in turn hits 50 to 100% of the rooms that chance would, and flaky uplinks have the same range. So no bar sets them apart.
