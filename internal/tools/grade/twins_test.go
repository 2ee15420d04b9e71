package grade

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

// twinRoom is a host and its viewers, all on the relay "a" until they are moved.
type twinRoom struct {
	*scenario.Scenario
	host    *world.Person
	viewers []*world.Person
}

func newTwinRoom(t *testing.T) *twinRoom {
	t.Helper()
	s := kindsOf(t, "clean")[0].Build(1, scenario.Options{Size: scenario.MinSize, OldClients: true})
	r := &twinRoom{Scenario: s, host: s.Room.Stage[0]}
	for _, p := range s.People {
		p.Relay, p.Faults, p.Spells, p.Lacks = "a", nil, nil, 0
		if p != r.host {
			p.Tracks, r.viewers = nil, append(r.viewers, p)
		}
	}
	s.Room.Stage, s.Room.Software.Replays = s.Room.Stage[:1], false
	// A track that any fault reaches is played tick by tick, which rounds otherwise. This one reaches all, and drops nothing.
	s.Room.Inject(&world.Fault{Site: world.Uplink, Span: world.Span{From: s.Open.From, To: s.Open.To}, Who: []*world.Person{r.host}, MediaOnly: true})
	return r
}

func (r *twinRoom) span() world.Span { return world.Span{From: r.Event, To: r.Event + 10_000} }

func (r *twinRoom) fault(site world.Site, effect world.Effect, relay string, who ...*world.Person) *world.Fault {
	f := &world.Fault{Site: site, Effect: effect, Span: r.span(), Key: 1, Permille: 400, Relay: relay, Who: who, MediaOnly: true}
	if effect == world.Cap {
		f.Permille, f.Queue = 200, 500
	}
	return f
}

func (r *twinRoom) strike(site world.Site, effect world.Effect, relay string, who ...*world.Person) {
	r.Room.Inject(r.fault(site, effect, relay, who...))
}

func move(relay string, people ...*world.Person) {
	for _, p := range people {
		p.Relay = relay
	}
}

// strikePart is a relay's loss that reaches only some of its clients.
func (r *twinRoom) strikePart(relay string, reached []*world.Person) {
	f := r.fault(world.RelayOut, world.Loss, relay)
	f.Viewers = reached
	r.Room.Inject(f)
}

func reportsOf(s *scenario.Scenario) (all []report.Report) {
	for _, room := range s.Rooms() {
		for _, p := range room.People {
			for stream := room.Room.Stream(p); ; {
				var next report.Report
				if _, more := stream.Next(&next); !more {
					break
				}
				all = append(all, next)
			}
		}
	}
	return all
}

func (r *twinRoom) firstViewersVerdict(t *testing.T) *verdict.Verdict {
	t.Helper()
	replay := newReplay(r.Scenario, offline.Options{})
	if err := replay.until(math.MaxInt64); err != nil {
		t.Fatal(err)
	}
	h := &hearing{room: r.Scenario, replay: replay}
	return h.ask(t, r.viewers[0].Participant, r.span().Widen(5000, 20_000))
}

// strikeInTurn fails each of some people for 3 s in every 30, at moments of their own: through their relay, or else on their own lines.
func (r *twinRoom) strikeInTurn(byRelay bool, people []*world.Person) {
	for n, p := range people {
		for from := r.Open.From + 5000 + int64(n*7%30)*1000; from < r.Open.To-5000; from += 30_000 {
			f := r.fault(world.Downlink, world.Loss, "", p)
			if f.Span = (world.Span{From: from, To: from + 3000}); byRelay {
				f.Site, f.Relay, f.Client, f.Who = world.RelayOut, p.Relay, p, nil
			}
			r.Room.Inject(f)
		}
	}
}

// shutOut keeps the first viewer from ever connecting: by a fault of their relay, or else by their firewall.
func (r *twinRoom) shutOut(byRelay bool) {
	p := r.viewers[0]
	f := r.fault(world.Downlink, world.Blackout, "", p)
	if f.Span, p.Current = p.Stay(), true; byRelay {
		f.Site, f.Relay, f.Client, f.Who = world.RelayOut, p.Relay, p, nil
	}
	p.Faults = []*world.Fault{f}
}

