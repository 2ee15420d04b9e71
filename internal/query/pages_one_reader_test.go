package query_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

// onTheHour returns a scene's first room with every viewer's verdict. It opens on a full hour, as answers differ with the minute.
func onTheHour(t *testing.T, kind string, seed uint64) roomCheck {
	sc := orPanic(scenario.Select(kind))[0].Build(seed, scenario.Options{Start: start / 3_600_000 * 3_600_000})
	room := sc.Rooms()[0]
	c := roomCheck{pages: pagesOf(t, sc), id: room.Room.ID, span: during(room.Open.From, room.Open.To), verdicts: map[string]*verdict.Verdict{}}
	for _, p := range room.People {
		c.everybody = append(c.everybody, p.Participant)
		if p.Role == report.Viewer {
			c.verdicts[p.Participant] = c.ask(p.Participant, c.span, "")
		}
	}
	return c
}

func TestTheListHasEveryCulpritThatAVerdictBlames(t *testing.T) {
	for _, scene := range []struct {
		name, kind string
		seed       uint64
		culprits   int
	}{
		{"a relay loses a tenth of its packets", "moderate-loss", 62, 1},
		{"an uplink and a relay fail together", "two-faults", 3, 2},
		{"a second relay fails its two viewers", "two-relays", 10, 2},
	} {
		t.Run(scene.name, func(t *testing.T) {
			t.Parallel()
			c := onTheHour(t, scene.kind, scene.seed)
			list := orPanic(c.AllEpisodes(t.Context(), c.id, c.span))
			if len(list.Episodes) < scene.culprits {
				t.Errorf("the list has %+v", list.Episodes)
			}
			c.checkShared("the list", list.Episodes, 1)
			c.checkOwn(list)
			summary := c.checkSummary(list.Episodes)
			if 2*summary.Unshared.LostMs > summary.LostMs {
				t.Errorf("%d ms of %d are put down to the viewers", summary.Unshared.LostMs, summary.LostMs)
			}
		})
	}
}

// The host's app dies, and the viewers' apps drop its tracks 10 s later.
func TestTheMinuteAfterACrashIsNoViewersOwnAndItsMomentsListThoseHit(t *testing.T) {
	t.Parallel()
	c := onTheHour(t, "sender-crash", 2)
	list := orPanic(c.AllEpisodes(t.Context(), c.id, c.span))
	for _, own := range list.Viewers {
		if v := c.ask(own.Participant, during(own.Start, own.End), ""); own.End-own.Start > 5000 && v.Side != verdict.Viewer {
			t.Errorf("%+v is listed as the viewer's own, and its verdict is %q", own, v.Sentence)
		}
	}
	last := list.Episodes[len(list.Episodes)-1]
	if m := orPanic(c.Moment(t.Context(), c.id, last.End-10_000)); last.End-last.Start < 30_000 || 2*m.HitCount < len(c.verdicts) {
		t.Errorf("%d of %d are hit near the end of %+v", m.HitCount, len(c.verdicts), last)
	}
	c.checkTimelines(list.Episodes)
}

// The host is on the first relay, and the second fails as that recovers.
func TestARelayIsNotGivenTheVictimsOfTheNext(t *testing.T) {
	t.Parallel()
	c := onTheHour(t, "two-relays", 2)
	episodes := orPanic(c.Summary(t.Context(), c.id, c.span)).Episodes
	first := episodes[slices.IndexFunc(episodes, func(e timeline.CostedEpisode) bool { return e.Side == verdict.Relay })]
	then := 0
	for _, v := range c.verdicts {
		all := append([]verdict.Episode{{Start: v.Start, End: v.End}}, v.OtherEpisodes...)
		if slices.ContainsFunc(all, func(e verdict.Episode) bool { return min(e.End, first.End)-max(e.Start, first.Start) > 1000 }) {
			then++
		}
	}
	if 10*first.AffectedSessions > 11*then+10 {
		t.Errorf("%d viewers have an episode in the time of %+v", then, first)
	}
}

// The host's uplink fails meanwhile.
func TestARelaysEpisodeDoesNotCountAnotherFaultsVictims(t *testing.T) {
	t.Parallel()
	c, compared := onTheHour(t, "two-faults", 2), 0
	for _, e := range orPanic(c.Episodes(t.Context(), c.id, c.span)).Episodes {
		if others := regexp.MustCompile(`against (\d+) of (\d+)`).FindStringSubmatch(e.Sentence); others != nil {
			if compared++; 2*orPanic(strconv.Atoi(others[1])) > orPanic(strconv.Atoi(others[2])) {
				t.Error(e.Sentence)
			}
		}
	}
	if compared == 0 {
		t.Error("no episode compares a relay with the others")
	}
}

