package window

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// inventor is a session that names so many tracks in each report for 70 s, with new ids in every so many.
func inventor(tracks, keptFor int) (entries []entry) {
	for second := range 70 {
		r := report.Report{Dur: report.N(1000), Relay: "a", Received: []report.Received{received(hostCam, 300)}}
		for i := range tracks - 1 {
			id := fmt.Sprint(second/keptFor, "-", i)
			r.Received = append(r.Received, received(Stream{From: id, Track: id, Kind: report.Video}, i%2*300))
		}
		entries = append(entries, entry{"inventor", clock.Placement{End: epoch + int64(second)*1000, Err: 20}, r})
	}
	return entries
}

func TestASessionWithTooManyTracksIsNoWitness(t *testing.T) {
	for seed := range uint64(2) {
		dice := rand.New(rand.NewPCG(seed, 0))
		others, q := randomEntries(dice), &Query{Probes: []Probe{probeOf(clock.Span{From: epoch + 30_000, To: epoch + 35_000})}}
		ask := func(more []entry, sets int) *Answer {
			var l testLane
			for _, e := range append(more, others...) {
				l.add(t, dice.IntN(sets), &e)
			}
			if sets > 1 {
				l.sets[0] = sealed(t, l.sets[0])
			}
			return Ask(q, &l.roster, l.sets)
		}
		if diff := cmp.Diff(ask(nil, 1), ask(inventor(256, 1), 3), equalAnswers); diff != "" {
			t.Errorf("seed %d: an inventor changed the answer: %s", seed, diff)
		}
		// The same tracks count once, in however many sets they are.
		steady := ask(inventor(256, 100), 1)
		if diff := cmp.Diff(steady, ask(inventor(256, 100), 8), equalAnswers); diff != "" || steady.Probes[0].Sum == ask(nil, 1).Probes[0].Sum {
			t.Errorf("seed %d: a session within the limit was left out: %s", seed, diff)
		}
	}
}
