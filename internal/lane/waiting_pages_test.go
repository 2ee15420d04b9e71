package lane_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// askedLane is a lane as a shard shows it to questions, with its sealed sets and a cache.
type askedLane struct {
	*lane.Lane
	stored []*summary.Set
	cache  *window.ScanCache
	// sessions is how many have reports.
	sessions uint32
	// sums has each WaitingSum that it has given, by the placements of the reports, and placements has the reverse.
	sums       map[string]uint64
	placements map[uint64]string
}

// newAskedLane registers so many idle sessions too that the lane gets rasters.
func newAskedLane(sessions uint32) *askedLane {
	l := &askedLane{Lane: lane.New(0, start), cache: window.NewScanCache(16 << 20), sessions: sessions}
	l.sums, l.placements = map[string]uint64{}, map[uint64]string{}
	for n := range 600 {
		l.Register(report.Session{ID: strconv.Itoa(n), Participant: "p" + strconv.Itoa(n), JoinedAt: start}, start)
	}
	return l
}

func (l *askedLane) ScanCache() *window.ScanCache { return l.cache }
func (l *askedLane) Place() (string, uint32)      { return "room", 0 }

func (l *askedLane) unsealed(ends clock.Span) []*summary.Set {
	return append(l.WaitingWindows(ends), summary.Within([]*summary.Set{l.Open().Windows()}, ends)...)
}

func (l *askedLane) Windows(need *summary.Need) ([]*summary.Set, error) {
	return append(summary.Within(l.stored, need.Ends), l.unsealed(need.Ends)...), nil
}

func (l *askedLane) Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	for _, s := range summary.Within(l.stored, ends) {
		stored = append(stored, s.Serial())
	}
	return stored, l.unsealed(ends), true
}

func (l *askedLane) seal(t *testing.T) {
	encoded, err := l.Seal().Windows().AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	set, err := summary.Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	set.KeepAs(uint64(len(l.stored) + 1))
	l.stored = append(l.stored, set)
}

// summedAfresh returns the lane's sets with the waiting reports that end in a span summed for this one question.
func (l *askedLane) summedAfresh(ends clock.Span) []*summary.Set {
	waiting := summary.NewSet()
	var row report.Row
	for slot := range l.sessions {
		l.Waiting(slot, func(saved *lane.Saved) {
			if ends.Contains(saved.At.End) {
				waiting.Add(slot, saved.At, saved.Layout, saved.Decode(&row))
			}
		})
	}
	return append(slices.Clone(l.stored), l.Open().Windows(), waiting)
}

var hostMic = window.Stream{From: "host", Track: "mic", Kind: report.Audio}

func hearing(lostMs int) []report.Received {
	return []report.Received{{From: hostMic.From, Track: hostMic.Track, Kind: hostMic.Kind, Packets: report.N((1000 - lostMs) / 20), Lost: report.N(0), ConcealedMs: report.N(lostMs)}}
}

// television seldom or never has an exchange. Its clock may step, it may skip or reorder reports, and it may vanish.
type television struct {
	seq, offset, vanishesAt int64
	// One report in so many has an exchange, is skipped or overtaken, and has the clock step.
	exchanges, upsets, steps int
	relay                    string
	lostMs                   int
	overtaken                *report.Report
}

func anyTelevision(dice *rand.Rand, calm bool) *television {
	const never = 1 << 30
	pick := func(oneIn ...int) int {
		if calm {
			return never
		}
		return oneIn[dice.IntN(len(oneIn))]
	}
	return &television{
		offset: dice.Int64N(6000) - 3000, vanishesAt: start + dice.Int64N(400_000), relay: "a",
		exchanges: pick(never, never, 100, 10), upsets: pick(never, never, 30), steps: pick(never, never, 40),
	}
}

// report returns what it sends in the second that ends now.
func (tv *television) report(dice *rand.Rand, now int64) (sent []*report.Report) {
	if now >= tv.vanishesAt {
		return nil
	}
	if dice.IntN(tv.steps) == 0 {
		tv.offset += dice.Int64N(8000) - 6000
	}
	if dice.IntN(6) == 0 {
		tv.lostMs = []int{0, 0, 300, 1000}[dice.IntN(4)]
	}
	if dice.IntN(60) == 0 {
		tv.relay = []string{"a", "b"}[dice.IntN(2)]
	}
	r := &report.Report{Seq: tv.seq, T: now + tv.offset, Relay: tv.relay, Received: hearing(tv.lostMs)}
	tv.seq++
	if dice.IntN(tv.exchanges) == 0 {
		r.Clock = []report.Exchange{{Sent: r.T - 20, Server: now - 10, Received: r.T}}
	}
	if dice.IntN(tv.upsets) == 0 {
		tv.overtaken = r // and the one that was before is never sent
		return nil
	}
	if tv.overtaken != nil && dice.IntN(10) == 0 {
		sent, tv.overtaken = append(sent, tv.overtaken), nil
	}
	return append(sent, r)
}

