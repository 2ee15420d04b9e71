package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"weak"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// cachingLane is a lane as a shard has it. It notes what the latest query needed.
type cachingLane struct {
	inMemory
	cache  *ScanCache
	shard  uint32
	needed clock.Span
	// lacking has it give no sets, as one does that has yet to read its blocks.
	lacking bool
}

func (l *cachingLane) ScanCache() *ScanCache { return l.cache }

func (l *cachingLane) Place() (room string, shard uint32) { return "room", l.shard }

func (l *cachingLane) Windows(need *summary.Need) ([]*summary.Set, error) {
	l.needed = need.Ends
	if l.lacking {
		return nil, nil
	}
	return summary.Within(l.sets, need.Ends), nil
}

func (l *cachingLane) Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	for _, s := range summary.Within(l.sets, ends) {
		if s.Sealed() {
			stored = append(stored, s.Serial())
		} else {
			unsealed = append(unsealed, s)
		}
	}
	return stored, unsealed, true
}

func (l *cachingLane) ask(q *Query, sofar *Answer) *Answer {
	a, _ := AskSessions(q, l, sofar, func() error { return nil })
	return a
}

// rasterFor returns the raster of a probe's page in which all tracks are joined, if there is one.
func (l *cachingLane) rasterFor(p *Probe) *raster {
	page, fits := pageOf(p.Ruler)
	at, known := l.cache.places.Get(placeKey{roster: weak.Make(l.roster), page: page})
	if !known || !fits {
		return nil
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.raster
}

// askCached asks as a shard does, and returns the page's raster, if it has one.
func askCached(cache *ScanCache, p *Probe, r *roster.Roster, sets []*summary.Set) (*ProbeAnswer, *raster) {
	lane := &cachingLane{inMemory: inMemory{r, sets}, cache: cache}
	return &lane.ask(&Query{Probes: []Probe{*p}}, nil).Probes[0], lane.rasterFor(p)
}

// scan answers with no cache.
func (p *Probe) scan(r *roster.Roster, sets []*summary.Set) *ProbeAnswer {
	return &Ask(&Query{Probes: []Probe{*p}}, r, sets).Probes[0]
}

// Reports arrive in any order, sets are sealed now and then, and people ask about the same few episodes.
func TestRastersGiveTheAnswersOfScans(t *testing.T) {
	// Lanes share a cache, and the same episodes.
	var rastered, edited, patched, joined int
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
				// Every other block is stored without windows, so its set is worked out from its reports and stays Open.
				if open%2 == 0 {
					live.sets[open] = sealed(t, live.sets[open])
				}
				live.sets[open].KeepAs(uint64(open))
				live.sets = append(live.sets, keptSet())
			}
			moment := &Query{Moments: []Moment{{At: episodes[0].Ruler.Time(dice.IntN(30)), Limit: 3, Relay: []string{"a", "b", "ab"}[dice.IntN(3)]}}}
			caching := &cachingLane{inMemory: inMemory{&live.roster, live.sets}, cache: cache}
			if diff := cmp.Diff(Ask(moment, &whole.roster, whole.sets).Moments, caching.ask(moment, nil).Moments); diff != "" {
				t.Fatalf("seed %d (-scan +raster):\n%s", seed, diff)
			}
			for range 4 {
				p := variantOf(episodes[dice.IntN(len(episodes))], dice)
				got, x := askCached(cache, &p, &live.roster, live.sets)
				want := plainAnswer(&p, &whole.roster, whole.sets)
				for way, got := range map[string]*ProbeAnswer{"scan": p.scan(&whole.roster, whole.sets), "raster": got} {
					if !sameAnswers(want, got) {
						t.Fatalf("seed %d (-plain +%s):\n%s", seed, way, cmp.Diff(want, got, equalAnswers))
					}
				}
				if x != nil {
					rastered, edited = rastered+1, edited+min(1, x.kept.edits)
					if j := newJudge(&p, x.legend); !slices.Contains(j.treatsAlike(), false) {
						joined++
					}
					if x.kept.byKey != nil && slices.ContainsFunc(x.kept.byKey.Values(), func(k *keptCount) bool { return k.counted < len(k.entries) }) {
						patched++
					}
				}
			}
		}
		if cache.places.Bytes() > limit {
			t.Errorf("seed %d: a cache of %d bytes holds %d", seed, limit, cache.places.Bytes())
		}
	}
	if min(rastered, edited, patched, joined, rastered-joined) < 1000 {
		t.Errorf("%d probes had a raster, %d one with edits, %d one with a count that was mended, and %d one with all tracks joined", rastered, edited, patched, joined)
	}
}

