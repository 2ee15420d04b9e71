package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// addStay adds a session on the relay "r" from one second to another. Its reports are those of a working connection with no track, as edit leaves them.
func addStay(rooms *offline.Rooms, room string, who int, from, to int64, edit func(r *report.Report, second int64)) {
	s := report.Session{ID: fmt.Sprint("s-", who, "-", from), Participant: person(who), Role: report.Viewer, JoinedAt: at(from)}
	orPanic(0, rooms.AddSession(room, &s))
	for second := from; second < to; second++ {
		end := at(second + 1)
		r := &report.Report{
			Seq: second - from, T: end, Relay: "r", RTT: report.N(30 + second%3), Connection: report.Connected, Last: report.FlagIf(second == to-1),
			Clock: []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}},
		}
		edit(r, second)
		orPanic(0, rooms.AddReport(room, s.ID, r))
	}
}

func neverConnects(r *report.Report, _ int64) { r.RTT, r.Connection = 0, report.Failed }

func TestOnlyARelayThatNobodyReachesIsBlamedForIt(t *testing.T) {
	t.Parallel()
	silent := []report.Received{{Track: "mic", From: "host", Kind: report.Audio, Packets: report.N(0)}}
	for name, c := range map[string]struct {
		// Three of the 24 in each of four rooms never connect. This is what the rest do.
		rest   func(*report.Report, int64)
		blamed bool
	}{
		"nobody connects":               {neverConnects, true},
		"the rest wait for their hosts": {func(*report.Report, int64) {}, false},
	} {
		rooms := offline.New(offline.Options{})
		for n := range 4 * 24 {
			edit := c.rest
			if n%24 < 3 {
				edit = neverConnects
			}
			addStay(rooms, fmt.Sprint(n/24), n%24, 0, 90, edit)
		}
		v := orPanic(rooms.Service().Verdict(t.Context(), "0", person(0), clock.Span{From: at(0), To: at(60)}, query.Options{}))
		all := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
		if (v.Culprit == "r") != c.blamed || (len(all) == 1) != c.blamed {
			t.Errorf("%s: %s The incidents are %+v", name, v.Sentence, all)
		}
	}

	muted := offline.New(offline.Options{})
	for n := range 4 * 6 {
		addStay(muted, fmt.Sprint(n/6), n%6, 0, 90, func(r *report.Report, _ int64) { r.Received = silent })
	}
	if all := orPanic(muted.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})); len(all) > 0 {
		t.Errorf("rooms that are muted from the start have the incidents %+v", all)
	}
}

