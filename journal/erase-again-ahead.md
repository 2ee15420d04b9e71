# `erase again` left a name in a session that was registered ahead

**How it showed.** A tester registered a person for a meeting half an hour away, took a backup, erased her name and restored. The repeat succeeded, and the name was served again.

**Cause.** An erasure takes the name from every session that is registered. The repeat took it only from those whose `joined_at` had passed.

**Fix.** From cluster version 3, the repeat of a name's erasure also goes by when a session was first registered. The repeat of a room's erasure does not, as such a session may have reported since.

**Test.** `TestARepeatedErasureReachesASessionThatWasRegisteredAhead` in `internal/server/node`.

**What it broke.** A tester found that sessions which were registered in a restored cluster's first moments lost their names too. No clock was trusted yet, so they were dated by the backup. Such a registration now waits for the clock, as in a new cluster: `TestARestoredShardDatesNoRegistrationByTheBackup`.

**Cost.** A room in which the person has a later session without a name loses its issued verdicts and links too.

**Still open.** A tester erased a room whose only session was registered ahead. The repeat succeeds, and the session is served with its name, which could go even if the session stays.
`TestARepeatedErasureOfARoomTakesTheNameOfASessionRegisteredAhead` shows it, and is expected to fail.
