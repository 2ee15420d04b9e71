# Restarting while a peer is dead

## The problem

A restarted copy B must hear both other voters, as its disk [may be an old copy](forgetful-disks.md). With A dead, any restart of B took their shards down until an operator vouched.

## Options

| option | verdict |
| --- | --- |
| A clean-shutdown marker on the disk | A copy of the disk has it too |
| A token on the disk that one peer accepts once | Safe if only one peer holds it, and if a late message cannot bring it back. It does nothing for a crash, nor for a crash just after the start |
| Tokens with both peers | B redeems one with A, runs, is rolled back, and redeems the other with C |
| Drop a dead voter from the members | It covers crashes too. But the node is copied whole when it returns, and reads need the leader while it is a learner |
| **An anchor**: B tells C where its log ends, and ignores A until C releases it | Chosen. Nothing is on disk, the next process inherits it, and a stop is only the case in which B does nothing more |

The anchor is the one that also shortens the unknown state: B can set it while it runs, once A has been silent for 60 s. A crash or a wipe of either survivor then needs nobody.

That has a price, which no scheme avoids. If B can restart on C's word alone, then A and B cannot go on without C. So if C fails before A returns, an operator is needed, where plain Raft would have gone on.
After 60 s, A has nearly always restarted, and would wait for C anyway. A shorter time would turn a partition that moves from A to C into an outage.

What stays unknown: a crash within those 60 s, and both survivors going down together, as in a power cut. Anchors on disk would cover the second, and would be rolled back with it.
There the shards refuse, and `status`, `/readyz` and the alert give the command.

A `vouch` overrules an anchor, of which a peer that is cut off cannot hear. So [a hold lapses, and the vouch outwaits it](bugs/stale-anchor.md).

## A mistaken vouch

B and C went on in the same terms as before, so the returning A had other entries at indexes that it had committed, some under the same term. Raft has no way back from that.
A vouch now raises the term to the next multiple of 2^32. No term is used twice, the new log outranks the old, and a copy that sees such a step asks the leader for the term of its last committed entry.
If that differs it is emptied. Emptying after every vouch would be simpler, and would copy a node's whole history after a right one.

## The simulation

It runs the real replicas and the real log, on disks that forget unsynced writes, on one goroutine. `testing/synctest` was the first thought: it fakes time but not the order of goroutines, so a seed would not replay.
The log instead has a `Step` that the simulation calls. Messages are lost, repeated and held for up to 7 s. Each run has 60 faults, and one disk at a time is wiped or put back to one of its last five copies.
Every apply is compared with all earlier ones, and a read is checked in every tick. A run takes about 0.1 s.

Each guard was taken out in turn. The figures are failing seeds of 200, in the two random tests:

| taken out | without moves | with moves |
| --- | --- | --- |
| hearing both peers | 134 | 67 |
| waiting for the release to be confirmed | 35 | 17 |
| inheriting the anchor | 18 | 6 |
| ignoring the third voter | 3 | 1 |
| the peer's id, which voids a late anchor | 3 | 0 |
| the end of the log in the anchor | 0 | 0 |
| voiding the anchor when the members change | 0 | 0 |

The last but one got a scenario of its own, which fails on every seed without it. The last is checked on both sides, and taking out the holder's check alone shows nothing, so it rests on reasoning.
Without the comparison after a vouch, the returning copy never catches up in 193 seeds.

It found two faults on its first runs:

- A copy went on believing in an anchor that its peer had forgotten in a restart, so the second step of a rolling restart hung. Anchors are now sent again four times a second.
- In 2 seeds of 300, two copies split the vote for ever. Their waits were equal, as one counted the dead leader's place and the other had never known a leader, and nodes tick on the same moments.
  This was in 1.0.0. A repeated election now waits a random tick or two more.
