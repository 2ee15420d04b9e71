package grade

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
)

// Each room has marks that the first culprit in the rules' tables does not account for. The name is that of the row which sees so.
func TestABlameThatLeavesMarksUnexplainedIsTakenBack(t *testing.T) {
	if testing.Short() {
		t.Skip("plays some thirty fleets")
	}
	for _, c := range []struct {
		name, kind string
		seed       uint64
		room       int
	}{
		{"alone-beside-the-spared", "shared-mixed", 300031, 21},
		{"audience-in-relays-failure", "shared-mixed", 300218, 85},
		{"audience-of-one", "shared-mixed", 300154, 8},
		{"began-apart", "shared-mixed", 300078, 71},
		{"earlier-relay-is-worse", "shared-pauses", 100065, 25},
		{"failure-too-brief", "shared-loss", 200000, 83},
		{"failure-went-on", "shared-overload", 100024, 21},
		{"few-on-healthy-relay", "shared-loss", 100007, 79},
		{"few-rooms-or-own-way", "shared-homes", 100069, 1},
		{"half-of-senders-relay", "shared-mixed", 100001, 62},
		{"half-of-viewers-relay", "shared-partial", 100087, 45},
		{"lone-and-unlike", "shared-partial", 100199, 29},
		{"lone-on-healthy-relay", "shared-homes", 300097, 1},
		{"lossier-than-the-failure", "shared-pauses", 100011, 48},
		{"more-lost-further-on", "shared-overload", 100038, 18},
		{"one-of-the-audience", "shared-partial", 200008, 72},
		{"outage-beside-the-loss", "shared-host-lost", 200057, 37},
		{"outage-beyond-the-loss", "shared-stop", 100004, 90},
		{"outage-is-not-the-relays", "shared-pauses", 100003, 6},
		{"outage-outlasts-failure", "shared-stop", 200015, 9},
		{"outlasts-senders-loss", "shared-partial", 100005, 4},
		{"picture-never-made", "shared-loss", 300282, 45},
		{"queue-ended-early", "shared-mixed", 300039, 21},
		{"queue-is-the-viewers", "shared-homes", 200073, 2},
		{"queue-without-a-cap", "shared-pauses", 100024, 6},
		{"relays-outage-is-not-this", "shared-stop", 100002, 16},
		{"sender-lost-between-pauses", "shared-pauses", 300035, 56},
		{"sender-lost-for-longer", "shared-pauses", 100154, 0},
		{"senders-lost-in-this-room-only", "shared-partial", 100021, 27},
		{"slowed-by-silence", "shared-pauses", 100135, 46},
		{"three-rooms-by-chance", "shared-loss", 200088, 13},
		{"two-at-once", "shared-mixed", 200080, 39},
		{"lone-queue-on-partial-failure", "shared-mixed", 320069, 88},
		{"queue-is-the-senders", "shared-partial", 320048, 10},
		{"one-of-the-audience-beside-the-spared", "shared-partial", 320128, 0},
		{"viewers-queue-beside-the-loss", "shared-own-faults", 200083, 4},
		{"ways-failed-apart", "shared-link", 100064, 6},
		{"witnesses-touched", "shared-blip", 100036, 41},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			fleet := kindsOf(t, c.kind)[0].Build(c.seed, scenario.Options{})
			cases := fleet.Rooms()[c.room].Cases
			err := newReplay(fleet, offline.Options{}).each(t.Context(), cases, func(c truth.Case, v *verdict.Verdict) {
				if v.Side != verdict.Inconclusive && !right(&c.Truth, v) {
					t.Error(&Miss{Flaw: WrongBlame, Case: c, Verdict: v})
				}
			})
			if err != nil || len(cases) == 0 {
				t.Errorf("%d tickets: %v", len(cases), err)
			}
		})
	}
}
