# A lobby's timeline took over 20 s

**How it showed.** 60,000 had joined a keynote, and two speakers heard each other.

**The cause.** Few tracks were watched, so the room was counted session by session. That read everyone who was present, each by a search through them all, and did not heed the deadline.

**The fix.** In a room of over 4,096, those who have not reported are left out. If the rest are still too many, the counts are estimated. The headcount, a person's row and the search for episodes give up at the deadline.

**Tests.** `TestATimelineDoesNotReadEveryoneInALobby` counts the people read; `TestAHeadcountGivesUpAtItsDeadline`.

**Cost.** A large lobby whose apps report gets `"estimated": true`.
