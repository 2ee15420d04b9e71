# Tickets that do not feed an overload

## The problem

Three nodes held to two cores each at the peak refused two tickets in three, and saved under a tenth of their reports. A review had named four loops
on the read path. A profile of that run showed a fifth, which was the largest.

| loop | how it showed |
| --- | --- |
| When reports back up, every session owes, and each ticket's coverage went through them all | 26 to 35% of a node's CPU, against 2% when calm |
| A call that took 100 ms went to a second copy and a third, and the API client repeated the ticket at 300 and 600 ms | by reading: up to nine times the work. `Overloaded` was retried too |
| Work went on after its caller had gone, and a room's home lane went round the only queue | by reading |
| A copy 12 entries behind was passed over | at the peak a shard takes 450 entries a second, so that was 27 ms |

## Coverage

A ticket read three records of each session that owes: its stay, its ledger, and its names, to rank it among the five that a verdict names. Each was a cache miss.

| option | |
| --- | --- |
| Cache the count for a tick | not built: a ticket must see all that was acknowledged before it |
| Estimate from the dense list of frontiers | not built: a frontier is a report's end less its error, so a badly placed session would seem to owe |
| **Read two cache lines of each steady session, prefetched, and rank nobody** | chosen. The five are the complainant, the stage, and the first by id, which the roster's order gives |

## Hedges

All hedges of a process share one token bucket (`lib/retrybudget`): a tenth of the first calls, and a burst of 50. The API client has its own.

A budget alone would break the promise that a paused node costs no ticket, as a third of all calls may go to it. So a call that finds no token asks the node how far its log is,
which queues behind nothing. If it is silent, or after 240 ms still has not applied what the call needs, it is not working on the call, and the hedge is free.
The API client has no such question. It takes a node that has given no lasting answer to anybody for 300 ms as stuck. At first I counted any HTTP answer,
but a node that is cut off from its peers answers 503 all the time.

The calls that outlast 20 ms are mostly the dearest, a straggler's six probes. A tenth of the calls could then be half of the work, so each probe adds 8 ms to the wait.

`Overloaded` is not retried. In its place, a node that was slow or refused is passed over by new tickets for 500 ms, which spreads a hot room over its other copies.
If such a node is asked all the same, all copies are busy, and only a stuck call is hedged.

`Known` is a CBOR array, so a lag in milliseconds would have needed a new method. Each router works out a log's entries a second from the indexes that it sees anyway.

## The queue

Every question to a lane waits in `lib/fairqueue`, which shares places between rooms by the time for which each held them. A limit on the number of questions would let a room with dear ones take everything.

With one line, a ticket under overload would wait in each of its rounds, and time out with most of its work done. So later rounds go first, and only a first round is refused, after 1 s.

## Results

`TestHedgesAddLittleLoadAndOutliveAStuckNode` holds the bound: 2,000 questions to three slow copies make at most 2,250 calls.
Offered four times their capacity for tickets, three nodes of one core accepted 72 to 94% of it in nine runs on a busy machine, and a small room's p99 was 0.2 to 0.4 s (`go run ./test/faults overload tickets`).
With a node paused for 10 s under 15,000 tickets a minute, none was refused and the slowest took 639 ms (`bench --fault pause`).

In that flood the room's queue at the API stood full, so each accepted ticket waited 1.4 s, and the collector spent 7% of the CPU on the waiters' stacks. The queue is now short for as long as it refuses, and the median is 0.3 s.
I expected that, and the end of hedges on busy nodes, to raise the accepted share too. The last two runs gave 76 and 85%, which shows nothing either way.

That trial also showed that its tickets had become five times dearer than in 1.0.0. The new rules ask who was hit at one moment of an outage, and the answer built a map of everybody's streams
to list a few of them. It now marks who was hit, and looks up the streams of those that it lists, and those few people's reports are cached.
That took the trial's capacity from 290 to between 570 and 770 tickets a second. 1.0.0 had 1,540, measured at a quieter time. The rest is the rules' two further rounds.

## The queue counted lanes

The fault harness (seed 61) had four tickets refused within 100 ms, just after an outage. Its keynote has some 860 lanes of four sessions, and each lane took one of the
room's 4,096 waiting places, so a dozen tickets at once filled the queue with almost no work. A request now has 32 lanes in the queue at a time. A room of 250,000 has 31 lanes of the default size, so nothing changes for it.

## A lone ticket was refused

`TestAGrownClusterFindsEveryRoomAndUsesEveryShard` once failed under the race detector on a loaded machine. Its only ticket, on a room of six, was told that questions "come faster than a node can answer them".
Two lanes cannot fill the queue, so it had waited for a second. The queue and the shares of the cores belong to the process, and there the nodes of all parallel tests share them. One node that is behind with its reports cuts the places for all.

But the limit was wrong on a real node too. It took any long wait for a flood, also when other rooms, the search for incidents or a stalled machine held the places. A refusal then sheds nothing.
A queue for each node would have mended only the test. Now a room's question is refused for waiting only while over 32 of them wait, which is what one request can bring. The others wait until their callers give up.
I did not make that run fail again, so which work held the places is not known. `TestAFewAreNotRefusedHoweverLongThePlacesAreHeld` has them held by the same room and by another.
