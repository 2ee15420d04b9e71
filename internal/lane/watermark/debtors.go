package watermark

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// A session that owes a report may have moved to any relay, so the relays' watermark is the least of what all the
// shard's lanes allow. The lanes that have changed lately are asked. Every crash leaves a lane that owes reports for
// a day, and those cannot all stay in memory. But once a lane has been idle for the allowance, its sessions all go
// by the shard's own clock, and a few spans say all that it will ever answer. The exception is a session that is yet
// to join, which goes by the clock of the unplaced. While there is one, all the spans go by that clock, which is no faster.

// mostIdle bounds the idle lanes with a silent session that are told apart. Beyond it, the end of one no longer releases the relays.
const mostIdle = 4096

// Lane is what Debtors asks of one.
type Lane interface {
	// Limit returns how far its sessions let a watermark go. While the lane does not change, that never falls.
	Limit(LogTime) int64
	// Owing returns the times for which its sessions owe reports, in any order.
	Owing() []clock.Span
}

// Lanes visits the lane with an id, unless it is gone.
type Lanes func(id uint64, visit func(Lane)) error

// Debtors is the lanes of a shard that may owe reports. Its fields are exported for storage only.
type Debtors struct {
	Lanes []debtor `cbor:",omitempty"`
	// SilentUntil stands for the lanes that were too many: some session is silent until then.
	SilentUntil int64 `cbor:",omitempty"`
	// LastJoin is the latest time at which a session of an idle lane was yet to join.
	LastJoin int64 `cbor:",omitempty"`
	// Reached is the furthest that the timely limit has been.
	Reached int64 `cbor:",omitempty"`

	places map[uint64]int // in Lanes
}

type debtor struct {
	_       struct{} `cbor:",toarray"`
	Lane    uint64
	Changed int64
	// Owing is sorted and disjoint, and is nil until the lane is idle. It is replaced and never changed, as a checkpoint may share it.
	Owing []clock.Span
	// least is a limit that the lane has reached. It only saves asking, so copies may differ in it.
	least int64
}

// Clone returns a copy for storage.
func (d *Debtors) Clone() Debtors {
	return Debtors{Lanes: slices.Clone(d.Lanes), SilentUntil: d.SilentUntil, LastJoin: d.LastJoin, Reached: d.Reached}
}

func (d *Debtors) place(lane uint64) (at int, listed bool) {
	if d.places == nil {
		d.places = make(map[uint64]int, len(d.Lanes))
		for i := range d.Lanes {
			d.places[d.Lanes[i].Lane] = i
		}
	}
	at, listed = d.places[lane]
	return at, listed
}

// Changed lists a lane that has changed at some time, and has the given watermark.
func (d *Debtors) Changed(lane uint64, now, watermark int64) {
	at, listed := d.place(lane)
	if !listed {
		at = len(d.Lanes)
		d.places[lane], d.Lanes = at, append(d.Lanes, debtor{})
	}
	d.Lanes[at] = debtor{Lane: lane, Changed: now, least: watermark}
}

// Remove forgets a lane.
func (d *Debtors) Remove(lane uint64) {
	if at, listed := d.place(lane); listed {
		last := len(d.Lanes) - 1
		d.Lanes[at], d.places[d.Lanes[last].Lane] = d.Lanes[last], at
		d.Lanes = d.Lanes[:last]
		delete(d.places, lane)
	}
}

// Limits is how far the relays' watermarks may go.
type Limits struct {
	// Strict waits for all that any session owes.
	Strict int64
	// Timely waits for a room that was registered behind it for no longer than the slowest clock does,
	// or a stream of past rooms would hold it for ever. It is never below Strict.
	Timely int64
}

// Limits must follow Changed for every lane that has changed since it was last called.
func (d *Debtors) Limits(logTime LogTime, lanes Lanes) (Limits, error) {
	if err := d.noteIdle(logTime, lanes); err != nil {
		return Limits{}, err
	}
	horizon := logTime.onRelays()
	d.Reached = cmp.Or(d.Reached, horizon)
	limits := Limits{horizon, horizon}
	hold := func(limit int64) {
		limits.Strict = min(limits.Strict, limit)
		if limit < d.Reached {
			limit = max(limit, logTime.Slowest())
		}
		limits.Timely = min(limits.Timely, limit)
	}
	overdue := d.overdue(logTime)
	if d.SilentUntil > overdue {
		hold(overdue)
	}
	for i := range d.Lanes {
		switch l := &d.Lanes[i]; {
		case l.Owing != nil:
			hold(max(l.Owing[0].From, overdue))
		case l.least < limits.Timely:
			err := lanes(l.Lane, func(lane Lane) {
				l.least = lane.Limit(logTime)
				hold(l.least)
			})
			if err != nil {
				return Limits{}, err
			}
		}
	}
	d.Reached = max(d.Reached, limits.Timely)
	return limits, nil
}

// overdue returns the overdue time of the clock that the idle lanes go by.
func (d *Debtors) overdue(logTime LogTime) int64 {
	if newcomers := logTime.OverdueAt(unplaced); d.LastJoin > newcomers {
		return min(newcomers, logTime.Overdue)
	}
	return logTime.Overdue
}

// sumUp takes the spans of a lane that has become idle.
func (d *Debtors) sumUp(l *debtor, owing []clock.Span, logTime LogTime) {
	for _, span := range owing {
		if logTime.release5From != 0 && span.From > l.Changed {
			d.LastJoin = max(d.LastJoin, span.From)
		}
	}
	l.Owing = merged(owing, d.overdue(logTime))
}

// noteIdle takes the spans of the lanes that have become idle, and forgets the lanes that owe nothing more.
func (d *Debtors) noteIdle(logTime LogTime, lanes Lanes) error {
	silent := func(l *debtor) bool { return l.Owing != nil && l.Owing[0].From <= d.overdue(logTime) }
	count := 0
	for i := len(d.Lanes) - 1; i >= 0; i-- {
		l := &d.Lanes[i]
		if l.Owing == nil {
			if l.Changed >= logTime.Slowest() {
				continue
			}
			if err := lanes(l.Lane, func(lane Lane) { d.sumUp(l, lane.Owing(), logTime) }); err != nil {
				return err
			}
		}
		for len(l.Owing) > 0 && l.Owing[0].To <= d.overdue(logTime) {
			l.Owing = l.Owing[1:]
		}
		if len(l.Owing) == 0 || l.Changed < logTime.Expired-TokenLife {
			d.Remove(l.Lane)
		} else if silent(l) {
			count++
		}
	}
	for i := len(d.Lanes) - 1; i >= 0 && count > mostIdle; i-- {
		if l := &d.Lanes[i]; silent(l) {
			d.SilentUntil, l.Owing = max(d.SilentUntil, l.Owing[0].To), l.Owing[1:]
			if len(l.Owing) == 0 {
				d.Remove(l.Lane)
			}
		}
	}
	return nil
}

// merged sorts and joins the parts of some spans that lie after a time.
func merged(spans []clock.Span, after int64) (all []clock.Span) {
	slices.SortFunc(spans, func(a, b clock.Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		span.From = max(span.From, after)
		switch last := len(all) - 1; {
		case span.Empty():
		case last >= 0 && span.From <= all[last].To:
			all[last].To = max(all[last].To, span.To)
		default:
			all = append(all, span)
		}
	}
	return all
}
