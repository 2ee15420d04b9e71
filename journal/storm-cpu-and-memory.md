# What a storm's ticket still costs, and where its memory goes

## The problem

[The last runs of the real storm](where-the-time-goes.md#after-the-work-on-rasters-and-judging) took 38 to 44 ms of CPU a ticket, against a target of 12. They showed no gain over `90c289c1`, and the nodes took 2.6 GiB more.
The wait while a node fails had never been measured. **This entry traces the memory and shortens that wait. It does not bring the CPU near its target.**

Two storms of seed 602 on 60,000 were logged round by round, with heap profiles. Their machine waited for its host for over 2,000 core-seconds each time, so only their counts and shares are used here.

## The memory

Each of the three nodes held 1.3 GB live at 160 s. On each, 0.66 to 0.70 GB were rasters, which is all that the cache allows them. The collector lets the heap grow to twice what is live.

| MB on a node | |
| --- | --- |
| the rasters' columns | 320 to 345 |
| their rows | 110 to 160 |
| kept counts | 125 to 160 |
| logs of edits | 65 to 80 |

MEMORY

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

The slow tickets of seed 602 come between 126 and 152 s, when the host's fault and a relay's follow each other, and tickets come at up to 140 a second. They were of every rule and span, and slow in every round, a census as much as a probe.
They queued for the nodes' places, and then behind `Apply` at the lane's lock. Only 54 waited over 10 ms for gathered reports. On a quiet host that was not traced.

## The changes

| change | measured by | before | after |
| --- | --- | --- | --- |
| A survey counts a relay's bouts by their length. It had listed and sorted them for each of up to 36 stretches | `Bouts.in` in the two full storms, as a share of the nodes' CPU | 1.4% | not among the 200 dearest functions |
| A count of a block's reports reads a second's ends only as far as the span cuts it | a block of 30 s on 16,000 viewers, in µs, three runs | 12.5 to 15.3 | 4.3 to 4.8 |
| A client begins no call with a node that has just been silent | the pause below: first calls that took 300 ms or more | 84 of 254 | 5 of 248 |
| | their p99, in ms | 696 | 330 |

The first two are about 2% of the nodes' CPU together.

## While a node fails

A client took the nodes in turn, so for as long as one was paused, every third ticket waited 300 ms before it was put to the next. That came on top of the time that another copy takes to make its windows and rasters.
Now one call in 2 s finds out whether the node is back. A caller with a client of its own gains nothing, and a balancer must do the same for it.

```sh
freezeframe bench --storm --keynote 20000 --participants 20000 --tickets 2000 --node-flag=--lane-size=5000 --pack 50 --edges 1 \
    --ramp 30s --warmup 10s --duration 120s --backfill 2m --seed 601 --check-reports 0 --fault pause
```

These are single runs, with everything on six busy cores. The one before the change met a busier machine, so only its count of slow calls is a clean comparison. With `--fault kill` the p99 was 163 ms.
A second, shorter rise comes when the leads go back to the node, as the probes follow them.

FAULTS

## What did not pay

- **Passing over heavy signs that a count cannot use** (`774e210f`). It kept every verdict of 13,117. The second pass took 2.26 times the first before it, and 2.32 after, so it was taken back.
- **Keeping a person's rows from their first read** was not built. A poll goes to any of three nodes, so I estimate a fifth of the decoding, which is 1% of all.
