# An erased room stayed in a pack that was put back

**How it showed.** An experiment erased a room while its pack was lost, and then put the pack back from a replica, as the runbook says. It kept the room's reports until it expired.

**Cause.** A pack that was surely absent counted as overwritten, and the records of what to overwrite were deleted.

**Fix.** They stay until the pack is overwritten or has expired. They do not count as unerased meanwhile, as the missing pack has an alert of its own.

**Test.** `TestAnErasureReachesAPackThatIsPutBack`. **Cost.** Two requests a round for each such pack.
