# Growing a cluster

## The problem

A room's shard was its hash modulo a number that was fixed at founding. Founded on 3 nodes and grown to 100, a cluster left 64 empty. Tokens name their shard, and each edge sends each shard an entry a second.

## Options

| option | verdict |
| --- | --- |
| Found with 200 shards | Every small cluster pays for them, and it does nothing for one founded by 1.0.0 |
| Split a shard at a log index | It moves load at once. But every token, stream, block and archive pack names its shard. Not built |
| A record for each room, on its founding shard, that says where it lives | Two writes for each new room, and the record must outlive a room whose reports it never sees. If it expires first, the room is made twice |
| **Append empty shards, and give each room a list of possible homes by jump hashing** | Chosen. There is no record to keep. A shard that has heard of a later home never makes the room, so the first on the list that has it, or knows no later one, is the only home |

The price is a look-up on about three shards at eightfold growth, once for each room and process. A ticket tries the last home first, and needs none for a room made since.
A cluster that has added no shards asks only about unknown rooms.

Placing only new rooms was the first plan. It fails where room ids are used again, as those rooms never end. So a room whose hash has moved on also gives its next sessions a lane on the new shard, as a full lane does.

Whatever asks all shards must not miss a new one. Each shard's log learns of it before it takes rooms, and answers say how many there are, so a process with an old map refuses.

## Load

Equal numbers of copies left the busiest of 24 nodes at 3.1 to 3.3 times the mean, as the founding shards had nearly all the load. Moving a busy copy would be undone by the count once the cluster was idle, so copies are swapped.
Load is the log's bytes, which all copies of a shard agree on and which a busy machine does not distort. That a leader costs two followers is an estimate.

A step for evening out zones was built for one made-up case, twelve busy shards and 36 idle ones in three zones. It left that case at 1.5 times the mean, as before, and was removed.

## Runs

`bench/grow.sh`, one run each, on one machine of 32 cores that other work kept busy. Lanes were scaled down with the load, to the 0.5% that a full one is of the peak.

| nodes | participants, lane size | acknowledged, of all offered | digests that differ | busiest by load: at 20 s, 40 s, last | cores a node: least, mean, most |
| --- | --- | --- | --- | --- | --- |
| 24, from 1.0.0 | 30,000, 8,192 | 7,749,929 | 0 of 151 | 427%, 398%, 310% | 0.030, 0.046, 0.088 |
| 24 | 100,000, 512 | 37,713,966 | 0 of 614 | 328%, 122%, 111% | 0.053, 0.078, 0.203 |
| 24 | 400,000, 2,048 | 150,736,898 | 0 of 1,256 | 307%, 115%, 108% | 0.130, 0.187, 0.456 |
| 24, from 1.0.0 | 100,000, 512 | 31,720,181 | 0 of 389 | 174%, 131%, 112% | 0.068, 0.086, 0.205 |
| 100 | 20,000, 256 | 6,372,325 | 0 of 116 | 568%, 527%, 388% | 0.028, 0.038, 0.114 |

- The first run looked like a planner that did nothing. One lane was 27% of its load, and no placement can split a lane.
- In all but the fourth, tickets went to the three founders, which then used two to three times the CPU of the rest. The script now sends them to the edges.
- **By CPU the busiest node is not within 20% of the mean.** The leader of shard 0 also watches for incidents, which cost it about 0.13 cores at 100,000 participants and 0.3 at 400,000.
  In the fourth run it had 238% of the mean, the next node 129%, and the other 22 at most 115%. The judging has since been [spread](incidents.md#results), and this run has not been repeated.
- On 100 nodes, five minutes are too few. Twelve shards still had most sessions, and those stay for 5 to 35 minutes. Only a split would be quicker.
- The run of 400,000 was also tried on a quiet machine, and had given no result when it was left, with a limit of 560 s for each try. Here it took 535 s, of which 150 were the load generator's own checks.
