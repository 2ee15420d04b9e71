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
