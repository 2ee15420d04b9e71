# A repeated ticket gave a name that had expired

**Found by** an independent test of erasure and expiry.

**How it showed.** A question that had been asked before gave the name for up to two minutes after `/names` had hidden it.

**Cause.** Its verdict was kept under a stamp of the stored session, and expiry only hides the name in that.

**Fix.** [No verdict is kept.](../quick-equals-exact.md#kept-verdicts-are-gone)

**Test.** `TestARepeatedTicketGivesNoNameThatHasExpired`.

**Cost.** A repeated question costs what the first did.
