package window

import (
	"cmp"
	"iter"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/sorted"
)

// Moment asks who was hit at one instant.
type Moment struct {
	At int64
	// Limit is how many of them to list.
	Limit int
	// Sending lists the streams whose silence is a loss, because their senders were sending.
	Sending []Stream `cbor:",omitempty"`
	// Off lists the streams that nobody can have lost, because their senders had them off.
	Off []Stream `cbor:",omitempty"`
	// Relay, if set, lists only those on it, and counts nobody. A node of release 1.0.0 lists all, so the asker must check.
	Relay string `cbor:",omitempty"`
	// Until, if set, is the first report end that must not be read. It is at least Reach after At.
	Until int64 `cbor:",omitempty"`
}

// MomentAnswer is the room at one instant.
type MomentAnswer struct {
	// Reporting is the sessions with a report on that instant, and Hit is those that lost picture or speech.
	Reporting, Hit int
	// Sufferers is the first Limit of them, by session.
	Sufferers []Sufferer
	Limit     int
}

// Sufferer is a session that was hit, and the streams that it lost.
type Sufferer struct {
	Session, Participant, Name, Relay string
	Streams                           []Stream
}

func (m *Moment) reads() clock.Span {
	ends := clock.Instant(m.At).Widen(Blur, summary.LongestMs+summary.SeamMs)
	ends.To = min(ends.To, cmp.Or(m.Until, ends.To))
	return ends
}

func compareSufferers(a, b *Sufferer) int { return cmp.Compare(a.Session, b.Session) }

func (a *MomentAnswer) merge(b *MomentAnswer) {
	a.Reporting += b.Reporting
	a.Hit += b.Hit
	a.Limit = max(a.Limit, b.Limit)
	a.Sufferers = sorted.First(a.Sufferers, b.Sufferers, a.Limit, compareSufferers)
}

func answerMoment(asked *asking, sets []*summary.Set) MomentAnswer {
	m, r := asked.moment, asked.roster
	a := MomentAnswer{Limit: max(0, m.Limit)}
	if sets = summary.Within(sets, m.reads()); len(sets) == 0 {
		return a
	}
	losing := m.losingSigns(sets)
	if m.Relay == "" {
		return m.count(r, sets, losing)
	}
	var complete bool
	a.Sufferers, complete = m.firstOnRelay(r, asked.inOrder(sets), sets, losing)
	if !complete {
		a.Sufferers = m.count(r, sets, losing).Sufferers
	}
	return a
}

// laterRelay returns the relay of a session that has a run, and was on another if that is not nil.
// Reports meet, so one that moved is on two relays for an instant.
func laterRelay(other *string, s *summary.Set, run *summary.Interval) *string {
	if relay := &s.Relays[s.Shapes[run.ID].Relay]; other == nil || *relay > *other {
		return relay
	}
	return other
}

// firstOnRelay looks up one session after another. In an outage the first few are those that are wanted.
// It gives up where so few were hit that going through all the marks is cheaper.
func (m *Moment) firstOnRelay(r *roster.Roster, candidates iter.Seq[uint32], sets []*summary.Set, losing [][]uint8) (first []Sufferer, complete bool) {
	lookups := 0
	for slot := range candidates {
		switch {
		case len(first) >= m.Limit:
			return first, true
		case lookups == mostLookups:
			return nil, false
		}
		lookups++
		var relay *string
		for _, s := range sets {
			s.Watching.OfSession(slot, clock.Instant(m.At), func(run *summary.Interval) {
				if run.ReadBy(m.reads()) {
					relay = laterRelay(relay, s, run)
				}
			})
		}
		if relay == nil || *relay != m.Relay {
			continue
		}
		if lost := m.lostBy(slot, sets, losing); len(lost) > 0 {
			s := r.Session(slot)
			first = append(first, Sufferer{s.ID, s.Participant, s.Name, m.Relay, lost})
		}
	}
	return first, true
}

const mostLookups = 96

// beginMoments returns, for each moment, a probe of its instant that asks a raster who was on its relay.
func beginMoments(q *Query, r *roster.Roster, sofar *Answer) []asking {
	var all []asking
	for i := range q.Moments {
		m := &q.Moments[i]
		one := asking{moment: m, roster: r, probe: new(Probe)}
		if m.Relay != "" {
			*one.probe = RollCall(nil, clock.Instant(m.At), clock.Always)
		}
		if sofar != nil && i < len(sofar.Moments) && m.Limit > 0 && len(sofar.Moments[i].Sufferers) == m.Limit {
			one.bar = sofar.Moments[i].Sufferers[m.Limit-1].Session
		}
		all = append(all, one)
	}
	return all
}

