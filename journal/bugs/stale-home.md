# A reused room id got no incident after growth

**How it showed.** After shards were added, some room ids that had expired and were used again got no incidents.

**Cause.** The monitor's node remembered the old home, and stored the incident on a shard that no longer had the room, which dropped it.

**Fix.** The home of a room's incidents is always asked for.

**Tests.** `TestARoomIDThatHasANewHomeGetsItsIncidents`.

**Cost.** Two small reads for each judgement of a room.
