# `erase repeat` never finished, or refused long logs

**Found by** an independent test of vouches.

**How it showed.** After a vouch that had undone 2,600 erasures, the command failed after 130 s, and tickets stayed at 503. A cluster that had erased 400 rooms of 1,000 in its life refused the command, as its body had over 32 MiB.

**Cause.** All the logs went in one request, which had 25 s, and each try started over.

**Fix.** The logs go in parts, and a node remembers the finished steps of a run. See [erasures in steps](../erasures-in-steps.md).
Two more faults came to light. A list that had lost only the last entries of a large erasure was taken to have it all, so entries are now compared one by one. And a returning node whose own check kept failing told nobody, which `status` now shows after 30 s without progress.

**Tests.** `TestEachTryAtRepeatingTheLogsGoesOnFromTheLast`, `TestLongLogsAreSentInPartsThatARequestTakes` and `TestAListThatHasLostTheEndOfALargeErasureLacksThatEnd`. The warning in `status` has no test.

**Cost.** Each part reads the cluster's whole list. Logs of over 4 MB need an upgraded node, as an earlier one refuses a part.
