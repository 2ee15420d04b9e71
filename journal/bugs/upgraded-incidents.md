# Incidents from before an upgrade stayed as release 2.0.0 had judged them

**How it showed.** An experiment stored 47 simulated rooms with 2.0.0, and upgraded. The list had 15 incidents where `diagnose` gave 19, and two more differed. A ticket blamed an encoder that hit 125 viewers, and the list had no such incident.

**Cause.** Nothing opened a judged slice again at cluster version 3. Only rooms of 1.0.0 were gone through.

**Fix.** The recount's second pass reads every lane from before version 3. It reopens the slices that show trouble by this release's signs, and those that have an incident.

**Test.** `TestIncidentsFromBeforeTheUpgradeAreJudgedAgain` in `internal/cluster/shard`.

**Cost.** After the upgrade each node reads its shards' history once, the archive's too, on one core at most and oldest first. At the peak that does not end before those rooms expire. A webhook hears of old incidents that are new or withdrawn.
