package shard_test

import (
	"strings"
	"testing"

	"example.com/freezeframe/report"
)

func TestTheReportsOfASlowClockAreKeptForTheRetention(t *testing.T) {
	const retention, sent, misled = 20 * 60_000, 40, "eight days, with exchanges that say so too"
	r := newRig(1, 8, start, 1000, retention)
	defer r.close()
	joined := r.now - sent*1000
	slow := map[string]int64{"nearly the retention": retention - 60_000, "eight days": 8 * oneDay, "since 1970": joined, misled: 8 * oneDay}
	for room, by := range slow {
		at := r.register(room, report.Session{ID: "kiosk", Participant: "u-1", JoinedAt: joined})
		for seq := range sent {
			one := spoken(joined-by, seq, false, 0)
			if room != misled {
				one.Clock = nil
			}
			r.send(at, one)
		}
	}
	r.sealNow()
	r.runTo(joined + retention)
	r.sealAndRestart(r.shards[0])
	r.sealNow()
	for room := range slow {
		if kept := len(r.lines(room)) - 1; kept != sent {
			t.Errorf("a clock that is slow by %s has %d of its %d reports left", room, kept, sent)
		}
	}
}

// Its twin is in TestASlowClocksBareBacklogIsTheTwinOfOneThatIsLate. Nothing is lost, and one exchange in the first report is enough.
func TestAStragglerWithASlowClockIsLateOnlyUntilItsFirstExchange(t *testing.T) {
	const slow, offline = 5 * 60_000, 40
	for _, bare := range []int{0, offline} {
		r := newRig(1, 8, start, 120_000, oneDay)
		t.Cleanup(r.close)
		r.meet("room", "earlier", 60, "u-0")
		r.runTo(r.now + slow)
		joined := r.now
		at := r.register("room", report.Session{ID: "anna", Participant: "u-1", JoinedAt: joined})
		r.runTo(joined + (offline+1)*1000)
		before := len(r.lines("room"))
		for seq := range offline + 1 {
			one := spoken(joined-slow, seq, false, 0)
			one.Clock[0].Server += slow
			if seq < bare {
				one.Clock = nil
			}
			r.send(at, one)
		}
		lines := r.lines("room")
		saved, late := len(lines)-before, strings.Count(strings.Join(lines, ""), `"late":true`)
		if saved != offline+1 || late > bare || late == 0 && bare > 0 {
			t.Errorf("with %d bare reports, %d are saved and %d are late", bare, saved, late)
		}
	}
}
