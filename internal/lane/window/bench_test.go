package window

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// The benchmarks take one lane of a keynote. A room of 60,000 has twenty.
const (
	laneSessions = 3000
	setSeconds   = 30
	laneSets     = 10
	// The host's uplink loses packets for ten seconds from faultSecond.
	faultSecond = 145
)

// arrival is a report as Add gets it.
type arrival struct {
	slot   uint32
	at     clock.Placement
	layout *report.Layout
	row    *report.Row
}

type keynote struct {
	roster   roster.Roster
	streams  []Stream
	arrivals [laneSets][]arrival
	stored   [][]byte
}

var keynoteLane = sync.OnceValue(func() *keynote { return keynoteOf(laneSessions, 8) })

// keynoteOf has six tracks, and 2.5% of its sessions in trouble and a minute late.
func keynoteOf(sessions, relays int) *keynote {
	k, dice := &keynote{}, rand.New(rand.NewPCG(4, 0))
	for _, from := range []string{"host", "sam", "tom"} {
		k.streams = append(k.streams, Stream{From: from, Track: "mic", Kind: report.Audio}, Stream{From: from, Track: "cam", Kind: report.Video})
	}
	reportOf := func(relay, hit int) *report.Report {
		r := &report.Report{Dur: report.N(1000), Relay: fmt.Sprint("r", relay)}
		for i, s := range k.streams {
			t := received(s, 0)
			if i < hit {
				t = received(s, []int{0, 250, 400, 600}[dice.IntN(4)])
				t.Lost = report.N(20)
			}
			r.Received = append(r.Received, t)
		}
		return r
	}
	layouts := make([]*report.Layout, relays)
	for relay := range layouts {
		layouts[relay], _ = report.ParseLayout(report.AppendLayout(nil, reportOf(relay, 0)))
	}
	var rows [7][64]report.Row
	for hit := range rows {
		for i := range rows[hit] {
			rows[hit][i].Set(reportOf(0, hit))
		}
	}
	for slot := range sessions {
		k.roster.Add(report.Session{ID: fmt.Sprint("s", dice.Uint32()), Participant: fmt.Sprint("u", slot)})
	}
	for second := range laneSets * setSeconds {
		for slot := range sessions {
			hit, set := 0, second/setSeconds
			if second >= faultSecond && second < faultSecond+10 {
				hit = 2
			}
			if (slot*7+(second+slot)/15)%40 == 0 {
				hit, set = 6, min(laneSets-1, (second+60)/setSeconds)
			}
			at := clock.Placement{End: epoch + int64(second*1000+slot/3+dice.IntN(8)), Err: 30}
			k.arrivals[set] = append(k.arrivals[set], arrival{uint32(slot), at, layouts[slot*31%relays], &rows[hit][dice.IntN(64)]})
		}
	}
	for i := range k.arrivals {
		b, _ := k.open(i).AppendBinary(nil)
		k.stored = append(k.stored, b)
	}
	return k
}

func (k *keynote) open(set int) *summary.Set {
	s := summary.NewSet()
	for _, a := range k.arrivals[set] {
		s.Add(a.slot, a.at, a.layout, a.row)
	}
	return s
}

func (k *keynote) decode(tb testing.TB) (sets []*summary.Set) {
	tb.Helper()
	for block, stored := range k.stored {
		s, err := summary.Decode(stored)
		if err != nil {
			tb.Fatal(err)
		}
		s.KeepAs(uint64(block))
		sets = append(sets, s)
	}
	return sets
}

func BenchmarkAdd(b *testing.B) {
	k := keynoteLane()
	for b.Loop() {
		k.open(3)
	}
	reports := float64(len(k.arrivals[3]))
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/reports, "ns/report")
	b.ReportMetric(float64(len(k.stored[3]))/reports, "stored-B/report")
	b.ReportMetric(float64(k.open(3).Bytes())/reports, "open-B/report")
}

func BenchmarkSeal(b *testing.B) {
	set := keynoteLane().open(3)
	for b.Loop() {
		_, _ = set.AppendBinary(nil)
	}
}

// BenchmarkTicket is a probe and a count over five minutes.
func BenchmarkTicket(b *testing.B) {
	k := keynoteLane()
	for _, c := range []struct {
		name   string
		second int64
	}{{"shared", faultSecond}, {"private", 85}} {
		q := &Query{Probes: []Probe{probeOf(clock.Span{From: epoch + c.second*1000, To: epoch + (c.second+9)*1000})}}
		q.Probes[0].Witnesses, q.Probes[0].Until = 100, epoch+320_000
		ticket := func(sets []*summary.Set) {
			Ask(q, &k.roster, sets)
			summary.Count(sets, clock.Span{From: epoch + 500, To: epoch + 299_500})
		}
		b.Run(c.name+"/cold", func(b *testing.B) {
			for b.Loop() {
				ticket(k.decode(b))
			}
		})
		b.Run(c.name+"/warm", func(b *testing.B) {
			for sets := k.decode(b); b.Loop(); {
				ticket(sets)
			}
		})
	}
}

// BenchmarkGrid is five minutes, by the second and in the steps of an hour's timeline.
func BenchmarkGrid(b *testing.B) {
	k := keynoteLane()
	for _, step := range []int64{1, 15} {
		b.Run(fmt.Sprint("step=", step), func(b *testing.B) {
			q := &Query{Grids: []Grid{{Span: clock.Span{From: epoch, To: epoch + 300_000}, StepSeconds: step}}}
			for sets := k.decode(b); b.Loop(); {
				Ask(q, &k.roster, sets)
			}
		})
	}
}

// rasterCases are the same probe again, and ones that nobody has asked before.
var rasterCases = []struct {
	name     string
	second   int64
	distinct Ticks
}{{"shared/same", faultSecond, 1}, {"shared/new", faultSecond, 1 << 10}, {"private/new", 85, 1 << 10}}

// BenchmarkRaster is probes that share a raster.
func BenchmarkRaster(b *testing.B) {
	k := keynoteLane()
	for _, c := range rasterCases {
		b.Run(c.name, func(b *testing.B) {
			p := probeOf(clock.Span{From: epoch + c.second*1000, To: epoch + (c.second+9)*1000})
			for cache, sets := NewScanCache(4<<20), k.decode(b); b.Loop(); {
				p.Lead = (p.Lead + 1) % c.distinct
				askCached(cache, &p, &k.roster, sets)
			}
		})
	}
}

// BenchmarkMillion asks the rasters of a million viewers in turn, so that each has left the processor's nearer caches. Its times are for one lane.
func BenchmarkMillion(b *testing.B) {
	const lanes, relays = 62, 670
	k := keynoteOf(1<<14, relays)
	sets := k.decode(b)
	for _, c := range rasterCases {
		b.Run(c.name, func(b *testing.B) {
			p := probeOf(clock.Span{From: epoch + c.second*1000, To: epoch + (c.second+9)*1000})
			var caches [lanes]*ScanCache
			for i := range caches {
				caches[i] = NewScanCache(16 << 20)
				for range queriesForRaster + 1 {
					askCached(caches[i], &p, &k.roster, sets)
				}
			}
			for asked := 0; b.Loop(); asked++ {
				if asked%lanes == 0 {
					p.Lead, p.Near = (p.Lead+1)%c.distinct, fmt.Sprint("r", asked/lanes%relays)
				}
				askCached(caches[asked%lanes], &p, &k.roster, sets)
			}
		})
	}
}
