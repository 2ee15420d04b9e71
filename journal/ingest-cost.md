# What a report costs, beyond the work done on it

## The problem

The targets are 25 µs of server CPU a report, and 8 µs at five a message. Alone, the edge took 9.4 and 4.2 µs, and a replica about 3 µs to apply and seal.
Together they took 55 and 30. Half of the cost was in none of the parts.

## Method

`perf record -g` on a node and an edge under `bench --cluster`, since Go's profiler does not show the runtime's own threads or the inside of the kernel.
Comparisons are on a 32-core AMD EPYC VM, with three nodes, TLS and loopback:

```sh
freezeframe bench --participants 238000 --keynote 10000 --tickets 800 --timelines 0 --ramp 18s --warmup 14s --check-reports 0
    # five a message: --per-message 0 --edge-flag=--pace=5 --warmup 20s
```

| µs a report, nodes + edges; one run each, machine otherwise idle | before (`6bcb845`) | after (`6ac6287`) |
| --- | --- | --- |
| one a message | 23.5 + 24.6 = 48.2 | 13.5 + 13.8 = 27.3 |
| five a message | 14.6 + 9.6 = 24.1 | 11.0 + 6.0 = 17.0 |
| tickets, p99, at one and at five | 38 and 26 ms | 38 and 27 ms |
| prompt acks at one a message, median | 63 ms | 190 ms |
| memory, GiB | 9.4 | 9.1 |
| 100 idle nodes, cores | 11.6 | 5.7 |

Some unrelated work on tickets landed between the two commits. Both targets are still missed in this run.

A loaded machine cannot measure wake-ups. At a load average of 80 no core ever sleeps, and four variants all came out between 42 and 45 µs.

## What paid

Unless it says otherwise, each figure is from three clusters of 68,000 participants that ran at once, with nothing else on the machine.

**Fewer entries** (`86b606c`). An edge was meant to make 48 entries a second, and made 180. A last report or a `Flush` sent its queue at once,
and 1% of clients were enough. Each entry wakes threads in four processes, and brings up to three fsyncs. Now an edge hurries for two such requests a second,
after a burst of 200, and the rest go with the next round. Backlogs and JSON posts never wait.

**Fewer cache misses at the edge** (the same commit). A connection is cold after a second's silence, and a message followed some ten pointers in turn.
The loop now reads ahead for 32 connections, so that the misses overlap. `epoll` is edge-triggered, which spares the kernel a second look at each socket.
Entry buffers, which were two thirds of an edge's allocation, are reused. With the fewer entries: 55.7 to 37.6 µs, and 33.9 to 26.2 at five a message.

**Timer slack** (`c9543d5`). Go's monitor thread was 17% of an edge and 9% of a node at five a message. Any system call after a quiet moment wakes it,
and it then naps for 20 µs at a time. With 1 ms of slack: 36.9 to 34.8 µs, and 25.3 to 22.7. The process starts itself again to set it,
because `syscall.AllThreadsSyscall` does not work in a program that links cgo, as Go's default build of this one does.

**Huge pages** (`a577690`) paid less than I expected from the profile, and only once the heap has stopped growing. Converting pages took 3 to 8% of a node's first minute.

| µs a report | with | without |
| --- | --- | --- |
| first minute, 68,000 | 44.1 | 43.7 |
| the same at five a message | 24.9 | 26.2 |
| first minute, 238,000, one run after the other | 27.3 | 26.4 |
| second minute, 60,000, two clusters at once on a shared machine | 25.1 | 27.1 |

The last row is the state that a server lives in, so they stay. It is one pair of runs.

**Not measured one by one** (`a6e10c8` to `6ac6287`):

- A busy log fsyncs every 16 ms, not 4. Registrations alone kept a node at over 100 fsyncs a second. Reads do not wait for fsyncs.
- An edge no longer polls the nodes that take its entries. With 350 edges and 48 nodes that would be 67,000 calls a second, as many as the entries.
- Calls between processes reuse goroutines. Growing fresh stacks was 2% of a node at the peak.
- Fronts send their presence signals on the second, so that a node wakes once for many.

