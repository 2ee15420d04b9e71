# What a report costs the nodes at the peak

## The problem

On [three machines](many-machines-5.md) with five cores for each node, the real storm among 1.5 million had 92% of its calls refused. Saving the reports took half of the 15 cores by itself.
The aim was to halve that. **It is missed.** Applying takes 0.8 to 0.9 of what it did, and sealing as much as before.

These are the first 20 s of that run's profiles, which have the least ticket work.

| | % of the nodes' CPU |
| --- | --- |
| decoding runs, placing their rows, sieving and keeping them | 7 |
| the cohorts' marks: three maps, and a look at the roster for the tags | 4.0 |
| the votes of plain reports. Over half was finding the page, as a layout's cursor went stale three times in 30 s | 3.6 |
| ticks | 3.9 |
| registrations. Over half was the catalog saying, several times for each, that there is no tombstone | 2.6 |
| all applying | 35.5 |
| sealing | 14.3 |

Write barriers were 2.4% of the whole run. I expected them in the lanes, but 64% were in `varint.Reader`, which wrote a slice for each number that a question read.
Followers borrowed 807,000 reports a second of 1,230,000 sealed. That is as it should be: the second figure counts the leader's copy too, so two thirds is the most.

## Method

A patched node wrote every entry that it applied to a file, during three runs of `bench --pack 100 --tickets 0`. A throwaway test applied such a log to fresh shards, with huge pages and the collector on, and timed its last two thirds.
It hashed every entry's result, every sealed block, the lanes' stored states, and the notes of trouble, votes and marks that were in memory at the end. Those were the same before and after, on all three logs.
A lane's stored head differs from run to run of either version, most likely because it has maps, which are written in no order.

To get the real size, the storm's log went to five sets of shards at once. That replay is so slow that some seals fall due by the wall clock, so its blocks matched in only one of four pairs. With one set they matched in all.
The machine was at a load of 50 to 90, and the two versions ran side by side. Differences under a tenth in one pair are noise.

## The result

| ns a report | to apply, before | after | all else, nearly all of it the leader's seal: before | after |
| --- | --- | --- | --- | --- |
| the storm among 240,000, five times over, seed 11 | 502, 507, 527 | 419, 414, 431 | 1,003, 931, 953 | 1,002, 932, 926 |
| the storm on one room of 60,000, seed 13 | 902, 939, 934 | 767, 737, 826 | 2,394, 2,356, 2,341 | 2,326, 2,222, 2,675 |
| the wide mix, 100,000, seed 12 | 569, 491, 516 | 480, 426, 450 | 1,555, 1,402, 1,513 | 1,430, 1,402, 1,464 |
| `BenchmarkApplyAndSeal`, one report a message, 120,000, seed 5 | 881, 927 | 915, 894 | | |

I looked at profiles of all three logs while I worked, so none is a new seed. It was not measured on a cluster. A session takes 8 bytes more, and the live heap was 2 to 9% larger in most pairs.

## Each change

| change | gain by itself |
| --- | --- |
| Votes and marks wait for the entry's end, and are then looked up in a map whose memory was asked for ahead (`flatmap`). A session keeps the hash of its tags. The table knows which tombstones exist | Applying the storm, in three pairs: 493 to 449, 467 to 435 and 542 to 499 ns. By the profiles about a third of that is the tombstones |
| `varint.Reader` moves an offset | Not measured. The replay asks no questions |
| A run's plain reports vote together. Its exchanges are compared once, since the same two stay the tightest | 499 to 481 ns in one pair. Placing a run went from 180 to 130 ns |
| A client with no time exchanges is spared a dozen walks through 60 stamps for each report (`clock.Bare`) | The room of 60,000, where 3% are such: 869 to 742 ns. Placing theirs fell from 16 to about 7% of applying |
| What a report needs of a lane is kept together | 428 to 418 ns, which is within the noise |
| Windows read no values of a plain run, and store their ends by a bitmap | About 3% of a seal by the profile, which does not show in the totals |
| A seal gives way while it makes a lane's windows, and while it writes the catalog's table | On one core, the share of sealing that went in turns of over 5 ms fell from 31 to 11%. Tickets' waits were not measured |

## What failed

- **No page in the cursor.** With the new map I took the cursor's page out, as it was stale so often. One report a message then cost 13% more, since there it had been right nine times in ten. It is back, and `Flush` fills it in.
- **Reading a run's exchanges once, but still trying all four for each row,** gained nothing. The cost was the arithmetic, and not the loads.
- I expected the real size to be far dearer than 240,000 sessions. It cost about the same, so the prefetching does its work, and what is left is instructions.

## What is left

The profile is flat. Decoding a run is a tenth of applying, prefetching a twelfth, and reading troubled reports about a seventh. In a seal the column coder is over half, and [a free range coder](cost-of-a-seal.md#the-roofline) would take only a sixth off.
So half needs another design, such as fewer copies that apply or seals every 60 s, and each has [its price](packed-runs.md). The collector's pacing was left alone: in the replay it takes under 3%, so most of its work on a node is for the tickets' garbage.

A gallery's plain reports are also counted among the voteless, because their layout is then only an outline with no received tracks. That can only add rooms to the search of `affected.csv`. It costs 2% of applying on the wide mix, and was left so that no stored count changes.
