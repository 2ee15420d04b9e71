package watermark

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/lane/clock"
)

// All in ms.
const (
	// silentAfter allows for a late heartbeat. They come every two seconds.
	silentAfter = 3000
	// Lapse is the most that a gateway's failure, or the deaths of any number, can add to a report's allowance.
	// One that is only cut off or overloaded has sent its clients elsewhere by then.
	Lapse = 120_000
)

// Gateway is a shard's own number for a gateway's process. It is short, as each session has one. 0 is none.
type Gateway uint16

// processBits of a gateway's id are new at each start. The rest stand for its name, so that a shard can tell a restart.
const processBits = 24

// GatewayID returns the id of one run of the gateway with a name. It is never 0.
func GatewayID(name string, run uint64) uint64 {
	return xxhash.Sum64String(name)<<processBits | run%(1<<processBits) | 1
}

// Condition is what a gateway says of itself to one shard.
type Condition uint8

// The conditions. Any entry of reports says Serving, unless a heartbeat has just said more.
const (
	Serving Condition = iota
	// Refusing is a gateway that keeps the shard's clients waiting. It sends them elsewhere in time, so it
	// lapses while another gateway serves the shard. If none does, the trouble may be the shard's, and it does not.
	Refusing
	// Swamped is Refusing because the shard itself has refused an entry, or for more sessions than the gateway has named yet.
	// That could be any room's trouble, so the shard's own clock stands.
	Swamped
	// Shut is a gateway that is full, or that its clients cannot reach. They go elsewhere if they can, so it lapses as a silent one does.
	Shut
	// Leaving is a goodbye. The gateway has no client of this shard, so its clock runs on as the shard's does.
	Leaving
	// restarted is no gateway's word. A later run of it has been heard, so it was dead and not cut off. Its clients can come
	// back to that run, but only while that is up, which may be for seconds. So its clock goes by the condition of that run.
	restarted
	// RefusingByName is Refusing from a gateway that names every session which it keeps waiting. See refusals.go.
	RefusingByName
)

// gateway is what a shard knows of one. Its fields are exported for storage only.
type gateway struct {
	_      struct{} `cbor:",toarray"`
	Number Gateway
	// Heard is the Timekeeper's Ran at its last entry, and Told at the last heartbeat, which gave the Condition.
	Heard, Told int64
	Condition   Condition
	// HeardAt is the log time of its last entry.
	HeardAt int64
	// Clock is nil while it shows the same as the shard's.
	Clock *gatewayClock
}

// gatewayClock has two hands, and shows whichever is further. So each report gets its own two minutes, and none gets more.
type gatewayClock struct {
	// Serving runs while the gateway serves. Lapsing runs unless it is refusing and no other serves, and its allowance is longer by the Lapse.
	Serving, Lapsing hand
}

type hand struct {
	Overdue int64
	servingTime
}

func (h hand) clone() hand {
	h.Served = slices.Clone(h.Served)
	return h
}

func (h *hand) run(during clock.Span, serves bool, lateness int64) {
	runs := h.runs(during, serves)
	if runs {
		h.serve(during, lateness, &h.Overdue)
	}
}

func (c *gatewayClock) overdue() int64 { return max(c.Serving.Overdue, c.Lapsing.Overdue) }

// spentSince returns how much of an allowance that began at a time has run.
func (c *gatewayClock) spentSince(t int64) int64 {
	return max(c.Serving.servedSince(t), c.Lapsing.servedSince(t)-Lapse)
}

// beganAt is the inverse of spentSince.
func (c *gatewayClock) beganAt(spent int64) int64 {
	return max(c.Serving.before(spent), c.Lapsing.before(spent+Lapse))
}

// ownClock returns a copy of the shard's clock, as a gateway's.
func (k *Timekeeper) ownClock() *gatewayClock {
	own := hand{k.LogTime.Overdue, servingTime{Served: k.Served}}
	return &gatewayClock{own.clone(), own.clone()}
}

