# A rehearsal of the upgrade acknowledges the running cluster's reports

**Found by** an independent test of the operator's tools.

**How it showed.** A trial beside an upgraded cluster took the tokens that 3.1.0 had issued. And a restore by 4.0.0 beside a cluster that still ran 3.1.0 was no trial at all.

**Cause.** That release names its cluster neither in tokens nor in backups, and its nodes nowhere.

**Fix.** A trial refuses every token that names no cluster.

**Test.** `TestTokenFormatIsStable`.

**Cost.** None.

## A restore that cannot tell now asks

With no address to ask, a restore of such a backup cannot tell a rehearsal from a disaster. The restored nodes are given the same bytes in both, and hear the same. At first it took itself for the replacement and said so, to keep the documented command working. But a message that is printed after the founding protects nobody.

**Fix.** It founds nothing, and asks for `--as`. So does any restore that sees neither that the cluster runs nor that half of its members have stopped. If the audit logs name nodes that answer, even an old backup's restore is a trial.

| sign | counts as stopped? |
| --- | --- |
| the address answers as an empty node, or as another cluster's | Yes. That covers a restore in place |
| it refuses connections | Only on loopback. Elsewhere a firewall may be refusing |
| one founder has a member's address, and the rest are silent | No longer. It may be a machine that the cluster has given up |

**Tests.** `TestARestoreOfAnEarlierReleasesBackupBesideItsClusterIsATrial` and `TestARestoreThatCannotSeeWhetherItsClusterRunsAsksWhatItIsFor`.

**Cost.** A real restore needs `--as replacement` if its backup is from before 4.0.0, or if most of its nodes have new addresses. It learns that only after the upload. The replacement that refused the old tokens is gone, but clusters that 4.0.0 founded in that way keep their tokens.

**What is left.** Peer addresses that mean other nodes where the rehearsal runs, such as loopback on another machine or the same service names in another Kubernetes cluster, look like a restore in place. Only asking every time would end that.
