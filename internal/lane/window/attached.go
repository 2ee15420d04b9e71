package window

import (
	"cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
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
	return clock.Span{From: q.At - Blur, To: min(q.Until, q.At+summary.LongestMs+summary.SeamMs)}
}

func compareAttendees(a, b *Attendee) int { return cmp.Compare(a.Session, b.Session) }

func (a *AttachedAnswer) merge(b *AttachedAnswer) {
	a.Count += b.Count
	a.Limit = max(a.Limit, b.Limit)
	a.First = sorted.First(a.First, b.First, a.Limit, compareAttendees)
}

func (q *Attached) ask(r *roster.Roster, sets []*summary.Set) AttachedAnswer {
	a, present := AttachedAnswer{Limit: max(0, q.Limit)}, make([]bool, r.Len())
	for _, s := range summary.Within(sets, q.reads()) {
		s.Watching.Near(clock.Instant(q.At), func(run *summary.Interval) bool {
			if s.Relays[s.Shapes[run.ID].Relay] == q.Relay && run.ReadBy(q.reads()) && int(run.Slot) < len(present) && !present[run.Slot] {
				present[run.Slot] = true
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
