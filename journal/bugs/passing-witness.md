# A witness who joined or left during an episode was affected, with no loss in their row

**How it showed.** 32 of 4,992 affected witnesses had a timeline row with no loss. Each was there for about a second of the episode.

**Cause.** The verdict was right: their reports book the loss. The row showed only losses that are part of an episode of that person's, and theirs was too brief, or excused as a stream's start.

**Fix.** `episode/edges.go` adds what a session lost in its first or last two reports to its row and to the headcount. It lists no episode for it. The lanes' answers are unchanged.

**Test.** `TestAWitnessWhoJoinsOrLeavesDuringAnEpisodeIsAffectedOnlyIfTheirRowShowsALoss`. `TestAVerdictAgreesWithItsWitnessesRowsAndSeats` now allows none, where it allowed 1%.

**Left.** In 80 rooms, one witness joined 240 ms after the verdict's `end`, while the picture was still out. Their row has the loss in the next second.

**Cost.** Somebody with no episode can have a slight loss in their row as they join or leave.
