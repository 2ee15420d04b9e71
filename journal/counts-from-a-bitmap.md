# Counts from a bitmap, and rows that are not read again

## The problem

In the harder storm on 60,000, the lanes' answers to probes took 174 of the nodes' 696 CPU-seconds between 50 and 240 s: counts 94, catching rasters up 38, and mending 16.
An independent storm had also spent 22% of its CPU, long after the faults, on reading sessions' intervals again. The aim was a factor on both.

**The reading again is cured. The factor on counts holds only in a benchmark.** A replay of a storm's questions costs 1 to 4% less in all, and its rasters take more memory.

## The limit

A count must read what 16,384 sessions saw of three senders on a ruler of about 40 ticks. At four bits a tick and sender, and one for having reported, that is 1 MB, or about 100 µs from memory. It took 700 to 1,100 µs, and now takes 300 to 500.
A storm asks each lane about 2,300 distinct probes in two minutes. It counts about 2,700 of them again, three in four within 8 s of their ruler's end, where thousands of rows change between two askings.

## Why rows were read again

| cause | change |
| --- | --- |
| A background tab's report of a minute may end too late for a probe that it tells of. Every probe read all such sessions from all of the page's sets. Those reports arrive up to a minute after a fault, which is why it showed so late | A count keeps how each such session fares with and without them (`08aecacb`), and the sets are read for many sessions in one sweep |
| The waiting reports were compared with their last list in one walk, which lost its place at the first new interval. So one reload had every later session of those sets read again | Open sets log what each report adds. A row is told again only if something that was withdrawn is no longer said anywhere (`e6b17d7a`) |

The project's storm shows the first only with the `tabs` twist, where the profile looks like the independent one. It shows little of the second, which was found by reading. Which of the two the independent storm met is not known.

## Options for the count

| option | |
| --- | --- |
| Tighter loops over the columns of trails | Not built. By a count of instructions, 1.4 times at best |
| A bitmap as a copy of the columns (`e2f8cb47`) | Built. Counts took half in the benchmark. In the replay they took as long as before, as the copy had to be laid out again and again, and upkeep took 1.7 times as long |
| **The bitmap alone** (`dee35953`) | Chosen, as it is quickest on a fault's pages, which the worst seconds ask about. The columns of trails, the canvas and the three passes are gone |

A word has one tick of a **bank** of 64 sessions with the same subscription, in order of relay. Numbers of ticks are added up and compared in binary digits, a word for each.
A session with several views has a seat for each, and is judged alone only on a ruler that holds two. An edit keeps a row's story on just the ticks that change.

## What each change gained

I recorded the questions of `bench/peers --only real-storm --viewers 15000 --storm-age 2` on 45 relays, and replayed them for two minutes with the old and the new code side by side. The machine had three to six runnable threads for each core.
One answer in four was hashed, and the hashes were equal in every pair. These are CPU-seconds. Seed 811 had not been tuned on.

| | before | after |
| --- | --- | --- |
| seed 811, all | 11.5, 12.0, 11.3 | 11.4, 11.5, 11.1 |
| of that, counts | 3.2, 3.4, 3.2 | 2.9, 2.7, 2.9 |
| catching up | 2.4, 2.3, 2.4 | 2.7, 2.7, 2.7 |
| seed 7501, all, and its counts | 19.8, 6.0 | 19.7, 4.6 |
| the same with the logs alone: catching up | 3.2 | 3.2 |
| seed 811 with `tabs`, all, and reading again | 18.8, about 4.5 | 17.0, 1.4 |
| seed 7501 with `tabs`, all, and reading again | 31.7, about 12 | 18.2, 1.6 |

| a new count of a full lane, in µs | before | after |
| --- | --- | --- |
| the host's fault, on ticks of 512 ms | 683, 755, 1,053 | 292, 302, 496 |
| its flaps | 827, 1,056, 1,256 | 410, 417, 516 |
| a calm time | 411, 460, 601 | 275, 275, 294 |
| the fault, where the host's tracks were idle at different times | 1,719, 2,694, 2,872 | 384, 524, 623 |

In real clusters, on seed 813 and with other changes between the builds, catching up went from 38 to 29 CPU-seconds with the logs. Counts went from 65 to 37 with the bitmap, but that was while all probes had ticks of a second.
The bitmap was designed for those, as its cost goes with the ticks. They were then given up, since they blamed relays wrongly.

Three small changes gained nothing that the replay could measure: summing the witnesses from the last count's, passing over edits that miss a ruler, and vetting waiting reports by their log.

## What it costs

| | before | after |
| --- | --- | --- |
| the replay's heap, seeds 811 and 7501, in MB. The cache's limit is unchanged, so fewer rasters fit | 286, 421 | 458, 534 |
| a lone probe on 8, 30, 250 and 2,000 viewers in a fault, in µs | 31, 38, 281, 1,014 | 32, 47, 292, 1,675 |
| a new count on 670 relays, shared and private, in µs | 1,134, 844 | 714, 1,318 |
| a first ticket on rooms of under 10, of 10 to 49 and of 50 to 127, in ms, two runs each | 3.5, 3.4; 5.2, 5.6; 11.0, 11.8 | 3.3, 4.0; 5.1, 5.3; 11.2, 11.1 |
| a gallery's ticket on one and five minutes, in ms | 77, 181 | 72, 196 |

The product has 700 more lines, and the judge's rule is now written twice.

## Wrong guesses

- **That a count is bound by its instructions.** The benchmark asks one raster, which stays in the processor's caches. In a storm each is cold, and the old columns streamed from memory better than tiles do.
- **That adding logged intervals beats walking a session's chain.** Each is still two or three misses, and the old code put off what no ruler had reached.
- **That it pays to check whether a logged interval is new.** That made catching up a third dearer.

## Tests

Scans and rasters are held to the plain answer as before. One new test has a crowd that fills banks, and probes with any ticks. Another has reports wait, move, swap and run long between any two probes.
I broke the new code in ten ways. At first the tests missed six, and now they catch all.

## What stands in the way

The time is spread out: counts are a quarter of the replay, upkeep a quarter, and no other part is over a tenth. Each report is added to two pages of up to four tick lengths.
A bitmap needs no overlap between pages, and coarse ticks are unions of fine ones, so one bitmap for a lane could replace them all. That is the next step that I see, for memory as well.

Counts are still made under the lane's lock. One holds it for under a millisecond, and to let go would mean drafting the whole question again.
