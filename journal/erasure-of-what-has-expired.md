# An erasure that got 404 is not repeated after a restore

**How it showed.** A tester took a backup, let a person's sessions expire, and erased their name, which failed as there was no such participant. After a restore, `erase again` found nothing to repeat, and the name was served.

**Cause.** An unknown id may be a mistyped name, so a refusal's audit entry leaves it out.

**Not chosen.** Logging the id would put names in a log that promises none. A hash of it would do, but the repeat needs the id to find the rooms, so it takes a new kind of command. That is not made yet.

**Test.** `TestAnErasureOfSomebodyWhoHasExpiredCanBeRepeated` shows it, and is expected to fail.