func TestAViewerLosesAHostWhoIsThrownOutButNotOneWhoLeaves(t *testing.T) {
	t.Parallel()
	const ends = 40
	for _, awayFor := range []int64{2, 4, 9, 25} {
		for _, ending := range []report.Connection{report.Failed, report.Connected} {
			rooms, back := offline.New(offline.Options{}), ends+awayFor
			mic := func(second int64) report.Sent {
				return report.Sent{Track: fmt.Sprint("mic-", second < ends), Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
			}
			sends := func(r *report.Report, second int64) {
				if r.Sent = []report.Sent{mic(second)}; second == ends-1 {
					r.Connection = ending
				}
			}
			addStay(rooms, "room", 0, 0, ends, sends)
			addStay(rooms, "room", 0, back, 120, sends)
			addStay(rooms, "room", 1, 0, 120, func(r *report.Report, second int64) {
				if second < ends || second >= back {
					r.Received = []report.Received{receivedOf(0, mic(second), false)}
				}
			})
			v := orPanic(rooms.Service().Verdict(t.Context(), "room", person(1), clock.Span{From: at(20), To: at(80)}, query.Options{}))
			suspected := slices.ContainsFunc(v.Suspects, func(b verdict.Blame) bool { return b.Culprit == "r" }) && v.Start == at(ends) && v.End == at(back)
			if ending == report.Failed && !suspected || ending == report.Connected && v.Side != verdict.None {
				t.Errorf("away for %d s after a connection that is %v: %s", awayFor, ending, v.Sentence)
			}
		}
	}
}

// The host cannot connect for 40 s, or at all, while three viewers wait for them on the same relay.
func TestThoseWhoWaitForAHostWhoCannotConnectLoseThatTime(t *testing.T) {
	t.Parallel()
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	for _, until := range []int64{40, 70} {
		rooms := offline.New(offline.Options{})
		addStay(rooms, "1", 0, 0, 70, func(r *report.Report, second int64) {
			if r.Sent = []report.Sent{mic}; second < until {
				neverConnects(r, second)
				r.Sent[0].Packets = report.N(0)
			}
		})
		for who := 1; who <= 3; who++ {
			addStay(rooms, "1", who, 0, 70, func(r *report.Report, second int64) {
				if second >= until {
					r.Received = []report.Received{receivedOf(0, mic, false)}
				}
			})
		}
		span := clock.Span{From: at(0), To: at(70)}
		v, summary := orPanic(rooms.Service().Verdict(t.Context(), "1", person(1), span, query.Options{})), orPanic(rooms.Service().Summary(t.Context(), "1", span))
		if v.Culprit != person(0) || len(summary.Episodes) == 0 || summary.LostMs > summary.WatchedMs {
			t.Fatalf("a viewer is told %q, and the summary is %+v", v.Sentence, summary)
		}
		if e := summary.Episodes[0]; e.Culprit != v.Culprit || e.AffectedSessions < 3 || e.LostMs < 3*(v.End-v.Start-2000) {
			t.Errorf("a viewer is told %q, and the summary has %+v", v.Sentence, summary.Episodes)
		}
	}
}

func TestASecondTabThatNeverConnectsCostsItsPersonNothing(t *testing.T) {
	t.Parallel()
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	for _, viewers := range []int{3, 400} {
		for _, hasOtherTab := range []bool{true, false} {
			rooms := offline.New(offline.Options{})
			addStay(rooms, "1", 0, 0, 60, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
			for who := 1; who <= viewers; who++ {
				if who > 1 || hasOtherTab {
					addStay(rooms, "1", who, 0, 60, func(r *report.Report, _ int64) { r.Received = []report.Received{receivedOf(0, mic, false)} })
				}
			}
			addStay(rooms, "1", 1, 1, 60, neverConnects)
			span := clock.Span{From: at(0), To: at(60)}
			summary := orPanic(rooms.Service().Summary(t.Context(), "1", span))
			row := orPanic(rooms.Service().Person(t.Context(), "1", query.View{Span: span, Step: 1000, Participant: person(1)}))
			rowIsHit := slices.ContainsFunc(row.LostMs, func(ms report.Num) bool { return ms.Int() > 0 })
			if (summary.LostMs > 0) == hasOtherTab || rowIsHit == hasOtherTab {
				t.Errorf("among %d, with another tab %v, the summary has %d ms lost, and the person's row %v", viewers, hasOtherTab, summary.LostMs, row.LostMs)
			}
		}
	}
}

func TestATabThatNeverConnectsCostsNothingBesideOneThatReportsOnceAMinute(t *testing.T) {
	t.Parallel()
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	rooms := offline.New(offline.Options{})
	addStay(rooms, "1", 0, 0, 180, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
	addStay(rooms, "1", 1, 70, 100, neverConnects)
	hidden := report.Session{ID: "hidden", Participant: person(1), Role: report.Viewer, JoinedAt: at(0)}
	orPanic(0, rooms.AddSession("1", &hidden))
	for minute := range int64(3) {
		end := at(60 * (minute + 1))
		orPanic(0, rooms.AddReport("1", hidden.ID, &report.Report{
			Seq: minute, T: end, Dur: report.N(60_000), Relay: "r", RTT: report.N(30), Connection: report.Connected, Hidden: report.True,
			Clock:    []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}},
			Received: []report.Received{{Track: "mic", From: person(0), Kind: report.Audio, Packets: report.N(3000), Lost: report.N(0), ConcealedMs: report.N(0)}},
		}))
	}
	if summary := orPanic(rooms.Service().Summary(t.Context(), "1", clock.Span{From: at(0), To: at(180)})); summary.LostMs != 0 {
		t.Errorf("the summary has %d ms lost", summary.LostMs)
	}
}

func TestASecondTabCostsTheSameInAnyLane(t *testing.T) {
	t.Parallel()
	mic := report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	watches := func(r *report.Report, _ int64) { r.Received = []report.Received{receivedOf(0, mic, false)} }
	for _, viewers := range []int{3, 400} {
		var lost []int64
		for _, laneSize := range []int{1000, viewers, 2} {
			rooms := offline.New(offline.Options{LaneSize: laneSize})
			addStay(rooms, "1", 0, 0, 60, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
			for who := 1; who <= viewers; who++ {
				addStay(rooms, "1", who, 0, int64(60-40*(who%2)), watches)
			}
			// The first has stopped watching before most of this, and the second has not.
			addStay(rooms, "1", 1, 10, 60, neverConnects)
			addStay(rooms, "1", 2, 20, 60, neverConnects)
			lost = append(lost, orPanic(rooms.Service().Summary(t.Context(), "1", clock.Span{From: at(0), To: at(60)})).LostMs)
		}
		if !slices.Equal(lost, []int64{50_000, 50_000, 50_000}) {
			t.Errorf("among %d, the summaries have %v ms lost", viewers, lost)
		}
	}
}
