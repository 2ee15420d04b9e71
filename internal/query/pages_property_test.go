package query_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
)

var meetingSeeds = flag.Uint64("meeting-seeds", 16, "how many random meetings have their pages held against everybody's verdicts")

// Each scene of a random meeting takes a minute, and has its trouble within the second half.
const scenes, sceneSeconds = 2, 60

// randomMeeting is a webinar, a panel or a gallery of over 48 tracks. Most of its scenes have two faults at once.
func randomMeeting(seed uint64) meeting {
	dice := rand.New(rand.NewPCG(seed, 49))
	m := meeting{people: 8 + dice.IntN(22), seconds: scenes*sceneSeconds + 30, mutesSendSilence: dice.IntN(2) == 0}
	m.muted, m.uplink, m.downlink, m.slow, m.reconnecting = map[int]runs{}, map[int]runs{}, map[int]runs{}, map[int]runs{}, map[int]runs{}
	m.senders = 1 + dice.IntN(6)
	if seed%8 == 0 {
		m.people, m.senders = 27, 26
	}
	for scene := range int64(scenes) {
		for range 1 + min(1, dice.IntN(4)) {
			from := scene*sceneSeconds + 34 + dice.Int64N(6)
			run, sender, viewer := [2]int64{from, from + 6 + dice.Int64N(10)}, dice.IntN(m.senders), m.senders+dice.IntN(m.people-m.senders)
			switch dice.IntN(6) {
			case 0, 1:
				m.uplink[sender] = append(m.uplink[sender], run)
			case 2:
				m.slow[sender] = append(m.slow[sender], run)
			case 3:
				for onRelay := 1; onRelay < m.people; onRelay += 2 {
					m.downlink[onRelay] = append(m.downlink[onRelay], run)
				}
			case 4:
				m.downlink[viewer] = append(m.downlink[viewer], run)
			case 5:
				m.reconnecting[viewer] = append(m.reconnecting[viewer], [2]int64{from, from + 4})
			}
		}
	}
	for sender := range m.senders {
		for range dice.IntN(3) {
			from := 5 + dice.Int64N(m.seconds-25)
			m.muted[sender] = append(m.muted[sender], [2]int64{from, from + 3 + dice.Int64N(12)})
		}
	}
	return m
}

func TestEveryPageSaysWhatEverybodysVerdictSays(t *testing.T) {
	var seeds []uint64
	for seed := range *meetingSeeds {
		seeds = append(seeds, seed+1)
	}
	// These have shown bugs that the first ones do not.
	seeds = append(seeds, 46, 55, 64, 68, 97, 119, 120, 176, 229, 299, 307, 324, 466, 775, 1056, 1464)
	if testing.Short() {
		seeds = seeds[:2]
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomMeeting(t, seed)
		})
	}
}

func TestPagesAgreeWithVerdictsOnTheHardestRandomMeetings(t *testing.T) {
	for _, seed := range []uint64{73, 461, 487, 637, 893, 1355, 1471, 1497, 1562} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomMeeting(t, seed)
		})
	}
}

func checkRandomMeeting(t *testing.T, seed uint64) {
	m := randomMeeting(seed)
	t.Logf("%+v", m)
	rooms := m.rooms()
	p := pages{t, rooms.Service(), orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))}
	for n := range int64(scenes) {
		s := scene{pages: p, span: clock.Span{From: at(n * sceneSeconds), To: at((n + 1) * sceneSeconds)}, verdicts: map[string]*verdict.Verdict{}}
		for i := range m.people {
			s.verdicts[person(i)] = orPanic(p.Verdict(t.Context(), "1", person(i), s.span, query.Options{}))
		}
		for _, step := range []int64{1000, 5000, 30_000} {
			s.checkTimeline(step)
		}
		s.checkEpisodes()
		s.checkSummary()
		s.checkAffected()
	}
}

// scene is everybody's verdict on a span.
type scene struct {
	pages
	span     clock.Span
	verdicts map[string]*verdict.Verdict
	// rejoins is how many have a second session, which a long step counts beside the first.
	rejoins int
}

func judged(v *verdict.Verdict) clock.Span { return clock.Span{From: v.Start, To: v.End} }

// lostAsViewer is false for a verdict on what the person's own audience lost.
func lostAsViewer(v *verdict.Verdict) bool {
	return !judged(v).Empty() && v.Picture != nil && v.Picture.Viewer != nil
}

func isShared(v *verdict.Verdict) bool {
	return (v.Side == verdict.Sender || v.Side == verdict.Relay) && v.Affected >= incident.LeastHit
}

// hit returns how many surely lost something as viewers, and how many may have.
func (s scene) hit() (least, most int) {
	for _, v := range s.verdicts {
		if lostAsViewer(v) {
			least++
		}
		if v.Side != verdict.None {
			most++
		}
	}
	return least, most
}

