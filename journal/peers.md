# Against Flink, DuckDB and Parquet

## The problem

Three targets are ratios to other tools. A weak peer would meet them for us, so each job is the fastest that I could write, and must give our counts exactly.
`bench/peers/README.md` has the method. Unless marked, figures are from 32 cores that were busy with other work, and vary by about a fifth.

| ratio to the peer | first run (6bcb845) | at b4a78ef | target |
| --- | --- | --- | --- |
| reports a CPU-second, to Flink | 0.89 | 1.04 (1.06 and 1.01 million) | 2 or more: missed |
| CPU of a first ticket on live lanes, to DuckDB | 0.35 (217 ms) | 0.16 (100 and 619 ms) | 0.1: missed |
| the same from history | 1.37 (851 ms) | 0.52 (320 ms) | 0.1: missed |
| bytes, to sorted Parquet with zstd | 0.64 | 0.62 (4.90 and 7.94) | 0.67: met |
| the same at level 19, in groups of a million | 0.88 | 0.84 (5.80) | 0.67: missed |

Both columns use the final DuckDB query. Between them the default [lane](lane-size.md) also grew from 2,048 to 8,192, which is about 40 ms of the live ticket's gain.

## Tuning the peers

My first DuckDB query joined four symptoms with `or`, and took 1,250 to 1,420 ms. Against it a warm ticket met the target. As four scans with
filters that DuckDB pushes down, it takes 540 to 730 ms, and we miss. With a column that already says "hit" it takes 40% of that again, on a quarter of the room.
I left that out, as it moves the work to loading, but it is the fair peer for anyone who would keep such a column.

## What was slow

| finding | change | effect |
| --- | --- | --- |
| Half of a ticket from history was CBOR's reflection over rosters and sessions' states | varints by hand | 851 to 397 ms, and 5.08 to 4.90 bytes a report |
| For a timeline, each of 130 lanes built 88,000 cells of 40 bytes, and each merge walked them | answers stay encoded columns, and are added up once a node | below |
| Time watched was decoded once for each of a viewer's six streams | one column for all streams of a shape | below |
| The census scanned every block once for each step | one pass | a sixth of a timeline |
| The varint reader moved a slice, which is a write barrier for each number while the collector runs | it moves an index | a sixth of a warm timeline |
| A probe judged every sender of every hit viewer | untroubled senders share one fate | 5.3 to 4.1 ms a verdict on 16,000 viewers |
| Row decoding | inlined varints, and a two-byte case | 116 to 85 ns, and column coding 755 to 685 ns |

Timelines of a room of 60,000 that has been open for an hour, in ms as CPU / wall. All 12 nodes' work is in one process, with no network.
"Before" is from a quiet machine and leaves out writing the JSON. On a room of 6,000, the first grid change gave the same JSON byte for byte, and the later ones did on the full room.

| | before (6bcb845) | after, lanes of 2,048 | after, lanes of 8,192 |
| --- | --- | --- | --- |
| five minutes, live, first | 3,702 / 378 | 867 / 99 | 701 / 82 |
| the same again | 1,998 / 282 | 521 / 72 | 380 / 63 |
| an hour from history, first | 7,743 / 476 | 2,035 / 290 | 1,409 / 162 |
| the same again | 3,182 / 289 | 715 / 134 | 497 / 92 |

I had expected the hour to be the trouble. Five minutes cost two thirds as much, because the size of the answers mattered and not the history read.

A table in place of the bit-length instruction in column coding gained nothing (676 against 685 ns), and was dropped.

## What is left, and why

- **Engine.** It is now 1.9 to 2.6 times Flink, by the machine: see [applying a report](apply.md). What is left is spread evenly over the row's head, waiting for memory, and windows.
- **Ticket.** Now at about the target on live lanes, and still missed from history. [polls.md](polls.md) has the figures, and where the rest goes.
- **Bytes.** Met since, by [a coder that learns its odds](column-coding.md): 3.59 bytes, which is 0.62 of the tuned Parquet.
