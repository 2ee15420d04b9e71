package query_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

var (
	agreeKinds = flag.String("agree-kinds", "all", "the kinds whose pages are held against everybody's verdicts")
	agreeSeed  = flag.Uint64("agree-seed", 1, "the first seed")
	agreeSeeds = flag.Uint64("agree-seeds", 1, "how many seeds of each")
)

// Of a scenario, so many rooms are checked. Of a room, so many people are asked, spread evenly over it.
const roomsChecked, peopleAsked = 2, 24

// The kinds include two faults at once, crashes and drained relays. Each room is checked as it is, and as if it were too large for a headcount.
func TestOnEveryKindThePagesSayWhatThePeoplesVerdictsSay(t *testing.T) {
	t.Parallel()
	names := strings.Split(*agreeKinds, ",")
	if testing.Short() {
		names = []string{"two-faults", "sender-crash", "relay-drained"}
	} else if *agreeKinds == "all" {
		names = nil
	}
	for _, kind := range orPanic(scenario.Select(names...)) {
		for seed := *agreeSeed; seed < *agreeSeed+*agreeSeeds; seed++ {
			t.Run(fmt.Sprint(kind.Name, "-", seed), func(t *testing.T) {
				t.Parallel()
				checkScenario(t, kind.Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
			})
		}
	}
}

func recordingOf(sc *scenario.Scenario) *offline.Rooms {
	rooms := offline.New(offline.Options{})
	for _, room := range sc.Rooms() {
		for _, p := range room.People {
			orPanic(0, rooms.AddSession(room.Room.ID, &p.Session))
			for r := range room.Reports(p) {
				orPanic(0, rooms.AddReport(room.Room.ID, p.ID, r))
			}
		}
	}
	return rooms
}

// asIfLarge is a recording whose rooms get no headcount, so that their pages go by what the windows nominate.
type asIfLarge struct {
	*offline.Rooms
	// edit, if set, changes each toll's question.
	edit func(*timeline.TollQuestion)
}

type largeRoom struct {
	query.Room
	edit func(*timeline.TollQuestion)
}

func (r asIfLarge) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return largeRoom{room, r.edit}, err
}

func (r largeRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Toll != nil && r.edit != nil {
		r.edit(q.Toll)
	}
	a, err := r.Room.Ask(ctx, q)
	if err == nil && q.Crowd != nil {
		a.Flooded = true
	}
	return a, err
}

func checkScenario(t *testing.T, sc *scenario.Scenario) {
	rooms := recordingOf(sc)
	incidents := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	small, large := pages{t, rooms.Service(), incidents}, pages{t, query.New(asIfLarge{Rooms: rooms}, rooms.End), incidents}
	lists := map[string]*query.Affected{}
	for _, i := range incidents {
		lists[i.ID] = orPanic(small.Affected(t.Context(), &i))
	}
	for _, room := range sc.Rooms()[:min(len(sc.Rooms()), roomsChecked)] {
		c := roomCheck{pages: small, id: room.Room.ID, span: clock.Span{From: room.Open.From, To: room.Open.To}, verdicts: map[string]*verdict.Verdict{}}
		for i := 0; i < len(room.People); i += 1 + len(room.People)/peopleAsked {
			who := room.People[i].Participant
			c.verdicts[who] = c.ask(who, c.span, "")
		}
		for _, p := range room.People {
			c.everybody = append(c.everybody, p.Participant)
		}
		list := orPanic(c.AllEpisodes(t.Context(), c.id, c.span))
		c.checkShared("the list", list.Episodes, 1)
		c.checkOwn(list)
		c.checkTimelines(list.Episodes)
		exact := c.checkSummary(list.Episodes)
		c.checkFiles(lists)
		c.pages = large
		c.checkShared("a large room's list", orPanic(c.Episodes(t.Context(), c.id, c.span)).Episodes, incident.LeastHit)
		checkNear(t, "nominated", exact, orPanic(c.Summary(t.Context(), c.id, c.span)))
		sharing := query.New(asIfLarge{rooms, func(q *timeline.TollQuestion) { q.Budget = 0 }}, rooms.End)
		checkNear(t, "shared", exact, orPanic(sharing.Summary(t.Context(), c.id, c.span)))
	}
}

