# A planned restart waited for a vouch while a dead node was replaced

A node that got SIGTERM while a dead peer's copy was being rebuilt came back waiting for the dead one.

**Cause.** Every change of members voided the anchors, and none could be made while one was pending or while there were four voters.

**Fix.** An anchor binds the copy to one peer whatever the members are, so it now outlasts learners and pending changes. The holder drops it only when the voters change. With four voters no anchor is needed: a majority is three, so the two live peers meet every one. They tell which changes their logs hold, to show that the group has not already gone on to three others. A stopping node also waits up to 1 s for four voters to become three.

Anchors among four voters were rejected: they would do nothing for a crash.

**Tests.** `TestAPlannedRestartNeedsNoOperatorWhileADeadPeerIsReplaced`, `TestAPlannedRestartWhileADeadNodeIsReplaced`.

**Cost.** Testimony has a few more bytes, which earlier releases ignore.

One case still waits: a crash in the quarter of a second in which a shard has four voters, while a voter that is staying is dead. That voter may hold the copy's anchor from before, which would then outlive the copy's promise, so it must be heard.
