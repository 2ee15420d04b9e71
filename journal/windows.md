# What a window holds

## The problem

A ticket on a keynote compares one person with 60,000 others, in lanes on different machines, and must give the same
digest as `diagnose` on one list of reports. So whatever a lane keeps has to add up, under any order of arrival and any
split into 30-second blocks. The budget was 150 ns and 2 bytes a report, and 50 ms of CPU for a cold ticket over 20 lanes.

## Options

| option | why not, or why |
| --- | --- |
| Counts by track, relay and second | Enough for a timeline, and kept for it. Not for a verdict: 3% hit in each of ten seconds may be the same 3% or 30%, and counts name no witnesses |
| A bitmap of sessions by track, relay and second | The starting design. It rounds each report to a second, which is most of a 1 s fault, and has no place for a clock's error. By my arithmetic 6 tracks × 8 relays × 30 s are 1,440 bitmaps a block for "watching" alone, and late reports triple that. Never built |
| **Intervals for each session, joined where they touch** | Chosen. A healthy session is one interval a block, however many tracks it has. A union of intervals does not depend on order, and keeps milliseconds |

The bitmaps came back at question time, turned on their side: a probe cuts the episode into 64 ticks, and a session's
trouble is one machine word. "Hit for half of it, and at its opening" is two ANDs and a population count.

## What was hard

**Joining forgets where each report ended**, and a final verdict may not read a report that ends too late. A hidden
tab's 60 s report would have leaked back through the interval that it was joined to. Reports that reach back more than
12 s therefore stay alone and keep their end, and questions stay 12 s clear of their limit. The property test asks each
question of all reports and of only those that it claims to read, and expects the same answer.

**Symptoms have to come from one report**, or adding would depend on order. So the crowd has no baselines, and a camera
that is switched off looks like an outage. That silence is kept as a sign of its own, and the question brings what the
sender said: the ticks in which the track was off.

**Timeline counts by "reports that cover the middle of the second"** would show 6 viewers of 5 whenever placement jitters
across that instant. Summing milliseconds does not.

## Measurements

One lane of 3,000 with six tracks, 2.5% in trouble and a minute late; `go test -bench . ./internal/lane/window`. Single short runs on a
shared 32-core EPYC with a load of 17 to 88, so differences under a third mean little. "Shared" is a ticket on a fault that hit everybody.

| layout | add, ns | stored, B | private, cold / warm, ms | shared, cold / warm, ms |
| --- | --- | --- | --- | --- |
| a chain for each session, decoded whole (`fe9d24f`) | 145 | 1.23 | 3.3 / 0.61 | 3.8 / 1.08 |
| shelves of 8 s, gathered into a pooled list | 157 | 1.31 | 0.70 / 0.25 | 2.6 / 1.26 |
| the same, with heavy signs joined and a quick test for healthy tracks (kept) | 109 | 1.45 | 0.67 / 0.22 | 2.1 / 0.98 |

I had expected one episode to touch two blocks. It touches five, because each block holds stragglers' reports from
90 s back, and all five were decoded for a few of their intervals. Shelving by time fixed that, and made sealing a block four times
dearer (0.6 to 2.7 ms).

I also expected joining "hurt" with "lossy" to halve the shared case. It took a fifth off: the cost is in judging 3,000
sessions one by one.

The benchmark hid one cost that a profile of the full peak showed: a third of a probe's time went to sorting its answer, because
the comparison took pointers to copies and so moved each to the heap. With that gone, and one histogram in place of one for each
relay, a warm shared probe takes 0.77 ms and 143 allocations, down from 654.

Over 20 lanes a cold ticket then cost 14 to 41 ms, and a warm one 5 to 15. I left remembered answers unbuilt, as at 5,000 tickets a
minute the shared case took under two cores. At four times the room and the rate it took sixteen times that: see [polls.md](polls.md),
which also has today's layout of a shelf.
