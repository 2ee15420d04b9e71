# Tickets on a node that has a third of a core

## The problem

The overload trial's `triple` and `quarter` hold three nodes to one core. Tickets' p99 was 0.98 to 1.3 s there, and the limit is 1 s.
[The first round](overload.md#tickets-first) had put that down to Go's run queue, and concluded that only a separate process for reads would help. That was a guess, and the smallest of four causes.

## How I found out

I logged each step of each ticket, each wait for a copy to apply the log, each entry's time in `Apply`, and the stack of any `Apply` that lasted 300 ms.
The runs are shortened copies of the two scenarios: 450,000 participants behind an edge, and 225,000 of the wide mix at the nodes, with 35 s measured on one core.
They count the benchmark's own polls too, so they are lower than the trial's figures. One run each, on a busy machine.

| p99 in ms, `quarter` and `triple` | a ticket | the poll of the copies | the wait for a copy to apply |
| --- | --- | --- | --- |
| as it was, two runs of `quarter` | 941, 1,037 | 149, 147 | 681, 784 |
| two spare threads | 714 to 1,252, and 1,265 | 94 to 124, and 182 | 520 to 1,122, and 979 |
| and slow seals put off the next | 926 and 1,545 | 115 and 219 | 780 and 1,286 |
| and unsealed keys kept by kind | 756 to 894, and 521 | 111 to 127, and 115 | 561 to 779, and 337 |
| **and reads at the highest applied index** | 319 and 352 | 101 and 121 | 229 and 150 |

So the tail was the wait for the log, and never the ticket's own work. In the trial itself, `quarter` was still at 1,311 ms before the last row, and at 487 after it.

## The causes

**A search of a map.** Every review of incidents looked for a few keys among all that the shard had not sealed yet. After a burst of joins that is a million postings
of the people index, and the review held up the log for up to 2 s. A CPU profile showed it as 3 to 9%, which I nearly passed over: it is the length of one stall that matters.
The keys are now kept by their first byte.

**A follower that is still sealing** blocks its log at the next cut, here for up to 5 s. Seals took 13 to 30 s for a period of 10, and over a third of the CPU with their compactions,
against a tenth for saving reports. Their cost is mostly by session, so it does not fall when reports do. See [below](#seals).

**Committed is not applied.** An edge's entry of 250 KB takes 12 ms to apply, and 100 ms or more on such a node. Six shards take turns, so a ticket waited up to 600 ms for entries that nobody had been told were saved.

| option | |
| --- | --- |
| smaller entries, by a hint from the leader | Not built. It shortens the wait, and costs throughput where there is none to spare |
| a machine that a ticket waits for goes first | Built in the first round, and worse: a keynote waits for all of them |
| appliers on threads of low priority | Not built. It speeds up each hop, and lengthens this wait |
| **with all three answers, read at the highest index that any copy has begun to apply** | Chosen. Nothing beyond it has been acknowledged or read, and one copy is there already |

A restarted copy may have applied more than it has now, so it answers with at least the leader's commit index since its restart. One that has left may have too, so all answer with at least the last change of members.
The consensus simulation now has busy machines, and checks every read against all that was ever applied. It fails without the first of those floors, or if two answers are enough. It does not fail without the second, which rests on the argument alone.
With only two answers the old rule holds, so a dead node costs an overloaded cluster's tickets that wait again.

**No idle thread.** With every thread busy, Go polls the network each 10 ms, and the kernel has to schedule the thread that does it. With threads to spare, one sleeps in `epoll_wait`, and the poll's median fell from 41 to between 14 and 25 ms.
The same cause stalled timers at the peak, and so [caused elections](elections.md). It costs a lightly loaded node 2 to 7% of its CPU, in two pairs of runs with and without `GOMAXPROCS`.

## Seals

| option | |
| --- | --- |
| rest after a seal for twice as long as it took (`333f887`†) | A flood of JSON has few sessions and many reports. One slow seal then doubled a stretch, and memory grew by 37% in a run, against a limit of 25% |
| the same, but only as far as reports fall short of one a second for each session (`e1d9e0d`†) | A stretch then holds no more than it would if all were well. But in `triple` all had never been well: unsealed reports went from 0.6 to 3 million, and memory grew by 20 and 30% |
| **the same, but only as far as the log has slowed** | A stretch holds no more than one did before. `triple` skips none, grew by 8%, and saved 99,000 a second in place of 111,000 to 118,000 |

Converting a growing heap to huge pages took another 16% of the core in one run, as fresh pages are dear in a virtual machine. It now gets a thirty-second of the cores.

## What is left

A node with 2,000 relays spends 25 ms on each scrape of `/metrics`. The trial scrapes twice a second, which is 8% of the core. At the usual 15 s it does not matter.

† This commit is not in the repository. [Its work](README.md#commits) lies between `8c148cd` and `28747115`.
