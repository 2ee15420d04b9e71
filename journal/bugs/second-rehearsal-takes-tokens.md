# A second rehearsal took the running cluster's tokens

**Found by** an independent test of the fixes to restores.

**How it showed.** A rehearsal could not reach the cluster, and rightly refused its tokens. It was emptied and run again, with its own logs among the others, and then acknowledged that cluster's clients.

**Cause.** The nodes of all the clusters that had run on were taken for one cluster's members. So the first rehearsal's addresses passed for a sign that the cluster had stopped.

**Fix.** Only the oldest of those clusters has members whose end counts. The others' nodes are still asked whether they run.

**Test.** `TestASecondRehearsalWithTheFirstOnesLogsAsksWhatItIsFor`.

**Cost.** If an old cluster once woke beside its replacement and is now silent, a restore with the logs of both needs `--as replacement` to take the tokens.
