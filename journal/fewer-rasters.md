# Fewer rasters, made faster and outside the lock

## The problem

After [kept counts](kept-counts.md) the lanes' answers were still over half of the nodes' CPU in the real storm on 60,000, and making a raster held up `Apply`.
The aim was 3 ms a ticket for all of the lanes' work. **This entry does not reach it.** Random probes of one lane take half of what they did, but a small real storm's only an eighth less.

I logged every count and raster in a real cluster, on a busy machine:

```sh
freezeframe bench --storm --node-cores 10 --ramp 60s --warmup 15s --duration 160s --slice 10s --backfill 4m --seed 601 --check-reports 0 --profiles DIR
```

| ms of CPU for each of 10,656 tickets | |
| --- | --- |
| counts | 8.4 |
| making rasters | 4.5 |
| following reports and seals | 4.1 |
| lone scans | 1.0 |
| all of the lanes' answers, with the person's own reports | 29 |

The log showed what the replay in `bench/peers` does not. **The nodes made 3,311 rasters, of which 1,231 were distinct.** They did not fit the cache, and each that was dropped took its counts along.
Two in five were for probes of somebody who had lost a picture and no voice. Such a probe tells a sender's tracks apart, so each set of such senders had a raster of its own, up to three more for a page. Those took over twice as long to make.

## Options

| option | |
| --- | --- |
| Fixed bounds for a shared fault's probes | Not built. The cores of a lossy fault's probes differ in which seconds each viewer lost, and not only at their ends, so one probe for all would change verdicts |
| A bit set for each tick | Not built. By a count of instructions, a fault's count would take a fifth. Mending needs each row too, so every trail would be held twice, in a cache that was already too small |
| A raster that leaves out the tracks that a probe does not read | Built first, and replaced. It was quicker to make, but the rasters were as many |
| **Another column in the same raster, for only some kinds of a sender's tracks** | Chosen. It is filled when a probe first needs it. Only a probe on which two tracks were idle at different times still needs a raster of its own |

## The changes

| change | measured by | before | after |
| --- | --- | --- | --- |
| Marks are gathered on a **canvas**, with a cell for each sender and row. An open set is read in order, and not along each session's chain | `BenchmarkStormUpkeep`: three scans and a raster of the host's fault, from an open set | 58 ms | 23 ms |
| | the same from a block | 32 ms | 29 ms |
| A change names the oldest mark that it touched, and mending stops there | that benchmark's `follow`, with one count | 3.8 ms | 3.3 ms |
| The second pass of a count goes through a batch in several short loops | `BenchmarkStormLane`: a new count on the fault | 1.6 ms | 1.2 ms |
| | on a calm time | 0.89 ms | 0.63 ms |

These are single runs on a busy machine, where the same code varies by a third. Only the last two rows' pairs ran side by side.
Three small changes were not measured alone. A new block is compared with a raster through the canvas. Edits that would overflow their log are not copied. A session that only moved to another relay uses the common selectors.

The next table is of one lane of 8,000 viewers, with seed 77. It was asked 32 random probes a second for 90 s, a quarter of them new and a third on one kind of track. Both builds ran side by side, before the first of those small changes.

| ms of CPU a probe, with the upkeep | plain | `unsynced` | `gaps` | `steps` | `tabs` |
| --- | --- | --- | --- | --- | --- |
| before | 1.72 | 2.24 | 1.68 | 1.70 | 1.61 |
| after | 0.91 | 1.38 | 0.88 | 0.90 | 0.87 |

A small real storm gains far less, as its rasters always fitted the cache and counts are its largest part. These are single runs side by side, with other changes between the builds too. The earlier build refused 56 of the 2,428 tickets, and the later none.

```sh
freezeframe bench --storm --keynote 8000 --participants 8000 --pack 20 --tickets 2000 --ramp 25s --warmup 10s --duration 100s --slice 10s --backfill 2m --seed 13400001 --check-reports 0 --profiles DIR
```

| CPU-seconds of the nodes | before | after |
| --- | --- | --- |
| making rasters and their columns, and lone scans | 3.2 | 0.8 |
| following seals | 1.4 | 0.8 |
| following reports | 5.3 | 4.3 |
| counts | 9.9 | 10.5 |
| all probes and moments | 23.0 | 20.1 |
| the nodes' memory, GiB | 1.76 | 1.49 |

So **the benchmark's gain on a count did not show in a cluster**, and I did not find out why. A quarter of the counts' time there is for the few sessions that had several views, which are judged one by one.

**The gain at full size was not measured.** I repeated the first command twice. Both times other work left the nodes about 2 of their 10 cores or fewer, and most tickets were refused.

## Outside the lock

Under the lane's lock, a question only copies the unsealed intervals that overlap the page. The raster is then filled outside it, as blocks are read, and the question makes another pass.
Other questions on that page wait outside too. Reports that arrive meanwhile reach the raster as any news does.

Counts, lone scans and a new column are still made under the lock. Each takes one to a few milliseconds in a full lane.

## What it costs

A canvas takes 4.7 MB for three senders of a full lane, and 13 MB at most. There is one for each table that is being filled. A raster has 4 more bytes a session, and an open set's log of changes 8 more bytes a change.

## Wrong guesses

- **That fewer shifts would speed up a count.** One turn of a word replaced two shifts, and gained nothing. The long loops ran out of registers, and spent their instructions on the stack.
- **That mending waits for the table's memory.** Fetching 32 rows' trails ahead gained nothing, and was dropped.

## Tests

No answer changes. Scans and rasters are held to the plain answer as before, and a third of the storm test's probes are now on one kind of track.
I broke the new code in four ways. The tests caught one, and two now have tests of their own. The fourth loosened the bound on stray losses under slack, which would show only on ticks of a second or more.

## What is left

A fault's count still costs about 40 ns for each viewer and sender, and a probe that reaches the present is counted again at nearly every asking. Bit sets for a fault's few pages are the next step that I see.
Windows, coverage, grids and moments were about 4.5 ms a ticket together, and are unchanged.
