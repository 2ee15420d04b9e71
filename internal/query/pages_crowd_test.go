package query_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

var (
	crowdSeed  = flag.Uint64("crowd-seed", 1, "the first seed of the crowds whose pages are held against their verdicts")
	crowdSeeds = flag.Uint64("crowd-seeds", 1, "how many seeds of each trouble")
)

// crowd is room 1, with too many viewers for a headcount. They take in a host and a guest, and each has one of a few dozen temperaments.
type crowd struct {
	trouble string
	seed    uint64
	during  [2]int64
}

const (
	crowdPeople, crowdSeconds, temperaments = 700, 70, 42
	guest                                   = 2 * crowdPeople

	lossyUplink, failedRelay, unreachableRelay, hostCrash = "uplink", "relay", "unreachable", "crash"
)

func (c crowd) relayOf(who int) string { return fmt.Sprint("r", who%3) }

// lostPercent is how much of a second's packets somebody loses in a fault. Some lose nearly all, and some next to nothing.
func (c crowd) lostPercent(who int, second int64) int64 {
	dice := rand.New(rand.NewPCG(c.seed, uint64(who%temperaments)))
	usual := []float64{4, 8, 16, 24, 40, 80, 200, 200, 200}[dice.IntN(9)]
	for range second {
		dice.Uint64()
	}
	return min(90, int64(usual*dice.ExpFloat64()))
}

func (c crowd) rooms(laneSize int) *offline.Rooms {
	rooms := offline.New(offline.Options{LaneSize: laneSize})
	tracks := []report.Sent{
		{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)},
		{Track: "cam", Kind: report.Video, Packets: report.N(120), Lost: report.N(0), Frames: report.N(30)},
	}
	failing := runs{c.during}
	// A guest speaks through the host's relay, which shows that it works.
	guestsMic := report.Sent{Track: "guest", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	fromGuest := receivedOf(guest, guestsMic, false)
	addStay(rooms, "1", guest, 0, crowdSeconds, func(r *report.Report, _ int64) { r.Relay, r.Sent = c.relayOf(0), []report.Sent{guestsMic} })
	addStay(rooms, "1", 0, 0, map[bool]int64{true: c.during[0], false: crowdSeconds}[c.trouble == hostCrash], func(r *report.Report, second int64) {
		r.Received = []report.Received{fromGuest}
		if r.Relay, r.Sent, r.Last = c.relayOf(0), slices.Clone(tracks), report.FlagIf(second == crowdSeconds-1); c.trouble == lossyUplink && failing.has(second) {
			r.Sent[0].Lost, r.Sent[1].Lost = report.N(30), report.N(70)
		}
	})
	for who := 1; who < crowdPeople; who++ {
		onIllRelay := c.relayOf(who) == "r1"
		if c.trouble == unreachableRelay && onIllRelay {
			// They come at different times, and give up after a while.
			comes := c.during[0] - 20 + int64(who%temperaments/2)
			for _, room := range []string{"1", fmt.Sprint(2 + who%9/3)}[:1+min(1, 40/who)] {
				addStay(rooms, room, who, comes, comes+25, func(r *report.Report, second int64) { neverConnects(r, second); r.Relay = "r1" })
			}
			continue
		}
		addStay(rooms, "1", who, 0, crowdSeconds, func(r *report.Report, second int64) {
			r.Relay, r.Received = c.relayOf(who), []report.Received{fromGuest}
			for _, sent := range tracks {
				r.Received = append(r.Received, c.received(who, sent, second))
			}
		})
	}
	return rooms
}

func (c crowd) received(who int, sent report.Sent, second int64) report.Received {
	got := receivedOf(0, sent, false)
	switch reached := c.trouble == lossyUplink || c.trouble == failedRelay && c.relayOf(who) == "r1"; {
	case c.trouble == hostCrash && second >= c.during[0]:
		// These browsers book no concealment while nothing arrives.
		if got.Packets = report.N(0); sent.Kind == report.Video {
			got.FramesReceived, got.FramesDecoded = report.N(0), report.N(0)
		}
	case reached && (runs{c.during}).has(second):
		lost := sent.Packets.Int() * c.lostPercent(who, second) / 100
		if got.Packets, got.Lost = report.N(sent.Packets.Int()-lost), report.N(lost); sent.Kind == report.Audio {
			got.ConcealedMs = report.N(20 * lost)
		}
	}
	return got
}

