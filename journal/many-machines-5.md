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

## What to try next

- **Tickets are sure of one core in five.** The lanes' answers got about 0.9 cores on each of the two good nodes, which is their sure share, while seals took 0.8. The storm needs about 2.5 in all. Seals could wait for a storm's peak to pass.
- **The reports cost 5.3 µs each on the nodes,** and [that profile is flat](cost-of-a-report.md). Fewer copies that apply, or seals half as often, are untried.
- **The load's own machines are sometimes starved,** so prompt acks cannot be read from these runs. The ticks' lateness should be kept by part.
- **No run of this code has lost a machine or a zone, or had regions.**

## Does the round's code keep everything when a real machine or a region is lost?

The fault harness has processes on one kernel, with one clock and proxies for a network. No run of this code has lost a real machine's power, or crossed a link with delay and loss.
The smallest cluster that answers it has one server and one generator in each of three regions, and a fourth generator. It first runs as one site, with the storm among 1.5 million and a power cut, and then with 250 ms and 1% loss between the regions, at the load that the network carries.

## Do 24 machines serve the storm now that tickets have their cores, and what do a power cut and a lost zone cost?

The three machines showed that tickets had waited for places while cores were idle, which the 24 had shown too. No run of this code has lost a machine or a zone at that size, where the census must do without some copies.
The cluster is the target's 24 machines and 18 for the load and the edges. One run has 30 s with no fault, then loses a machine's power, and then its zone's.

## Should a ticket give up its turn while the census is late?

When the power cut met two very slow machines, nearly all tickets waited for the census, and the room lost its turns. A change that frees those turns cannot be judged on one machine, which the million fills.
The cluster is the same. Each of two runs, one with the change, has 30 s with no fault, and then 30 s each of a slow machine, a power cut besides, and a lost zone.
