package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// outlinesOf takes the index of a decoded set for that of its block.
func outlinesOf(sets []*summary.Set) Outlines {
	return func(clock.Span) []*summary.Set {
		outlines := slices.Clone(sets)
		for i, s := range sets {
			if !s.Open() {
				outlines[i] = summary.Outline(uint64(i), s.Ends)
			}
		}
		return outlines
	}
}

// askCached asks as a shard does, and returns the raster that answered, if one did.
func askCached(cache *ScanCache, p *Probe, r *roster.Roster, sets []*summary.Set) (ProbeAnswer, *raster) {
	q := &Query{Probes: []Probe{*p}}
	plan, need := cache.Plan(q, r, outlinesOf(sets))
	a := Ask(q, r, summary.Within(sets, need.Ends), plan).Probes[0]
	if len(plan) == 0 || plan[0].place == nil {
		return a, nil
	}
	return a, plan[0].raster
}

// Reports arrive in any order, sets are sealed now and then, and people ask about the same few episodes.
func TestRastersGiveTheAnswersOfScans(t *testing.T) {
	// Lanes share a cache, and the same episodes.
	var rastered, edited, patched, grouped int
	limits := [...]int{16 << 10, 4 << 20}
	caches := [...]*ScanCache{NewScanCache(limits[0]), NewScanCache(limits[1])}
	for seed := range uint64(48) {
		dice := rand.New(rand.NewPCG(seed, 1))
		cache, limit := caches[seed%2], limits[seed%2]
		cache.leastSessions = int(seed % 3 * 6)
		var live, whole testLane
		for idle := range dice.IntN(250) {
			live.roster.Add(report.Session{ID: fmt.Sprint("idle", idle), Participant: fmt.Sprint("p", idle)})
		}
		shared := rand.New(rand.NewPCG(seed/4, 2))
		episodes := []Probe{randomQuery(shared).Probes[0], randomQuery(shared).Probes[0]}
		// The first set is not kept, like that of the reports that wait for their neighbours.
		live.sets = []*summary.Set{summary.NewSet(), keptSet()}
		for _, batch := range arrivingBatches(dice, seed%4 < 2) {
			open := len(live.sets) - 1
			to := open * min(1, dice.IntN(30))
			for i := range batch {
				live.add(t, to, &batch[i])
				whole.add(t, 0, &batch[i])
			}
			if dice.IntN(12) == 0 {
				live.sets[open] = sealed(t, live.sets[open])
				live.sets[open].KeepAs(uint64(open))
				live.sets = append(live.sets, keptSet())
			}
			for range 4 {
				p := variantOf(episodes[dice.IntN(len(episodes))], dice)
				got, x := askCached(cache, &p, &live.roster, live.sets)
				if want := p.scan(&whole.roster, whole.sets); !sameAnswers(&want, &got) {
					t.Fatalf("seed %d (-scan +raster):\n%s", seed, cmp.Diff(want, got, equalAnswers))
				}
				if x != nil {
					rastered, edited = rastered+1, edited+min(1, len(x.edits))
					if slices.ContainsFunc(x.groupings.kept, joinsStories) {
						grouped++
					}
					if slices.ContainsFunc(x.partials.kept, func(k *keptPartial) bool { return k.edits < len(x.edits) }) {
						patched++
					}
				}
			}
		}
		if cache.places.Bytes() > limit {
			t.Errorf("seed %d: a cache of %d bytes holds %d", seed, limit, cache.places.Bytes())
		}
	}
	if min(rastered, edited, patched) < 1000 || grouped < 300 {
		t.Errorf("%d probes had a raster, %d one with edits, %d one with a partial that lacked some, and %d one with groups", rastered, edited, patched, grouped)
	}
}

