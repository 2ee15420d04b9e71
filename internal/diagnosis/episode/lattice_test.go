package episode

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

const someDay = 1_799_093_520_000

func episodeOn(core spans, outage bool) *Episode {
	s := &Episode{core: core, Damage: Damage{Outage: outage}}
	s.Span = s.CoreSpan()
	return s
}

func TestThoseWhomOneFaultHitPlaceItInFewWays(t *testing.T) {
	limits := clock.Span{From: someDay, To: someDay + 300_000}
	for seed := range uint64(50) {
		d := rand.New(rand.NewPCG(seed, 0))
		start, length := someDay+60_000+d.Int64N(10_000), 12_000+d.Int64N(30_000)
		exact, onLattice := map[placing]bool{}, map[placing]bool{}
		for range 500 {
			// Each viewer's reports end at other times, and a lossy fault spares each for a moment of their own.
			from, to := start+d.Int64N(1000), start+length+d.Int64N(2000)
			lull := from + 2000 + d.Int64N(length-5000)
			s := episodeOn(spans{{From: from, To: lull}, {From: lull + 2000, To: to}}, false)
			exact[s.placeExactly(s.Span, limits)], onLattice[s.placeOnLattice(s.Span, limits)] = true, true
		}
		if len(onLattice) > 8 || len(exact) < 5*len(onLattice) {
			t.Errorf("seed %d: %d ways on the lattice, and %d without it", seed, len(onLattice), len(exact))
		}
	}
}

func TestAnEpisodeOnTheLatticeKeepsItsTime(t *testing.T) {
	d := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		limits := clock.Span{From: someDay + d.Int64N(5000), To: someDay + 70_000 + d.Int64N(60_000)}
		from := limits.From + latticeMs + d.Int64N(limits.Length()-2*latticeMs)
		core := clock.Span{From: from, To: from + NoticeMs + d.Int64N(ProbeMs>>d.IntN(7))}.Intersect(limits)
		s := episodeOn(spans{core}, d.IntN(2) == 0)
		s.ErrMs = d.Int64N(3500) >> (4 * d.IntN(2))
		p := s.placeOnLattice(core, limits)
		r := p.ruler
		if r.Span.Cover(limits) != limits || r.Span.Length() > 64*latticeMs || r.Span.From%latticeMs+r.Span.To%latticeMs != 0 {
			t.Fatalf("%v within %v has the ruler %v", core, limits, r)
		}
		placed := clock.Span{From: r.Time(p.core.First()), To: r.Time(p.core.First() + p.core.Len())}
		if near := core.Widen(latticeMs, latticeMs); p.core == 0 || near.Cover(placed) != near || 5*(placed.Length()+3*latticeMs) < 4*core.Length() {
			t.Fatalf("%v within %v is placed at %v", core, limits, placed)
		}
		if p.opening&p.core == 0 || !p.lead.Empty() && p.lead.To > core.From-leadGapMs-s.ErrMs+latticeMs/2 {
			t.Fatalf("%v within %v has the opening %b and the lead %v", core, limits, p.opening, p.lead)
		}
	}
}