// checkNear wants a summary that read only some reports to have about the totals of one that read all.
func checkNear(t *testing.T, how string, exact, got *timeline.Summary) {
	near := func(got, want, slack int64) bool { return max(got-want, want-got) <= slack+want/5 }
	t.Logf("with %s readings, %d sessions lost %d ms, and with all, %d lost %d", how, got.Affected, got.LostMs, exact.Affected, exact.LostMs)
	if !near(int64(got.Affected), int64(exact.Affected), 2) || !near(got.LostMs, exact.LostMs, 10_000) || got.WatchedMs != exact.WatchedMs {
		t.Errorf("with %s readings, %s has %+v, and with all %+v", how, exact.Room, got.Totals, exact.Totals)
	}
}

// roomCheck is the verdicts of some of a room's people on all of its time.
type roomCheck struct {
	pages
	id        string
	span      clock.Span
	everybody []string
	verdicts  map[string]*verdict.Verdict
}

func (c roomCheck) ask(who string, span clock.Span, culprit string) *verdict.Verdict {
	return orPanic(c.Verdict(c.Context(), c.id, who, span, query.Options{Culprit: culprit}))
}

func blamesOthers(v *verdict.Verdict) bool {
	return lostAsViewer(v) && (v.Side == verdict.Sender || v.Side == verdict.Relay)
}

func during(start, end int64) clock.Span { return clock.Span{From: start, To: end} }

// checkShared wants a list to have each culprit that so many viewers' verdicts blame, and none that nobody's does.
func (c roomCheck) checkShared(page string, episodes []verdict.Shared, blamers int) {
	unlisted := map[string][]string{}
	for who, v := range c.verdicts {
		same := func(e verdict.Shared) bool {
			return e.Culprit == v.Culprit && judged(v).Overlaps(during(e.Start, e.End))
		}
		if blamesOthers(v) && !slices.ContainsFunc(episodes, same) {
			if unlisted[v.Culprit] = append(unlisted[v.Culprit], who); len(unlisted[v.Culprit]) == blamers {
				c.Errorf("%s lacks what %s of %s is told: %q at %v; it has %+v", page, who, c.id, v.Sentence, judged(v), episodes)
			}
		}
	}
	for _, e := range episodes {
		if e.Side != verdict.Inconclusive && !c.isSaid(&e) {
			c.Errorf("%s has %+v, which nobody in %s is told", page, e, c.id)
		}
	}
}

// isSaid reports whether somebody's verdict on an episode's time blames its culprit, as when an agent opens that episode.
func (c roomCheck) isSaid(e *verdict.Shared) bool {
	const marginMs = 2000
	spans := []clock.Span{during(e.Start, e.End).Widen(marginMs, marginMs), during(e.Start, e.End)}
	return slices.ContainsFunc(spans, func(span clock.Span) bool {
		return slices.ContainsFunc(c.everybody, func(who string) bool { return c.ask(who, span, e.Culprit).Culprit == e.Culprit })
	})
}

// checkOwn wants a viewer's own fault to be listed as theirs, and nothing else.
func (c roomCheck) checkOwn(list *timeline.Episodes) {
	for _, own := range list.Viewers {
		span := during(own.Start, own.End)
		if c.verdicts[own.Participant] == nil {
			continue
		}
		v := c.ask(own.Participant, span, own.Participant)
		if v.Side == verdict.None || blamesOthers(v) && slices.Contains(own.Senders, v.Picture.Sender.Participant) && 2*judged(v).Intersect(span).Length() > span.Length() {
			c.Errorf("%+v is listed as the viewer's own in %s, and its verdict is %q at %v; shared %+v", own, c.id, v.Sentence, judged(v), list.Episodes)
		}
	}
	for who, v := range c.verdicts {
		listed := func(e timeline.ViewerEpisode) bool {
			return e.Participant == who && judged(v).Overlaps(during(e.Start, e.End))
		}
		const mostListed = 200
		if whole := !list.ViewersOmitted && len(list.Viewers) < mostListed; v.Side == verdict.Viewer && lostAsViewer(v) && whole && !slices.ContainsFunc(list.Viewers, listed) {
			c.Errorf("%s of %s is told %q at %v, and has no episode of their own; shared %+v", who, c.id, v.Sentence, judged(v), list.Episodes)
		}
	}
}

