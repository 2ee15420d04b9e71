package lane_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

const start = 1_799_000_000_000

func save(t testing.TB, l *lane.Lane, slot uint32, r *report.Report) lane.Outcome {
	t.Helper()
	var row report.Row
	row.Set(r)
	if err := l.SetLayout(slot, report.AppendLayout(nil, r)); err != nil {
		t.Fatal(err)
	}
	outcome, err := l.Save(slot, row.Append(nil), new(lane.Scratch))
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func anchored(seq, end int64) *report.Report {
	return &report.Report{Seq: seq, T: end, Clock: []report.Exchange{{Sent: end - 20, Server: end - 10, Received: end}}}
}

// history is a session whose clock steps and sleeps, with runs of reports that have no exchanges.
func history(rng *rand.Rand) []*report.Report {
	var reports []*report.Report
	now, offset, synced := int64(start), rng.Int64N(6000)-3000, true
	flip, dur := []int{2, 10, 200}[rng.IntN(3)], []int64{1000, 1000, 40}[rng.IntN(3)]
	for seq := range 1 + rng.Int64N(700) {
		now += dur
		switch rng.IntN(100) {
		case 0:
			offset += rng.Int64N(8000) - 4000
		case 1:
			now += rng.Int64N(30_000)
		}
		r := &report.Report{Seq: seq, T: now + offset, Dur: report.N(dur)}
		synced = synced != (rng.IntN(flip) == 0)
		if synced {
			r.Clock = []report.Exchange{{Sent: r.T - 80, Server: now - rng.Int64N(80), Received: r.T}}
		}
		reports = append(reports, r)
	}
	reports[len(reports)-1].Last = report.FlagIf(rng.IntN(2) == 0)
	return slices.DeleteFunc(reports, func(*report.Report) bool { return rng.IntN(150) == 0 })
}

func TestPlacementIgnoresArrivalOrder(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		reports := history(rng)
		var row report.Row
		var stamps []clock.Stamp
		for _, r := range reports {
			row.Set(r)
			stamps = append(stamps, clock.StampOf(&row.Head))
		}
		arrivals := append(slices.Clone(reports), reports[:len(reports)/5]...)
		for i := range arrivals {
			j := min(len(arrivals)-1, i+rng.IntN([]int{1, 5, 1000}[seed%3]))
			arrivals[i], arrivals[j] = arrivals[j], arrivals[i]
		}

		l := lane.New(0, start)
		l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
		var d disk
		got := map[int64][]clock.Placement{}
		collect := func(s *lane.Saved) {
			seq := s.Decode(&row).Seq
			got[seq] = append(got[seq], s.At)
		}
		for _, r := range arrivals {
			save(t, l, 0, r)
			if rng.IntN(60) == 0 {
				d.seal(l).Each(0, collect)
				l = d.restart(t)
			}
		}
		l.Open().Each(0, collect)
		l.Waiting(0, collect)
		var placed ledger.Ledger
		for i, s := range stamps {
			want, _ := clock.Place(stamps, i)
			placed.Add(s, want)
			if !slices.Equal(got[s.Seq], []clock.Placement{want}) {
				t.Fatalf("seed %d: seq %d is at %v, want once at %v", seed, s.Seq, got[s.Seq], want)
			}
		}
		// A reach need only be no later than the report allows.
		if diff := cmp.Diff(&placed, l.Ledger(0), cmpopts.EquateEmpty(), cmpopts.IgnoreFields(ledger.Run{}, "Reach")); diff != "" {
			t.Fatalf("seed %d: the ledger differs: %s", seed, diff)
		}
	}
}

// The device's clock is two days fast, which only an exchange shows.
func TestAReportThatMovesLeavesItsFirstPlace(t *testing.T) {
	const fast = 2 * 24 * 3_600_000
	for name, c := range map[string]struct {
		seqs     []int64 // in order of arrival
		anchored int64
	}{
		"the first has no exchange":  {[]int64{0, 1, 2}, 1},
		"the newest two come before": {[]int64{1, 2, 0}, 0},
	} {
		l := lane.New(0, start)
		l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
		var d disk
		for _, seq := range c.seqs {
			r := &report.Report{Seq: seq, T: start + (seq+1)*1000 + fast}
			if seq == c.anchored {
				r.Clock = []report.Exchange{{Sent: r.T - 20, Server: r.T - fast - 10, Received: r.T}}
			}
			save(t, l, 0, r)
			d.seal(l)
			l = d.restart(t)
		}
		if got := l.Ledger(0).Ending().To - start; got != 3001 {
			t.Errorf("%s: the session ends at %+d", name, got)
		}
		if got := l.Watermark(watermark.LogTime{Now: start + 90_000, Overdue: start - 30_000}) - start; got > 3000 {
			t.Errorf("%s: the watermark is at %+d", name, got)
		}
	}
}

