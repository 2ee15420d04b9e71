package scan

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// A room's id may have held many meetings. A verdict's first round asks their lanes too, as any may have
// a session of the person's, or hold the watermark. It also learns which have no report of that time, and its probes leave those out.

// Idling is a Lane that can tell cheaply that it has no report that ends in a span.
type Idling interface {
	// Idle may say no when it is not sure.
	Idle(ends clock.Span) bool
}

// opens reports whether the question is a verdict's first round.
func (q *Question) opens() bool { return q.Late != nil && q.Coverage != nil }

func (a *Answer) idle(q *Question, lane Lane) error {
	if idling, is := lane.(Idling); is && q.opens() {
		a.Idle = a.Late == 0 && idling.Idle(*q.Late)
	}
	return nil
}

// IdleLanes is the lanes that were idle in a verdict's first round. The zero value has none.
type IdleLanes struct {
	during  clock.Span
	numbers []int
}

// Note takes the numbers of the lanes that said Idle to a question.
func (l *IdleLanes) Note(q *Question, numbers []int) {
	if q.opens() {
		*l = IdleLanes{*q.Late, slices.Sorted(slices.Values(numbers))}
	}
}

// Spared returns, in order, the lanes that have nothing to add to a question.
func (l *IdleLanes) Spared(q *Question) []int {
	if !q.FollowsUp() || *q.Late != l.during || q.Windows == nil || l.during.Cover(q.Windows.Reads()) != l.during {
		return nil
	}
	if q.Accounts != nil || q.People != nil || q.Find != nil || q.Suggest != nil || q.Crowd != nil || q.Uplink != nil || q.Everyone || q.Extent {
		return nil
	}
	return l.numbers
}
