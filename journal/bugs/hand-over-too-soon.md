# `hand-over` was allowed ten minutes after the old cluster's last pack

An independent test of the operator's tools ran it 11.9 minutes after the last pack was written, and it gave the folder away. P93 says 20. No loss was shown.

**Cause.** The 20 minutes were counted from the time in the owner object, which was renewed only every 10 minutes, or 15 by a follower.

**Fix.** The owner dates its claim 3 minutes ahead, and no copy uses the folder after that time without renewing it. The leader renews it every 2 minutes. So the wait is 20 to 23 minutes, and the refusal says when it ends. To count 35 minutes from the old time would have been simpler, and would have held up erasures after a restore for up to 15 minutes more than is promised.

**Tests.** `TestAHandOverWaitsTwentyMinutesFromTheOldClustersLastRound`. `TestAHandOverIsRefusedWhileAnyCopyOfTheOwnerRuns` now expects it to be allowed after 23 minutes, not 21.

**Cost.** Each shard writes that small object five times as often. The folder of a cluster that last ran 5.0.0 has the old times, and so the old wait.
