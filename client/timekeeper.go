package client

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/report"
)

const (
	// stepTolerance is how far, in ms, the wall clock may move against the steady one between two
	// readings before it is taken to have stepped. Slewing moves it by a millisecond a second at most.
	stepTolerance = 100
	// longestInterval is the longest believable interval, in ms. Throttled apps take a minute.
	// A longer one means sleep on a system whose steady clock runs through it.
	longestInterval = 90_000
	// driftPerMillion is how fast an exchange loses its worth. The server assumes the same.
	driftPerMillion = 200
	// An exchange is asked for every eagerGap until there are enough to choose from, then every calmGap.
	eagerGap = time.Second
	calmGap  = 30 * time.Second
	// A slow link has several questions under way.
	openQuestions = 16
)

// instant is one reading of both clocks, in ms. The steady clock never steps, but may stop during sleep.
type instant struct{ wall, steady int64 }

func systemClock() func() instant {
	origin := time.Now()
	return func() instant {
		now := time.Now()
		return instant{wall: now.UnixMilli(), steady: now.Sub(origin).Milliseconds()}
	}
}

// timekeeper stamps reports with their time and with the best exchanges made on the same clock.
type timekeeper struct {
	seen      instant // the latest reading
	lastEnd   int64   // the steady time at which the previous interval ended
	lastAsked int64   // steady
	asked     []int64 // the wall times of the open questions since the clock last jumped, newest last
	exchanges []report.Exchange
}

func newTimekeeper(now instant) *timekeeper {
	return &timekeeper{seen: now, lastEnd: now.steady, lastAsked: now.steady - calmGap.Milliseconds()}
}

// observe forgets all exchanges if the clock has stepped or the device has slept: they describe another clock.
func (k *timekeeper) observe(now instant) {
	jump := (now.wall - k.seen.wall) - (now.steady - k.seen.steady)
	if max(jump, -jump) > stepTolerance || now.steady-k.seen.steady > longestInterval {
		k.exchanges, k.asked = nil, nil
	}
	k.seen = now
}

// stamp ends the interval at now, and fills in the report's t, clock and, if absent, dur.
func (k *timekeeper) stamp(r *report.Report, now instant) {
	k.observe(now)
	dur := now.steady - k.lastEnd
	if dur > longestInterval {
		dur = report.DefaultDur
	}
	k.lastEnd = now.steady
	r.T, r.Clock, r.Dur = now.wall, k.exchanges, cmp.Or(r.Dur, report.N(dur))
}

// ask says whether an exchange is due, and if so opens it.
func (k *timekeeper) ask(now instant) bool {
	k.observe(now)
	gap := calmGap
	if len(k.exchanges) < report.MaxExchanges {
		gap = eagerGap
	}
	if now.steady-k.lastAsked < gap.Milliseconds() {
		return false
	}
	k.lastAsked, k.asked = now.steady, append(k.asked[max(0, len(k.asked)+1-openQuestions):], now.wall)
	return true
}

// answer closes the exchange that was opened at sent, and keeps it if it is among the tightest.
func (k *timekeeper) answer(sent, server int64, now instant) {
	k.observe(now)
	open := slices.Index(k.asked, sent)
	if open < 0 || now.wall < sent || server <= 0 || server >= report.MaxTime {
		return
	}
	k.asked = slices.Delete(k.asked, open, open+1)
	width := func(e report.Exchange) int64 {
		return e.Received - e.Sent + 2*(now.wall-e.Sent)*driftPerMillion/1_000_000
	}
	all := slices.Concat(k.exchanges, []report.Exchange{{Sent: sent, Server: server, Received: now.wall}})
	slices.SortStableFunc(all, func(a, b report.Exchange) int { return cmp.Compare(width(a), width(b)) })
	k.exchanges = all[:min(len(all), report.MaxExchanges)]
}
