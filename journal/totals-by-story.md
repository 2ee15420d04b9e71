# What a lane does for a ticket on a million viewers

Shared stories have given way to [a table by sender, and kept counts](kept-counts.md).

The aim was a ticket that costs at most twice as much on a million viewers as on 8,000, with every witness counted. That leaves about 15 µs for all of a ticket's questions to each of 123 lanes.
**This entry does not reach it.** A lane's probes and grids take about 40 µs a ticket for each 8,192 sessions, or 5 ms on a million, on a machine that is saturated. The largest part grows with the stragglers, who are 2% of any room. No digest changed.

Unless it says otherwise, each figure is one run on 32 busy virtual cores, where the same loop takes up to twice as long from one minute to the next. Pairs ran side by side.

## What tickets ask

I logged every question of 15,000 tickets on 60,000 viewers (`bench/peers --only storm --storm-age 3 --storm-rate 500`, at `52f7eee3`).

| question | how many | distinct | about which time |
| --- | --- | --- | --- |
| a probe of a shared fault | 9,235 | 213, on 4 pages | a fifth reach the present |
| a probe of one viewer's or one relay's trouble | 4,913 | 1,853, on 20 pages | 20 s ago or more, as stragglers are late |
| a grid of one relay | 4,845 | nearly all | mostly from the viewer's last report on |
| a grid of all relays | 35 | | a host's ticket, or a timeline |

The earlier [account](ticket-cpu.md) was of a room on 43 relays. A million viewers are on 670, and each lane has all of them, with 12 sessions on each.
A lane's answer to a probe was then 2,000 outcomes of 112 bytes, named, sorted and merged by their strings. With `--storm-relays 670` a probe's round took 0.5 to 0.9 ms a lane, of which judging was a small part.

## The roofline

A probe that nobody has asked before must classify each session whose reports differ from the usual in its time. A class is no sum over time: it compares counts of ticks with thresholds that the probe sets. So prefix sums cannot give it.
A lane has 165 stragglers with three senders each. That is 500 classifications of about 150 instructions, and 43 KB from memory: about 8 µs at best. A fifth of the tickets are stragglers' own, with two or three probes each.
So no exact design costs a million less than about 0.5 ms a ticket in scalar code. A probe that has been asked before need cost nothing but finding it.

## Options

| option | |
| --- | --- |
| Prefix sums of counts and hashes over time, with lists for the troubled | not built. They serve only those with no sign, and totals by story do that too, with no second structure |
| One raster for all of a node's lanes | not built. It saves a lane's fixed cost, which is most of a repeated probe, and none of the stragglers'. But each lane is read under its own lock, together with the count of late reports that says whether a verdict is final. Larger lanes save the same with no new code |
| Vector instructions | not built. They need assembly, and so a second copy of the judge |
| **Totals by story, and counts that stay numbers** | chosen (`890f30ba`) |

## How a probe works now

- Each **story** of a raster has the number of its members, and the sums of their hashes as spared and as affected. A probe judges each story once and reads no session's hash. A page of such a lane has 410 stories on average.
- A story joins the signs of loss on a sender's tracks when it is made, which replaces the groupings. A probe that treats one sender's tracks differently, as when speech has pauses, gets a second raster that keeps those apart. In a lossy fault that one has thousands of stories again.
- Counts by relay are kept for the whole lane. A probe lists the sessions whose **fate** is not the commonest, and the rest are what those leave. One pass over two bytes a session finds them.
- A node sorts its lanes' lists by relay and sends them as a **sheet**. Only the asker makes outcomes of them.
- A count is kept from its first use, and mended by up to 64 later changes.

## Grids

A grid went twice through every session's intervals, to find those who overlap or flood. A **vetting** now does that once for each seal, and then looks only at sessions whose reports did more than prolong their last interval.
For one relay, a lane only points out its few tallies, by an index.

A grid of all relays took 6.7 ms a lane for one sender's four minutes, and 15 ms for all senders: **0.8 s and 1.9 s on a million.** Each node now keeps **totals** by second, and knows exactly which immutable counts are in them.
An open set gives its tallies in immutable instalments. A lane's answer only lists its counts, and the totals are made to hold just those before they are read. So a seal, an erasure or a slow answer needs no handling.
With nothing new to add, 40 lanes' grid takes 9 ms for one sender and 38 ms for all, the series included. What is new costs more than that: with a timeline each second and a host's ticket about as often, these grids still took 1.0 core of the three nodes.
By that I estimate a host's ticket on a million at 0.3 s of CPU in the lanes. I did not time one alone.

Counting who may still be gathering reports had also been such a grid, on one ticket in six during a fault. It is now a probe, the **roll call** (`1b232b13`). It counts as present whoever reported at some time in the span, where the grid took the fullest second, so it is a little more cautious under churn.

## What each change gained

`go test ./internal/lane/window -bench .`, on a lane of 3,000 sessions and 8 relays, at `52f7eee3` and `59f74fdf`:

| µs | before | after |
| --- | --- | --- |
| the same probe again | 10.4 | 2.3 |
| a new probe of a shared fault | 146 | 70 |
| a new probe of private trouble | 128 | 34 |
| a probe with no raster, shared and private | 769, 209 | **1,135, 288** |

The last row is a loss. A lone probe now makes a story of each troubled session, so that there is only one judge. It also slows `diagnose`.

| change | before | after |
| --- | --- | --- |
| totals by story and counts in numbers (`890f30ba`): a round of probes on 6 lanes and 670 relays, median | 3.2 ms | 1.5 ms |
| findings kept with a count, chains by relay, and shared lists of witnesses: a repeated probe on 40 such lanes, for each | 20 µs | 13 µs |
| a table in place of the classifier's branches, and fetching stories ahead: a new probe on the same | 109 to 114 µs | 95 to 128 µs, so no sure gain |
| fetching ahead what a stretch's reports change (`c6800b8a`): keeping windows current, for each report | 0.50 µs | 0.27 µs |
| remembering what each sender is to an episode: a gallery's ticket on five minutes | 59 ms | 54 ms |

