# Electing a leader in under half a second

## The problem

A ticket must be answered within 1 s while a node fails, and it cannot pass its read barrier until each of its shards has a
leader. A ticket on a keynote touches every shard, so it waits for the slowest of several elections: the tail matters, not the median.

## Options

The library's timer waits a random time between one and two election timeouts. With 50 ms ticks and a timeout of 7, that is 350 to
650 ms. A follower also ignores a candidate until its own timeout has passed, and a split vote costs a whole further round.

The alternative never ticks a follower's Raft. The first follower in the map's order stands after 350 ms of silence, and the second
100 ms later. A follower is willing to vote after 250 ms, and a pre-vote that fails is repeated after 100 to 200 ms.

`BenchmarkFailover/cut_off` times a write and then a read on both followers, from the moment the leader is cut off.
Two runs of 30 each, on loopback, on a busy 32-core machine:

| timer | median | slowest of each run |
| --- | --- | --- |
| the library's (`tickFollower` calling `Tick`, timeout 7) | 430 ms | 671 and 1,077 ms |
| staggered | 385 ms | 431 and 440 ms |

The medians hardly differ, and the library's tail alone would spend a ticket's whole second. Staggered was chosen.

## Other ways to lose a leader

20 of each, with the staggered timer:

| the leader | median | slowest |
| --- | --- | --- |
| cannot send | 383 ms | 495 ms |
| is cut off from its peers, but not from the client | 422 ms | 540 ms |
| can send but not hear | 582 ms | 586 ms |
| has a full disk | 5 ms | 216 ms |

A deaf leader keeps its followers content with heartbeats, and the library's quorum check takes up to 1 s to depose it. So a leader
that has heard no majority for 300 ms stops sending. A leader with a full disk commits on its followers' disks while it hands over.

## What short timeouts cost

- Time is counted in ticks, so a stalled process does not blame its leader for its own absence. A false election needs both
  followers to miss the leader for 250 ms.
- A vote must be synced. On a disk whose fsync outlasts the timeout, each election would be overtaken by the next. Doubling the wait after each
  election that gives no leader was not enough: with fsyncs of 600 ms, `TestElectionOnSlowDisks` took 16 to 30 s, as the two followers
  kept deposing each other. With the wait also stopped during a replica's own fsync, it takes 9 to 16 s.
- A first version handed over at shutdown only to a follower known to be current. A leader elected a moment before knew of none, and
  stopped as the leader. Now the more pressing the reason to leave, the less is asked of the successor.
- At twice the peak's load, leaderships were handed back to overloaded nodes over and over, and shards refused writes for a minute. A handover stops writes until the
  successor has synced them all. A follower counted as fit if it applied in time and no fsync took 1 s, so one with fsyncs of 450 ms was tried every 750 ms, and failed after 500.
  It must now also have synced what was committed 150 to 300 ms ago, and each attempt doubles the time for which it must keep that up.
  `TestNoHandoverToADiskThatLags` shows the first. I infer that this was the cause: the nodes' logs of that run were lost.

## Elections with no fault

At the peak on three nodes, a follower stood for election about once a minute. I had guessed fsyncs or page faults. To find out, each node kept Go's flight recorder running and wrote it out
whenever a sleep of 20 ms took over 150 ms. A second process on each machine timed a real-time thread on every core, and a one-byte TCP echo to each peer. No core ever stalled. There were two causes.

**Timers wait for the collector.** Go keeps a timer on the thread context (P) that set it. A P that takes up a dedicated marking worker runs no timer until marking ends, which took 300 to 900 ms, every 6 s.
Another P runs them only when it finds no other work, and our appliers, which yield every millisecond, always left some in the queue. All six traces showed it. It held up Raft's tick, and equally the log's pause and a ticket's hedge.

| the busiest node, three stretches of 30 s each, in turn | the latest timer, ms |
| --- | --- |
| 8 Ps; up to 8 appliers and 8 sealers | 57, 848, 727 |
| 8 Ps; 5 of them together | 24, 66, 116 |
| 8 Ps; 4 | 18, 38, 29 |
| 12 Ps; 7 | 64, 23, 157 |

So some Ps must be left over beside the collector's quarter and the background work. A node now has more Ps than cores, which also [helps tickets](overload.md#tickets-first).

**Links stall.** With the timers mended, two candidacies were left in six minutes. Each matched an echo that took 0.5 to 3.3 s between one pair of machines, and echoes of 120 to 300 ms came several times a minute.
The timeout of 350 ms dates from when tickets waited for a leader. They [no longer do](reads-without-a-leader.md), so a busy node now waits longer: 50 ms more for each 2 MiB a second of log, up to 1.15 s in all.

| option | |
| --- | --- |
| 1 s everywhere, as etcd has | Not built. A small cluster's links are quiet, and its writes would stall three times as long for nothing |
| remember a late leader for longer | It was there already, and learns only after the first stall |
| **by the log's rate** | At the peak, writes to a dead leader's shards wait 0.8 s more. The edges hold 1.5 s |

My first version took the rate from the replicas' measure of load, which leaves out catching up. So a node that had restarted 50 s before had no slack, stood first when another was paused,
and won six shards whose logs it had yet to apply. The rate now counts all that enters the log.

Afterwards five calm minutes at the peak had no candidacy, and in the runs with faults at the peak none came before the first fault, but for one in a ramp's first second.
At 6 million there were some in the first 25 s after the start, when the logs were still quiet, and seven at the end of six minutes of overload. Those seven were of single shards, and I have not found their cause.

A link that is silent for seconds is a fault, and still brings a pre-vote. That elects nobody while the third copy hears the leader.

## A wait that had no end

An election is not called a failure while the disk is still syncing. But that is the node's disk, not the group's. With one node dead, fsyncs of 150 ms and one split vote,
the other shards' writes kept both disks syncing, and the shard never stood again: 210 s in the fault harness (seed 134), until the disks became fast.
Waiting only for the group's own vote would be exact, but says nothing of the peer's, which is as slow. So the wait stays, and ends after 1.5 s, doubling with each failed election up to 12 s.
