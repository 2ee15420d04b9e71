package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// viewers are some of a room's viewers, who stay from one second up to another. Half of them are in the panel.
type viewers struct {
	people   int
	relay    string
	from, to int64
	// hit gives the times at which the nth of them has trouble of the relay's making.
	hit  func(n int) runs
	tags report.Tags
}

func allIn(r runs) func(int) runs { return func(int) runs { return r } }

// addRoom adds a host on the relay "well", whose uplink fails at some times, and some crowds. It returns the last viewer of each.
func addRoom(rooms *offline.Rooms, id string, uplink runs, hostsTags report.Tags, crowds ...viewers) (askers []string) {
	const seconds = 120
	m, i := meeting{senders: 1, seconds: seconds, noCameras: true, uplink: map[int]runs{0: uplink}, downlink: map[int]runs{}}, 0
	for _, c := range append([]viewers{{people: 1, relay: "well", to: seconds, tags: hostsTags}}, crowds...) {
		for n := range c.people {
			s := report.Session{Participant: person(i), Role: report.Viewer, JoinedAt: at(c.from), Tags: c.tags}
			for try := 0; s.ID == "" || panel.Has(s.ID, report.Viewer) != (n%2 == 0); try++ {
				s.ID = fmt.Sprint("s-", i, "-", try)
			}
			if i == 0 {
				s.Role = report.Host
			}
			if c.hit != nil {
				m.downlink[i] = c.hit(n)
			}
			orPanic(0, rooms.AddSession(id, &s))
			for second := c.from; second < c.to; second++ {
				r := m.report(i, second)
				r.Seq, r.Relay, r.Last = second-c.from, c.relay, report.FlagIf(second == c.to-1)
				orPanic(0, rooms.AddReport(id, s.ID, r))
			}
			i++
		}
		askers = append(askers, person(i-1))
	}
	return askers[1:]
}

func TestOneFaultHasOneCountOverItsWholeLength(t *testing.T) {
	t.Parallel()
	long, brief, provider := runs{{25, 95}}, runs{{40, 48}}, report.NewTags(map[string]string{"network": "AS64500"})
	inTurn := func(n int) (bouts runs) {
		dice := rand.New(rand.NewPCG(uint64(n), 1))
		for from := int64(2); from < 110; from += 30 {
			begins := from + dice.Int64N(22)
			bouts = append(bouts, [2]int64{begins, begins + 4})
		}
		return bouts
	}
	healthy := viewers{people: 60, relay: "well", to: 120}
	for name, c := range map[string]struct {
		fill func(*offline.Rooms) (victims []string)
		span clock.Span
		hit  int
		// incidents is how many blame the verdicts' culprit.
		incidents int
	}{
		"a relay's, while people come and go": {span: seconds(60, 110), hit: 110, incidents: 1, fill: func(rooms *offline.Rooms) []string {
			return addRoom(rooms, "1", nil, "", viewers{60, "bad", 0, 120, allIn(long), ""}, viewers{30, "bad", 85, 120, allIn(long), ""}, viewers{20, "bad", 0, 32, allIn(long), ""}, healthy)[:2]
		}},
		"a sender's, while people come and go": {span: seconds(20, 110), hit: 140, incidents: 1, fill: func(rooms *offline.Rooms) []string {
			return addRoom(rooms, "1", long, "", healthy, viewers{people: 30, relay: "other", to: 120}, viewers{people: 30, relay: "well", from: 85, to: 120}, viewers{people: 20, relay: "well", to: 32})[:2]
		}},
		"a relay that fails them in turn": {span: seconds(60, 92), hit: 200, fill: func(rooms *offline.Rooms) []string {
			return addRoom(rooms, "1", nil, "", viewers{100, "bad", 0, 120, inTurn, ""}, viewers{100, "bad", 0, 120, func(n int) runs { return inTurn(n + 100) }, ""}, healthy)[:2]
		}},
		"a relay that only other rooms convict": {span: seconds(30, 60), hit: 16, incidents: 1, fill: func(rooms *offline.Rooms) []string {
			for n := range 12 {
				addRoom(rooms, fmt.Sprint("other-", n), nil, "", viewers{4, "bad", 0, 120, allIn(brief), ""}, viewers{people: 3, relay: "well", to: 120})
			}
			return addRoom(rooms, "1", nil, "", viewers{8, "bad", 0, 120, allIn(brief), ""}, viewers{8, "bad", 0, 120, allIn(brief), ""}, viewers{people: 60, relay: "bad", to: 120}, healthy)[:2]
		}},
		"a sender's that is part of their provider's": {span: seconds(30, 60), hit: 62, fill: func(rooms *offline.Rooms) []string {
			for n := range 30 {
				relay := []string{"well", "r1", "r2", "r3"}[n%4]
				uplink, tags := runs(nil), report.NewTags(map[string]string{"network": "AS64501"})
				if n%3 == 0 {
					uplink, tags = brief, provider
				}
				addRoom(rooms, fmt.Sprint("other-", n), uplink, tags, viewers{1, relay, 0, 120, allIn(brief), provider}, viewers{people: 4, relay: relay, to: 120, tags: report.NewTags(map[string]string{"network": "AS64501"})})
			}
			return addRoom(rooms, "1", brief, provider, viewers{2, "well", 0, 120, nil, provider}, healthy)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rooms := offline.New(offline.Options{PanelFrom: 20, LaneSize: 50})
			victims := c.fill(rooms)
			var v *verdict.Verdict
			// The first two have the incidents, and the last is like a cluster whose monitor has yet to store them.
			for _, service := range []*query.Service{rooms.LinkingService(), rooms.LinkingService(), rooms.Service()} {
				victims[0], victims[1] = victims[1], victims[0]
				for _, who := range victims {
					v = orPanic(service.Verdict(t.Context(), "1", who, c.span, query.Options{}))
					if v.Everybody == nil || v.Everybody.Affected != c.hit || v.Everybody.Status != verdict.Final {
						t.Fatalf("%d were hit, and %s has %+v: %s", c.hit, who, v.Everybody, v.Sentence)
					}
				}
			}
			incidents := 0
			for _, i := range orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})) {
				if i.Side != v.Side || i.Culprit != v.Culprit || i.Room != "" && i.Room != "1" {
					continue
				}
				incidents++
				if listed := orPanic(rooms.Service().Affected(t.Context(), &i)).Rooms[0]; len(listed.People) != c.hit {
					t.Errorf("%s lists %d in room %s", i.Sentence, len(listed.People), listed.Room)
				}
			}
			if incidents != c.incidents {
				t.Errorf("the set-up has %d incidents", incidents)
			}
		})
	}
}

