package watermark

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// All in ms.
const (
	// Grace is how long after its joined_at a session may be registered without being late.
	Grace = 10_000
	// Lag is how far every watermark stays behind the log's time. Beyond the grace it leaves a gateway
	// two seconds to say that a registration which came at the last moment is held up.
	Lag = Grace + 2000
	// oldLag is the Lag of the releases before 4.0.0.
	oldLag = 1500
	// maxTickGap is the longest time between two ticks that can count as serving. A longer gap was an outage.
	maxTickGap = 1500
	// maxRetryWait bounds the wait, after an outage, for backends to repeat the registrations that failed in it.
	maxRetryWait = 30_000
)

// Tick is a shard leader's reading of the clock.
type Tick struct {
	_ struct{} `cbor:",toarray"`
	// Now is 0 if the leader does not trust its clock. Such a tick moves nothing.
	Now int64
	// Serving says that clients have some way into the cluster.
	Serving bool
	// Lateness and Retention count only until the shard has the cluster's settings.
	Lateness, Retention int64
	// Margin is added to the Lateness. The shard sets it, so it is not in the log.
	Margin int64 `cbor:"-"`
	// Earlier says that the tick is from before cluster version 6. The shard sets that too.
	Earlier bool `cbor:"-"`
	// Release5 says that the tick is of cluster version 7 or later. The shard sets that too.
	Release5 bool `cbor:"-"`
	// OwnerDown says that sessions with late reports are refused, as another shard is down. The shard sets that too.
	OwnerDown bool `cbor:"-"`
}

// LogTime is the times that a shard's ticks have reached. None of them goes back. It never changes, so readers may share it.
type LogTime struct {
	_   struct{} `cbor:",toarray"`
	Now int64
	// Overdue is the time since which the shard's own clock has run for the whole lateness allowance and its margin.
	Overdue int64
	// Expired is the time before which history is gone.
	Expired int64

	// These follow from the rest of the Timekeeper, and so are not stored.
	horizon int64
	margin  int64
	lapsed  int64
	// unheard is the time before which a session must last have been heard to have stopped trying.
	unheard int64
	earlier bool
	// release5From is the Timekeeper's Release5From.
	release5From int64
	doubts       Doubts
	delays       *delays
	stands       *Stands
}

// delays is what waits longer than the shard as a whole. It is nil as a rule.
type delays struct {
	// gateways has copies of the clocks that have served less than the shard's own, and slowest the least overdue time of all.
	gateways map[Gateway]*gatewayClock
	margins  map[Gateway]int64
	own      *gatewayClock
	slowest  int64
	// rooms has the horizons of the rooms that wait for a registration, and earliest the least of all.
	rooms    map[RoomKey]int64
	earliest int64
}

// Horizon is the watermark of a lane in which nobody owes a report.
func (t LogTime) Horizon() int64 {
	if t.horizon != 0 {
		return t.horizon
	}
	return max(0, t.Now-Lag)
}

// Earlier reports whether the entries of this time are from before cluster version 6. Nothing that was timely then may be late now.
func (t LogTime) Earlier() bool { return t.earlier }

