# A ticket is a few rounds of small questions

## The problem

Five minutes of a 60,000-viewer room, with the margins, is 27 million reports on 30 lanes. 83 tickets a second ask about
different people and spans of it, while strugglers' batches keep changing the last 90 s.

## Options

| option | estimate | |
| --- | --- | --- |
| Each lane ships its windows to the node that has the ticket | about 5 MB a ticket, even as runs; 400 MB/s in a storm | not built |
| Work out the room's shared episodes once, and cache them | cheapest when it hits. But an answer must include every report acknowledged before the question, and 60,000 arrive each second, so on a live span it never hits without a scheme for invalidation that has to be right under failover | not built |
| **The rules ask each lane for counts, and the counts add up** | 30 lanes by three or four rounds, each a scan of bitmaps | chosen |

Only what is made of sealed blocks is cached, as they never change: their windows, and [polls](polls.md) of them. The digest covers all witnesses as a sum of
their hashes, so 60,000 of them cost 16 bytes a lane.

History is sealed by arrival and not by event time. A late report lands in a later block whose span is wider, and no
block is ever rewritten. Cutting the log does not wait for any watermark.

Apply takes a lane's lock for each report, so a ticket must not hold it while it reads a disk. The view notes the blocks that it lacks,
throws that pass away, reads them with no lock, and asks again. The alternative, a copy of the open windows for each
round, would cost more than the question.

## Fewer rounds

The rules of version 2 had grown to eight rounds for the overload trial's ticket, and thirteen for the worst of the wide mix. Each waits for the slowest node, and under overload for a core.
I logged every round of 2,000 tickets of the wide mix, with a keynote of 3,000.

| ticket | rounds, mean and most: before | after | probes: before | after |
| --- | --- | --- | --- | --- |
| keynote, no episode | 1.0, 1 | 1.0, 1 | 0 | 0 |
| keynote, a shared fault | 2.0, 3 | 2.0, 3 | 3.2 | 2.2 |
| keynote, a straggler | 2.0, 4 | 2.0, 4 | 2.6 | 1.6 |
| keynote, a sender (4 tickets) | 3.8, 4 | 3.8, 4 | 7.3 | 6.5 |
| small room, no episode | 1.0, 2 | 1.0, 2 | 0 | 0 |
| small room, a shared fault | 4.2, 10 | 3.8, 7 | 1.4 | 1.4 |
| small room, a straggler | 3.2, 4 | 3.2, 4 | 4.4 | 3.5 |
| small room, a sender | 3.7, 13 | 2.9, 5 | 1.3 | 1.2 |
| all, the 99th percentile | 10 | 5 | | |
| the trial's keynote | 8 | 4 | 2 | 1 |

The trial's ticket, on 2,000 viewers in one process, went from 1.5 to 0.55 ms of CPU, one run each.

| cause | change |
| --- | --- |
| The twelve sampled peers were remembered as a large room's senders. They pushed the host out of the first round, which then fetched eight of them for nothing. I had not suspected this | A question says whether its people are a sample |
| Each episode's peers took two rounds of their own | All go together. Who to sample is asked with the probes, if the sender's account makes that likely |
| A sender's audience, and each count of earlier viewers, took a round | A grid goes with whichever round is next |
| A split episode had all the others probed again | Only what changed is |
| Each lesser episode was a scan of the crowd | From 1,000 sessions on, one that cannot be the worst is listed with no blame |

Guessing the sample for every troubled sender wasted a scan on nearly half of the keynote's tickets, and none was used. In a crowd it is now guessed only for a viewer's only sender.

The last change is the only one that shows. Of the 2,000 digests one differed: a straggler's two own episodes of nearly the same cost changed places.
Probing the worst first, and the rest only if it turns out to split, would be exact. But whether it splits can depend on other rooms, which must not decide what else is read.

Tickets on one shared fault already asked the same probe nine times in ten, so I left the probes' shape alone. A small room could save one more round if its lane sent the senders' reports unasked, at three times the bytes for a ticket with no episode. That is not built.
