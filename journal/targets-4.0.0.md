# The targets of 4.0.0 for cost and scale

Most of them are missed. Ratios are those of the medians of three runs, against 3.1.0.

| target | figure | outcome, and what stops it |
| --- | --- | --- |
| a third of the CPU a report | 0.57; wide 0.68 | Missed. [The profile is flat](#what-stops-the-cpu), and the nodes alone take a third |
| two thirds, at one report a message | 0.94 | Missed. [Nearly all of the gain needs gathered reports](#one-report-a-message) |
| half the memory | 0.52 on both mixes | Missed narrowly. Less headroom for the collector [cost the tickets' p99](packed-runs.md) |
| tickets' p99 no worse | 26 ms against 64; wide 62 against 47 | Met on the standard mix, and [missed on the wide](#the-wide-mix) |
| a fault's first right verdict no later | 2.9 s against 2.9 | Met |
| no more tickets undecided | 22% against 13; wide 41 against 19 | Missed. [Deciding them would make the p99 450 ms](whom-to-wake.md#what-holding-the-ticket-would-cost) |
| no more bytes a stored report | 7.2 against 6.2 | Missed at each release's own load, and [met on the same reports](#bytes) |
| flat memory over an hour with churn | 0.8 to 1.3 GiB | Missed. [Caches and rosters grow](#ninety-minutes-with-churn) |
| no more CPU than JetStream | 6.9 µs on the nodes against about 5 | [Missed](#jetstream) |
| `diagnose` reads 500,000 lines a second | 538,000 gzipped, 882,000 plain | [Met](#routes-and-commands) |
| the peak on three machines, p99 100 ms | 101 to 148 ms; wide 153 to 203 | Missed, and shown only packed. [A call takes 2 ms or more there](many-machines.md) |
| 500 ms and none refused with one lost | 179 to 594 ms; wide 85 refused | Missed. [Two machines cannot seal and apply the wide mix](many-machines.md). A pause was not tried |
| a ticket on a million costs twice that on 8,000 | 7.5 times | Missed. [Each lane judges a viewer's own episode anew](storm-on-a-million.md#what-stands-in-the-way) |
| 100,000 tickets a minute there, none refused, p99 250 ms | 51% refused | Missed. [A ticket takes 12 ms of CPU, and there are 7](storm-on-a-million.md#what-stands-in-the-way) |
| the same with a node killed, p99 1 s | 30% refused at half the rate | Missed, likewise |
| a million join in a minute | 18,000 a second, one a request | [Met](registering-together.md) |
| a room's id serves for good | | [Met](resting-lanes.md) |
| p99 1 s at 250 ms, and 300 ms at 80 | 520 and 196 ms | Met. [While a region is lost, a first final can take 1.9 s](regions.md#a-lost-region) |
| nothing grows as a product, up to 100 nodes | counted up to 60 | Met [for reports](hubs.md). [Tickets' polls](storm-on-a-million.md#calls-on-twelve-nodes) still grow, up to a cap |
| a mix of calls | 17 KB a room on each copy | [Measured](what-a-room-costs.md) |
| ten million on 24 machines, p99 250 ms, digests equal | all acknowledged, packed; 80% of the storm refused | Missed, and no digest compared. [Every node was saturated](many-machines.md) |

## Against 3.1.0

```sh
freezeframe bench --participants 400000 --edges 30 --seed 8421 --ramp 25s --warmup 30s --duration 25s --check-reports 100000   # and 8422, 8423
```

`9c8fdc42` and `c3cb2260` ran in turn, each at its own defaults, on one idle virtual machine of 32 AMD EPYC cores. Every report was acknowledged, no ticket was refused, and about 360 digests a run were equal to those of `diagnose`. The keynote was not judged again, so each run ends by saying that a check could not be made.

| | 3.1.0 | 4.0.0 |
| --- | --- | --- |
| server CPU a report, µs | 20.5, 19.3, 21.0 | 11.4, 11.6, 12.2 |
| the nodes' part of it | 10.3, 9.7, 10.4 | 6.7, 6.9, 7.3 |
| memory, GiB | 14.9, 13.5, 13.9 | 7.3, 7.4, 7.2 |
| tickets' p99, ms | 64, 41, 100 | 26, 28, 26 |
| wrong, of 2,084 tickets | 1, 1, 6 | 0, 0, 0 |
| undecided, of graded tickets | 13, 13, 16% | 22, 18, 28% |
| a shared fault's first right verdict, median, s | 2.7, 2.9, 3.0 | 2.7, 2.9, 3.2 |
| a healthy room turns final, median, s | 0.2 | 7.4 |
| prompt acks' p99, s | 0.39 | 0.42 |
| bytes a stored report | 6.3, 6.2, 5.9 | 7.4, 7.2, 7.0 |

The host took 2 and 4% of the machine's time in the first and third runs of 3.1.0, which may explain their p99. The finals of 4.0.0 wait out the grace for registrations.

### The wide mix

The same commits ran with `--wide --participants 200000 --keynote 60000 --edges 16 --ramp 15s --warmup 25s --duration 25s --check-reports 0` and the seeds 8431 to 8433. Every report was acknowledged, and no digests were compared.

| | 3.1.0 | 4.0.0 |
| --- | --- | --- |
| server CPU a report, µs | 24.1, 23.7, 24.8 | 18.0, 15.8, 16.4 |
| the nodes' part of it | 14.5, 13.8, 14.4 | 12.0, 10.6, 11.0 |
| memory, GiB | 9.9, 9.8, 9.8 | 5.1, 5.4, 5.2 |
| tickets' p99, ms | 61, 37, 47 | 66, 54, 62 |
| wrong, of 2,084 tickets | 1, 1, 0 | 1, 0, 0 |
| undecided, of graded tickets | 19, 21, 19% | 42, 41, 38% |
| a shared fault's first right verdict, median, s | 1.9, 1.6, 2.1 | 2.5, 1.6, 2.1 |
| bytes a stored report | 11.3, 11.4, 11.4 | 11.6, 12.0, 11.9 |

The p99 is worse on every seed, and I have not found why. On the first seed each release gave one provisional verdict that blamed a relay where there was no episode.

### One report a message

This is the first command with `--per-message 1` and the seeds 8411 to 8413, on `5b9452c3`.

| | 3.1.0 | 4.0.0 |
| --- | --- | --- |
| server CPU a report, µs | 22.6, 21.0, 20.2 | 21.4, 18.8, 19.7 |
| the nodes' part of it | 11.3, 10.4, 10.0 | 10.6, 9.3, 9.8 |
| memory, GiB | 15.3, 13.6, 13.3 | 10.9, 11.0, 10.8 |
| tickets' p99, ms | 83, 50, 55 | 43, 43, 45 |
| undecided, of graded tickets | 16, 13, 11% | 16, 13, 10% |
| bytes a stored report | 6.2, 6.3, 6.4 | 6.4, 6.6, 6.7 |

So the fall in CPU and the rise in undecided tickets have one cause, the pace, and an operator can have either.

### The baseline

`6d99d84` and `f94b1963` ran once each, with `--participants 100000 --keynote 15000 --edges 7 --seed 8002 --ramp 15s --check-reports 0`. A report took 76.0 and 16.5 µs, and 8.5 and 7.4 bytes. Memory was 4.2 and 2.2 GiB, and the tickets' p99 33 and 21 ms. The baseline had 3 wrong tickets against none, but it saved a prompt report in 55 ms against 250, and gave a fault's first right verdict in 1.9 s against 2.5.

An earlier attempt at 400,000 fell on a host that withheld a third to a half of the machine's time. Neither commit kept up there, and 4.0.0 refused 10 and 22% of its tickets in two runs.

## What stops the CPU

In profiles of local clusters, applying was 17% of the nodes' time, sealing 10%, the handlers of tickets and registrations 15%, and their questions and polls 16%. On edges with a connection each, system calls were 39%, and the TLS handshakes of those who join 12%. No function of ours stood out. Each of these was tried by itself:

| change | result | |
| --- | --- | --- |
| profile-guided optimization | 17.3, 18.2 and 17.7 µs against 17.7, 17.9 and 17.4, side by side with 50,000 participants | Dropped |
| four threads a server in place of one for each of 32 cores | 16.6 µs against 16.5 | Dropped |
| sealing every 60 s | With 16,000 participants, the same CPU, a tenth fewer bytes, 7% more memory and two thirds more log | The default stays at 30 s, as memory is the nearer limit |
| the benchmark's probes ask less often as they wait | 0.09 cores less, which is 0.2 µs at 400,000 | Left out of 4.0.0 |

The last is no gain of the product's. A cluster of 16,000 seemed to cost a quarter more than under 3.1.0. The probes for the time to a final verdict asked every 50 ms, and now did so for 7 s, which added 4,400 tickets a minute. With the change, that cluster takes 0.44 cores against 0.42, so a small one gains nothing from 4.0.0.

## Bytes

I had meant to compress the catalog harder. Larger blocks saved 3% of it, MinLZ nothing, and zstd 22% for five times the CPU. Then I ran 3.1.0's generator against both releases, with 16,000 packed participants for 385 s, once each.

| generator | servers | bytes a report |
| --- | --- | --- |
| 3.1.0 | 3.1.0 | 4.0 |
| 3.1.0 | 4.0.0 | 3.9 |
| 4.0.0 | 4.0.0 | 4.4 |

So the rise comes from the load, which [now has tags and noisier reports](cost-of-a-seal.md#where-the-bytes-went). A run of 80 s also spreads each session's fixed bytes over few reports, and over fewer still if the newest are gathered. I changed nothing.

## Ninety minutes with churn

```sh
freezeframe bench --participants 20000 --keynote 10000 --pack 100 --edges 0 --tickets 600 --timelines 6 --duration 90m --slice 5m --check-reports 0 --seed 8101
```

| minute | 5 | 15 | 30 | 45 | 60 | 75 | 90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three nodes' memory, GiB | 0.79 | 0.82 | 0.96 | 1.17 | 1.32 | 1.39 | 1.50 |

That is `427a993f` on a busy machine. CPU stayed between 0.73 and 0.92 cores. From minute 48 to 65, three quarters of the live heap's growth was cached windows and rasters, as tickets fall on the whole of an ever longer keynote. That cache may take a twelfth of a node's memory, up to 2 GB, and was far from full. Rosters and departed sessions grow too.

Of 34,290 graded tickets, 4 were wrong, and 3 of those were final. They named one sender's uplink where the truth was another's. They did not come back with later rules in 43,000 graded tickets on ninety minutes of the same mix, replayed without a cluster with 30 to 1,100 seats. Nor did they come in 224 generated meetings in which three senders' uplinks failed several times in five minutes. So no test shows them, and their cause is not known. Eight more finals were inconclusive though the truth was known.

## Routes and commands

Each route was asked once about the last hour of that run, while the machine had over twice as much to run as it had cores.

| ms | a room of 4 | the keynote of 10,000 |
| --- | --- | --- |
| a verdict | 99 | 106 |
| `witnesses.csv` | 60 | 315 |
| the timeline | 135 | 89 |
| episodes | 52 | 220 |
| a moment, a person, names, `affected.csv` | 10 to 57 | 57 to 149 |
| the summary | 104 | 966 |

The summary was the worst. Each of an hour's faults went through all of each session's marks, and a change that is left out of 4.0.0 reads only those near it. With it, `BenchmarkLostTimeOfAnHour` fell from 285 to 131 µs. That step was under half of a summary's CPU, and I did not time the route again.

A backup of 331 MB took 1.9 s. On the idle machine, with 6.6 million reports, a restart after a crash took 0.7 s and a wiped node's rebuild 1.4 s. An export gave 229,000 lines a second there, where 1.0.0's gave over 320,000 on another machine. Before exports yielded between their pieces they gave 225,000 to 236,000 on the busy one. No pair was run side by side.

`diagnose` read 1,068,588 lines on 8 idle cores in 1.93, 2.14 and 1.99 s gzipped, and in 1.21, 1.20 and 1.30 s plain. Nothing was changed: [the earlier 347,000 a second](reading-recordings.md) were the busy machine's.

## JetStream

NATS JetStream, which `go run ./bench/peers --only jetstream --engine-seats 60000` measures, only stores the same reports, in 89 bytes each. Its three servers take 4.9 to 5.5 µs a report in messages of 1,000 reports to one stream, and 10.3 to 12.0 µs in messages of 100 to three streams.
One run with messages of 8,000 took 2.4 µs. So with large batches it costs less than the nodes do.
