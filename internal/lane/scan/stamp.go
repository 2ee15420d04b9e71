package scan

import "example.com/freezeframe/internal/lane/clock"

// Stamps answers a Question's Stamps.
//
// Beside a report that is saved, two things can change a finding: a session is registered, or a time exchange moves a report.
// A stamp is another after either. It only prompts a hearing, and no answer is ever given on its word.
type Stamps struct {
	_ struct{} `cbor:",toarray"`
	// Sums has one for each span.
	Sums []uint64
	// Lanes counts those that have answered. One of release 5.0.0 does not.
	Lanes int
}

// Stamping is a Lane whose reports can still move.
type Stamping interface {
	// WaitingSum is a hash of the places of those that end in a span.
	WaitingSum(ends clock.Span) uint64
}

func (a *Answer) stamps(q *Question, lane Lane) error {
	if !q.Stamps {
		return nil
	}
	a.Stamps = Stamps{Sums: make([]uint64, len(q.Saved)), Lanes: 1}
	for i, ends := range q.Saved {
		a.Stamps.Sums[i] = uint64(lane.Roster().Len())
		if stamping, is := lane.(Stamping); is {
			a.Stamps.Sums[i] += stamping.WaitingSum(ends)
		}
	}
	return nil
}

func (s *Stamps) merge(o *Stamps) {
	s.Lanes += o.Lanes
	if s.Sums == nil {
		s.Sums = o.Sums
		return
	}
	for i, sum := range o.Sums {
		s.Sums[i] += sum
	}
}
