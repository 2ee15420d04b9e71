package grade

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

var (
	invariantSeed  = flag.Uint64("invariant-seed", 1, "the first seed of the rooms that the invariants are held against")
	invariantSeeds = flag.Uint64("invariant-seeds", 2, "how many rooms of each kind")
)

// trial is all that was said of one scenario, with all its reports in.
type trial struct {
	*scenario.Scenario
	seed      uint64
	answers   []answer
	incidents []incident.Incident
}

type answer struct {
	*hearing
	truth truth.Truth
}

func (a *answer) String() string {
	return fmt.Sprintf("room %s, %s, from %d to %d: [%s] %s", a.room.Room.ID, a.person, a.span.From, a.span.To, a.Branch, a.Sentence)
}

// An invariant relates a verdict to the incidents, the other verdicts or the witnesses' reports.
// It returns what is wrong, and how many times it applied, so that it cannot pass by never applying.
var invariants = map[string]func(*trial) (flaws []string, applied int){
	"no party is cleared during its own incident":      noneIsClearedInItsIncident,
	"a span of one fault never gets another's culprit": noSpanGetsAnotherFault,
	"lost counts only people whose reports show it":    onlyTheHitAreCounted,
	"tickets on one fault never name two culprits":     oneFaultHasOneCulprit,
}

func TestInvariantsHoldInEveryKindOfRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a few thousand tickets")
	}
	trials := make([]*trial, len(scenario.AllKinds)*int(*invariantSeeds)) //nolint:gosec // a small flag
	t.Run("judge", func(t *testing.T) {
		for k, kind := range scenario.AllKinds {
			t.Run(kind.Name, func(t *testing.T) {
				t.Parallel()
				for n := range int(*invariantSeeds) { //nolint:gosec // a small flag
					trials[n*len(scenario.AllKinds)+k] = holdTrial(t, kind, *invariantSeed+uint64(n)) //nolint:gosec // not negative
				}
			})
		}
	})
	trials = slices.DeleteFunc(trials, func(held *trial) bool { return held == nil })
	for name, check := range invariants {
		t.Run(name, func(t *testing.T) {
			var flaws []string
			applied := 0
			for _, held := range trials {
				found, n := check(held)
				for _, flaw := range found {
					flaws = append(flaws, fmt.Sprintf("--kinds %s --seed %d --rooms %d: %s", held.Kind, held.seed, scenario.MinRooms, flaw))
				}
				applied += n
			}
			if applied < 100 {
				t.Errorf("it applied only %d times", applied)
			}
			t.Logf("it applied %d times", applied)
			if len(flaws) > 0 {
				t.Errorf("%d flaws:\n%s", len(flaws), strings.Join(flaws, "\n"))
			}
		})
	}
}