// A room's lanes are on a few nodes. Some have rasters and some not, and each is told the sum of those before it on its node.
func TestLanesAddUpToTheirRoom(t *testing.T) {
	for seed := range uint64(24) {
		dice := rand.New(rand.NewPCG(seed, 3))
		var whole testLane
		lanes, caches := make([]testLane, 6), make([]*ScanCache, 1+seed%3)
		for i := range caches {
			caches[i] = NewScanCache(4 << 20)
			caches[i].leastSessions = 4
			// The numbers of two relays then have the same low byte.
			relays := caches[i].roomOf("room")
			relays.of("a")
			for other := range 255 {
				relays.of(fmt.Sprint(other))
			}
			relays.of("b")
		}
		for i := range lanes {
			lanes[i].sets = []*summary.Set{keptSet()}
		}
		for _, e := range slices.Concat(arrivingBatches(dice, true)...) {
			whole.add(t, 0, &e)
			lanes[roster.Hash(e.session, "")[0]%6].add(t, 0, &e)
		}
		episode := randomQuery(dice).Probes[0]
		for range 30 {
			q := &Query{Probes: []Probe{variantOf(episode, dice)}}
			q.Moments = []Moment{{At: episode.Ruler.Time(dice.IntN(30)), Limit: 1 + dice.IntN(3), Relay: q.Probes[0].Near}}
			if dice.IntN(20) == 0 {
				caches[0].rooms.Put("room", new(room), 0) // as when the names have been dropped, though some rasters live on
			}
			var got Answer
			for node, cache := range caches {
				var sofar Answer
				for i := node; i < len(lanes); i += len(caches) {
					lane := &cachingLane{inMemory: inMemory{&lanes[i].roster, lanes[i].sets}, cache: cache}
					sofar.Merge(lane.ask(q, &sofar))
				}
				if node > 0 {
					sofar = *overTheWire(t, &sofar)
				}
				got.Merge(&sofar)
			}
			want := Ask(q, &whole.roster, whole.sets)
			if !sameAnswers(&want.Probes[0], &got.Probes[0]) || !cmp.Equal(want.Moments, got.Moments, equalAnswers) {
				t.Fatalf("seed %d (-one lane +several):\n%s", seed, cmp.Diff(want, &got, equalAnswers))
			}
		}
	}
}

// The open set keeps only its latest changes, and here has dropped one that the raster never saw.
func TestARasterThatFellBehindMissesNothing(t *testing.T) {
	cache, lane := NewScanCache(1<<20), testLane{sets: []*summary.Set{keptSet()}}
	cache.leastSessions = 0
	p, late := probeOf(clock.Span{From: epoch + 20_100, To: epoch + 25_900}), viewer("late", "      ######")
	for _, e := range viewer("prompt", "") {
		lane.add(t, 0, &e)
	}
	var before *raster
	for range queriesForRaster + 1 {
		_, before = askCached(cache, &p, &lane.roster, lane.sets)
	}
	for i := range late {
		lane.add(t, 0, &late[i])
	}
	for i := range 270_000 {
		lane.add(t, 0, &entry{session: fmt.Sprint(i % 2), at: clock.Placement{End: epoch + 600_000 + 500*int64(i)}})
	}
	got, after := askCached(cache, &p, &lane.roster, lane.sets)
	if diff := cmp.Diff(p.scan(&lane.roster, lane.sets), got, equalAnswers); diff != "" || before == nil || after != before {
		t.Errorf("the rasters are %p and %p (-scan +raster):\n%s", before, after, diff)
	}
}

// Readers share a lane, and so its rasters.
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
				got, _ := askCached(cache, &p, &lane.roster, lane.sets)
				if want := p.scan(&lane.roster, lane.sets); !sameAnswers(want, got) {
					t.Errorf("(-scan +raster):\n%s", cmp.Diff(want, got, equalAnswers))
				}
			})
		}
		readers.Wait()
	}
}

func keptSet() *summary.Set {
	s := summary.NewSet()
	s.KeepUntilSealed()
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
	left, _ := a.Spelled().MarshalBinary()
	right, _ := b.Spelled().MarshalBinary()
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
	k, cache := keynoteOf(600, 8), NewScanCache(4<<20)
	sets, p := k.decode(t), probeOf(clock.Span{From: epoch + faultSecond*1000, To: epoch + (faultSecond+9)*1000})
	p.Skip, p.Named = k.roster.ID(7), []string{"u7", "u8"}
	for range queriesForRaster + 1 {
		askCached(cache, &p, &k.roster, sets)
	}
	lane := &cachingLane{inMemory: inMemory{&k.roster, sets}, cache: cache, lacking: true}
	got, want := &lane.ask(&Query{Probes: []Probe{p}}, nil).Probes[0], p.scan(&k.roster, sets)
	if !lane.needed.Empty() || !sameAnswers(got, want) || len(got.Named) != 1 {
		t.Errorf("it needs %v, and differs by:\n%s", lane.needed, cmp.Diff(want, got, equalAnswers))
	}
}

