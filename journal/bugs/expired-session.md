# A final changed when an earlier meeting expired

**How it showed.** Somebody was at last week's meeting, and joined this one after the ticket's span. The verdict was final and `inconclusive`, and after the old session expired, final and `none`. Its sentence also gave a name that had expired.

**Cause.** The rules read every session that had joined before the span, and took one with no reports for a straggler. Such a session can expire while the span is still kept.

**Fix.** No finding depends on a session that joined before all that is read and has no report in it. A participant who has no other session is always taken to have one like that. So a person of whom nothing is heard is `inconclusive`, and a sender of whom nothing is heard is awaited. `not-in-room` needs a session that joined near the span. An account's name is left out once it has expired.

**Not chosen.** To leave out only the sessions that had sent their `last`. A crashed one would still expire, and a late `last` from long before the span would change a final without revising it.
To leave them all out would tell a viewer whose reports are held up that they were not in the room.

**Tests.** `TestAFinalStandsWhenAnEarlierMeetingExpires`, `TestAFinalStandsWhenASendersCrashedSessionExpires` and `TestAVerdictServesNoExpiredName`, in `internal/cluster/shard`.
`TestFinalsStandWhateverHappensNext` asks the same tickets through seeded stragglers, erasures, expiry, restarts and an upgrade. It fails without this fix, and passed 500 seeds with it.

**Cost.** A ticket on a time over 20 s before the person first joined is `inconclusive`, where it was `none`. It is part of rules version 3.
