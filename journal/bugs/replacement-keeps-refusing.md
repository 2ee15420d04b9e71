# `--as replacement` went on refusing the old tokens

**Found by** an independent test of the fixes to restores.

**How it showed.** A restore could not see that its cluster had stopped, and advised `--as replacement`. The operator restored again with that flag and all the audit logs, and the old tokens still got 503.

**Cause.** [The first try's logs carry its tokens' origin](unreachable-rehearsal.md), and a cluster took only one.

**Fix.** With that flag, a cluster gives tokens of the backup's origin, and also takes those of the last cluster in the logs.

**Test.** `TestASecondRestoreOfABackupTakesTheTokensOfAFirstThatWasUnsure`.

**Cost.** One more field in the map. It is not carried on, so a third restore refuses the tokens of the first try.
