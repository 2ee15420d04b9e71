# What the nodes do at the peak beside applying and answering

## The problem

In [the storm among 1.5 million](many-machines-6.md) the three nodes have 15 cores. This entry is about the four of them that neither apply reports nor answer a room's questions.
The aim was a factor on each part. **Only the weighing of a control got one.** A crowded shard's seals cost 15 to 25% less and no longer come in bursts, and its nodes take 15 to 37% more memory.

| cores, at `ab956fd8` | calm | while the host flaps | the limit, and how it was counted |
| --- | --- | --- | --- |
| seals | 1.9 | 1.3 to 2.1 | 0.9: the leader's coding alone, at the 610 ns a report that it takes with warm caches |
| votes, totals, controls and the monitor's pulse | 0.3 | 1.2 | about 0.1, by an estimate: each gathering reads some 100,000 pages of 400 bytes once, at 100 ns each, and there are a few a second |
| the collector | 0.3 | 0.7 | not worked out. A cycle marks 5.5 million objects in 1.5 s, every 10 s or less |
| searches for cohorts | 0.1 | 0.3 | not worked out |

All other times here are from a machine of 32 cores at a load of 50 to 190, where only runs that alternated or ran side by side compare.

## Seals

### The coder has no factor left

I coded the same stretches 25 times, and took each lane's least time. That repeats within 1% on a busy machine, where `BenchmarkApplyAndSeal` varied by 25%.

| ns a report, with the same bytes | |
| --- | --- |
| as it is | 610 to 618 |
| with a profile for the compiler | 604 |
| with no bounds checks at all | 585 |

No function has over 8% by itself, [as before](cost-of-a-seal.md). So I left the coder and the bytes alone.

### A crowded shard seals every other period

Much of a seal goes by the session: its state, on all three copies, the compactions that follow, and the opening of each column. Two storms among 200,000 ran side by side, once, and one had `--seal-every 60s`.

| CPU-seconds of the nodes | 30 s | 60 s |
| --- | --- | --- |
| coding rows and windows | 32.9 | 28.3 |
| the cut, state and catalog | 10.4 | 6.8 |
| compactions | 5.6 | 1.9 |
| the collector | 18.7 | 15.5 |
| searches for cohorts | 4.2 | 5.0 |
| all that the nodes did | 298 | 281 |
| bytes a report in history | 5.0 | 4.7 |
| the nodes' memory after 150 s, GB | 3.3 | 3.8 |
| the log on disk at the end, MB | 354 | 702 |

A longer default would have cost every small cluster a longer replay for nothing. So a shard with 60,000 sessions or more skips every other period, within the bounds that [skipping](tickets-at-the-peak.md) already had.
Odd and even shards take turns, since all would otherwise seal in the same 30 s. Only the leader decides, so no command or stored form changed.

At the peak two periods are 200 MB a shard, just over the quarter of its share at which a seal falls due by size. The period's end would then bring a second seal a few seconds later, with all the state again. It now counts for nothing so soon after a seal.

The price is memory and the replay. By my estimate a node at the peak holds 0.9 GB more, which the collector doubles. A restart replays twice as much, and a backup has twice as much to seal within its 30 s. Neither was measured at the peak.

### And it spreads the coding

With 30 tickets a second and six idle cores, the peak's p99 was 400 to 750 ms in the slices that had most seals, and 170 to 330 in the others. A node's coding took from nothing to 1.1 cores in each 10 s, and two cores at times.
A node of five cores has ten threads, so the collector takes two and a half while it marks. With two seals and the appliers, that leaves no core for tickets.

| option | |
| --- | --- |
| one seal at a time on a node | Not built. It still takes a whole core, and a starved node needs its two |
| even phases for a node's shards | Not built. Leads move, and seals that fall due by size drift |
| **rests between sessions, so that coding lasts a quarter of the stretch** | A seal takes 0.4 of a core for 15 s at the peak, whatever its phase |

A seal that is behind its schedule takes no rest. Nor does one for which an erasure, a backup or the next cut waits, or one whose later reports have used half of the room that it leaves them.
At first only the copy that a backup asked was hurried. That may be a follower, which waits for the leader's blocks, so the backup's freeze now hurries every copy.

**What this gains by itself in the tickets' tail was not measured**, as this machine cannot show it.

### Both together gained less than I expected

I first called a shard crowded from 20,000 sessions. Two pairs of clusters then ran side by side, with 100,000 participants on three shards. The first pair lost a node for 10 s.

| CPU-seconds of the nodes, without and with both changes | rests of 4 ms or more | rests of 50 ms or more |
| --- | --- | --- |
| coding rows and windows | 14.8, 14.8 | 8.7, 8.6 |
| the cut, state, catalog and compactions | 6.3, 3.8 | 4.1, 2.3 |
| the collector | 13.3, 11.8 | 4.7, 3.3 |
| all that the nodes did | 195, 192 | 90, 88 |
| the nodes' memory at the end, GiB | 2.47, 3.10 | 1.72, 2.35 |

