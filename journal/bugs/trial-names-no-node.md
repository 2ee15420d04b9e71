# `init --as trial` said that the cluster "still runs on , so"

**Found by** a review of the operator's commands.

**Cause.** The message was written when only a node that answered could make a restore a trial. `--as trial` needs none.

**Fix.** Without such a node, it says only what a trial means.

**Test.** `TestInitSaysThatAClusterStillRunsOnlyIfItHasSeenThat`.

**Cost.** None.