// Each line of the limits in docs/reference/rules.md is a rare fault with the very reports of a common one. See journal/twin-worlds.md.
func TestRareFaultsHaveTheReportsOfCommonOnes(t *testing.T) {
	t.Parallel()
	type change = func(*twinRoom)
	spread := func(r *twinRoom) { move("b", r.viewers[:10]...); move("c", r.viewers[10:]...) }
	for _, c := range []struct {
		name                 string
		layout, rare, common change
		side                 verdict.Side
	}{
		{"a sender's own relay is overloaded", spread,
			func(r *twinRoom) { r.strike(world.RelayDown, world.Cap, "a") },
			func(r *twinRoom) { r.strike(world.Uplink, world.Cap, "", r.host) }, verdict.Sender},
		{"a sender's relay stops forwarding to the only other", func(r *twinRoom) { move("b", r.viewers...) },
			func(r *twinRoom) { r.strike(world.Producer, world.Blackout, "a", r.host) },
			func(r *twinRoom) { r.strike(world.Feed, world.Blackout, "b", r.host) }, verdict.Relay},
		{"an office is all on a relay", func(r *twinRoom) { move("b", r.viewers[:10]...) },
			func(r *twinRoom) { r.strike(world.Downlink, world.Loss, "", r.viewers[:10]...) },
			func(r *twinRoom) { r.strike(world.RelayOut, world.Loss, "b") }, verdict.Relay},
		{"a relay fails one client", func(*twinRoom) {},
			func(r *twinRoom) { r.strikePart("a", r.viewers[:1]) },
			func(r *twinRoom) { r.strike(world.Downlink, world.Loss, "", r.viewers[:1]...) }, verdict.Viewer},
		{"a relay lets its only newcomer not connect", func(r *twinRoom) { r.viewers[0].JoinedAt = r.Event },
			func(r *twinRoom) { r.shutOut(true) }, func(r *twinRoom) { r.shutOut(false) }, verdict.Viewer},
		{"all on one relay have bad lines, and nobody elsewhere", func(r *twinRoom) { move("b", r.viewers[:15]...) },
			func(r *twinRoom) { r.strikeInTurn(false, r.viewers[:15]) },
			func(r *twinRoom) { r.strikeInTurn(true, r.viewers[:15]) }, verdict.Relay},
		{"a relay fails a few clients", func(*twinRoom) {},
			func(r *twinRoom) { r.strikePart("a", r.viewers[:4]) },
			func(r *twinRoom) { r.strike(world.Downlink, world.Loss, "", r.viewers[:4]...) }, verdict.Viewer},
		{"a viewer's link fails just as the rest of their relay does", func(r *twinRoom) { move("b", r.viewers[:10]...) },
			func(r *twinRoom) {
				r.strikePart("b", r.viewers[1:10])
				r.strike(world.Downlink, world.Loss, "", r.viewers[0])
			},
			func(r *twinRoom) { r.strike(world.RelayOut, world.Loss, "b") }, verdict.Relay},
		{"an uplink fails just as its relay fails its clients", func(r *twinRoom) { move("b", r.viewers[:10]...); r.host.Tracks = r.host.Tracks[:1] },
			func(r *twinRoom) {
				r.strike(world.Uplink, world.Blackout, "", r.host)
				r.strike(world.RelayOut, world.Blackout, "a")
			},
			func(r *twinRoom) { r.strike(world.RelayDown, world.Blackout, "a") }, verdict.Relay},
		{"a sender who only speaks hides its loss", func(r *twinRoom) { spread(r); r.host.Tracks, r.host.Lacks = r.host.Tracks[:1], world.UplinkRate },
			func(r *twinRoom) { r.host.Lies = world.HidesLoss; r.strike(world.Uplink, world.Loss, "", r.host) },
			func(r *twinRoom) { r.strike(world.RelayForward, world.Loss, "a") }, verdict.Relay},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			rare, common := newTwinRoom(t), newTwinRoom(t)
			c.layout(rare)
			c.layout(common)
			c.rare(rare)
			c.common(common)
			if !reflect.DeepEqual(reportsOf(rare.Scenario), reportsOf(common.Scenario)) {
				t.Error("the two recordings differ")
			}
			v := common.firstViewersVerdict(t)
			if v.Side != c.side {
				t.Errorf("[%s] %s The common fault must get its answer, %s", v.Branch, v.Sentence, c.side)
			}
			if twin := rare.firstViewersVerdict(t); twin.Digest != v.Digest {
				t.Errorf("the rare fault gets another verdict: %s", twin.Sentence)
			}
		})
	}
}

