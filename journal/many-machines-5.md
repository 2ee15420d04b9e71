# The runs of 5.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run. [The runs of 4.0.0](many-machines.md) describe the machines and their network.

## Does the real storm hold among 1.5 million, on three machines of 8 cores?

One machine cannot say. [The one try](where-the-time-goes.md) gave the nodes 18 cores, and the load then ran 1.3 s late on the other 14. The target gives the servers 24.

The smallest cluster that answers it has the three servers and four generators of 8 cores. The connections are packed, as this network cannot carry one for each participant. One run has the standard mix and no fault, one loses a machine's power, and one has the wide mix around the storm.

### The answer was no

The code was `d1b420a2`. Each run was made once, and neither compared digests. The two further runs were not made, since the first had already failed.

```sh
freezeframe bench --storm --participants 1500000 --pack 100 --ramp 90s --slice 10s --seed 6301 --check-reports 0 --part i/4 ...
```

| | a node and two edges on each machine | the edges beside the load, and each node held to 5 cores |
| --- | --- | --- |
| right at once | 1% | 8% |
| calls with no verdict | 98% | 92% |
| wrong | none | none |
| times that reports were refused | 5.5 million | 6,834 |
| reports acknowledged by the end | 97% | all 490 million |
| cores of the nodes | 3 to 4 each | 2.8 each at first, and 4.4 in the storm |
| elections | 23 | none |

