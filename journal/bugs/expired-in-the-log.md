# Expired names stayed in the log while a node was dead

**How it showed.** An experiment killed one of three nodes, and let a session expire. After 15 retentions its name was still in both live nodes' logs.

**Cause.** The log is kept for a copy that is away until it has 512 MiB, or something is erased. Expiry was no erasure.

**Fix.** From cluster version 3 a shard keeps the index of one tick in each expiry period. Once that tick is past the retention, the log before it goes as before an erasure. This also covers reports, and rooms that expire whole, for which no command is applied.

**Not chosen.** To count an expiry as an erasure. That deletes a copy that a vouch has set aside, and would cut the log for a copy that has been away for minutes.

**Test.** `TestExpiredNamesLeaveTheLogWhileACopyIsAway` in `internal/server/node`.

**Cost.** A copy that has been away for longer than the retention fetches history in place of log.
