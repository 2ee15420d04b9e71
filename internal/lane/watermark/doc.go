// Package watermark says up to which time no more reports are waited for.
//
// A verdict is final once the watermark has passed all that it reads. A watermark that moves too soon makes finals that
// must be revised, and the reports that it leaves out are those of the people in trouble. One that waits for everybody
// never moves, since a client that crashes says no goodbye. So a watermark must keep four promises:
//
//   - Every copy of a shard computes the same one.
//   - It never goes back.
//   - A session gets its whole lateness allowance, in time during which we could have taken its reports.
//   - Every wait ends, and a gateway's failure delays only the rooms that may have a session there.
//
// # What a watermark waits for
//
// A session's frontier is the time up to which it has delivered. It holds its lane's watermark there, until the
// allowance for its next report has run out (hold.go).
//
// Sessions that are not registered yet are waited for too, by staying behind the horizon. That is a fixed grace behind
// the log's time. It stands still after an outage of the shard, and in one room while a gateway holds up a registration
// there (joining.go).
//
// # Serving clocks
//
// The allowance must not run while the service keeps a session from delivering. So it is measured on a serving clock,
// which stands at such times (serving.go). The shard has one, and so has each gateway that delivers to it
// (gateways.go). A gateway's clock runs only while the shard's does and the gateway's own entries say that it serves.
//
// A death, a cut, a hang and an overload then all look the same, and need not be told apart: no such entry comes, and
// that one clock stands. A session goes by the clock of the gateway that last delivered for it, so a failure can reach
// no lane that has no session on the failed gateway. A clock that has stood stays so for a while longer, as clients
// come out of their back-off. A restart proves only that the gateway is up for now, so the clock of its earlier run
// goes by the entries of the new one, and stands again if that dies too.
//
// Two cases are beyond what a gateway's entries can tell. Clients may have no way in at all, while the nodes are well
// and idle. The shard's ticks say so, from package wayin, and all its clocks stand. Or a client may be stuck at a hung
// gateway that never delivered for it. That looks exactly like a crashed client, so every silent session gets a
// margin in which to try another gateway (margin.go).
//
// The leader also tells its shard of signs that prove nothing (doubts.go). Streams that have all fallen silent stop the
// clocks. Gateways that hang widen the margin. Any gateway that is missing stops the clock of the sessions that no
// gateway has spoken for yet (unplaced.go). All three count against the Lapse.
//
// # Why the promises hold
//
// The copies agree because time enters only as ticks in the shard's log, and all else comes from entries too. Nothing
// here reads a wall clock.
//
// No watermark goes back, because no clock and no horizon does, and a lane notes its watermark before each change. What
// arrives behind it is still saved, and is counted as late.
//
// Every wait ends, because no gateway's failure adds more than the Lapse to any report's allowance, and nor do the
// deaths of all the gateways that a session moves between. A gateway that is only cut off has sent its clients elsewhere
// by then. Only a service that is down or overloaded stops a clock for longer, and if the overload is some gateways' own,
// only for the sessions that they go on refusing (refusals.go).
package watermark
