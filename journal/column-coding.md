# Column coding

## The problem

History must take at most two thirds of sorted Parquet with zstd. Parquet has every advantage of scale: it sorts a whole
recording and shares its tables over a million rows. A block here is one lane for 30 s, often 60 reports, and one session must come out
of 8,000 in about 100 µs. Coding was also a fifth of a node's CPU at the peak.

## The first coder, and where its bits went

It coded each session alone, by rANS over 288 fixed tables. A column named its table and its prediction, and could lean on one guide: another viewer
whose seconds roughly lined up with its own. Commit `69eb5c0` has it. With windows and catalog it came to 0.84 of the best Parquet.

Counting bits by column, on 10,000 seats of the mix:

| bits a report | |
| --- | --- |
| plans: predictions, centres, tables, and the opening of each session | 9.0 |
| video packets | 4.2 |
| jitter | 5.1 |
| all other residuals | 10.3 |
| layouts and directory | 1.9 |
| in all | 30.4 |

The floor follows from the simulator's dice. A calm viewer of three senders draws about 4 bits of jitter, 1.5 of packets that slip into the next second,
1.2 of frames, 0.9 of timer lateness, 1.5 of round trip and uplink, and 1.5 of time exchanges: about 11, if video packets were free.
Rough links, faults and senders add an estimated 5 or 6. So a third of the bits said how to read the rest, and video packets, which all viewers share, were paid for again and again.

## The design now

- **Odds are learnt, not named.** A binary range coder learns along a page of about 16 sessions. Reading one decodes half a page on average.
- **A count is read off the line between two peers:** the earlier sessions of the page whose intervals on that track end just before and just after its own.
  The decoder knows their times, so naming them costs nothing.
- **Each class of column has one other prediction,** from a cause: a late timer shortens the next interval, the uplink is the tracks plus headers.
- **The first odds come from real browsers,** never from the simulator.

Each idea taken out in turn. On the captures, the odds were learnt from the other half of the rooms.

| bits a report | captures | mix |
| --- | --- | --- |
| first coder | 48.9 | 30.4 |
| **now** | **35.1** | **20.9** |
| without peers | 36.4 | 27.9 |
| the nearest peer only, with no line | 35.2 | 21.6 |
| the uplink not told from its tracks | 36.1 | 21.3 |
| without the timer | 35.1 | 21.1 |
| even odds at the start | 39.2 | 21.5 |
| first odds learnt from the mix | 39.2 | 19.6 |
| pages of 1, 8, 32 sessions | 39.2, 35.1, 35.1 | 33.2, 22.7, 19.8 |
| one page a block | 35.1 | 18.3 |

Odds learnt from the simulator would flatter the benchmark by 6%, and are worth nothing on real reports.
Peers save a quarter on the mix but 4% on the captures, whose rooms have six people. No capture of a large real room exists to confirm the larger figure.
Pages of 32 landed first. One session then took 200 µs, and a ticket's own reports more than twice as long as before, so 1.2 bits went back.

## Against Parquet

`go run ./bench/peers --only size`: every file of one replica, on five minutes of 10,000 seats. The coder was tuned on seed 1 only.

| bytes a report | ours | Parquet, zstd | at level 19, in groups of a million |
| --- | --- | --- | --- |
| first coder, seed 1 | 4.90 | 7.94 (0.62) | 5.80 (0.84) |
| now, seed 1 | 3.59 | 7.94 (0.45) | 5.80 (0.62) |
| now, seed 7 | 3.53 | 7.82 (0.45) | 5.79 (0.61) |

About 2.7 bytes are rows, 0.7 stored windows, and 0.2 rosters and the catalog. Windows took 0.9 at the fastest level of zstd; its default costs 7 ns a report more.

On the captures, the best Parquet takes 11.1 bytes a report and the blocks 4.4. Real browsers are noisier than the simulator, for both formats.

## Speed

I expected the new coder to be faster too, as it tries less. It was not (`1bc3dbb`): asking of every row whether it missed is 21 questions a report,
and each column was still passed over several times as 64-bit numbers. Three changes halved it (`1fd12b7`), for 0.2 bits:

- Rows are spread to a byte a value and transposed eight by eight. Most columns are then settled by a few operations on four words.
- A column that only slips by 1 codes its rows at once, as their rank among all sets of that size.
- A lane's sessions are coded as they are gathered, so rows come from memory once.

`BenchmarkBlocks` on an otherwise idle AMD EPYC VM, the range of three alternating runs. The benchmark now lays a session's rows side by side, which is part of the gain;
[a whole seal](sealing.md) is the fairer comparison.

| | first coder | now |
| --- | --- | --- |
| coding the mix, ns a report | 885 to 992 | 465 to 501 |
| coding a keynote's lane | 771 to 942 | 466 to 517 |
| coding the captures | 624 to 795 | 661 to 990 |
| decoding the mix | 406 to 441 | 421 to 459 |
| decoding a keynote's lane | 312 to 354 | 374 to 479 |
| one session of a keynote's lane, µs | 70 to 100, measured earlier | 113 to 130 |

So real browsers' small rooms code no faster than before: more of their columns miss by more than 1. Reading is a little slower.

What is left is flat: a fifth is the range coder, an eighth decoding heads, and nothing else is over 8%.
In the first coder, tables in place of the division and of the bit-length instruction gained nothing.
Since [only one replica codes](sealing.md), a nanosecond here costs a third of what it did.