func TestASessionWithoutExchangesTakesBoundedMemory(t *testing.T) {
	l := lane.New(0, start)
	l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
	for seq := range int64(3000) {
		save(t, l, 0, &report.Report{Seq: seq, T: start + seq*1000})
	}
	l.Seal()
	if size := len(cborenc.Marshal(l.Snapshot().State())); size > 8000 {
		t.Errorf("state takes %d bytes", size)
	}
}

func TestWatermarkAndLateness(t *testing.T) {
	at := func(seconds int64) watermark.LogTime {
		return watermark.LogTime{Now: start + seconds*1000, Overdue: start + (seconds-120)*1000}
	}
	l := lane.New(0, start)
	host, _ := l.Register(report.Session{ID: "host", Participant: "u-1", JoinedAt: start}, start)
	anna, _ := l.Register(report.Session{ID: "anna", Participant: "u-2", JoinedAt: start}, start)
	expect := func(why string, logTime watermark.LogTime, low, high int64) {
		t.Helper()
		l.Advance(logTime)
		if l.Watermark(logTime) < low || l.Watermark(logTime) > high {
			t.Fatalf("%s: the watermark is at %+d", why, l.Watermark(logTime)-start)
		}
	}
	expect("it waits for the first report", at(5), 0, 0)
	for seq := range int64(200) {
		save(t, l, host, anchored(seq, start+(seq+1)*1000))
	}
	expect("a struggler holds it", at(100), start, start)
	save(t, l, anna, anchored(0, start+3_600_000))
	expect("a future timestamp does not free it", at(101), start, start+3000)
	expect("the allowance frees it", at(150), start+30_000, start+30_000)

	if save(t, l, anna, anchored(1, start+2000)) != lane.Late || save(t, l, anna, anchored(1, start+2000)) != lane.Duplicate {
		t.Error("a report behind the watermark is late, once")
	}
	if save(t, l, anna, anchored(40, start+41_000)) != lane.OnTime {
		t.Error("a report ahead of the watermark is on time")
	}
	l.Register(report.Session{ID: "ben", Participant: "u-3", JoinedAt: start + 20_000}, start+150_000)
	expect("a session registered for the past does not pull it back", at(151), start+30_000, start+30_000)
	var d disk
	d.seal(l)
	for span, want := range map[clock.Span]int{
		{From: start, To: start + 10_000}:          1,
		{From: start, To: start + 25_000}:          2,
		{From: start + 30_000, To: start + 90_000}: 0,
	} {
		if got := d.restart(t).Late(span); got != want {
			t.Errorf("%d late in %+v, want %d", got, span, want)
		}
	}
}

func TestALateSessionIsLateOnlyForItsOwnStay(t *testing.T) {
	l := lane.New(start+500_000, start+600_000)
	l.Register(report.Session{ID: "left", Participant: "u-1", JoinedAt: start, LeftAt: start + 20_000}, start+600_000)
	var ended [2]uint32
	for i := range ended {
		ended[i], _ = l.Register(report.Session{ID: fmt.Sprint("s-", i), Participant: "u-2", JoinedAt: start}, start+600_000)
	}
	last := anchored(0, start+1000)
	last.Last = report.True
	save(t, l, ended[0], last)
	for from, want := range map[int64]int{start: 3, start + 10_000: 2, start + 300_000: 1} {
		if got := l.LateSessionsIn(clock.Span{From: from, To: from + 60_000}); got != want {
			t.Errorf("%d sessions are late from %d s on, want %d", got, (from-start)/1000, want)
		}
	}
}

func TestANewcomerWithASlowClockAndNoExchangeIsNotLate(t *testing.T) {
	l := lane.New(start-1500, start)
	slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
	const slow = 3000
	first := save(t, l, slot, &report.Report{Seq: 0, T: start + 1000 - slow})
	second := save(t, l, slot, &report.Report{Seq: 1, T: start + 2000 - slow, Clock: []report.Exchange{{Sent: start + 1500 - slow, Server: start + 1520, Received: start + 1540 - slow}}})
	if first != lane.OnTime || second != lane.OnTime || l.Late(clock.Always) != 0 {
		t.Errorf("outcomes %v and %v, with %d late", first, second, l.Late(clock.Always))
	}
}