// dropPastBar drops the candidates that have no chance against other lanes' sufferers.
func (a *asking) dropPastBar() {
	a.candidates = slices.DeleteFunc(a.candidates, a.pastBar)
}

// inOrder yields, in order of session id, at least those who were on the moment's relay.
func (a *asking) inOrder(sets []*summary.Set) iter.Seq[uint32] {
	r := a.roster
	if a.done && len(a.candidates) <= mostLookups {
		slices.SortFunc(a.candidates, func(a, b uint32) int { return cmp.Or(cmp.Compare(r.ID(a), r.ID(b)), cmp.Compare(a, b)) })
		return slices.Values(slices.Compact(a.candidates))
	}
	var on []bool
	if a.done {
		on = make([]bool, r.Len())
		for _, slot := range a.candidates {
			on[slot] = true
		}
	} else {
		on = a.moment.mayBeOnRelay(r, sets)
	}
	return func(yield func(uint32) bool) {
		for slot := range r.InOrder() {
			if (on == nil || on[slot]) && !yield(slot) {
				return
			}
		}
	}
}

// mayBeOnRelay says by slot who reported from the relay at the instant. It is nil if the relays are too few for that to pay.
func (m *Moment) mayBeOnRelay(r *roster.Roster, sets []*summary.Set) []bool {
	const fewRelays = 3
	if !slices.ContainsFunc(sets, func(s *summary.Set) bool { return len(s.Relays) > fewRelays }) {
		return nil
	}
	on := make([]bool, r.Len())
	for _, s := range sets {
		s.EachOnRelay(m.Relay, clock.Instant(m.At), func(run *summary.Interval) {
			if int(run.Slot) < len(on) {
				on[run.Slot] = true
			}
		})
	}
	return on
}

// count goes through every interval that holds the instant.
func (m *Moment) count(r *roster.Roster, sets []*summary.Set, losing [][]uint8) MomentAnswer {
	a := MomentAnswer{Limit: max(0, m.Limit)}
	relays, hit := make([]*string, r.Len()), make([]bool, r.Len())
	for _, s := range sets {
		m.each(&s.Watching, r, func(run *summary.Interval) { relays[run.Slot] = laterRelay(relays[run.Slot], s, run) })
	}
	for i, s := range sets {
		note := func(mark *summary.Interval) {
			hit[mark.Slot] = hit[mark.Slot] || losing[i][mark.ID]>>mark.Traits.Sign()&1 != 0
		}
		m.each(&s.Marks, r, note)
		m.each(&s.Hurts, r, note)
	}
	for slot, relay := range relays {
		if relay != nil {
			if a.Reporting++; hit[slot] {
				a.Hit++
			}
		}
	}
	for slot := range r.InOrder() {
		if len(a.Sufferers) == min(a.Limit, a.Hit) {
			break
		}
		if hit[slot] && relays[slot] != nil && (m.Relay == "" || m.Relay == *relays[slot]) {
			s := r.Session(slot)
			a.Sufferers = append(a.Sufferers, Sufferer{s.ID, s.Participant, s.Name, *relays[slot], m.lostBy(slot, sets, losing)})
		}
	}
	return a
}

// losingSigns has, by set and stream, a bit for each sign that is a loss.
func (m *Moment) losingSigns(sets []*summary.Set) [][]uint8 {
	losing := make([][]uint8, len(sets))
	for i, s := range sets {
		losing[i] = make([]uint8, len(s.Streams))
		for id, stream := range s.Streams {
			if !slices.Contains(m.Off, stream) {
				losing[i][id] |= 1 << symptom.Hurt
			}
			if slices.Contains(m.Sending, stream) {
				losing[i][id] |= 1 << symptom.Quiet
			}
		}
	}
	return losing
}

func (m *Moment) lostBy(slot uint32, sets []*summary.Set, losing [][]uint8) (streams []Stream) {
	for i, s := range sets {
		for _, list := range [...]*summary.Intervals{&s.Marks, &s.Hurts} {
			list.OfSession(slot, clock.Instant(m.At), func(mark *summary.Interval) {
				if mark.ReadBy(m.reads()) && losing[i][mark.ID]>>mark.Traits.Sign()&1 != 0 {
					streams = append(streams, s.Streams[mark.ID])
				}
			})
		}
	}
	slices.SortFunc(streams, Stream.Compare)
	return slices.Compact(streams)
}

// each visits the intervals that hold the instant.
func (m *Moment) each(list *summary.Intervals, r *roster.Roster, visit func(*summary.Interval)) {
	reads, slots := m.reads(), r.Len()
	list.Near(clock.Instant(m.At), func(s *summary.Interval) bool {
		if s.ReadBy(reads) && int(s.Slot) < slots {
			visit(s)
		}
		return true
	})
}