func (s scene) checkTimeline(step int64) {
	chart := orPanic(s.Timeline(s.Context(), "1", query.View{Span: s.span, Step: step}))
	var troubled clock.Span
	for who, v := range s.verdicts {
		if judged(v).Empty() {
			continue
		}
		troubled = troubled.Cover(judged(v))
		for _, other := range v.OtherEpisodes {
			troubled = troubled.Cover(clock.Span{From: other.Start, To: other.End})
		}
		want := 0
		if lostAsViewer(v) || isShared(v) {
			want = 1
		}
		if isShared(v) {
			want = v.Affected
		}
		if got := slices.Max(chart.Everyone.Hit[chart.Index(max(v.Start, s.span.From)) : chart.Index(min(v.End, s.span.To)-1)+1]); got < want {
			s.Fatalf("%s gets %q, and in steps of %d ms, %d are hit", who, v.Sentence, step, got)
		}
	}
	_, most := s.hit()
	for n, hit := range chart.Everyone.Hit {
		if hit > most+s.rejoins || hit > 0 && !chart.Between(n, n+1).Overlaps(fault.Aftermath(troubled)) {
			s.Fatalf("%d are hit in step %d of %d ms, and %d verdicts have episodes, within %v", hit, n, step, most, troubled)
		}
	}
	s.checkShared(fmt.Sprint("the timeline in steps of ", step), chart.Episodes)
}

// checkShared wants a page to list every shared fault that a verdict is on, and none that no verdict would be on.
func (s scene) checkShared(page string, episodes []verdict.Shared) {
	for who, v := range s.verdicts {
		same := func(e verdict.Shared) bool {
			return e.Side == v.Side && e.Culprit == v.Culprit && judged(v).Overlaps(clock.Span{From: e.Start, To: e.End})
		}
		if isShared(v) && !slices.ContainsFunc(episodes, same) {
			s.Fatalf("%s gets %q, and %s has %+v", who, v.Sentence, page, episodes)
		}
	}
	for _, e := range episodes {
		everybody := roomCheck{pages: s.pages, id: "1", everybody: slices.Sorted(maps.Keys(s.verdicts))}
		if e.Side != verdict.Inconclusive && !everybody.isSaid(&e) {
			s.Fatalf("%s has %q, which no verdict knows of", page, e.Sentence)
		}
	}
}

func (s scene) checkEpisodes() {
	list := orPanic(s.AllEpisodes(s.Context(), "1", s.span))
	s.checkShared("the list", list.Episodes)
	for _, own := range list.Viewers {
		v := orPanic(s.Verdict(s.Context(), "1", own.Participant, clock.Span{From: own.Start, To: own.End}, query.Options{Culprit: own.Participant}))
		// A verdict takes one viewer's trouble that runs into a shared fault for a part of that. What several lost alike is nobody's own.
		alike := slices.DeleteFunc(slices.Clone(list.Viewers), func(e timeline.ViewerEpisode) bool { return e.Start != own.Start })
		if v.Side == verdict.None || isShared(v) && lostAsViewer(v) && (len(alike) >= incident.LeastHit || v.End-v.Start <= own.End-own.Start) {
			s.Fatalf("%+v is listed as the viewer's own, and its verdict is %q", own, v.Sentence)
		}
	}
	for who, v := range s.verdicts {
		own := func(e timeline.ViewerEpisode) bool { return e.Participant == who }
		meanwhile := func(e verdict.Shared) bool {
			return judged(v).Overlaps(fault.Aftermath(clock.Span{From: e.Start, To: e.End}))
		}
		if lostAsViewer(v) && !list.ViewersOmitted && !slices.ContainsFunc(list.Viewers, own) && !slices.ContainsFunc(list.Episodes, meanwhile) {
			s.Fatalf("%s gets %q, which is in no list", who, v.Sentence)
		}
	}
}

func (s scene) checkSummary() {
	summary := orPanic(s.Summary(s.Context(), "1", s.span))
	if least, most := s.hit(); summary.AffectedPeople < least || summary.AffectedPeople > most {
		s.Fatalf("by the verdicts, %d to %d were hit, and by the summary %d", least, most, summary.AffectedPeople)
	}
	var episodes []verdict.Shared
	lostMs := summary.Unshared.LostMs
	for _, e := range summary.Episodes {
		episodes, lostMs = append(episodes, e.Shared), lostMs+e.LostMs
	}
	s.checkShared("the summary", episodes)
	if lostMs != summary.LostMs {
		s.Fatalf("the summary's parts add up to %d ms of %d", lostMs, summary.LostMs)
	}
}

func (s scene) checkAffected() {
	listed := map[[2]string]bool{}
	for _, i := range s.incidents {
		if !i.Span().Overlaps(s.span) {
			continue
		}
		for _, loser := range orPanic(s.Affected(s.Context(), &i)).Rooms[0].People {
			listed[[2]string{i.ID, loser.Participant}] = true
			if s.verdicts[loser.Participant].Side == verdict.None {
				s.Fatalf("%+v had no episode, and is listed for %q", loser, i.Sentence)
			}
		}
	}
	for who, v := range s.verdicts {
		if id := incident.Behind(v, s.incidents); isShared(v) && lostAsViewer(v) && !listed[[2]string{id, who}] {
			s.Fatalf("%s gets %q, and is not listed for its incident %q", who, v.Sentence, id)
		}
	}
}
