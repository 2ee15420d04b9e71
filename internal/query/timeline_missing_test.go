package query_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// Eight of the ten viewers on r1 owe their reports on the seconds from 40 to 70.
func TestMissingReportsShowOnTheRowsOfTheirRelayAndTheirTracks(t *testing.T) {
	t.Parallel()
	m, rooms := meeting{people: 21, senders: 1, seconds: 120}, offline.New(offline.Options{})
	for i := range m.people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start}
		orPanic(0, rooms.AddSession("1", &s))
		for second := range m.seconds {
			if held := i%2 == 1 && i < 16 && 40 <= second && second < 70; !held {
				orPanic(0, rooms.AddReport("1", s.ID, m.report(i, second)))
			}
		}
	}
	for _, step := range []int64{1000, 30_000} {
		chart := orPanic(rooms.Service().Timeline(t.Context(), "1", query.View{Span: m.span(), Step: step}))
		held := chart.Index(at(50))
		want := chart.Expected[held] - chart.Reports[held]
		for row, missing := range map[string][]int{"r1": chart.Relays[1].Missing, "the track": chart.Tracks[0].Missing} {
			if missing == nil || want == 0 || missing[held] != want || missing[chart.Index(at(100))] != 0 {
				t.Errorf("in steps of %d ms, the room lacks %d reports, and %s %v", step, want, row, missing)
			}
		}
		if whole := chart.Relays[0].Missing; whole != nil {
			t.Errorf("in steps of %d ms, r0 lacks %v", step, whole)
		}
	}
	inside := orPanic(rooms.Service().Timeline(t.Context(), "1", query.View{Span: clock.Span{From: at(50), To: at(60)}}))
	if missing := inside.Relays[1].Missing; missing == nil || slices.Min(missing) == 0 {
		t.Errorf("in a span that begins inside the gap, r1 lacks %v", missing)
	}
}

func TestAPersonsRowIsNeverWellWithoutReportsOrAConnection(t *testing.T) {
	t.Parallel()
	rooms, mic := offline.New(offline.Options{}), report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	addStay(rooms, "1", 0, 0, 90, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
	// One viewer's reports on 26 seconds never come, and another lists a track and never connects.
	addStay(rooms, "1", 1, 0, 90, func(r *report.Report, second int64) {
		if r.Received = []report.Received{receivedOf(0, mic, false)}; second >= 32 && second < 58 {
			r.Seq, r.T, r.Clock = 31, at(32), nil
		}
	})
	addStay(rooms, "1", 2, 0, 90, func(r *report.Report, second int64) {
		neverConnects(r, second)
		r.Received = []report.Received{{Track: "mic", From: person(0), Kind: report.Audio, Packets: report.N(0)}}
	})
	rowOf := func(who int, step int64) *timeline.Person {
		return orPanic(rooms.Service().Person(t.Context(), "1", query.View{Span: during(at(0), at(90)), Step: step, Participant: person(who)}))
	}
	var missingMs int64
	for _, ms := range rowOf(1, 30_000).MissingMs {
		missingMs += ms
	}
	if missingMs < 25_000 || missingMs > 27_000 || rowOf(0, 30_000).MissingMs != nil {
		t.Errorf("%d ms of the viewer's reports are missing, and %v of the host's", missingMs, rowOf(0, 30_000).MissingMs)
	}
	if well := slices.Index(rowOf(2, 1000).LostMs, report.N(0)); well >= 0 {
		t.Errorf("somebody who never connected was well in second %d", well)
	}
}
