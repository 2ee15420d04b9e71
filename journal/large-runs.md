# The large runs of 2.0.0

[The figures below](#the-peak) come from these runs. The hosts slowed by a third while they went on, partly because the last three ran at once, on 110 machines.

| run | code |
| --- | --- |
| the peak with faults on the usual hosts, 7 generators of 16 | `8c3a1cc`†, before spare threads |
| the peak for 80 s, at the server's pace and at one a message | `ac057ef`†, `27da619`† |
| an hour with churn | `27da619`† |
| 6 million packed, for four minutes and for one | `5b96fad`†, `bfa0cfc`† |
| the long cuts, and the wide mix on the usual hosts | `bfa0cfc`† |
| against 1.0.0 | "Give a node that is catching up the slack of its traffic too" |
| five calm minutes | `dafe6a5`† |
| the peak with faults, and both runs of 6 million with real connections | `fb6074d`† |
| the wide mix with faults | "Keep the heap within the machine's memory" |

## What they found

**A copy that was catching up won elections.** The wide mix on the usual hosts had a pause 50 s after a restart, and 158 of 14,167 tickets were refused. [The cause](elections.md#elections-with-no-fault) was mended,
and the later runs put the kill last.

**Three nodes were killed for want of memory.** The first wide run on `fb6074d`† was overloaded for six minutes. The live heap reached about 16 GB, the collector let it double, and only a container's limit was heeded.
106 million reports were unacknowledged at the end. Go's limit now follows the machine's memory too. In the same overload the nodes then stayed at 28 GiB.
Of a live heap of 13 GB, 8 were unsealed reports: a shard may hold twice its usual bytes, and as much again in a seal. That bound does not follow the machine's memory, so the same overload would not fit in 16 GiB.

**Tickets after a pause in an overload.** In both of those runs, from about 10 s after one node had been paused for 10 s, half of all tickets got 503 until the end: "no copy of shard 11 answered in time".
The standard mix recovered from the same pause within 30 s. I did not find the cause then. It was very likely [a wait for a seal](no-wait-in-apply.md#the-large-runs-fault).

**Twelve nodes tip over.** On crowded hosts they kept up with 6 million until the storm of 20,000 tickets a minute began, and then saved 4.9 million a second. Once viewers owe reports, each ticket counts their debts, which was 7% of a node.
With 5,000 tickets a minute the same machines kept up.

**Right verdicts that never came.** One probe in seven at the peak, and none of 150 at 60,000 participants. All that were looked at are relay faults judged `inconclusive`: the standard mix fails a relay for one room,
and at that size other rooms share its id and vouch for it.

## Not done

- No digests were compared for the wide mix at the peak on this code, nor at 6 million with 20,000 tickets a minute.
- The peak on two cores a node was not repeated.

## After the runs

Reading for the 503s found one fault. A copy whose log is far behind has applied all that it has, so it counted as prompt, and a read went to the other follower without waiting for the leader's answer.
`9069d53`† mends that. It has a unit test, and whether it was the cause is not known.

The overload trial's two whole runs are from `fb6074d`† and `6ef5c25`†. A `quarter` on `93548a8`† failed at 81% of the best rate, while the whole test suite ran on the other cores.
The next profile had 8% of the core in converting pages, which was then mended (`0175a9c`†).

The comparison at 200,000 participants is `3c7ca7c` against `fb6074d`†. Its limit on exports left out the keynote, so each run ended with "1 checks could not be made", and 186 other digests were equal.
With every check made, in three alternating runs:

| | `6d99d84`, the baseline | `6ef5c25`† |
| --- | --- | --- |
| µs a report | 96.6, 85.3, 86.8 | 24.5, 21.4, 23.3 |
| tickets' p99, ms | 1,135 of 2,500 refused; 258; 266 | 45, 31, 37 |
| prompt acks' p50, ms | 942, 75, 75 | 207 to 212 |
| memory, GiB | 8.6 to 10.2 | 6.6 to 7.1 |
| the slowest right verdict of 30 | 10 to 12 s | none within 20 s |

The last row is worse. In a rerun with packed connections, the two that never came were calls whose relay failed for them alone, which the rules now leave `inconclusive`.

## The peak

1.5 million participants on 3 nodes. 16 more machines each run 7 edges and a generator. Every participant has its own TLS WebSocket, over loopback to an edge.
There are three copies, with fsync, and 5,000 tickets a minute.

```sh
freezeframe bench --participants 1500000 --seed 7 --ramp 1m --warmup 55s --duration 5m --slice 10s --drain 1m --part i/16 ...   # and --wide
```

With no fault:

| | 80 s, usual hosts | the same at the server's pace | five minutes, slow hosts |
| --- | --- | --- | --- |
| tickets, p50 and p99; none refused | 31 and 105 ms | 23 and 81 ms | 43 and 180 ms |
| of them undecided, and wrong | 4.9% and 0.1% | 10.7% and 0.07% | 3.4% and 0.02% |
| keynote timelines, p50 and p99 | 47 and 106 ms | 48 and 126 ms | 78 and 268 ms |
| acks, which a crowded edge puts off | 13 and 32 s | 16 and 34 s | 14 and 32 s |
| acks for a client that asks for them at once | 260 and 811 ms | 2.3 and 4.5 s | 279 and 832 ms |
| a joiner's registration | 74 and 245 ms | 65 and 170 ms | 87 and 326 ms |
| a healthy room turns final | 189 and 313 ms | 191 and 295 ms | 172 and 360 ms |
| a shared fault's first right verdict, median | 1.9 s | 1.9 s | 1.8 s |
| server CPU a report, tickets included | 15.9 µs: nodes 7.6, edges 8.3 | 11.1: 6.7 and 4.5 | 18.6: 8.7 and 9.8 |
| memory of nodes and edges | 25 and 22 GiB | 24 and 22 GiB | 27 and 24 GiB |
| nodes that stood for election | none | none | none |

Every report was acknowledged. The server's pace is `--per-message 0`, with `--pace 5` on the edges. History takes 4.5 bytes a report for one copy, and 9 with the wide mix.

With faults, for five minutes: one node is paused for 10 s, a minute later another is cut off for 10 s, and 50 s after that the third is killed for 20 s.

| | standard mix, crowded hosts | wide mix, crowded hosts, without the cut |
| --- | --- | --- |
| reports acknowledged | all 582 million | all but 75,049 of 533 million, a minute after the end |
| tickets' p99 in each 10 s before the faults | 141 to 249 ms | 0.3 to 1.2 s |
| their p99 in the worst 10 s, and the slowest | 2.2 and 2.8 s | 3.0 and 4.2 s |
| of 25,000 tickets, refused and wrong | 33 and 2 | 7,626 and 32 |
| digests compared with `diagnose` | 2,703, all equal; 284 more checks were not made in their five minutes | none, as reports were still owed |
| prompt acks, p50 and p99 | 565 ms and 53 s | 2.6 and 123 s |
| a joiner's registration | 219 ms and 13 s | 420 ms and 49 s |
| a healthy room turns final, median | 200 ms | 258 ms |
| server CPU a report | 21.8 µs: nodes 9.2, edges 12.6 | 24.2 µs: nodes 11.0, edges 13.2 |
| memory of nodes and edges | 33 and 32 GiB | 81 and 43 GiB |

On crowded hosts two nodes cannot carry the peak, so reports waited while one was away. On the usual hosts, in a run of which 7 generators of 16 were counted, no ticket was refused, and the worst 10 s had a p99 of 758 ms.

Three nodes are too few for the wide mix. On crowded hosts they were overloaded from the start. From the pause to the end about half of all tickets got 503, because no copy of some shard answered in time, and that cause is not found.
On the usual hosts, with no fault, its tickets' p99 was 126 to 184 ms, and the nodes held 54 GiB.

## Six million

12 nodes, and a keynote of 250,000. The command and the faults are the same, with `--participants 6000000 --keynote 250000`.

| run | result |
| --- | --- |
| real connections at 420 edges, 5,000 tickets a minute and the faults, on crowded hosts. 58 generators of 60 were counted | All 2,250 million reports acknowledged, on 50 cores of nodes and 73 of edges. No ticket refused: p50 149 ms, p99 313 to 758 ms before the faults and 1.3 s in the worst 10 s. Prompt acks 610 ms and 18 s, registrations 116 ms and 1.7 s, time to final 180 and 823 ms. 3,849 digests, all equal to `diagnose`; 857 more checks were not made |
| the same with 20,000 tickets a minute, on crowded hosts | Overloaded throughout. The nodes saved 4.9 million a second, and refused two tickets in three. No digests were compared |
| 20,000 tickets a minute on the usual hosts, with 200 sessions on a connection at 448 edges; a minute with no fault | All reports acknowledged, at 7.5 µs each on the nodes. Tickets p50 51 ms and p99 195 ms |
| the same for four minutes, with the kill and the pause | All 1,921 million reports acknowledged, and no ticket refused. Their p99 was 229 to 426 ms before the faults, and 1.5 s in the worst 10 s. No digests were compared |

Twelve nodes carry the reports, but have little to spare. A ticket on 250,000 viewers [waits for the slowest node](../journal/rasters.md), and costs more while sessions owe reports.

## Against 2.0.0

```sh
freezeframe bench --participants 200000 --keynote 60000 --seed 77 --ramp 20s --warmup 15s --duration 30s --check-reports 0
```

Three runs of each release in turn, on one idle machine of 32 cores. Every report was acknowledged and no ticket was wrong or refused; no digests were compared.

| | 2.0.0 | 3.1.0 |
| --- | --- | --- |
| server CPU a report, µs | 30.4, 29.5, 31.1 | 22.9, 22.4, 25.2 |
| tickets' p50 and p99, ms | 10.2 to 10.9, and 44 to 52 | 8.6 to 10.5, and 30 to 43 |
| undecided, of 2,500 tickets | 155 to 157 | 248 to 252 |
| prompt acks' and registrations' p99, ms | 352 to 356, and 81 to 85 | 350 to 356, and 82 to 90 |
| a healthy room turns final, median, ms | 266 to 268 | 272 to 277 |
| a shared fault's first right verdict, median, s | 1.9 to 2.1 | 2.7 |
| memory, GiB | 6.5 to 6.6 | 6.9 to 7.0 |

In an earlier series 3.0.0 took 21 to 25 µs a report, and its other figures were much like those of 3.1.0. Founding a cluster takes 1.2 s longer than it did then.

## Against 1.0.0

750,000 participants on 3 nodes and 64 edges, for 40 s, with three runs of each release in turn on the same machines:

| | 1.0.0 | after 2.0.0 |
| --- | --- | --- |
| server CPU a report, µs | 15.9, 15.5, 16.7 | 14.5, 15.6, 17.4 |
| tickets' p99, ms | 40, 44, 45 | 41, 51, 55 |
| prompt acks' p99, ms | 389 to 393 | 383 to 385 |
| registrations' p99, ms | 150 to 241 | 143 to 145 |
| a healthy room turns final, median, ms | 185 to 236 | 231 to 238 |
| a shared fault's first right verdict, median, s | 1.5 to 1.7 | 1.7 |
| memory, GiB | 20 to 21 | 23 |

So a calm cluster of that size costs what it did, though it now also counts votes on relays and finds incidents. Where tickets are more of the work, it costs less.
With `--participants 200000 --keynote 60000 --seed 77 --ramp 20s --warmup 15s --duration 30s` on one machine of 32 cores, three runs of each in turn:

| | 1.0.0 | after 2.0.0 |
| --- | --- | --- |
| server CPU a report, µs | 33.9, 31.9, 33.0 | 23.4, 23.7, 22.3 |
| tickets' p50 and p99, ms | 17 to 18, and 39 to 58 | 9, and 31 to 37 |
| prompt acks' and registrations' p99, ms | 393 to 399, and 123 to 131 | 352 to 354, and 80 to 84 |
| memory in GiB, and history in bytes a report | 5.8 to 5.9, and 5.9 | 6.8 to 6.9, and 6.9 to 7.1 |

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
