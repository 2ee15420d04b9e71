# Tickets on rooms that the benchmark left out

Each shape is a part of `go run ./bench/peers`. The figures are ms of CPU on a busy machine, and vary by a fifth.
The first four sections are the first attempt, in single runs: "before" is `af1fb73` for the gallery, and its parent for the rest. [The second attempt](#the-second-attempt) follows them.

## A gallery of 49

Everybody is a sender, so a ticket read everybody's reports: 96 received tracks each, decoded from history, sent, and unpacked. Of anybody but the complainant, the rules read
only what they sent, their round trips, and whether anything at all arrived. One received track can show the last, so lanes now give a **projection** with just that one.
`TestProjectionChangesNoVerdictInAGallery` fails if the rules come to read more.

I took that for the whole cost. With it gone, a ticket still took 127 ms, half of it in the rules: a relay's fault is 48 episodes, and each asked every sender the same things several times. They now remember the answers.

A block's columns are coded together, so a projection still cost decoding them all. I built three forms (`--only gallery`; half of the tickets hold a shared fault):

| | before | project on reading | and store the windows | **and store the projections** |
| --- | --- | --- | --- | --- |
| first ticket on 5 minutes | 533 | 412 | 112 | 59 |
| mean of 40 on 1 minute | 138 | 58 | 28 | 25 |
| mean of 40 on 5 minutes | 194 | 77 | 56 | 51 |
| first ticket on an hour | 7,992 | 3,080 | 2,089 | 962 |
| bytes a report | 35.1 | 35.1 | 44.7 | 47.9 |
| µs to simulate and save a report | | 21.6 | 23.5 | 23.8 |

The middle two are `appendSummary` with its first branch, or both, switched off. Nearly every ticket on a small room is its first, so I chose the last, at 36% more disk for galleries.
The summary starts with a byte that 1.0.0 takes for another version, so it needs no gate on the cluster's version.

An hour is answered in under a second. **Twice a webinar's 7 to 10 ms is missed**, by 2.5 to 3 times for five minutes. What is left is the complainant's own 36,000 samples, a third of it,
then the rules' 48 episodes and the collector. Skipping the streams that have no sign in any report would be next.

## A viewer who invents track ids

Every probe numbered every track in its windows, and sized its batches by them. Numbering only those near the episode would keep all answers, but a ruler of 30 s still holds 7,700 of them,
and each invented sender is an outcome that travels and is judged. So I changed an answer: a session with over 1,024 different tracks in a ruler's time is no witness. That depends on the reports alone, not on how they are split.

| `--only flood,routes` | calm | before | after |
| --- | --- | --- | --- |
| a viewer's ticket, room of 60,000 | 7 to 10 | 40 | 9.7 |
| a sender's ticket, room of 100, asked again | 7 | 230 | 58 |
| the timeline | 200 | 12,200 | 800 |
| the inventor's own ticket | 9 | 6,900 | 1,600 |

The last three came from timing every route, and had three quadratic loops. **A sender's ticket misses twice.** It reads a grid of every stream that anybody claims to have had of that sender, which is 38,000 series.
Grids are sums with no sessions in them, so the inventor cannot be left out. A cap in each lane would make answers depend on the split.

## An id that held 30 earlier keynotes

Its 250 lanes are all asked, as any could have a late report, or another session of the same person. A free-text ticket cost 258 against a new id's 9.

| change | ms |
| --- | --- |
| Search the names of those who were there since the day before, and all only if that settles nothing. An idle lane then builds no index | 65 |
| An idle lane sums up its holds and debts once, and no longer reads its stragglers for each watermark | 21 |

The first row also has a fix to the benchmark, in which half of the earlier viewers had never ended. I had expected names to be nearly everything, and the watermark was half.

The first changes a reading: a namesake of last week no longer makes a ticket ambiguous if the whole name fits somebody who was there today. With 1.8 million earlier viewers, most names would have one.

**"As a new id" is missed**: 21 against 8, and the first ticket takes 445 ms of CPU in 150 ms, to load the rosters. A lane costs about 12 µs a round just to be asked. To skip it, the home lane would have to know each lane's times and people.

## A keynote that ages

At minute 60 a room of 30,000 has 18 lanes, against 7 at minute 10, with the same number of viewers (`--only storm --viewers 30000 --storm-rate 40 --storm-age 60`).
A ticket went from 8.9 to 10.1 ms before these changes, and from 7.7 to 9.1 after, with the same findings. So **flat within 5% is missed**. The crowd round hardly grows.
The search of names does, from 0.6 to 1.4 ms, as everybody who was ever there may be meant. It was nearly all cache misses, and prefetching has since cut it to a third.
The rest is the fixed cost of a lane. Only reusing the slots of those who have left would remove that, and history names sessions by slot.

## The second attempt

All was tuned on seed 1. The table has seeds 11, 12 and 13, with `8c148cd` and the new code side by side, on 8 threads each. Every new digest equals that of `diagnose`.
The new code also has the changes made meanwhile to a storm's rounds and scans, which is why the webinar's ticket fell too.

| | before | after | target |
| --- | --- | --- | --- |
| gallery, five minutes, half aimed at a fault | 47, 33, 42 | 25, 20, 26 | twice a webinar's 6.8, 6.3, 6.3: **missed** |
| the same, one minute | 16, 16, 18 | 10, 8, 11 | twice 4.0, 4.3, 4.2: met once |
| the same, an hour | 753, 659, 738 | 411, 353, 425 | |
| the wide mix's own first tickets on galleries | 13, 17, 13 | 7.6, 9.7, 7.5 | |
| and on rooms of 10 to 49 | 6.2, 7.6, 5.4 | 4.2, 4.7, 4.0 | |
| that gallery's bytes a report | 58, 49, 61 | 48, 43, 48 | |
| a sender's first ticket in a room of 100, beside an inventor | 327, 399, 486 | 49, 56, 56 | twice the calm 40, 40, 41: met |
| the same, asked again | 75, 85, 89 | 4, 7, 8 | twice 3, 4, 5: met |
| free text on an id that held 30 keynotes | 18, 20, 17 | 10.2, 9.5, 10.6 | a new id's 7.3, 6.7, 7.4: **missed** |
| the first of those | 578, 602, 561 | 652, 566, 509 | a new id's 49 to 96: **missed** |
| a first ticket on the keynote, live | 43, 43, 35 | 34, 33, 37 | 0.05 of DuckDB's 525 to 546: 0.06 to 0.07, **missed** |
| the same from history | 74, 82, 79 | 67, 68, 71 | 0.12 to 0.13, **missed** |

The benchmark itself had two faults. With a gallery alone in the process, the heap was so small that the collector and the scavenger took a fifth of each ticket; a webinar now stays in memory beside it.
And it made a new query service for each ticket, so a keynote's senders were never remembered. Both columns have the mended benchmark.

### The gallery

A profile of 72 ms had no single cause: 24% in the rules, 29% in reading the complainant's samples, 11% in decoding them, and most of the rest in collecting 25 MB of garbage a ticket.

- **Calm samples are skipped** (`episode/calm.go`). I meant to skip streams with no sign, but a count showed that a relay's fault gives a sign to all 96, while 97% of all *samples* have none.
  So a viewing keeps the samples within ten of any that is not calm, and makes the others when they are asked for. Skipping whole reports would be simpler, but with 96 real streams some has a sign nearly every second.
  A stream that stays slower never gets a new baseline, so its calm samples are not healthy: that is detected, and then all are kept. `TestSkippingCalmSamplesChangesNothing` compares both ways.
- **Outcomes are summed once.** Every witness is a lost sender too, and so has outcomes of their own: 48 episodes each added up 48 outcomes of 48 senders, for several facts.
- **One session a page** would spare decoding a neighbour, as a gallery's pages hold two. It saved about 1.3 ms and cost 8.6 bytes a report, so it was dropped.

**What is left** is flat. Range-decoding the complainant's 250,000 values and the senders' projections is 24%, the rules' 48 episodes 12%, unpacking reports 10%, finding the calm samples 8%, the probe 7% and the wire 7%.
A webinar's complainant has a sixteenth of those values. Only not reading them would halve it again, and nothing stored says which are needed.

I took the wide mix's memory for a cost of tickets. It is not: on a node, all their caches held 5 MB of 249. Unsealed rows held 115, as a gallery's row has about 500 bytes,
and parsed layouts 55, as each member of a gallery has a layout of their own, of 11 KB. The collector doubles both. That is not mended.

The 36% more disk was mostly three blocks in 120. A relay's failure takes a gallery's windows past 64 KiB, and history stores such summaries plain, for the keynote's sake.
They are now compressed in a small lane, which leaves 22% on seed 1. In the mix as a whole such blocks are rare, and nothing changes.

Making the summary was 7% of a node at the wide mix's peak. A plain row is now projected by copying a few bytes, and a layout's streams are numbered by their order.
That took it from 0.63 to 0.40 of the time to code the rows.

### Invented ids

A grid has no sessions, so the inventor cannot be left out of it. Three ways to bound it that depend on the reports alone:

| design | why or why not |
| --- | --- |
| count only a report's first 16 tracks of each sender | an inventor who names more senders still gets 4,800 series each |
| keep the streams that some one session watched the longest | exact and general, but it takes two more rounds and whole windows |
| **send the sender's own ids, and drop all others if they are over 256** | one round. A lane that has too many sends 257, so every split gives the same outcome. A node of 1.0.0 sends all, with the same outcome too |

Only the last was built. If no viewer has the sender's ids, as behind a relay that renames tracks, the ticket asks again for all. The price is that where some viewers give the sender's ids and
hundreds give their own, only the former show where to look; the probe still counts them all.

The first ticket was dear for another reason: a small lane rebuilt its windows from 77,000 tracks. A block with 2,048 tracks in its layouts now stores them.

**A timeline of such a room still takes 0.8 to 1.1 s.** It has no sender to go by. I found no cut by watched time that spares a real room of a thousand cameras.

### The reused id

| change | seeds 2, 3 and 4 |
| --- | --- |
| lanes are answered in turn, and an ambiguous name skips the search for earlier stays | 13.7, 12.4, 12.0 |
| and probes leave out the lanes that the first round found idle | 12.2, 11.2, 10.5 |

The second also keeps a probe off most nodes of a large cluster. Rounds that read people must still ask every lane, since an earlier session with no reports can change a verdict.

**The bottleneck** is those two rounds, at about 6 µs for each of 240 lanes, and for the first ticket the loading of their rosters. A stored filter of each finished lane's participants would spare the loading.
I did not build it: a lane is not finished while one session has no `left_at`, and an audience that comes back each week is in nearly every lane's filter.

### The cold keynote

A first ticket sorted each lane's sessions to list a hundred, and built a table to look up four people. It now selects the first 256 and searches the roster, until a lane has been asked a few times.
Coverage takes whole blocks' counts from the catalog. Together that is about a tenth.

**The bottleneck** is that a verdict names every witness in its digest, so it touches each of 70,000 sessions several times. From history, a profile before that change had 22% in loading the lanes,
17% in the scan, 13% in reading blocks, 10% in coverage, and a quarter in the runtime. The loading and the scan alone are more than the target's 27 ms.

### Shapes that nobody tuned for

`--only routes` now has five quirks, and `diagnose` was timed on six more shapes, each at two sizes four times apart.

| found | before | now |
| --- | --- | --- |
| all 2,000 viewers are the participant `guest` | their ticket read the room: 2.3 s, with no bound. Samples read it for other people's questions too | 413 in 5 ms at 8,000, which names the cause. A sample reads only its own sessions: a moment takes 49 ms at 8,000, against 473 at 2,000 |
| each viewer has track ids of their own | a timeline took 2 s at 2,000 viewers, with no bound on its memory | the same at 2,000; past ten million cells, 413 |
| `witnesses.csv` | one pass over each lane for each relay, so it grew as the square of the room | one pass. At 30,000 viewers it is still about 0.25 s, which is mostly the list itself |
| the inventor's own ticket | 256 episodes each looked at 77,000 streams | 0.3 to 0.5 s, where it took up to 2 |

These were left, as they grow only with their input. A timeline of 100 viewers takes 0.2 s, since it counts them one by one. An export takes 1.3 µs a report.
A ticket that asks other rooms takes 16 µs in `diagnose` for each room on the relay. A host who sends 100 new tracks a second has a ticket on an hour take 3 s.
A viewer or a host who rejoins 1,800 times, a fault every 12 s for an hour, and 800 people who each see 24 others showed nothing, for tickets or for incidents. The people search and `ask` on a sheet were not timed again.
