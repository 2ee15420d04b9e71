# Wrong and undecided first answers in a storm

In [the real storm](../real-storm.md), 1.2 to 1.5% of the online tickets were `inconclusive` at first, and a few were wrong. Where clocks stepped, 0.45% were wrong.

**How they were traced.** A cluster keeps no record of what it had when it was asked. But a storm is a function of its seed and start, so it can be played with no cluster, and each ticket judged on what has been delivered by then.
A room of 1,100 is enough, and takes under a minute. A ticket from a room of 60,000 needs only its person and some sixty other seats. `TestFirstAnswersInAStorm` has a row for each cause.

| what happened | the cause | the fix |
| --- | --- | --- |
| A ticket in words got `worse-unreported` whenever another fault had just begun | Its span ends minutes from now. That future counted as missing reports, and a fault that was still on was taken to last through it | Missing time ends at the present, as far as the reports show that |
| That came back where clocks stepped | One viewer whose clock ran a minute ahead moved the present | A second counts only if a tenth of the relay's viewers have reported on it |
| A healthy relay was blamed for an uplink, on seed 202 | The viewer's own loss began the episode early. The sender's reports covered those first seconds, were clean, and were then held | An account clears a sender only if it reaches the time at which the witnesses were hit |
| A relay was blamed for a device, on the same seed | The device stalled just before, and nothing cut the two apart | Frames that come whole and are not played are [a phase](../two-faults-in-phases.md) of their own |
| A viewer's link, or a relay, was blamed for an uplink | The viewer had no time exchanges and their clock had stepped, so the witnesses were asked about another minute | Such a clock is held against `joined_at` and the count of its reports. If it strays, no verdict rests on its time |
| A background tab's link was blamed for its relay | Its report is a minute long. In a minute some on every relay have trouble, which passed for a provider | For a vague episode, those in step must outnumber those who had trouble at other times |
| Its lost speech got "no episode" | A second of it in a minute passes for the hiccups of an ordinary line | It is a doubt if the viewer's other reports have far less |
| A healthy relay was blamed for 30 s on a background tab's ticket, while the host's uplink held their reports up | The tab's report also took in the time before the outage. The host's checks of that time were answered, which passed for a working uplink | Answers clear a sender in a long report only if their own reports cover the loss |
| Viewers of a small picture were told that their app may be at fault | The uplink lost half of its packets, which left no whole frame of that picture, and some of the larger one | A heavy loss that lasts explains it |
| A speaker's uplink and the viewer's relay cost about as much, and neither was named | That doubt is for a fault that another may hide. Two that crowds shared are both proven and dated | The costlier is named |
| A viewer's brief loss was named in place of a sender's long outage | It was credited with half of the outage, in which it may have gone on | It gets nothing for the time in which other senders came well |
| A relay's lesser loss was named in place of a viewer's outage | The outage was in doubt, and a sure finding beside it settled it | A partial loss settles no costlier outage |
| Somebody who had reloaded "was not in the room" | Their old session was over two minutes behind. No finding may depend on a session that has no report in what is read, as it may have expired | While the room still waits for that session, the sentence, advice and reply say so. The finding stays: making it `inconclusive` gave another digest than `diagnose`, which waits for nobody |

## An uplink that fails just before its relay

One storm of sixteen new ones had 467 wrong first answers. A speaker's uplink failed, and 1.5 s later their own relay failed its viewers. The relay was then blamed by everybody on the other relays too, and finally.
The storm has that pair in about one seed in thirteen. Both had been taken for twins, "unless the two began apart". But the witnesses' classes allow 3 s for a loss to show, and many viewers lose a stray packet in any 3 s, so even faults 5 s apart seemed to begin together.

A viewer on that relay has all the streams in each report, on one clock. So the rules read a sample of them, and ask whether most lost this sender a report sooner than the others. That takes a further round, but only if a sender lost packets while their relay's viewers alone lost somebody else.
The uplink is blamed if the two also ended apart, by the sender's own reports. Otherwise the relay may have taken over, and both are named.

| of 60 storms with that pair, from seed 1,000 | mostly right | mostly `inconclusive` | mostly wrong |
| --- | --- | --- | --- |
| before | 13 | 23 | 24 |
| now | 43 | 17 | none |

I first took the end from the same sample. Its reports stop with the episode, so three storms in four stayed `inconclusive`.

Two that end together are told apart by how much each loses. A relay that had taken over would fail this stream about as it fails the others. So the uplink is blamed if the episode lost 20 points more than that sample lost of the others, or under a third as much.
With 20 points more, the uplink is the costlier however early a relay took over. On two draws of 8 storms with that pair, right first answers rose from 90.2 to 93.9% and from 94.2 to 95.2% of all online tickets, and none turned wrong. The rest lose alike, or begin in the same second.

The order was asked only if the sender's reports showed a loss, so the relay was blamed while a bad uplink held them up. That was 21 tickets of background tabs in one storm. A missing account now leaves both named.

## An uplink that fails during a bout of its relay