// Timekeeper turns a shard's entries into its log time. Its fields are exported for storage only.
type Timekeeper struct {
	LogTime LogTime `cbor:"Tide"`
	servingTime
	// Gaps are the times after LogTime.Expired that do not count toward retention.
	Gaps []clock.Span `cbor:",omitempty"`

	// Horizon is that of the LogTime. Lateness and Margin are those of the last tick.
	Horizon, Lateness, Margin int64 `cbor:",omitempty"`
	// Lapsing bounds what the deaths of several gateways add to one report's allowance. It runs with the shard's
	// own clock, and while that stands in doubt, unless a gateway is overloaded or an owner is down. Its allowance is longer by the Lapse.
	Lapsing *hand `cbor:",omitempty"`
	// Listening runs with the shard's own clock while the shard is sure who waits, and also in doubt while it is wellAndServed.
	// Its allowance is longer by the Lapse too.
	// UnsureUntil is the time of Ran until which it is not sure.
	Listening   *hand `cbor:",omitempty"`
	UnsureUntil int64 `cbor:",omitempty"`
	// StrainedUntil is the time of Ran until which that may be for the shard's own overload.
	StrainedUntil int64 `cbor:",omitempty"`
	// Doubts is the leader's last word. InDoubt says that the shard's own clock last stood for one alone.
	Doubts  Doubts `cbor:",omitempty"`
	InDoubt bool   `cbor:",omitempty"`
	// HungUntil has, for one hung gateway, two and so on, the time of Ran until which the margin allows for so many.
	HungUntil [MostHung]int64 `cbor:",omitzero"`
	// Ran is how long the shard has been seen to run. Waits end by it, so that an outage does not use them up.
	// BackAt is what it showed after the last outage.
	Ran, BackAt int64 `cbor:",omitempty"`
	// Outages hold the whole shard's horizon, and Rooms each one room's.
	Outages Waits             `cbor:",omitempty"`
	Rooms   map[RoomKey]Waits `cbor:",omitempty"`

	// Gateways has those that deliver to the shard, by their ids. LastGateway is the number that was given out last.
	Gateways    map[uint64]*gateway `cbor:",omitempty"`
	LastGateway Gateway             `cbor:",omitempty"`
	// Unplaced is the clock of the sessions that no gateway has spoken for, and is nil while it shows the same as the shard's.
	Unplaced *gatewayClock `cbor:",omitempty"`
	// Release5From is the log time of the first tick of cluster version 7, or 0. See unplaced.go and refusals.go.
	Release5From int64 `cbor:",omitempty"`
	// advice is what OthersServe has said since the last tick.
	advice *bool
}

// Clone returns a copy that shares nothing that changes.
func (k *Timekeeper) Clone() Timekeeper {
	c := *k
	c.Served, c.Gaps, c.Rooms, c.Gateways = slices.Clone(k.Served), slices.Clone(k.Gaps), maps.Clone(k.Rooms), maps.Clone(k.Gateways)
	for id, g := range c.Gateways {
		c.Gateways[id] = g.clone()
	}
	c.Unplaced = k.Unplaced.clone()
	if k.Lapsing != nil {
		c.Lapsing = new(k.Lapsing.clone())
	}
	if k.Listening != nil {
		c.Listening = new(k.Listening.clone())
	}
	return c
}

// Restored must follow the reading of a stored Timekeeper.
func (k *Timekeeper) Restored() {
	if k.Horizon == 0 {
		k.KeepOldHorizon()
	}
	k.publish()
}

// KeepOldHorizon raises the horizon to what a release before 4.0.0 may have served at this log time.
func (k *Timekeeper) KeepOldHorizon() {
	k.Horizon, k.Outages, k.Rooms = max(k.Horizon, k.LogTime.Now-oldLag), nil, nil
	k.publish()
}

// LagAsBefore precedes the Apply of a tick that a release before 4.0.0 wrote, and moves the horizon as that did while all was well.
func (k *Timekeeper) LagAsBefore(t Tick) {
	if t.Serving && t.Now-k.LogTime.Now <= maxTickGap && len(k.Outages) == 0 {
		k.Horizon = max(k.Horizon, t.Now-oldLag)
	}
}

// replaysEarlier reports whether all ticks so far are from before cluster version 6. The watermarks that
// those gave have been served, so nothing may wait for longer now than it did then.
func (k *Timekeeper) replaysEarlier() bool { return k.Lapsing == nil }