// Readers share a lane, and so its rasters and the memory of merged answers.
func TestProbesMayShareARasterAtOnce(t *testing.T) {
	dice, cache := rand.New(rand.NewPCG(7, 7)), NewScanCache(4<<20)
	cache.leastSessions = 0
	lane, episode := testLane{sets: []*summary.Set{keptSet()}}, randomQuery(dice).Probes[0]
	for _, batch := range arrivingBatches(dice, true) {
		for i := range batch {
			lane.add(t, 0, &batch[i])
		}
		var readers sync.WaitGroup
		for range 4 {
			p := variantOf(episode, dice)
			readers.Go(func() {
				got, want := askAtOnce(cache, &p, &lane), p.scan(&lane.roster, lane.sets)
				if !sameAnswers(&want, &got.Probes[0]) {
					t.Errorf("(-scan +raster):\n%s", cmp.Diff(want, got.Probes[0], equalAnswers))
				}
				got.Release()
			})
		}
		readers.Wait()
	}
}

func askAtOnce(cache *ScanCache, p *Probe, lane *testLane) *Answer {
	q := &Query{Probes: []Probe{*p}}
	plan, _ := cache.Plan(q, &lane.roster, outlinesOf(lane.sets))
	return Ask(q, &lane.roster, lane.sets, plan)
}

func joinsStories(g *grouping) bool {
	return g.groups-1 < len(slices.DeleteFunc(slices.Clone(g.of), func(group uint16) bool { return group == 0 }))
}

func keptSet() *summary.Set {
	s := summary.NewSet()
	s.Keep()
	return s
}

// arrivingBatches is a room in which some have the same stories. Either each session's
// reports come in batches in any order, or all report second by second and one in twenty is late.
func arrivingBatches(dice *rand.Rand, inOrder bool) [][]entry {
	entries := randomEntries(dice)
	for _, e := range entries {
		for twin := range int(e.session[0]) % 3 {
			e.session, e.report.Relay = fmt.Sprint(e.session, "-", twin), e.report.Relay+"b"
			entries = append(entries, e)
		}
	}
	for second := range 70 {
		for calm := range 12 {
			r := report.Report{Dur: report.N(1000), Relay: "abcdefghijab"[calm:][:1], Received: []report.Received{received(hostMic, 0), received(hostCam, 0)}}
			if lost := received(hostMic, 300); calm >= 4 && second%16 < 6 {
				// All of these lose the host, but each on another track at a time.
				if r.Received[0] = lost; dice.IntN(2) == 0 {
					r.Received = []report.Received{received(hostMic, 0), received(hostCam, 1000)}
				}
			}
			entries = append(entries, entry{fmt.Sprint("calm", calm), clock.Placement{End: epoch + int64(second*1000+calm), Err: 20}, r})
		}
	}
	if inOrder {
		arrivals := make([]int64, len(entries))
		for i, e := range entries {
			arrivals[i] = e.at.End + int64(dice.IntN(20)/19*dice.IntN(30_000))
		}
		unsorted := slices.Clone(entries)
		for i, from := range orderOf(arrivals) {
			entries[i] = unsorted[from]
		}
	}
	batches := slices.Collect(slices.Chunk(entries, 20))
	if !inOrder {
		dice.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	}
	return batches
}

func sameAnswers(a, b *ProbeAnswer) bool {
	left, _ := a.MarshalBinary()
	right, _ := b.MarshalBinary()
	return slices.Equal(left, right)
}

func TestOnlyPagesThatAreAskedAboutOftenHaveRasters(t *testing.T) {
	dice, cache := rand.New(rand.NewPCG(1, 4)), NewScanCache(1<<20)
	cache.leastSessions = 0
	lane, p, now := laneOf(t, randomEntries(dice)), randomQuery(dice).Probes[0], int64(epoch)
	lane.sets[0].Keep()
	rasterAfter := func(everyMs int64) (x *raster) {
		for range 10 {
			now += everyMs
			cache.Age(now)
			_, x = askCached(cache, &p, &lane.roster, lane.sets)
		}
		return x
	}
	if seldom, often, still := rasterAfter(10_000), rasterAfter(1000), rasterAfter(10_000); seldom != nil || often == nil || still != often {
		t.Errorf("the rasters are %p, %p and %p", seldom, often, still)
	}
	if cache.Age(now + 2*unusedMs); cache.places.Bytes() != 0 {
		t.Errorf("%d bytes are left", cache.places.Bytes())
	}
}

