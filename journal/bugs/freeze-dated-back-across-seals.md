# A seal could hide a freeze from a probe

**How it showed.** In a long run of `TestShardsAnswerAsDiagnoseDoesOnMutatedRooms`, with `-draw-from 730236 -draws 1`, the shards blamed one relay and `diagnose` another.

**Cause.** A freeze is dated back, so its report can lie in a later set than the time that it tells of. Where the sets name over 1,024 tracks in all, as a large gallery's do, a probe took from each set only the streams that were watched
in that same set during the episode. Reading the code showed a second way: a set's time leaves out the last second by which an outage is dated back, so a set could be passed over.

**Fix.** The streams that were watched are gathered over all sets, and a set is read if it comes within that second. Stored windows are unchanged.

**Test.** `TestAFreezeThatIsDatedBackCountsInWhicheverSetItIs` in `internal/lane/window`.

**Cost.** In such rooms, a probe looks each set's streams up in a map.