The first column has three of the load's four parts, because I deleted the fourth's files before I saw that they had not been fetched.
There the test network was a limit: its tunnels and the kernel's work for them took about 2.5 of each machine's 8 cores, and one host kept a fifth of its machine's time. The second layout keeps the clients' packets off the network. Its 5 cores leave 3 for the edges, which [need 2.5](../docs/performance.md#sizing) with a connection for each participant.

The second limit was ours. Ten tickets a second were answered, on 13 cores:

| share of the nodes' CPU | |
| --- | --- |
| applying and sealing reports | 35% |
| [adding up the totals of all relays](kept-totals.md), mostly for the monitor | 22% |
| the lanes' answers | 12% |
| searches for cohorts | 5% |
| judging tickets | 4% |

An answer took 0.9 s while a tenth of the cores were idle, so tickets waited for places and not only for cores. Each was asked nine times.

The benchmark also said that 21 million reports were missing from the keynote's coverage. They were not: its check had run out of time halfway, and counted the half. Asked by hand, the cluster covered exactly the 48,814,203 that it had acknowledged.
In the first run, leaders logged nine times that a follower had lost entries, and stood for election again, though no node had lost any.

## What stops the storm on a million once it has 24 machines?

On 32 cores, with its panel, the room of a million still has 10 to 50% of its tickets refused, and that machine is full. So it cannot show what a ticket waits for when there are cores to spare, when the census must cross a network to 24 nodes, or when nine million others report beside the room.
Counts on one machine had a ticket at 12.6 ms on 3 nodes and 15.8 on 24, in the wide mix with 100,000 participants. A hundred nodes did not start on a machine that had other work.

The cluster is the target's 24 machines in three zones, each node held to 6 cores, and 18 machines for the load and the edges. The first run has no fault.

### Three nodes and two slow machines did

The code was `3ba5049f`. The run was made once, and compared no digests.

```sh
freezeframe bench --participants 10000000 --keynote 1000000 --join-in-ramp --pack 100 --ramp 60s --warmup 35s \
    --tickets 100000 --duration 60s --slice 10s --drain 60s --seed 6311 --check-reports 0 --part i/18 ...
```

| | |
| --- | --- |
| reports acknowledged by the end | all 1,269 million, and the keynote covered exactly its own |
| saved a second | 9.3 to 10.1 million |
| prompt acks | 1.5 s at the median, and 31 s at p99 |
| tickets refused | 69% |
| the others | 350 ms at the median, and 2.4 s at p99. Two in five were `inconclusive`, nearly all for want of reports |
| wrong | 30 of 31,347, all provisional. 29 blamed the viewer for a relay, which was not traced |
| cores of the nodes and the edges | 98 and 31 |

- **All of the room's tickets went to the three copies of its home.** Those also answer for the panel, and spent half of their 6 cores on reports. They were nearly full while the other 21 machines were a third idle, and 98% of the refusals came from the room's places there.
  I first blamed the tickets' CPU, but that was only a fifth of theirs. Tickets were slow, so the room lost its turns.
- **Two hosts kept half of their machines' time.** Their nodes kept their leads, and reports were refused 2.9 million times. The load's own ticks ran 5.8 s late at p99, so some of its machines were starved too.
- **Totals and cohorts took 21% of all nodes' CPU.** Applying took 19%, sealing 12%, the lanes' answers 6% and judging 2%.

The runs with faults and with regions were put off, as this one had already failed.

## Does work leave the slow machines, and should other nodes than the home hear the tickets?

Since that run, roles move off a slow node, and a chronic relay's control reads one sum. Neither can be tried on one machine at this size, nor beside hosts that are really slow.
The cluster is the same. One run has the tickets heard at the home's three copies, and one at six other nodes.

### It does, and they should

Both runs had the command above with seed 6312, on the same machines, once each. The first run's other seed and machines are beside them.

| | the first run | `14a1df91`, at the home | `ee0124ce`, at six others |
| --- | --- | --- | --- |
| tickets refused | 69% | 49% | 24% |
| the others' median and p99 | 0.35 and 2.4 s | 0.51 and 2.7 s | 0.42 and 2.8 s |
| wrong, all provisional | 30 | 28 | 27 |
| times that reports were refused | 2.9 million | 2,844 | 43,945 |
| prompt acks' p99 | 31 s | 30 s | 79 s |
| the load's latest tick | 26 s | 27 s | 101 s |
| cores of the nodes | 98 | 89 | 97 |
| totals and cohorts, of the nodes' CPU | 21% | 16% | 14% |

Every report was acknowledged in the end, and the keynote covered exactly its own.
In the middle run three nodes were called slow and gave up their leads. Their hosts had kept a third to a half of their time. Reports were then hardly refused.
The prompt acks say little, since in each run some machine of the load was itself starved, and an ack's wait counts from when its report was due.

With the judges at the home, those three nodes were behind with applying for 35 to 53 s of the run, and most others for under 20. Six other judges halved the refusals, and one slice of 10 s had only five. So they are now the rule from twelve nodes on.

## Does the storm among 1.5 million hold now?

Since the first try, controls, probes, the rules and applying have become cheaper, and one stall no longer costs a room its turns. The cluster is the same three servers, held to 5 cores each, and four machines for the load and the edges.
If the standard mix holds, one more run loses a machine, and one has the wide mix.

### Not yet

The code was `126c84eb`, and the seed 6302. The second run had another machine in place of the slow one.

| | one host kept half of its machine's time | no host kept over a fifth |
| --- | --- | --- |
| right at once | 61.5% | not known |
| wrong | none | not known |
| calls with no verdict, as the load counts them | 49% | not known |
| requests that the nodes refused, by their metrics | 55% | 30% |
| times that reports were refused in the storm | none | not known |
| cores of the nodes before the storm, and in it | 8 and 11 to 12 | 8 and 12 to 13 |

The slow node was called slow, and the other two then ran at 4.5 of their 5 cores. Totals and cohorts were down from 27 to 6% of the nodes' CPU. Applying took 27%, sealing 15%, the lanes' answers 19% and judging 3%.

I lost the second run's own figures. I had turned the check of digests on, and each of the four parts then waited for an export of the keynote's 49 million reports, which the nodes had not finished after ten minutes. The benchmark prints nothing until its checks have ended.
In the first run, the check of the keynote's coverage gave up before the room was final.

## Does the round's code keep everything when a real machine or a region is lost?

The fault harness has processes on one kernel, with one clock and proxies for a network. No run of this code has lost a real machine's power, or crossed a link with delay and loss.
The smallest cluster that answers it has one server and one generator in each of three regions, and a fourth generator. It first runs as one site, with the storm among 1.5 million and a power cut, and then with 250 ms and 1% loss between the regions, at the load that the network carries.

### It does

The code was `7c3fe89b`, and each run was made once. The generators stood in two of the regions, since the third was to be lost. The power cut came first with the standard mix's tickets, as the storm still failed with no fault.

```sh
freezeframe bench --participants 1500000 --pack 100 --seed 6401 --ramp 40s --duration 110s --slice 10s --part i/4 ...
freezeframe bench --participants 200000 --pack 100 --seed 6402 --ramp 40s --duration 120s --slice 10s --part i/4 ...
```

| | one site, a power cut at 45 s | regions 80, 170 and 250 ms apart with 1% loss, the far one cut off at 53 s |
| --- | --- | --- |
| tickets refused, and wrong | none of 9,167 | none of 10,000 |
| their median and p99 | 52 and 461 ms | 176 and 676 ms |
| the p99 in each 10 s before the fault | 340 to 549 ms | 451 to 692 ms |
| the same from the fault on | 245 to 660 ms | 436 ms to 1.5 s |
| reports acknowledged | all 252 million | all 37 million |
| finals that equalled `diagnose`, in small rooms | all 611 | all 186 |

Two slices of the second run were over 1 s: that of the cut, with 1.2 s, and the last, when two hosts kept a third of their machines' time. I did not look for the most load that these links carry.
The first run's p99 with no fault is three times that of 4.0.0 on such machines. Its nodes were held to 5 cores, where those had 8, and tickets still had too few places, as the next run showed.

### Tickets waited for places, beside idle cores

[The budget had counted every waiting applier as a busy core](tickets-at-the-peak.md). With that mended, at `1a2110f4`, the storm among 1.5 million ran again with seed 6403.
Right at once rose from 62 to 88%, and 4.4% of the calls were refused. One ticket of 16,424 was wrong. All 565 finals that were compared equalled `diagnose`, 135 of them on the keynote, whose 48,836,838 reports were covered exactly. Another 55 checks ran out of time.

One host kept a third of its machine's time for 25 s of the ramp. Its node was called slow and stayed without leads for five minutes, with two idle cores, while the other two were full. So [a slow node now returns after 20 s](slow-machines.md).

## Do 24 machines serve the storm now that tickets have their cores, and what do a power cut and a lost zone cost?

The three machines showed that tickets had waited for places while cores were idle, which the 24 had shown too. No run of this code has lost a machine or a zone at that size, where the census must do without some copies.
The cluster is the target's 24 machines and 18 for the load and the edges. One run has 30 s with no fault, then loses a machine's power, and then its zone's.

### They do, until a fault meets a slow machine

Each run was made once, with the command of the runs above.

| | `4912ee0a`, seed 6411 | `eb93b794`, seed 6412 |
| --- | --- | --- |
| with no fault: tickets refused | none in 60 s | none in 30 s |
| their p99 in each 10 s | 471 to 832 ms | 490 to 516 ms |
| after a power cut: tickets refused | 47% in 30 s | none in 40 s |
| the p99 of the answers in each 10 s | 1.8 to 2.3 s | 360 to 995 ms |
| after the loss of its zone: tickets refused | 74% in 30 s | not tried |
| wrong | none of 139,496 | none of 116,667 |
| reports acknowledged by the end | all 1,868 million | all 1,371 million |

In the first run the cut met two machines whose hosts kept 40 and 60% of their time. I had the worse one replaced before the second, which also had three slow machines, but milder ones.
The earlier runs' 26 to 29 wrong verdicts did not come again. They were [a fault of the control among thousands of relays](bugs/acquitted-by-other-trouble.md#why-the-totals-acquitted-among-ten-million), whose fix came after these two runs. So their absence here is probably luck of the seeds.

## Should a ticket give up its turn while the census is late?

When the power cut met two very slow machines, nearly all tickets waited for the census, and the room lost its turns. A change that frees those turns cannot be judged on one machine, which the million fills.
The cluster is the same. Each of two runs, one with the change, has 30 s with no fault, and then 30 s each of a slow machine, a power cut besides, and a lost zone.

### It should not

The change is `4fcf6144`. Both runs had `1c555b7d`, seed 6413 and the same machines. Twelve busy loops on its six cores made one node slow, and two more were slow through their hosts.

| tickets refused | without the change | with it |
| --- | --- | --- |
| no fault | none | none |
| a slow machine | 2.4% | none |
| and a power cut | 41% | 49% |
| and a lost zone | 73% | 83% |
| times that reports were refused | 4.0 million | 11.0 million |
| prompt acks' p99 | 29 s | 51 s |

The freed turns let in more tickets, which then ran out of time and took cores from the reports. The one gain, beside a slow machine alone, is within what hosts vary by. So the change was left out. Neither run had a wrong answer, and both had every report acknowledged.

A last run, at `b569eb83` with seed 6414, lost a zone with no other planted fault. It refused none in the 40 s before, with a p99 of 330 to 963 ms, and 49% in the 40 s after. None of its 100,514 answers was wrong.
All 1,469 million reports were acknowledged, and the keynote covered exactly its 147,376,778. All 3,413 finals that were compared in small rooms equalled `diagnose`. Another 1,143 checks were not made within the four minutes that I gave them, and I did not find out why those were slow.

### Whose limit it is

I think that it is both ours and the machines'. A shard that has lost one copy needs both others for every commit and every fresh read, so a slow machine then sets its pace, whatever roles it has given up. A million's census needs every such shard, so all of the room's tickets wait, and the room loses its turns.
That fits the goroutine dumps around the cut, where nearly all tickets waited for the census, but it was not traced. Without a zone, the busiest machines were 10 to 20% idle and the least busy 50%, so the load was uneven and the cluster not full.
Every run had at least one host that kept a third or more of its machine's time, so no run shows a lost zone on sound machines.

## Does the storm among 1.5 million hold on the release's code?

A slow node now returns soon, and seals give way to tickets. The cluster is again three servers, held to 5 cores each, and four machines for the load and the edges. One run has the storm with no fault, one cuts a machine's power in it, and one does so in the wide mix, which the benchmark cannot play together with the storm.

### No

The code was `cf6939e3`. Each run was made once, and none compared digests. Every report was acknowledged in the end.

| | the storm, seed 6403 | the storm, seed 6404, a power cut at 120 s | the wide mix, seed 6405, a power cut at 50 s |
| --- | --- | --- | --- |
| time that the hosts kept, of each server | 15 to 30%, for most of the run | up to 25% of two | 25% of one |
| right at once | 74.8% | 83.0% | |
| refused | 17.7% of the calls | none before the cut, and 11.0% of all calls | 2 of 8,334 tickets |
| the answers' p99 in each 10 s | 0.7 to 4.6 s | 0.5 to 1.0 s, and then 1.2 to 3.0 s | 0.4 to 1.2 s |
| wrong | 1 of 16,361 | none | none |
| times that reports were refused | 152,668 | 16,422 | 1.9 million |
| the nodes' memory at the end | 41 GiB | 26 GiB, on two | 25 GiB, on two |

The first is worse than the same seed at `1a2110f4`, which had 88%. All three of its hosts kept much of their time, so no node counted as slow, and the nodes had about 12 cores in place of 15. I cannot rule out that the changes in between cost something.
Reports were refused in that run's storm, as they had not been when tickets were sure of only one core in five. So the tickets' larger share probably has that price on machines that are short of cores. Clients sent those reports again.

## What is left

- **Three nodes of 5 cores are full.** Reports take 8 to 9 of the 15 cores, and the storm's busiest minute wants 5 or more. Only a cheaper report or a cheaper ticket helps, and [both profiles are flat](storm-cpu-and-memory.md).
- **The nodes' memory doubles in a storm at this size,** from 17 GiB to 37 or more. Caches and the collector explain that on 60,000. Here it is not traced.
- **A shard with a lost copy and a slow one holds up a million's census.** An answer that names the late lanes would serve, but P10 forbids it.
- **Not run:** three regions on 24 machines, a lost region that has clients, the storm together with the wide mix, and 100 nodes.