// withPanel is some rooms that have a panel from a small audience on.
type withPanel struct{ query.Rooms }

func (withPanel) PanelFrom() int { return 20 }

func TestEverybodyIsCountedThoughTheTicketsSpanGoesOn(t *testing.T) {
	t.Parallel()
	rooms := offline.New(offline.Options{})
	victim := addRoom(rooms, "1", runs{{20, 26}}, "", viewers{people: 60, relay: "well", to: 120})[0]
	for watermark, want := range map[int64]verdict.Status{at(40): verdict.Provisional, at(115): verdict.Final} {
		open := tampered{rooms, func(_ *scan.Question, a *scan.Answer) error {
			a.Watermark = watermark
			return nil
		}}
		v := orPanic(query.New(withPanel{open}, rooms.End).Verdict(t.Context(), "1", victim, seconds(0, 300), query.Options{}))
		if v.Status != verdict.Provisional || v.Everybody.Status != want || want == verdict.Final && v.Everybody.Affected != 60 {
			t.Errorf("with the watermark at %d: %s %+v", watermark, v.Sentence, v.Everybody)
		}
	}
}

func TestAHostWhoSendsNoReportsIsComparedWithEverybody(t *testing.T) {
	t.Parallel()
	rooms := offline.New(offline.Options{PanelFrom: 20})
	host := report.Session{ID: "encoder", Participant: person(0), Role: report.Host, JoinedAt: start, Remark: report.Remark{Measured: report.False}}
	orPanic(0, rooms.AddSession("1", &host))
	for i := 1; i < webcast.people; i++ {
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Role: report.Viewer, JoinedAt: start}
		orPanic(0, rooms.AddSession("1", &s))
		for second := range int64(20) {
			orPanic(0, rooms.AddReport("1", s.ID, webcast.report(i, second)))
		}
	}
	if v := orPanic(rooms.Service().Verdict(t.Context(), "1", person(0), seconds(5, 20), query.Options{})); v.Panel != 0 || v.Compared != webcast.people-1 {
		t.Errorf("it has a panel of %d, and compares %d: %s", v.Panel, v.Compared, v.Sentence)
	}
}

func TestEverybodyLeavesOutThoseWhoJoinJustAfterTheFault(t *testing.T) {
	t.Parallel()
	rooms := offline.New(offline.Options{PanelFrom: 20, LaneSize: 50})
	asker := addRoom(rooms, "1", runs{{25, 45}}, "", viewers{people: 60, relay: "well", to: 120}, viewers{people: 30, relay: "other", to: 120}, viewers{people: 20, relay: "well", from: 48, to: 120})[0]
	v := orPanic(rooms.Service().Verdict(t.Context(), "1", asker, seconds(20, 60), query.Options{}))
	if want := (verdict.Everybody{Affected: 90, Compared: 90, Status: verdict.Final}); v.Everybody == nil || *v.Everybody != want {
		t.Errorf("everybody is %+v: %s", v.Everybody, v.Sentence)
	}
}