// Apply takes the next tick.
func (k *Timekeeper) Apply(t Tick) {
	since := clock.Span{From: k.LogTime.Now, To: t.Now}
	if since.Empty() {
		return
	}
	k.LogTime.Now, k.LogTime.Expired = t.Now, max(k.LogTime.Expired, t.Now-t.Retention)
	// This comes first, so that a gap before this very tick is noted as a strain.
	if t.Release5 && k.Release5From == 0 {
		k.Release5From = t.Now
	}
	// A gap counts a little, so that a run of gaps cannot stop the watermarks for good.
	k.Ran += min(since.Length(), maxTickGap)
	wasDown := since.Length() > maxTickGap
	if since.Length() > slowTick {
		k.noteStrain()
	}
	k.awaitRetries(since, t, wasDown)
	k.Horizon = max(k.Horizon, k.Outages.Bound(t.Now-Lag))
	k.endWaitsOfRooms()

	k.noteHung()
	k.Lateness, k.Margin, k.advice = t.Lateness, max(t.Margin, k.hungMargin()), nil
	if k.Lapsing == nil && !t.Earlier {
		k.Lapsing = &k.ownClock().Lapsing
	}
	inDoubt := k.standsInDoubt(t.Serving, !wasDown && !k.swamped())
	runs := k.runs(since, t.Serving && !wasDown && !k.swamped())
	if runs || inDoubt {
		k.runGateways(since, t, runs)
	}
	if runs {
		k.serve(since, k.Lateness+k.Margin, &k.LogTime.Overdue)
	}
	sure, bounded := runs && k.sureWhoWaits(), (runs || inDoubt) && k.wellAndServed()
	if sure || bounded {
		k.listen(since, t)
	}
	if k.Lapsing != nil {
		k.lapseOwnClock()
	}
	k.publish()
}

// awaitRetries holds the horizon after an outage, while backends repeat the registrations that failed in it.
func (k *Timekeeper) awaitRetries(since clock.Span, t Tick, wasDown bool) {
	switch {
	case wasDown && since.From != 0:
		// Backends back off for about as long as they have been failing.
		wait := min(since.Length(), max(t.Lateness, Grace), maxRetryWait)
		k.Outages, k.BackAt = k.Outages.With(Wait{From: since.From - Lag, Until: k.Ran + wait}), k.Ran
	case !t.Serving && k.Ran-k.BackAt < LongestJoining:
		// After a power cut the nodes may be back long before the edges, and no backend can try until then.
		k.Outages = slices.Clone(k.Outages)
		for i := range k.Outages {
			k.Outages[i].Until += since.Length()
		}
	}
	k.Outages = k.Outages.After(k.Ran)
}

// publish works out the parts of the LogTime that are not stored.
func (k *Timekeeper) publish() {
	t := &k.LogTime
	t.horizon, t.margin, t.delays, t.stands = k.Horizon, k.marginOf(k.servedSince(t.Overdue)), nil, nil
	t.earlier, t.doubts, t.release5From = k.replaysEarlier() && t.Now != 0, k.Doubts, k.Release5From
	if k.Lapsing != nil {
		t.lapsed = k.Lapsing.Overdue
	}
	if k.Listening != nil {
		t.unheard = k.Listening.Overdue
	}
	delayed := func() *delays {
		if t.delays == nil {
			t.delays = &delays{
				gateways: map[Gateway]*gatewayClock{}, margins: map[Gateway]int64{}, own: k.ownClock(), slowest: t.Overdue,
				rooms: make(map[RoomKey]int64, len(k.Rooms)), earliest: t.Horizon(),
			}
		}
		return t.delays
	}
	behind := func(number Gateway, c *gatewayClock) {
		d, overdue := delayed(), c.overdue()
		d.gateways[number], d.slowest = c.clone(), min(d.slowest, overdue)
		d.margins[number] = k.marginOf(c.spentSince(overdue))
	}
	if k.Unplaced != nil {
		behind(unplaced, k.Unplaced)
	}
	for id, g := range k.Gateways {
		t.noteStand(id, g, k.conditionOf(id, g))
		// Overdue times do not show that a clock has stood until it has run for a whole allowance, as it has not in a new shard or after a raise.
		if g.Clock == nil || k.replaysEarlier() && g.Clock.overdue() >= t.Overdue {
			continue
		}
		behind(g.Number, g.Clock)
	}
	for room, waits := range k.Rooms {
		d, horizon := delayed(), max(waits.Bound(t.Horizon()), min(t.Horizon(), t.Now-LongestJoining))
		d.rooms[room], d.earliest = horizon, min(d.earliest, horizon)
	}
}
