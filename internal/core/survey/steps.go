package survey

import (
	"strings"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/timeline"
	"example.com/freezeframe/internal/core/window"
)

// UplinkQuestion asks what a few people's sessions said of their own sending, step by step.
type UplinkQuestion struct {
	_            struct{} `cbor:",toarray"`
	Participants []string
	Grid         timeline.Grid
}

func (a *Answer) extent(q *Question, lane Lane) error {
	if q.Extent {
		for slot := range uint32(lane.Roster().Len()) {
			a.Extent = a.Extent.Cover(stayAt(lane, slot).Span)
		}
	}
	return nil
}

// takeCensus sets the Census and the Extent.
func (a *Answer) takeCensus(grid timeline.Grid, lane Lane, counts []*window.Counts) {
	a.Census = timeline.NewCensus(grid)
	window.CountSteps(counts, grid.From, grid.Step, a.Census.Reports)
	r, now := lane.Roster(), lane.Now()
	for slot := range uint32(r.Len()) {
		s, l, stay := r.Stay(slot), lane.Ledger(slot), stayAt(lane, slot)
		if a.Extent = a.Extent.Cover(stay.Span); stay.Open {
			stay.To = clock.Always.To
		}
		a.Census.AddStay(grid, stay.Span)
		a.Census.AddOwed(grid, func(ends clock.Span) int { return l.Owed(s, ends, now) })
	}
	a.Census.Finish()
}

func (a *Answer) uplinks(q *Question, lane Lane) error {
	if q.Uplink == nil {
		return nil
	}
	for _, slot := range slotsOf(lane.Roster(), q.Uplink.Participants) {
		reports, err := lane.Reports(slot, q.Uplink.Grid.Widen(timeline.Context, timeline.Context))
		if err != nil {
			return err
		}
		if len(reports) > 0 {
			session := lane.Roster().Session(slot)
			a.Uplinks = append(a.Uplinks, timeline.UplinkOf(q.Uplink.Grid, &session, reports.Unpack()))
		}
	}
	return nil
}

func byUplink(a, b timeline.Uplink) int { return strings.Compare(a.Session, b.Session) }
