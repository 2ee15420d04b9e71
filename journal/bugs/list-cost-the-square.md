# A relay's list of the affected cost the square of its rooms

**Found by** an independent test at the product's limits.

**How it showed.** For a relay with 2,500 calls, an idle cluster refused `affected.csv` after 15 s. So it did for a provider in 10,000 rooms.

**Cause.** Each room's jurors fetched and counted the votes of all the relay's rooms. And one deadline held for a list of any length.

**Fix.** A list's jurors [share the votes, and get a cross-section of them](../exact-lists.md#a-relays-rooms). The deadline is for each step.

**Test.** `TestARelaysListReadsItsVotesOnceAndSaysWhatTheVerdictsSay`.

**Cost.** None. A call costs about 5 ms in a list of any length.
