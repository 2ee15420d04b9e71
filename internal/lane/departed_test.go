package lane_test

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// twin is one of two lanes that are told the same.
type twin struct {
	*lane.Lane
	disk
	sealed []*lane.Stretch
}

// recallIf makes a lean twin whole, as a shard would.
func (w *twin) recallIf(t *testing.T, needed bool) {
	t.Helper()
	if needed && w.Lean() {
		if err := w.Recall(w.read()); err != nil {
			t.Fatal(err)
		}
	}
}

// sight is all that a twin shows.
type sight struct {
	Watermark int64
	Late      int
	Sessions  []report.Session
	Ledgers   []ledger.Ledger
	Reports   [][]clock.Placement
}

func (w *twin) sight(logTime watermark.LogTime) sight {
	s := sight{Watermark: w.Watermark(logTime), Late: w.Late(clock.Always), Sessions: w.Sessions(), Reports: make([][]clock.Placement, w.Roster().Len())}
	for slot := range uint32(w.Roster().Len()) {
		s.Ledgers = append(s.Ledgers, *w.Ledger(slot))
		collect := func(saved *lane.Saved) { s.Reports[slot] = append(s.Reports[slot], saved.At) }
		for _, stretch := range w.sealed {
			stretch.Each(slot, collect)
		}
		w.Open().Each(slot, collect)
		w.Waiting(slot, collect)
	}
	return s
}

func nthSession(n int, joined int64) report.Session {
	return report.Session{ID: strconv.Itoa(n), Participant: "u", JoinedAt: joined}
}

// event draws something that a backend or a client does, mostly about the newest sessions, and gives its outcome on a lane.
func event(t *testing.T, rng *rand.Rand, known *lane.Lane, now int64) func(*twin) any {
	count := known.Roster().Len()
	slot := uint32(max(0, count-1-rng.IntN(1+rng.IntN(2)*rng.IntN(1+count))))
	kind, back := rng.IntN(20), rng.Int64N(3)*rng.Int64N(2)
	switch {
	case kind == 0 || count == 0:
		return func(l *twin) any {
			s := nthSession(count, now-back*4000)
			l.recallIf(t, l.MayHaveShed(s.ID))
			slot, check := l.Register(s, now)
			return [2]uint32{slot, check}
		}
	case kind == 1:
		again := nthSession(int(slot), 0)
		again.LeftAt = rng.Int64N(2) * (now + rng.Int64N(20_000) - 10_000)
		return func(l *twin) any {
			l.recallIf(t, l.MayHaveShed(again.ID))
			got, check := l.Register(again, now)
			return [3]any{got, check, l.Admits(slot, check)}
		}
	case kind == 2:
		seq := known.Ledger(slot).Next() + back
		return func(l *twin) any {
			l.recallIf(t, !l.Seated(slot))
			l.Drop(slot, report.SeqRange{seq, seq + 1})
			return nil
		}
	}
	r := anchored(max(0, known.Ledger(slot).Next()-back+int64(rng.IntN(15)/14)), now-back*3000+int64(rng.IntN(40)/39)*9000)
	r.Last = report.FlagIf(rng.IntN(12) == 0)
	if rng.IntN(15) == 0 {
		r.Clock = nil
	}
	layout, _ := report.ParseLayout(report.AppendLayout(nil, r))
	return func(l *twin) any {
		l.recallIf(t, !l.Seated(slot))
		return [2]any{l.Hear(slot, layout.Hash), save(t, l.Lane, slot, r)}
	}
}

func checkMayOwe(t *testing.T, l *lane.Lane, before int64) {
	t.Helper()
	listed := map[uint32]int{}
	for slot := range l.MayOwe(before) {
		listed[slot]++
	}
	for slot, s := range l.Sessions() {
		owed := l.Ledger(uint32(slot)).Owed(&s, clock.Always, before)
		if times := listed[uint32(slot)]; times > 1 || times == 0 && owed > 0 {
			t.Fatalf("slot %d owes %d reports, and is listed %d times", slot, owed, times)
		}
	}
	checkDebts(t, l, ledger.Debts{Ends: clock.Span{From: before - 9000, To: before - 1500}, Open: clock.Span{From: before - 3000, To: before + 9000}, Now: before})
}

