# `erase again` took a meeting that the erasure had spared

**How it showed.** A review. An erasure frees the room's id and then sweeps all shards, which can take seconds. Its audit entry had only the time of the request's end, so the repeat counted a meeting that began during the sweep as erased.

**Fix.** The entry's `from` is now the time that the room's home gave the erasure, which is later than every registration that it took. If there was nothing to erase, it is the time before the look.
`erase again` has always preferred that field, so older logs and older commands work as they did.

**Tried.** The request's start would bring back what was registered while it queued. For `erase person`, so would the time of its first tombstone: it reads the index after the sweep, and takes what it finds there.
It has the time of its last room, which never leaves a name that the erasure took.

**Test.** `TestARepeatSparesWhatBeganBeforeTheErasuresRequestEnded`. **Cost.** None.

**Still open.** If the person joins another room while `erase person` works through theirs, the erasure spares that session and the repeat takes its name.
`TestARepeatSparesARoomThatAPersonJoinedDuringTheirErasure` shows it, and is expected to fail.