func holdTrial(t *testing.T, kind scenario.Kind, seed uint64) *trial {
	t.Helper()
	held := &trial{Scenario: kind.Build(seed, scenario.Options{Rooms: scenario.MinRooms}), seed: seed}
	r := newReplay(held.Scenario, offline.Options{})
	err := r.until(math.MaxInt64)
	if err == nil {
		held.incidents, err = r.incidents(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	service := r.LinkingService()
	for _, room := range held.Rooms() {
		for _, c := range room.Cases {
			h := &hearing{room: room, person: c.Ticket.Participant, span: world.Span{From: c.Ticket.From, To: c.Ticket.To}, now: math.MaxInt64}
			h.Verdict, err = service.Verdict(t.Context(), room.Room.ID, h.person, clock.Span{From: h.span.From, To: h.span.To}, query.Options{AllWitnesses: true})
			if err != nil {
				t.Fatal(err)
			}
			held.answers = append(held.answers, answer{h, c.Truth})
		}
	}
	return held
}

func rulesOut(v *verdict.Verdict, side verdict.Side) bool {
	return slices.ContainsFunc(v.RuledOut, func(r verdict.RuledOut) bool { return r.Side == side })
}

// clears reports whether the verdict's picture shows this relay or sender as cleared.
func clears(v *verdict.Verdict, party verdict.Blame) bool {
	switch {
	case v.Picture == nil:
		return false
	case party.Side == verdict.Relay:
		return slices.ContainsFunc(v.Picture.Relays, func(r verdict.RelayView) bool { return r.Relay == party.Culprit && r.State == verdict.Cleared })
	}
	return party.Side == verdict.Sender && v.Picture.Sender.Participant == party.Culprit && v.Picture.Sender.State == verdict.Cleared
}

func isChronic(i *incident.Incident) bool { return strings.Contains(i.Sentence, "again and again") }

func noneIsClearedInItsIncident(held *trial) (flaws []string, applied int) {
	// The ends of an episode and of an incident are each known to about a second. A party may fairly be cleared
	// of an episode that mostly lies outside its incident, such as a minute of one viewer's bad line around a relay's blip.
	const surelyDuringMs = 2000
	for _, a := range held.answers {
		for _, i := range held.incidents {
			during := min(a.End, i.Span().To) - max(a.Start, i.Start)
			if a.Picture == nil || during <= max(surelyDuringMs, (a.End-a.Start)/2) || i.Side == verdict.Sender && i.Room != a.room.Room.ID {
				continue
			}
			applied++
			// A side is ruled out for the stream that was judged, so that speaks only of its sender and of the asker's relay.
			onTheWay := i.Culprit == a.Picture.Sender.Participant || i.Culprit == a.room.SessionsOf(a.person)[0].RelayAt(a.Start)
			// A relay that fails its own viewers one at a time costs nobody on another relay anything.
			elsewhere := !onTheWay && isChronic(&i)
			if clears(a.Verdict, i.Blame) && !elsewhere || onTheWay && rulesOut(a.Verdict, i.Side) {
				flaws = append(flaws, fmt.Sprintf("during %q: %v", i.Sentence, &a))
			}
		}
	}
	return flaws, applied
}

func noSpanGetsAnotherFault(held *trial) (flaws []string, applied int) {
	faults := sharedFaultsOf(held.Scenario)
	for _, a := range held.answers {
		if !a.truth.Decidable || a.truth.Side == truth.None || len(faults) < 2 {
			continue
		}
		applied++
		guilty := truth.Truth{Also: truth.Guilty(a.room.Room, a.room.SessionsOf(a.person), a.span)}
		atFaultElsewhere := slices.ContainsFunc(faults, func(f truth.Shared) bool { return right(&truth.Truth{Also: f.Blames}, a.Verdict) })
		if atFaultElsewhere && !right(&guilty, a.Verdict) && !right(&a.truth, a.Verdict) {
			flaws = append(flaws, fmt.Sprintf("truly %v: %v", a.truth.Blame, &a))
		}
	}
	return flaws, applied
}

func onlyTheHitAreCounted(held *trial) (flaws []string, applied int) {
	// Each witness's reports are written anew, so a few of each verdict's stand for the rest.
	const checked = 6
	for _, a := range held.answers {
		hit := slices.DeleteFunc(slices.Clone(a.Witnesses), func(w verdict.Witness) bool { return !w.Affected || w.OtherRoom || w.NotCompared })
		for n := 0; n < len(hit); n += 1 + len(hit)/checked {
			applied++
			at := slices.IndexFunc(a.room.People, func(p *world.Person) bool { return p.ID == hit[n].Session })
			if a.plainlyWell(a.room.People[at]) {
				flaws = append(flaws, fmt.Sprintf("%s was well: %v", hit[n].Participant, &a))
				break
			}
		}
	}
	return flaws, applied
}

// plainlyWell reports whether p's reports cover the episode, and show every track playing all through it.
func (h *hearing) plainlyWell(p *world.Person) bool {
	// A clock with no exchanges is off by up to 3 s, and a freeze is booked once it is over.
	episode, fps := world.Span{From: h.Start, To: h.End}.Widen(3000, 4000), map[string]int64{}
	for _, sender := range h.room.Room.Stage {
		for _, track := range sender.Tracks {
			if sender != p {
				fps[track.ID] = track.FPS
			}
		}
	}
	var wellMs int64
	for r, d := range h.room.Reports(p) {
		if d.End-r.Dur.Int() >= episode.To {
			break
		}
		troubled := slices.ContainsFunc(r.Received, func(t report.Received) bool {
			slow := t.Kind != report.Audio && 10*t.FramesDecoded.Int()*1000 < 8*fps[t.Track]*r.Dur.Int()
			return slow || t.Freezes.Int() > 0 || t.Lost.Int() > 2 || t.ConcealedMs.Int()+t.SilentConcealedMs.Int() > 100
		})
		if !troubled && len(r.Received) == len(fps) {
			wellMs += episode.Intersect(world.Span{From: d.End - r.Dur.Int(), To: d.End}).Length()
		}
	}
	return len(fps) > 0 && wellMs == episode.Intersect(p.Stay()).Length()
}

func oneFaultHasOneCulprit(held *trial) (flaws []string, applied int) {
	// All right answers count as one culprit: a link has two ends, and each of a cohort is told of their own link or device.
	named := map[string]map[string]*answer{}
	for _, a := range held.answers {
		fault, culprit := a.truth.Cohort, a.Culprit
		if fault == "" && a.truth.Start != 0 && a.truth.Side != string(verdict.Viewer) {
			fault = fmt.Sprint(a.truth.Blame, clock.Span{From: a.truth.Start, To: a.truth.End})
		}
		if fault == "" || culprit == "" || !a.truth.Decidable {
			continue
		}
		if right(&a.truth, a.Verdict) {
			culprit = "the true one"
		}
		if named[fault] == nil {
			named[fault] = map[string]*answer{}
		}
		named[fault][culprit] = &a
		applied++
	}
	for _, fault := range slices.Sorted(maps.Keys(named)) {
		if culprits := named[fault]; len(culprits) > 1 {
			flaws = append(flaws, fmt.Sprintf("%s: %v", fault, culprits))
		}
	}
	return flaws, applied
}