func compare(t *testing.T, seed uint64, steady, shaky *twin, now int64) {
	t.Helper()
	logTime := watermark.LogTime{Now: now, Overdue: now - 4000}
	if diff := cmp.Diff(steady.sight(logTime), shaky.sight(logTime), cmpopts.EquateEmpty()); diff != "" {
		t.Fatalf("seed %d, second %d: %s", seed, (now-start)/1000, diff)
	}
	endings := maps.Collect(shaky.Endings())
	for slot := range uint32(steady.Len()) {
		if want := steady.Ledger(slot).Ending(); endings[slot] != want || len(endings) != steady.Len() {
			t.Fatalf("seed %d, second %d: slot %d of %d ends %+v, want %+v", seed, (now-start)/1000, slot, len(endings), endings[slot], want)
		}
	}
}

// One twin is never sealed, so nobody departs from it. The other is sealed, made lean and restarted at random.
func TestDepartureChangesNothingThatALaneShows(t *testing.T) {
	departures := 0
	const remarksFrom = 60
	for seed := range uint64(remarksFrom + 20) {
		rng := rand.New(rand.NewPCG(seed, 2))
		steady, shaky := &twin{Lane: lane.New(0, start)}, &twin{Lane: lane.New(0, start)}
		for now := int64(start); now < start+100_000; now += 1000 {
			logTime := watermark.LogTime{Now: now, Overdue: now - 4000}
			steady.Advance(logTime)
			shaky.Advance(logTime)
			if rng.IntN(3) == 0 {
				shaky.sealed = append(shaky.sealed, shaky.seal(shaky.Lane))
				if rng.IntN(4) == 0 {
					shaky.Lane = shaky.restart(t)
					compare(t, seed, steady, shaky, now+rng.Int64N(10_000))
					checkMayOwe(t, shaky.Lane, now-rng.Int64N(20_000)+3000)
					checkMayOwe(t, shaky.Lane, now+10_000+int64(seed)*500)
					shaky.Advance(logTime)
				} else if rng.IntN(3) > 0 {
					shaky.Shed()
				}
				departures += shaky.Len() - shaky.writing.State().Seated
			}
			for range rng.IntN(8) {
				if do := event(t, rng, steady.Lane, now); do(steady) != do(shaky) {
					t.Fatalf("seed %d, second %d: the outcomes differ", seed, (now-start)/1000)
				}
			}
			if seed >= remarksFrom && steady.Len() > 0 && rng.IntN(4) == 0 {
				again := nthSession(rng.IntN(steady.Len()), 0)
				again.Remark = report.Remark{LeftReason: "removed"[:rng.IntN(3)], Measured: report.Flag(rng.IntN(3))}
				shaky.recallIf(t, shaky.MayHaveShed(again.ID))
				steady.Register(again, now)
				shaky.Register(again, now)
			}
			if rng.IntN(10) > 0 {
				continue
			}
			shaky.recallIf(t, true)
			checkMayOwe(t, shaky.Lane, now-rng.Int64N(20_000)+3000)
			compare(t, seed, steady, shaky, now+5000)
		}
	}
	if departures == 0 {
		t.Error("nobody departed")
	}
}

func TestACheckpointHoldsOnlyThosePresent(t *testing.T) {
	l := lane.New(0, start)
	for n := range 3000 {
		now := start + int64(n)*1000
		l.Advance(watermark.LogTime{Now: now, Overdue: now - 10_000})
		slot, _ := l.Register(nthSession(n, now), now)
		r := anchored(0, now+1000)
		r.Last, r.Relay = report.FlagIf(n%2 == 0), strconv.Itoa(n)
		l.Hear(slot, 0)
		save(t, l, slot, r)
		l.Register(nthSession(0, 0), now) // one that keeps coming back
		l.Seal()
	}
	snapshot := l.Snapshot()
	state, written := snapshot.State(), len(snapshot.Roster.Bytes)+len(snapshot.Departed.Bytes)
	if state.Seated > 12 || len(state.Layouts) > 12 || state.Lengths.Departed > 2*40*3000 || written > 3*40 {
		t.Errorf("%d sessions and %d layouts are stored, and %d bytes of lists of %+v", state.Seated, len(state.Layouts), written, state.Lengths)
	}
	l.Shed()
	if l.Roster().Len() != state.Seated {
		t.Errorf("a lean lane's roster has %d sessions", l.Roster().Len())
	}
}