// twinFleet has so many rooms of a host who only speaks and some viewers, all untagged. Each room is on one relay, and then gets its faults.
func twinFleet(t *testing.T, relays []string, viewers int, strike func(r *twinRoom, number int, relay string)) (first *twinRoom) {
	t.Helper()
	for n, relay := range relays {
		r := newTwinRoom(t)
		r.Room.ID, r.People = fmt.Sprint("room-", n), append(r.viewers[:viewers:viewers], r.host)
		r.host.Tracks, r.host.Stubborn, r.Room.Software.BooksGaps = r.host.Tracks[:1], true, true
		move(relay, r.People...)
		for _, p := range r.People {
			p.Tags = ""
		}
		strike(r, n, relay)
		if n == 0 {
			first = r
		} else {
			first.Others = append(first.Others, r.Scenario)
		}
	}
	return first
}

// verdictOnTwins checks that two fleets leave the same reports, and returns their first viewer's verdict.
func verdictOnTwins(t *testing.T, one, other *twinRoom) *verdict.Verdict {
	t.Helper()
	if !reflect.DeepEqual(reportsOf(one.Scenario), reportsOf(other.Scenario)) {
		t.Error("the two recordings differ")
	}
	return one.firstViewersVerdict(t)
}

// A site whose way in is congested loses what every sender sends to its relays. Only tags could point at a provider, and there are none.
func TestAProviderThatHasEveryRoomsOnlySenderHasTheReportsOfAFailedSite(t *testing.T) {
	t.Parallel()
	besideLoneRooms := slices.Repeat([]string{"r0"}, 8)
	for n := range 24 {
		besideLoneRooms = append(besideLoneRooms, fmt.Sprint("lone-", n))
	}
	for name, c := range map[string]struct {
		relays []string
		failed int
	}{
		"it has all three relays":                        {slices.Repeat([]string{"r0", "r1", "r2"}, 8), 24},
		"it has one, and a third of those with one room": {besideLoneRooms, 16},
	} {
		fleet := func(site world.Site) *twinRoom {
			return twinFleet(t, c.relays, 3, func(r *twinRoom, number int, relay string) {
				if number < c.failed {
					r.strike(site, world.Loss, relay, r.host)
				}
			})
		}
		if v := verdictOnTwins(t, fleet(world.Ingress), fleet(world.Uplink)); v.Culprit != "r0" {
			t.Errorf("%s: [%s] %s The common fault must get its answer, relay r0", name, v.Branch, v.Sentence)
		}
	}
}

// Relays that lose packets for some of their clients in the same seconds leave the reports of a provider that has just those people.
func TestRelaysThatFailSomePeopleHaveTheReportsOfAProvider(t *testing.T) {
	t.Parallel()
	besideFew := append(slices.Repeat([]string{"r0"}, 10), slices.Repeat([]string{"calm"}, 5)...)
	for name, c := range map[string]struct {
		relays       []string
		viewers, hit int
		want         verdict.Side
	}{
		"two relays fail some, as a provider does far more often":       {slices.Repeat([]string{"r0", "r1"}, 8), 6, 2, verdict.Viewer},
		"a provider has most of one relay, and nobody in five meetings": {besideFew, 10, 8, verdict.Relay},
		"a relay fails under half, beside five small rooms":             {besideFew, 5, 2, verdict.Inconclusive},
	} {
		fleet := func(byRelay bool) *twinRoom {
			return twinFleet(t, c.relays, c.viewers, func(r *twinRoom, _ int, relay string) {
				switch {
				case relay == "calm":
				case byRelay:
					r.strikePart(relay, r.viewers[:c.hit])
				default:
					r.strike(world.Downlink, world.Loss, "", r.viewers[:c.hit]...)
				}
			})
		}
		v := verdictOnTwins(t, fleet(true), fleet(false))
		if namesBoth := len(v.Suspects) == 2; v.Side != c.want || v.Side == verdict.Inconclusive && !namesBoth {
			t.Errorf("%s: [%s] %s The side must be %s", name, v.Branch, v.Sentence, c.want)
		}
	}
}