// crowdCheck has the verdict of one person of each temperament on each relay. The others' reports are the same.
type crowdCheck struct {
	pages
	scene    crowd
	span     clock.Span
	verdicts map[int]*verdict.Verdict
}

func (c crowdCheck) verdictOf(who int) *verdict.Verdict { return c.verdicts[1+(who-1)%temperaments] }

// wereHit counts the people whose verdicts have an episode, and those of them who lost much in one second of it.
func (c crowdCheck) wereHit(second int64) (ever, then int) {
	const muchPercent = 20
	for who := 1; who < crowdPeople; who++ {
		if episode := judged(c.verdictOf(who)); !episode.Empty() {
			lostAll := c.scene.trouble == hostCrash || c.scene.trouble == unreachableRelay
			if ever++; episode.Contains(at(second)) && (lostAll || c.scene.lostPercent(who, second) >= muchPercent) {
				then++
			}
		}
	}
	return ever, then
}

func TestACrowdsPagesSayWhatItsPeoplesVerdictsSay(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{lossyUplink, failedRelay, unreachableRelay, hostCrash} {
		for seed := *crowdSeed; seed < *crowdSeed+*crowdSeeds; seed++ {
			t.Run(fmt.Sprint(trouble, "-", seed), func(t *testing.T) {
				t.Parallel()
				from := 25 + int64(seed*7%10)
				checkCrowd(t, crowd{trouble, seed, [2]int64{from, from + 6 + int64(seed*3%9)}})
			})
		}
	}
}

func checkCrowd(t *testing.T, scene crowd) {
	rooms := scene.rooms(0)
	// No budget is too small for a list.
	noBudget := func(rooms *offline.Rooms) *query.Service {
		return query.New(editedTolls{rooms, func(q *timeline.TollQuestion) { q.Budget = 0 }}, rooms.End)
	}
	incidents := orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))
	c := crowdCheck{pages{t, noBudget(rooms), incidents}, scene, during(at(0), at(crowdSeconds)), map[int]*verdict.Verdict{}}
	for who := 1; who <= temperaments; who++ {
		c.verdicts[who] = orPanic(c.Verdict(t.Context(), "1", person(who), c.span, query.Options{}))
	}
	if len(c.incidents) == 0 && *crowdSeeds == 1 && scene.trouble != hostCrash {
		t.Fatalf("the fault has no incident, and somebody is told %q", c.verdicts[1].Sentence)
	}
	split := noBudget(scene.rooms(97))
	for _, i := range c.incidents {
		listed := c.checkFile(&i)
		if other := lostByPerson(orPanic(split.Affected(t.Context(), &i))); !maps.Equal(listed, other) {
			t.Errorf("in one lane %d are listed, and in several %d, or with other times", len(listed), len(other))
		}
	}
	c.checkSummary()
	c.checkRows(scene.during[0] + 2)
}

func (c crowdCheck) checkFile(i *incident.Incident) map[[2]string]int64 {
	listed := lostByPerson(orPanic(c.Affected(c.Context(), i)))
	for who := 1; who < crowdPeople; who++ {
		v, lostMs := c.verdictOf(who), listed[[2]string{"1", person(who)}]
		switch {
		case incident.Behind(v, []incident.Incident{*i}) != "" && lostMs == 0:
			c.Fatalf("%s is told %q, and is not in the file of %q", person(who), v.Sentence, i.Sentence)
		case v.Side == verdict.None && lostMs > 0:
			c.Fatalf("%s had no episode, and has %d ms in the file of %q", person(who), lostMs, i.Sentence)
		case lostMs != listed[[2]string{"1", person(1 + (who-1)%temperaments)}]:
			c.Fatalf("%s has %d ms in the file, and somebody with the same reports has not", person(who), lostMs)
		}
	}
	return listed
}

// checkSummary wants an estimate to be within a fifth of the verdicts, and to list each culprit that they blame.
func (c crowdCheck) checkSummary() {
	summary := orPanic(c.Summary(c.Context(), "1", c.span))
	hit, _ := c.wereHit(0)
	if miss := max(summary.AffectedPeople-hit, hit-summary.AffectedPeople); miss > hit/5 || miss > 0 && !summary.Estimated || summary.LostMs > summary.WatchedMs {
		c.Errorf("%d verdicts have an episode, and the summary has %d people, with %+v", hit, summary.AffectedPeople, summary.Totals)
	}
	for _, v := range c.verdicts {
		// Where half of a relay's viewers are hit, some of their verdicts only suspect it.
		listed := func(e timeline.CostedEpisode) bool {
			return e.LostMs > 0 && (e.Culprit == v.Culprit || e.Side == verdict.Inconclusive && strings.Contains(e.Sentence, "relay "+v.Culprit))
		}
		if (v.Side == verdict.Sender || v.Side == verdict.Relay) && !slices.ContainsFunc(summary.Episodes, listed) {
			c.Fatalf("somebody is told %q, and the summary has %+v", v.Sentence, summary.Episodes)
		}
	}
}

