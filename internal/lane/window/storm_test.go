package window_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
	"example.com/freezeframe/report"
)

const opening = 1_800_000_000_000

// stormLane is a lane of a real storm's viewers, as a shard shows it to questions.
type stormLane struct {
	*lane.Lane
	cache   *window.ScanCache
	stored  []*summary.Set
	sealing *lane.Stretch
	streams []*world.Stream
}

func newStormLane(tb testing.TB, config mix.Config) (*stormLane, *mix.Room) {
	tb.Helper()
	m, err := mix.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	l := &stormLane{Lane: lane.New(0, opening), cache: window.NewScanCache(64 << 20)}
	for seat := range m.Seats() {
		for nth := 0; ; nth++ {
			stream := m.Stream(seat, nth)
			if stream == nil || stream.Person.JoinedAt >= config.Storm.To {
				break
			}
			l.streams = append(l.streams, stream)
		}
	}
	slices.SortStableFunc(l.streams, func(a, b *world.Stream) int { return cmp.Compare(a.Person.JoinedAt, b.Person.JoinedAt) })
	return l, m.Room(0)
}

// advance registers those who join before a time, and saves the reports that arrive before it.
func (l *stormLane) advance(tb testing.TB, now int64) {
	tb.Helper()
	var r report.Report
	var row report.Row
	var scratch lane.Scratch
	for slot, stream := range l.streams {
		if stream.Person.JoinedAt >= now {
			break
		}
		if slot == l.Len() {
			l.Register(stream.Person.Session, now)
		}
		for next, more := stream.Peek(); more && next.At < now; next, more = stream.Peek() {
			delivery, _ := stream.Next(&r)
			row.Set(&r)
			err := l.SetLayout(uint32(slot), report.AppendLayout(nil, &r))
			if err == nil {
				_, err = l.Save(uint32(slot), row.Append(nil), &scratch)
			}
			if err == nil && delivery.Twice {
				_, err = l.Save(uint32(slot), row.Append(nil), &scratch)
			}
			if err != nil {
				tb.Fatal(err)
			}
		}
	}
}

// seal begins a seal, or ends the one that has begun.
func (l *stormLane) seal(tb testing.TB) {
	tb.Helper()
	if l.sealing == nil {
		l.sealing = l.Seal()
		return
	}
	encoded, _ := l.sealing.Windows().AppendBinary(nil)
	set, err := summary.Decode(encoded)
	if err != nil {
		tb.Fatal(err)
	}
	set.KeepAs(uint64(len(l.stored) + 1))
	l.stored, l.sealing = append(l.stored, set), nil
}

func (l *stormLane) ScanCache() *window.ScanCache { return l.cache }
func (l *stormLane) Place() (string, uint32)      { return "room", 0 }

func (l *stormLane) Windows(need *summary.Need) ([]*summary.Set, error) {
	_, unsealed, _ := l.Outline(need.Ends)
	return append(summary.Within(l.stored, need.Ends), unsealed...), nil
}

func (l *stormLane) Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	for _, s := range summary.Within(l.stored, ends) {
		stored = append(stored, s.Serial())
	}
	unsealed = l.WaitingWindows(ends)
	if l.sealing != nil {
		unsealed = append(unsealed, l.sealing.Windows())
	}
	return stored, summary.Within(append(unsealed, l.Open().Windows()), ends), true
}

// anyProbe is about a few seconds from a time on, and some of the senders' streams.
func anyProbe(dice *rand.Rand, room *mix.Room, from int64) window.Probe {
	core := clock.Span{From: from, To: from + 1000 + dice.Int64N(14_000)}
	p := window.Probe{Ruler: window.NewRuler(core, 5000, 5000, clock.Always), Slack: dice.IntN(8) / 6 * dice.IntN(7)}
	p.Core, p.Opening = p.Ruler.Ticks(core), p.Ruler.Ticks(clock.Span{From: from, To: from + 1500})
	p.Lead, p.Need = p.Ruler.Ticks(clock.Span{From: from - 5000, To: from - 2500}), (p.Core.Len()+1)/2
	// One in three has lost only the picture, or only the voice.
	spared := [...]report.Kind{report.Audio, report.Video, 0, 0, 0, 0}[from/7%6]
	for i, sender := range room.Stage {
		for _, track := range sender.Tracks {
			if (i == 0 || from/1000%2 == 0) && track.Kind != spared {
				stream := window.Stream{From: sender.Participant, Track: track.ID, Kind: track.Kind}
				p.Streams = append(p.Streams, window.Probed{Stream: stream, Lost: dice.IntN(16) > 0})
			}
		}
	}
	if dice.IntN(8) == 0 {
		p.Roll = p.Core &^ (p.Core >> 1)
	}
	return p
}

