# Sending each second, or at a pace that the server sets

Superseded by [waking.md](waking.md): the pace is now 10 by default.

## The problem

A message costs an edge far more than the report in it, and most of that is the kernel's. Five reports a message should nearly divide that cost
by five. But a report that waits in a client is a witness who has not spoken, and a live ticket is judged without it.

## Three ways

1. **Each second.** One report a message.
2. **The server's pace, with trouble at once.** Healthy reports go five at a time. One that shows trouble (`outbox.Trouble`) goes at once, with those held before it.
3. **Five at a time, always.** The control, which shows what the exception for trouble is worth.

```sh
freezeframe bench --participants 180000 --keynote 20000 --tickets 120 --timelines 0 --warmup 20s --duration 40s --check-reports 0 \
    --per-message 1        # or --per-message 0 --edge-flag=--pace=5, or --per-message 5
```

Commit `b291e18`, seeds 1 and 2, one run each, on an otherwise idle 32-core AMD EPYC: 3 nodes, 10 edges and 179,800 TLS connections, all on loopback.
A seed gives all three ways the same 40 shared faults. The time runs from a fault's start to a viewer's first right verdict.

| seed 1, seed 2 | each second | pace, trouble at once | always five |
| --- | --- | --- | --- |
| reports a message | 1.00, 1.00 | 4.44, 4.50 | 4.88, 4.89 |
| edges, µs a report | 22.6, 22.4 | 10.3, 10.6 | 10.7, 10.8 |
| nodes, µs a report | 32.7, 29.9 | 20.1, 20.6 | 21.2, 21.6 |
| log, MB | 3,300, 3,275 | 2,849, 2,743 | 2,809, 2,754 |
| median time to a right verdict, s | 1.46, 1.65 | 1.45, 1.45 | 3.49, 4.10 |
| the longest, s | 7.5, 15.5 | 7.4, 18.5 | 10.4, 17.8 |
| of 160 tickets: undecided; wrong | 17; 0 | 21; 2 | 24; 0 |

## What it shows

The pace takes 43% off the servers' CPU, and the exception for trouble wins back all of the two seconds that it would add to a verdict.
The exception is free: it adds 9% to the messages, and the difference in CPU is lost in the noise between runs.

Two guesses were wrong. I expected the gain at the edge alone, but the nodes gained as much, 11 µs a report.
And I expected the median to suffer even with the exception, since those who were spared are witnesses too, and they do wait. It did not move.

The edge's cost fell by half, not by four fifths: checking rows, handshakes of those who join, and the work of each process do not depend on the pace.

Both wrong answers were a provisional `none` for a viewer in trouble. Two in 160 cannot tell the pace from chance, as the tickets' spans differ between runs.
A later run of the second way, with 12,000 participants and newer rules, had none wrong in 4,000.

## The choice

Both stay, since the pace is one number that the server tells its clients: `--pace`. Every client sends trouble at once.
At 1 nothing waits in a client, so a crash loses less, and a room turns final up to 4 s sooner.
Where CPU matters, `--pace 5` costs a live verdict nothing that this run could measure. An overloaded edge raises the pace by itself, for the same reason.

## At the peak

The pace was to become the default if it reached 6 µs and kept a right verdict within 3 s. 1.5 million real connections on three nodes, for 80 s each, one after the other on the same machines:

| | each second | pace 5, trouble at once |
| --- | --- | --- |
| µs a report: nodes, edges | 7.6, 8.3 | 6.7, 4.5 |
| tickets, p50 and p99 | 31 and 105 ms | 23 and 81 ms |
| of 6,667 tickets, undecided | 330 | 716 |
| a shared fault's first right verdict, median | 1.86 s | 1.92 s |
| prompt acks, median | 0.26 s | 2.3 s |

The verdict comes in time, but 6 µs is missed, and twice as many live tickets get no answer. A viewer's own link shows only against healthy witnesses, and theirs are the reports that wait.
So the default stays at 1. Nodes gain less than they once did, as most of their cost is now in each report and not in each message.
