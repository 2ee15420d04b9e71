# What a seal costs, in CPU and in bytes

## The problem

At the peak, [two machines did not carry the wide mix](many-machines.md), and sealing was 36% of the nodes' CPU. The aim was to halve it.
A stored report had also grown from 6.0 bytes in 3.1.0 to 7.2, and nobody knew why.

**Both aims are missed.** A seal takes about a tenth less CPU, and about a third of the rise in bytes is taken back.

Every time here is from a 32-core machine at a load of 50 to 200. Only runs that were made side by side can be compared, and differences under a tenth in one run are noise.

## The roofline

This is the wide mix's profile from the three machines.

| part of a seal | % of the nodes' CPU | could it go? |
| --- | --- | --- |
| the range coder, with the time exchanges | 10 | only with another format |
| choosing predictions | 5 | only for more bytes |
| turning runs into columns | 4.8 | partly |
| decoding runs and layouts, up to three times each | 4 | partly |
| state, catalog and segment, on all three copies | 4.2 | no |
| windows | about 3 | no |
| projecting a gallery's rows | 1.5 | mostly |
| zstd for summaries | 1.3 | half |

A report of the standard mix takes 26 bits and 30 yes-or-no questions, and one of the wide mix 56 bits and 65 questions. So the coder already asks little more than one question a bit.
To see what a better coder could give, I left out the residuals altogether, which are its dearest part. The column coder went from 457 to 364 ns a report on the standard mix, and from 861 to 652 on the wide one.
So even a free one would take under a sixth off a seal. I did not build a new format for a part of that.

## Where the bytes went

Each release ran its own `bench --participants 24000 --keynote 3600 --pack 100 --seed 5201 --ramp 25s --warmup 30s --duration 25s` once. I then summed one node's blocks and keys.
The keys' sizes are estimates, made by compressing each kind with Snappy in runs of 4 KiB.

| bytes a report | 3.1.0 | 4.0.0 before | after |
| --- | --- | --- | --- |
| rows | 2.96 | 3.23 | 3.21 |
| windows | 0.84 | 1.03 | 0.72 |
| votes | 0.06 | 0.08 | 0.08 |
| cohorts' marks | | 0.18 | 0.19 |
| the catalog's tables | 2.01 | 2.39 | 2.07 |
| of those, rosters, which have the tags | 0.35 | 0.59 | not changed |
| all files | 5.91 | 6.95 | 6.31 |

Tags are 0.24 of the rise, and marks 0.18. Tags are paid once for a session, so they count here only because these sessions are under a minute old.
The rows' 0.27 comes from the input: today's coder gives 3.1.0's reports the same size, and today's mix has more columns that miss by much. The windows' 0.19 probably has the same cause, but their version changed too, and I did not separate the two.
Nothing in the catalog was changed, so its fall in the last column is chance: it depends on when Pebble last compacted. The gain that can be claimed is the windows' 0.3.

## What each change gave

| change | gain by itself | cost in reading |
| --- | --- | --- |
| Runs are loaded straight into columns, eight rows at a time (`373ed498`) | 3% of the column coder on the standard mix. I had expected three times that | none: the bytes are the same |
| A gallery is projected in the same pass as its rows, with its runs still packed and its layouts parsed once (the same commit) | 6% of a wide seal, in one run | none, likewise |
| A gallery's page holds eight sessions, not two or three (`224a3b0d`) | The wide mix's rows fall from 6.97 to 6.46 bytes, and take 3% less time | One session of a gallery's block takes 660 µs in place of 420 |
| Summaries are packed in chunks, and windows by planes of bytes (`9aa0f19b`) | Small windows pack in 43% of the time, and are 7% larger. Those over 64 KiB were stored plain, and now take half the bytes, for 1 ms each | The same for small ones. All of 200 KB takes 560 µs in place of 36 |
| A run's least values are sieved a word at a time, and a mark takes its relay's name from the shared copy (`89cc24ac`) | Sieving falls from 8 to 6% of applying, in one profile. Applying as a whole shows no gain | none |

The 560 µs worried me. A first ticket reads a part of each lane's windows, so in a room of a million in trouble it would by my estimate spend 0.2 s of CPU on unpacking.
Large windows are therefore packed only in a room's first 32 lanes (`1ed792e7`). I did not time whole tickets before and after.

## The result

`BenchmarkApplyAndSeal` with 30,000 sessions and ten reports a message, on seed 7, which nothing was tuned to. It was lengthened to measure the second minute. There were three runs, side by side.

| | before | after | after, sealing every 60 s |
| --- | --- | --- | --- |
| standard mix: to seal, ns a report | 1,068, 1,056, 1,070 | 950, 985, 968 | 706, 805, 838 |
| bytes in blocks | 3.58 | 3.46 | 3.16 |
| to apply, ns | 370, 355, 376 | 364, 367, 389 | 372, 362, 363 |
| wide mix: to seal, ns | 2,387, 2,545, 2,454 | 2,391, 2,149, 2,148 | 1,896, 2,021, 1,627 |
| bytes in blocks | 10.07 | 8.75 | 8.27 |
| to apply, ns | 611, 562, 585 | 579, 578, 562 | 590, 570, 576 |

On seed 1, in the benchmark's usual period, the bytes fell from 5.13 to 4.52 and from 8.84 to 7.63. The captures' rooms are small, and their rows take 4.24 bytes as before.

Sealing every 60 s gains more CPU than all these changes, and it nearly halves a follower's part too. It also doubles the unsealed reports and the log that a restart replays.
I did not measure those in a cluster, so the default stays at 30 s. It is the first thing to try where nodes are short of CPU and not of memory.

## Tried and dropped

| idea | result |
| --- | --- |
| 16 sessions on a gallery's page, and twice the limit on its values | 6.23 bytes in place of 6.46, but one session would take about twice as long again |
| differences between records before zstd, or a frame for each plane | Differences gain 5 to 7% on large windows, and on small ones lose as often as they gain. Separate frames gain 15% on large ones, and take half as long again to read |
| zstd in the catalog | It would save about 0.5 bytes a report in these short runs. But without cgo, Pebble makes a new decoder for each block that it reads |
| finding a prediction's misses and its cost in one pass; `GOAMD64=v3` | no gain |

One change was wrong at first. The encoder kept the last block's time, and wrote it into the next block if that had no rows, as those of votes do. Copies would then have differed.
It showed as 0.002 bytes a report, and in two tests of erasure that count the archive's bytes. `TestABlockDoesNotDependOnTheOneBefore` now holds it.

## Seals are spread, and give way

This is from reading the code, and nothing was changed. Twelve shards seal 1.7 to 4.4 s apart in the 30 s. Coding yields every millisecond, and on 8 cores at most three seals have a turn, beside five shards that apply.
Applying has no priority over sealing, since a starved seal lets memory and the log grow. Seals that run late are skipped instead, which makes them cheaper, as the last column shows.
Two steps do not yield: making one lane's windows, and writing the catalog's table.
