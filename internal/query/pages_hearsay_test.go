package query_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// withTelephone plays a meeting whose first sender makes no reports. Told says when a listener reports that sender as muted.
func (m meeting) withTelephone(told func(listener int, second int64) bool) *query.Service {
	rooms := offline.New(offline.Options{LaneSize: 25})
	for i := 1; i < m.people; i++ {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start}
		orPanic(0, rooms.AddSession("1", &s))
		for second := range m.seconds {
			r := m.report(i, second)
			for j := range r.Received {
				r.Received[j].SenderMuted = report.FlagIf(r.Received[j].From == person(0) && told(i, second))
			}
			orPanic(0, rooms.AddReport("1", s.ID, r))
		}
	}
	return rooms.Service()
}

func TestNoPageCountsAMuteThatOnlyTheViewersReport(t *testing.T) {
	for name, m := range map[string]meeting{
		"a telephone":              {people: 6, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{30, 90}}}},
		"its only listener":        {people: 2, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{30, 90}}}},
		"a listener on each relay": {people: 3, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{30, 90}}}},
		"mutes that are far apart": {people: 6, senders: 1, seconds: 900, muted: map[int]runs{0: {{30, 40}, {145, 160}, {590, 620}, {850, 860}}}},
		"an estimated gallery":     {people: 31, senders: 30, seconds: 90, muted: map[int]runs{0: {{30, 50}}}},
	} {
		t.Run(name, func(t *testing.T) {
			service := m.withTelephone(func(_ int, second int64) bool { return m.muted[0].has(second) })
			if v := orPanic(service.Verdict(t.Context(), "1", person(1), m.span(), query.Options{})); v.Side != verdict.None {
				t.Fatalf("the verdict is %q", v.Sentence)
			}
			if got := orPanic(service.Summary(t.Context(), "1", m.span())); got.LostMs > 0 || len(got.Episodes) > 0 {
				t.Errorf("the summary has %d ms lost, and the episodes %+v", got.LostMs, got.Episodes)
			}
			for _, step := range []int64{1000, 30_000} {
				chart := orPanic(service.Timeline(t.Context(), "1", query.View{Span: m.span(), Step: step}))
				if slices.Max(chart.Everyone.Hit) > 0 || len(chart.Episodes) > 0 || chart.Estimated != (m.senders > 1) {
					t.Errorf("in steps of %d ms (estimated: %v), %v are hit, and the episodes are %+v", step, chart.Estimated, chart.Everyone.Hit, chart.Episodes)
				}
			}
		})
	}
}

func TestOneListenersWordOfAMuteHidesNobodyElsesLoss(t *testing.T) {
	m := meeting{people: 6, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{30, 50}}}}
	service := m.withTelephone(func(listener int, _ int64) bool { return listener == 1 })
	if got := orPanic(service.Summary(t.Context(), "1", m.span())); got.AffectedPeople < 4 {
		t.Errorf("the summary has %d hit", got.AffectedPeople)
	}
}

func TestATelephonesLossAfterItsMuteIsCounted(t *testing.T) {
	m := meeting{people: 6, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{30, 50}}}, uplink: map[int]runs{0: {{60, 70}}}}
	service := m.withTelephone(func(_ int, second int64) bool { return m.muted[0].has(second) })
	if got := orPanic(service.Summary(t.Context(), "1", m.span())); got.LostMs < 5*8000 || got.LostMs > 5*11_000 {
		t.Errorf("five lost ten seconds each, and the summary has %d ms", got.LostMs)
	}
}

// The listener whose word is wrong is the first by id, and in each meeting is among the first to be hit.
func TestOneStuckListenerHidesNoFaultOfATelephone(t *testing.T) {
	blip, fault := runs{{20, 24}}, runs{{60, 80}}
	for name, c := range map[string]struct {
		meeting
		losers int
	}{
		"alone on their relay":      {meeting{people: 3, uplink: map[int]runs{0: fault}}, 1},
		"one of two on their relay": {meeting{people: 5, uplink: map[int]runs{0: fault}}, 3},
		"after a blip of their own": {meeting{people: 5, uplink: map[int]runs{0: fault}, downlink: map[int]runs{1: blip}}, 3},
		"after a blip of two":       {meeting{people: 7, uplink: map[int]runs{0: fault}, downlink: map[int]runs{1: blip, 3: blip}}, 5},
		"another relay's fault":     {meeting{people: 7, downlink: map[int]runs{1: blip, 2: fault, 4: fault, 6: fault}}, 3},
		"one other listener's":      {meeting{people: 7, downlink: map[int]runs{1: blip, 3: blip, 2: fault}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c.senders, c.seconds = 1, 120
			service := c.withTelephone(func(listener int, _ int64) bool { return listener == 1 })
			if v := orPanic(service.Verdict(t.Context(), "1", person(2), c.span(), query.Options{})); v.Side == verdict.None {
				t.Fatalf("the verdict is %q", v.Sentence)
			}
			summary := orPanic(service.Summary(t.Context(), "1", c.span()))
			if summary.LostMs < int64(c.losers)*15_000 || c.losers > 1 && len(summary.Episodes) == 0 {
				t.Errorf("the summary has %d ms lost, and the episodes %+v", summary.LostMs, summary.Episodes)
			}
			chart := orPanic(service.Timeline(t.Context(), "1", query.View{Span: c.span(), Step: 1000}))
			if chart.Everyone.Hit[70] < c.losers || c.losers > 1 && len(chart.Episodes) == 0 {
				t.Errorf("the timeline has %d hit, and the episodes %+v", chart.Everyone.Hit[70], chart.Episodes)
			}
		})
	}
}

// Six listeners are on the relay that fails, and five on the other.
func TestListenersWhoAreCutOffDenyNoMuteThatOthersHeardOf(t *testing.T) {
	m := meeting{people: 12, senders: 1, seconds: 120, noCameras: true, muted: map[int]runs{0: {{40, 60}}}, downlink: map[int]runs{}}
	for i := 1; i < m.people; i += 2 {
		m.downlink[i] = runs{{30, 70}}
	}
	service := m.withTelephone(func(listener int, second int64) bool { return listener%2 == 0 && m.muted[0].has(second) })
	if got := orPanic(service.Summary(t.Context(), "1", m.span())); got.AffectedPeople != 6 {
		t.Errorf("the summary has %d hit", got.AffectedPeople)
	}
}
