package query_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// panelRooms has a panel from a small audience on, and counts the questions on everybody's windows.
type panelRooms struct {
	*offline.Rooms
	from      int
	everybody atomic.Int32
}

func (p *panelRooms) PanelFrom() int { return p.from }

func (p *panelRooms) Open(ctx context.Context, id string) (query.Room, error) {
	return tampered{p.Rooms, func(q *scan.Question, _ *scan.Answer) error {
		if q.Windows != nil && !q.Panel {
			p.everybody.Add(1)
		}
		return nil
	}}.Open(ctx, id)
}

// webcast has about 15 of the panel on each of its two relays. Its second sender was registered as a viewer, and is not picked.
var webcast = meeting{
	people: 960, senders: 2, seconds: 60, noCameras: true,
	uplink: map[int]runs{0: {{10, 16}}, 1: {{25, 31}}}, downlink: map[int]runs{7: {{42, 48}}},
}

// onlyWith returns the rooms of the webcast with some of its people. Those from smallRelayFrom on are on a relay of their own.
func onlyWith(smallRelayFrom int, keep func(i int, s *report.Session) bool) *offline.Rooms {
	return fill(offline.New(offline.Options{LaneSize: 200}), smallRelayFrom, keep)
}

func fill(rooms *offline.Rooms, smallRelayFrom int, keep func(i int, s *report.Session) bool) *offline.Rooms {
	for i := range webcast.people {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Role: report.Viewer, JoinedAt: start}
		if i == 0 {
			s.Role = report.Host
		}
		if keep != nil && !keep(i, &s) {
			continue
		}
		orPanic(0, rooms.AddSession("1", &s))
		for second := range webcast.seconds {
			r := webcast.report(i, second)
			if i >= smallRelayFrom {
				r.Relay = "small"
			}
			orPanic(0, rooms.AddReport("1", s.ID, r))
		}
	}
	return rooms
}

func seconds(from, to int64) clock.Span { return clock.Span{From: at(from), To: at(to)} }

func TestAVerdictOfThePanelIsThatOfARoomWithNobodyElse(t *testing.T) {
	t.Parallel()
	if panel.Has("s-1", report.Viewer) || panel.Has("s-7", report.Viewer) {
		t.Fatal("the hash picks other sessions than it did")
	}
	whole := &panelRooms{Rooms: onlyWith(webcast.people, nil), from: webcast.people - 1}
	alone := onlyWith(webcast.people, func(i int, s *report.Session) bool { return panel.Has(s.ID, s.Role) || i == 1 || i == 7 })
	for culprit, span := range map[string]clock.Span{person(0): seconds(5, 20), person(1): seconds(22, 36), person(7): seconds(38, 55)} {
		got := orPanic(query.New(whole, whole.End).Verdict(t.Context(), "1", person(7), span, query.Options{AllWitnesses: true}))
		want := orPanic(alone.Service().Verdict(t.Context(), "1", person(7), span, query.Options{AllWitnesses: true}))
		if got.Culprit != culprit || got.Panel != 32 || got.Digest != want.Digest || !slices.Equal(got.Witnesses, want.Witnesses) {
			t.Errorf("the panel says\n%+v\nand a room of only its people\n%+v", got, want)
		}
		if all := webcast.people * int(span.Length()/1000); got.Coverage.Reports != all {
			t.Errorf("the coverage is %+v, and everybody made %d reports", got.Coverage, all)
		}
		if shared := got.Side != verdict.Viewer; shared != (got.Everybody != nil) {
			t.Errorf("%s has everybody's count %+v", got.Sentence, got.Everybody)
		}
	}
}

func TestEverybodyIsCountedOnceForAFault(t *testing.T) {
	t.Parallel()
	rooms := &panelRooms{Rooms: onlyWith(webcast.people, nil), from: 100}
	service, asked := query.New(rooms, rooms.End), int32(0)
	for i := 10; i < 15; i++ {
		v := orPanic(service.Verdict(t.Context(), "1", person(i), seconds(int64(i-9), 20), query.Options{}))
		if *v.Everybody != (verdict.Everybody{Affected: 959, Compared: 959, Status: verdict.Final}) || v.Compared > 50 ||
			!strings.HasSuffix(v.Sentence, "(in a panel of one viewer in 32; 959 of 959 were hit in the whole room).") {
			t.Errorf("%s %+v", v.Sentence, v.Everybody)
		}
		if i == 10 {
			asked = rooms.everybody.Load()
		}
	}
	if now := rooms.everybody.Load(); asked == 0 || now != asked {
		t.Errorf("the first ticket put %d questions to everybody, and all together %d", asked, now)
	}
}

