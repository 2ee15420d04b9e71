# A rehearsal that could not reach its cluster took itself for the replacement

**Found by** a review of [the design of trials](../trial-or-replacement.md).

**How it showed.** A restore behind a firewall, or with keys of its own, took the running cluster's place: it accepted that cluster's tokens if it had its keys, and posted to its webhook. And an edge whose `--peers` had all become a trial's took registrations there.

**Cause.** Both were guesses. No answer was taken for a stopped cluster, and a list of peers for the operator's intent.

**Fix.** A replacement needs a sign: a founder has a member's address, or half of the members refuse connections or have left the cluster. Nodes that run with other keys make it a trial. With no sign, it is a replacement that refuses the old tokens, unless `--as` says what it is. An edge serves a trial only with `--serve-trial`.

**Tests.** `TestARestoreThatCannotSeeWhetherItsClusterRunsAsksWhatItIsFor` has both twins, a cluster that is cut off and one that is gone. `TestAnEdgeWhosePeersAreAllATrialsServesItOnlyIfItWasStartedForOne`.

**Cost.** A real restore on new addresses, whose old machines are silent, needs `--as replacement` or new tokens for the sessions that are under way.

**What failed, or is left.** At first `init` refused in doubt, which broke a real restore as the manual types it. So a rehearsal that is cut off still posts to the webhook and writes to the archive. Founding a trial in doubt is not safe either: after a real disaster it takes registrations and reports, and must then be thrown away. A firewall that refuses connections still looks like stopped nodes. So does a silent cluster, to a rehearsal on a former member's address that is given no audit logs.

An independent test of this fix found that a second restore of the first backup refused the tokens of an unsure one, as only that one's own backups named their origin. Its audit logs now do too: `TestASecondRestoreOfABackupTakesTheTokensOfAFirstThatWasUnsure`.

Since 5.0.0, `init` [refuses in doubt after all](trial-of-the-upgrade.md#a-restore-that-cannot-tell-now-asks), and takes no firewall's refusal for a stopped node.