These are seconds of CPU in 10 s of three nodes' profiles, in `bench --participants 1050000 --keynote 1000000 --pack 100 --edges 8 --ramp 60s --tickets 100000`. The runs differ in more than this code, and both were overloaded.

| | `d2bee356`, no timelines | `c6800b8a`, timelines, lanes of 16,384 |
| --- | --- | --- |
| tickets served a second | 640 | 920 |
| new counts | 6.8 | 10.4 |
| probes with no raster | 9.1 | 1.4 |
| making rasters, and bringing them up to date | 7.2 | 8.1 |
| listing and merging the first hundred witnesses | 10.2 | 3.3 |
| sheets, and outcomes from them | 8.0 | 9.4 |
| grids of one relay | 4.4 | 3.4 |
| vetting | 3.4 | 1.6 |
| adding to the totals | 9.0 | 1.8 |
| windows of unsealed reports, on all copies | 13.8 | 6.2 |

A storm of 2,100 tickets on 12,000 viewers in lanes of 4,000 gives the same hashes with all of this and with plain scans, for each of seeds 2 to 5.

## Wrong guesses

- **One total for a node.** Under load a node is asked for changing sets of its shards, and I take that to be why the total kept being made again: it cost more than having none. It now has a layer for each shard (`2e861b7a`).
- **Writing each report to a second tally**, for the next instalment, doubled that work on the write path. A page now remembers how much of it has been told.
- **The first hundred witnesses** seemed free once a lane knows the last on the list so far. They were the dearest part of a repeated probe, as each partial sum fills a list of its own.
- **Adding up votes on each node.** A sheet of counters took 100 µs to read, which 24 nodes would have made 2.4 ms a probe. It now holds fates (`8217ad44`).
- **Taking a healthy run whole** was the plan for keeping windows current. The rows were cheap: the time went on a chain of dependent loads for each run, which fetching ahead overlaps.
- **A column by relay for each of several common fates**, and not only the commonest, seemed sure to pay during a fault. Built and dropped: a storm on 50,000 viewers took 6.72 ms a ticket without it and 6.71 with it.
- **The cache of 192 MiB** could not hold a third of such a room: a lane's blocks and rasters for five minutes take about 14 MB. It is now a twelfth of a node's memory.

## A second pass over new probes

A new probe took **6 to 9% less** after it, and a whole ticket no less that I could measure. So the [ratio of 7.5](storm-on-a-million.md#the-ratio) stands, though I did not run the million again.

In the last run above, lanes' answers took 48 of 179 CPU-seconds. New counts were 10.4 of those: 6.6 to judge stories, and 3.0 to find the relays of those with an unusual fate. Going through the complainant's relay took 2.1, and new rasters 4.6.
In a storm on 48,000 viewers and 670 relays, the average new count met 665 stories. Of them 544 had a sign on the ruler, and 376 of those had reported throughout. It listed 799 sessions of 327 stories.

The figures are µs of CPU for a lane, as means of three runs of `go test ./internal/lane/window -bench 'Million|Ticket'`. `Million` asks 62 rasters of 16,384 sessions in turn.
In alternating runs one binary took from 98 to 152 µs, which hid any gain. So the three ran at once on one core, with the benchmarks patched to read the process's CPU time.

| | before | a list for each relay in place of a chain, and slots picked 64 at a time | and one **sight** for all who reported throughout |
| --- | --- | --- | --- |
| a new probe of private trouble | 148 | 137 | 135 |
| a new probe of a shared fault | 520 | 514 | 488 |
| the same probe again | 7.6 | 7.1 | 7.2, so no sure gain |
| no raster, shared and private, on 3,000 sessions | 1,164, 320 | | 1,122, 320 |

A sight is the part of a class that follows from when a session watched: its threshold, and whether its reports vouch for the episode.

In three pairs of `bench/peers --only storm --viewers 48000 --storm-relays 670 --storm-rate 1000 --storm-beside 0`, answers from rasters took 0.67 s of the profile before and 0.55 s after.
A ticket took 6.03 and 6.01 ms, as four lanes are a small part of it. The hashes were equal, and so were the answers to 60,000 random probes.

I had expected more of the judge. Its profile is flat, and its dearest line has about a twentieth of it.

| not done | why not |
| --- | --- |
| joining a sender's tracks in a probe with no raster | A trial that always joined them took 1,064 and 313 µs, which is 5% and 2% less. The scan is also what the tests hold joined rasters to. Over two fifths of such a probe is loading intervals |
| an index of the sessions with waiting reports | `Lane.WaitingWindows` goes through every seat while any report waits, but it has no sample in that run's profile |
| keeping a raster over a seal | It would save at most those 4.6 s, and I estimate half. The shard would have to tell which open set became which block, and a mistake there gives wrong answers |

Next I would take two costs outside the probes: reading sessions' reports from blocks (11.7 s of that run), and adding up and encoding grids (7.3 s). Then I would keep rasters over seals, and lay their members out by relay, so that a count needs no second look and no sort.
All of these together would not bring the ratio to 2.

## What is left

A raster is still made again after each seal near its time. Lanes of over 16,384 sessions get none.

A gallery's ticket still costs about five times a webinar's. Windows are a twentieth of it. Its viewer has 96 tracks where a webinar's has 6, and the profile is flat: the rules on 48 episodes, measuring those tracks, and decoding the reports take about a quarter each.