// checkRows wants a second of the fault to have, at any zoom, four in five of those who lost much in it, and few who had no episode.
func (c crowdCheck) checkRows(second int64) {
	ever, then := c.wereHit(second)
	counts := map[string]int{"the moment": orPanic(c.Moment(c.Context(), "1", at(second))).HitCount}
	for _, step := range []int64{1000, 10_000} {
		chart := orPanic(c.Timeline(c.Context(), "1", query.View{Span: c.span, Step: step}))
		if counts[fmt.Sprint("a step of ", step)] = chart.Everyone.Hit[chart.Index(at(second))]; !chart.Estimated {
			c.Error("the timeline is not marked as an estimate")
		}
	}
	for page, hit := range counts {
		if hit < then-then/5 || hit > ever+ever/5 {
			c.Errorf("%s has %d hit, and the verdicts %d then and %d ever", page, hit, then, ever)
		}
	}
}

// editedTolls is a recording that changes each toll's question.
type editedTolls struct {
	*offline.Rooms
	edit func(*timeline.TollQuestion)
}

type editedRoom struct {
	query.Room
	edit func(*timeline.TollQuestion)
}

func (r editedTolls) Open(ctx context.Context, id string) (query.Room, error) {
	room, err := r.Rooms.Open(ctx, id)
	return editedRoom{room, r.edit}, err
}

func (r editedRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Toll != nil {
		r.edit(q.Toll)
	}
	return r.Room.Ask(ctx, q)
}

// countedVotes counts the tallies that its Service has read.
type countedVotes struct {
	*offline.Rooms
	tallies *atomic.Int64
}

func (r countedVotes) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := r.Rooms.Votes(ctx, q)
	for i := 0; err == nil && i < len(votes.Evidence); i++ {
		r.tallies.Add(int64(len(votes.Evidence[i].Tallies)))
	}
	return votes, err
}

// A relay fails most of its calls. In some of the others, and in none of those, a viewer's own line fails a little later.
func TestARelaysListReadsItsVotesOnceAndSaysWhatTheVerdictsSay(t *testing.T) {
	t.Parallel()
	const calls, seconds = 300, 45
	rooms, mic := offline.New(offline.Options{}), report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0)}
	for call := range calls {
		addStay(rooms, fmt.Sprint(call), 0, 0, seconds, func(r *report.Report, _ int64) { r.Sent = []report.Sent{mic} })
		for who := 1; who <= 2; who++ {
			lossy := runs{{20 + int64(call%2), 28}}
			if call%10 == 0 {
				lossy = runs{{34, 34 + 6*int64(who-1)}}
			}
			addStay(rooms, fmt.Sprint(call), who, 0, seconds, func(r *report.Report, second int64) {
				r.Received = []report.Received{receivedOf(0, mic, lossy.has(second))}
			})
		}
	}
	judged := orPanic(rooms.Service().JudgeCase(t.Context(), incident.Case{Subject: incident.Subject{Relay: "r"}, Slice: at(21) / incident.SliceMs}, true))
	counted := countedVotes{rooms, new(atomic.Int64)}
	list := orPanic(query.New(counted, rooms.End).Affected(t.Context(), &judged.Incidents[0]))
	if read := counted.tallies.Load(); read > 20*calls {
		t.Errorf("%d tallies were read for %d calls", read, calls)
	}
	for n, room := range list.Rooms {
		if spared := room.Room[len(room.Room)-1] == '0'; len(room.People) != map[bool]int{true: 0, false: 2}[spared] {
			t.Errorf("call %s has %+v", room.Room, room.People)
		} else if n%20 == 0 {
			v := orPanic(rooms.Service().Verdict(t.Context(), room.Room, person(2), during(at(0), at(seconds)), query.Options{}))
			if (v.Culprit == "r") == spared {
				t.Errorf("in call %s, the verdict is %q", room.Room, v.Sentence)
			}
		}
	}
	if len(list.Rooms) != calls {
		t.Errorf("the list has %d calls", len(list.Rooms))
	}
}
