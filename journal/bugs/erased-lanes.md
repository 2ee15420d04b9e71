# Two finals, after a witness of two lanes was erased

**How it showed.** A call's verdict was final against its relay, with a large room as one of two witnesses. After that room was erased it was final again, against somebody else.

**Cause.** `revised` is worked out by judging again with the erased rooms' marks. Marks are kept by lane, and each got an id of its own. So one room that was hit became a lane that was and a lane that was not, and the verdict "as it was" came out like the new one.

**Fix.** An erasure notes whether the lane was all of its room. Only such marks are judged again. Any other mark in the seconds that a verdict read makes it `revised` outright. That also covers an erasure that broke off between lanes, and marks from earlier releases.

**Not chosen.** One anonymous id for all of a room's lanes. While an erasure is half done, some lanes still have the room's own id, and older marks have none, so the rule above is needed anyway.

**Tests.** `TestErasingAWitnessOfTwoLanesRevisesAFinal`, `TestErasingARoomThatWasNoWitnessLeavesAFinal`, in `internal/cluster/shard`.

**Cost.** Erasing a room of several lanes may revise a verdict that read it and did not cite it. From cluster version 3, the key `w` has about 12 bytes for each erased room, until its votes expire.