func queryOn(span clock.Span) *window.Query {
	p := window.Probe{Ruler: window.NewRuler(span, 5000, 5000, clock.Always), Witnesses: 3, Near: "a", Streams: []window.Probed{{Stream: hostMic, Lost: true}}}
	p.Until, p.Core = p.Ruler.Span.To+window.Reach, p.Ruler.Ticks(span)
	p.Opening, p.Need = p.Ruler.Ticks(clock.Span{From: span.From, To: span.From + 700}), p.Core.Len()/2
	return &window.Query{
		Probes: []window.Probe{p}, Grids: []window.Grid{{Span: span.Widen(30_000, 0)}},
		Moments: []window.Moment{{At: span.From, Limit: 3}, {At: span.From, Limit: 3, Relay: "a"}},
	}
}

var sameAnswers = cmp.Options{
	cmpopts.EquateEmpty(), cmp.Transformer("Series", func(a window.GridAnswer) []window.Series { return a.Series() }),
	cmpopts.AcyclicTransformer("Spelled", func(a window.ProbeAnswer) window.ProbeAnswer { return *a.Spelled() }), cmpopts.IgnoreUnexported(window.ProbeAnswer{}),
}

// askWithCaches answers through the rasters, the vetting and the totals. It also returns whom the vetting doubts, if there is one yet.
func (l *askedLane) askWithCaches(q *window.Query) (a *window.Answer, doubtful []uint32, vetted bool) {
	a, _ = window.AskSessions(q, l, nil, func() error { return nil })
	grid := &q.Grids[0]
	sets, _ := l.Windows(grid.WatchingNeed())
	summed, _ := window.AskOfTotals(grid, l, summary.CountsOf(sets))
	a.Grids = append(a.Grids, summed)
	doubtful, vetted, _ = window.Vetted(grid, l)
	return a, doubtful, vetted
}

func (l *askedLane) check(t *testing.T, span clock.Span) {
	t.Helper()
	q := queryOn(span)
	afresh := l.summedAfresh(q.Reads())
	got, doubtful, vetted := l.askWithCaches(q)
	if diff := cmp.Diff(window.Ask(q, l.Roster(), afresh), got, sameAnswers); diff != "" {
		t.Fatalf("on %v (-summed afresh +kept):\n%s", span, diff)
	}
	kept, _ := l.Windows(summary.CountNeed(span))
	if got, want := summary.Count(kept, span), summary.Count(afresh, span); got != want {
		t.Fatalf("%d reports end in %v, want %d", got, span, want)
	}
	kept, _ = l.Windows(q.Grids[0].WatchingNeed())
	for _, slot := range q.Grids[0].Overlapping(kept, l.Len()) {
		if vetted && !slices.Contains(doubtful, slot) {
			t.Fatalf("on %v the vetting has missed slot %d", span, slot)
		}
	}
}

// checkSum holds that a WaitingSum is the same exactly when the placements are.
func (l *askedLane) checkSum(t *testing.T, span clock.Span) {
	t.Helper()
	var listed []byte
	for slot := range l.sessions {
		l.Waiting(slot, func(saved *lane.Saved) {
			if span.Contains(saved.At.End) {
				listed = fmt.Appendln(listed, slot, saved.At.End, saved.At.Err)
			}
		})
	}
	sum, placements := l.WaitingSum(span), string(listed)
	if earlier, known := l.sums[placements]; known && earlier != sum {
		t.Fatalf("on %v the same reports have another sum", span)
	}
	if earlier, known := l.placements[sum]; known && earlier != placements {
		t.Fatalf("on %v other reports have the same sum", span)
	}
	l.sums[placements], l.placements[sum] = sum, placements
}

func TestKeptWaitingWindowsAnswerAsIfSummedAfresh(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 5))
			l, televisions := newAskedLane(2+dice.Uint32N(12)), []*television{}
			for range l.sessions {
				televisions = append(televisions, anyTelevision(dice, seed%4 == 0))
			}
			// People ask about the same few episodes again and again, as rasters need.
			episodes := []int64{start, start}
			for now := int64(start + 1000); now < start+180_000; now += 1000 {
				for slot, tv := range televisions {
					for _, r := range tv.report(dice, now) {
						save(t, l.Lane, uint32(slot), r)
					}
				}
				switch dice.IntN(120) {
				case 0, 1, 2:
					l.seal(t)
				case 3:
					slot := dice.Uint32N(l.sessions)
					televisions[slot].vanishesAt = now
					l.Vacate([]uint32{slot})
				}
				if dice.IntN(8) == 0 {
					episodes[0], episodes[1] = now-dice.Int64N(10_000), start+dice.Int64N(now-start)
				}
				for range dice.IntN(3) {
					from := episodes[dice.IntN(2)] + dice.Int64N(500)
					l.check(t, clock.Span{From: from, To: from + 4000})
					l.checkSum(t, clock.Span{From: from, To: from + 4000})
					l.checkSum(t, clock.Span{From: from - 120_000, To: from + 30_000})
				}
			}
		})
	}
}

