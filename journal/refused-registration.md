# A registration that was refused while its shard ran was late

**How it showed.** A review of [the fix for outages](joining-in-an-outage.md) found it. A registration got 429 or 503, its room was empty or the others got through, and the retry was `late`.
So was one that only waited 2 s in a gateway's queue. A tester saw the same in a large room whose first lane's shard was down, as the further lanes moved on. Another review suspected that a lane's standstill did not hold its relay, and a test confirmed that.

**Cause.** No lane knows of a session before it is registered, and the one process that did told nobody. A standstill bounded the lane's watermark, but the lane's claim on its relays went by its frontier.

**Fix.** From cluster version 4:

- A gateway tells every node of the room and the earliest `joined_at` of each registration that is slow or refused. The leaders put that in their logs, and that room's lanes and all relays wait.
  It goes to all shards, as the session's lane is not chosen yet, and not through the queues that have just refused it.
- A gateway that is cut off can tell nobody. So the start of any pause holds the shard's watermarks, for at most 30 s. The earlier try held them throughout, which let a dead edge stop all finals for 10 minutes.
- A lane's standstill is part of its claim.

**A second try.** A tester showed three gaps. A full gateway refused before the route could tell anybody, so it now serves registrations on the connections that it takes in to refuse.
A restarting gateway paused nothing, and one that was lost during another pause started no wait. Each gateway that falls silent or says goodbye now has all rooms wait, for up to 30 s.

A backend that loaded past rooms also stopped every live room, as its calls were slow. A `joined_at` of over 10 minutes ago no longer counts, and rooms that are not named wait for the allowance at most.

A tester then showed that a backend which keeps repeating a large roster stopped its room for up to 10 minutes, though each call got 200. In its first second, a call now holds the room one allowance back at most.
Repeats that each take longer still stop it, as the gateway cannot tell them from a registration that is stuck.

**Not chosen.** To bound a room's wait by the allowance. That runs on a further lane's shard while the first lane's is down, so the bound is 10 minutes.
Or to end a room's wait when the retry succeeds. It may come through another gateway, and others may still be refused.

**Tests.** `TestARefusedRegistrationIsNotLateWhileItsShardRuns`, `TestARoomWaitsForARegistrationThatAGatewayHoldsUp`, `TestALanesStandstillHoldsItsRelay` and `TestNoWaitForARegistrationTurnsAWatermarkBack` in `internal/cluster/shard`,
`TestWhichRegistrationsAreAwaited`, `TestWhichRefusedRegistrationsAreAwaited`, and `TestARoomWaitsForARegistrationThatAnEdgeHasRefused` on real processes.

**Cost.** A refusal delays its room's finals, and those that wait for relays, by up to 33 s, and a run of them for as long as it lasts. The start of a pause, or a gateway's restart or loss, delays all by up to 30 s. Each registration sets two timers.

**Still open.** In both cases nothing that the cluster can hear tells the backend from no backend.

| a registration is late | tried | test, expected to fail |
| --- | --- | --- |
| if the backend keeps to one cut-off gateway for over 30 s | Waiting for a silent gateway for the whole allowance. That mends a cut of 45 s, but each dead gateway then stops every room's finals for 2 minutes | `TestARegistrationOutlastsALongCutOfItsGateway` |
| if a new gateway refuses it before its first signal | A wait from when the gateway is first heard. The watermark has passed `joined_at` by then, and never goes back | `TestARegistrationThatANewGatewayRefusesIsNotLate` |
