# Callers who stopped reading held their turns

**How it showed.** Eight callers who did not read two keynotes' names made a small room's timeline fail for a minute.

**The cause.** Every route wrote its answer while it held its turn.

**The fix.** An agent's or a backend's answer is kept until the handler has returned, and sent then. Large unread answers share 256 MiB, and when that is full the slowest readers are cut off.

**Tests.** `TestCallersWhoStopReadingHoldNoTurn`, `TestUnreadAnswersGiveWayToNewOnes`.

**Cost.** One more copy of each answer. A recording or a backup has no bound, so it keeps its turn; a reader who stops loses that after 30 s, and holds up only others of its kind.
