# After a vouch, an erasure that had found only notes was not repeated

**Found by** a review of the bugs that the journal left open.

**How it showed.** A name whose sessions had expired was erased from an issued verdict. Once the logs had only its hashes, a vouch brought the verdict back for good.

**Cause.** Such an erasure looks like one that got 404, which must not be repeated, as it would take a name that was registered later.

**Fix.** It is repeated in the notes alone, where one quoted the participant by then. No erasure that got 404 can have had such a note.

**Test.** `TestAfterAVouchAnErasureThatFoundOnlyNotesIsRepeated`.

**Cost.** Each recent 404 for a name takes one look-up on every shard after a vouch.
