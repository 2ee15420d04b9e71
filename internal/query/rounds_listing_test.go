package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

func TestAGuessOfTheLastWitnessNeverChangesTheList(t *testing.T) {
	const listed = 10
	var compared []verdict.Witness
	var guesses []string
	ask := New(nil, time.Now).listing("keynote", func(q *scan.Question) (*scan.Answer, error) {
		upTo := q.Windows.Probes[0].ListUpTo
		guesses = append(guesses, upTo)
		found := slices.DeleteFunc(slices.Clone(compared), func(w verdict.Witness) bool { return upTo != "" && w.Session > upTo })
		return &scan.Answer{Windows: &window.Answer{Probes: []window.ProbeAnswer{{Witnesses: found[:min(listed, len(found))]}}}}, nil
	})
	for _, c := range []struct {
		first, count int
		guesses      []string
	}{
		{10, 50, []string{""}},
		{10, 50, []string{"s-19"}},
		{5, 50, []string{"s-19"}},
		{11, 50, []string{"s-19", ""}},
		{11, 50, []string{"s-20"}},
		{18, 5, []string{"s-20", ""}},
		{10, 50, []string{"s-20"}},
	} {
		compared, guesses = nil, nil
		for i := range c.count {
			compared = append(compared, verdict.Witness{Session: fmt.Sprintf("s-%02d", c.first+i)})
		}
		answer, err := ask(&scan.Question{Windows: &window.Query{Probes: []window.Probe{{Witnesses: listed}}}})
		if err != nil || !slices.Equal(answer.Windows.Probes[0].Witnesses, compared[:min(listed, c.count)]) || !slices.Equal(guesses, c.guesses) {
			t.Errorf("%+v: after the guesses %q, it gave %v, %v", c, guesses, answer.Windows.Probes[0].Witnesses, err)
		}
	}
}
