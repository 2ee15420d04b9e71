# A storm's tickets share a poll

[Rasters](rasters.md) have since replaced the polls' memo and the snapshots. A poll is now a partial, a shelf a bucket, a stretch an interval, and a fate a class.

## The problem

The crowd round judged every viewer for every ticket, at about 0.5 µs each. A storm of 20,000 tickets a minute on 250,000 viewers
overloaded 36 nodes. I wrote `go run ./bench/peers --only storm` first. It asks the load generator's tickets of a keynote that goes on
reporting, gives each round's CPU, and hashes the findings, so that a change that should alter no answer can show it.

On 60,000 viewers the crowd was 30 of a ticket's 41 ms. A ticket has 1.85 probes. In a room-wide fault, a probe reads 45,000 marks
and 13,000 stretches of watching in each lane of 8,192. Unless marked, figures here are single runs on 32 busy cores, and vary by a tenth.

## Options

| option | crowd round, ms a ticket | |
| --- | --- | --- |
| Chains of notes for each session, judged one by one | 30.0 | the start |
| Sessions with the same story share one chain, and each story is judged once | 32.9 | built, and dropped |
| Batches of 64 sessions in dense arrays, and answers in a binary form | 16.6 | kept |
| **The same, with rulers on a common grid and remembered polls** | **8.8** | chosen |
| Snap each probe to the room's shared episode | | not built: it changes what the rules ask, and the grid already gives shared faults 89% hits |
| Keep answers, and drop them when the lane changes | | not built: stragglers change a lane's last 90 s a few times a second, just when the storm comes |
| Bit-sliced columns, 64 sessions a word | | not built: `fate` would be written twice. It is what could still help stragglers |

**My wrong guess** was that a crowd has few stories at the grain of a tick. In a quiet minute it has: 100 to 350 in a lane. In the mix's two
room-wide faults it had 6,100 and 7,900, nearly one a session, as loss hits each viewer in other seconds and freezes are dated to the millisecond.

## How it works

A **poll** is the count of a whole lane over its stored sets, with nobody left out or named. Its key is the probe's ticks and streams, and the
serial numbers of those sets. Sets never change, so nothing is ever invalidated, and failover has nothing to get wrong. A seal makes a new key.

Each ticket then **amends** the poll. Counts add up, so a session can be counted out as the poll saw it, and in again as it is. That is done for the
complainant, the named senders, sessions with a report that stands alone, and any of which the open set tells. It costs 15 to 20 µs and 3 µs a
session, against 500 for a poll of 3,000. Beyond a sixteenth of the lane a new poll is as cheap, so a fault that is not sealed yet is always polled anew.

Tickets agree because a ruler's ticks are counted from 1970, and its margins from the episode's ticks. The ticks are as fine as before.
`grade --seed 7000 --seeds 25 --final-only` gave the same totals before and after (6,838 tickets, 99.93% right, 0.04% wrong blame), and so did the captures.
Five times in the rules' scripts moved, four of them by 0.1 or 0.2 s and one by a second. The property test asks variants of two episodes while
batches arrive and sets are sealed. It caught five of the six omissions from the key that I tried, and the sixth once lanes shared a memo.

## Reading sets and rosters where they lie

A first ticket from history spent its time making things that it used once.

| what | change |
| --- | --- |
| Stretches were varints, decoded to 24 bytes each and kept | records of 8 bytes, read in place and searched by bisection |
| Every set was read whole: 233 KB, of which the counts, hurts and arrivals are 100 | a table of contents, and only the parts that a question needs |
| Each session became four strings, a SHA-256 and entries in two maps | one run of bytes with offsets, XXH64, and tables that the first reader builds |

The witnesses' sum was never a defence against forgery, whatever was summed, so the quicker hash loses nothing. For the records I built three forms,
and timed a shared probe on 3,000 sessions, each beside the first:

| form | bytes a report, before zstd | cold, to varints | warm, to varints |
| --- | --- | --- | --- |
| varints, decoded once | 1.42 | 1 | 1 |
| bit-packed to each shelf's widths | 1.25 | 0.68 | 1.7 |
| the same in three short loops | 1.25 | | 1.6 |
| **8 bytes, with fields at fixed bits** | 1.58 | about 0.5 | 1.0 |

I had blamed the packed form's cost on spilled registers. Splitting the loop showed that it was the number of instructions. Over the whole mix,
where most sets are small and packed with zstd, history takes 3.59 bytes a report, within its target. The cache went from 512 to 192 MB, half of it for polls.

## Results

`--only storm,ticket --seed 2`, a seed that I had not tuned on, on 32 quiet cores. Three runs of each commit, in ms of CPU: the median and the range.
The later commit has other work too, on the first round and on restoring lanes.

| | before (`6598acc`) | after (`22e87b4`) |
| --- | --- | --- |
| a storm's ticket | 76 (72 to 85) | 28 (23 to 30) |
| its crowd round | 62 (58 to 68) | 17 (15 to 18) |
| the crowd round's p99 | 138 (127 to 143) | 66 (58 to 67) |
| first ticket on live lanes | 140 (130 to 145) | 70 (65 to 79) |
| to DuckDB, target 0.1 | 0.18 to 0.20 | 0.09 to 0.12: met in one run of three |
| first ticket from history | 324 (293 to 343) | 120 (112 to 131) |
| to DuckDB, target 0.1 | 0.41 to 0.48 | 0.16 to 0.20: missed |

