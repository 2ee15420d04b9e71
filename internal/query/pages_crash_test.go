package query_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

var (
	crashSeed  = flag.Uint64("crash-seed", 0, "the first of the random meetings with a crash")
	crashSeeds = flag.Uint64("crash-seeds", 4, "how many of them have their pages held against everybody's verdicts")
)

// crashingMeeting is a random meeting in which a sender's app dies, beside the faults of its first scene. Most return in a new session.
func crashingMeeting(seed uint64) meeting {
	m, dice := randomMeeting(8*seed+1), rand.New(rand.NewPCG(seed, 59))
	from := 22 + dice.Int64N(26)
	lengths := []int64{5, 8, 14, 25, 45, m.seconds}
	m.crashed = map[int]runs{dice.IntN(m.senders): {{from, from + lengths[dice.IntN(len(lengths))]}}}
	m.droppedAfter, m.inventsSpeech = []int64{0, 4, 10}[dice.IntN(3)], dice.IntN(2) == 0
	m.renamesTracks = dice.IntN(2) == 0
	if seed%3 == 0 {
		m.senders, m.crashed = 1, map[int]runs{0: slices.Collect(maps.Values(m.crashed))[0]}
	}
	return m
}

// asIfCrowded is a recording whose rooms have too many people for a headcount. Unlike asIfLarge, it leaves an estimate all its rounds.
type asIfCrowded struct{ *offline.Rooms }

type crowdedRoom struct{ query.Room }

func (r asIfCrowded) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return crowdedRoom{room}, err
}

func (r crowdedRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	a, err := r.Room.Ask(ctx, q)
	if err == nil && q.Everyone && q.Reported {
		a.People = slices.Repeat([]scan.Member{{To: clock.Always.To}}, 5000)
	}
	return a, err
}

func TestBesideACrashEveryPageSaysWhatEverybodysVerdictSays(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for seed := range *crashSeeds {
		seeds = append(seeds, *crashSeed+seed)
	}
	// These have shown bugs that the first ones do not.
	seeds = append(seeds, 14, 30, 58, 95, 121, 149)
	if testing.Short() {
		seeds = seeds[:1]
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkCrash(t, crashingMeeting(seed))
		})
	}
}

// crash is one meeting's pages as a small room has them, by everybody's reports, and as a large one estimates them.
type crash struct {
	*testing.T
	meeting
	small, large *query.Service
}

func checkCrash(t *testing.T, m meeting) {
	t.Logf("%+v", m)
	rooms := m.rooms()
	c := crash{t, m, rooms.Service(), query.New(asIfCrowded{rooms}, rooms.End)}
	for _, step := range []int64{1000, 5000, 30_000} {
		c.checkEstimate(query.View{Span: m.span(), Step: step})
	}
	// These may begin when the dead sender's tracks are long gone.
	for _, from := range []int64{45, 60} {
		c.checkEstimate(query.View{Span: clock.Span{From: at(from), To: at(90)}, Step: 1000})
	}
	c.checkMoments()
	incidents := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	for size, service := range map[string]*query.Service{"small": c.small, "large": c.large} {
		t.Run(size, func(t *testing.T) {
			s := scene{pages: pages{t, service, incidents}, span: clock.Span{From: at(0), To: at(sceneSeconds)}, verdicts: map[string]*verdict.Verdict{}, rejoins: len(m.crashed)}
			for i := range m.people {
				s.verdicts[person(i)] = orPanic(service.Verdict(t.Context(), "1", person(i), s.span, query.Options{}))
			}
			s.checkAffected()
			s.checkEpisodes()
			s.checkSummary()
			s.checkTimeline(1000)
			s.checkTimeline(30_000)
		})
	}
}

// checkEstimate wants a large room's timeline to count about as many as a small one's, and to have an episode wherever many are hit.
func (c crash) checkEstimate(view query.View) {
	exact, chart := orPanic(c.small.Timeline(c.Context(), "1", view)), orPanic(c.large.Timeline(c.Context(), "1", view))
	if exact.Estimated || !chart.Estimated {
		c.Fatalf("a small room's timeline is estimated: %t, and a large one's: %t", exact.Estimated, chart.Estimated)
	}
	for step, hit := range chart.Everyone.Hit {
		if !c.isAbout(hit, exact, step) {
			c.Errorf("in steps of %d ms from %d, %v are hit, and by everybody's reports %v", view.Step, view.Span.From, chart.Everyone.Hit, exact.Everyone.Hit)
			break
		}
	}
	for _, e := range exact.Episodes {
		inside := during(e.Start, e.End).Intersect(view.Span)
		overlaps := func(o verdict.Shared) bool { return inside.Overlaps(during(o.Start, o.End)) }
		hitsMost := 2*e.Affected >= c.people && 2*exact.Everyone.Hit[exact.Index((inside.From+inside.To)/2)] >= c.people
		if hitsMost && inside.Length() > edgeMs && !slices.ContainsFunc(chart.Episodes, overlaps) {
			c.Errorf("in steps of %d ms from %d, %+v lacks %+v", view.Step, view.Span.From, chart.Episodes, e)
		}
	}
	list := orPanic(c.large.Episodes(c.Context(), "1", view.Span))
	if !slices.Equal(blames(chart.Episodes), blames(list.Episodes)) {
		c.Errorf("in steps of %d ms from %d, the timeline has %+v, and the list %+v", view.Step, view.Span.From, chart.Episodes, list.Episodes)
	}
}

// checkMoments wants a large room's moments to count and to list about those whom everybody's reports show as hit.
func (c crash) checkMoments() {
	exact := orPanic(c.small.Timeline(c.Context(), "1", query.View{Span: c.span(), Step: 1000}))
	for second := 20; second < 95; second += 3 {
		if m := orPanic(c.large.Moment(c.Context(), "1", at(int64(second)))); !c.isAbout(m.HitCount, exact, second) || !c.isAbout(len(m.Hit), exact, second) {
			c.Errorf("second %d counts %d and lists %d, and by everybody's reports %d were hit", second, m.HitCount, len(m.Hit), exact.Everyone.Hit[second])
		}
	}
}

// edgeMs is how far an estimate may move either end of a loss.
const edgeMs = 3000

// isAbout reports whether a count is that of a step or of one within edgeMs, give or take two people.
// An estimate excuses the first seconds of a sender's new session, also if another fault falls in them.
func (c crash) isAbout(count int, exact *timeline.Timeline, step int) bool {
	const people = 2
	near := exact.Between(step, step+1).Widen(edgeMs, edgeMs)
	around := exact.Everyone.Hit[exact.Index(max(near.From, exact.From)) : exact.Index(min(near.To, exact.To)-1)+1]
	least := slices.Min(around)
	for _, dead := range c.crashed {
		if near.Contains(at(dead[0][1])) {
			least = 0
		}
	}
	return count >= least-people && count <= slices.Max(around)+people
}

func blames(episodes []verdict.Shared) (all []string) {
	for _, e := range episodes {
		all = append(all, fmt.Sprint(e.Side, " ", e.Culprit))
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}
