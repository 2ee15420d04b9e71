# What a storm's ticket still costs, and where its memory goes

## The problem

[The last runs of the real storm](where-the-time-goes.md#after-the-work-on-rasters-and-judging) took 38 to 44 ms of CPU a ticket, against a target of 12. They showed no gain over `90c289c1`, and the nodes took 2.6 GiB more.
The wait while a node fails had never been measured. **This entry traces the memory and the CPU, and shortens that wait. It does not bring the CPU near its target.**

Two storms of seed 602 on 60,000 were logged round by round, with heap profiles. Their machine waited for its host for over 2,000 core-seconds each time, so only their counts and shares are used here.

## The memory

Each of the three nodes held 1.3 GB live at 160 s. On each, 0.66 to 0.70 GB were rasters, which is all that the cache allows them. The collector lets the heap grow to twice what is live.

| MB on a node | |
| --- | --- |
| the rasters' columns | 335 to 345 |
| their rows | 110 to 160 |
| kept counts | 125 to 160 |
| logs of edits | 65 to 80 |

**At `90c289c1` only two nodes answered probes, and now all three do**, so a third cache fills. The two builds then ran side by side with seed 602, once, each on 16 cores of a quiet machine, under the same load program.

| | `90c289c1` | `2a231131`, nearly |
| --- | --- | --- |
| live heap of each node at 160 s, MB | 1,065, 1,025, 183 | 1,171, 1,107, 1,252 |
| of that, in `lane/window` | 756, 712, 7 | 748, 682, 786 |
| the nodes' memory, GiB | 5.5 | 8.1 |
| cores computing on each node | 1.45, 1.05, 0.58 | 0.90, 0.79, 0.96 |
| the nodes' CPU-seconds | 788 | 691 |
| of those, filling rasters and their columns | 65 | 17 |
| in surveys | 14.8 | 4.6 |
| in coverage, which each node now keeps up for its own copies | 14 | 23 |
| CPU a ticket, over the 1.21 cores of another seed with no tickets | 49 ms | 43 ms |
| the p99 over all, and where the person's reports were acknowledged | 204 and 114 ms | 172 and 88 ms |
| right at once | 99.81% | 99.81% |

So there was a gain of an eighth, which the different seeds had hidden. The memory is its price, and is left as it is: no one node holds much more than before.
The later build had the other work of those days and the logging too.

A shorter life for rasters would not help. In a replay of one lane, their peak was 181 MB with a life of 60 s, and 168 MB with one of 10 s, which made 97 rasters in place of 53. A fault's pages stay in use, and they are the large ones.
A node with less than 24 GB has a smaller cache, and drops rasters sooner.

## The work of a ticket

| for each of 13,295 tickets | |
| --- | --- |
| calls | 2.06 |
| hearings, with those that a caller repeated at another node | 2.0 |
| rounds | 7.1 |
| probes, each of which goes to every lane | 4.9 |
| grids and moments | 1.3 and 0.3 |

I looked for repeated work, and found little. A replay logged each count of one lane: four probes in five found their count kept, at about 30 µs. Of the rest, which take about 1.1 ms, two thirds were new, and a third had fallen too far behind the reports.
Nor do the new ones differ only in details. 1,860 distinct probes had 1,458 distinct cores, so a key that left out the streams, the opening and the lead would save a fifth of them at most.

| share of the nodes' CPU, with the reports' own | |
| --- | --- |
| counts, and mending them | 14% |
| the rules, in which no function has over a tenth by itself | 13% |
| system calls, most of them to send and receive | 12% |
| making rasters, and following reports and seals | 10% |
| decoding people's own reports | 5% |
| CBOR | 5% |
| coverage | 3% |

So no one change gives a factor. Counts from bit sets would save a tenth at best. A factor needs fewer probes or fewer reports read, and either changes verdicts.

On the quiet machine, 381 first answers of seed 602 took over 100 ms, and four in five of those came between 128 and 142 s, at the height of the tickets. They were of every rule and span, and slow in every round, a census as much as a probe.
In the worst 2 s a seal, new rasters, the following of reports and `Apply` all came together, and questions queued for the nodes' places and at the lanes' locks. Only 80 hearings waited over 10 ms for gathered reports.

## The changes

| change | measured by | before | after |
| --- | --- | --- | --- |
| A survey counts a relay's bouts by their length. It had listed and sorted them for each of up to 36 stretches | the surveys' share of the nodes' CPU, in the pair above | 1.9% | 0.7% |
| A count of a block's reports reads a second's ends only as far as the span cuts it | a block of 30 s on 16,000 viewers, in µs, three runs | 12.5 to 15.3 | 4.3 to 4.8 |
| A client begins no call with a node that has just been silent | the pause below: first calls that took 300 ms or more | 84 of 254 | 5 of 248 |
| | their p99, in ms | 696 | 330 |

The first two save under 2% of the nodes' CPU together.

## While a node fails

A client took the nodes in turn, so for as long as one was paused, every third ticket waited 300 ms before it was put to the next. That came on top of the time that another copy takes to make its windows and rasters.
Now one call in 2 s finds out whether the node is back. A caller with a client of its own gains nothing, and a balancer must do the same for it.

```sh
freezeframe bench --storm --keynote 20000 --participants 20000 --tickets 2000 --node-flag=--lane-size=5000 --pack 50 --edges 1 \
    --ramp 30s --warmup 10s --duration 120s --backfill 2m --seed 601 --check-reports 0 --fault pause
```

These are single runs, with everything on six busy cores. The one before the change met a busier machine, so only its count of slow calls is a clean comparison. With `--fault kill` the p99 was 163 ms.
A second, shorter rise comes when the leads go back to the node, as the probes follow them.

At full size, two storms ran side by side on a quiet machine, with the manual's command and a node away for 10 s.

| | `--fault pause`, seed 611 | `--fault kill`, seed 612 |
| --- | --- | --- |
| the p99 while the node was away, with a target of 500 ms | 320 ms, of 605 | 82 ms, of 952 |
| the p99 of the 20 s that hold the node's return too | 950 ms | 93 ms |
| the p99 over all, and where the person's reports were acknowledged | 1,131 and 696 ms | 889 and 533 ms |
| calls refused | 34 | 4 |
| right at once | 99.81% | 99.85% |

**Both miss the other targets.** Their worst 20 s came half a minute or more after the node was back, with a p99 of 1.6 s. These seeds have a fifth more tickets than 602, and were not run without a fault, so the two causes are not told apart.
In the paused run's worst seconds, half of a question's time in a lane was spent waiting for `Apply`, which itself waits for the readers. Making counts outside the lane's lock is the next step that I see. An answer would then have to show that no late report came meanwhile.

## What did not pay

- **Passing over heavy signs that a count cannot use** (`774e210f`). It kept every verdict of 13,117. The second pass took 2.26 times the first before it, and 2.32 after, so it was taken back.
- **Keeping a person's rows from their first read** was not built. A poll goes to any of three nodes, so I estimate a fifth of the decoding, which is 1% of all.