// The viewers lose packets, reload, hide their tabs, and send their reports late, twice or with no time exchanges.
func TestAStormsProbesGetThePlainAnswers(t *testing.T) {
	for seed, twist := range []mix.Twist{"", mix.Steps, mix.Tabs, mix.Unsynced} {
		t.Run(cmp.Or(string(twist), "plain"), func(t *testing.T) {
			if testing.Short() && twist != "" {
				t.Skip("each twist takes as long as the plain storm")
			}
			t.Parallel()
			const viewers, stepMs = 600, 1000
			dice, storm := rand.New(rand.NewPCG(uint64(seed), 9)), world.Span{From: opening + 10_000, To: opening + 100_000}
			l, room := newStormLane(t, mix.Config{Seed: uint64(seed + 1), Start: opening, Length: time.Hour, Seats: viewers, Keynote: viewers, Storm: storm, Twist: twist})
			var probes []window.Probe
			rasters, outlivedSeals := map[any]int{}, 0
			for now := int64(opening + stepMs); now < storm.To; now += stepMs {
				l.advance(t, now)
				if second := now / 1000 % 15; second == 0 || second == 2 {
					l.seal(t)
				}
				if now < storm.From {
					continue
				}
				if len(probes) == 0 || dice.IntN(4) == 0 {
					probes = append(probes, anyProbe(dice, room, now-dice.Int64N(12_000)))
				}
				for range 4 {
					p, person := probes[max(dice.IntN(len(probes)), dice.IntN(len(probes)))], l.streams[dice.IntN(l.Len())].Person
					p.Until, p.Witnesses = p.Ruler.Span.To+window.Reach+dice.Int64N(2)*60_000, []int{0, 100, 100, 1000}[dice.IntN(4)]
					p.Skip, p.Named, p.Near = person.ID, []string{person.Participant, room.Stage[0].Participant}, room.Stage[dice.IntN(len(room.Stage))].Relay
					q := &window.Query{Probes: []window.Probe{p}}
					got, _ := window.AskSessions(q, l, nil, func() error { return nil })
					sets, _ := l.Windows(summary.CountNeed(q.Reads()))
					if want := window.PlainAnswer(&p, l.Roster(), sets); !window.SameAnswers(want, &got.Probes[0]) {
						t.Fatalf("at %d, for %+v (-plain +got):\n%s", now-opening, p, gocmp.Diff(want, &got.Probes[0], window.EqualAnswers))
					}
					x := window.RasterFor(l.cache, l, &p)
					if blocks, known := rasters[x]; x != nil && known && blocks < len(l.stored) {
						outlivedSeals++
					}
					rasters[x] = len(l.stored)
				}
			}
			if outlivedSeals < 10 {
				t.Errorf("a raster outlived a seal only %d times", outlivedSeals)
			}
		})
	}
}

// BenchmarkStormLane asks a full lane about the host's fault, and about a calm time before it.
func BenchmarkStormLane(b *testing.B) {
	const viewers = 10_500 // with those who reload, they fill a lane
	storm := world.Span{From: opening + 60_000, To: opening + 120_000}
	l, room := newStormLane(b, mix.Config{Seed: 1, Start: opening, Length: time.Hour, Seats: viewers, Keynote: viewers, Storm: storm})
	fault := room.Stage[0].Faults[0].From
	for now := int64(opening); now < fault+40_000; now += 10_000 {
		l.advance(b, now)
	}
	l.seal(b)
	l.seal(b)
	b.Run("shared/scan", func(b *testing.B) {
		p := anyProbe(rand.New(rand.NewPCG(1, 1)), room, fault)
		p.Until = storm.To + 60_000
		for b.Loop() {
			window.Ask(&window.Query{Probes: []window.Probe{p}}, l.Roster(), l.stored)
		}
	})
	for _, c := range []struct {
		name     string
		from     int64
		distinct int
	}{{"shared/same", fault, 1}, {"shared/new", fault, 1 << 20}, {"private/new", storm.From - 20_000, 1 << 20}} {
		b.Run(c.name, func(b *testing.B) {
			q := &window.Query{Probes: []window.Probe{anyProbe(rand.New(rand.NewPCG(1, 1)), room, c.from)}}
			p := &q.Probes[0]
			p.Until, p.Witnesses, p.Slack, p.Roll = storm.To+60_000, 100, 0, 0
			for asked := 0; b.Loop(); asked++ {
				p.Lead = window.Ticks(asked%c.distinct) << 44
				a, _ := window.AskSessions(q, l, nil, func() error { return nil })
				_, _ = a.Probes[0].MarshalBinary()
			}
		})
	}
}

// BenchmarkStormUpkeep makes rasters of the host's fault in a full lane, and has one follow the present.
func BenchmarkStormUpkeep(b *testing.B) {
	const viewers = 10_500
	storm := world.Span{From: opening + 60_000, To: opening + 120_000}
	l, room := newStormLane(b, mix.Config{Seed: 1, Start: opening, Length: time.Hour, Seats: viewers, Keynote: viewers, Storm: storm})
	fault := room.Stage[0].Faults[0].From
	now := int64(opening)
	for ; now < fault+20_000; now += 10_000 {
		l.advance(b, now)
	}
	ask := func(from int64, pictureOnly bool) {
		p := anyProbe(rand.New(rand.NewPCG(1, 1)), room, from)
		p.Until, p.Slack, p.Roll = from+600_000, 0, 0
		for i := range p.Streams {
			p.Streams[i].Lost = !pictureOnly || p.Streams[i].Kind != report.Audio
		}
		_, _ = window.AskSessions(&window.Query{Probes: []window.Probe{p}}, l, nil, func() error { return nil })
	}
	// These take three scans and a raster.
	cold := func(pictureOnly bool) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				l.cache = window.NewScanCache(64 << 20)
				for range 4 {
					ask(fault, pictureOnly)
				}
			}
		}
	}
	ask(fault, false)
	b.Run("cold/open", cold(false))
	b.Run("cold/open/picture", cold(true))
	b.Run("follow", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			now += 250
			l.advance(b, now)
			l.Open().Windows()
			b.StartTimer()
			ask(now-12_000, false)
		}
	})
	l.seal(b)
	l.seal(b)
	b.Run("cold/stored", cold(false))
}
