# The baseline, and what the speed work bought

The `baseline` is commit `6d99d84`: the whole system and its benchmark, before the work on speed.

## First figures

These were taken at `814e28b`, four commits before it, on a shared 32-core machine that was busy with other work.

```sh
freezeframe bench --participants 50000 --keynote 20000 --duration 40s
```

| figure | value |
| --- | --- |
| TLS connections | 49,934 |
| reports acknowledged | 49,200 a second |
| tickets: p50, p99, max | 14.5, 75.8, 143 ms |
| wrong verdicts | 4 of 3,334 provisional ones |
| server CPU, with the storm of tickets | 73 µs a report |
| server memory | 2.1 GiB |
| history | 8.1 bytes a report |

One run on a busy machine is no base for a comparison, so I ran the tag again beside the later code.

## The tag against `589a178`

An idle 32-core AMD EPYC ran the two commits in turn, three times each, with no run discarded. The generator, three nodes and the edges shared it.

```sh
go build -o ff ./cmd/freezeframe
./ff bench --participants 150000 --keynote 60000 --ramp 20s --warmup 20s --duration 30s --check-reports 4000000
```

| | `baseline` 1 | 2 | 3 | `589a178` 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| reports offered a second | 147,853 | 147,836 | 147,831 | 147,911 | 147,917 | 147,901 |
| acknowledged a second | 149,748 | 149,231 | 148,570 | 147,372 | 148,402 | 148,887 |
| **server CPU, µs a report** | 101.70 | 89.38 | 95.03 | 42.33 | 43.20 | 45.09 |
| of that, nodes | 76.73 | 66.88 | 71.10 | 29.38 | 29.96 | 31.32 |
| of that, edges | 24.96 | 22.50 | 23.93 | 12.95 | 13.24 | 13.78 |
| server cores | 15.04 | 13.21 | 14.05 | 6.26 | 6.39 | 6.67 |
| server memory, GiB | 6.32 | 6.15 | 6.24 | 6.37 | 6.44 | 6.45 |
| tickets p50, ms | 20.4 | 17.9 | 18.6 | 14.8 | 15.2 | 15.8 |
| tickets p99, ms | 88.6 | 52.2 | 56.1 | 35.8 | 35.8 | 40.4 |
| slowest ticket, ms | 205.8 | 88.6 | 92.7 | 66.6 | 74.2 | 139.3 |
| timelines p50, ms | 117.2 | 76.8 | 77.3 | 51.7 | 55.0 | 57.1 |
| slowest of 30 timelines, ms | 249.9 | 100.4 | 122.4 | 83.5 | 94.2 | 173.1 |
| of 2,500 tickets: right | 1,862 | 1,866 | 1,876 | 1,903 | 1,908 | 1,910 |
| undecided | 447 | 470 | 492 | 412 | 410 | 411 |
| ungraded | 187 | 161 | 118 | 184 | 181 | 178 |
| wrong | 4 | 3 | 14 | 1 | 1 | 1 |
| history, bytes a report | 8.2 | 8.3 | 8.3 | 6.7 | 6.7 | 6.7 |
| log, MB | 2,707 | 2,701 | 2,699 | 1,446 | 1,442 | 1,402 |
| the whole command, s | 90.2 | 89.0 | 90.4 | 94.0 | 90.8 | 93.3 |

In all six runs every report was acknowledged by the end, no ticket was refused or failed, all 175 digests matched `diagnose`,
and the exports and the keynote's coverage held each acknowledged report once.

| median (range) | `baseline` | `589a178` | change |
| --- | --- | --- | --- |
| server CPU, µs a report | 95.0 (89.4 to 101.7) | 43.2 (42.3 to 45.1) | −55% |
| tickets p50, ms | 18.6 (17.9 to 20.4) | 15.2 (14.8 to 15.8) | −18% |
| tickets p99, ms | 56.1 (52.2 to 88.6) | 35.8 (35.8 to 40.4) | −36% |
| timelines p50, ms | 77.3 (76.8 to 117.2) | 55.0 (51.7 to 57.1) | −29% |
| server memory, GiB | 6.24 (6.15 to 6.32) | 6.44 (6.37 to 6.45) | +3% |

## How to read it

