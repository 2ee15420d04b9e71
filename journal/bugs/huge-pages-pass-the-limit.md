# Huge pages took a process past its memory limit

**Found by** a check of the code's assumptions against Linux's and Go's documentation.

**How it showed.** With a limit of 450 MiB, two nodes peaked at 524 and 501 MiB while Go counted about 430. A container would have killed them.

**Cause.** Go does not count the pages that it has given back, and Linux fills such holes again in memory that has asked for huge pages.

**Fix.** A process can be no larger than what it has mapped. So it withdraws its request, for good, once that passes three quarters of its limit. The pages that are huge by then stay so.

**Test.** `TestAHeapThatNearsItsLimitAsksForNoHugePages`. The run with 450 MiB was not repeated. A host that gives huge pages unasked (`always`) is not covered.

**Cost.** Beyond that size, new memory loses the [4% that huge pages gain](../ingest-cost.md).
