# A vouch revived the old cluster beside the restored one

What was not chosen here, and the cost, are superseded by [init](../init.md#telling-clusters-apart).

**How it showed.** An experiment restored a cluster of five as the runbook said, which emptied only the founders. The other two asked for a vouch, and got it. They were then ready, acknowledged reports that the restored cluster never had, and served erased names.

**Cause.** A member whose address answered for another cluster counted as merely absent.

**Fix.** A node asks its members before it takes a vouch, and refuses if another cluster answers. `status` says to empty the directories in place of advising the vouch. So does the runbook.

**Tests.** `TestNoVouchRevivesAClusterBesideTheOneThatWasRestoredFromIt`, `TestStatusAdvisesNoVouchBesideAnotherCluster`.

**Not chosen.** A node that stops serving when another cluster answers for a member. One stray process would then stop a healthy cluster. So old nodes that are never stopped can still take reports for the shards of which they are a majority.

**Cost.** A vouch takes up to a second longer while a member is silent.
