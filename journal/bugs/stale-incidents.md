# Incidents went stale when other rooms changed

**How it showed.** A host's incident stayed final after other rooms' late reports had convicted the relay. Erasing healthy rooms opened no incident for the relay.

**Cause.** Nothing recorded which relays a room's slice had read, or on which relays an erased room had voted.

**Fix.** From cluster version 3 a closed judgement says what it read, and its shard keeps that. A relay's change goes to every shard, which reopens the readers. Shards keep the last 30 minutes' changes, for a judgement that is stored after a change that it missed. For an erasure, the monitor has history searched for the lane's votes, 640 s at a time.

**Tests.** `TestOtherRoomsLateReportsAndErasuresJudgeASenderAgain`, `TestErasingHealthyRoomsOpensTheRelaysIncident`, `TestLateHealthyReportsOpenTheRelaysIncident`, `TestAJudgementThatAChangeOvertookIsMadeAgain`, `TestMonitorsThatLoseCallsEndWithTheIncidentsOfDiagnose`.

**Cost.** Two new kinds of key, and the call `votes-of.v1`. An erasure reads its shard's votes on the room's time. Slices that were closed before version 3 have no record of what they read.
