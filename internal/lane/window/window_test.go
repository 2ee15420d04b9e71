package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

const epoch = 1_800_000_000_000

var (
	hostMic = Stream{From: "host", Track: "mic", Kind: report.Audio}
	hostCam = Stream{From: "host", Track: "cam", Kind: report.Video}
	samCam  = Stream{From: "sam", Track: "cam", Kind: report.Video}

	equalAnswers = cmp.Options{
		cmpopts.EquateEmpty(), cmp.Transformer("Series", func(a GridAnswer) []Series { return a.Series() }),
		cmpopts.AcyclicTransformer("Spelled", func(a ProbeAnswer) ProbeAnswer { return *a.Spelled() }), cmpopts.IgnoreUnexported(ProbeAnswer{}),
	}
)

// entry is one placed report.
type entry struct {
	session string
	at      clock.Placement
	report  report.Report
}

type testLane struct {
	roster roster.Roster
	sets   []*summary.Set
}

func (l *testLane) add(tb testing.TB, set int, e *entry) {
	tb.Helper()
	for len(l.sets) <= set {
		l.sets = append(l.sets, summary.NewSet())
	}
	slot, _ := l.roster.Add(report.Session{ID: e.session, Participant: "p" + e.session})
	layout, err := report.ParseLayout(report.AppendLayout(nil, &e.report))
	if err != nil {
		tb.Fatal(err)
	}
	var row report.Row
	row.Set(&e.report)
	l.sets[set].Add(slot, e.at, layout, &row)
}

func laneOf(tb testing.TB, entries []entry) *testLane {
	tb.Helper()
	var l testLane
	for i := range entries {
		l.add(tb, 0, &entries[i])
	}
	return &l
}

func sealed(tb testing.TB, s *summary.Set) *summary.Set {
	tb.Helper()
	b, err := s.AppendBinary(nil)
	if err == nil {
		s, err = summary.Decode(b)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

// received is a track that lost the given share of its second.
func received(s Stream, lostMs int) report.Received {
	t := report.Received{From: s.From, Track: s.Track, Kind: s.Kind, Lost: report.N(0)}
	if s.Kind == report.Audio {
		t.Packets, t.ConcealedMs = report.N((1000-lostMs)/20), report.N(lostMs)
	} else {
		t.Packets, t.FramesDecoded, t.FreezeMs = report.N((1000-lostMs)/10), report.N((1000-lostMs)/40), report.N(lostMs%1000)
	}
	return t
}

// randomEntries is a room with everything that makes intervals hard to join: gaps, long and vague reports, moves and pauses.
func randomEntries(dice *rand.Rand) (entries []entry) {
	pick := func(values ...int) int { return values[dice.IntN(len(values))] }
	for session := range 1 + dice.IntN(12) {
		end, relay, lostMs := int64(epoch+dice.IntN(9000)), "a", 0
		for end < epoch+70_000 {
			dur := int64(pick(1000, 1000, 1000, 1000, 1000, 1000, 997, 1000, 1000, 1000, 1000, 1000, 1000, 500, 0, 5000, 20_000))
			end += dur + int64(pick(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -40, 60, 1000))
			if dice.IntN(40) == 0 {
				relay = []string{"a", "b", ""}[dice.IntN(3)]
			}
			if dice.IntN(5) == 0 {
				lostMs = pick(0, 0, 0, 300, 1000)
			}
			r := report.Report{Dur: report.N(dur), Relay: relay, Hidden: report.FlagIf(dice.IntN(60) == 0)}
			r.Received = []report.Received{received(hostMic, lostMs), received(hostCam, lostMs), received(samCam, pick(0, 0, 0, lostMs))}
			r.Received[2].Paused = report.FlagIf(dice.IntN(60) == 0)
			if session%4 == 0 {
				r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio}}
			}
			entries = append(entries, entry{fmt.Sprint(session), clock.Placement{End: end, Err: int32(pick(20, 20, 20, 20, 3000))}, r})
		}
	}
	return entries
}

func probeOf(core clock.Span) Probe {
	p := Probe{Ruler: NewRuler(core, 5000, 5000, clock.Always), Witnesses: 3}
	p.Until = p.Ruler.Span.To + Reach
	p.Streams = []Probed{{Stream: hostCam, Lost: true}, {Stream: hostMic, Lost: true}}
	p.Core, p.Opening = p.Ruler.Ticks(core), p.Ruler.Ticks(clock.Span{From: core.From, To: core.From + 700})
	p.Lead, p.Need = p.Ruler.Ticks(clock.Span{From: core.From - 5000, To: core.From - 2500}), p.Core.Len()/2
	return p
}

