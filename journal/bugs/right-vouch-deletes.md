# A copy deleted its history before it had fetched any

After two right vouches, a survivor that was far behind emptied itself, which left the shard on one disk.

**Cause.** The leader could compare only entries that were still in its log, and took "cannot tell" for "differs". A copy that differed was emptied first, and filled afterwards.

**Fix.** The leader can now tell in the usual cases: all that one era commits is one history, and it remembers where the terms that it has cut ended. A copy that does differ changes nothing until it has fetched the group's whole machine. Its own history and log then move to `DIR/aside` (`multiraft/aside.go`).

No command reaches a copy there, so it is deleted at the shard's next erasure, when the copy moves, after the retention, or when the disk is short. A promise to erase outranks data that an operator has given up.

**Tests.** `TestARightVouchDeletesNoHistoryBeforeItIsReplaced`, `TestACopyThatAVouchLeftOutIsSetAsideUntilAnErasure`.

**Cost.** A copy that is set aside takes disk until it goes, and no command merges it back. A marker file beside the old machine was rejected: release 2.0.0 would open that machine under the new log.

## The test failed once on a busy machine

It found a copy set aside that had only been behind. A follower applies and checkpoints what is committed, whether or not its own log is synced. The test cut its power just after a checkpoint, and the log lost the entry whose term the comparison needs. With fsyncs of 3 s on that node it failed both times that I ran it.

Setting the copy aside is right there, and loses nothing. Its history does not say which era it is from, and a repair may have fetched it from any peer. To take it for the log's era could leave two histories serving after a false vouch.
So the test now makes its premise true: its last write before the cut needs that copy's fsync. Its checks are the same, and it passes with the slow disk too.
