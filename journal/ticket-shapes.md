# Tickets on rooms that the benchmark left out

Each shape is a part of `go run ./bench/peers`, which hashes the findings. The figures are ms of CPU in single runs on a busy machine, and vary by a fifth.
"Before" is `af1fb73` for the gallery, and its parent for the rest.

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
