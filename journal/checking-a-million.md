# Checking a room of a million

The benchmark's checks gave up on a room after 8 million reports, which is 8 s of a million viewers. The first run at that size also showed that the generator was part of the trouble. All figures here are from a busy machine of 32 cores.

## The 30 wrong tickets

A wide run of 33 minutes had 30 `wrong` tickets in 13,200, and kept nothing of them. We guessed at provisional verdicts under overload, and that guess was mostly wrong.

| run | tickets | final and `inconclusive` | another culprit |
| --- | --- | --- | --- |
| offline on all reports, seed 1, 5,000 seats, stopped after about 24 of the 33 minutes | about 9,500 | 29 | 0 |
| live, 12,000 seats | 20,000 | 1 | 1 |
| live, seed 2, 20,000 seats on two cores, which overloaded it | 8,334 | 0 | 1 |

The grader called a final `inconclusive` wrong, and at that rate they account for all 30, though the old run's own tickets cannot be seen again. Of the 29, 25 are relay faults that spare some clients. They are now `unproven`, and still a miss.

One of the two wrong blames was real: a viewer's link was blamed 3 s into a relay fault that spared half its clients, before other rooms' votes were in. The other named a true earlier fault while the reports on a worse one were held up, and said that they were missing.
We could excuse that as we do for stragglers. But with a pace of ten most live tickets lack some of their person's reports, so the excuse would hide real faults, and we left the grader strict.

## The check

`diagnose` holds about 150 bytes a report, or 20 GB for 130 s of a million (an estimate).

| option | cost | |
| --- | --- | --- |
| make every lane again for each round of questions | next to no memory, but 500 core-seconds for each of up to nine rounds | not built |
| share the lanes among the parts | they would have to talk, as each round depends on the sum of the last | not built |
| build each lane once, keep its sums, and make one person's reports again when they are asked for | at 100,000 viewers for 130 s: 65 core-seconds and 220 MB, with 140 tickets | chosen |

That is `offline.Replay`, and `BenchmarkOracle` measures it. A test holds its verdicts equal, field by field, to those on the whole recording.
In a run of two parts on five nodes, with a keynote of 100,000, a node and an edge were frozen for good. All 280 digests on the keynote were equal, and its coverage was exactly the 8,191,947 reports that had been acknowledged.

Only 60 of that run's 340 digests were final. The keynote's viewers all have a `joined_at` in the first second, so a ramp of over 10 s registers them late, and their room's verdicts end as `revised`. They also bring their past, which doubles the rate of reports at the ramp's end.
`--join-in-ramp` mends both: in a small run with a ramp of 30 s, the final digests rose from 9 to 35 of 55. It is a flag, because runs of two commits must offer the same load.

## An export that did not end

On several machines, each part asked for other rooms' votes with an export of the whole keynote. A node reads every report for that, so four parts had not finished 49 million after ten minutes, and the run's figures were lost with them.

An export's evidence covers two minutes before each of its reports and half a minute after. So the check now asks for 2 s of every two minutes, and only part 0 does. A route that finds a room's relays without reading its reports would be cheaper still, but is a new question to the lanes.
The figures are saved before the checks. A storm's room turned final 2 min 44 s after its end, as lost sessions have their allowance. The check had waited for about a minute, and now waits for half of `--check-time`.

On 32 cores, with a million viewers and seed 527, asking the tickets again and exporting took 90 s, and making the room again 27 s. All 137 finals on it had the digests of `diagnose`, and its coverage was the 97,450,029 reports that had been acknowledged.

## The generator

| fault | change | gain |
| --- | --- | --- |
| For 40 s after a sender's fault, each viewer ran the physics tick by tick | Viewers share a run that drew on nobody's own luck. The reports are the same, byte for byte | in that time, from 10 to about 1.4 µs a report. During the fault itself it still takes 7 to 9 |
| Each verdict was graded as it came | after the run | 0.83 ms a ticket, or 1.4 cores in the storm |
| Stalled tickets ran the process out of files, and took the meters with them | at most 5,000 unanswered | |
| Every worker made a closure for each room of the mix, and the checks built every room | a process keeps each room's first seat, and builds what it plays | not measured |
| The reasons of refusals were lost among 30 kinds of complaint, most of which differed only by shard | numbers are left out, and tickets have lists of their own | |

The memo first gained only half. An audio decoder kept the millisecond at which it had begun, which it never reads, so no two viewers' states were equal.

With a TLS connection each, the generator takes 14 µs a report and 25 KB a connection, in two runs of 17,000. A worker's own profile shows 9 µs, a third of it in the kernel, and is otherwise flat. So 10 million on 20 machines of 8 cores would use 4.5 to 7 cores and 12 GiB of each, which leaves little room for a mass reconnect.

With packed connections the generator took 8 to 9 cores beside a million's nodes, during a keynote's fault and a storm of refusals. Much of a worker's time was waiting for the memory of a session that had been idle. An ack now leaves the simulation's memory alone, waking sessions are fetched ahead, and workers use huge pages.
In one run side by side, the three together took a worker from 10.3 to 8.5 s of CPU in 29 s. We did not measure them apart.
