# A report from the first minute of 1970

**How it showed.** With one such report that named no relay, `diagnose` panicked, or left that room out of the witnesses.

**Cause.** The count of a recording's votes keeps its current page, and began with the zero value. That is a real page: no relay, second 0. Its counts were never made.

**Fix.** The first report always looks its page up. A shard's cursors begin with an epoch that no book has, so they lack this fault.

**Test.** `TestAReportFromTheFirstMinuteOf1970` in `internal/query/offline`. It costs nothing.
