package query_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// In these faults a sender's reports look like a pause, unless they are read with those before and checked.
func TestASendersFaultShowsInASpanThatBeginsInsideIt(t *testing.T) {
	for _, c := range []struct {
		kind string
		seed uint64
	}{{"starved-screen", 7303}, {"starved-screen", 7305}, {"dead-source", 7301}, {"dead-source", 7303}, {"claims-muted", 1100}} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			p := pagesOf(t, orPanic(scenario.Select(c.kind))[0].Build(c.seed, scenario.Options{}))
			if len(p.incidents) == 0 {
				t.Fatal("there is no incident")
			}
			i := p.incidents[0]
			inside := clock.Span{From: i.Start/1000*1000 + 3000, To: i.End/1000*1000 - 2000}
			show := func(span clock.Span) *timeline.Timeline {
				shown := orPanic(p.Timeline(t.Context(), i.Room, query.View{Span: span, Step: 1000}))
				if !slices.ContainsFunc(shown.Episodes, func(e verdict.Shared) bool { return e.Culprit == i.Culprit }) {
					t.Errorf("%q is not among the episodes of %v: %+v", i.Sentence, span, shown.Episodes)
				}
				return shown
			}
			wide, near := show(inside.Widen(60_000, 60_000)), show(inside)
			if want := wide.Everyone.Hit[60 : 60+near.Steps()]; !slices.Equal(near.Everyone.Hit, want) {
				t.Errorf("%v were hit, and %v in a wider span", near.Everyone.Hit, want)
			}
		})
	}
}
