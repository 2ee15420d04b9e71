# Rooms stored by 1.0.0 had no votes

**How it showed.** Five rooms on a failing relay were stored by 1.0.0. After the upgrade, a ticket was final against the host, where `diagnose` on the same reports blamed the relay. There was no incident.

**Cause.** Votes are counted as reports are saved, and only from cluster version 2. The relays' watermarks then passed the earlier times, as if no room had used them.

**Fix.** A shard's leader reads each lane that was made before counting began, takes away what has been counted of it, and puts the rest in the log. That needs no record of which reports were counted, so it also mends a cluster that 2.0.0 upgraded.
Each command carries the next step's number, so a repeat or a second leader adds nothing. Until a shard is done, it says so, and verdicts on those times are provisional. A second pass notes the slices that may hold incidents, a thousand or so at a time.

A copy of 2.0.0 cannot say that votes are missing. All shards began to count together, so in mid-upgrade any upgraded copy of a founding shard says when that was, and the asker remembers it.
Until one has, a verdict that needs other rooms is provisional.

**Not chosen.** To count from history for each ticket. It would read every room of a shard within a ticket's two seconds, and an erased witness would leave no mark.

**Test.** `TestRoomsFromBeforeTheUpgradeGetTheirVotes` in `internal/cluster/shard`, `TestAnUpgradedCopySaysForOldOnesThatVotesMayBeMissing` in `internal/cluster/fanout`, and the fault harness's upgrade from 1.0.0.

**Cost.** The history from before the upgrade is read twice, on one core a node. That was not timed at full size, where it will take hours to days; tickets on those times that need other rooms are provisional meanwhile. It needs cluster version 3.