func (d *delays) clockOf(gateway Gateway) *gatewayClock { return cmp.Or(d.gateways[gateway], d.own) }

// clockApart returns the clock with which a gateway begins a tick. That is nil while it shows the same as the shard's.
func (k *Timekeeper) clockApart(c *gatewayClock, serves bool) *gatewayClock {
	if c != nil && c.Serving.Comeback == 0 && slices.Equal(c.Serving.Served, k.Served) {
		c = nil // it last stood over an allowance ago
	}
	if c == nil && !serves {
		return k.ownClock()
	}
	return c
}

func (c *gatewayClock) clone() *gatewayClock {
	if c == nil {
		return nil
	}
	return &gatewayClock{c.Serving.clone(), c.Lapsing.clone()}
}

func (g *gateway) clone() *gateway {
	c := *g
	c.Clock = g.Clock.clone()
	return &c
}

// condition returns what holds for the gateway now. Silence counts as Shut.
func (g *gateway) condition(ran int64) Condition {
	switch {
	case g.Condition >= Leaving:
		return Leaving
	case ran-g.Heard > silentAfter:
		return Shut
	case ran-g.Told > silentAfter:
		return Serving
	}
	return g.Condition
}

func sameName(a, b uint64) bool { return a>>processBits == b>>processBits }

// conditionOf is a gateway's condition, or for one that was restarted, that of its latest run.
func (k *Timekeeper) conditionOf(id uint64, g *gateway) Condition {
	if g.Condition != restarted {
		return g.condition(k.Ran)
	}
	best := Shut
	for other, later := range k.Gateways {
		if !sameName(other, id) || later.Condition == restarted || k.Ran-later.Heard > silentAfter {
			continue
		}
		if later.Condition == Leaving {
			return Serving // It has no client yet, and would take any that came.
		}
		best = min(best, later.condition(k.Ran))
	}
	return best
}

// AwaitsClientsOf reports whether the clients of an earlier run of a gateway are still waited for.
// The gateway must then go on with its heartbeats, even if it has no client itself.
func (k *Timekeeper) AwaitsClientsOf(id uint64) bool {
	for earlier, g := range k.Gateways {
		if sameName(earlier, id) && g.Condition == restarted {
			return true
		}
	}
	return false
}

// Hear takes an entry of a gateway, and returns its number. The id 0 is no gateway's.
func (k *Timekeeper) Hear(id uint64) Gateway {
	g := k.Gateways[id]
	if g == nil {
		if id == 0 || len(k.Gateways) >= int(unplaced)-1 {
			return 0
		}
		g = k.add(id)
	}
	g.Heard, g.HeardAt = k.Ran, k.LogTime.Now
	if g.Condition >= Leaving {
		g.Condition = Serving
	}
	return g.Number
}

// Heartbeat is Hear for an entry that gives the gateway's condition.
func (k *Timekeeper) Heartbeat(id uint64, condition Condition) Gateway {
	switch condition {
	case RefusingByName:
		condition = Refusing
	case Refusing:
		k.becomeUnsure()
	case Swamped:
		k.noteStrain()
	default:
	}
	number := k.Hear(id)
	if number != 0 {
		k.Gateways[id].Condition, k.Gateways[id].Told = condition, k.Ran
	}
	return number
}

// add gives a gateway the next free number. A session's tie to a number ends with its allowance, long before the numbers come round.
func (k *Timekeeper) add(id uint64) *gateway {
	taken := func(number Gateway) bool {
		for _, g := range k.Gateways {
			if g.Number == number {
				return true
			}
		}
		return number == 0 || number == unplaced
	}
	for k.LastGateway++; taken(k.LastGateway); {
		k.LastGateway++
	}
	for earlier, g := range k.Gateways {
		switch {
		case !sameName(earlier, id) || g.Condition == Leaving:
		case k.replaysEarlier():
			g.Condition = Leaving
		default:
			g.Condition = restarted
		}
	}
	if k.Gateways == nil {
		k.Gateways = map[uint64]*gateway{}
	}
	k.Gateways[id] = &gateway{Number: k.LastGateway}
	return k.Gateways[id]
}