func TestAFewTicketsMakeNoRaster(t *testing.T) {
	dice, cache := rand.New(rand.NewPCG(1, 4)), NewScanCache(1<<20)
	cache.leastSessions = 0
	lane, p := laneOf(t, randomEntries(dice)), randomQuery(dice).Probes[0]
	lane.sets[0].Keep()
	q := &Query{Probes: []Probe{p, p, p, p, p, p}}
	caching := &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache}
	for asked := range queriesForRaster + 1 {
		// A pass that lacked its sets does not count.
		for _, caching.lacking = range []bool{true, false} {
			caching.ask(q, nil)
		}
		if x := caching.rasterFor(&p); (x != nil) != (asked == queriesForRaster) || asked < queriesForRaster && caching.needed != q.Reads() {
			t.Fatalf("after %d queries the raster is %p, and it needs %v for %v", asked, x, caching.needed, q.Reads())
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
	if dice.IntN(2) == 0 {
		p.Streams[1].Idle = p.Streams[0].Idle // so that the sender's tracks are treated alike
	}
	changes := []func(){
		func() { p.Streams = nil },
		func() { p.Roll = p.Core &^ (p.Core >> 1) },
		func() { p.Ruler.Span = clock.Span{From: p.Ruler.Time(-1), To: p.Ruler.Span.To - 1<<p.Ruler.Shift} },
		func() { p.Core >>= 2 },
		func() { p.Opening <<= 4 },
		func() { p.Lead = 0 },
		func() { p.Need = 1 },
		func() { p.Ruler.Span.To -= 100 },
		func() { p.Ruler.Span.From += 100 },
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

// unlockingLane keeps the work that it is given.
type unlockingLane struct {
	*cachingLane
	work []func()
}

func (l *unlockingLane) Meanwhile(work func()) bool {
	l.work = append(l.work, work)
	return true
}

// Reports arrive and are sealed while a raster is being made. The race detector sees whether that reads the lane.
func TestARasterIsMadeOutsideTheLock(t *testing.T) {
	for seed := range uint64(12) {
		dice, cache := rand.New(rand.NewPCG(seed, 11)), NewScanCache(4<<20)
		cache.leastSessions = 0
		live, p, batches := testLane{sets: []*summary.Set{keptSet()}}, randomQuery(dice).Probes[0], arrivingBatches(dice, seed%2 == 0)
		save := func(batches [][]entry) {
			for _, e := range slices.Concat(batches...) {
				live.add(t, 0, &e)
			}
		}
		ask := func() (*ProbeAnswer, []func()) {
			lane := &unlockingLane{cachingLane: &cachingLane{inMemory: inMemory{&live.roster, live.sets}, cache: cache}}
			a, _ := AskSessions(&Query{Probes: []Probe{p}}, lane, nil, func() error { return nil })
			return &a.Probes[0], lane.work
		}
		p.Streams = nil // so that one raster serves
		save(batches[:len(batches)/2])
		for range queriesForRaster {
			ask()
		}
		_, first := ask()
		_, second := ask()
		if len(first) != 1 || len(second) != 1 {
			t.Fatalf("seed %d: two questions put off %d and %d pieces of work", seed, len(first), len(second))
		}
		var makers sync.WaitGroup
		makers.Go(first[0])
		makers.Go(second[0])
		save(batches[len(batches)/2:])
		makers.Wait()
		if seed%3 == 0 {
			live.sets[0] = sealed(t, live.sets[0])
			live.sets[0].KeepAs(1)
		}
		got, more := ask()
		if want := plainAnswer(&p, &live.roster, live.sets); len(more) > 0 || !sameAnswers(want, got) {
			t.Errorf("seed %d: it put off %d more (-plain +raster):\n%s", seed, len(more), cmp.Diff(want, got, equalAnswers))
		}
	}
}

// Each session reports on other seconds and takes in other senders, so they have more patterns and fates than a count has numbers for.
func TestACountOfSessionsWhoAllDiffer(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 12))
	var entries []entry
	for session := range 1500 {
		other := Stream{From: fmt.Sprint("sender", session%(128)), Track: "mic", Kind: report.Audio}
		for second := range 14 {
			r := report.Report{Dur: report.N(1000), Relay: "abc"[session%3:][:1], Received: []report.Received{received(hostMic, 300*dice.IntN(2))}}
			if session > 1000 {
				r.Received = append(r.Received, received(other, 0))
			}
			if dice.IntN(4) > 0 {
				entries = append(entries, entry{fmt.Sprint(session), clock.Placement{End: epoch + int64(20_000+second*1000+session%1000), Err: 20}, r})
			}
		}
	}
	lane, p := laneOf(t, entries), probeOf(clock.Span{From: epoch + 21_000, To: epoch + 33_000})
	for _, p.Slack = range []int{0, 2} {
		if want, got := plainAnswer(&p, &lane.roster, lane.sets), p.scan(&lane.roster, lane.sets); !sameAnswers(want, got) {
			t.Errorf("with a slack of %d (-plain +scan):\n%s", p.Slack, cmp.Diff(want, got, equalAnswers))
		}
	}
}
