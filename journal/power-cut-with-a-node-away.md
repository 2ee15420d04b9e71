# A power cut from which one node stays away needs a vouch

All three nodes lose power, and A does not come back. B and C answer 503 until an operator vouches. With three copies that cannot be fixed, given two promises:
a write is acknowledged by any two copies, and it survives one disk being put back to an old copy.

## The proof

Take two runs that are the same until a moment T, at which B's disk is copied.

| | run 1 | run 2 |
| --- | --- | --- |
| at T | the power goes | C loses power. A and B go on |
| then | | A and B acknowledge a write W, lose power, and B's disk is put back to the copy |
| at the restart | B and C have their disks as of T, and A is away | the same |

In run 2, W must be acknowledged: one node is down, and the service goes on with two. Only one disk is put back, so W must not be lost, and only A has it.
So B and C must not answer without A. But they hold the same bytes in both runs, have no memory, and hear nothing from A. Whatever they do in run 1 they do in run 2.

## What was checked

| way out | why it fails |
| --- | --- |
| A marker or a counter on B's disk | It is in the copy |
| C notes on its disk that it has lost touch, or has not | C stops at T in both runs |
| Clocks | B's disk was last written at T in both, and the outage may have any length |
| B anchors itself to C, on disk, before T | Then A and B could not acknowledge W, so C's death would stop the shard. A token that B may drop alone is in the copy too |
| A and B wait before they go on without C | Run 2 is then longer, and ends the same |
| A witness outside the three: the archive, an edge, a fourth node | It would work, if A and B had to write to it before they went on without C. That is a fourth copy of the fact, and the service would then need it in every failure |

So the refusal stays. `TestACopyOfACleanlyStoppedDiskIsNotTrustedTwice` and `TestForgetfulDiskDoesNotVote` play run 2, and `TestTwoCopiesThatAreVouchedForAfterABlackoutGoOn` plays run 1.
