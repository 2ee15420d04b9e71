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
