# Overlapping reports took time that grew with their number squared

20,000 reports of a minute each, all on the same minute, held a ticket for seconds past its deadline.

**Cause.** Each report that overlaps the one before starts its stream anew, and each start went through all the reports.

**Fix.** A session whose reports tell of the same time more than four times over is read as having none. Its owner's ticket is `inconclusive` (`not-one-client`)
unless another of their sessions has an episode. The rules also heed the deadline: see [ticket-ignores-deadline](ticket-ignores-deadline.md).

**Test.** `TestAVerdictOnOverlappingReportsEndsSoonAfterItsDeadline`.

**Cost.** Such a client gets no verdict of its own.