// checkTimelines wants each step, at any zoom, to count all whose episodes it lies within, and its moment to count the same.
func (c roomCheck) checkTimelines(episodes []verdict.Shared) {
	for _, step := range []int64{1000, 30_000} {
		chart := orPanic(c.Timeline(c.Context(), c.id, query.View{Span: c.span, Step: step}))
		if !chart.Estimated && !slices.EqualFunc(chart.Episodes, episodes, func(a, b verdict.Shared) bool { return a.Sentence == b.Sentence }) {
			c.Errorf("in steps of %d ms, %s has %+v, and its list %+v", step, c.id, chart.Episodes, episodes)
		}
		within := make([]int, chart.Steps())
		for _, v := range c.verdicts {
			if inside := judged(v).Intersect(chart.Span); lostAsViewer(v) && !inside.Empty() && chart.Index(inside.From) == chart.Index(inside.To-1) {
				within[chart.Index(inside.From)]++
			}
		}
		for n, hit := range chart.Everyone.Hit {
			if hit < within[n] && step > 1000 {
				c.Errorf("step %d of %d ms in %s has %d hit, and %d verdicts' episodes", n, step, c.id, hit, within[n])
			}
		}
		for n := 0; step == 1000 && n < chart.Steps(); n += 7 {
			if hit := chart.Everyone.Hit[n]; hit > 0 && !chart.Estimated {
				if m := orPanic(c.Moment(c.Context(), c.id, chart.Between(n, n+1).From)); max(m.HitCount-hit, hit-m.HitCount) > 1+hit/10 || len(m.Hit) != min(100, m.HitCount) {
					c.Errorf("second %d of %s has %d hit, and its moment counts %d and lists %d", n, c.id, hit, m.HitCount, len(m.Hit))
				}
			}
		}
	}
}

// checkSummary wants each episode to have at least the sessions whose verdicts blame its culprit then, and the parts to add up.
func (c roomCheck) checkSummary(episodes []verdict.Shared) *timeline.Summary {
	summary := orPanic(c.Summary(c.Context(), c.id, c.span))
	lostMs := summary.Unshared.LostMs
	for _, e := range summary.Episodes {
		blamers := 0
		for _, v := range c.verdicts {
			if blamesOthers(v) && v.Culprit == e.Culprit && during(e.Start, e.End).Contains((v.Start+v.End)/2) {
				blamers++
			}
		}
		if lostMs += e.LostMs; e.AffectedSessions < blamers {
			c.Errorf("%d verdicts in %s are on %+v", blamers, c.id, e)
		}
	}
	if lostMs != summary.LostMs || len(summary.Episodes) != len(episodes) {
		c.Errorf("the summary of %s has %d episodes of %d, and its parts add up to %d ms of %d", c.id, len(summary.Episodes), len(episodes), lostMs, summary.LostMs)
	}
	return summary
}

// checkFiles wants each incident's file to have all whose verdicts are on it, and nobody whose only episode is another's doing.
func (c roomCheck) checkFiles(lists map[string]*query.Affected) {
	for _, i := range c.incidents {
		if i.Room != "" && i.Room != c.id {
			continue
		}
		listed := map[string]int64{}
		for _, room := range lists[i.ID].Rooms {
			for _, p := range room.People {
				if room.Room == c.id {
					listed[p.Participant] = p.LostMs
				}
			}
		}
		for who, v := range c.verdicts {
			onIt := incident.Behind(v, []incident.Incident{i}) != "" && judged(v).Intersect(i.Span()).Length() >= 1000
			switch {
			case onIt && lostAsViewer(v) && listed[who] == 0 && c.ask(who, i.Span(), i.Culprit).Culprit == i.Culprit:
				c.Errorf("%s of %s is told %q at %v, and is not in the file of %q at %v", who, c.id, v.Sentence, judged(v), i.Sentence, i.Span())
			case listed[who] > 0 && c.isStray(who, listed[who], &i):
				v = c.ask(who, i.Span(), i.Culprit)
				c.Errorf("%s of %s is told %q at %v, and has %d ms in the file of %q at %v", who, c.id, v.Sentence, judged(v), listed[who], i.Sentence, i.Span())
			}
		}
	}
}

// isStray reports whether a person's verdict on an incident's time gives it no part in what they lost.
// One who joins or leaves in a fault may have lost too little for an episode.
func (c roomCheck) isStray(who string, lostMs int64, i *incident.Incident) bool {
	v := c.ask(who, i.Span(), i.Culprit)
	if v.Side == verdict.None {
		return lostMs > 2500
	}
	unjudged := slices.ContainsFunc(v.OtherEpisodes, func(e verdict.Episode) bool { return e.Blame == nil || e.Blame.Side == verdict.Inconclusive })
	if i.Tag != "" {
		return v.Side == verdict.Relay && len(v.OtherEpisodes) == 0
	}
	return blamesOthers(v) && v.Culprit != i.Culprit && !unjudged
}
