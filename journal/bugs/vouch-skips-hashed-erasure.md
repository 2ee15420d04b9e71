# After a vouch, an erasure that was logged only by its hashes was not repeated

**Found by** an independent test of the fixes to vouches.

**How it showed.** The audit files were rotated away after an erasure, so the nodes logged it again without its ids. After the loss of two disks and a vouch, the room was served, and so it was after a restore of a later backup.

**Cause.** To pass over [the erasures that had got 404](vouch-undoes-erasure.md), I had left out all that have no ids. They were still listed again, so everybody took them for made.

**Fix.** One that has met any session found something too, and is repeated by its hashes.

**Test.** `TestANodeThatHasLostDataRepeatsTheListedErasures`. It used to give sessions to its refused erasure, which a real one never has.

**Cost.** Each such erasure searches every shard for its ids.

One that had found only notes on expired sessions was [mended later](notes-only-erasure-skipped.md).
