package client

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/report"
)

const (
	// stepTolerance is how far, in ms, the wall clock may have moved since an exchange before that describes another clock.
	// A time service may step it, or slew it by 83 ms a second.
	stepTolerance = 100
	// longestInterval is the longest believable interval, in ms. Throttled apps take a minute.
	// A longer one means sleep on a system whose steady clock runs through it.
	longestInterval = 90_000
	// watchEvery is how often the clocks are read in any case. Up to wakingGap, in ms, between two readings is time awake.
	watchEvery = time.Second
	wakingGap  = 5000
	// mostUncovered is the most waking time, in ms, that an interval may leave out, and so pass for a sleep.
	mostUncovered = 10_000
	// mostLeftOut is the same for a dur of the app's. It is more than a late timer and a slow reading cost.
	mostLeftOut = 3000
	// retryWithin is how soon, in ms, a report after a refused one is taken for its correction.
	retryWithin = 100
	// driftPerMillion is how fast an exchange loses its worth. The server assumes the same.
	driftPerMillion = 200
	// An exchange is asked for every eagerGap until there are enough to choose from, then every calmGap.
	// Where the steady clock is slewed too, that keeps reports within a second of their place.
	eagerGap = time.Second
	calmGap  = 9 * time.Second
	// believedWithin is how far, in ms, the server allows a clock to be off in a report with no exchange.
	believedWithin = 3000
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
	offset    int64   // of the wall clock from the steady one, when the exchanges were last forgotten
	since     int64   // the steady time at which they were
	lastEnd   int64   // the steady time at which the previous interval ended
	awake     int64   // how much of the time since then the device is known to have run
	overlong  bool    // the report just stamped has no dur of the app's, and its interval is not believable
	short     bool    // it has a dur of the app's, which leaves waking time out
	refused   bool    // no report has been taken since one was refused, at refusedAt
	refusedAt int64
	uncovered bool    // some waking time before lastEnd is in no report, and no seq has been given up for it
	reported  bool    // some report has been taken. The time before the first is no gap between reports.
	lastAsked int64   // steady
	asked     []int64 // the wall times of the open questions since the clock last jumped, newest last
	exchanges []report.Exchange
}

func newTimekeeper(now instant) *timekeeper {
	return &timekeeper{seen: now, offset: now.wall - now.steady, lastEnd: now.steady, lastAsked: now.steady - calmGap.Milliseconds()}
}

// observe forgets all exchanges if the clock has been set, at once or by degrees, or the device has slept: they describe another clock.
func (k *timekeeper) observe(now instant) {
	jump := now.wall - now.steady - k.offset
	if max(jump, -jump) > stepTolerance || now.steady-k.seen.steady > longestInterval {
		k.exchanges, k.asked, k.offset, k.since = nil, nil, now.wall-now.steady, now.steady
	}
	if gap := now.steady - k.seen.steady; gap <= wakingGap {
		k.awake += gap
	}
	k.seen = now
}

// stamp fills in the report's t, clock and, if absent, dur, for an interval that ends at now. Either take or refuse follows.
func (k *timekeeper) stamp(r *report.Report, now instant) {
	k.observe(now)
	if k.refused && now.steady-k.refusedAt > retryWithin {
		k.lastEnd, k.awake, k.uncovered = k.refusedAt, 0, true
	}
	dur := now.steady - k.lastEnd
	k.overlong = dur > longestInterval && r.Dur == 0
	k.short = k.reported && r.Dur != 0 && k.awake-r.Dur.Int() > mostLeftOut
	if k.overlong {
		dur = report.DefaultDur
	}
	r.T, r.Clock, r.Dur = now.wall, k.exchanges, cmp.Or(r.Dur, report.N(dur))
}

// refuse notes that the report just stamped is not sent. Its interval is lost, unless a correction follows at once.
func (k *timekeeper) refuse() { k.refused, k.refusedAt = true, k.seen.steady }

// take ends the interval of the report just stamped. uncovered says that time before it, in which the device ran, is in no report,
// and hung that the report's own counts reach back over that time.
func (k *timekeeper) take() (uncovered, hung bool) {
	hung = k.overlong && k.awake > mostUncovered
	uncovered = k.uncovered || k.short || hung
	k.lastEnd, k.awake, k.refused, k.uncovered, k.reported = k.seen.steady, 0, false, false, true
	return uncovered, hung
}

// farOff reports whether the exchanges show the clock to be further off than the server would allow for without them.
func (k *timekeeper) farOff() bool {
	return slices.ContainsFunc(k.exchanges, func(e report.Exchange) bool {
		return e.Server-e.Received > believedWithin || e.Sent-e.Server > believedWithin
	})
}

// ask says whether an exchange is due, and if so opens it.
func (k *timekeeper) ask(now instant) bool { return k.askBefore(0, now) }

// askBefore is ask for a message that a silence may follow, in which the exchanges would grow too old.
func (k *timekeeper) askBefore(silence time.Duration, now instant) bool {
	k.observe(now)
	gap := max(calmGap-silence, eagerGap)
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
	// Some systems slew the steady clock too. Only the server's answer then shows that earlier exchanges are wrong.
	fresh := all[len(all)-1]
	all = slices.DeleteFunc(all, func(e report.Exchange) bool {
		apart := e.Server - fresh.Server - (e.Sent+e.Received-fresh.Sent-fresh.Received)/2
		return max(apart, -apart) > (width(e)+width(fresh))/2+stepTolerance
	})
	slices.SortStableFunc(all, func(a, b report.Exchange) int { return cmp.Compare(width(a), width(b)) })
	k.exchanges = all[:min(len(all), report.MaxExchanges)]
}