// All lose the host for 3 s, and later the 75 on one relay do for 10 s.
func TestALongStepOfALargeRoomCountsAllWhoWereHitInIt(t *testing.T) {
	t.Parallel()
	m := meeting{people: 151, senders: 1, seconds: 150, uplink: map[int]runs{0: {{40, 43}}}, downlink: map[int]runs{}}
	for i := 1; i < m.people; i += 2 {
		m.downlink[i] = runs{{100, 110}}
	}
	rooms := m.rooms()
	chart := orPanic(query.New(asIfLarge{Rooms: rooms}, rooms.End).Timeline(t.Context(), "1", query.View{Span: m.span(), Step: 30_000}))
	all, some := chart.Index(at(41)), chart.Index(at(105))
	if hit := chart.Everyone.Hit; !chart.Estimated || hit[all] != 150 || hit[some] != 75 || chart.Relays[1].Hit[some] != 75 {
		t.Errorf("estimated %t: %v are hit in all, and %v on r1", chart.Estimated, hit, chart.Relays[1].Hit)
	}
}

// fleet is some meetings on shared relays.
type fleet struct{ *offline.Rooms }

// add holds a meeting whose people take some relays in turn. The members are on one provider.
func (f fleet) add(room string, m meeting, relays []string, members ...int) {
	for i := range m.people {
		network := fmt.Sprint("sound-", (i+len(room))%5)
		if slices.Contains(members, i) {
			network = "failing"
		}
		s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), JoinedAt: start, Tags: report.NewTags(map[string]string{"network": network})}
		orPanic(0, f.AddSession(room, &s))
		for second := range m.seconds {
			r := m.report(i, second)
			r.Relay = relays[i%len(relays)]
			orPanic(0, f.AddReport(room, s.ID, r))
		}
	}
}

