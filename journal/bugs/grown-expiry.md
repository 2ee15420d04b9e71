# Restored rooms expired when a node was added

**How it showed.** A backup older than the retention was restored, and answered. After growth, its rooms were refused as `expired`.

**Cause.** Data ages only while its shard runs, so the restored shards keep times that a new shard counts as expired. A ticket took the latest such time of all shards and lanes that it read.

**Fix.** An added shard's expiry counts only where it may have lost something. For votes, that is once it has passed the shard's beginning, since all before is late. For a further lane, it is once the lane or one of its sessions is that old.

**Not chosen.** To expire nothing on a new shard for one retention. It would keep past rooms too long, and leave clusters that have grown already as they are.

**Tests.** `TestAddingANodeExpiresNothingThatWasRestored` in `internal/server/node`; `TestAnAddedShardRefusesOnlyWhatItMayHaveLost` in `internal/cluster/shard`.

**Cost.** A pass over the join times for each question to such a lane. No format changes.
