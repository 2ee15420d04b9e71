# A panel for a large room

## The problem

Every round of a ticket asked every lane. A ticket took 6.1 ms of CPU on 60,000 viewers, 9.6 on 250,000 and 26 on a million, and at 100,000 tickets a minute on a million, 85 to 89% were refused.
[A round of tuning](storm-on-a-million.md) did not change that. Probes were over half of the cost, and a room-wide fault also has each lane retell every report into its rasters.

## Two designs

Both were first built as throwaway changes to `696cfdd0`, and asked the same 4,980 tickets on a million.

| | the exact desk | the panel |
| --- | --- | --- |
| what it is | all lanes' rasters, merged in one place | the senders and one viewer in 32, in lanes of their own |
| probes, ms a ticket | from 13.4 to 3.7 | with the grids, from 14.6 to 1.0 |
| upkeep in a room-wide fault | about 9 cores for each desk | from 1.9 cores to 0.3, on 250,000 |
| answers | all equal | five blames went from `inconclusive` to the true side, and five verdicts gained "shared link" |
| state | a second copy of the windows, outside the logs | ordinary lanes, so replication, late reports and erasure need nothing new |

The desk's upkeep grows with the room, and is paid just when the storm comes. So the panel was built.

## How it is built, and what was weighed

| question | choice | the other way, and why not |
| --- | --- | --- |
| What does a panel's answer mean? | That of a room with no other sessions. A test compares the digests | Counts times 32. Seven of eight witnesses would become 224 of 256, which the rules take for a crowd |
| How does a mixed lane answer? | From windows that it makes of the picked sessions' reports alone | A filter on its stored windows. That serves probes, but a grid is a sum over everybody, and the rules compare the two |
| Who is a sender? | Hosts and speakers, and for one verdict those whose streams its person took in | Whoever has sent. A session cannot change its lane, so each probe would have to ask every lane whether somebody had begun |
| How do the person's own sessions take part? | The query service makes windows of the reports that it has read anyway | Asking their lane, which is one more shard in each round |
| Which rate? | One in 32 at every size | A rate that falls with the size. The mix has 1,500 viewers on a relay whatever the room, and at one in 64 their 23 witnesses are under the 30 that clear a relay. The panel of two million costs what a room of 65,536 does |
| When does placement begin? | At 16,384 sessions, so only the first lane is mixed | At 65,536, which leaves four mixed lanes on four shards |
| What about a rolling upgrade? | Compare everybody, and stay provisional | A final of everybody, whose digest would change under the same `rules_version` |