The coding gained nothing, though by itself a stretch of 60 s takes 538 ns a report, against 610. I guess that a coder which works for a fifteenth of the time starts cold after each rest. Longer rests did not confirm that.
Two parts in a hundred of the CPU are not worth a third more memory, so the threshold is now 60,000. At the peak a shard has 125,000, its coder rests far less, and cores are what is short.

## Controls

A control weighs some 300 forms of a fault against every other relay, and worked out each relay's likelihoods again for each form. The monitor's jurors ask one each. Among 200,000 that was 4% of the nodes' CPU, and it grows with the relays.

| `BenchmarkControl`, ms, three alternating runs | before | after |
| --- | --- | --- |
| to weigh 300 relays | 6.6, 5.9, 6.0 | 3.9, 3.9, 4.4 |
| 2,500 | 22.7, 22.4, 21.9 | 4.7, 5.0, 8.6 |
| 18,000, as at the peak | 66, 76, 60 | 23, 23, 38 |
| to send the totals of those | 9.2, 9.7, 9.0 | 4.5, 4.7, 10.6 |

In single runs on 18,000, tables of likelihoods, one witness for all relays with the same echo, and totals without a second sum took it from 59 to 26 ms. Sharing logarithms, sorting short series by insertion and reading the totals in order gave the rest.
The chances differ in their last bits, as they already did between machines. The rules' findings have the same hash.
A verdict also built the totals "as first closed" for every control, which are read only if something is late or erased. With the copies before it, that had been 4% of a node's garbage at the peak.

## Totals

A shard hashed each room's relay by name, and took every room with votes in memory out of the sealed totals to add it again. It now sorts them by lane, walks the sealed rows beside them, and mends a share in place.

| `BenchmarkTotals`, 4,000 relays, ms, three alternating runs | before | after |
| --- | --- | --- |
| 70 s of 90 sealed, pooled | 3.9, 3.8, 4.7 | 1.7, 2.2, 1.8 |
| the same, every total | 12.0, 10.6, 9.4 | 7.2, 7.1, 7.9 |
| all in memory, pooled | 6.2, 5.1, 5.7 | 5.0, 5.0, 5.2 |

I had expected three or four times. The sort takes a quarter, and gives back what the hashing cost wherever nothing is sealed. Longer stretches make that case commoner.
The monitor's pulse uses the same sums, and its suspects are weighed once and not in each comparison. The pulse took 3.1 CPU-seconds in 160 s among 300,000 before, and 2.6 in 180 s after, on different seeds.

## Why the memory doubles in the storm

Between 4 s and 204 s of the peak's run, one node's live heap grew from 2.6 to 5.3 GB, and the collector lets the heap reach twice that.
Of the growth, 1.2 GB is what the lanes keep for tickets, 0.7 GB is reports whose seals were put off, and 0.5 GB is votes and the cohorts' digests. Each of those has a bound.
The digests' lists of cohorts were 13% of all objects, and are now shared.

## A profile for the compiler is not worth its builds

| with a profile of the replay and of a cluster | without | with |
| --- | --- | --- |
| `bench/peers --only real-storm --viewers 3000`, ms a ticket on three other seeds, side by side on one core | 11.98, 9.90, 9.45 | 11.86, 9.66, 9.41 |
| applying, ns a report, three runs | 307, 310, 306 | 302, 353, 307 |

That is 1 or 2%, [as it was for reports alone](tickets-at-the-peak.md). Such a build compiles every package again, the standard library included, in 280 to 390 CPU-seconds. Each kind of build in the checks would pay that, and so would a user's first. There is no `default.pgo`.

## At the peak again

The peak ran once more at `39010ebd`, with rests of 4 ms. That build has many other changes, and its hosts were quieter, so applying is given as a yardstick.

| | `ab956fd8` | `39010ebd` |
| --- | --- | --- |
| the p99 in each 10 s from 10 to 60 s, ms | 200 to 651 | 53 to 96 |
| CPU-seconds from 150 to 200 s: applying | 146 | 114 |
| totals | 35 | 13 |
| cohorts, and the pulse | 15, 7 | 11, 6 |
| CPU-seconds in the first minute: applying | 161 | 129 |
| seals and compactions | 112 | 87 |
| the servers' memory at 110 s and at the end, GiB | 25, 37 | 28, 34 |

So the totals fell by more than half beyond the yardstick, and the seals by hardly more than it did. The first minute has the first seals after the ramp, and the storm of the earlier run put seals off, so neither stretch shows their steady cost.

## What stands in the way

- **The monitor's node** was about a core busier than the others. [It has an entry of its own](the-monitors-node.md).
- **The coder** takes about a core at the peak, and only a format that asks fewer questions would take less.
- **Votes in memory** are added up afresh for every gathering, at some 350 ns a page. A page that noted its last change would let a gathering skip most of the older ones, at the price of one more line of memory for each vote.
- **Each newly accused relay** makes its owner gather two minutes of pooled totals again, as the kept pages do not have it apart.
- **A sheet of cohorts' marks that is in memory** is read whole for each round, and those sheets are now twice as long.
- **The collector.** A higher `GOGC` would halve its 5% for half as much memory again, so it was left as it is.
