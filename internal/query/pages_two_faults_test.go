package query_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

func TestAnEpisodeInsideAWorseOneGetsItsVerdictByItsCulprit(t *testing.T) {
	sc := openingAt("two-uplinks", 1, 0)
	p, open := pagesOf(t, sc), clock.Span{From: sc.Open.From, To: sc.Open.To}
	episodes := orPanic(p.Episodes(t.Context(), sc.Room.ID, open)).Episodes
	if len(episodes) != 2 {
		t.Fatalf("the episodes are %+v", episodes)
	}
	for _, e := range episodes {
		for _, who := range sc.People {
			v := orPanic(p.Verdict(t.Context(), sc.Room.ID, who.Participant, clock.Span{From: e.Start, To: e.End}, query.Options{Culprit: e.Culprit}))
			if v.Blame != e.Blame || v.Reading.Culprit != e.Culprit {
				t.Errorf("asked about %q, %s gets %q", e.Sentence, who.Participant, v.Sentence)
			}
		}
	}
}

func TestPagesAgreeWithVerdictsWhereAFaultLiesBesideAnother(t *testing.T) {
	t.Parallel()
	for situation, c := range map[string]struct {
		kind string
		seed uint64
	}{
		"a provider fails a host and some viewers":            {"country", 2027011002},
		"a doubt about a relay follows its failure":           {"relay-and-uplink", 2027011004},
		"two relays fail, and are dated a moment apart":       {"site-fails", 2027011004},
		"a host tries to connect before their viewers arrive": {"relay-unreachable", 2027011001},
	} {
		t.Run(situation, func(t *testing.T) {
			t.Parallel()
			checkScenario(t, orPanic(scenario.Select(c.kind))[0].Build(c.seed, scenario.Options{Rooms: scenario.MinRooms}))
		})
	}
}
