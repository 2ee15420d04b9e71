package shard_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

const troubledSeconds = 40

var regulars = []string{"Host", "Anna", "Bruno", "Carla", "Dmitri", "Elif", "Farid", "Greta"}

// meetInTrouble has most of the regulars meet. Some crash, never report or join twice, and a fault hits one of them or all.
func (s *series) meetInTrouble(rng *rand.Rand) clock.Span {
	type stay struct {
		at              command.Address
		person, seconds int
		saysLast        bool
	}
	var stays []stay
	opened := s.now
	for i, person := range append(rng.Perm(len(regulars))[rng.IntN(3):], rng.IntN(len(regulars))) {
		session := report.Session{ID: fmt.Sprint(rng.IntN(10), "-", opened, "-", i), Participant: fmt.Sprint("u-", person), Name: regulars[person], Role: report.Viewer, JoinedAt: opened}
		if person == 0 {
			session.Role = report.Host
		}
		seconds := []int{0, rng.IntN(troubledSeconds), troubledSeconds, troubledSeconds, troubledSeconds}[rng.IntN(5)]
		stays = append(stays, stay{s.register(keynote, session), person, seconds, rng.IntN(3) > 0})
	}
	hit, from, lost := rng.IntN(2)*rng.IntN(len(regulars)), 10+rng.IntN(15), []int{20, 50}[rng.IntN(2)]
	for seq := range troubledSeconds {
		s.runTo(opened + int64(seq+1)*1000)
		for _, one := range stays {
			made := spoken(opened, seq, one.person == 0, 0)
			if (hit == 0 || hit == one.person) && seq >= from && seq < from+6 {
				made = spoken(opened, seq, one.person == 0, lost)
			}
			made.Last = report.FlagIf(one.saysLast && seq == one.seconds-1)
			if seq < one.seconds {
				s.send(one.at, made)
			}
		}
	}
	s.settle()
	s.skipTo(opened + []int64{240_000, 420_000, 900_000}[rng.IntN(3)])
	return clock.Span{From: opened, To: opened + troubledSeconds*1000}
}

func (s *series) sameJSON(what string, ask func(*query.Service) (any, error)) {
	s.t.Helper()
	var answers [2]string
	for i := range answers {
		s.asksAll = i == 0
		got, err := ask(s.service())
		answers[i] = fmt.Sprint(string(must(json.Marshal(got, jsontext.Multiline(true), json.Deterministic(true)))), err)
	}
	if diff := cmp.Diff(answers[0], answers[1]); diff != "" {
		s.t.Errorf("%s differs if resting lanes are passed over (+):\n%s", what, diff)
	}
}

// withoutEstimates allows for two things in a provisional verdict. A resting lane counts its crashed sessions but
// does not name them, and it rounds their sum of what they owe of a second that has only begun.
func withoutEstimates(v *verdict.Verdict, err error) (*verdict.Verdict, error) {
	if err == nil && v.Status == verdict.Provisional {
		v.Sentence, _, _ = strings.Cut(v.Sentence, "(provisional")
		v.Waiting.People, v.Coverage.Expected = nil, 0
	}
	return v, err
}

func TestNoAnswerDependsOnWhichLanesRest(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, rng, ctx := newSeries(t, 100*time.Hour), rand.New(rand.NewPCG(seed, 4)), t.Context()
			var spans []clock.Span
			for range 3 {
				span := s.meetInTrouble(rng)
				spans = append(spans, span, clock.Span{From: s.now - 60_000, To: s.now - 30_000})
			}
			s.checkpoint()
			for i, span := range spans {
				same := func(what string, ask func(*query.Service) (any, error)) {
					s.sameJSON(fmt.Sprint(what, " of span ", i), ask)
				}
				same("the summary", func(d *query.Service) (any, error) { return d.Summary(ctx, keynote, span) })
				same("the episodes", func(d *query.Service) (any, error) { return d.AllEpisodes(ctx, keynote, span) })
				same("a moment", func(d *query.Service) (any, error) { return d.Moment(ctx, keynote, span.From+20_000) })
				for person, name := range regulars {
					id, at := fmt.Sprint("u-", person), time.UnixMilli(span.From).UTC().Format("15:04")
					same(name+"'s verdict", func(d *query.Service) (any, error) {
						return withoutEstimates(d.Verdict(ctx, keynote, id, span, query.Options{}))
					})
					same(name+"'s ticket", func(d *query.Service) (any, error) {
						return withoutEstimates(d.Ask(ctx, name+", room keynote, around "+at, "", query.Options{}))
					})
					same(name+"'s timeline", func(d *query.Service) (any, error) {
						return d.Timeline(ctx, keynote, query.View{Span: span, Participant: id})
					})
				}
			}
		})
	}
}
