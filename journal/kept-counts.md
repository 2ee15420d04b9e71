# Probes in a room whose viewers all differ

## The problem

In [the real storm](real-storm.md), probes took [over 40% of the nodes' CPU](where-the-time-goes.md). Rasters held [each distinct story once](totals-by-story.md), and viewers who lose a packet now and then share no stories.
The aim was 2 ms a ticket for all of the lanes' work in a room of 60,000. **This entry does not reach it.** Probes take between a quarter and two fifths of what they did, and by the last table the lanes' work is still about 9 to 13 ms.

## What tickets ask

`go run ./bench/peers --only real-storm --viewers 15000 --storm-age 5` plays a quarter of that room, and asks it all of the room's tickets. I recorded its log and its questions for seeds 101 and 102, and replayed them for each change.
Its callers make three calls a ticket, and none of them uses `wait`. The quarter has 22,000 sessions by the end, in two lanes.

| of one lane's probes | seed 101 | seed 102 |
| --- | --- | --- |
| tickets | 13,035 | 16,388 |
| probes | 122,275 | 89,904 |
| distinct ones, leaving out who asks | 5,733 | 5,988 |
| of those, asked only once | 2,618 | 2,802 |
| of those, first asked within 12 s of their ruler's end | 2,338 | 2,780 |
| probes that treat one sender's tracks differently | 1,458 | 1,922 |
| pages | 52 | 54 |

So nineteen probes in twenty have been asked before. A fault's tickets differ in their bounds, but only in a few hundred ways. The old design lost nearly all of that:

- A raster kept 64 counts, and only four that had been asked once.
- A count could be mended by 64 edits, at any time of the page. The reports on the present made thousands a second.
- Each seal ended every raster, since each block holds some straggler's reports on minutes ago.
- Each probe loaded all who had a waiting report from the sets again. A repeated probe took 190 µs in `BenchmarkStormLane`, where it now takes 20.

## Options

| option | |
| --- | --- |
| Give a shared fault one probe with fixed bounds | not built. It changes verdicts, and so belongs to the rules. It is the only way that I see to a further factor of three |
| Prefix sums for the untroubled | not built. Three viewers in ten lose packets all the time, and they are the cost |
| A bit set for each tick, with 64 sessions a word | not built. By a count of instructions a count would take a third to a fifth. But thresholds differ by session, so it needs a second copy of the judge in bit-sliced arithmetic, and counts are under half of what is left |
| An immutable table, with an overlay of changed sessions | not built. A page of the present changes in every row each second |
| **A table by sender that is changed in place, and many counts that are mended** | chosen (`77aca13b`) |

## How it works

A **table** has a row for each session, with its view and when it reported. For each sender it has a column of the trails of those who had a sign. All of it is unions of ticks, so a report is simply added to its row, and may be added twice.
A lone probe makes a table of its ruler, and a raster is a table of a page. Both are counted by the same code.

A count first takes everybody as if they had had no sign, and then corrects the votes of those in each column. Stray losses take a loop with no branch.

A raster keeps about 400 counts. Before a row changes, its old story goes to one of 16 logs, by the first tick that changes. A count is mended from the logs of its own ticks, so the present does not push the past out.

At a seal the raster looks through the new block for what its rows lack. That is safe only if the set that has gone took nothing back. A stretch's set says that it lasts. For any other, the raster tells those sessions again from all sets.
It holds on to the block until those rows are mended. It [once let go of a block that had no stored windows](bugs/raster-forgets-small-block.md).
The few waiting reports that may still move are in the rows too, and each probe compares their list with the last.

The first question on a cold copy needed about 100 ms to make the stretch's windows, and Apply waited. That now goes in slices of 8,192 reports, and Apply gets the lane between them.

## What each change gained

These are ms of CPU a ticket for the quarter's probes. Each is one replay, on a machine with one to four runnable threads for each core, where the same code varies by a quarter.

| | seed 101 | seed 102 | rasters made, and counts, with seed 101 |
| --- | --- | --- | --- |
| before (`9a6f1d79`) | 8.6 | 5.1, 3.9 | |
| tables, and many counts (`77aca13b`) | 7.7 | | |
| a raster for a ruler whose ticks are not whole (`ca57030a`) | 4.3 | 2.9 | 1,175 and 32,600 |
| outliving seals, columns in order, and the loop for stray losses (`fad08778`) | 3.0 | 1.9 | 502 and 19,900 |
| smaller counts, and fetching news ahead (`774cba9f`) | 2.6 | 1.9 | 502 and 19,200 |
| filling 64 rows at a time, grades only where there are any, and a life of 60 s (`de5d5030`) | 2.2 | 1.5 | 422 and 19,000 |

The first row's 3.9 ran beside the last row. Writing the answers went from 1.0 and 0.5 ms to 0.4 and 0.2, as counts are now added up by relay.
All 240,000 answers of seed 102 were the same before and after, and so were those to the probes and grids of seed 101.

| the rest of the quarter's work, ms a ticket | seed 101 | seed 102 |
| --- | --- | --- |
| coverage and debts | 0.33 | 0.25 |
| grids | 0.14 | 0.09 |
| moments | 0.06 | 0.05 |
| writing all answers | 0.51 | 0.31 |
| **with the probes** | **3.2** | **2.2** |

Those first three were too small to repay a new design.

## Wrong guesses

- **That judging was the cost.** I designed the three passes to be several times quicker than judging stories. In `BenchmarkStormLane` a new count takes what it did: 1.3 ms on the host's fault, and 0.6 ms on a calm time.
  I had allowed 8 ns for a classification, and it takes about 60 on a shared core. The gain is all from counting less often. What the table gives is upkeep simple enough to outlive a seal.
- **That a seal costs little.** I allowed 60 µs a ticket for making rasters again. It was their counts that mattered.
- **That scans were of lone probes.** Nearly all their time went on the survey's probes of 90 s, whose rulers the ticket's own span had cut. They have whole ticks now, in rules 7.
- **That a table can be filled in any order.** One bucket after another, a fault's page missed the cache on every mark, and took twice as long as it does 64 rows at a time.
- **That one copy of a lane is asked.** In a real cluster under load, all three made the same rasters, so the replay understates it. See [the ticket's path](ticket-path.md).

## What it costs

| | before | after |
| --- | --- | --- |
| the replay's largest heap, seed 102 | 370 MB | 644 MB, as counts and rasters live longer. The cache's limit is unchanged |
| a ticket of the standard mix (`--only storm --viewers 30000 --storm-rate 100 --storm-seconds 30 --seed 5`), with equal hashes | 5.0 ms | 5.2 ms |
| a gallery's ticket on five minutes (`--only gallery --tickets 30`), with equal hashes | 72 ms | 73 ms |
| a new count where viewers are alike, on 670 relays (`BenchmarkMillion`), shared and private | 0.37, 0.09 ms | 1.4, 0.55 ms |
| a lone probe of a shared fault, on 3,000 like viewers and on a storm's lane | 1.0, 6 ms | 1.4, 8 to 12 ms |

A lane that nobody asks about pays nothing.

## Tests

Scans and rasters are held to a plain answer that judges each session alone, on random lanes and on the storm's own viewers with their twists.
I broke the upkeep in nine ways. The tests missed three: two now have tests of their own, and the third line did nothing and is gone.

## What is left

[A later entry](fewer-rasters.md) goes on from here.

Making a raster still holds the lane's lock, for about 10 ms, and the longest question of a replay took 80 ms.
A third of the counts are of probes that reach the present, where every row changes between two askings. A third of the probes' time is now upkeep, which does not grow with the tickets.
