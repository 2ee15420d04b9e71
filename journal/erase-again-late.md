# A late `erase again` removed a later meeting

**How it showed.** After a restore, an erased room's id was used again before the operator repeated the erasures. The repeat removed the new meeting too.

**Cause.** It spared only a room that was made after the erasure. The restored room was older, and the new sessions had joined it.

**Fix.** A home lane keeps its latest `joined_at`, and the repeat of a room's erasure does not begin if that is after the erasure. The earlier sessions then lose their names, the notes go, and the caller gets 409 with the room's id. `erase again` makes the other erasures before it fails.
A room that was made after the erasure, by the backend's `left_at`, used to be spared whole. Its earlier sessions that have a `left_at` now lose their names.

**Test.** `TestALateRepeatOfAnErasureSparesTheNextMeeting`, `TestARepeatedErasureDoesNotBeginOnceALaterMeetingHas`, `TestARepeatedErasureHoldsForARoomThatWasMadeAfterTheBackup`.

**What remains.** The earlier meeting's ids and reports stay until they expire. History and the archive erase by the lane, and both meetings share one. Emptying the sessions' slots would hide them from some routes and leave their reports in the windows and on disk, which would only look like an erasure.
`TestALateRepeatRemovesTheEarlierMeeting` is marked as a known bug.
Giving a restored room's new sessions lanes of their own would mend it, at the price of a second lane for every such room.

**Cost.** The repeat lists the room's sessions once.
