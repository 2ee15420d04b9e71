# Tickets gave way to an Apply that was not running

**Found by** the goroutine dumps of the storm among 1.5 million.

**How it showed.** On a node with no idle core, 25 questions waited outside their lanes while four of its five appliers waited for a core or a turn. A search for a name waited with them, and another search behind that.

**Cause.** Once Apply has had to wait for a lane, it keeps the lane for three times as long. Only Apply ended that term, and between two entries it lets all else run first. So the term lasted until Apply had a core again.
A search for a name gave way too, though it holds a lane for microseconds. It did so while it held the room's index of names, for which all other searches wait.

**Fix.** A question works out for itself when the term is up. A search gives way only to index a lane for the first time, or to read more than 64 of its sessions.

**Test.** `TestAQuestionGivesWayOnlyForTheTimeThatApplyHasEarned` and `TestASearchForAFewPeopleDoesNotGiveWayToApply`.

**Cost.** Apply takes a mutex twice whenever it has to wait for a lane. The gain in the tickets' tail was not measured by itself.
