# The runs of 6.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run. [The runs of 4.0.0](many-machines.md) describe the machines and their network.

All runs here have three servers of 8 cores, each node held to 5, which leaves 3 for the edges that a real server would have. Five more machines carry the load and ten edges. That is one more than [before](many-machines-5.md), as a flapping host costs the simulator more.
Every run starts from empty nodes, and one load program drives all the builds that are compared.

```sh
freezeframe bench --storm --participants 1500000 --pack 100 --ramp 90s --drain 60s --seed 813 --part i/5 --profiles DIR ...
```

## Where does the harder storm's time go among 1.5 million, and was 5.0.0 a regression there?

One machine cannot say, as the load needs more cores than the servers leave it.
Three builds play one seed on the same machines: `ab956fd8`, where the work on speed starts, release 5.0.0, and `1a2110f4`, which once did better than that release.
One run of each says little on shared hosts, so the last two then also play the seed and the milder storm on which they had differed.

### It was no regression

Each run was made once, in the order of its table's columns, and none compared digests. Every report was acknowledged in the end. [The table of where the time goes](where-the-time-goes.md#the-harder-storm-among-15-million) is of the first.

| the harder storm, seed 813 | `ab956fd8` | 5.0.0 (`7474c04a`) | `1a2110f4` |
| --- | --- | --- | --- |
| right at once | 91.7% | 97.8% | 80.5% |
| wrong, all provisional | 4 | 0 | 2 |
| calls refused | 7.8% | 1.2% | 25.7% |
| times that reports were refused in the storm, and outside it | 244,577 and 68,032 | 0 and 28,617 | 30 and 0 |
| a typical first answer | 242 ms | 137 ms | 342 ms |
| slices of 10 s with a p99 over 250 ms, of 24 | 21 | 22 | 24 |
| the nodes' cores on average, of 15 | 11.1 | 11.2 | 11.6 |
| the most that a host kept of its node's 5 cores, for 40 s or more | 0.5, in the last 40 s | 0.2 | 0.5, in the first 120 s |

| the milder storm of 5.0.0, seed 6403, with callers that hedge | 5.0.0 | `1a2110f4` |
| --- | --- | --- |
| right at once | 99.74% | 99.57% |
| wrong, all provisional | 1 | 2 |
| calls refused, and reports | 8 and 0 | 41 and 0 |
| first answers' p99 | 868 ms | 1,057 ms |
| cores of the nodes and edges | 15.8 | 15.8 |
| the most that a host kept | 0.1 | 0.1 |

That seed [had given 75 and 88%](many-machines-5.md#no) on other machines. So that difference was the hosts', and the release is no worse than the earlier commit on either storm.

All three builds fill the cores while the host flaps, and then a tenth of a machine decides much. `ab956fd8` and 5.0.0 spend the same on each kind of work, to within 0.3 cores until the host fails.
All of the former's refused reports came from 200 s on, when one host began to keep a tenth of its node's time, and so did two thirds of its refused calls. The other third came earlier, and was still twice the release's. One run each cannot say whether that is chance.
One machine of the load lost up to 40% of its time to its host, but the load's ticks were at most 32 ms late at p99 in the harder storm.

Three of the wrong answers named the host's relay for a flap of 2.5 s. The host's reports were in only as far as the flap's middle, before RTCP had told of any loss, and were taken to clear the uplink.
The others are the known case of a viewer's own downlink beside a relay's fault.

## Do spread seals and cheaper totals bring the p99 down, and do two machines carry it?

Both changes show only beside 1.5 million reports a second. The seed and the machines are the same. If nothing is refused, one more run has callers that hedge, and one server's power is cut for good at 120 s, just before the host's faults.

### On fast hosts next to nothing is refused, and the p99 is still too long

The builds also had the first changes to rasters, probes and applying, so these runs say nothing of any one change. The work on speed had been watching this seed on 60,000. Neither run compared digests.

| | `39010ebd` | `fbc7f656`, with the power cut |
| --- | --- | --- |
| right at once | 99.77% | 99.82% |
| wrong, provisional | 0 | 1, the known case |
| calls refused | 0 of 28,602 | 1 of 27,643 |
| times that reports were refused in the storm, and outside it | 0 and 0 | 0 and 58 |
| a typical first answer | 25 ms | 43 ms |
| first answers' p99 in each 10 s, up to 120 s | 53 to 522 ms | 47 to 483 ms |
| the same from then on | 122 to 836 ms | 195 to 1,778 ms |
| the nodes' cores while the host flaps | 10.5 of 15 | 9.0 of 10 |

The hosts were faster than for the first runs. Code that had not changed took a fifth less, so that much of every gain in CPU here is the machines'.

With no fault, the slow tickets were on one node. It ran the monitor's cases, whose juries took about 1.1 cores from 130 s to the end, and so it used 4.3 of its 5 cores while the others used 3.1. I took those for the keynote's cases, but [they were the small rooms'](the-monitors-node.md).
Of the five lists of goroutines that had twelve or more questions queued, four were that node's. Tickets in words were 30% of all, and 58% of the slowest 1%.

A first try of the first run was lost, as I gave its start time too late for the nodes to come up.

## Does the release's code hold on a new seed, and do its finals equal `diagnose`?

The runs above had one seed, which the work had been watching, and compared no digests. The cluster is of the same kind, on other machines. Release 5.0.0 plays a new seed first, and then the new code does, with the check of digests. A last run cuts a machine's power.
That run is left out if the new code refuses calls with no fault. If the keynote's digests take too long, one more seed is played for them.

### It does not hold

Each run was made once, in the order of the columns. Every report was acknowledged in the end, and no answer was wrong.

| | 5.0.0, seed 9301 | `274154ba`, seed 9301 |
| --- | --- | --- |
| right at once, of the 39% that are not left out | 99.40% | 99.59% |
| calls refused | 8.7% | 4.4% |
| slices of 10 s that refused over 100 calls | 5 | 2 |
| times that reports were refused in the storm, and outside it | 0 and 319 | 0 and 55 |
| a typical first answer | 185 ms | 67 ms |
| slices with a p99 over 250 ms, of 24 | 23 | 21 |
| the nodes' cores on average, and in the fullest 10 s | 11.3 and 14.6 | 11.1 and 14.3 |
| the nodes' memory at the end, GiB | 35.6 | 35.0 |
| the most that a host kept of its node's 5 cores, for 40 s or more | 0.3 | 0.3 |

Right at once flatters both, as 98% of the refused tickets were asked while a bad link held reports back, and are left out.

The new code is much worse here than `39010ebd` was above. Code that had not changed took 1.4 times the CPU, so the machines probably explain most of that. But the seed differs too, and the lattice had been removed and reports given more of the threads. No run told those apart.
[The table of where the time goes](where-the-time-goes.md#the-harder-storm-among-15-million) has both runs.

The keynote covered exactly its 48,838,630 acknowledged reports, and all 360 finals that were sampled in small rooms equalled `diagnose`.
The keynote's own digests, and 108 other checks behind them, ran out of the 8 minutes that I had given them: 2.5 went on waiting for the room to be final, and nearly 4 on exporting other rooms' evidence, one excerpt after another. The benchmark now fetches four at a time.
