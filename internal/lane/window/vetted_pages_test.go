package window

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

func sealLastSet(t *testing.T, lane *testLane) {
	t.Helper()
	open := len(lane.sets) - 1
	lane.sets[open] = sealed(t, lane.sets[open])
	lane.sets[open].KeepAs(uint64(open + 1))
	lane.sets = append(lane.sets, keptSet())
}

// Now and then a session tells of an old second six more times, at the edge of a page whose result may be kept already.
func TestPagesFindThoseWhomALookAtTheWholeGridFinds(t *testing.T) {
	const sessions = 12
	overlapping := 0
	for seed := range uint64(4) {
		dice, cache, lane := rand.New(rand.NewPCG(seed, 8)), NewScanCache(8<<20), testLane{sets: []*summary.Set{keptSet()}}
		cache.leastSessions = 0
		tell := func(session int, end int64) {
			e := entry{session: strconv.Itoa(session), at: clock.Placement{End: end}}
			e.report.Received = []report.Received{received(Stream{From: "sam", Track: "mic", Kind: report.Audio}, 0)}
			lane.add(t, len(lane.sets)-1, &e)
		}
		g := &Grid{Span: clock.Span{From: epoch - vettedPageMs, To: epoch + 900_000}, StepSeconds: 10}
		for now := int64(epoch + 1000); now < epoch+700_000; now += 1000 {
			for session := range sessions {
				tell(session, now+int64(session)*80)
			}
			if dice.IntN(100) == 0 {
				session, end := dice.IntN(sessions), (epoch+dice.Int64N(now-epoch))/vettedPageMs*vettedPageMs+dice.Int64N(3)*500
				for range 6 {
					tell(session, end)
				}
			}
			if dice.IntN(30) == 0 {
				sealLastSet(t, &lane)
			}
			asked := &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache, lacking: dice.IntN(3) == 0}
			doubtful, known, _ := VettedByPages(g, asked)
			want := g.Overlapping(lane.sets, sessions)
			if got := g.OverlappingAmong(lane.sets, doubtful); !asked.lacking && (!known || !slices.Equal(got, want)) {
				t.Fatalf("seed %d: %v overlap, but it finds %v", seed, want, got)
			}
			overlapping += len(want)
		}
		sealLastSet(t, &lane)
		asked := &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache}
		want, _, _ := VettedByPages(g, asked)
		asked.lacking = true
		if got, _, _ := VettedByPages(g, asked); !slices.Equal(got, want) {
			t.Errorf("seed %d: with no set to read, it finds %v and not %v", seed, got, want)
		}
	}
	if overlapping == 0 {
		t.Error("no session overlapped")
	}
}

func TestPagesVouchForNoFloodThatIsSpreadOverThem(t *testing.T) {
	cache, lane := NewScanCache(8<<20), testLane{sets: []*summary.Set{keptSet()}}
	cache.leastSessions = 0
	g, vouched := &Grid{Span: clock.Span{From: epoch, To: epoch + 3_600_000}}, 0
	for minute := range 50 {
		e := entry{session: "s", at: clock.Placement{End: epoch + 60_000*int64(minute+1)}}
		for track := range report.MaxTracks {
			e.report.Received = append(e.report.Received, received(Stream{From: strconv.Itoa(minute), Track: strconv.Itoa(track), Kind: report.Audio}, 0))
		}
		lane.add(t, len(lane.sets)-1, &e)
		sealLastSet(t, &lane)
		_, known, _ := VettedByPages(g, &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache})
		if known && len(g.Flooding(lane.sets, 1)) > 0 {
			t.Fatalf("it missed the flood after %d minutes", minute)
		} else if known {
			vouched++
		}
	}
	if vouched == 0 || vouched == 50 {
		t.Errorf("it vouched %d times of 50", vouched)
	}
}
