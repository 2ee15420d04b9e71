# A withheld shard still gave its votes

**Found by** an independent test of what is kept and who may see it.

**How it showed.** While the cluster waited for `erase repeat`, a relay's timeline showed an erased room.

**Cause.** Each method chose for itself whether to check that its shard was withheld, and those for votes, incidents' spans and the monitor did not.

**Fix.** The methods are in two groups. Only the few that mending needs get a withheld shard.

**Test.** `TestAnErasureOutlivesBothCopiesWhoseAuditLogsArePipes` now asks for a relay's votes too.

**Cost.** While a shard is withheld, the monitor and the tickets that read other rooms treat it as down.
