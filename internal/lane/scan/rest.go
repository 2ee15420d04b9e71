package scan

import (
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// A room id in daily use has thousands of lanes, and a question concerns the few whose sessions were there at its time.
// The others still add a little to the answer, as a session that never said that it had ended owes reports for good.
// That little is the same for every later time, and adds up, so those lanes need not be read.

const (
	// restMargin, in ms, is more than a report says of the time around its end.
	restMargin = 150_000
	// rateMs is the time in which a Rest counts its Rate.
	rateMs = 1_000_000
)

// Rest is what some lanes add to a question on a time in which nothing happened in them.
type Rest struct {
	// Span is the time in which something did, and Extent is as in an Answer.
	Span, Extent clock.Span
	// Lanes and Sessions count them.
	Lanes, Sessions int
	Unended
	// CoversRemarks is false for a rest from before cluster version 8.
	CoversRemarks bool `cbor:",omitempty"`
}

// Unended counts the sessions that have neither a last report nor a left_at, and the reports that they owe in rateMs.
type Unended struct{ Open, Rate int64 }

// Plus returns the sum.
func (u Unended) Plus(o Unended) Unended { return Unended{u.Open + o.Open, u.Rate + o.Rate} }

// owed estimates the reports that end in a span. It is exact for whole seconds of sessions that reported each second.
func (u Unended) owed(ends clock.Span, now int64) int {
	ms := ends.Intersect(clock.Span{To: now}).Length()
	return int(u.Rate*(ms/rateMs) + (u.Rate*(ms%rateMs)+rateMs/2)/rateMs)
}

// RestOf sums up a lane. Late covers the times for which it counts a session as late.
// With remarks, it also covers all that a backend has said of a stay, which may be long after its last report.
func RestOf(lane Lane, late clock.Span, remarks bool) Rest {
	r := lane.Roster()
	var extent Answer
	_ = extent.extent(&Question{Extent: true}, lane) // which cannot fail
	rest := Rest{Span: late, Extent: extent.Extent, Lanes: 1, CoversRemarks: remarks}
	for slot := range uint32(r.Len()) {
		if r.Vacant(slot) {
			continue
		}
		saved := lane.Ledger(slot)
		stay := StayOf(r.Stay(slot), saved.Ending())
		rest.Span = rest.Span.Cover(stay.Span).Cover(saved.Extent())
		rest.Sessions++
		if s := r.Stay(slot); remarks && s.Remark != (report.Remark{}) {
			rest.Span = rest.Span.Cover(remarkedStay(s))
		}
		switch {
		case !stay.Open:
		case r.Remark(slot).Unmeasured():
			rest.Span = rest.Span.Cover(clock.Span{From: stay.From, To: stay.From + report.UnmeasuredStay})
		default:
			rest.Unended = rest.Plus(Unended{1, rateMs / max(saved.Dur, report.DefaultDur)})
		}
	}
	if !rest.Span.Empty() {
		rest.Span = rest.Span.Widen(restMargin, restMargin)
	}
	return rest
}

// remarkedStay returns the time in which a session's remark can be observed.
func remarkedStay(s *report.Session) clock.Span {
	if s.LeftAt == 0 && s.Unmeasured() {
		return clock.Span{From: s.JoinedAt, To: s.JoinedAt + report.UnmeasuredStay}
	}
	return clock.Span{From: s.JoinedAt, To: s.LeftAt + 1}
}

// Concerns returns the time whose questions the lanes must answer themselves.
func (r *Rest) Concerns() clock.Span {
	if r.CoversRemarks || r.Span.Empty() {
		return r.Span
	}
	return r.Span.Widen(0, report.UnmeasuredStay)
}

// Answer is that of the lanes, with their least watermark. Unended must count only those whose Span is before the question's time.
func (r *Rest) Answer(q *Question, watermark, now int64) *Answer {
	a := &Answer{Lanes: r.Lanes, Resting: r.Lanes, Watermark: watermark, PassedOver: q.Find != nil}
	if q.Extent || q.Crowd != nil {
		a.Extent = r.Extent
	}
	if asked := q.Coverage; asked != nil {
		a.Coverage.Owed = r.owed(asked.Ends, now)
		a.Coverage.Missing = min(int(r.Open), a.Coverage.Owed)
		a.Coverage.Awaited = min(int(r.Open), r.owed(clock.Span{From: max(asked.Reads.From, watermark), To: asked.Reads.To}, now))
	}
	if q.Crowd != nil && q.Crowd.Census && r.Open > 0 {
		a.Census = timeline.NewCensus(q.Crowd.Grid)
		for step := range a.Census.Present {
			a.Census.Present[step], a.Census.Expected[step] = int(r.Open), r.owed(q.Crowd.Grid.Between(step, step+1), now)
		}
	}
	return a
}

// Time covers all the time that the question's parts read. If it is not empty, People, Everyone and the Accounts
// that have no report may lack the sessions of other times.
func (q *Question) Time() clock.Span {
	read := q.During
	if q.Accounts != nil {
		read = read.Cover(q.Accounts.Ends)
	}
	if q.Windows != nil {
		read = read.Cover(q.Windows.Reads())
	}
	if q.Coverage != nil {
		read = read.Cover(q.Coverage.Ends).Cover(q.Coverage.Reads)
	}
	if q.Late != nil {
		read = read.Cover(*q.Late)
	}
	if c := q.Crowd; c != nil {
		read = read.Cover(c.Cells.Reads()).Cover(c.Accounts).Cover(shownOn(c.Grid))
	}
	if q.Uplink != nil {
		read = read.Cover(shownOn(q.Uplink.Grid))
	}
	if q.Toll != nil {
		read = read.Cover(q.Toll.Need().Ends)
	}
	for _, span := range q.Saved {
		read = read.Cover(span)
	}
	if q.Trouble != nil {
		for _, span := range q.Trouble.Spans {
			read = read.Cover(span)
		}
	}
	return read
}

func shownOn(grid timeline.Grid) clock.Span {
	return grid.Widen(timeline.Context, timeline.Context).Cover(timeline.SenderReads(grid))
}
