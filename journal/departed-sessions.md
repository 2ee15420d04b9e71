# Memory with churn

## The problem

With 375,000 participants on three nodes, memory rose from 15.6 to 22.6 GiB in half an hour. People stay for 5 to 35 minutes, and a live lane kept everyone who had ever been in it.
It also wrote all of them again at each checkpoint.

`BenchmarkMemoryUnderChurn` runs one replica with 5,000 people present for 40 simulated minutes, which takes one real one. I compared heap profiles of minutes 5 and 35.

| design | commit | growth, MB | of which |
| --- | --- | --- | --- |
| everyone keeps their place | `69eb5c0` | 5.2 | state 2.8, roster 1.7, buffers' headers 0.4 |
| the departed are packed in memory, and the roster is held as it is stored | `6a0b93a` | 1.0 | roster 0.6, records 0.3 |
| **and a lane that nobody asks about sheds them** | `89d2712` | 0.2 | the simulator, but for about 0.1 |

My first profile also blamed late reports for a quarter of the growth. That was the benchmark: its allowance was 5 s, so every straggler was late.
I expected layouts, at over a kilobyte each, to be the largest share. They did not show.

## Who has departed

A session that has been silent for the lateness allowance, whether it ended or crashed. All that the watermark still needs of such sessions is whether any crashed without a `left_at`.
Its state is packed into some 30 bytes and appended to a stored list, so later checkpoints do not touch it. A report or a registration gives it a seat again, with its whole ledger.

Replicas may seal at different times, so departing must change no outcome. The one that it would have changed is whether a shard knows a session's layout, which is far larger than its record.
So every replica forgets a layout after the same silence, departed or not, and the edge sends it again.

## Packed, or shed

I meant to stop at packing. But the 105 bytes for each departure came to 9% of a node's heap in half an hour, and would go on for as long as a room lives.

A lean lane keeps 8 bytes for each: its slot's entry, and a hash of its id. A new id that matches no hash is surely new, and those present are all in memory,
so joining, reporting and `left_at` read no disk. Anything else reads the lane's two lists back, about a millisecond for a full lane, and a question keeps them for four checkpoints.

The price is a second state of a lane, and its lock in `Shard.readWhole`. Two seeded tests set a lane, and a replica, that holds everyone against one that sheds and restarts.

| not built | why |
| --- | --- |
| reading back for every registration | a room of a thousand has one each second, so it would never be lean |
| dropping runs of 64 slots once all in them have left | the longest stay keeps each run for 35 minutes |
| moving newcomers to a new lane, so that the old one empties | the host never leaves, and each ticket would ask more lanes |

## The rest of the growth

- A keynote's home lane kept, and rewrote at each join, the id of everyone in its further lanes. It now appends 8 bytes of a hash (`e06691f`).
- The window cache was bounded only in bytes, so it filled whatever the load. Entries now go after two minutes without a reader (`3a9beb2`).
- A flood of exports took a node to 809, 955 and 935 MiB by thirds. I suspected the parallel writers, but those nodes have one core.
  Each export held a whole block's reports. With 64 sessions at a time it is 417, 134 and 118 MiB (`6a162cb`).

## A real half hour

One run at `3a9beb2`, which packs but does not shed: `freezeframe bench --participants 20000 --keynote 3200 --pack 200 --edges 0 --tickets 300 --timelines 6 --duration 32m`.
It was not flat. One node's heap went from 92 MB at minute 4 to 186 MB at minute 32.

| share of the growth, by a sampled profile | MB | since then |
| --- | --- | --- |
| senders' series, cached without ageing | 38 | they age too (`c575936`) |
| cached windows and polls | 34 | the cache is a quarter of the size, and holds no decoded copies |
| lanes: rosters, records and recent reports | 7 | lean lanes |

So on a small node caches outweigh the departed tenfold, and the simulated run, which asks nothing, could not show that.
Ageing frees only what nobody reads, so tickets that range over a keynote's whole past still fill the window cache to its bound. I did not repeat the run after these changes.

## What is left

A lane that is asked about at least every two minutes stays whole, at about 105 bytes for each who has left and more for its index of names.
A keynote's home lane keeps some 20 bytes, by the size of a map's entry, for everyone who ever joined. Both end with the room.

## An hour of a keynote that is asked about

90,000 participants with a keynote of 60,000 and 5,000 tickets a minute, on one machine. From minute 10 to 60, the nodes' CPU had doubled and memory had risen by a third.
We had put that down to the ageing keynote's lanes and departed sessions. Heap profiles showed mostly caches, and that [all three copies filled theirs](rasters.md#all-three-copies-did-the-work).

A backfill of an hour is no stand-in for age. It makes blocks that each span many minutes, and their profile is another one.

With rasters and the wait for the usual copies (`27da619`†), one run on a quiet machine. From minute 10 to 30 the three nodes went from 1.72 to 2.07 cores by their profiles, and their live heaps from 1,307 to 1,809 MB:

| growth | MB | |
| --- | --- | --- |
| rasters | 160 | at their bound by then, 96 MB a node. Half of it was kept counts and groupings, which now hold less |
| cached windows | 81 | at their bound too |
| the catalog's own memory | 57 | |
| departed sessions: rosters, names and records | about 80 | this goes on growing. Their ledgers, a tenth of it, are no longer kept |
| recent reports | 52 | it depends on where the seals stand |

About a third of the added CPU is the lanes' answers. Half of the tickets are about any earlier time, so fewer of them share a page, and by the mix's stays a time's viewers come to be spread over some 14 lanes in place of 10.

| weighed | |
| --- | --- |
| Rasters only for pages that are asked about often | built (`3aa08ce`†) |
| Rasters that need no stored windows, so that an eviction costs no raster | built (`4cca9c0`†), after that run began |
| Caches small enough to be full by minute 10 | not tried. It would move the growth from memory to CPU, and the departed alone pass 5% |
| Shedding the departed of a lane that is asked about | not built: any ticket may name one of them, and each lists the first witnesses of its time by id |

So both targets are missed. What bounds the growth is the caches' 192 MB a node, and the room's end.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