func TestAReportThatOnlyAWrongClockPutInThePastIsNotLate(t *testing.T) {
	for name, c := range map[string]struct {
		slow, watermark int64
		late            bool
	}{
		"45 s slow":                     {slow: 45_000, watermark: start},
		"and late at its true time too": {slow: 45_000, watermark: start + 20_000, late: true},
		"within its error":              {slow: 3000, watermark: start + 1005, late: true},
	} {
		l := lane.New(c.watermark, start)
		slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: c.watermark}, start)
		first := clock.Instant(start + 1000 - c.slow)
		save(t, l, slot, &report.Report{Seq: 0, T: first.From})
		if l.Late(first) != 1 {
			t.Errorf("%s: %d are late where it lies at first", name, l.Late(first))
		}
		var d disk
		d.seal(l)
		l = d.restart(t)
		second := &report.Report{Seq: 1, T: start + 2000 - c.slow}
		second.Clock = []report.Exchange{{Sent: second.T - 20, Server: start + 1990, Received: second.T}}
		save(t, l, slot, second)
		marked := false
		l.Open().Each(slot, func(saved *lane.Saved) { marked = marked || saved.Late })
		if (l.Late(first) > 0) != c.late || marked != c.late || !c.late && l.Late(clock.Always) > 0 {
			t.Errorf("%s: %d are late there, and %d in all; marked: %v", name, l.Late(first), l.Late(clock.Always), marked)
		}
	}
}

// A straggler's batch ends with three reports from after its clock had jumped a minute ahead.
func TestAJumpAheadMovesNoWatermarkUntilAnExchangeConfirmsIt(t *testing.T) {
	const jump = 60_000
	for _, order := range [][]int64{{0, 1, 2, 3, 4}, {3, 4, 0, 1, 2}} {
		l := lane.New(0, start)
		slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
		for _, seq := range order {
			r := anchored(seq, start+(seq+1)*1000)
			if seq >= 2 {
				r.T, r.Clock = r.T+jump, nil
			}
			save(t, l, slot, r)
		}
		logTime := watermark.LogTime{Now: start + 90_000, Overdue: start - 30_000}
		if got := l.Watermark(logTime) - start; got > 5000 {
			t.Errorf("in the order %v, the watermark is at %+d", order, got)
		}
		save(t, l, slot, anchored(5, start+6000+jump))
		if got := l.Watermark(logTime) - start; got < 5000+jump {
			t.Errorf("in the order %v, the watermark is at %+d once it is known to have slept", order, got)
		}
	}
}

func TestAFastClockWithNoExchangeYetMovesNoWatermarkPastItsReports(t *testing.T) {
	for _, fast := range []int64{10_000, 60_000, 3_600_000} {
		l := lane.New(0, start)
		slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
		for seq := range int64(5) {
			save(t, l, slot, &report.Report{Seq: seq, T: start + (seq+1)*1000 + fast})
		}
		if got := l.Watermark(watermark.LogTime{Now: start + 45_000, Overdue: start - 75_000}) - start; got != 5000 {
			t.Errorf("%d ms fast: the watermark is at %+d", fast, got)
		}
	}
}

// The reports end with seq 9, and none has an exchange.
func TestDroppedSeqsLetNoFastClockMoveTheWatermarkPastItsReports(t *testing.T) {
	for _, dropped := range []report.SeqRange{{0, 0}, {0, 8}, {1, 2}, {4, 8}} {
		for _, fast := range []int64{10_000, 60_000, 3_600_000} {
			l := lane.New(0, start)
			slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
			l.Drop(slot, dropped)
			for seq := range int64(10) {
				if seq < dropped.First() || seq > dropped.Last() {
					save(t, l, slot, &report.Report{Seq: seq, T: start + (seq+1)*1000 + fast})
				}
			}
			if got := l.Watermark(watermark.LogTime{Now: start + 45_000, Overdue: start - 75_000}) - start; got < 9000 || got > 10_000 {
				t.Errorf("%d ms fast, without %v: the watermark is at %+d", fast, dropped, got)
			}
		}
	}
}

// The reports end with seq 12, and those from 10 on have no exchange.
func TestAJumpAheadWithNoExchangeJustBeforeItMovesNoWatermark(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		for _, jump := range []int64{0, 60_000} {
			l := lane.New(0, start)
			slot, _ := l.Register(report.Session{ID: "s", Participant: "u", JoinedAt: start}, start)
			for seq := range int64(13) {
				r := anchored(seq, start+(seq+1)*1000)
				if !dropped || seq >= 10 {
					r.T, r.Clock = r.T+seq/10*jump, nil
				}
				if dropped && seq/5 == 1 {
					l.Drop(slot, report.SeqRange{seq, seq})
				} else {
					save(t, l, slot, r)
				}
			}
			if got := l.Watermark(watermark.LogTime{Now: start + 90_000, Overdue: start - 30_000}) - start; got < 10_000 || got > 13_000 {
				t.Errorf("after a jump of %d ms, with 5 to 9 dropped: %v, the watermark is at %+d", jump, dropped, got)
			}
		}
	}
}
