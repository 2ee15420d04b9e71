package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// Reports arrive a few sessions at a time, sets are sealed now and then, and people ask about the same few episodes.
func TestCachedScansGiveTheAnswersOfFreshOnes(t *testing.T) {
	// Lanes share a cache, and the same episodes.
	hits, limits := 0, [...]int{8 << 10, 4 << 20}
	caches := [...]*ScanCache{NewScanCache(limits[0]), NewScanCache(limits[1])}
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 1))
		cache, limit := caches[seed%2], limits[seed%2]
		cache.leastJudged = 0
		var live, whole testLane
		for idle := range dice.IntN(250) {
			live.roster.Add(report.Session{ID: fmt.Sprint("idle", idle), Participant: fmt.Sprint("p", idle)})
		}
		shared := rand.New(rand.NewPCG(seed/4, 2))
		episodes := []Probe{randomQuery(shared).Probes[0], randomQuery(shared).Probes[0]}
		entries := randomEntries(dice)
		batches := slices.Collect(slices.Chunk(entries, 15))
		dice.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		open := 0
		for _, batch := range batches {
			for i := range batch {
				live.add(t, open, &batch[i])
				whole.add(t, 0, &batch[i])
			}
			if dice.IntN(6) == 0 {
				live.sets[open] = sealed(t, live.sets[open])
				open++
			}
			for range 4 {
				p := variantOf(episodes[dice.IntN(len(episodes))], dice)
				if _, found := cache.partials.Get(cache.key(&p, slices.DeleteFunc(p.setsOf(live.sets), func(s *summary.Set) bool { return s.Serial() == 0 }), nil)); found {
					hits++
				}
				if diff := cmp.Diff(p.ask(&whole.roster, whole.sets, nil), p.ask(&live.roster, live.sets, cache), equalAnswers); diff != "" {
					t.Fatalf("seed %d (-fresh +remembered):\n%s", seed, diff)
				}
			}
		}
		if cache.partials.Bytes() > limit {
			t.Errorf("seed %d: a cache of %d bytes holds %d", seed, limit, cache.partials.Bytes())
		}
	}
	if hits < 500 {
		t.Errorf("only %d probes found their scan remembered", hits)
	}
}

// variantOf is another person's probe. Now and then it differs in one of the things that a scan depends on.
func variantOf(p Probe, dice *rand.Rand) Probe {
	p.Skip, p.Named = fmt.Sprint(dice.IntN(12)), []string{fmt.Sprint("p", dice.IntN(12)), fmt.Sprint("p", dice.IntN(12))}
	p.Near, p.Witnesses, p.Until = []string{"a", "b", ""}[dice.IntN(3)], dice.IntN(5), p.Until+int64(dice.IntN(2)*dice.IntN(20_000))
	p.Streams = slices.Clone(p.Streams)
	changes := []func(){
		func() { p.Ruler.Span = clock.Span{From: p.Ruler.Time(-1), To: p.Ruler.Span.To - 1<<p.Ruler.Shift} },
		func() { p.Core >>= 2 },
		func() { p.Opening <<= 4 },
		func() { p.Lead = 0 },
		func() { p.Need = 1 },
		func() { p.Slack += 3 },
		func() { p.Streams[0].Idle = p.Core },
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
	b, _ := randomQuery(dice).Probes[0].ask(&lane.roster, lane.sets, nil).MarshalBinary()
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

// Everybody reports second by second, and one in twenty late, while people ask about the seconds before.
func TestSnapshotsGiveTheAnswersOfTheOpenSet(t *testing.T) {
	reused := 0
	for seed := range uint64(12) {
		dice, cache := rand.New(rand.NewPCG(seed, 3)), NewScanCache(4<<20)
		cache.leastJudged = 0
		var entries []entry
		for group := range 8 {
			for _, e := range randomEntries(dice) {
				e.session = fmt.Sprint(e.session, "-", group)
				entries = append(entries, e)
			}
		}
		arrival := map[entryKey]int64{}
		for _, e := range entries {
			arrival[entryKey{e.session, e.at.End}] = e.at.End + int64(dice.IntN(20)/19*dice.IntN(30_000))
		}
		slices.SortStableFunc(entries, func(a, b entry) int {
			return int(arrival[entryKey{a.session, a.at.End}] - arrival[entryKey{b.session, b.at.End}])
		})
		var live, whole testLane
		for idle := range 200 {
			live.roster.Add(report.Session{ID: fmt.Sprint("idle", idle), Participant: fmt.Sprint("p", idle)})
		}
		episodes := []Probe{randomQuery(dice).Probes[0], randomQuery(dice).Probes[0]}
		for batch := range slices.Chunk(entries, 25) {
			for i := range batch {
				live.add(t, 0, &batch[i])
				whole.add(t, 0, &batch[i])
			}
			p := variantOf(episodes[dice.IntN(2)], dice)
			if _, changed := live.sets[0].SnapshotUntil(p.Ruler.Span.To, live.roster.Len()/adjustedShare); len(changed) > 0 {
				reused++
			}
			if diff := cmp.Diff(p.ask(&whole.roster, whole.sets, nil), p.ask(&live.roster, live.sets, cache), equalAnswers); diff != "" {
				t.Fatalf("seed %d (-fresh +from a snapshot):\n%s", seed, diff)
			}
		}
	}
	if reused < 50 {
		t.Errorf("only %d probes used a snapshot that lacked something", reused)
	}
}

type entryKey struct {
	session string
	end     int64
}
