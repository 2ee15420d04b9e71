package query_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/world"
)

var (
	pageKinds = flag.String("page-kinds", "shared,shared-masked,relay-blackout,relay-dies,stuck-producer,relay-overload,late-witnesses,even-encoder,slide-show", "the kinds whose verdicts are held against the other pages")
	pageSeeds = flag.Uint64("page-seeds", 1, "how many seeds of each")
)

// ticketsInRoom bounds the people of one room who are asked about.
const ticketsInRoom = 40

// pages is what the console can show of a scenario.
type pages struct {
	*testing.T
	*query.Service
	incidents []incident.Incident
}

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pagesOf(t *testing.T, sc *scenario.Scenario) pages {
	rooms := recordingOf(sc)
	return pages{t, rooms.Service(), orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt}))}
}

func TestVerdictsAgreeWithEpisodesIncidentsAndRelayPages(t *testing.T) {
	kinds := orPanic(scenario.Select(strings.Split(*pageKinds, ",")...))
	if testing.Short() {
		kinds = orPanic(scenario.Select("shared-loss", "relay-dies"))
	}
	for _, kind := range kinds {
		for seed := range *pageSeeds {
			t.Run(fmt.Sprint(kind.Name, "-", seed+1), func(t *testing.T) {
				t.Parallel()
				sc := kind.Build(seed+1, scenario.Options{})
				p := pagesOf(t, sc)
				for _, room := range sc.Rooms() {
					p.checkRoom(room, !hasTwoFaultsAtOnce(room))
				}
				for _, i := range p.incidents {
					if i.Side == verdict.Relay {
						p.checkRelaysIncident(&i, longestLull(sc, &i))
					}
				}
			})
		}
	}
}

// One of a room's three viewers has long trouble of their own, and all three share a relay's brief fault within it.
func TestABriefSharedFaultIsListedThoughOneViewersOwnSurroundsIt(t *testing.T) {
	for _, c := range []struct {
		kind string
		seed uint64
		room int
	}{{"shared-mixed", 3, 81}, {"shared-mixed", 4, 30}, {"shared-loss", 7, 3}} {
		sc := orPanic(scenario.Select(c.kind))[0].Build(c.seed, scenario.Options{})
		pagesOf(t, sc).checkRoom(sc.Rooms()[c.room], true)
	}
}

// hasTwoFaultsAtOnce reports whether a sender's own fault overlaps one of a relay. Either may then be a viewer's worst.
func hasTwoFaultsAtOnce(room *scenario.Scenario) bool {
	return slices.ContainsFunc(room.Room.Stage, func(sender *world.Person) bool {
		return slices.ContainsFunc(sender.Faults, func(own *world.Fault) bool {
			return slices.ContainsFunc(room.Room.Faults, func(relay *world.Fault) bool { return relay.Overlaps(own.Span) })
		})
	})
}

