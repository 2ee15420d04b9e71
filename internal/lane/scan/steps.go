package scan

import (
	"cmp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
	"example.com/freezeframe/report"
)

// UplinkQuestion asks what a few people's sessions said of their own sending, step by step.
type UplinkQuestion struct {
	_            struct{} `cbor:",toarray"`
	Participants []string
	Grid         timeline.Grid
}

func eachStay(lane Lane, visit func(ticketparse.Stay)) {
	r := lane.Roster()
	for slot, ending := range lane.Endings() {
		if !r.Vacant(slot) {
			visit(StayOf(r.Stay(slot), ending))
		}
	}
}

func (a *Answer) extent(q *Question, lane Lane) error {
	if q.Extent {
		eachStay(lane, func(stay ticketparse.Stay) { a.Extent = a.Extent.Cover(stay.Span) })
		a.Extent = cmp.Or(reportedBeforeJoining(lane), a.Extent)
	}
	return nil
}

// countedOneByOne is the ms of debt up to which a session's owed reports are quicker to go through than to find by halving.
const countedOneByOne = 120_000

// Live is a Lane that is still being sent reports.
type Live interface {
	// OnItsWay is how far the lane's Now lies before the present, in ms. A report that ended so lately is not owed yet.
	OnItsWay() int64
}

// takeCensus sets the Census and the Extent.
func (a *Answer) takeCensus(grid timeline.Grid, lane Lane, counts []*summary.Counts) {
	a.Census = timeline.NewCensus(grid)
	summary.CountSteps(counts, grid.From, grid.Step, a.Census.Reports)
	eachStay(lane, func(stay ticketparse.Stay) {
		if a.Extent = a.Extent.Cover(stay.Span); stay.Open {
			stay.To = clock.Always.To
		}
		a.Census.AddStay(grid, stay.Span)
	})
	a.Extent = cmp.Or(reportedBeforeJoining(lane), a.Extent)
	due := lane.Now()
	live, isLive := lane.(Live)
	for slot := range lane.MayOwe(min(grid.To, due)) {
		s, l, now := lane.Roster().Stay(slot), lane.Ledger(slot), due
		// The newest reports of a session that is already behind are not just on their way, and the newest second must not look whole without them.
		if isLive && grid.To > due && l.Owed(s, clock.Instant(due).Widen(report.DefaultDur, 0), due) > 0 {
			now += live.OnItsWay()
		}
		steady, is := l.Steady(slot, s)
		if is && cmp.Or(l.Tip.End, s.JoinedAt) > min(grid.To, now)-countedOneByOne {
			steady.CountDues(a.Census.Expected, grid.Span, grid.Step, now)
		} else {
			a.Census.AddOwed(grid, l.Paced(s), func(ends clock.Span) int { return l.Owed(s, ends, now) })
		}
	}
	a.Census.Finish()
}

func (a *Answer) uplinks(q *Question, lane Lane) error {
	if q.Uplink == nil {
		return nil
	}
	shown, ends := q.Uplink.Grid.Widen(timeline.JustEnded, timeline.Context), timeline.SenderReads(q.Uplink.Grid)
	slots, err := sessionsToRead(lane, q.Uplink.Participants, nil, shown)
	if err != nil {
		return err
	}
	for _, slot := range slots {
		// A session that is too large to read is one of which nothing is known. Any viewer can name itself as a sender.
		reports, err := reportsOf(lane, slot, ends, true)
		if err != nil && !apierr.Is(err, apierr.TooLarge) {
			return err
		}
		if slices.ContainsFunc(reports, func(r account.Row) bool { return shown.Contains(r.At.End) }) {
			a.senders = append(a.senders, sender{q.Uplink.Grid, Packed{Session: lane.Roster().Session(slot), Rows: reports}})
		}
	}
	return nil
}

func byUplink(a, b timeline.Uplink) int { return strings.Compare(a.Session, b.Session) }
