# `erase again` left a name in a session that was registered ahead

Superseded by [numbered erasures](../numbered-erasures.md).

**How it showed.** An experiment registered a person for a meeting half an hour away, took a backup, erased her name and restored. The repeat succeeded, and the name was served again.

**Cause.** An erasure takes the name from every session that is registered. The repeat took it only from those whose `joined_at` had passed.

**Fix.** From cluster version 3, the repeat of a name's erasure also goes by when a session was first registered.

**Test.** `TestARepeatedErasureReachesASessionThatWasRegisteredAhead` in `internal/server/node`.

**What it broke.** An experiment found that sessions which were registered in a restored cluster's first moments lost their names too. No clock was trusted yet, so they were dated by the backup. Such a registration now waits for the clock, as in a new cluster: `TestARestoredShardDatesNoRegistrationByTheBackup`.

An experiment also found that any room in which the person had a later session without a name lost its issued verdicts and links, as that looked like a name that the repeat had just taken.
From cluster version 4 each lane says whether the repeat concerns any of its sessions: `TestARepeatSparesTheNotesOfARoomThatThePersonJoinedLaterWithoutAName`.

**The same for a room.** An experiment erased a room whose only session was registered ahead. The repeat succeeded, and the session was served with its name.
From cluster version 4 it takes that name and leaves the session, also where release 3.0.0 has made the repeat before.
Tests: `TestARepeatedErasureOfARoomTakesTheNameOfASessionRegisteredAhead`, `TestARepeatTakesTheNamesThatAnEarlierReleasesRepeatLeft`.

**Failed try.** Taking every such name also took those of a next meeting that the backend had registered again, which the erasure would have let through.
An experiment found the same after a restore by 3.0.0, which noted no renewals: there, any word of the session since the erasure spares its name.
Otherwise, when a session was last heard cannot tell, as a report with the old token counts too. So a restored lane notes those renewals: `TestARepeatedErasureOfARoomSparesOnlyTheNamesThatWereGivenAgain`.
