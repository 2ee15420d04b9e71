package grade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// Each room was misjudged or left undecided by the rules' version 6. Where its truth accepts inconclusive, the culprit must be named all the same.
func TestSendersWhoseOwnCountsMislead(t *testing.T) {
	for _, c := range []struct {
		kind string
		seed uint64
	}{
		{"hasty-lossy-relay", 5800048},
		{"hasty-uplink", 5800006},
		{"hasty-uplink", 5800015},
		{"hasty-uplink", 5800019},
		{"hasty-uplink", 5800023},
		{"mirrored-loss", 5800003},
		{"mirrored-loss", 5800000},
		{"mirrored-loss", 5800004},
		{"mirrored-loss", 5800007},
		{"relay-stops-reading", 5800001},
		{"relay-stops-reading", 5800004},
		{"relay-stops-reading", 5800008},
		{"relay-stops-reading", 5800010},
		{"slow-counts", 5800046},
		{"slow-counts", 5800051},
		{"uplink-then-reload", 5800053},
		{"uplink-then-reload", 5800026},
		{"uplink-then-reload", 5800001},
		{"uplink-then-reload", 5800006},
	} {
		t.Run(fmt.Sprint(c.kind, "-", c.seed), func(t *testing.T) {
			t.Parallel()
			room := kindsOf(t, c.kind)[0].Build(c.seed, scenario.Options{})
			err := newReplay(room, offline.Options{}).each(t.Context(), room.Cases, func(asked truth.Case, v *verdict.Verdict) {
				if v.Side == verdict.Inconclusive || !right(&asked.Truth, v) {
					t.Errorf("%s: the truth is %v, and the verdict [%s] %s", asked.Ticket.Participant, asked.Truth.Blame, v.Branch, v.Sentence)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// In each, a sender's count or answers seem to say more than they do.
func TestSendersCountsAreNotOverread(t *testing.T) {
	holdWithout(t, "responses", "slow-counts", 8590039)
	holdWithout(t, "responses", "uplink-then-reload", 8580014)
	holdWithout(t, "responses", "joins-as-relay-recovers", 8580040)
	holdWithout(t, "packets", "relay-loses-both-ways", 8590002)
	holdWithout(t, "clock", "both-ways", 8590002)
}

// The relay ignores a sender for 9 s and then books the gap, and nobody counts its responses.
func TestARelayThatBrieflyIgnoresASenderIsNotTakenForTheirUplink(t *testing.T) {
	holdWithout(t, "responses", "relay-stops-reading", 8580013)
}

// The hosts reported every second.
func TestAWholeAccountIsNotCalledMissing(t *testing.T) {
	for _, name := range []string{"model-video-not-decrypted", "model-speech-dropped-for-good", "model-relay-stops-reading-call"} {
		for _, v := range judgeCase(t, "testdata/cases/"+name) {
			if v.Rule == "sender-unheard" {
				t.Errorf("%s: %s", name, v.Sentence)
			}
		}
	}
}

func TestAHostWhoseUplinkFailsInsideTheirRelaysFaultIsNotToldThatItWasTheRelay(t *testing.T) {
	const dir = "testdata/cases/sim-uplink-inside-relay-fault"
	own := offline.Ticket{Room: "54807610119", Participant: "u-1", From: new(int64(1799548360000)), To: new(int64(1799548380000))}
	verdicts, err := diagnose(t.Context(), filepath.Join(dir, scenario.RecordingFile), []offline.Ticket{own}, offline.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if v := verdicts[0]; v.Side != verdict.Sender && v.Side != verdict.Inconclusive {
		t.Errorf("[%s] %s", v.Branch, v.Sentence)
	}
}

// A speaker's uplink fails for a part of a relay's fault. The relay's viewers ask as that ends, while reports are still coming.
func TestASpeakersFaultLeavesAKeynotesFailedRelayDecided(t *testing.T) {
	const start = scenario.DefaultStart
	for _, seed := range []uint64{5800008, 5800029} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, err := mix.New(mix.Config{Seed: seed, Start: start, Length: 3 * time.Minute, Seats: 1300, Keynote: 1200, Storm: world.Span{From: start + 40_000, To: start + 130_000}})
			if err != nil {
				t.Fatal(err)
			}
			room := m.Stream(0, 0).Room
			failure := relayFaultOverAnUplinks(t, room)
			r := replayOf(m)
			if err := r.untilInParallel(failure.To + 4000); err != nil {
				t.Fatal(err)
			}
			asked := 0
			for p := range room.Present(failure.From) {
				if plainViewer := len(p.Tracks)+len(p.Faults) == 0 && p.Leaves > failure.Wake().To; p.Relay != failure.Relay || !plainViewer || asked == 5 {
					continue
				}
				asked++
				v, err := r.judge(t.Context(), truth.Ticket{Room: room.ID, Participant: p.Participant, From: failure.From - 8000, To: failure.To})
				if err != nil {
					t.Fatal(err)
				}
				if v.Culprit != failure.Relay {
					t.Errorf("%s: [%s] %s", p.Participant, v.Branch, v.Sentence)
				}
			}
			if asked == 0 {
				t.Error("nobody asked")
			}
		})
	}
}

// relayFaultOverAnUplinks returns the room's longest fault of a relay that overlaps one of a sender's.
func relayFaultOverAnUplinks(t *testing.T, room *world.Room) (longest *world.Fault) {
	t.Helper()
	for _, f := range room.Faults {
		overlaps := slices.ContainsFunc(room.Stage, func(p *world.Person) bool {
			return slices.ContainsFunc(p.Faults, func(own *world.Fault) bool { return own.Overlaps(f.Span) })
		})
		if overlaps && (longest == nil || f.Length() > longest.Length()) {
			longest = f
		}
	}
	if longest == nil {
		t.Fatal("no relay fails while a sender's uplink does")
	}
	return longest
}