- The CPU includes 5,000 tickets a minute, spread over a tenth of the peak's reports. It is not the cost of ingest alone, which [ingest-cost.md](ingest-cost.md) follows.
- Memory got worse, by more than the runs differ. The ranges of the slowest ticket and the slowest timeline overlap, so neither is shown to be better.
- In the baseline's first run the virtual machine's cores waited 25 s in all for their host, against 1 to 3 s in the others. That run has its worst CPU and latencies, and the medians do not rest on it.
- Each commit ran its own benchmark, which changed in between. The baseline's rooms close as the measured time ends, so the rush of last reports may
  fall inside it. The later one closes them 2 s afterwards, and so sends 3% more in all (9.95 against 9.65 million). I did not measure what that alone is worth.
  The simulator changed too, so the tickets' outcomes are not on identical input.

## The tag against `5413643`

The same kind of machine and the same turns, with seeds that nothing was tuned on. The warm-up is longer, as acks are now put off for 30 s.

```sh
./ff bench --participants 150000 --keynote 60000 --ramp 20s --warmup 35s --duration 30s --check-reports 4000000 --seed 11    # then 12 and 13
```

| seed | `baseline` 11 | 12 | 13 | `5413643` 11 | 12 | 13 | change in the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reports offered a second | 148,566 | 148,451 | 148,476 | 148,569 | 148,454 | 148,557 | |
| **server CPU, µs a report** | 111.70 | 101.92 | 101.12 | 24.80 | 25.11 | 23.83 | −76% |
| of that, nodes | 86.79 | 76.29 | 76.02 | 15.04 | 14.78 | 14.19 | −81% |
| of that, edges | 24.91 | 25.62 | 25.11 | 9.76 | 10.33 | 9.64 | −61% |
| server cores | 16.56 | 14.98 | 15.01 | 3.68 | 3.73 | 3.54 | −75% |
| server memory, GiB | 6.37 | 6.27 | 6.26 | 4.55 | 4.35 | 4.43 | −29% |
| tickets p50, ms | 25.0 | 20.9 | 21.8 | 9.0 | 9.5 | 8.5 | −59% |
| tickets p99, ms | 171.0 | 92.7 | 91.1 | 32.4 | 28.0 | 31.1 | −66% |
| slowest answer, ms | 288.8 | 170.0 | 142.3 | 65.3 | 58.9 | 46.3 | −65% |
| timelines p50, ms | 118.8 | 97.8 | 92.7 | 23.7 | 26.6 | 23.7 | −76% |
| slowest of 30 timelines, ms | 423.9 | 194.6 | 163.8 | 63.0 | 58.6 | 40.2 | −70% |
| of 2,500 tickets: right | 1,814 | 1,903 | 1,884 | 1,891 | 1,983 | 2,002 | |
| undecided | 167 | 291 | 339 | 99 | 220 | 292 | |
| ungraded | 511 | 297 | 268 | 510 | 297 | 197 | |
| wrong | 8 | 9 | 9 | 0 | 0 | 9 | |
| history, bytes a report | 8.6 | 7.9 | 7.9 | 6.3 | 5.2 | 5.5 | −30% |
| log, MB | 3,348 | 3,338 | 3,330 | 1,434 | 1,421 | 1,348 | −57% |
| acks p99, s | 9.4 | 9.4 | 9.4 | 28.3 | 28.4 | 28.4 | +201% |
| prompt acks p50, ms | 64.5 | 63.0 | 63.5 | 217.1 | 225.3 | 224.3 | +253% |
| registrations p50, ms | 12.5 | 10.2 | 10.9 | 38.1 | 38.1 | 36.6 | +250% |
| registrations p99, ms | 958.5 | 391.2 | 847.9 | 92.2 | 91.6 | 90.1 | −89% |
| time to final p50, ms | 228.4 | 116.2 | 77.3 | 268.3 | 266.2 | 266.2 | +129% |
| waiting for the host, s | 51.7 | 27.3 | 66.0 | 7.5 | 3.0 | 1.6 | |

In all six runs every report was acknowledged by the end, no ticket was refused or failed, every digest matched `diagnose` (181, 175 and 187 on each side),
and the exports and the keynote's coverage held each acknowledged report once.

- Four waits got longer: acks, prompt acks, the usual registration and the time to final. Edges and logs now gather more before they write, to save CPU; I did not trace each wait to its change.
  See [the edge](edge-event-loop.md#the-second-pass) and [replication](replication-cost.md).
- The nine wrong verdicts on seed 13 are provisional, and blame a sender's uplink where the truth is the viewer's own link. The baseline has three of that kind on that seed,
  so this kind did not improve. Its other 23 said `none`, and are gone.
- The baseline's cores waited for their host far longer than in the first comparison, and its CPU came out 7% higher and its p99 65% higher than there.
  Against those earlier medians the changes are −74% and −45%.
- Each commit still ran its own benchmark and simulator. The baseline's timed three times as many registrations, so those two rows are not on equal input.
