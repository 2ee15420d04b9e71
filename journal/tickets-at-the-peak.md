# Tickets were refused beside idle cores

## The problem

[Three nodes of 5 cores](many-machines-5.md), saving 1.5 million reports a second, refused 30 to 55% of the real storm's calls with two or three cores idle. The lanes' answers got 0.9 cores on a node.

## What they waited for

One node on 3 cores showed the same, with 150,000 participants, a keynote of 20,000 and 3,000 tickets a minute. I took 80 lists of its goroutines at the storm's peak.
On average 128 questions waited for a place, and about 1.4 had one. The node used 1.7 cores.

I had suspected the alarm that is raised when reports are behind, but it was on for under 5 s of that run. The cause was [the budget's](one-budget.md) count.
It took the places of applying, sealing and incidents off the tickets' own, as if each were a busy core. A place is also held while its work waits for a core or a lock.
So they added up to all cores while a third were idle, and tickets were left with their sure share, which on up to 7 cores was one place.

## Each change

The local runs are of that one node, on a machine with much other work, which moved the results more than any change did.

| change | gain by itself | cost |
| --- | --- | --- |
| Tickets have 3/4 of the cores, rounded up, whatever places others hold. While reports are behind they have 2/5, not 1/4. The alarm needs half a second of backlog | Refused calls fell from 54 to 24% in one local pair, on crowded cores. On the three machines they fell from 30 and 55% to 4.4%, in one run with another seed. The three parts were not measured apart | Prompt acks' p99 rose from 1.7 to 2.8 s in that pair. No report was refused in its storm |
| While over 32 questions wait, a leader skips every other seal | Sealing fell from 15.0 to 13.9 CPU-seconds in 100, and from 14.9 to 12.0. It was not measured alone on the three machines | A second period's reports stay in memory. The local node had 1 and 6% more, and at 1.5 million I estimate 1 GB |
| [A slow node gets its work back after 20 s](slow-machines.md#how-soon-work-comes-back) | Not measured alone | A relapse costs another 15 s of a slow leader |

These are all the later local runs, with 5,000 tickets a minute. The middle column's two runs met the most other work, as the load's own lateness shows, so they say nothing of the code. The last column has that change too.

| seeds 7021, 7022 | before | with more places | and fewer seals |
| --- | --- | --- | --- |
| calls refused | 0, 0.9% | 56, 20% | 0, 0 |
| the answers' median | 37, 154 ms | 926, 389 ms | 28, 54 ms |
| their p99 | 412, 2,294 ms | 3,031, 2,753 ms | 307, 1,212 ms |
| p99 of the lateness of the load's ticks | 28, 29 ms | 224, 78 ms | 28, 31 ms |

With 3,000 a minute and seed 7011, none of the three refused a call. Their p99s were 289, 152 and 786 ms, and there the last met the most other work.

## Not chosen

| option | |
| --- | --- |
| Put each seal off until no ticket waits | Not built. All shards would then seal at once. A skipped period keeps each shard's phase |
| Seals on threads of low priority | Not built. The collector stops the world, and would wait for such a thread |
| A profile-guided build | Three pairs of `BenchmarkApplyAndSeal` took 337, 357 and 370 ns to apply without it, and 340, 348 and 367 with it. Sealing took 865, 996 and 1,051 ns, and 864, 939 and 989. That is about 1% of a node, for compiling every package twice |
| More headroom for the collector | Not tried again. It marks for 5% of the nodes' CPU, and they already had 37 GiB at the storm's end |

## What is left

- The two nodes that were not called slow used all their 5 cores at the storm's peak. So the limit is now CPU: applying took 23%, the lanes' answers 23% and sealing 10%.
- A report costs what it did, but for the seals that are skipped.
- The overload trial was not run again. On its nodes of one core the shares are as before, but the alarm comes later, and seals may be skipped.
