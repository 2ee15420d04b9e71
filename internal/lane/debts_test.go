package lane_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// firstIDs is a ledger.Namer that keeps five.
type firstIDs struct {
	lane *lane.Lane
	ids  []string
}

func (f *firstIDs) Wants(slot uint32) bool {
	return len(f.ids) < 5 || f.lane.Roster().ID(slot) < f.ids[4]
}

func (f *firstIDs) Take(slot uint32) {
	f.ids = append(f.ids, f.lane.Roster().ID(slot))
	slices.Sort(f.ids)
	f.ids = slices.Compact(f.ids)
	f.ids = f.ids[:min(len(f.ids), 5)]
}

// checkDebts holds a lane's count to what each of its ledgers says.
func checkDebts(t *testing.T, l *lane.Lane, asked ledger.Debts) {
	t.Helper()
	want, got, wantNames, gotNames := asked, asked, firstIDs{lane: l}, firstIDs{lane: l}
	for slot := range uint32(l.Len()) {
		want.Add(slot, l.Ledger(slot), l.Roster().Stay(slot), &wantNames)
	}
	l.CountDebts(&got, &gotNames)
	if got != want || !slices.Equal(gotNames.ids, wantNames.ids) {
		t.Fatalf("got %+v naming %v,\nwant %+v naming %v", got, gotNames.ids, want, wantNames.ids)
	}
}

// pacedClient reports every so many ms, and sends when it has so many reports.
type pacedClient struct {
	session          report.Session
	slot             uint32
	dur, pace        int64
	seq, end, stopAt int64
}

func (c *pacedClient) sendUntil(t *testing.T, l *lane.Lane, dice *rand.Rand, now int64) {
	if now >= c.stopAt || c.end+c.pace*c.dur > now {
		return
	}
	for ; c.end+c.dur <= now && now < c.stopAt; c.seq++ {
		c.end += c.dur
		r := anchored(c.seq, c.end)
		r.Dur = report.N(c.dur)
		switch dice.IntN(1500) {
		case 0:
			continue
		case 1:
			r.Last, c.stopAt = report.FlagIf(true), now
		case 2:
			c.session.LeftAt, c.stopAt = now+dice.Int64N(4000)-3000, now
			l.Register(c.session, now)
		case 3:
			r.Clock = nil
		}
		save(t, l, c.slot, r)
	}
}

func TestALargeLanesDebtsAreThoseOfItsLedgers(t *testing.T) {
	for seed := range uint64(4) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := lane.New(start, start)
		var clients []*pacedClient
		for step := range int64(300) {
			now := start + step*333
			l.Advance(watermark.LogTime{Now: now, Overdue: now - 25_000})
			for len(clients) < 300+int(step) {
				c := &pacedClient{
					session: report.Session{ID: strconv.Itoa(dice.Int()), Participant: "u", JoinedAt: now}, end: now, stopAt: now + dice.Int64N(400_000),
					dur: []int64{990, 1000, 1000, 1000, 1007, 1100, 1101, 5000}[dice.IntN(8)], pace: []int64{1, 10, 10, 10, 10, 18, 45}[dice.IntN(7)],
				}
				c.slot, _ = l.Register(c.session, now)
				clients = append(clients, c)
			}
			for _, c := range clients {
				c.sendUntil(t, l, dice, now)
			}
			if step%70 == 69 {
				l.Seal()
			}
			span := func() clock.Span {
				to := now + 5000 - dice.Int64N([]int64{15_000, 25_000, 90_000}[dice.IntN(3)])
				return clock.Span{From: to - []int64{-5, 0, 300, 1000, 1001, 1099, 1100, 9000, 120_000}[dice.IntN(9)], To: to}
			}
			for range 8 {
				checkDebts(t, l, ledger.Debts{Ends: span(), Open: span(), Now: now - dice.Int64N(2000)})
			}
		}
	}
}

// countedLooks is firstIDs, and counts the ids that it is asked to look at.
type countedLooks struct {
	firstIDs
	looks int
}

func (c *countedLooks) Wants(slot uint32) bool {
	c.looks++
	return c.firstIDs.Wants(slot)
}

func TestNamingTheAwaitedLooksAtFewOfThoseWithGaps(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	l := lane.New(start, start)
	for range 1000 {
		slot, _ := l.Register(report.Session{ID: strconv.Itoa(dice.Int()), Participant: "u", JoinedAt: start}, start)
		save(t, l, slot, anchored(0, start+1000))
		save(t, l, slot, anchored(2, start+3000))
		save(t, l, slot, anchored(3, start+4000+dice.Int64N(2)*20_000))
	}
	asked := ledger.Debts{Ends: clock.Span{From: start, To: start + 9000}, Open: clock.Span{From: start + 5000, To: start + 9000}, Now: start + 9000}
	checkDebts(t, l, asked)
	names := countedLooks{firstIDs: firstIDs{lane: l}}
	l.CountDebts(&asked, &names)
	if asked.Awaited < 400 || names.looks > 10 {
		t.Errorf("%d ids were looked at, to name five of %d", names.looks, asked.Awaited)
	}
}

type nobodyNamed struct{ ledger.Namer }

func (nobodyNamed) Wants(uint32) bool { return false }

// A full lane whose clients gather ten reports, with one in fifty a minute behind, among lanes that have named enough already.
func BenchmarkCountDebts(b *testing.B) {
	dice := rand.New(rand.NewPCG(1, 0))
	l := lane.New(start, start)
	for n := range 8192 {
		behind := dice.Int64N(10_000)
		if n%50 == 0 {
			behind += 60_000
		}
		l.Register(report.Session{ID: strconv.Itoa(n), Participant: "u", JoinedAt: start - behind}, start)
	}
	for b.Loop() {
		to := start - dice.Int64N(10_000)
		debts := ledger.Debts{Ends: clock.Span{From: to - 60_000, To: to}, Open: clock.Span{From: start - 90_000, To: to + 30_000}, Now: start}
		l.CountDebts(&debts, nobodyNamed{})
	}
}
