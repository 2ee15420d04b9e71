# The tail of a keynote's tickets at the full peak

## The problem

On one machine a storm's p99 was 20 to 75 ms. On twelve, at 1.5 million reports a second, the first run gave a median of 76 ms
and a p99 of 684 ms, with the nodes' CPUs under half busy.

## How I found out

**Wrong guess: lane locks.** I was sure that a slow timeline held a lane, Apply queued behind it, and every barrier behind Apply, and I had
sketched copy-on-write rosters. An 8 s execution trace of one node showed 0.13 s of waiting for lane locks and 11.8 s in read barriers.

Then I timed each of 110,000 calls to a lane, split into the network, the wait for the replica, and the work. In ms, p50 / p99:

| round | network | wait | work |
| --- | --- | --- | --- |
| first, with the barrier | 3.2 / 20 | 2.2 / 42 | 0.4 / 4.6 |
| the senders' accounts | 3.0 / 16 | 0.1 / 5.6 | 0.0 / 2.4 |
| the crowd | 3.8 / 18 | 0.1 / 9.6 | 1.7 / 12 |

Two things stood out. These virtual machines' network is slow and uneven, and a round waits for the slowest of twelve nodes, so a typical
round costs the 92nd percentile of a call. And one node or another stalled for about 100 ms, 0.6 times a second.

## What I changed

Each row is one run of 40 to 130 s, on shared hosts, and includes the other commits of that time.

| change | p50, ms | p99, ms |
| --- | --- | --- |
| the first run, with a node killed | 76 | 684 |
| huge pages and fewer log entries | 57 | 363 |
| a seal only copies memory while its shard waits; no separate round to look the room up; a hedge after 20 ms; edges' rounds out of step | 64 | 381 |
| lanes of 8,192 instead of 2,048 | 36 | 109 |

The third row is a disappointment that I kept. Each part removes a cost that is there (a seal's pause is now under 10 ms nine times in
ten), and the slices without a spike fell from 300 to about 200 ms. But the median did not move, and I cannot show from one run that the four helped.
What mattered was asking fewer nodes. See [lane-size.md](lane-size.md).

## What failed

- **A 250,000-viewer room, three nodes and the generator on 8 cores** collapses: a ticket during a room-wide fault costs about 135 ms of CPU, reports
  back up, and barriers time out. I bounded the cores that large rooms' questions may take, and dropped those whose caller has gone. It changed little
  (611 of 1,000 refused, against 641), because the bound is for each process and three shared the machine. On 32 cores the same room has a p99 of 98 ms.
- **6 million reports a second on 20 nodes** saved 4.7 million and refused two tickets in three, with nodes and generators both out of CPU.
- **The same on 36 nodes** saved all 5.95 million a second, and still refused half the tickets.

## Afterwards

The stalls were not ours: see [reads-without-a-leader.md](reads-without-a-leader.md). The crowd's cost is in [polls.md](polls.md).