// checkOnlyFile wants one incident on a side, whose file has so many people, all of the rooms whose ids begin with "hit".
func (f fleet) checkOnlyFile(t *testing.T, side verdict.Side, people int) {
	all := orPanic(f.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	all = slices.DeleteFunc(all, func(i incident.Incident) bool { return i.Side != side || side == verdict.Relay && i.Rooms == 1 })
	if len(all) != 1 {
		t.Fatalf("the incidents are %+v", all)
	}
	listed := 0
	for _, room := range orPanic(f.Service().Affected(t.Context(), &all[0])).Rooms {
		if listed += len(room.People); len(room.People) > 0 && !strings.HasPrefix(room.Room, "hit") {
			t.Errorf("%d people of room %s are listed", len(room.People), room.Room)
		}
	}
	if listed != people {
		t.Errorf("%d people are listed, and not %d", listed, people)
	}
}

func downlinksOf(run [2]int64, people ...int) map[int]runs {
	downlinks := map[int]runs{}
	for _, i := range people {
		downlinks[i] = runs{run}
	}
	return downlinks
}

func TestARelaysFileLeavesOutTheVictimsOfOtherFaults(t *testing.T) {
	t.Parallel()
	f := fleet{offline.New(offline.Options{})}
	for n := range 10 {
		f.add(fmt.Sprint("hit", n), meeting{people: 10, senders: 1, seconds: 140, downlink: downlinksOf([2]int64{30, 90}, 1, 3, 5, 7, 9)}, []string{"h2", "h1"})
	}
	// The host is on the failing relay, and the viewers are not.
	f.add("encoder", meeting{people: 9, senders: 1, seconds: 140, slow: map[int]runs{0: {{50, 65}}}}, []string{"h1", "h2", "h3", "h2", "h3", "h2", "h3", "h2", "h3"})
	f.add("spared", meeting{people: 10, senders: 1, seconds: 140, uplink: map[int]runs{0: {{50, 60}}}}, []string{"h2", "h1"})
	f.checkOnlyFile(t, verdict.Relay, 50)
}

func TestAProvidersFileLeavesOutTheVictimsOfOtherFaults(t *testing.T) {
	t.Parallel()
	f, members := fleet{offline.New(offline.Options{})}, []int{1, 4, 7, 10}
	for n := range 8 {
		f.add(fmt.Sprint("hit", n), meeting{people: 12, senders: 1, seconds: 140, downlink: downlinksOf([2]int64{30, 90}, members...)}, []string{"i1", "i2"}, members...)
	}
	f.add("webinar", meeting{people: 12, senders: 1, seconds: 140, downlink: downlinksOf([2]int64{50, 62}, 1, 3, 5, 7, 9, 11)}, []string{"i3", "i4"}, 0)
	f.add("spared", meeting{people: 10, senders: 1, seconds: 140, uplink: map[int]runs{0: {{50, 58}}}}, []string{"i1", "i2"}, members...)
	f.checkOnlyFile(t, verdict.Cohort, 32)
}

// The host reloads, and is back in a new session with the same tracks. Later their uplink fails.
func TestASessionThatHasEndedExcusesNothingOfTheNext(t *testing.T) {
	t.Parallel()
	m, rooms := meeting{people: 21, senders: 1, seconds: 150, uplink: map[int]runs{0: {{100, 110}}}, muted: map[int]runs{0: {{40, 48}}}}, offline.New(offline.Options{})
	stay := func(i int, from, to int64) {
		s := report.Session{ID: fmt.Sprint("s-", i, "-", from), Participant: person(i), JoinedAt: at(from)}
		orPanic(0, rooms.AddSession("1", &s))
		for second := from; second < to; second++ {
			r := m.report(i, second)
			r.Seq, r.Last = second-from, report.FlagIf(second == to-1)
			// With the host gone, a decoder invents speech.
			if m.muted[0].has(second) {
				r.Received[0].ConcealedMs, r.Received[0].SilentConcealedMs = report.N(1000), report.N(0)
			}
			orPanic(0, rooms.AddReport("1", s.ID, r))
		}
	}
	stay(0, 0, 40)
	stay(0, 48, m.seconds)
	for i := 1; i < m.people; i++ {
		stay(i, 0, m.seconds)
	}
	large := query.New(asIfLarge{Rooms: rooms}, rooms.End)
	if away := orPanic(large.Moment(t.Context(), "1", at(44))); away.HitCount != 0 {
		t.Errorf("%d are hit while the host is away", away.HitCount)
	}
	for _, step := range []int64{1000, 5000, 30_000} {
		chart := orPanic(large.Timeline(t.Context(), "1", query.View{Span: m.span(), Step: step}))
		if hit := chart.Everyone.Hit[chart.Index(at(105))]; hit != 20 {
			t.Errorf("in steps of %d ms, %d are hit", step, hit)
		}
	}
}

// A search ends after 15 minutes, and this fault crosses that border.
func TestAnEpisodeInTwoStretchesIsListedOnce(t *testing.T) {
	t.Parallel()
	m := meeting{people: 6, senders: 1, seconds: 1100, noCameras: true, uplink: map[int]runs{}}
	for from := int64(40); from < 900; from += 30 {
		m.uplink[0] = append(m.uplink[0], [2]int64{from, from + 6})
	}
	m.uplink[0] = append(m.uplink[0], [2]int64{915, 960})
	rooms := m.rooms()
	for name, service := range map[string]*query.Service{"small": rooms.Service(), "large": query.New(asIfLarge{Rooms: rooms}, rooms.End)} {
		episodes := orPanic(service.Episodes(t.Context(), "1", m.span())).Episodes
		if last := episodes[len(episodes)-1]; len(episodes) != len(m.uplink[0]) || last.Start > at(916) || last.End < at(959) {
			t.Errorf("a %s room has %d episodes of %d, and the last is %+v", name, len(episodes), len(m.uplink[0]), last)
		}
	}
}

// One of two senders is muted for most of a relay's fault.
func TestALargeRoomsEpisodeIsNotDatedByASenderWhoWasAway(t *testing.T) {
	t.Parallel()
	for away := range 2 {
		m := meeting{people: 24, senders: 2, seconds: 100, muted: map[int]runs{away: {{38, 49}}}, downlink: map[int]runs{}}
		for i := 1; i < m.people; i += 2 {
			m.downlink[i] = runs{{40, 54}}
		}
		rooms := m.rooms()
		episodes := orPanic(query.New(asIfLarge{Rooms: rooms}, rooms.End).Episodes(t.Context(), "1", m.span())).Episodes
		if len(episodes) != 1 || episodes[0].Start > at(41) || episodes[0].End < at(53) {
			t.Errorf("the episodes are %+v", episodes)
		}
	}
}
