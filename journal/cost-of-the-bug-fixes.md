# What the fixes of bugs after `427a993f` cost

```sh
freezeframe bench --participants 400000 --edges 30 --seed 8421 --ramp 25s --warmup 20s --duration 25s --check-reports 0
```

`427a993f` and `e58afb5a` ran in turn, three times each, on one idle virtual machine of 32 AMD EPYC cores. Every report was acknowledged, and no ticket was refused or wrong. No digests were compared.

| | `427a993f` | `e58afb5a` |
| --- | --- | --- |
| server CPU a report, µs | 14.2, 13.7, 12.9 | 14.4, 14.1, 13.9 |
| the nodes' part of it | 8.5, 8.1, 7.5 | 8.6, 8.4, 8.5 |
| memory, GiB | 7.7, 7.5, 7.5 | 7.5, 7.5, 7.6 |
| tickets' p99, ms | 35, 27, 28 | 34, 28, 29 |
| timelines' median, ms | 29, 27, 24 | 30, 28, 28 |
| undecided, of 2,084 tickets | 366, 350, 369 | 356, 347, 362 |
| bytes a stored report | 8.0, 7.8, 8.0 | 7.9, 7.9, 8.0 |

The median CPU is 3% higher, and higher in each pair, but within the earlier commit's range. The fixes were not timed one by one. This is the standard mix, so it does not show what galleries cost: their [timelines and summaries](bugs/gallery-hides-device.md) take two to three times as long.

## Up to `9745984c`

The same command, again three times each in turn. Every report was acknowledged, and no ticket was refused or wrong.

| | `427a993f` | `9745984c` |
| --- | --- | --- |
| server CPU a report, µs | 14.4, 13.1, 12.6 | 14.1, 13.9, 13.4 |
| the nodes' part of it | 8.6, 7.7, 7.4 | 8.5, 8.5, 8.1 |
| memory, GiB | 7.6, 7.6, 7.4 | 7.9, 7.6, 7.6 |
| tickets' p99, ms | 33, 25, 29 | 32, 28, 28 |
| timelines' median, ms | 29, 27, 24 | 39, 36, 35 |
| median time to the right verdict, s | 2.9, 2.9, 2.9 | 3.1, 3.1, 3.3 |
| undecided, of 2,084 tickets | 365, 361, 358 | 361, 356, 367 |

The median CPU is 6% higher, within the earlier commit's range. Timelines take a third longer, and a right verdict comes 0.2 s later, in every run.

## Up to `c1603f18`

The same command, three times each in turn. Every report was acknowledged, and no ticket was refused or wrong.

| | `427a993f` | `c1603f18` |
| --- | --- | --- |
| server CPU a report, µs | 14.2, 12.8, 12.4 | 14.5, 13.2, 14.0 |
| the edges' part of it | 5.7, 5.3, 5.2 | 6.4, 5.9, 6.2 |
| server cores | 4.9, 4.4, 4.3 | 5.5, 5.0, 5.3 |
| memory, GiB | 7.8, 7.4, 7.4 | 7.9, 7.7, 7.7 |
| tickets' p99, ms | 30, 25, 24 | 30, 28, 31 |
| timelines' median, ms | 28, 26, 26 | 41, 36, 37 |
| acknowledgements' p99, s | 28, 28, 28 | 19, 19, 19 |
| median time to the right verdict, s | 3.1, 2.9, 2.9 | 3.1, 2.9, 2.9 |
| undecided, of 2,084 tickets | 353, 362, 347 | 360, 371, 363 |

The median CPU a report is 9% higher, and the cores for the same load 19%. The two differ because the later commit acknowledged 8% more reports within the measured 25 s. The rise is at the edges, and is likely that of [asking the time every 10 s](bugs/slewed-clock.md), which also brings acknowledgements sooner. Timelines take two fifths longer. The few fixes after this commit were not timed.
