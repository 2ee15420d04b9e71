package window

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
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
	// Relay, if set, lists only those on it. A node of release 1.0.0 lists all, so the asker must check.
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
	ends := clock.Instant(m.At).Widen(Blur, longestMs+seamMs)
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

func (m *Moment) ask(r *roster.Roster, sets []*Set) MomentAnswer {
	a := MomentAnswer{Limit: max(0, m.Limit)}
	if sets = within(sets, m.reads()); len(sets) == 0 {
		return a
	}
	relays, hit := make([]*string, r.Len()), make([]bool, r.Len())
	for _, s := range sets {
		m.each(&s.watching, r, func(run *stretch) {
			// Reports meet, so a session that moved is on two relays for an instant.
			if relay := &s.relays[s.shapes[run.id].relay]; relays[run.slot] == nil || *relay > *relays[run.slot] {
				relays[run.slot] = relay
			}
		})
	}
	losing := m.losingSigns(sets)
	for i, s := range sets {
		note := func(mark *stretch) { hit[mark.slot] = hit[mark.slot] || losing[i][mark.id]>>mark.traits.sign()&1 != 0 }
		m.each(&s.marks, r, note)
		m.each(&s.hurts, r, note)
	}
	for slot, relay := range relays {
		if relay != nil {
			if a.Reporting++; hit[slot] {
				a.Hit++
			}
		}
	}
	for _, slot := range r.ByID() {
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
func (m *Moment) losingSigns(sets []*Set) [][]uint8 {
	losing := make([][]uint8, len(sets))
	for i, s := range sets {
		losing[i] = make([]uint8, len(s.streams))
		for id, stream := range s.streams {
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

func (m *Moment) lostBy(slot uint32, sets []*Set, losing [][]uint8) (streams []Stream) {
	for i, s := range sets {
		for _, list := range [...]*stretches{&s.marks, &s.hurts} {
			list.ofSession(slot, clock.Instant(m.At), func(mark *stretch) {
				if mark.counts(m.reads()) && losing[i][mark.id]>>mark.traits.sign()&1 != 0 {
					streams = append(streams, s.streams[mark.id])
				}
			})
		}
	}
	slices.SortFunc(streams, Stream.Compare)
	return slices.Compact(streams)
}

// each visits the stretches that hold the instant.
func (m *Moment) each(list *stretches, r *roster.Roster, visit func(*stretch)) {
	reads, slots := m.reads(), r.Len()
	list.near(clock.Instant(m.At), func(s *stretch) bool {
		if s.counts(reads) && int(s.slot) < slots {
			visit(s)
		}
		return true
	})
}
