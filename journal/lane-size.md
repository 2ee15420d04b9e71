# Lane size

The default is now 16,384: see [storm-on-a-million.md](storm-on-a-million.md#lanes-of-16384).

## The problem

A large room is cut into lanes on different shards. Small lanes spread a keynote's load and answer side by side. But every lane pays for each of the room's
relays and tracks again, in its windows and in each answer, and a round waits for its slowest node. The first default, 2,048, was a guess.

## Measured

`go run ./bench/peers --only lanes --repeats 7` at b4a78ef: five minutes of 60,000 viewers on 43 relays, in one process with no network.
The 32 cores were busy with other work. Times are ms, as CPU / wall.

| sessions in a lane | lanes | first ticket, live | first ticket, from history | warm ticket | bytes a report |
| --- | --- | --- | --- | --- | --- |
| 512 | about 150 | 720 / 49 | 609 / 55 | 131 / 14 | 5.35 |
| 2,048 | about 37 | 158 / 28 | 305 / 53 | 81 / 15 | 5.36 |
| 8,192 | about 10 | 119 / 21 | 294 / 48 | 75 / 16 | 5.06 |

The 720 is above the same ticket from history, which does more, so part of it is noise or a collection. A second run of 8,192 gave 100, 320 and 67 ms of CPU.

The full peak on 12 machines, with 5,000 tickets a minute, was then the deciding test. Each size had one run, on noisy hosts.

| sessions in a lane | ticket p50 | p99 | p99 by 10 s slice |
| --- | --- | --- | --- |
| 2,048 | 63 ms | 381 ms | 190 to 811 ms |
| 8,192 | 36 ms | 109 ms | 87 to 117 ms |

## The choice

The default is 8,192. Small lanes were meant to buy wall time with CPU, and they bought none: even in one process the warm ticket takes 14 to 16 ms at every size.
Between machines a call costs 2.6 ms at the median and 9 to 19 ms at p99, so asking 8 nodes and not 12 matters more than the work in a lane.

The price is that a keynote's reports and tickets fall on fewer shards. Larger lanes were not measured.
