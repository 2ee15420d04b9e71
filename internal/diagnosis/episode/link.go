package episode

import (
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Link is what a session's reports say of its way to its relay during an episode.
type Link struct {
	Relay string
	// Moved says that the same session was on another relay afterwards.
	Moved         bool
	UsualRTT, RTT int64
	// TimerLate says that the app, in the foreground, could not even report on time.
	TimerLate bool
}

// Queued reports whether packets were waiting in line on this session's own link.
func (l *Link) Queued() bool { return l.UsualRTT > 0 && l.RTT >= l.UsualRTT+max(queueMs, l.UsualRTT) }

// phases are an account's reports around an episode.
type phases struct{ usual, during, until []*account.Placed }

// phasesOf sorts reports into those before the span, those in it, and those in it or soon after.
// A session that began in the span takes its baseline from afterwards.
// If the fault may be older than the span, the baseline is the earliest within baselineMs and not the latest.
func phasesOf(a *account.Account, span clock.Span, older bool) (p phases) {
	var after []*account.Placed
	for i := range a.Reports {
		r := &a.Reports[i]
		blur := max(0, min(int64(r.At.Err), window.Blur)-VagueErrMs/2)
		switch interval := r.Interval().Widen(blur, blur); {
		case interval.To <= span.From:
			p.usual = append(p.usual, r)
		case interval.From < span.To:
			p.during, p.until = append(p.during, r), append(p.until, r)
		case interval.From < span.To+feedbackMs-report.DefaultDur:
			p.until = append(p.until, r)
		case len(after) < usualReports:
			after = append(after, r)
		}
	}
	first := max(0, len(p.usual)-usualReports)
	for older && first > 0 && p.usual[first-1].At.End >= span.From-baselineMs {
		first--
	}
	if p.usual = p.usual[first:min(len(p.usual), first+usualReports)]; len(p.usual) == 0 {
		p.usual = after
	}
	return p
}

func linkOf(a *account.Account, span clock.Span, older bool) Link {
	p := phasesOf(a, span, older)
	var l Link
	for i := range a.Reports {
		// A report names the relay at its end, which may be the one that the session fled to.
		switch r := &a.Reports[i]; {
		case r.Relay == "":
		case r.At.End <= span.From || l.Relay == "":
			l.Relay = r.Relay
		case r.At.End <= span.To+trailMs:
			l.Moved = r.Relay != l.Relay
		}
	}
	var usual []int64
	for _, r := range p.usual {
		if r.RTT.Known() {
			usual = append(usual, max(1, count(r.RTT)))
		}
	}
	l.UsualRTT = stat.Median(usual)
	for _, r := range p.until {
		if r.Relay == l.Relay {
			l.RTT = max(l.RTT, count(r.RTT))
		}
	}
	l.TimerLate = p.timerRanLate()
	return l
}

// timerRanLate reports whether most of the span lies in reports, at least two, that took much longer than usual.
// It weighs them by time, since a timer on a fixed grid follows each long interval with a short one.
func (p *phases) timerRanLate() bool {
	var usual []int64
	for _, r := range p.usual {
		usual = append(usual, r.Interval().Length())
	}
	late, limit := 0, stat.Median(usual)*lateTimerPercent/100
	var lateMs, allMs int64
	for _, r := range p.during {
		length := r.Interval().Length()
		allMs += length
		if limit > 0 && !r.Hidden.On() && length >= limit {
			late, lateMs = late+1, lateMs+length
		}
	}
	return late > 1 && 2*lateMs > allMs
}