// unsyncedLane has sessions that have each sent so many reports with no exchange.
func unsyncedLane(t *testing.T, sessions uint32, reports int64) *askedLane {
	l := newAskedLane(sessions)
	for slot := range sessions {
		for seq := range reports {
			save(t, l.Lane, slot, unsynced(seq))
		}
	}
	return l
}

func unsynced(seq int64) *report.Report {
	return &report.Report{Seq: seq, T: start + 1000*(seq+1), Received: hearing(1000)}
}

func TestAQuestionSumsOnlyTheWaitingReportsOfSessionsThatChanged(t *testing.T) {
	const sessions, waitingEach = 300, clock.LookAhead / 1000
	l := unsyncedLane(t, sessions, 30)
	summedBy := func(change func()) int {
		before := l.SummedWaiting()
		change()
		l.askWithCaches(queryOn(clock.Span{From: start + 25_000, To: start + 29_000}))
		return l.SummedWaiting() - before
	}
	l.WaitingWindows(clock.Span{From: start - 600_000, To: start - 300_000})
	if summed := l.SummedWaiting(); summed != 0 {
		t.Errorf("a question on another time summed %d", summed)
	}
	synced := anchored(30, start+33_000)
	synced.T -= 2000
	for _, step := range []struct {
		after  string
		change func()
		want   int
	}{
		{"nothing yet", func() {}, sessions * waitingEach},
		{"the same question", func() {}, 0},
		{"a seal, as of a room whose televisions are gone", func() { l.seal(t) }, 0},
		{"one report", func() { save(t, l.Lane, 1, unsynced(30)) }, 2 * waitingEach},
		{"an exchange, which moves and settles all of one session's", func() { save(t, l.Lane, 2, synced) }, waitingEach},
		{"a seal, which drops a page that has changed", func() { l.seal(t) }, (sessions - 1) * waitingEach},
	} {
		if summed := summedBy(step.change); summed != step.want {
			t.Errorf("after %s, a question summed %d reports, want %d", step.after, summed, step.want)
		}
	}
}

// A second in which so many reports end counts them by the ms, and no longer lists them.
func TestASecondWithVeryManyWaitingReportsIsMendedToo(t *testing.T) {
	l, oldest := unsyncedLane(t, 550, 10), clock.Span{From: start + 2500, To: start + 3500}
	before := summary.Count(l.WaitingWindows(oldest), oldest)
	save(t, l.Lane, 7, unsynced(10))
	if after := summary.Count(l.WaitingWindows(oldest), oldest); before != 550 || after != 549 {
		t.Errorf("%d reports waited, and %d after one had settled", before, after)
	}
}

// Rasters follow a kept set. Each probe looks through any other for changes.
func TestOnlyWaitingReportsThatMayWellMoveAreLeftOutOfRasters(t *testing.T) {
	l := unsyncedLane(t, 1, 30)
	kept := func() (serials []uint64) {
		for _, set := range l.WaitingWindows(clock.Always) {
			if set.Serial() != 0 {
				serials = append(serials, set.Serial())
			}
		}
		return serials
	}
	before := kept()
	save(t, l.Lane, 0, unsynced(30))
	// A newcomer's first report has no exchange, and its second moves it.
	save(t, l.Lane, 1, &report.Report{Seq: 0, T: start + 28_000})
	kept()
	save(t, l.Lane, 1, &report.Report{Seq: 1, T: start + 29_000, Clock: []report.Exchange{{Sent: start + 28_980, Server: start + 30_000, Received: start + 29_000}}})
	if after := kept(); len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("the kept sets were %v, and are %v", before, after)
	}
}

func TestQuestionsMayShareWaitingWindowsAtOnce(t *testing.T) {
	l := unsyncedLane(t, 20, 20)
	for seq := int64(20); seq < 80; seq += 10 {
		for slot := range l.sessions {
			for next := range int64(10) {
				save(t, l.Lane, slot, unsynced(seq+next))
			}
		}
		q := queryOn(clock.Span{From: start + 1000*seq, To: start + 1000*seq + 6000})
		want := window.Ask(q, l.Roster(), l.summedAfresh(q.Reads()))
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				if got, _, _ := l.askWithCaches(q); !cmp.Equal(want, got, sameAnswers) {
					t.Errorf("at seq %d: %s", seq, cmp.Diff(want, got, sameAnswers))
				}
			})
		}
		readers.Wait()
	}
}
