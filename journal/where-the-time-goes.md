# Where the time goes in the main job

The first table is from before the work on the storm. [The later ones](#after-the-work-on-probes-polls-and-the-budget) follow it, and [the newest](#the-harder-storm-among-15-million) is of the job at full size.

The job is [the real storm](real-storm.md): 4 minutes on a room of 60,000, with 6,000 tickets in its busiest minute. It ran at `235a021c` on an otherwise idle virtual machine with 32 cores of an AMD EPYC.

**That machine did not carry it at either size that was tried.** One is the room alone, with the three nodes held to 8 cores. The other is the customer's whole peak around it, packed 100 to a connection, with the nodes on 18.
No size between the two was tried. Smaller storms, of 2,000 tickets a minute on 16,000, have none refused.

```sh
freezeframe bench --storm --node-cores 8 --ramp 75s --slice 2s --seed 101 --profiles DIR
freezeframe bench --storm --node-cores 18 --participants 1500000 --pack 100 --edges 8 --ramp 90s --slice 2s --seed 101 --check-reports 0 --profiles DIR
```

## The table

| | the limit | the room alone, seeds 101, 102, 103 | among 1.5 million, seed 101 |
| --- | --- | --- | --- |
| a typical first answer | about 2 ms | 926, 240, 383 ms | 1,819 ms |
| the slowest 1% | about 2 ms | refused, as were 36, 12 and 9% | refused, as were 48% |
| the worst 2 s, p99 of those answered | | 4.3, 2.7, 3.6 s | 5.8 s |
| CPU a ticket | 1.6 ms | 97, 77, 84 ms | not measured |
| the nodes' cores, on average | 1.1 for the room alone | 6.5, 6.1, 7.1 of 8 | 16.0 of 18 |
| **node 0, 1, 2:** cores computing | | 2.2, 2.2, 1.8 | 5.0, 4.8, 4.9 |
| cores in the kernel | | 0.12, 0.11, 0.12 | 0.44, 0.47, 0.45 |
| share of its CPU that sends and receives | | 1 to 3% | 2% |
| share of its CPU that reads and writes files | | up to 1% | 1% |
| share of the time that its log writes or syncs | | 9 to 13% | 18% |
| threads waiting for a core | 0 | 3.8, 3.8, 3.7 | 10.8, 10.9, 10.8 |
| share of its CPU in the lanes' answers | | 57 to 74% | 41 to 43% |
| in judging, and passing questions on | | 15 to 24% | 12 to 13% |
| in applying and sealing reports | | 3 to 7% | 30 to 33% |
| in the collector | | 3% | 7% |

A ticket is a single request, so the table has no phases. For the room alone, the figures by node are means of the three seeds. Cores and waiting threads come from `/proc`, the log's time from its metric, and the shares from the CPU profiles.
The time that a question waits in a node's own queues was not measured apart.

**The limit** is an estimate from earlier profiles, of the work that no design can skip. A ticket takes 0.8 ms to decode its person's reports, 0.2 to measure them, 0.1 for the audience, and 0.5 for three calls and HTTP. A poll whose inputs have not changed takes nothing.
At 100 tickets a second that is 0.16 cores, so nothing need queue, and a wait is that work and a few round trips on loopback. The reports are counted at what they cost now with no tickets, which is 1.0 cores on the nodes. So a ticket is about 50 times its limit.

## Why the slowest were slowest

They waited for cores. In the eight worst slices of each run on the room alone, the nodes used 7.5 to 7.9 of their 8. No node was slower than the others, and neither disk nor network was near its limit.

- **It goes by when a ticket comes, far more than by what it asks.** With seed 101 the nodes used about 3 cores for the first minute, and the tickets on the first incident had a median of 29 ms. Those on the host's fault, which came third, were mostly refused.
  The median was 0.7 to 0.9 s for every kind of span but words, which took 1.5 s, and of which half need a second request to choose a namesake.
- **The nodes did not recover.** The last fault ends by 140 s, but they were at 7.3 cores or more in the last half minute. Tickets still came then, with the polls and retries of earlier ones. A ticket was 2.8 to 3.2 calls, against 2.0 in a storm that refuses none.
- **Tickets take the cores from reports.** Among 1.5 million the nodes began at 12 cores, and were full from 90 s on. Reports were then refused 2.6 million times, prompt acks had a p99 of 46 s, and 33 reports were still unacknowledged when the run ended, which failed it.
  The generator's ticks ran late there too, by 1.3 s at p99, so that run also met the limit of its 14 cores.

## What stands in the way

The machines were busy, so each must be given less to do. These are shares of the nodes' CPU for the room alone.

| work | release 4.0.0 | now |
| --- | --- | --- |
| [summing the waiting reports](bugs/waiting-reports-summed-again.md) | 43 to 51% | 0.5% |
| answering a probe from a raster, which judges nearly every viewer | 8 to 12% | 19 to 21% |
| making rasters | 4 to 9% | 11 to 17% |
| scanning a lane that has no raster | 4 to 10% | 9 to 17% |
| reading the person's and the senders' own reports | 3% | 6 to 8% |
| CBOR | 2% | 5 to 6% |
| retelling stories | 2% | 3% |
| grids and coverage, which on 4.0.0 include some of the first row | 16 to 19% | 3 to 4% |

Probes are over 40% of all, as each redoes work on a whole lane. And two calls in three are a poll or a retry, which costs as much as the first.

## Against release 4.0.0

| seeds 101, 102, 103 | 4.0.0 (`696cfdd0`) | now |
| --- | --- | --- |
| right at once | 24.2, 13.5, 5.1% | 72.8, 84.4, 86.5% |
| wrong | 0.03, 0.03, 0.01% | 0, 0, 0.07% |
| calls with no verdict | 89, 94, 96% | 37, 13, 9% |
| times that reports were refused in the storm | 15,713, 48,515, 26,383 | 590, 5,149, 0 |
| calls a ticket | 9.2, 13.0, 17.6 | 3.2, 3.0, 2.8 |
| CPU a ticket | 111, 90, 86 ms | 97, 77, 84 ms |
| nodes and edges with no tickets | 2.0, 1.9, 2.0 cores | 1.6, 1.4, 1.5 cores |

Both builds fill their cores, so the CPU a ticket mostly says how many cores there were. It is less than a ticket would cost if none were refused.

This comparison is not as clean as was planned:

- The builds were run in turn, but a time limit of the script ended each run of the new one during its check against `diagnose`, which takes five minutes at this size. Its three runs were made again afterwards on a fresh machine, so they did not alternate with those of 4.0.0.
- By then the storm's [lowest layer](real-storm.md#what-was-wrong-with-it-at-first) had been mended. The new build's runs with no tickets are from before that, at `2630b437`.
- Each run had another cluster beside it on other cores, whose load shared the generator's 16.
- The new build has other changes too, mostly to the rules.

With seed 101, 237 digests were compared with `diagnose`, 179 of them final, and none differed. The other runs compared none.

Of the online tickets, 1.2 to 1.5% were `inconclusive` at first, so 99% would be missed even with no refusals. Three in four of those had the rule `worse-unreported`. The person's reports were in for 276 of 400. Another 71 had reloaded with no last report, 39 still gathered theirs, and 12 had no time exchanges.

## Runs that did alternate

A later comparison ran the two builds in turn on one idle machine, with nothing beside them and no check against `diagnose`. Why `a155ddfa` did so much better there than in the table above was not traced.

| seeds 201, 202, 203 | 4.0.0 (`696cfdd0`) | `a155ddfa` |
| --- | --- | --- |
| right at once | 29, 30, 19% | 94, 96, 92% |
| calls with no verdict | 80, 81, 81% | 2.8, 3.0, 4.3% |

The new build took 91 to 111 ms of CPU a ticket, the reports' own cost included, and its median waits were 80, 141 and 253 ms. It refused reports 1,301, 638 and 1,702 times, all but 289 of them outside the measured time.
Seed 202 gave two wrong verdicts among the tickets that are left out.

## After the work on probes, polls and the budget

These are single runs of the same command with seed 402, each on an otherwise idle machine of that kind. The second differs from the first mostly by [kept counts](kept-counts.md), but also by fixes of the rules, a cheaper census and [the monitor's estimates](reports-in-a-fault.md).

| | the limit | `90836312` | `5408ecc2` |
| --- | --- | --- | --- |
| right at once | | 99.50% | 99.78% |
| calls refused, and reports | | 113, 0 | 0, 0 |
| a typical first answer | about 2 ms | 63 ms | 22 ms |
| the slowest 1% | about 2 ms | 1,049 ms | 594 ms |
| cores of the nodes and edges | 1.5 | 6.1 | 4.6 |
| CPU a ticket, over the 1.3 cores of other seeds with no tickets | 1.6 ms | 78 ms | 53 ms |
| **node 0, 1, 2:** cores computing | | 1.8, 2.3, 1.3 | 0.9, 1.3, 1.6 |
| cores in the kernel | | 0.10, 0.11, 0.09 | 0.13, 0.14, 0.14 |
| threads waiting for a core | 0 | 2.3, 2.5, 2.1 | 1.2, 1.3, 1.4 |
| share of the time that the log syncs | | 7 to 8% | 5% |
| share of the nodes' CPU in the lanes' answers | | 66% | 52% |
| of that, in making rasters | | 13% | 17% |
| in counting from them | | 24% | 18% |
| in scanning without one | | 17% | 2% |
| in judging | | 12% | 16% |

The slowest 1% still waited for cores, in bursts: 120 of the first run's 147 came while a shared fault was on or just over. Three in five were free text, which is a third of all tickets and often needs a second request.

A third run, at `2e2b8efc` with a node paused, met a host that kept its cores waiting for 1,607 core-seconds, so its waits say little. It had 99.73% right and none wrong, and none of 239 digests differed from `diagnose`.
There [a keynote's probes stayed with one copy](ticket-path.md), which took the making of rasters to 10%, but one node then computed on 2.1 cores and the others on 0.7 and 1.2. Spreading the lanes' usual copies over all three is untried.

### Against release 4.0.0, in turn

The two builds ran alternately on one idle machine, under the same load program, with seeds that nothing had been tuned to.

| seeds 501, 502, 503 | 4.0.0 (`696cfdd0`) | `90c289c1` |
| --- | --- | --- |
| right at once | 51.7, 38.4, 13.4% | 99.56, 99.98, 99.66% |
| wrong | none | none |
| calls with no verdict | 70, 78, 85% | none |
| times that reports were refused | 3,558, 28,553, 12,167 | none |
| a typical first answer | | 15, 15, 21 ms |
| the slowest 1% | refused | 100, 166, 344 ms |
| the same where the person's reports were acknowledged | | 76, 134, 277 ms |
| CPU a ticket | | 33, 36, 47 ms |
| calls a ticket | 4.5, 6.2, 7.1 | 2.1, 2.1, 2.2 |
| cores of the nodes and edges | 7.2, 7.3, 8.1 | 3.1, 3.2, 4.2 |
| the nodes' memory, GiB | 5.1, 5.7, 5.8 | 5.9, 5.4, 5.9 |
| cores computing on the busiest node, and the idlest | 2.3 to 2.5, and 1.9 to 2.3 | 0.9 to 1.7, and 0.5 to 0.6 |

Of `90c289c1`'s tickets, 34 to 58% were left out, and 5 to 10% of those were `inconclusive` at first. None of 684 digests differed from `diagnose`.
Its CPU a ticket takes off runs with no tickets, which were made at `7c4646e1` on another machine: 1.37 cores for seed 501, and 1.27 for seed 503. That of seed 502 met a crowded host and gave 2.31, which would flatter the tickets, so 1.27 is taken off there too.
The measured commit still had [the raster that forgot a small block](bugs/raster-forgets-small-block.md). No sampled digest showed it.

### After the work on rasters and judging

These are the manual's figures. The two builds again ran in turn on one machine of 32 cores, under the same load program. Only the new one was profiled and checked against `diagnose`.
Seeds 602 and 603 were new. Seed 601 had been used, with other flags, in [the work on rasters](fewer-rasters.md), and it gave the best waits.

| seeds 601, 602, 603 | 4.0.0 (`696cfdd0`) | `126c84eb` |
| --- | --- | --- |
| core-seconds that the machine waited for its host | 265, 353, 2 | 43, 3, 541 |
| right at once | 12.0, 12.4, 57.2% | 99.82, 99.82, 99.16% |
| wrong | none | none |
| calls with no verdict | 91, 87, 88% | 0, 0, 0.5% |
| times that reports were refused in the storm | 5,271, 53,119, 33,819 | none |
| a typical first answer | refused | 15, 17, 37 ms |
| the slowest 1% | refused | 69, 475, 2,310 ms |
| the same where the person's reports were acknowledged | refused | 45, 129, 991 ms |
| calls a ticket | 10.3, 7.1, 9.2 | 2.2, 2.0, 3.2 |
| cores of the nodes and edges | 7.89, 7.79, 7.78 | 3.45, 3.66, 4.99 |
| CPU a ticket | | 38, 44, 66 ms |
| the nodes' memory, GiB | 6.2, 5.8, 4.9 | 8.6, 8.2, 8.2 |
| cores computing on the busiest node, and the idlest | 2.4 to 2.5, and 2.1 to 2.2 | 1.0 to 1.4, and 0.8 to 1.3 |
| threads of a node that wait for a core | 3.7 to 4.0 | 0.6, 0.8, 2.4 |

With no tickets, seed 601 took 1.21 cores at `126c84eb`, and its nodes 2.5 GiB. Those cores are taken off for all three seeds' CPU a ticket.

**These runs show no gain over `90c289c1`**, though the seeds and the host differ. The nodes are loaded more evenly, but a ticket takes more CPU, and the nodes about 2.6 GiB more memory. [A later entry](storm-cpu-and-memory.md) traces both.
Seed 602 missed both p99s on a quiet host. Seed 603 had the contended host and also half as many calls again, and one run cannot tell the two causes apart.

The shares below include what each function calls. They overlap, so they do not add up.

| share of the nodes' CPU | seeds 601, 602, 603 |
| --- | --- |
| the lanes' answers (`AskEach`) | 42, 40, 42% |
| answering from rasters | 14, 15, 13% |
| counts (`countAll`) | 11, 12, 10% |
| bringing rasters up to date (`catchUp`) | 4.9, 4.4, 4.3% |
| making rasters | 1.9, 2.1, 1.5% |
| reading people's own reports (`loadSeries`) | 4.8, 5.0, 5.6% |
| judging (`rules.Judge`) | 14, 15, 14% |
| `Apply` | 8.3, 7.3, 5.3% |
| sealing | 4.4, 4.0, 3.1% |
| the collector's background work | 2.7, 3.3, 3.3% |
| `holdInquest` | 0.3 to 0.4% |
| `readTotals` | under 0.1% |

### The million

This is the manual's command with seed 401, one run each. A run at `2e2b8efc` was on that crowded host, and answered almost nothing.

| | `90836312` | `19f19493` |
| --- | --- | --- |
| tickets refused | 78% | 67% |
| the median and p99 of the others | 1.4 s, 4.3 s | 1.1 s, 2.7 s |
| cores of the nodes, the edges and the load | 18.5, 2.5, 7.5 | 17.9, 2.6, about 7.5 |
| threads of a node that wait for a core | 11 to 13 | 11 |
| share of the nodes' CPU in the lanes' answers | 28% | 32% |
| in sealing and applying | 22% | 28% |
| in serving HTTP, with the judging | 20% | 12% |

Choosing among namesakes was 8% in the first run, and is gone from the second. Judging is then 2 ms an answered ticket, so that is no longer the limit.
Nearly all refusals come from the room's share of a gateway's places, which each ticket holds for a second while it waits. What it waits for was not measured. The census, which needs every lane, is the first suspect.
Lanes outside the panel also still do work for questions: 7% in bringing windows up to date, 5.5% in tolls and 4.6% in counts of the crowd. Relays' totals take another 5%.


## The runs for the release

[The performance page](../docs/performance.md#a-real-storm) has three alternating runs of `696cfdd0` and `c722327a` on seeds 701 to 703, which nothing had been tuned to. The new build's load generator drove both, and its client skips a node that has just been silent.
The cores waited for their host for 2, 1 and 23 core-seconds with the old build, and for 2, 3 and 68 with the new one. With the reports' cost left in, a ticket took 114, 119 and 123 ms, and then 64, 54 and 51.

There was no time for a run with no tickets. The check of digests was on only for seed 703, and compared none in the 176 s that it had, which is about what a storm takes to become final. The one wrong answer was not traced.

The page had these figures before, for `126c84eb` on seeds 601 to 603 with profiling on: 99.82, 99.82 and 99.16% right at once, a p99 of 69, 475 and 2,310 ms, and 38, 44 and 66 ms a ticket. The third run had a contended host, and 0.5% of its calls were refused. None of their 693 sampled digests differed from `diagnose`.

## The harder storm among 1.5 million

This is the main job at full size: [the storm in which the host flaps](real-storm.md#it-still-flattered-the-design), on three machines whose nodes have 5 cores each. [The runs](many-machines-6.md) were made once each, and callers did not hedge.
The first two columns share a seed and machines, and so do the last two. But a host's speed changes within the hour, so the third row of figures says what code that had not changed cost in each run.

| | the limit | before: `ab956fd8`, seed 813 | halfway: `39010ebd` | 5.0.0, seed 9301 | after: `274154ba` |
| --- | --- | --- | --- | --- | --- |
| a typical first answer | about 8 ms | 242 ms | 25 ms | 185 ms | 67 ms |
| the slowest 1% | about 8 ms | refused, as were 6.8% | 453 ms | refused, as were 8.2% | refused, as were 4.1% |
| cores for the log, RPC and Go's scheduler in the first 40 s | | 0.76 | 0.59 | 0.77 | 0.84 |
| all the nodes' cores then, of 15 | 1.8 | 7.7 | 5.6 | 8.1 | 8.3 |
| **from 160 to 200 s,** the busiest time: all the nodes' cores | 2.2 | 13.1 | 10.3 | 13.1 | 12.9 |
| applying reports | 0.4 | 3.1 | 2.4 | 2.9 | 2.9 |
| sealing them, which comes in bursts | 0.9 | 1.3 | 1.4 | 1.5 | 2.1 |
| the log and RPC | 0.5 | 0.5 | 0.5 | 0.6 | 0.6 |
| the lanes' answers | 0.3 with the next two | 3.6 | 2.0 | 3.9 | 3.2 |
| the rules, for tickets and for the monitor | | 0.7 | 0.9 | 0.8 | 0.8 |
| HTTP and passing questions on, with registrations | | 1.0 | 1.0 | 1.0 | 1.1 |
| other rooms' votes, totals and cohorts | 0.1 | 1.5 | 0.9 | 1.1 | 1.0 |
| the collector | | 0.7 | 0.5 | 0.6 | 0.6 |
| all else | | 0.6 | 0.5 | 0.5 | 0.6 |
| of all those, sending and receiving | | 0.3 | 0.3 | 0.3 | 0.3 |
| and reading and writing files | | 0.2 | 0.1 | 0.3 | 0.2 |
| **node 0, 1, 2 in that time:** cores computing, of 5 | | 4.3, 4.1, 4.1 | 3.9, 2.9, 2.8 | 4.2, 4.2, 4.0 | 4.1, 4.1, 4.0 |
| in the kernel | | 0.4, 0.3, 0.4 | 0.3, 0.3, 0.3 | 0.5, 0.4, 0.5 | 0.5, 0.4, 0.4 |
| idle | | 0.1, 0.5, 0.4 | 0.7, 1.8, 1.8 | 0.3, 0.4, 0.3 | 0.4, 0.4, 0.5 |
| threads waiting for a core | 0 | 5.0, 3.8, 4.2 | 3.1, 1.7, 1.5 | 4.8, 4.1, 4.4 | 4.1, 4.5, 4.0 |
| share of the time that the log writes or syncs | | 17, 10, 13% | 9, 7, 7% | 29, 19, 24% | 15, 16, 15% |
| **in the 70 s around it:** tickets that wait for the lanes, on average | 1 | 80 | 11 | 99 | 48 |
| for a quorum's read | | 4 | 1 | 3 | under 3 |
| for a turn at the gateway | 0 | 3 | under 1 | 15 | 3 |

A ticket is a single request, so the table has no phases but those of the storm. The kinds of work come from CPU profiles of 10 s, in which each sample counts once. They miss about 4% of what `/proc` counts, which gives the nodes' rows. The waiting tickets are from two lists of goroutines in every 10 s.

**The limit** adds up estimates. [Applying](limit-of-apply.md) needs 85 ns for each of 4.5 million copies a second, and [the leader's coding](beside-the-reports.md) 610 ns a report. The log and RPC are taken as measured. 190 calls a second need 1.6 ms each, and a ticket's wait is that and three round trips of 2 ms.
So the busiest time takes about six times the limit, before and after.

### Why the slowest were slowest

They waited for cores. Neither disk nor network was near its limit: a node wrote 26 MB a second to its log, and received 35.

- **The reports leave too little.** With hardly a ticket the nodes use 8 of their 15 cores. The busiest time adds 5 to 6, and with nine tenths of the cores in use, questions queue for the lanes until the room's places are gone.
- **The machines' speed decides as much as the code.** In the second column, code that had not changed was a fifth cheaper than in the first, and nothing was refused. In the last it was a tenth dearer than in the third.
- **One node had more work,** in the second column. [It heard all the monitor's cases](the-monitors-node.md). In the last column the three are even.

### What stands in the way

Reports take 5.5 cores, and no change took a factor out of applying or sealing them. The lanes' answers are the only part that grows by cores when the host flaps, and they still take ten times the limit of a whole call.
Either of the two would have to halve before the busiest time has a quarter of the cores to spare on a slow host.
