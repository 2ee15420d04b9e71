# The runs of 6.0.0 on one machine

The work on speed was to leave the standard mix, the wide mix and the million no worse than release 5.0.0. [The runs on many machines](many-machines-6.md) are apart.

## The mixes and the million

5.0.0 (`7474c04a`) and `88ce0463` ran in turn on one machine of 32 cores that had no other work, under the new build's load program. The seeds were new.
That commit still had [the lattice](probes-on-a-lattice.md) for long episodes, and not yet [the spreading of the monitor's cases](the-monitors-node.md).
The two mixes ran side by side on 16 cores each, and the million then had the machine. Every report was acknowledged. No digests were compared.

```sh
freezeframe bench --participants 200000 --ramp 15s --warmup 30s --duration 30s --seed 9201 --servers FILE
freezeframe bench --participants 100000 --wide --ramp 15s --warmup 30s --duration 30s --seed 9201 --servers FILE
freezeframe bench --participants 1050000 --keynote 1000000 --join-in-ramp --pack 100 --edges 8 --ramp 60s --tickets 100000 --seed 9201 --servers FILE
```

| seeds 9201, 9202, 9203 | 5.0.0 | `88ce0463` |
| --- | --- | --- |
| core-seconds that the machine waited for its host | 136, 13, 8 | 125, 4, 6 |
| **the standard mix:** server CPU a report, µs | 16.5, 17.5, 17.6 | 18.4, 16.1, 16.2 |
| the answers' p99, ms | 197, 198, 198 | 199, 197, 143 |
| memory, GiB | 4.4, 4.2, 4.3 | 4.3, 4.1, 4.2 |
| **the wide mix:** server CPU a report, µs | 27.8, 32.4, 26.2 | 36.1, 33.4, 25.1 |
| the answers' p99, ms | 97, 124, 57 | 235, 201, 59 |
| memory, GiB | 3.3, 3.7, 3.3 | 3.3, 3.6, 3.3 |
| **the million:** tickets refused, of 50,000 | 85, 6, 58% | 42, 12, 69% |
| wrong | 0, 0, 3 | 0, 0, 7 |
| the answers' median, ms | 774, 502, 518 | 872, 67, 590 |
| their p99, s | 2.9, 2.1, 2.7 | 2.9, 2.4, 2.7 |
| server CPU a report, µs | 16.8, 20.3, 19.5 | 19.5, 18.3, 19.5 |
| memory, GiB | 22.6, 23.3, 29.3 | 27.6, 24.5, 34.6 |

Neither mix had a ticket refused or wrong.

- **The standard mix is no worse.**
- **For the wide mix that is not shown.** Its p99 was about twice as long in two pairs, and the same in the third. The first pair met a contended host, and the second did not. The cause was not looked for.
- **The million is worse in memory,** by 5 to 22% in every pair. [Crowded shards now seal half as often](beside-the-reports.md), which is the likely cause. Its refusals differ more between seeds than between builds, and were more in two pairs of three.
- **The million's wrong answers were not traced.** In both of that seed's runs the load itself was 2.6 to 5 s late at p99, so reports were missing that the truth counts on. That may explain them.

The mixes' CPU a report is half as much again as [that of 4.0.0](targets-4.0.0.md), and the standard mix's p99 is seven times as long. Those runs had twice the participants and a whole machine, so they do not compare. How much of it is the code was not measured.

## A flood of tickets

Reports now keep their share of the threads, and questions end their own wait for Apply. So the overload trial's scenario `tickets` was run once at `ed46804f`, on 14 cores while others worked beside them.
Of 3.6 times its capacity the cluster answered 100% of that capacity, and refused nothing of the small room beside the flood. The other nine scenarios were not run.

## The harder storm

[The manual](../docs/performance.md#a-real-storm) has the figures of 5.0.0 and `edfa9336`, which ran in turn under the new load program, each beside a run of the same seed with no tickets.

- **On a quiet host** the p99 halved, and held in every 10 s. 5.0.0 missed it in two slices and in one, of which the worst was the first each time. A ticket took 23 and 15% less CPU.
- **5.0.0 refused nothing on a quiet host,** so this storm is still milder than the independent one that had 4% refused. It refused on the busy machine, at the peak and on the contended host.
- **On the contended host,** the new build's reports were refused 422 times in the storm and 17,192 times outside it. The load itself ran 45 s late at p99, so it sent in bursts. Whether the tickets had a part in that was not traced.
- **Two provisional answers were wrong,** in 52,853 tickets, where 5.0.0 had none. Both were `relay-viewers`, and named a lesser episode's culprit. They were not traced.

The runs with a node away were on a busy machine, once each, with five minutes of past. Seed 813 had a pause at `76134e29` and at `a93a170e`, and seed 7501 a kill at `caa5de0e`. None had a call refused. The last two had worst slices of 598 and 274 ms after the node was back.
