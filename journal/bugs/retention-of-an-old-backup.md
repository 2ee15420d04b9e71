# A backup of 1.0.0 was restored with a shorter retention than it had

**How it showed.** An experiment raised the retention of release 1.0.0 to 30 days, took a backup, and restored it with no `--retention`. The cluster took about the old retention, for good, and deleted reports early.

**Cause.** That release stored no settings, so the retention is worked out from what had expired. While a longer one builds up, that is only the least that it can be.

**Fix.** Such a figure is no whole number of seconds, as a flag's would be. A restored cluster that finds one, and has no flag that covers it, expires nothing, and warns until the operator sets a retention.

**Test.** `TestARestoredClusterGuessesNoRetention`.

**Not chosen.** Refusing to start: the restore is an emergency, and the setting can wait. **Cost.** Data is kept too long if nobody reads `status`.
