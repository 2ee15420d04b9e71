# A ticket's final verdict became another, with no `revised`

**Found by** an independent test of the ticket reader's fixes, before their release.

**How it showed.** Late reports showed a freeze after the writing. The same request then gave `final` on a shorter span, with another digest.

**Cause.** The span was cut at the writing only if an episode began later. The short span does not read the late reports, so its status knew nothing of them.

**Fix.** A span always ends at the writing, if `at` or the mail gives that. A quoted mail's span ends at its own date, so "Any news?" no longer opens it to a later fault. Carrying over the long span's status would have kept the old spans, but a ticket would still have meant two things.

**Test.** `TestATicketsSpanDoesNotDependOnTheReports`. The test of "since" now expects the second of the writing, where it had the end of that minute.

**What that broke.** A further test found two wrong all-clears. A mail whose `Date` was 45 s slow was cut before its freeze, so one that is dated up to two minutes before `at` now counts as written at `at`. And the desk dated a chat by its first complaint, and now takes the last (`TestAChatCountsAsWrittenWithItsLastWordsOnTheTrouble`). The first bound overlooked that a date's seconds are not read, so it is now up to three. With no `at` or a slower delivery, a slow `Date` [still cut too early](slow-date-cuts-the-freeze.md).

**Cost.** A ticket that is written within its span takes one more round, as the first is asked before the span is cut. Its span is shorter than the table's.
