package rules

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

func TestAnotherDrawMovesOnlyTheUnnamedOfItsRelays(t *testing.T) {
	named := fared("home", 1, 0, 1)
	named.By = "speaker"
	drawn := []window.Outcome{fared("home", 35, 4, 8), named, fared("other", 35, 4, 8), fared("whole", 47, 0, 0)}
	before := slices.Clone(drawn)
	// Two standard deviations of 35 in 47 are six.
	for sign, home := range map[int]window.Outcome{1: fared("home", 41, 2, 4), -1: fared("home", 29, 6, 12)} {
		want := append([]window.Outcome{home}, before[1:]...)
		if got := (tilt{[]string{"home", "whole"}, sign}).apply(drawn); !slices.Equal(got, want) || !slices.Equal(drawn, before) {
			t.Errorf("tilted by %d, %+v became %+v", sign, drawn, got)
		}
	}
}

func TestOnlyADividedRelayOnTheWayIsDrawnAgain(t *testing.T) {
	for name, c := range map[string]struct {
		outcome window.Outcome
		again   bool
	}{
		"private trouble":             {fared("home", 4, 0, 43), false},
		"a lucky few":                 {fared("home", 43, 2, 2), false},
		"three in four":               {fared("home", 35, 4, 8), true},
		"a relay that is off the way": {fared("other", 35, 4, 8), false},
	} {
		outcomes := []window.Outcome{c.outcome}
		f := &finding{facts: factsAmong(outcomes, true), group: &episode.Group{Answer: &window.ProbeAnswer{Outcomes: outcomes}}}
		if got := dividedRelays([]*finding{f}); len(got) > 0 != c.again {
			t.Errorf("%s: %v are drawn again", name, got)
		}
	}
}

func TestAPanelsFewStragglersDoNotMakeAVerdictWait(t *testing.T) {
	for name, c := range map[string]struct {
		reporting, before int
		onPanel, waits    bool
	}{
		"five of a panel":          {42, 47, true, false},
		"a quarter of a panel":     {35, 47, true, true},
		"five of a whole audience": {42, 47, false, true},
	} {
		f := factsAmong([]window.Outcome{fared("home", c.reporting, 0, 0)}, c.onPanel)
		f.From, f.group, f.search = "guest", &episode.Group{}, &episode.Search{Crowded: true}
		f.further.viewers = map[subject]map[string]episode.Viewers{f.subject("home"): {"guest": {Here: c.before}}}
		if got := sparedMayBeAwaited(f); got != c.waits {
			t.Errorf("%s: it waits: %t", name, got)
		}
	}
}