func TestWhenEverybodyIsCompared(t *testing.T) {
	t.Parallel()
	const smallRelayFrom = 900
	all := onlyWith(smallRelayFrom, nil)
	for name, c := range map[string]struct {
		from, asker int
		span        clock.Span
		panel       int
		status      verdict.Status
	}{
		"an audience over the threshold":    {from: 959, asker: 7, span: seconds(5, 20), panel: 32, status: verdict.Final},
		"an audience at the threshold":      {from: 960, asker: 7, span: seconds(5, 20), status: verdict.Final},
		"a span that begins long before":    {from: 900, asker: 7, span: seconds(-300, 20), panel: 32, status: verdict.Final},
		"the same, in a room that is small": {from: 1000, asker: 7, span: seconds(-300, 20), status: verdict.Final},
		"a relay with few of the panel":     {from: 100, asker: smallRelayFrom, span: seconds(5, 20), status: verdict.Final},
		"a sender's ticket":                 {from: 100, asker: 1, span: seconds(22, 36), status: verdict.Final},
	} {
		rooms := &panelRooms{Rooms: all, from: c.from}
		got := orPanic(query.New(rooms, all.End).Verdict(t.Context(), "1", person(c.asker), c.span, query.Options{}))
		everybody := orPanic(all.Service().Verdict(t.Context(), "1", person(c.asker), c.span, query.Options{}))
		if got.Panel != c.panel || got.Status != c.status || got.Blame != everybody.Blame || (got.Digest == everybody.Digest) != (c.panel == 0) {
			t.Errorf("%s: got\n%+v\nand of everybody\n%+v", name, got, everybody)
		}
	}
}

func TestAFewOfThePanelWhoAreHitByChanceShareNoLink(t *testing.T) {
	t.Parallel()
	m := meeting{people: 960, senders: 1, seconds: 30, noCameras: true, downlink: map[int]runs{7: {{12, 18}}}}
	for i := 1; len(m.downlink) < 3; i += 2 {
		if panel.Has(fmt.Sprint("s-", i), report.Viewer) {
			m.downlink[i] = m.downlink[7]
		}
	}
	rooms := &panelRooms{Rooms: m.rooms(), from: 100}
	got := orPanic(query.New(rooms, rooms.End).Verdict(t.Context(), "1", person(7), m.span(), query.Options{}))
	everybody := orPanic(rooms.Service().Verdict(t.Context(), "1", person(7), m.span(), query.Options{}))
	if got.Panel == 0 || got.Affected != 3 || got.Rule != everybody.Rule {
		t.Errorf("the panel says %q, and everybody %q", got.Sentence, everybody.Sentence)
	}
}

// slowCount holds up every question on everybody's windows until it is closed.
type slowCount struct {
	*panelRooms
	release chan struct{}
}

func (s slowCount) Open(ctx context.Context, id string) (query.Room, error) {
	return tampered{s.Rooms, func(q *scan.Question, _ *scan.Answer) error {
		if q.Windows != nil && !q.Panel {
			<-s.release
		}
		return nil
	}}.Open(ctx, id)
}

func TestATicketGetsAnEstimateWhileEverybodyIsCounted(t *testing.T) {
	t.Parallel()
	rooms := slowCount{&panelRooms{Rooms: onlyWith(webcast.people, nil), from: 100}, make(chan struct{})}
	service := query.New(rooms, rooms.End)
	hurried, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	first := orPanic(service.Verdict(hurried, "1", person(7), seconds(5, 20), query.Options{}))
	estimate := verdict.Everybody{Affected: 32 * first.Affected, Compared: 32 * first.Compared, Status: verdict.Provisional}
	if *first.Everybody != estimate || first.Status != verdict.Final || strings.Contains(first.Sentence, "whole room") {
		t.Errorf("%s %+v", first.Sentence, first.Everybody)
	}
	close(rooms.release)
	later := orPanic(service.Verdict(t.Context(), "1", person(7), seconds(5, 20), query.Options{}))
	if later.Everybody.Compared != 959 || later.Digest != first.Digest {
		t.Errorf("%s %+v", later.Sentence, later.Everybody)
	}
}

func TestEverybodysCountIsThatOfTheSendersIncident(t *testing.T) {
	t.Parallel()
	rooms := offline.New(offline.Options{PanelFrom: 100})
	fill(rooms, webcast.people, nil)
	v := orPanic(rooms.LinkingService().Verdict(t.Context(), "1", person(7), seconds(5, 20), query.Options{}))
	if v.Incident == "" || *v.Everybody != (verdict.Everybody{Affected: 959, Compared: 959, Status: verdict.Final}) {
		t.Errorf("%s %+v of incident %q", v.Sentence, v.Everybody, v.Incident)
	}
}

// replaced is rooms whose reports a test can change.
type replaced struct{ atomic.Pointer[offline.Rooms] }

func (r *replaced) PanelFrom() int { return 100 }

func (r *replaced) Open(ctx context.Context, id string) (query.Room, error) {
	return r.Load().Open(ctx, id)
}

// The room is erased and its id is used again, or some of it comes late.
func TestNoCountOfEverybodyOutlivesItsReports(t *testing.T) {
	t.Parallel()
	var rooms replaced
	rooms.Store(onlyWith(webcast.people, nil))
	service := query.New(&rooms, rooms.Load().End)
	ask := func() *verdict.Verdict {
		return orPanic(service.Verdict(t.Context(), "1", person(7), seconds(5, 20), query.Options{}))
	}
	if v := ask(); v.Everybody.Compared != 959 {
		t.Fatalf("%s %+v", v.Sentence, v.Everybody)
	}
	rooms.Store(onlyWith(webcast.people, func(i int, _ *report.Session) bool { return i < 900 }))
	if v := ask(); v.Everybody.Status != verdict.Provisional && v.Everybody.Compared != 899 || strings.Contains(v.Sentence, "959") {
		t.Errorf("%s %+v", v.Sentence, v.Everybody)
	}
}
