package scan

import "example.com/freezeframe/internal/lane/clock"

// Stamps answers a Question's Stamps, with one for each span.
//
// Beside a report that is saved, two things can change a finding: a session is registered, or a time exchange moves a report.
// A stamp is another after either. It only prompts a hearing, and no answer is ever given on its word.
type Stamps []uint64

// Stamping is a Lane whose reports can still move.
type Stamping interface {
	// WaitingSum is a hash of the places of those that end in a span.
	WaitingSum(ends clock.Span) uint64
}

func (a *Answer) stamps(q *Question, lane Lane) error {
	if !q.Stamps {
		return nil
	}
	a.Stamps = make(Stamps, len(q.Saved))
	for i, ends := range q.Saved {
		a.Stamps[i] = uint64(lane.Roster().Len())
		if stamping, is := lane.(Stamping); is {
			a.Stamps[i] += stamping.WaitingSum(ends)
		}
	}
	return nil
}

func (s *Stamps) merge(o Stamps) {
	if *s == nil {
		*s = o
		return
	}
	for i, sum := range o {
		(*s)[i] += sum
	}
}