func randomQuery(dice *rand.Rand) *Query {
	from := int64(epoch + dice.IntN(50_000))
	span := clock.Span{From: from, To: from + 500 + int64(dice.IntN(15_000))}
	p := probeOf(span)
	p.Skip, p.Named, p.Near, p.Slack = "1", []string{"p2"}, "a", dice.IntN(3)
	p.Streams[0].Idle = Ticks(dice.Uint64() & dice.Uint64() & dice.Uint64())
	return &Query{
		Probes:  []Probe{p},
		Grids:   []Grid{{Span: span, StepSeconds: int64(dice.IntN(4))}, {Span: span, From: []string{"sam"}}},
		Moments: []Moment{{At: from, Limit: 2, Sending: []Stream{samCam}}},
	}
}

// Each part of the query is asked alone, of only the reports that it says it reads, scattered at random.
func TestAnswersDependOnTheReportsReadAndOnNothingElse(t *testing.T) {
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 0))
		entries, all := randomEntries(dice), randomQuery(dice)
		whole := laneOf(t, entries)
		dice.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for _, q := range []*Query{{Probes: all.Probes}, {Grids: all.Grids}, {Moments: all.Moments}} {
			lanes := make([]testLane, 1+dice.IntN(3))
			for i := range entries {
				if e := &entries[i]; q.Reads().Contains(e.at.End) {
					lanes[int(e.session[0])%len(lanes)].add(t, dice.IntN(3), e)
				}
			}
			var got Answer
			for i := range lanes {
				lane := &lanes[i]
				if len(lane.sets) > 0 {
					lane.sets[0] = sealed(t, lane.sets[0])
				}
				got.Merge(overTheWire(t, Ask(overTheWire(t, q), &lane.roster, lane.sets)))
			}
			if diff := cmp.Diff(Ask(q, &whole.roster, whole.sets), &got, equalAnswers); diff != "" {
				t.Fatalf("seed %d (-one set +scattered):\n%s", seed, diff)
			}
		}
	}
}

