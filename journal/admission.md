# Admission of tickets

## The problem

A keynote's storm must not stop a small room's tickets, and past capacity a node should go on answering at about its capacity.
A ticket is refused after 1.8 s, so work that starts too late is wasted twice: it uses the CPU and gives no answer.

`go test ./test/cluster -run xxx -bench Storm/2000 -benchtime 1x -count 3` puts 2,000 tickets a second, open loop, on a room of
20,000 viewers, and 20 a second on a room of 8. One node has two cores and answers 500 to 600 a second. The figures are the range of
three runs of 5 s on a shared AMD EPYC machine that was busy with other work, and busiest during the first row.

| admission | storm's answers a second | small room answered | its median wait | its longest |
| --- | --- | --- | --- | --- |
| none | 55 to 288 | 67 to 100% | 493 to 1,887 ms | 6,093 ms |
| one queue for all rooms, 64 turns | 537 to 750 | 34 to 50% | 1,022 to 1,130 ms | 1,994 ms |
| a queue for each room, 128 turns, half for one room | 501 to 642 | 100% | 144 to 195 ms | 1,242 ms |
| the same with 32 turns | 583 to 621 | 100% | 41 to 46 ms | 464 ms |
| the same, waiting up to 1.3 s in place of 1 s (kept) | 512 to 521 | 100% | 42 to 60 ms | 423 ms |

The losers were one-line changes to `limits.go` and `tickets.go` at 96067ca: a million turns, and one key for every room.

## What it showed

- With no gate, all tickets share the CPU and nearly all run out of time together.
- One queue saves the throughput, but refuses by arrival, so the small room loses as large a share as the storm.
- I first chose 128 turns, so that a storm would fit while an election holds every ticket for a second. That was the wrong tool:
  held tickets can wait in the queue just as well, and every extra turn slows all that have one. So turns are 16 a core, and the
  queue's wait grew to outlast an election. The 1.3 s is reasoned, not measured against an election.

## The design

Each kind of work has a gate of its own, so exports and timelines cannot take tickets' turns. A gate is two semaphores in a row, the
room's and then the node's. A room can thus have at most half the turns' worth of tickets in the node's queue, which is as fair as
round-robin here, with no scheduler to write.

A free-text ticket queues under the word most likely to be its room, because finding the real room is itself work behind the gate.

Request bodies are charged to a memory budget as their bytes arrive, not by their announced length. Otherwise eight stalled uploads
of 32 MiB would hold all of it.

## When a post became nearly as cheap as its refusal

After the speed work the overload trial's `both` scenario accepted 60% and 68% of capacity, against its limit of 70%. Tickets kept half of their capacity,
and reports a sixth. A post holds its turn until it is committed, and with tickets filling the cores that takes 150 ms, so 64 turns a core were the cap.

One run each, on a busy machine. The capacity that the trial measures moves with the machine's load, and what it offers moves with that.

| turns a core | capacity, batches a second | batches accepted | tickets accepted | share of capacity |
| --- | --- | --- | --- | --- |
| 64 | 8,153 | 1,330 | 684 | 68% |
| 128 | 11,328 | 2,127 | 590 | 64% |
| **192** | 7,750 | 3,317 | 651 | 104% |
| 256 | 11,654 | 3,578 | 511 | 69% |

192 gives reports two and a half times as much beside a flood of tickets. The 104% flatters it, as that run measured a low capacity.

**It does not mend the trial.** With 256 turns and the capacity at 11,654, `reports` alone accepted 50%. A batch of 50 now costs the three nodes about 215 µs,
and a 429 about 55 µs, nearly all in `net/http` and the kernel. At three times the capacity, refusals take over half of the cores.
70% would need a refusal of under 30 µs, which is what writing the answer costs on loopback. The limit was easy to meet while posts were slow.

Not built: holding a 429 back, or not reading from its connection for a second, to slow a client that ignores `Retry-After`. A refusal should be quick,
and behind a proxy a connection is shared. Our own clients back off, and WebSocket floods stay above capacity.

## Turns on one core

Beside a flood of posts, each of a ticket's hops waits behind hundreds of them, so 32 turns let tickets have only a fifth of their capacity, and `both` accepted 73 and 78% in all.
With at least 64 they got a third, and `both` 90% of a low capacity, in one run. A small room's median in the flood of tickets alone rose from 31 to 74 ms. Nodes of four cores or more had 64 already.
