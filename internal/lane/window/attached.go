package window

import (
	"cmp"
	"slices"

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

// askAttached answers neighbouring questions about one instant in one pass. A keynote's witnesses are on hundreds of relays.
func askAttached(all []Attached, r *roster.Roster, sets []*summary.Set) (answers []AttachedAnswer) {
	if len(all) == 0 {
		return nil
	}
	byID, rankOf := r.ByID(), make([]uint32, r.Len())
	for rank, slot := range byID {
		rankOf[slot] = uint32(rank)
	}
	var byRelay map[string][]uint32
	for i := range all {
		q := &all[i]
		if i == 0 || q.At != all[i-1].At || q.Until != all[i-1].Until {
			byRelay = q.ranksByRelay(rankOf, sets)
		}
		ranks := byRelay[q.Relay]
		slices.Sort(ranks)
		ranks = slices.Compact(ranks)
		a := AttachedAnswer{Count: len(ranks), Limit: max(0, q.Limit)}
		for _, rank := range ranks[:min(len(ranks), a.Limit)] {
			a.First = append(a.First, Attendee{r.ID(byID[rank]), r.Participant(byID[rank])})
		}
		byRelay[q.Relay], answers = ranks, append(answers, a)
	}
	return answers
}

// ranksByRelay returns the sessions' places in order of id. It may list one twice.
func (q *Attached) ranksByRelay(rankOf []uint32, sets []*summary.Set) map[string][]uint32 {
	byRelay := map[string][]uint32{}
	for _, s := range summary.Within(sets, q.reads()) {
		s.Watching.Near(clock.Instant(q.At), func(run *summary.Interval) bool {
			if relay := s.Relays[s.Shapes[run.ID].Relay]; run.ReadBy(q.reads()) && int(run.Slot) < len(rankOf) {
				byRelay[relay] = append(byRelay[relay], rankOf[run.Slot])
			}
			return true
		})
	}
	return byRelay
}