## What did not

| idea | result |
| --- | --- |
| `GOGC=300` | 36.9 to 36.0 µs, for half as much memory again |
| `GOMAXPROCS=2`, which was the first guess at why edges cost double | 24.9 to 23.2 µs at five a message, but the tickets' p99 went from 20 to 42 ms. Timer slack saves more |
| one moment for all edges' rounds, to share fsyncs | not built: at the peak a ticket would wait some 50 ms behind the burst |

**The pace stays at 1 by default.** Five saves 10 µs a report, but in the runs above 116 tickets of 400 were undecided, against 90.
A tab that crashes also takes up to four more reports with it. Right blame comes before cost, and an overloaded front raises the pace by itself.

## What is left

The edge was [taken further](edge-event-loop.md#the-second-pass) since, and so were [JSON posts](json-posts.md).

At five a message, applying and sealing on three replicas took about 6 µs, so no saving in transport could reach 8. Since then [one replica seals](sealing.md) and the others copy its blocks.

An idle node cost 0.06 cores, and [now a fifth less](replication-cost.md#idle-cost), in heartbeats, four ticks a second in each shard's log, and presence signals to every other node.

## Three nodes for the peak

With [overload](overload.md) mended, the limit of three nodes was bytes. Entries of 280 reports from the mix, on one idle core:

| bytes a report, and ns to encode and decode it | standard mix | wide mix |
| --- | --- | --- |
| plain | 93 | 143 |
| **S2** | 58; 119 and 44 | 77; 179 and 71 |
| S2's better mode | 55; 224 and 52 | 72; 311 and 77 |
| zstd, fastest | 50; 793 and 93 | 65; 973 and 129 |
| Huffman alone | 71; 127 and 65 | 93; 191 and 87 |

I expected Huffman to win, as rows are small numbers. Their runs of zeros and the layout hashes that a room shares suit matching better.
On a node S2 costs about what it saves in copying and encrypting, 4% of the CPU. The gain is room: a backlog drained at 3.7 million a second, against 2.3.

Counting votes for relays had added two cache misses to each report, 8% of a node. Fetching them with the rest took that to 3%.

What is left of a node at the peak: applying 46%, of which a quarter is waiting for memory; sealing 18%; the log 7%; tickets 10%; the collector 6%.
Every node applies every report, so applying counts three times. A pace of 5 takes off only a quarter of it, which is why 6 µs is out of reach: the nodes alone take over 4.
Sorting an entry by lane was not built: an edge has under one report of a room in each, so nothing would be shared. Followers that apply only what tickets ask for would halve it, and give up reads from any copy.

## Each trick of the edge, alone

Sixteen machines ran seven edges each at the peak, with 13,400 connections an edge. On each machine two edges were as shipped, and each other lacked one thing. CPU over 40 s, against the mean of those two:

| without | median | range | |
| --- | --- | --- | --- |
| reflection into `crypto/tls`, to prefetch its state | +11% | +8 to +14% | kept |
| any prefetching of a connection | +27% | +23 to +31% | kept |
| the timer slack, and so the `exec` at the start | +15% | +12 to +18% | kept |
| one thread and `GOGC=50` | +10% | +7 to +12% | kept the thread |
| huge pages | +4% | +2 to +8% | kept |
| the second poller, with 2,700 clients of JSON an edge | +60% | +28 to +95% | kept |

I had expected to remove the reflection and the second poller. A second such run, which was noisier, tried changes:

| with | median | range | |
| --- | --- | --- | --- |
| `GOGC=100` | -10% | -16 to -1% | taken. An edge has 180 MiB, not 148 |
| 64 sockets for each call of epoll, not 512 | -3% | -14 to +8% | taken |
| no compression | -2% | -14 to +8% | |
| entries that linger 500 ms | 0 | -10 to +9% | |
| reading every 100 ms | +3% | -9 to +12% | |

## A third pass

The target of 10 µs is still missed, and this is where the time goes. The peak with real connections took 15.9 µs on slow hosts. The three nodes do the same work, and took 2.5, 3.0 and 4.0 cores for it, so only shares can be compared.

| an edge, 8.3 µs | | a node, 2.5 µs, three times | |
| --- | --- | --- | --- |
| the kernel's `recvfrom` and epoll | 31% | applying; over a third of it waits for memory | 44% |
| decrypting, checking and queueing a report | 21% | sealing | 19% |
| writes: time answers, and acks | 9% | tickets, registrations and timelines | 10% |
| handshakes of those who join | 8% | the log, and calls between processes | 10% |
| entries to the nodes | 7% | the collector | 5% |

Each message and each session is cold when it is reached, in four processes. No part is large enough to give the third that is needed.

| design | result |
| --- | --- |
| **Reuse the chunks of sealed stretches** | I had rejected it, as a row that is kept too long would become another session's. But only an export keeps rows outside the lane's lock, and it now marks its stretch. A node allocates 230 to 350 MB a second, not 450 to 550. With the wide mix, two nodes with it beside one without spent 13.2 and 14.5% in the allocator and the collector, against 16.7% |
| **Fewer cache lines for each report**: about 21 in place of 27, by my count | `BenchmarkApplyAndSeal`, side by side: 404, 430 and 424 ns against 461, 436 and 418. That is within the noise. It stays, as it is no more code |
| [A pace of 5](pace.md#at-the-peak) | 11.1 µs against 15.9. It is the only design that removes messages, and it costs verdicts |
| A third copy that keeps only the log, and takes finished checkpoints | Not built. It would save a third of applying, 1.1 µs. Its node would answer no ticket, and after a failure it would first have to apply up to 30 s of log |
| The edge holds healthy reports for 5 s, and clients send as now | Not built. It has the pace's cost to verdicts, and only the nodes' part of its gain, which is under 1 µs |
| `GOGC=200` | Not built. It would save about 3% of a node, for half as much memory again |

**Memory with the wide mix.** Of a live heap of 7 GB, 38% is unsealed reports and 25% parsed layouts, as each member of a gallery has one of its own. The collector doubles that.
The rest of the 56 GiB came with the ramp. The first touch of a page costs these virtual machines about 6 CPU-seconds a GB, so seals fell behind while the heap grew, and held twice the reports. Go gives that back over some minutes.

**A log that fills the disk.** While a peer is away a node's log grows by 5 GB a minute, up to 512 MiB a shard. A smaller bound would turn each restart into a transfer of history.
So the bound is the disk: with under 2 GiB free, nothing is kept for an absent copy.

**Six million.** There a ticket makes some tens of calls, and waits for the slowest of each round. A bare TCP echo between two loaded nodes took 3 ms at the median, 7 at p90 and 12 to 45 at p99.
That, and the slowest of twelve hosts, which was nearly full, are the tail.

## Connections dropped as silent

Two runs of 1.0.0 had 1 connection in 10,000 given up by its client for want of an answer. I could not make it happen again. The generator was made to print each one's state, and printed nothing in
6.8 million dials on 12 nodes, 8 million on 3, an hour with churn, and 1.6 million against 1.0.0 itself, with the same generator code. Reading the acks' timing found no gap: the longest wait was 33.3 s of the 45 allowed.
Nor did it show in over 25 million more dials at the peak and at 6 million, with faults and overloads. The one cause that I did see is a front whose loop is over 10 s behind, on starved cores. The benchmark now says whether it was a Welcome or an Ack that did not come.

## An hour with churn

The target was 5% from minute 10 to 60, and it is missed. I ran 90,000 real connections with a keynote of 60,000 and 5,000 tickets a minute, all on one machine of 8 cores.
Memory went from 4.6 to 6.3 GiB, and the nodes' CPU from 2.4 to 4.8 cores. From minute 38 the machine was full, and 7% of the tickets were refused. The edges were flat, at 237 and 251 MB.

Profiles put the growth in the tickets on an ageing keynote, and none in the write path. Reading blocks of history went from 6 to 19% of a node, and finding a name from 1 to 7%.
The memory is the rosters and ledgers of people who have left, which a room keeps while it is asked about. The faster search of names in [polls](polls.md) came later, and the hour was not repeated.