Seed 1, on four cores, is kinder: a storm's ticket went from 41 to 16 ms, and the ratios are 0.08 to 0.09 and 0.12. Its figures are those of the other sections.
On twelve machines, a storm of 20,000 tickets a minute on 250,000 viewers had none refused, with a p99 of 126 ms in one run.

## What did not pay

- **A struggler's probes on three cores** (`fe5d8ce`) cut one lane's p99 from 5.2 to 3.6 ms for 8% more CPU. That is a fortieth of a ticket's p99, and it gets around the bound on large rooms' cores.
- **Batches of 256** gained 3%, **bisecting all shelves in step** 1% and **galloping** nothing, all within the noise.
- **A list of each lane's blocks** (`b852121`) went again when history began to keep one.

## What is left

The aim was ten times less for the crowd round, and the mean misses it. Of 3,380 probes in a storm of 1,800 tickets:

| probes | how many | ms a lane, about |
| --- | --- | --- |
| found their poll | 1,755 | 0.13, with the answer's encoding |
| a new poll of a quiet time | 1,053 | 0.4 |
| a new poll that overlaps a room-wide fault | 574 | 1.5 |

Nearly all new polls are stragglers'. They file a quarter of the tickets, each about three or four episodes that nobody else has, and take three quarters of the round's CPU.
A cache helps them little. Asking about fewer rival episodes would, or bit-sliced columns.

From history the rest is spread thin: two such polls take 17 ms, the collector about 15 in a heap that starts at 21 MB, loading nine lanes 14,
reading windows 5, the complainant's and senders' series 5, and sorting and indexing rosters 7.

## A fault that is not sealed yet

For up to 30 s after a fault, which is when its tickets come, every session had news in the open set, so each ticket scanned every lane anew.

| option | |
| --- | --- |
| Seal the windows every few seconds | not built: each report would be added to two sets, in every large lane, asked about or not |
| Keep each session's share of a scan, to count it out later | not built: that is as large as the scan's input |
| **A snapshot, taken when a probe needs one** | chosen |

A snapshot is the open intervals in their stored form, and is cached like a stored set. From then on the set notes, for each session, the earliest time of which it has heard more.
A probe whose ruler ends before that counts the session from the snapshot. A new one is taken at most every two reports a session, so it cannot cost more than one scan in 2 s. A set's first twelve probes go without, so that a lone ticket does not pay for it.
`BenchmarkOpenFault`, on 3,000 sessions: 350 µs without, and 9 µs with. A probe whose ruler reaches the present still shares nothing, as everybody has news of it.

## A room of 250,000, and the first ticket

On 12 nodes at 6 million reports a second, scans that missed the cache were half of the tickets' CPU, and p99 was 170 to 260 ms before the changes here. A straggler's six probes over a room-wide fault take 10 to 20 ms in each of 35 lanes.

| tried or weighed | result |
| --- | --- |
| Keeping the inner loop's state in registers, and summing the witnesses in the same pass | 330 to 300 µs for a shared fault, barely outside the noise |
| Merging a set's marks into bitmaps of ticks once | not built: a session has 5.5 marks on about 4 pairs of track and sign, so little would merge |
| Seeking a slot in a bucket by interpolation | no gain that a profile shows, so dropped |
| Prefetching the names that a word may fit | a search takes a third of the time |
| Two or three of the room's shards to a node, in place of four | 16 of 48 nodes are asked where 11 were, and all of 12 |

The bottleneck stands: a probe that nobody shares must classify every session. Only fewer probes for a ticket would change that, and they decide which episode is the worst.

A first ticket on five cold minutes has the same two scans, a third of its cost, and a quarter goes on loading nine rosters and their states from the catalog. It no longer builds a table of session ids.
Storing each roster's order and hashes might save a tenth more, at 18 bytes a session. That would not reach 0.05 of DuckDB's CPU, so I left it.

## The split

`lane/summary` builds and stores, and `lane/window` answers. What tied them was the cache, which each set pointed to. A set now has only a serial number once it is frozen.
The scanner's inner loops read records in place, so the summary exports its buckets. Grids stay with it, as they read its tallies' bits. The benchmarks did not move,
nor did they when the windows' own varint reader gave way to the library's.

## Against 1.0.0

`--only storm,ticket --seed 2`, three runs of each, side by side on three cores each of a busy machine, in ms of CPU. The rules differ too, so the findings do.

| | `3c7ca7c` | now |
| --- | --- | --- |
| a storm's ticket | 17.3, 16.4, 18.7 | 13.0, 12.9, 14.1 |
| its crowd round, at the median | 7.6, 7.4, 8.2 | 3.0, 3.1, 3.4 |
| the crowd round's p99 | 42, 35, 42 | 36, 36, 39 |
| first ticket on live lanes | 44, 47, 42 | 43, 39, 38 |
| to DuckDB, target 0.05 | 0.07 to 0.09 | 0.06 to 0.09: missed |
| first ticket from history | 82, 80, 74 | 71, 79, 66 |
| to DuckDB, target 0.05 | 0.13 to 0.16 | 0.12 to 0.14: missed |

An earlier three runs, made alternately, showed the first ticket on live lanes at 43 to 49 against 37 to 41. I took that for the cost of a snapshot that nobody shared, and it went once the first probes took none.
