# A registration that was refused while its shard ran was late

Superseded by [a clock for each gateway](../gateway-clocks.md).

**How it showed.** A review of [the fix for outages](joining-in-an-outage.md) found it. A registration got 429 or 503, its room was empty or the others got through, and the retry was `late`.
So was one that only waited 2 s in a gateway's queue. An experiment saw the same in a large room whose first lane's shard was down, as the further lanes moved on. Another review suspected that a lane's standstill did not hold its relay, and a test confirmed that.

**Cause.** No lane knows of a session before it is registered, and the one process that did told nobody. A standstill bounded the lane's watermark, but the lane's claim on its relays went by its frontier.

**Fix.** From cluster version 4:

- A gateway tells every node of the room and the earliest `joined_at` of each registration that is slow or refused. The leaders put that in their logs, and that room's lanes and all relays wait.
  It goes to all shards, as the session's lane is not chosen yet, and not through the queues that have just refused it.
- A gateway that is cut off can tell nobody. So the start of any pause holds the shard's watermarks, for at most 30 s. The earlier try held them throughout, which let a dead edge stop all finals for 10 minutes.
- A lane's standstill is part of its claim.

**A second try.** An experiment showed three gaps. A full gateway refused before the route could tell anybody, so it now serves registrations on the connections that it takes in to refuse.
A restarting gateway paused nothing, and one that was lost during another pause started no wait. Each gateway that falls silent or says goodbye now has all rooms wait, for up to 30 s.

A backend that loaded past rooms also stopped every live room, as its calls were slow. A `joined_at` of over 10 minutes ago no longer counts, and rooms that are not named wait for the allowance at most.

An experiment then showed that a backend which keeps repeating a large roster stopped its room for up to 10 minutes, though each call got 200. In its first second, a call now holds the room one allowance back at most.

**Not chosen.** To bound a room's wait by the allowance. That runs on a further lane's shard while the first lane's is down, so the bound is 10 minutes.
Or to end a room's wait when the retry succeeds. It may come through another gateway, and others may still be refused.

**Tests.** `TestARefusedRegistrationIsNotLateWhileItsShardRuns`, `TestARoomWaitsForARegistrationThatAGatewayHoldsUp`, `TestALanesStandstillHoldsItsRelay` and `TestNoWaitForARegistrationTurnsAWatermarkBack` in `internal/cluster/shard`,
`TestWhichRegistrationsAreAwaited`, `TestWhichRefusedRegistrationsAreAwaited`, and `TestARoomWaitsForARegistrationThatAnEdgeHasRefused` on real processes.

**Cost.** A refusal delays its room's finals, and those that wait for relays, by up to 33 s, and a run of them for as long as it lasts. The start of a pause, or a gateway's restart or loss, delays all by up to 30 s. Each registration sets two timers.

Later changes: [a gateway that is away for longer](long-cut-of-a-gateway.md), and [repeated rosters and short stays](repeated-roster.md).

## Still open: a new gateway

A registration that a new gateway refuses before its first signal is late when it is retried. `TestARegistrationThatANewGatewayRefusesIsNotLate` shows it, and is expected to fail.
A wait from when the gateway is first heard was tried. The watermark has passed `joined_at` by then.

No rule can wait for it. Take two runs in which a room's sessions have all reported and ended by time T.

| run | from T to T + D |
| --- | --- |
| 1 | nothing happens |
| 2 | a gateway that no node has heard of starts, and reaches none. It refuses Anna's registration, with `joined_at` T, which gets through at T + D |

The nodes get the same inputs in both until T + D, so they give the same answers. In run 1 nobody owes a report, and a watermark waits no longer than the allowance even for one who does (P20, P48).
So for a D of over the allowance and 30 s, a verdict on T is `final` in both, and no watermark goes back (P17). In run 2 Anna's reports then change its digest, so it must be `revised` (P11, P12), against P19.

A shorter D could be covered only by keeping every watermark D behind the clock at all times. For D up to the allowance that undoes P48: `left_at` and `dropped` would stop no wait.
`/readyz` is 200 only once a gateway has joined, so a load balancer that heeds it never shows this.
