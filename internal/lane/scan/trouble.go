package scan

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// troubleGap, in ms, joins the signs of one trouble.
const troubleGap = 20_000

// TroubleQuestion asks when the windows have signs of one participant's trouble. That only nominates times at which to read
// their reports, and takes a small part of what reading them all would.
type TroubleQuestion struct {
	_           struct{} `cbor:",toarray"`
	Participant string
	Spans       []clock.Span
}

// Trouble answers a TroubleQuestion.
type Trouble struct {
	_ struct{} `cbor:",toarray"`
	// Times is in order.
	Times []clock.Span
	// Lanes counts those that searched all of the spans. One of an earlier release does not, nor one that would have to wait for the archive.
	Lanes int
}

// Marking is a Lane that finds one session's marks without making the windows of all.
type Marking interface {
	// MarksOf visits those that overlap a span, but for any that are only in the archive. Whole says that none is.
	MarksOf(slot uint32, span clock.Span, visit func(*summary.Interval)) (whole bool, err error)
}

func marksOf(lane Lane, slot uint32, span clock.Span, visit func(*summary.Interval)) (whole bool, _ error) {
	if quick, is := lane.(Marking); is {
		return quick.MarksOf(slot, span, visit)
	}
	sets, err := lane.Windows(summary.MarksNeed(span))
	for _, set := range sets {
		set.Marks.OfSession(slot, span, visit)
	}
	return true, err
}

func (a *Answer) trouble(q *Question, lane Lane) error {
	if q.Trouble == nil {
		return nil
	}
	a.Trouble.Lanes = 1
	for _, slot := range lane.Roster().Of(q.Trouble.Participant) {
		for _, span := range q.Trouble.Spans {
			if err := a.Trouble.search(lane, slot, lane.Ledger(slot).Extent().Intersect(span)); err != nil {
				return err
			}
		}
	}
	a.Trouble.Times = clock.Join(a.Trouble.Times, troubleGap)
	return nil
}

func (t *Trouble) search(lane Lane, slot uint32, span clock.Span) error {
	if span.Empty() {
		return nil
	}
	whole, err := marksOf(lane, slot, span, func(mark *summary.Interval) {
		// Marks has lost picture and speech under this sign too.
		if mark.Traits.Sign() == symptom.Lossy {
			t.Times = append(t.Times, mark.Span())
		}
	})
	if !whole {
		t.Lanes = 0
	}
	return err
}

func (t *Trouble) merge(other *Trouble) {
	t.Times, t.Lanes = clock.Join(append(t.Times, other.Times...), troubleGap), t.Lanes+other.Lanes
}
