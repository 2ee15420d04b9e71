# A repeated Review deleted a newer note

**How it showed.** A Review that was applied twice removed a note that had been made in between, so its slice was never judged.

**Cause.** A note was removed if its count was no higher than the judged one, and a new note began at zero.

**Fix.** From cluster version 3 each note's count starts at a number of its own, and only that very count removes it.

**Tests.** `TestAReviewIsSafeToApplyTwice`.

**Cost.** Eight more bytes for a note. The stored arrays keep their shape.
