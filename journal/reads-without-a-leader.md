# A ticket reads from any two copies, not through the leader

## The problem

The peak's ticket p99 was 121 ms on one set of machines and 400 ms on the next, with the same code. The target is 100.

## How I found out

I logged every call of a peak run (1.5 million connections, 12 nodes), with its time in the network, waiting for the replica, and working.
Beside each node ran a goroutine and a separate process that slept for 5 ms and noted when they woke late.

One machine of the twelve was on a busy host. The outside process overslept there 130 times in 90 s, and at most 18 times on any other. A call to it took 10 ms
at the median, against 2 to 7. It led one of the keynote's eight lanes, so **every round of every ticket waited for it**. All but one
of the calls that waited over 120 ms were to it, or in the two seconds when it stalled and followers waited for its read barrier.

So hedging had been useless where it mattered: a follower must ask the leader how far the log is committed. I had put the stalls down to our own seals
and collections, and tuned those. A cluster always has a slowest machine, and a keynote touches most of them.

## Options

| option | |
| --- | --- |
| Leases, so that a leader reads with no heartbeats | Not built. It trusts clocks, which a paused process breaks, and the leader is still in the way |
| The leader answers at once, and its term is confirmed beside the later rounds | Built in `bae6896` and removed in `5148da5`, before a peak run. It hides the barrier's hop, but the first round and the confirmation still wait for a sick leader |
| Confirm the term with the followers directly | Not built. One hop fewer, and the same flaw |
| Hold acks until followers have applied, and read from them | Not built. A read could still see a watermark at the leader that the next read, at a follower, lacks: `final`, then `provisional` |
| **No copy applies an entry until two know that it is committed** | Chosen. Whatever was acknowledged or read is then known to one of any two copies |

The ticket asks all copies for their commit index, and goes on when two of each shard have answered. That is the second fastest of three, which has
almost no tail. It costs every ack one more hop, with no fsync, and nobody waits for an ack. While members change, or before a restarted copy has caught up,
the copy declines, and the read falls back to the barrier. [docs/replication.md](../docs/replication.md) has the argument.

I had planned a moving average of each node's latency, to choose copies by. The poll makes it needless: the order of its replies is a measurement that is a millisecond old.
Since copies lie on neighbours in a ring, three nodes hold all eight lanes of a keynote.

Two rounds also went. The first one now brings the reports of the senders that earlier tickets on the room needed. And when an agent has picked one of
several namesakes, the first round is asked on the likely day, in place of a look-up. Both are guesses that are checked, and a wrong one costs only the round.

## Results

One peak run each, 90 s and 7,500 tickets, in ms as p50 / p99. The second set of machines was quieter: the generator's own CPU was 29% lower, and
calls took 1.7 ms at the median, not 3.9. Nodes had also become cheaper in between. So the table overstates this change, by up to half.

| | `69eb5c0` | `c7da646` |
| --- | --- | --- |
| tickets by id | 60 / 333 | 15 / 50 |
| typed tickets, which on a keynote take two requests | 128 / 511 | 27 / 78 |
| the poll | | 2.3 / 11 |
| a first round's wait for its replica | 1.8 / 43 | 0.1 / 1.5 |
| calls for each of a keynote's rounds | 8 | 3 to 4 |
| rounds that asked for the senders, on the keynote | 4,776 | 22 |

With a node paused, the p99 of those 10 s was 344 ms, where an earlier run had 655. With one killed it was 78, where it had been 264.
What is left under a pause is the client's own 300 ms, for the one ticket in twelve that it sent to the paused node.

## What the rule needed in Raft

The first sketch let the news of a commit ride on the next append. A read at a follower would then wait up to 32 ms for it, and one at the leader twice that.
So the leader announces each commit at once, in a heartbeat. The library would tell a follower only as far as that follower has fsynced, which is as slow.
But a log that ends in the leader's term is a prefix of the leader's, so the follower takes the commit index up to its own end.

Working through changes of members found two holes. A copy that has just been removed can hear of one more commit, so it stops applying, and its word does not count.
And a snapshot can bring members that are newer than the log, so it counts as a restart. A restarted copy now replays its log only once it has heard a leader.

`TestFollowersKnowOfEveryAck` fails at its first write without the rule. The fault harness's slowest ticket, in ms, on a loaded machine, with two seeds each:

| while a node is | through the leader (300, 301) | by poll (302, 303) |
| --- | --- | --- |
| paused | 321, 324 | 25, 52 |
| cut off | 287, 413 | 16, 151 |
| killed | 433, 299 | 128, 132 |

## A majority of one

A review asked what a poll makes of a node that has founded a second cluster at a member's address. It said that it was the only voter, so its
answer was a majority, came first, and sent the read to it: rooms came back unknown. The test then showed that it also acknowledged writes for shards that the
address had led. Dropping its answer from the poll would have left those, and the hedged reads, so every read and proposal now names its cluster.

## The same copies for a storm

Choosing by the order of replies alone spread a keynote's tickets over all three copies of each lane, and each had to count a storm's shared polls for itself:
a third of the nodes' CPU on a room of 250,000. Since `0df064a` every process sends a large room's tickets to the same copies, and leaves one only while it is slow.
I did not measure that change alone, and [stragglers' tickets](polls.md) turned out to cause most of the misses.

In an overload the commit index is too far ahead to wait for. [A later rule](tickets-on-a-starved-node.md) lowers it where all three copies answer.