// checkRoom holds everybody's verdict against the other pages. Unless exact, those may blame another fault of the same time.
func (p pages) checkRoom(room *scenario.Scenario, exact bool) {
	id, open := room.Room.ID, clock.Span{From: room.Open.From, To: room.Open.To}
	episodes := orPanic(p.Episodes(p.Context(), id, open)).Episodes
	incidents := slices.DeleteFunc(slices.Clone(p.incidents), func(i incident.Incident) bool { return i.Room != "" && i.Room != id })
	for _, who := range room.People[:min(len(room.People), ticketsInRoom)] {
		v := orPanic(p.Verdict(p.Context(), id, who.Participant, open, query.Options{AllWitnesses: true}))
		fail := func(format string, args ...any) {
			p.Errorf("%s in %s: %q, but %s", who.Participant, id, v.Sentence, fmt.Sprintf(format, args...))
		}
		marked := slices.DeleteFunc(slices.Clone(v.Witnesses), func(w verdict.Witness) bool { return !w.Affected || w.OtherRoom })
		if len(marked) != v.Affected {
			fail("%d witnesses are marked as affected, and not %d", len(marked), v.Affected)
		}
		if v.Side != verdict.Sender && v.Side != verdict.Relay || v.Affected < incident.LeastHit {
			continue
		}
		span := clock.Span{From: v.Start, To: v.End}
		then := slices.DeleteFunc(slices.Clone(episodes), func(e verdict.Shared) bool { return !span.Overlaps(clock.Span{From: e.Start, To: e.End}) })
		// Either end of a link between two relays may be blamed, and the sentence names both. So does that of an episode in doubt.
		agrees := func(e verdict.Shared) bool {
			if e.Side == verdict.Inconclusive {
				return v.Side == verdict.Relay && strings.Contains(e.Sentence, v.Culprit)
			}
			return e.Side == v.Side && (e.Culprit == v.Culprit || v.Rule == "relay-link" && strings.Contains(v.Sentence, e.Culprit))
		}
		if len(then) == 0 || exact && !slices.ContainsFunc(then, agrees) {
			fail("the room's episodes then are %+v", then)
		}
		for _, e := range then {
			cleared := func(r verdict.RelayView) bool { return r.Relay == e.Culprit && r.State == verdict.Cleared }
			if exact && !agrees(e) && 2*(e.End-e.Start) > span.Length() && v.Side == verdict.Sender && slices.ContainsFunc(v.Picture.Relays, cleared) {
				fail("it clears the relay that the room's episode blames: %s", e.Sentence)
			}
		}
		hasIncident := incident.Behind(v, incidents) != ""
		if v.Side == verdict.Relay {
			p.checkRelaysPage(v, hasIncident, fail)
		} else if exact && !hasIncident {
			fail("there is no incident")
		}
	}
}

func (p pages) checkRelaysPage(v *verdict.Verdict, hasIncident bool, fail func(string, ...any)) {
	page := orPanic(p.Relay(p.Context(), v.Culprit, clock.Span{From: v.Start, To: v.End}))
	if failed := len(slices.DeleteFunc(page.Failed, func(failed bool) bool { return !failed })); failed > 1 && !hasIncident {
		fail("the relay's page has it failed for %d s, and there is no incident", failed)
	}
	// A link's fault, or one track's, may spare most of what a room's viewers get.
	if hasIncident && slices.Max(page.RoomsHit) == 0 || slices.Max(page.SessionsHit) == 0 && v.Rule != "relay-link" && v.Rule != "relay-one-stream" {
		fail("nobody is hit on the relay's page: %+v", page)
	}
}

// longestLull is for how many seconds on end the simulated fault behind a relay's incident may spare its rooms. It is 0 for a steady one.
func longestLull(sc *scenario.Scenario, i *incident.Incident) (seconds int) {
	for _, room := range sc.Rooms() {
		for _, f := range room.Room.Faults {
			if f.Effect == world.Hold && f.Relay == i.Culprit && f.Overlaps(world.Span{From: i.Start, To: i.End}) {
				seconds = max(seconds, int((f.Burst-f.Permille+999)/1000))
			}
		}
	}
	return seconds
}

// checkRelaysIncident wants a steady fault on the relay's page in its middle second, and one with lulls in each of its cycles.
func (p pages) checkRelaysIncident(i *incident.Incident, lull int) {
	page := orPanic(p.Relay(p.Context(), i.Culprit, i.Span()))
	shows := func(second int) bool { return 2*page.RoomsHit[second] >= i.Rooms && page.SessionsHit[second] > 0 }
	shown := shows(len(page.RoomsHit) / 2)
	if lull > 0 {
		shown = shows(0) && shows(len(page.RoomsHit)-1)
		for second, last := 0, 0; second < len(page.RoomsHit); second++ {
			if shows(second) {
				last = second
			}
			shown = shown && second-last <= lull
		}
	}
	if page.RoomsHit[0] == 0 || !shown {
		p.Errorf("the incident is %q, and its relay's page is %+v", i.Sentence, page)
	}
	if i.Rooms > 1 {
		return
	}
	counts := fmt.Sprintf(" %d of %d viewers ", i.Affected, i.Compared)
	episodes := orPanic(p.Episodes(p.Context(), page.Rows[0].Room, i.Span().Widen(incident.SliceMs, incident.SliceMs))).Episodes
	if !slices.ContainsFunc(episodes, func(e verdict.Shared) bool { return e.Culprit == i.Culprit && strings.Contains(e.Sentence, counts) }) {
		p.Errorf("the incident is %q, and its room's episodes are %+v", i.Sentence, episodes)
	}
}
