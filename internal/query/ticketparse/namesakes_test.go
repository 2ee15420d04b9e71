package ticketparse

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lane/name"
)

func TestFindGivesEachNameTheFitThatItHasAlone(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	words := strings.Fields("Anna Ann A Annabel Tom Zoë Li Lee Kowalska Kowal K 12 Guest7 Jr 李")
	some := func(most int) (picked []string) {
		for range 1 + dice.IntN(most) {
			picked = append(picked, words[dice.IntN(len(words))])
		}
		return picked
	}
	var index name.Index
	var names []string
	for i := range 300 {
		names = append(names, strings.Join(some([]int{2, 3, 3, 20}[i%4]), " "))
		index.Add(names[i])
	}
	for range 200 {
		var m Mention
		for i, typed := range some(4) {
			m = append(m, Word{Typed: typed, Parts: name.Parts(typed), Filler: dice.IntN(8) == 0, Attached: i > 0 && dice.IntN(4) > 0})
		}
		got := make([]Fit, len(names))
		for _, namesakes := range m.Find(&index) {
			for _, entry := range namesakes.Entries {
				if got[entry].Words != 0 {
					t.Fatalf("%+v finds %q twice", m, names[entry])
				}
				got[entry] = namesakes.Fit
			}
		}
		_, leads := m.Terms()
		for i, called := range names {
			var want Fit
			// An initial alone finds nobody.
			if slices.ContainsFunc(name.Parts(called), func(part string) bool { return slices.Contains(leads, part) }) {
				want = m.FitOf("", called)
			}
			if got[i] != want {
				t.Fatalf("%+v fits %q as %+v, want %+v", m, called, got[i], want)
			}
		}
	}
}
