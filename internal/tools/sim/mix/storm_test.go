package mix

import (
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

var stormTime = world.Span{From: start + 60_000, To: start + 300_000}

func stormRoom(t *testing.T, seed uint64, size int) *Room {
	t.Helper()
	m, err := New(Config{
		Seed: seed, Start: start, KeynoteStart: start - 600_000, Length: 302 * time.Second, Seats: size, Keynote: size, Storm: stormTime, HostFlaps: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	return m.Room(0)
}

func share[T any](all []T, has func(T) bool) float64 {
	count := 0
	for _, one := range all {
		if has(one) {
			count++
		}
	}
	return float64(count) / float64(len(all))
}

func TestAStormsViewersDiffer(t *testing.T) {
	t.Parallel()
	const size = 8000
	for seed := range uint64(3) {
		viewers := slices.Collect(stormRoom(t, seed, size).Present(stormTime.From))
		within(t, "present as the storm begins", float64(len(viewers))/size, 0.99, 1)
		within(t, "with no time exchanges", share(viewers, func(p *world.Person) bool { return p.Clock.Unsynced }), 0.02, 0.04)
		within(t, "lacking counters", share(viewers, func(p *world.Person) bool { return p.Lacks != 0 }), 0.13, 0.37)
		within(t, "with an odd timer", share(viewers, func(p *world.Person) bool { return p.Interval != 0 }), 0.28, 0.72)
		within(t, "with loss or faults of their own", share(viewers, func(p *world.Person) bool { return len(p.Faults) > 0 }), 0.25, 0.55)
		within(t, "there for over five minutes", share(viewers, func(p *world.Person) bool { return p.JoinedAt < stormTime.From-300_000 }), 0.7, 0.95)
	}
}

func TestAFifthOfThoseWhoAreHitReloadAndHalfOfThemSilently(t *testing.T) {
	t.Parallel()
	r := stormRoom(t, 1, 4000)
	fault := r.Stage[0].Faults[0]
	var hit []visit
	for seat := r.stage; seat < r.Size; seat++ {
		hit = append(hit, r.storm.visitAt(seat, fault.From))
	}
	reloaded := slices.DeleteFunc(slices.Clone(hit), func(v visit) bool {
		p := v.at(fault.From)
		return p == v[len(v)-1] || p.Leaves > fault.From+latestReload
	})
	within(t, "reloading", float64(len(reloaded))/float64(len(hit)), 0.13, 0.26)
	within(t, "with no last report", share(reloaded, func(v visit) bool { return v.at(fault.From).Crashes }), 0.42, 0.58)
}

func TestTheHostFlapsAndFailsAgainWithinAMinute(t *testing.T) {
	t.Parallel()
	flapsFirst := 0
	const seeds = 100
	for seed := range uint64(seeds) {
		r := stormRoom(t, seed, SmallestStorm)
		hosts := slices.DeleteFunc(slices.Clone(r.storm.incidents), func(i incident) bool { return !i.faults[0].HitsUplink(r.Stage[0]) })
		if len(hosts) != 2 {
			t.Fatalf("seed %d: the host has %d incidents", seed, len(hosts))
		}
		first, second := hosts[0].faults, hosts[1].faults
		within(t, "seconds between their starts", float64(second[0].From-first[0].From)/1000, 30, 60)
		within(t, "seconds of health between them", float64(second[0].From-first[len(first)-1].To)/1000, 10, 45)
		flaps := second
		if len(first) > 1 {
			flaps, flapsFirst = first, flapsFirst+1
		}
		within(t, "seconds of flapping", float64(flaps[len(flaps)-1].To-flaps[0].From)/1000, 15, 40)
	}
	within(t, "storms in which the flaps come first", float64(flapsFirst)/seeds, 0.3, 0.7)
}

func TestAStormsSeatHoldsOneSessionAtATime(t *testing.T) {
	t.Parallel()
	r, ids := stormRoom(t, 2, 500), map[string]bool{}
	for seat := range r.Size {
		var left int64
		for nth := 0; r.Person(seat, nth) != nil; nth++ {
			p := r.Person(seat, nth)
			if ids[p.ID] || p.JoinedAt < left || p.Leaves <= p.JoinedAt || r.At(seat, p.JoinedAt).ID != p.ID {
				t.Fatalf("seat %d: %+v stays until %d, after one that left at %d", seat, p.Session, p.Leaves, left)
			}
			ids[p.ID], left = true, p.Leaves
		}
	}
}

func TestAStormsTicketsFollowTheirOwnFreezesAtTheRateAsked(t *testing.T) {
	t.Parallel()
	const perMinute = 200
	all := stormRoom(t, 3, 1000).Complaints(perMinute)
	busiest, causes, questions := 0, map[string]bool{}, map[Question]bool{}
	for from := stormTime.From; from < stormTime.To; from += 1000 {
		minute := world.Span{From: from, To: from + 60_000}
		busiest = max(busiest, len(slices.DeleteFunc(slices.Clone(all), func(c Complaint) bool { return !minute.Contains(c.Due) })))
	}
	for _, c := range all {
		causes[c.Cause], questions[c.Question] = true, true
		if answer, _ := c.AsOf(c.Due).Truth(); answer.Side == truth.None || !slices.Contains(c.AsOf(c.Due).Contenders(), answer.Blame) {
			t.Errorf("%s asks about %s for %s, and the truth is %+v", c.Participant, c.Question, c.Cause, answer)
		}
	}
	if busiest != perMinute || len(causes) != 6 || len(questions) != len(Questions) {
		t.Errorf("%d tickets in the busiest minute, for %v, on %v", busiest, causes, questions)
	}
	within(t, "held back by their own link", share(all, func(c Complaint) bool { return c.OwnReportsAt() > c.Due }), 0.03, 0.2)
}