func TestARasterNeedsNoStoredSet(t *testing.T) {
	k, cache := keynoteOf(600), NewScanCache(4<<20)
	sets, p := k.decode(t), probeOf(clock.Span{From: epoch + faultSecond*1000, To: epoch + (faultSecond+9)*1000})
	p.Skip, p.Named = k.roster.ID(7), []string{"u7", "u8"}
	for range queriesForRaster + 1 {
		askCached(cache, &p, &k.roster, sets)
	}
	q := &Query{Probes: []Probe{p}}
	plan, need := cache.Plan(q, &k.roster, outlinesOf(sets))
	if got, want := Ask(q, &k.roster, nil, plan).Probes[0], p.scan(&k.roster, sets); !need.Ends.Empty() || !sameAnswers(&got, &want) || len(got.Named) != 1 {
		t.Errorf("it needs %v, and differs by:\n%s", need.Ends, cmp.Diff(want, got, equalAnswers))
	}
}

func TestAFewTicketsMakeNoRaster(t *testing.T) {
	dice, cache := rand.New(rand.NewPCG(1, 4)), NewScanCache(1<<20)
	cache.leastSessions = 0
	lane, p := laneOf(t, randomEntries(dice)), randomQuery(dice).Probes[0]
	lane.sets[0].Keep()
	q := &Query{Probes: []Probe{p, p, p, p, p, p}}
	for asked := range queriesForRaster + 1 {
		// A pass that lacked its sets does not count.
		plan, _ := cache.Plan(q, &lane.roster, outlinesOf(lane.sets))
		Ask(q, &lane.roster, nil, plan)
		plan, need := cache.Plan(q, &lane.roster, outlinesOf(lane.sets))
		if Ask(q, &lane.roster, lane.sets, plan); (plan[0].raster != nil) != (asked == queriesForRaster) || asked < queriesForRaster && need.Ends != q.Reads() {
			t.Fatalf("after %d queries the plan is %v, and needs %v for %v", asked, plan, need.Ends, q.Reads())
		}
	}
}

// variantOf is another person's probe. Now and then it differs in one of the things that a scan depends on.
func variantOf(p Probe, dice *rand.Rand) Probe {
	p.Skip, p.Named = fmt.Sprint(dice.IntN(12)), []string{fmt.Sprint("p", dice.IntN(12)), fmt.Sprint("p", dice.IntN(12))}
	p.Near, p.Witnesses, p.Until = []string{"a", "b", "", "cdefghij"[dice.IntN(8):][:1]}[dice.IntN(4)], dice.IntN(5), p.Until+int64(dice.IntN(2)*dice.IntN(20_000))
	if p.Streams = slices.Clone(p.Streams); dice.IntN(2) == 0 {
		p.Skip, p.Named, p.Witnesses = "", nil, 40 // as in most lanes of a room
	}
	changes := []func(){
		func() { p.Ruler.Span = clock.Span{From: p.Ruler.Time(-1), To: p.Ruler.Span.To - 1<<p.Ruler.Shift} },
		func() { p.Core >>= 2 },
		func() { p.Opening <<= 4 },
		func() { p.Lead = 0 },
		func() { p.Need = 1 },
		func() { p.Ruler.Span.To -= 100 },
		func() { p.Slack += 3 },
		func() { p.Streams[0].Idle = p.Core },
		func() { p.Streams[0].Idle = 0 },
		func() { p.Streams[1].Idle = p.Opening },
		func() { p.Streams[1].Lost = false },
		func() { p.Streams[1].Stream = samCam },
	}
	if i := dice.IntN(3 * len(changes)); i < len(changes) {
		changes[i]()
	}
	return p
}

func FuzzProbeAnswer(f *testing.F) {
	dice := rand.New(rand.NewPCG(5, 0))
	lane := laneOf(f, randomEntries(dice))
	b, _ := randomQuery(dice).Probes[0].scan(&lane.roster, lane.sets).MarshalBinary()
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		var a ProbeAnswer
		if a.UnmarshalBinary(b) != nil {
			return
		}
		if diff := cmp.Diff(&a, overTheWire(t, &a), equalAnswers); diff != "" {
			t.Errorf("written again, the answer differs:\n%s", diff)
		}
	})
}
