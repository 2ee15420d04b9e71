package window

import (
	"cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lib/sorted"
)

// Attached asks who was reporting from one relay at one instant.
type Attached struct {
	Relay string
	At    int64
	// Until is the first report end that must not be read. It is at least Reach after At.
	Until int64
	// Limit is how many sessions to list.
	Limit int
}

// AttachedAnswer counts the sessions, and lists the first Limit of them by id.
type AttachedAnswer struct {
	Count int
	First []Attendee
	Limit int
}

// Attendee is a session and whose it is.
type Attendee struct{ Session, Participant string }

func (q *Attached) reads() clock.Span {
	return clock.Span{From: q.At - Blur, To: min(q.Until, q.At+longestMs+seamMs)}
}

func compareAttendees(a, b *Attendee) int { return cmp.Compare(a.Session, b.Session) }

func (a *AttachedAnswer) merge(b *AttachedAnswer) {
	a.Count += b.Count
	a.Limit = max(a.Limit, b.Limit)
	a.First = sorted.First(a.First, b.First, a.Limit, compareAttendees)
}

func (q *Attached) ask(r *roster.Roster, sets []*Set) AttachedAnswer {
	a, present := AttachedAnswer{Limit: max(0, q.Limit)}, make([]bool, r.Len())
	for _, s := range within(sets, q.reads()) {
		s.watching.near(clock.Instant(q.At), func(run *stretch) bool {
			if s.relays[s.shapes[run.id].relay] == q.Relay && run.counts(q.reads()) && int(run.slot) < len(present) && !present[run.slot] {
				present[run.slot] = true
				a.Count++
			}
			return true
		})
	}
	for _, slot := range r.ByID() {
		if len(a.First) == min(a.Limit, a.Count) {
			break
		}
		if present[slot] {
			a.First = append(a.First, Attendee{r.ID(slot), r.Participant(slot)})
		}
	}
	return a
}
