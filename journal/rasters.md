# Probes that nobody shares

Groupings, and the count of every member for each probe, have given way to [totals by story](totals-by-story.md).

[Polls](polls.md) let a storm's tickets share a count if they asked the very same probe. This is what replaced them.

## The problem

In a real storm on 60,000 viewers, new scans were 5 of a ticket's 14 ms. On 250,000 they were 28 of 50, and the rest of the crowd's round, which grows with lanes times relays, another 10.
They came from stragglers, whose episodes are their own, and from every ticket on a fault that was still going on.

I logged 473 scans of a full lane. A quiet one took 340 µs, though only 350 sessions needed judging: the rest went on reading 15,000 records to find that out.
One that overlapped a room-wide fault took 930 µs, for 45,000 to 66,000 marks. In 130 of those 179 the fault lay in the probe's core, so every session had to be classified.

## Options

| option | |
| --- | --- |
| Judge a sample of a large room, chosen by hash | not built. It alone makes the cost independent of the room, but the counts in a verdict would be estimates |
| Bit-sliced columns, 64 sessions a word | not built. A word then needs a loop over 50 ticks, where a session's ticks are one word now, so by a count of operations it gains nothing |
| Snapshots of the open set, more often | not built. Each would drop all that was worked out from the one before |
| **A raster of each stretch of time, which follows the lane** | chosen (`e353b3b`†) |
| **and groups of its stories** | chosen (`e61457a`†) |

## How it works

A **page** is 128 ticks of one length, and one begins every 64, so any ruler lies within one. A lane's **raster** of a page has each distinct **story** once:
when a session reported, and when each track had each sign. A session is two numbers, its story and its view. Nothing in a raster depends on a probe.

A story is a union, and sets only grow. So an open set logs which sessions it has heard of and from when, and the raster adds the news to their stories,
but only once a probe's ruler touches it. Counts that were asked twice are kept, and each change of a story is counted out and in again.

A raster is never told of a seal, an erasure or a restart. Its key has the lane's roster, which is replaced whenever a slot changes its meaning, and each probe
compares its list of blocks and open sets with the lane's. If they differ it is made again, which happens twice for each seal near the present.

A lone probe still reads the sets, as does `diagnose`. Both ways use one judge, and a seeded test compares their answers while reports arrive in any order.
It caught all five omissions that I tried. A storm of 1,800 tickets gives the same digests with rasters and without.

## The first version gained little

Quiet scans fell to a sixth, but those of a lossy fault only by half: 8,192 viewers had 5,300 to 6,300 stories, as the earlier journal had found. I changed
runs of ticks to masks and removed a store-forwarding stall, and the profile was then flat, at about 60 ns a story.

**My wrong guess** was that those stories differ in ways that matter. A viewer is judged on the traces of all a sender's tracks together, and loss that misses
the audio in one second takes the video. Joined, the same lanes had 205 and 264 distinct stories. A **grouping** remembers which stories are alike
for one choice of lost streams, and a probe judges one of each group. It depends on when the sender was idle, which a probe knows only on its own ruler,
so a grouping takes over what earlier ones were told. On 250,000 viewers that took the counts from 49 to 18 s of a storm's CPU.

## What else the profiles showed

| cost | change |
| --- | --- |
| Each probe mapped every set's 170 relays and shapes, and sorted its outcomes | the raster keeps that legend |
| 57 KB of fresh memory for each lane's outcomes cost more than the counting | merged answers are reused |
| A ticket on an outage went through all marks to list 12 sufferers on one relay | they are looked up one by one |
| A new rule read one relay's seconds, and got all 170: 60 ms on a third of the tickets | a grid can name a relay |
| A call took three goroutines at the asker, and one for each lane and block | a quick call takes one. Lanes and blocks are read in turn for 1 and 2 ms, and only then in parallel |

## All three copies did the work

Tickets are meant to go to each shard's usual copy. But a read went on at the first majority, and a copy that had not answered by then was passed over. Some node is always last.
I found it because a small keynote's rasters took three times the memory that I had worked out. A read now waits up to 3 ms more for the usual copies.

## Which pages get one

A raster costs about three scans. So a page gets one at its fourth query within 8 s, and loses it after 20 s without one.
At first a pass that only found its blocks missing counted too, and the second ticket on a keynote paid for rasters: 45 ms where it had taken 14.

## Results

`go run ./bench/peers --only storm`, with `8c148cd` and the code of `4cca9c0`† side by side on a machine with three runnable threads for each core. Seeds 2, 3 and 4, which I had not tuned on, in ms of CPU a ticket.
The later code also asks fewer probes, and one more grid, so its findings differ. Each storm begins with empty caches.

| | before | after |
| --- | --- | --- |
| 250,000 viewers (`--viewers 250000 --storm-age 3 --storm-rate 100`) | 52.8, 54.5, 60.3 | 20.9, 21.5, 22.7 |
| of that, the crowd's round | 41.3, 42.6, 48.5 | 11.4, 11.7, 13.0 |
| that round's p99 | 242, 275, 306 | 72, 78, 108 |
| 60,000 viewers (`--storm-age 4 --storm-rate 67`) | 13.5, 11.0, 14.9 | 9.2, 8.3, 9.8 |
| of that, the crowd's round | 7.9, 6.0, 8.5 | 3.5, 2.8, 3.5 |

In a real cluster of three nodes, with a keynote of 30,000 and 5,000 tickets a minute, one run of each side by side, tickets took 6.1 and 4.2 ms of CPU by the profiles, and their p99 was 36 and 31 ms.

The aim was a quarter of the cost. The crowd's round on 250,000 nearly reaches that, and the whole ticket does not. No part of what is left is over a quarter:

| of a ticket on 250,000 | share |
| --- | --- |
| new counts: in each lane about 550 groups, most of them stragglers and people who joined or left, and an addition for each session | 24% |
| writing, sending and merging 510 outcomes for each probe | 13% |
| coverage | 8% |
| decoding the complainant's reports, with those of the others on their page | 7% |
| making rasters, and the scans before them | 6% |
| finding a typed name | 6% |
| the rules | 6% |

About 5 ms do not depend on the room at all, which is why 60,000 viewers gain little.

## The tail is no longer the tickets' own

I took execution traces of one node on virtual machines, and timed each wait of a ticket's goroutines.

- **The peak on 3 nodes**, 5 s. Tickets were under a tenth of the node's CPU. The slowest calls, and waits of 25 to 50 ms for a copy to apply, nearly all lay in one mark phase of the collector, which lasted 500 ms.
- **6 million on 12 nodes**, 3 s. No ticket is refused now, and answering took 17% of a node's CPU. A call took 5 ms at the median and 35 at p99, and a round waits for the slowest of twelve: 17 and 54 ms.
  Even the read index, which is no work, took 7. A ticket has three or four such steps, and one that names several people or blames a relay up to nine.

Sending the first question together with the read index would save one step. I did not build it: at 450 entries a second, some shard's copy would nearly always turn out to be an entry short, and be asked again.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
