# A founder on a disk from when it was alone split the cluster

The part of `DIR.peers` is superseded by [init](../init.md#a-wrong-guess).

It was ready at once, called saved rooms unknown, acknowledged alone, and never rejoined.

**Cause.** A restarted copy asks the other voters, and on that disk there were none.

**Fix.** A lone voter waits until each node in `--peers`, `DIR.peers` and its map has said that it knows no later map (`membership/alone.go`), and then asks every copy that the latest map names.
If an operator wrongly vouches for it, it is the founder that gives way when it meets the others, though its era is later: their members show that the group has grown since.

**Tests.** `TestAFounderWithADiskFromWhenItWasAloneCatchesUpFirst`, `TestAFounderOnADirectoryFromBeforeTheClusterGrewLosesNothing`, `TestAFounderThatWaitsForAStrangerCanBeVouchedFor`, `TestAFalseVouchForAFounderDoesNotRollBackTheOthers`.

**Cost.** A founder that is restarted with new nodes in `--peers` serves only once they have all been started, or after a vouch. It cannot tell that from an old disk. One answer is not enough, as the cluster may have grown by another of them.