// conditions counts the gateways in each.
func (k *Timekeeper) conditions() (counts [Leaving + 1]int) {
	for _, g := range k.Gateways {
		counts[g.condition(k.Ran)]++
	}
	return counts
}

// runGateways takes a span in which the shard's own clock runs, before that has counted it, or else stands in doubt.
func (k *Timekeeper) runGateways(during clock.Span, t Tick, ownRuns bool) {
	someServe, longest := k.someServe(), t.Lateness+t.Margin+Lapse
	// A client may wait out most of a lapse at a dead gateway, and then another at one that is overloaded.
	// No bound is promised under overload, or while a shard is down.
	if k.Lapsing != nil && k.conditions()[Refusing] == 0 && !t.OwnerDown {
		k.Lapsing.serve(during, longest, &k.Lapsing.Overdue)
	}
	k.runUnplaced(during, longest, ownRuns)
	var gone []uint64
	for id, g := range k.Gateways {
		condition := k.conditionOf(id, g)
		serves := condition == Serving || condition == Leaving
		g.Clock = k.clockApart(g.Clock, serves)
		if !k.matters(id, g) {
			gone = append(gone, id)
		}
		c := g.Clock
		if c == nil {
			continue
		}
		if ownRuns {
			c.Serving.run(during, serves, k.Lateness+k.Margin)
		}
		if condition != Refusing || someServe {
			c.Lapsing.serve(during, longest, &c.Lapsing.Overdue)
		}
	}
	// One gateway's fate can depend on another's, so none is forgotten while the map is walked in its random order.
	for _, id := range gone {
		delete(k.Gateways, id)
	}
}

// matters reports whether a gateway can still delay a session, or speaks for an earlier run that can.
func (k *Timekeeper) matters(id uint64, g *gateway) bool {
	switch {
	case g.Clock != nil:
		return g.HeardAt >= g.Clock.overdue()
	case g.Condition == restarted:
		return g.HeardAt >= k.LogTime.Overdue
	}
	return g.Condition != Leaving || k.AwaitsClientsOf(id)
}

// OverdueAt returns the time since which a gateway's clock has run for the whole allowance. For one that the shard does not know, it is the shard's own.
func (t LogTime) OverdueAt(gateway Gateway) int64 {
	if t.delays != nil {
		if behind := t.delays.gateways[gateway]; behind != nil {
			return behind.overdue()
		}
	}
	return t.Overdue
}

// ClocksDiffer reports whether some gateway's clock has served less than the shard's own.
func (t LogTime) ClocksDiffer() bool { return t.delays != nil && len(t.delays.gateways) > 0 }

// Slowest is the least overdue time of all the shard's clocks.
func (t LogTime) Slowest() int64 {
	if t.delays != nil {
		return t.delays.slowest
	}
	return t.Overdue
}

// Stands says why some gateways' clocks stand. It is for operators, and decides nothing.
type Stands struct {
	// Absent has the ids of the gateways that are silent or shut, and have not lapsed.
	Absent   []uint64
	Refusing bool
}

// Stands returns those reasons.
func (t LogTime) Stands() Stands { return *cmp.Or(t.stands, new(Stands)) }

func (t *LogTime) noteStand(id uint64, g *gateway, condition Condition) {
	switch {
	case condition == Shut && (g.Clock == nil || g.Clock.Lapsing.Overdue <= g.Clock.Serving.Overdue):
		t.stands = cmp.Or(t.stands, new(Stands))
		t.stands.Absent = append(t.stands.Absent, id)
		slices.Sort(t.stands.Absent)
	case condition == Refusing || condition == Swamped:
		t.stands = cmp.Or(t.stands, new(Stands))
		t.stands.Refusing = true
	}
}

// GatewayLabel returns the part of a gateway's id that a restart keeps, as metrics show it.
func GatewayLabel(id uint64) string { return fmt.Sprintf("%010x", id>>processBits) }
