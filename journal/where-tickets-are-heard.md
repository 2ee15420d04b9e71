# Where a keynote's tickets are heard, and what the slow ones waited for

## The problem

On 60,000, the way between HTTP and the lanes took a quarter of the nodes' CPU. Its limit is about 0.5 ms a call: HTTP, a poll of the logs, and a call to each other node for a round of probes.
And a few slices of each storm had a p99 of about a second, while cores were idle on average.

**Most of those waits had one cause, and it is mended. The CPU is still eight times its limit.** Two designs that take the network out of a ticket were built, and both lost.

The full storms here are single runs of seed 813, with the nodes on 8 cores of their own. The small ones have 20,000 viewers in lanes of 8,000, and ran in pairs, side by side.
Their machine had three to six times more to run than it had cores, so only their CPU times mean much.

## Two designs with no network

Each of three nodes has a copy of every lane, so any could hear a ticket alone. Each row is one pair, of seed 7501.

| design | the nodes' CPU-seconds, before and after | when cores ran short |
| --- | --- | --- |
| One node hears all of a room's tickets, and the others pass theirs on (`8be864a0`) | 102 and 91 in the first 70 s, or 3 ms less a call. Memory fell by a quarter | 2,127 calls were refused, against 9 |
| Each node hears its own tickets on its own copies (`0c41499f`) | 41 and 45 at up to 50 calls a second | 27.7 ms for each answered call against 28.0, and a fifth fewer refusals |
| **Censuses at the gateway, and probes at each lane's leader** | | Kept |

I had expected the first to win. But it leaves a storm one machine's spare cores, and among 1.5 million a node had 2.4 to spare while the lanes' answers alone took 3.6.
It could be switched off while reports fill the cores. It would then save CPU only where there is plenty, so that was not built.

The second pays three times for the windows and for keeping rasters up. That cost goes with the viewers, and what it saves does not, so on 60,000 it would lose by more.
It is worth another try if the upkeep falls severalfold, as no copy would be cold when a node fails.

## What the slow tickets waited for

I first logged every wait of every ticket. On a crowded machine that showed only that all steps are slow together, and I spent some time on places that are held by those who wait for a raster.
The cause showed in the full storm's profiles, taken for each node and each 10 s:

| ms of CPU on the three nodes | making windows | filling rasters | p99 |
| --- | --- | --- | --- |
| 140 s, at 185 calls a second | 290, 200, 260 | 10, 10, 40 | 113 ms |
| 180 s, at 187 | 850, 1,470, 710 | 730, 680, 830 | 1,286 ms |

Only a copy that has never been asked needs a second for its windows. [Probes had left with a census](bugs/probes-left-with-a-census.md), for the followers.
So the design that was meant to keep one set of rasters had been keeping three. [An earlier entry](storm-cpu-and-memory.md#the-memory) saw the memory, and took it for the price of a gain.

| full storms | before, two runs | after, two runs |
| --- | --- | --- |
| slices with a p99 over 250 ms, of 24 | 4, 2 | 0, 0 |
| the worst slice's p99, in ms | 1,090, 1,286 | 114, 82 |
| the nodes' memory, in GiB | 8.2, 8.2 | 4.6, 5.2 |

**The later runs also have cheaper counts and other rasters, so that gain is not this change's alone.** What is its own is that no slice has had such a jump in making windows since.
In two more runs a node was paused for 30 s. The slice of that pause had a p99 of 317 and 309 ms, which is the callers' own wait before they try another. Its return did not show.
The second of those also had a slice of 598 ms with all nodes well, in the host's flaps. No copy was cold then, one node filled rasters for 0.4 s, and I did not trace it.

## Each change

| change | measured by | before | after |
| --- | --- | --- | --- |
| A glance adds up a hash that each page of waiting reports keeps. It had gone through every session | glances in a full storm, in CPU-seconds | 6.6 | 0.9 |
| A batch has one kind of round. A census, a glance, notes and the room's own votes stay on the gateway's copies. With the row above | the first 40 s of small storms, seeds 7611 to 7613, in CPU-seconds | 40.2, 41.9, 34.5 | 36.9, 40.7, 32.8 |
| | the nodes' memory at their end, in GiB | 2.8, 2.8, 3.1 | 2.4, 2.6, 2.7 |
| | ms for each answered call over those whole runs, which ended in overload | 30.0, 38.8, 41.1 | 27.5, 38.0, 42.4 |

Three later changes have tests and no measurement. A keynote's names are sought on the gateway's copies, as tickets in words were 30% of all at the peak and 58% of the slowest.
A jury's rounds share no batch with a ticket's. And the sessions that lag are sorted with one look at each id.

A small room's notes and own votes are read on the gateway's copies too, and a huge room's censuses still leave together. Neither those nor 24 nodes were measured again.

## Wrong guesses

- **Dividing by a constant** where a lagging session has the usual step. Viewers' timers differ, so the branch was foreseen wrongly: 197 µs for 20,000 sessions, against 122. A loop with no branch took 178. Both were taken back.
- **Reading everybody's reports on the asker's copies**, to save their encoding. Tickets seldom need that after their census, but the monitor's jurors do. At the peak its node then decoded for 23.5 CPU-seconds, and the others for 8. It was taken back.

## What stands in the way

This is what one more call costs, from the slices at 185 calls a second less those at 39.

| | ms |
| --- | --- |
| system calls, TLS and the scheduler, for about seven calls to other nodes | 1.0 |
| CBOR, with the answers' own codecs | 1.0 |
| planning rounds, hedges and queues | 0.8 |
| coverage | 0.7 |
| HTTP and the verdict's JSON | 0.5 |

No single function in them has 1% of the nodes' CPU. Each gateway has only about 110 rounds of probes a second, so few meet in a batch.
By my estimate, holding rounds and polls for 15 to 20 ms would save 1 ms a call and double the typical wait. It was not built.

A copy that takes over still needs 0.35 to 0.5 s for a lane's windows and its first raster, as logged in a small storm. To keep the next leader's windows up would halve that, for about 0.05 cores.
Jurors' rounds still go before tickets' censuses in a node's queue, since to refuse them in an overload would hold up the webhook.