func overTheWire[T any](tb testing.TB, v *T) (copied *T) {
	tb.Helper()
	b, err := cbor.Marshal(v)
	if err == nil {
		err = cbor.Unmarshal(b, &copied)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return copied
}

func TestCountIsExact(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	var entries []entry
	for i := range 3000 {
		// Many end in the same millisecond, and some before 1970.
		entries = append(entries, entry{session: "s", at: clock.Placement{End: int64(dice.IntN(6000)-3000) * int64(min(1, i%50))}})
	}
	open := laneOf(t, entries).sets
	for range 300 {
		from := int64(dice.IntN(8000) - 4000)
		span, want := clock.Span{From: from, To: from + int64(dice.IntN(4000))}, 0
		for _, e := range entries {
			if span.Contains(e.at.End) {
				want++
			}
		}
		if a, b := summary.Count(open, span), summary.Count([]*summary.Set{sealed(t, open[0])}, span); a != want || b != want {
			t.Fatalf("%v holds %d reports, but counts %d open and %d sealed", span, want, a, b)
		}
	}
}

func TestCountStepsAgreesWithCount(t *testing.T) {
	open := laneOf(t, randomEntries(rand.New(rand.NewPCG(4, 0)))).sets[0]
	sets := []*summary.Set{open, sealed(t, open)}
	const from, step = epoch + 12_000, 3000
	counts := make([]int, 15)
	summary.CountSteps(summary.CountsOf(sets), from, step, counts)
	for i, got := range counts {
		if want := summary.Count(sets, clock.Span{From: from + int64(i)*step, To: from + int64(i+1)*step}); got != want {
			t.Errorf("step %d has %d reports, want %d", i, got, want)
		}
	}
	if slices.Max(counts) == 0 {
		t.Error("no step has a report")
	}
}

// viewer reports each second from 0 to 40, with a letter for each second from 14: # lost, - light loss, ? no report.
func viewer(name, seconds string) (entries []entry) {
	for second := range 40 {
		r, letter := report.Report{Relay: name}, byte(' ')
		if i := second - 14; i >= 0 && i < len(seconds) {
			letter = seconds[i]
		}
		r.Received = []report.Received{received(hostMic, map[byte]int{'#': 1000}[letter])}
		if letter == '-' {
			r.Received[0].Lost = report.N(3)
		}
		if letter != '?' {
			entries = append(entries, entry{name, clock.Placement{End: epoch + int64(second+1)*1000}, r})
		}
	}
	return entries
}

func TestClasses(t *testing.T) {
	for _, c := range []struct {
		name, seconds string
		want          Class
	}{
		{"the episode", "      ######", Together},
		{"stopped reporting in it", "      ##??????", Together},
		{"nothing", "", Clean},
		{"trouble just before", "  ###", Clean},
		{"trouble before and during", "############", Already},
		{"began late", "        ######", Later},
		{"a small part", "      ##", Partly},
		{"light loss", "      ------", Grazed},
		{"no reports", "      ??????", unseen},
		{"too few reports to vouch", "        ????", unseen},
	} {
		lane, p := laneOf(t, viewer("v", c.seconds)), probeOf(clock.Span{From: epoch + 20_100, To: epoch + 25_900})
		got := unseen
		for _, o := range p.scan(&lane.roster, lane.sets).Outcomes {
			got = Class(slices.Index(o.Classes[:], 1))
		}
		if got != c.want {
			t.Errorf("%s: class %d, want %d", c.name, got, c.want)
		}
	}
}

func TestRollCall(t *testing.T) {
	lane := laneOf(t, slices.Concat(viewer("back", "  ??"), viewer("gathering", "    ????"), viewer("gone", "????????"), viewer("hit", "########")))
	p := RollCall([]string{"host"}, clock.Span{From: epoch + 15_000, To: epoch + 20_500}, clock.Span{From: epoch, To: epoch + 40_000})
	heard, unheard := [Classes]int{Heard: 1}, [Classes]int{Unheard: 1}
	want := &ProbeAnswer{Outcomes: []Outcome{
		{From: "host", Relay: "back", Classes: heard}, {From: "host", Relay: "gathering", Classes: unheard}, {From: "host", Relay: "hit", Classes: heard},
	}}
	if diff := cmp.Diff(want, p.scan(&lane.roster, lane.sets), equalAnswers); diff != "" {
		t.Error(diff)
	}
}

func TestGridAndMoment(t *testing.T) {
	entries := append(viewer("a", "      ##"), viewer("b", "       ?")...)
	for i := range entries {
		entries[i].report.Relay = "r"
	}
	lane := laneOf(t, entries)
	got := Ask(&Query{
		Grids:   []Grid{{Span: clock.Span{From: epoch + 19_000, To: epoch + 22_000}}},
		Moments: []Moment{{At: epoch + 21_500, Limit: 5}},
	}, &lane.roster, lane.sets)

	want := &Answer{
		Grids: []GridAnswer{summary.NewGridAnswer([]Series{{Stream: hostMic, Relay: "r", Cells: []Cell{
			{Step: 0, WatchedMs: 2000},
			{Step: 1, WatchedMs: 2000, HitMs: 1000, LostMs: 1000},
			{Step: 2, WatchedMs: 1000, HitMs: 1000, LostMs: 1000},
		}}})},
		Moments: []MomentAnswer{{Reporting: 1, Hit: 1, Limit: 5, Sufferers: []Sufferer{{"a", "pa", "", "r", []Stream{hostMic}}}}},
	}
	if diff := cmp.Diff(want, got, equalAnswers); diff != "" {
		t.Error(diff)
	}
}

func TestHostileReportsCostNoMoreThanTheirSize(t *testing.T) {
	var lane testLane
	input := 0
	for i := range 200 {
		e := entry{session: "s", at: clock.Placement{End: int64(i-100) * 1e11, Err: 1 << 30}}
		e.report = report.Report{Dur: report.N(report.MaxDur), Relay: fmt.Sprint(i)}
		for track := range report.MaxTracks {
			e.report.Received = append(e.report.Received, report.Received{
				From: "x", Track: fmt.Sprint(i, "-", track), Kind: report.Video, FreezeMs: report.N(report.MaxNum), Lost: report.N(report.MaxNum),
			})
		}
		lane.add(t, 0, &e)
		input += len(report.AppendLayout(nil, &e.report)) + 12*report.MaxTracks
	}
	stored, _ := lane.sets[0].AppendBinary(nil)
	if memory := lane.sets[0].Bytes(); memory > 50*input || len(stored) > 10*input {
		t.Errorf("%d bytes of reports take %d in memory and %d stored", input, memory, len(stored))
	}
	everything := Grid{Span: clock.Span{From: -1e14, To: 1e14}, StepSeconds: 1e9}
	answer := everything.Ask(summary.CountsOf(lane.sets))
	if got := len(overTheWire(t, &answer).Series()); got != 200*report.MaxTracks {
		t.Errorf("the grid has %d series", got)
	}
}

func TestReadsMayRunTogether(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 0))
	lane, q := laneOf(t, randomEntries(dice)), randomQuery(dice)
	want, sets := Ask(q, &lane.roster, lane.sets), []*summary.Set{sealed(t, lane.sets[0])}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			if diff := cmp.Diff(want, Ask(q, &lane.roster, sets), equalAnswers); diff != "" {
				t.Error(diff)
			}
		})
	}
	readers.Wait()
}
