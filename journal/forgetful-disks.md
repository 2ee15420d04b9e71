# Starting on a disk that may have forgotten

## The problem

Raft assumes that a disk keeps what it has synced. A node may come back with an empty directory, or with an old copy of its
own. Let A and B commit an entry that C lacks. If B forgets it and A is out of reach, B and C elect a leader without it, and
an acknowledged report is gone. `TestForgetfulDiskDoesNotVote` plays exactly this.

## Options

1. **Detect the loss locally.** An empty directory is easy. For an old copy we considered inode numbers and change times,
   a clean-shutdown marker, and a counter outside the directory. A block-level snapshot keeps all of the first two, and the third
   is lost or rolled back with the machine. Not built: each catches `cp -a` and misses the case that happens in production.
2. **Ask the peers after every start, and rejoin under a new id if entries were lost.** Safe, but a change of members needs
   the directory and a majority. After a power cut on all nodes with one disk wiped, the directory is in the same trouble as the shards.
3. **Ask the peers after every start, and keep the id.** Chosen.

## What was built

A replica starts in quarantine, with no Raft at all, and asks every other voter for its term and the end of its log. Every
majority that counted on this replica includes one of them. So it takes their highest term, marks it as voted in, and
remembers their best log as a floor. From then on it is a normal follower, except that it votes as if its log ended at the floor
and does not stand, until it gets there. It may acknowledge at once, because what it acknowledges it really has.

That one path serves a normal restart, a power cut, an empty disk, an old copy, a damaged log and a new learner. It therefore runs on
every start, and not only on the rare day that it matters.

Keeping the id has two consequences inside the library, found by reading it:

- The leader never lowers what it believes a follower has, so it would never send the lost entries again. When a follower
  rejects an index that it had acknowledged, the leader has itself elected again, which resets that belief in one round trip.
- A heartbeat carries a commit index on the strength of old acks. On a short log the library panics, and on a diverged log it
  would commit the wrong entries. A follower takes it only as far as this process has acknowledged, and asks to be probed.

## Evidence

Each guard was taken out in turn, to see that a test notices:

| taken out | result |
| --- | --- |
| the quarantine | `TestForgetfulDiskDoesNotVote` fails |
| the floor on votes | `TestOldCopyVotesAsIfItHadNotForgotten` fails |
| the leader's new term | `TestOldCopyUnderTheSameLeader` fails: the node never gets ready |
| the limit on a heartbeat's commit | the library panics: `tocommit(5) is out of range [lastIndex(1)]` |
| waiting for the fsync | `TestPowerCutOnAllNodes` and `TestFullDisksNeverAcknowledge` fail |

The first round of tests had nothing for the floor: with the leader dead, the quarantine alone gave the right result. That test
needs a leader that answers but cannot pass its entries on, which a full disk provides.

## The price

With one node down, a second one's restart stops their shards until the first returns or an operator vouches. We looked for a way
around it when the survivor C has been the leader throughout. There is none: between C's last contact with B and B's return, A and
B may have elected a leader and committed, and C sees the same as if they had not.
That holds only if B is free to work with A, which [an anchor](anchors.md) rules out beforehand.

When a majority of copies know that they have lost data, the shard also waits for an operator. Going on with the best log left
would nearly always be right, and would be silent when it was not.

## Founding

An empty founder must not take a wiped cluster for a new one. It writes a first state only when every founder says that it knows
no cluster, and runs only when every founder has written one. With a single step, a founder that saw the cluster already running
would start empty, and a shard whose three nodes all did so could not be told from one that had lost every disk.

## A learner that was ahead of every voter

Random power cuts on a cluster that was growing from one node left a shard with no leader for good, in one seed of 36. The founder had sent entries
before its own fsync, and lost them. The learner had them, so they set the floor, and a learner cannot lead.

| option | verdict |
| --- | --- |
| Count only what a learner knows to be committed | That index is not synced. With an old disk at the founder, an acknowledged write could be lost |
| Let `vouch` end the wait | It needs an operator after a plain power cut |
| **Send a learner only what is synced, while there are under three voters** | Chosen. The floor stays as strict, and clusters of three pay nothing |

`TestPowerCutWhileASecondNodeJoins` failed six times of six without it.
