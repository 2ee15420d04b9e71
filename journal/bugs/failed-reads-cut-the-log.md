# A few failed reads on every node lost acknowledged reports

**How it showed.** An experiment let one read in 50 fail on all three nodes for 5 s, as shared storage may. No byte changed, and 256 of 1,241 acknowledged reports were lost.

**Cause.** The log took a failed read for a wrong checksum. Each copy then cut its log from that entry, before any peer had been asked for it.

**Fix.** A read is tried three times. If it still fails, the copy goes into quarantine with its log whole, as after a restart, and tries the entry again at each tick.
It drops the entries only after 4 s and once the others have a leader, whose log has all that was acknowledged. That mends a bad sector as before.

A second experiment found that `status` then spoke of lost data, and led to the one command that loses it. It now says that the node waits for its disk.

**Tests.** `TestFailedReadsOnEveryNodeLoseNothingAndNeedNoOperator` and `TestALogThatStaysUnreadableIsFetchedOnceTheOthersHaveALeader`.

**Cost.** A bad sector's repair starts 4 s later. With no leader among the others, it needs `vouch --accept-loss`, even on a node that is alone.