In [a storm of 80 s](../judging-cpu.md#a-wrong-answer-on-the-way), 15 to 22% of the first answers blamed a speaker's relay. It flapped, and the speaker's uplink began to lose 54% inside a bout.
The rows above ask which failed first. But the order is only one sign of two faults: any seconds in which the sample loses this sender and gets the others well are such a sign, wherever they lie.

So before a relay is blamed on another relay's ticket for having failed its own viewers, that sample is read.

| what it shows | the verdict |
| --- | --- |
| The sender alone was lost for at least 3 s, and twice as long as the others | the uplink |
| The sender alone was lost for over 1.2 s, and the two lost very different shares | the uplink |
| The sender alone was lost for over 1.2 s, and no more is known | both are named |
| There are no such seconds, but the episode lost 20 points more, or the stream kept coming while the sample was cut off | both are named |

The uplink is blamed only if the sender's own reports show that it failed. A lighter loss alone raises no doubt, since a relay that flaps in both directions gives that too.

These are storms of 80 s in which an uplink begins to fail during a fault of its own relay, or under a second before. The counts are of all tickets with a clear truth, also of those whose person is offline, and both builds judged the same state.

| storms | asked | right | `inconclusive` | a lesser episode | wrong |
| --- | --- | --- | --- | --- | --- |
| 50 of 700 viewers, from seed 13,700,000, tuned on | at once | 1,189 to 1,233 | 404 to 413 | 19 | 58 to 5 |
| | with all reports in | 462 to 490 | 44 to 50 | 5 | 38 to 4 |
| 45 of 1,100 viewers, from seed 13,740,000, held out | at once | 849 to 874 | 472 to 463 | 9 | 17 to 1 |
| | with all reports in | 358 to 381 | 77 to 64 | 2 | 11 to 1 |

No right answer was lost. Nothing changed in 25 short storms that were not picked for the pair, in 2,836 tickets of the simulator's groups from seed 13,720,000, or in a wide mix.
One of the 150 random scripts of the version's test changed. It has a crashed sender among viewers who lie, and a false finding against their relay no longer casts doubt on a false one against a downlink.

What is still wrong is in two storms. In one the relay fails twice, and so for nearly all of the uplink's time. In the other the two lose 56 and 58%, and I did not trace it.

## A lull of a second

On 180 new storms with that pair, 13 of 5,342 tickets still blamed the relay, in four storms. Each uplink had begun within a second of a bout or inside one, and three of the relays had a brief lull while it failed.
The sample was asked for over 1.2 s in which it lost the sender alone. But a cap's queue and a wait for a key frame keep the others' pictures hurt through such a lull.

Speech recovers at once, and one fault takes all streams together. So both are now named if most of the sample have even one report in which the sender was lost and the others' speech came whole.
The sample is also read for a viewer on the sender's own relay, in a phase that the other relays shared.

These storms have 400 viewers, and each ticket is asked at once and with all reports in. The figures are for 7c3fe89b and after.

| storms | right | `inconclusive` | a lesser episode | wrong |
| --- | --- | --- | --- | --- |
| 180 from seeds 14,100,000 and 14,110,000, tuned on | 4,368 to 4,371 | 885 to 895 | 76 to 75 | 13 to 1 |
| 100 from seed 14,120,000, held out | 2,596 to 2,603 | 383 to 387 | 55 to 48 | 6 to 2 |

Three right answers became `inconclusive`, all of viewers with a fault of their own at that time, and no other right answer was lost. Nothing changed in 2,763 tickets of ten kinds from seed 14,130,000, most of which can have a sender's relay at fault.
The held-out two were one ticket, on which the relay was blamed for its viewers' round trips. That blame now has the same doubt, which changed nothing else in those storms, or in 2,223 tickets of six kinds from seed 14,140,000.
The one that is left has two faults that began 0.7 s apart, with no lull.

## Gains

These are online tickets, with clients that gather their healthy reports. Each ticket is put off by up to 7 s, so that many share one state of the room, and its person's gathered reports are fetched first.

| storms | | `inconclusive` | wrong |
| --- | --- | --- | --- |
| 8 from seed 310 | before | 1.53% | 0.01% |
| 16 from seed 310 | with the first six fixes | 0.40% | 2.45%, nearly all in the storm above |
| 16 from seed 350, held out | with all but two last ones, for viewers who reload after both faults have begun and for an outage that is not yet booked | 0.58% | 0.05% |
| 4 from seed 330, with clocks that step | before | 1.35% | 0.16% |
| 8 from seed 330, the same | with the first six fixes | 0.58% | 0.08% |
| 8 from seed 370, the same, held out | with all but those two | 0.41% | none |

Half of the 0.58% is one storm in which a speaker's uplink and relay fail together, asked before the speaker had been told of the loss. Most of the rest is a viewer's own fault beside a shared one.
With three viewers in ten in background tabs, 0.39% were wrong after the first six fixes. [Their reports are now dated by the neighbours](background-tabs.md).

## What was tried and dropped

- **Moving a stray clock's reports to where the count puts them.** A step ahead cannot be told from a sleep or a wait in a lobby, and a wrong move gives a wrong blame. Rejected on paper.
- **Never doubting which of two faults cost more in a crowd, even if one is the viewer's own.** That decided 8 of 5,600 tickets, and made one wrong.

**What is left.** A clock that stepped ahead by under 13 s passes for an app that was slow to start.
