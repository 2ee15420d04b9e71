# The pass after an upgrade kept a page for each scattered report

**Found by** a replay of a log of 5.0.0 that had one viewer's 180,000 reports, each eleven minutes after the last.

**How it showed.** Nodes of 1 GiB were killed after the version rose, and again at each restart. The pass took 690 MB.

**Cause.** It counted a whole lane in two fresh books, to correct the votes of 4.0.0, whichever release had saved the lane.

**Fix.** It passes over the seconds that have expired or lie in the far future. A lane whose votes are right is counted in one book, for its troubles alone, and that drops its pages at 16 MiB. A shard that had corrected its votes under 5.0.0 does not make verdicts wait for that again.

**Test.** `TestTheUpgradeMakesNoPageForEachOfAViewersScatteredReports` in `internal/cluster/shard`.

**Left.** A lane from before 5.0.0 still takes two pages for each relay and 32 s of the kept time in which it has a report.

**Cost.** None. A lane of 5.0.0 is counted once in place of twice.
