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

// crowdsEntries is a crowd that fills banks, in the order of arrival. Its tracks lose little, much or all, fall silent
// and stall, each in spells of its own. Some sessions move, hide the tab, pause a track, or are placed vaguely.
func crowdsEntries(dice *rand.Rand) (entries []entry) {
	var arrivals []int64
	for session := range 150 {
		end, relay, hidden, paused := int64(epoch+dice.IntN(1000)+dice.IntN(8)/7*dice.IntN(30_000)), "abc"[session%3:][:1], false, false
		var spells [3]int
		for err := int32(20 + dice.IntN(10)/9*3000); end < epoch+50_000; end += 1000 + int64(dice.IntN(40)/39*dice.IntN(9000)) {
			if session%4 == 0 && dice.IntN(25) == 0 {
				relay, hidden, paused = "abc"[dice.IntN(3):][:1], dice.IntN(3) == 0, dice.IntN(3) == 0
			}
			r := report.Report{Dur: report.N(1000), Relay: relay, Hidden: report.FlagIf(hidden)}
			for i, stream := range [...]Stream{hostMic, hostCam, samCam} {
				if dice.IntN(7) == 0 {
					spells[i] = dice.IntN(8)
				}
				r.Received = append(r.Received, receivedIn(spells[i], stream))
			}
			r.Received[2].Paused = report.FlagIf(paused)
			entries = append(entries, entry{fmt.Sprint(session), clock.Placement{End: end, Err: err}, r})
			arrivals = append(arrivals, end+int64(dice.IntN(20)/19*dice.IntN(30_000)))
		}
	}
	unsorted := slices.Clone(entries)
	for i, from := range orderOf(arrivals) {
		entries[i] = unsorted[from]
	}
	return entries
}

func receivedIn(spell int, s Stream) report.Received {
	t := received(s, [...]int{300, 1000, 1000, 0, 0, 0, 0, 0}[spell])
	switch spell {
	case 2:
		t.Packets = report.N(100) // they arrive, but are not played
	case 3:
		t.Lost = report.N(3)
	}
	return t
}

// oddProbe has any ticks at all for its parts.
func oddProbe(dice *rand.Rand) Probe {
	from := int64(epoch + dice.IntN(30_000))
	p := Probe{Ruler: newRuler(uint8(9+dice.IntN(2)), clock.Span{From: from, To: from + 1000 + dice.Int64N(24_000)}, 3000, 3000, clock.Always)}
	run := func(longest int) Ticks { return (1<<dice.IntN(longest+1) - 1) << dice.IntN(12) }
	p.Until, p.Witnesses, p.Near = p.Ruler.Span.To+Reach, 200, "abc"[dice.IntN(3):][:1]
	p.Core, p.Lead, p.Slack = run(64)&^run(3), run(4), dice.IntN(5)/3*dice.IntN(1+dice.IntN(18))
	p.Opening, p.Need = p.Core&^(p.Core<<dice.IntN(4)), dice.IntN(1+p.Core.Len())
	if dice.IntN(4) == 0 {
		p.Ruler = Ruler{clock.Span{From: epoch + 10_100, To: epoch + 40_000}, 10} // which is a page by itself
		p.Until = p.Ruler.Span.To + Reach
	}
	idle := run(30) * Ticks(dice.IntN(2))
	for _, stream := range [...]Stream{hostMic, hostCam, samCam} {
		if dice.IntN(6) == 0 {
			idle = run(30)
		}
		if dice.IntN(4) > 0 {
			p.Streams = append(p.Streams, Probed{Stream: stream, Lost: dice.IntN(4) > 0, Idle: idle})
		}
	}
	if dice.IntN(12) == 0 {
		p.Roll = run(3)
	}
	return p
}

func TestBanksAreJudgedAsTheirSessionsWouldBeAlone(t *testing.T) {
	met, tangled, vacated := map[int]bool{}, 0, 0
	for seed := range uint64(8) {
		dice, cache := rand.New(rand.NewPCG(seed, 13)), NewScanCache(64<<20)
		cache.leastSessions = 0
		lane := testLane{sets: []*summary.Set{keptSet()}}
		for batch := range slices.Chunk(crowdsEntries(dice), 100) {
			for i := range batch {
				lane.add(t, 0, &batch[i])
			}
			for range 3 {
				p := oddProbe(dice)
				want := plainAnswer(&p, &lane.roster, lane.sets)
				got, x := askCached(cache, &p, &lane.roster, lane.sets)
				for way, got := range map[string]*ProbeAnswer{"scan": p.scan(&lane.roster, lane.sets), "raster": got} {
					if !sameAnswers(want, got) {
						t.Fatalf("seed %d, for %+v (-plain +%s):\n%s", seed, p, way, cmp.Diff(want, got, equalAnswers))
					}
				}
				if x != nil && len(x.bitmap.banks) > 2 {
					noteCounters(met, want)
					tangled, vacated = tangled+min(1, len(x.tangles)), vacated+min(1, x.bitmap.vacated)
				}
			}
		}
	}
	if len(met) != len(counters{}) || min(tangled, vacated) < 100 {
		t.Errorf("bitmaps met the counters %v. %d had tangled rows, and %d vacated seats", met, tangled, vacated)
	}
}

// noteCounters notes which of its counters an answer has used.
func noteCounters(met map[int]bool, a *ProbeAnswer) {
	for _, o := range a.Outcomes {
		for counter, n := range append(o.Classes[:], o.Starved, o.Silent) {
			if n > 0 {
				met[counter] = true
			}
		}
	}
}

func TestTalliesCountAndCompare(t *testing.T) {
	// Seat i is in the first i+1 of the sets.
	var sets [rulerTicks]seatSet
	for i := range sets {
		sets[i] = ^seatSet(0) << i
	}
	all := tallyOf(sets[:])
	for length := range len(sets) + 1 {
		n := tallyOf(sets[:length])
		for seat := range bankSeats {
			count := min(length, seat+1)
			for least := -1; least <= rulerTicks+2; least++ {
				if got := n.atLeast(least)>>seat&1 != 0; got != (count >= least) {
					t.Fatalf("%d is at least %d: %t", count, least, got)
				}
			}
			for times := range 3 {
				if got := n.doubledReaches(times, &all)>>seat&1 != 0; got != (count<<times >= seat+1) {
					t.Fatalf("%d doubled %d times reaches %d: %t", count, times, seat+1, got)
				}
			}
		}
	}
}
