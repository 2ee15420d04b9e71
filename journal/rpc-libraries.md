# Our calls against gRPC, DRPC and Connect

## The problem

`internal/cluster/rpc` is 1,620 lines without its tests, and had never been compared with a library. If one costs no more, we should use it.

Each costs more, so ours stays. The nearest is a tuned gRPC, at 1.4 to 2.0 times our CPU a call. All three take less memory a connection.

## What the calls are

A build of 74fffa6e logged the calls between processes, except the patient ones, in `bench --participants 20000 --keynote 16000 --pack 100 --edges 1 --ramp 8s --warmup 20s --duration 20s --check-reports 0`. That is three nodes and 5,000 tickets a minute.

| name below | method | calls | bytes asked | bytes answered | calls in flight to that peer, p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| poll | `known.v2`, which asks a node how far its copies' logs go | 8,611 | 23 | 277 | 1 and 6 |
| question | `ask.v1`, a round of a ticket, at the median | 2,429 | 277 | 2,737 | 1 and 5 |
| largest | the same, at the most | | 723 | 55,229 | |

The membership's `cluster.poll` is much like the first, with 27 and 146 bytes. The 64 callers below are a guess at a storm, as this run never had over 15.

## Method

A throwaway program, which is not in the repository, ran a client and a server in one process over loopback, with `GOMAXPROCS=4`. All used mutual TLS 1.3 with Ed25519 keys.
Bodies were raw bytes with no compression, the handler did no work, and every call had a deadline. Each caller made its next call as soon as the last was answered, for 4,000 to 32,000 calls in all after a warm-up.

| library | how it was used |
| --- | --- |
| ours | `Call` and `Handle`, so with a goroutine for each call. The real poll is answered without one |
| gRPC 1.86.0 | one connection, with the defaults |
| gRPC, tuned | also 32 stream workers, static windows of 16 MiB, and no retries |
| DRPC 1.1.1 | the defaults, and a connection for each caller, as one carries one call at a time |
| Connect 1.21.1 | its own protocol, on one HTTP/2 connection of Go 1.26's `net/http` |

The five took turns, three times over, and a cell is the median of its three runs. The machine was an AMD EPYC of 32 cores, at a load of 120 to 200 from other work.
So trust the ratios of CPU more than the times, and take the p99 as mostly the machine's.

## Figures

CPU is that of both ends, with the kernel's. In every row, our dearest run was cheaper than any library's cheapest.

| µs of CPU a call, median (range) | ours | gRPC | gRPC, tuned | DRPC | Connect |
| --- | --- | --- | --- | --- | --- |
| poll, 1 caller | 45 (43 to 48) | 80 (79 to 92) | 63 (59 to 82) | 79 (77 to 86) | 223 (218 to 243) |
| poll, 5 | 29 (28 to 30) | 76 (67 to 77) | 55 (48 to 58) | 82 (75 to 85) | 173 (142 to 181) |
| question, 1 | 50 (50 to 69) | 97 (82 to 103) | 87 (77 to 100) | 96 (91 to 98) | 239 (230 to 245) |
| question, 5 | 40 (34 to 40) | 84 (79 to 88) | 64 (55 to 76) | 78 (77 to 84) | 209 (186 to 229) |
| question, 64 | 30 (28 to 30) | 72 (62 to 73) | 60 (60 to 66) | 89 (87 to 90) | 176 (163 to 192) |
| largest, 5 | 134 (134 to 141) | 257 (248 to 269) | 239 (232 to 242) | 213 (200 to 221) | 556 (525 to 637) |

Packets are TCP segments in both directions, with bare acks, from `TCP_INFO`. Loopback's hold up to 64 KiB, so a real network needs more for the larger answers.

| packets a call | ours | gRPC | gRPC, tuned | DRPC | Connect |
| --- | --- | --- | --- | --- | --- |
| poll, 1 caller | 2.0 | 2.1 | 2.0 | 5.7 | 6.1 |
| poll, 5 | 2.0 | 0.9 | 0.8 | 5.9 | 4.5 |
| question, 1 | 2.0 | 2.1 | 2.0 | 5.6 | 6.6 |
| question, 5 | 2.1 | 1.6 | 1.5 | 6.0 | 5.1 |
| question, 64 | 1.0 | 0.6 | 0.6 | 6.0 | 3.1 |
| largest, 5 | 2.3 | 5.2 | 5.1 | 9.3 | 13.6 |

| µs a call, p50 / p99 | ours | gRPC | gRPC, tuned | DRPC | Connect |
| --- | --- | --- | --- | --- | --- |
| poll, 1 caller | 27 / 179 | 55 / 438 | 49 / 320 | 53 / 268 | 142 / 1,229 |
| poll, 5 | 104 / 579 | 200 / 2,375 | 146 / 2,670 | 103 / 2,776 | 498 / 5,203 |
| question, 1 | 40 / 138 | 63 / 475 | 57 / 490 | 61 / 307 | 146 / 1,008 |
| question, 5 | 128 / 1,118 | 249 / 4,147 | 184 / 3,906 | 105 / 3,832 | 600 / 4,662 |
| question, 64 | 1,269 / 6,390 | 2,030 / 8,915 | 1,910 / 9,530 | 1,353 / 10,925 | 5,593 / 15,009 |
| largest, 5 | 452 / 4,196 | 746 / 4,967 | 697 / 4,856 | 252 / 3,529 | 1,477 / 6,135 |

Memory is the live heap and stacks of both ends, with 200 idle connections that had each carried five questions.

| | ours | gRPC | gRPC, tuned | DRPC | Connect |
| --- | --- | --- | --- | --- | --- |
| KiB a connection | 191 | 139 | 138 | 67 | 75 |

Ours loses in three places. Its two read buffers of 64 KiB make its connection the largest, and a peer can have two connections.
With several callers gRPC sends fewer small packets, down to 0.4 of ours, since our sender writes at once if nobody else is writing.
And DRPC's several connections give a lower median with five callers, most clearly on large answers.

## What a library would need added

| what ours does | with a library |
| --- | --- |
| One-way messages keep their order and never block the sender | a long stream to each peer, a bounded queue before it, and code to open it again |
| A patient call waits 1 ms, and its answer 20 ms, to share a packet with others | batches of our own above the calls |
| A proposal waits for its commit without a goroutine | a goroutine for each, or ids of our own on a stream |
| Small frames never wait behind bulk ones | a second connection with gRPC and Connect. DRPC needs a pool in any case |
| Echoes measure each peer's round trip, by which waits grow and near copies are chosen | the same code, on a method for echoes |
| A connection that is silent for 4 s is ended | keep-alive settings with gRPC and Connect, and pings of our own with DRPC |
| A call to the process's own server skips the network | a branch around the library |
| Keys come from the cluster secret, an edge may call only some methods, and old releases are refused | the same code, as a TLS configuration and an interceptor |

A library would replace the frames, the sockets, the matching of answers to calls, and the streams. By reading, that is about half of the package, before the additions above.

## The choice

Keep ours. A switch would cost more CPU a call, and would leave about half of the code.

The case is not overwhelming. A tuned gRPC adds 18 to 37 µs to a poll or a question, which in the run above would come to at most 2% of the servers' CPU. That is a sum and not a measurement, and it grows with the rate of tickets and the nodes that each asks.
The log's messages, patient calls and streams were not measured, and no library was tried in a whole cluster. Moving only tickets and control to one would leave two stacks to keep.
If programs in other languages ever have to make these calls, gRPC is the one to try.
