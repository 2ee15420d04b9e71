# A copy stayed anchored to one that had moved away

It ignored every other voter, and waited for a release from a copy that no longer existed.

**Cause.** Only the holder could release an anchor.

**Fix.** The anchor ends when the map retires its holder. That is safe: replacing the holder takes two changes of voters, neither can commit without it, and it drops its holds when it learns of the first.

**Tests.** `TestACopyIsNotStrandedByAnAnchorAtACopyThatHasMoved`.

**Cost.** None. Having the holder's node answer for the deleted copy was rejected, as that node may have been removed.
