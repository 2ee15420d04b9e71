# A copy deleted its history before it had fetched any

After two right vouches, a survivor that was far behind emptied itself, which left the shard on one disk.

**Cause.** The leader could compare only entries that were still in its log, and took "cannot tell" for "differs". A copy that differed was emptied first, and filled afterwards.

**Fix.** The leader can now tell in the usual cases: all that one era commits is one history, and it remembers where the terms that it has cut ended. A copy that does differ changes nothing until it has fetched the group's whole machine. Its own history and log then move to `DIR/aside` (`multiraft/aside.go`).

No command reaches a copy there, so it is deleted at the shard's next erasure, when the copy moves, after the retention, or when the disk is short. A promise to erase outranks data that an operator has given up.

**Tests.** `TestARightVouchDeletesNoHistoryBeforeItIsReplaced`, `TestACopyThatAVouchLeftOutIsSetAsideUntilAnErasure`.

**Cost.** A copy that is set aside takes disk until it goes, and no command merges it back. A marker file beside the old machine was rejected: release 2.0.0 would open that machine under the new log.
