package episode

import (
	"slices"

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
	Moved bool
	// Arrived says that it came to the relay as the episode began, and so cannot show when a fault there began.
	Arrived bool
	// Next is the relay that it went to as the episode began, if the episode went on there and its reports do not show which of the two failed.
	Next          string
	UsualRTT, RTT int64
	// QueuedAt is when the first of its reports that shows a queue ended, and 0 if there is none or its clock is unsure.
	QueuedAt int64
	// TimerLate says that the app, in the foreground, could not even report on time.
	TimerLate bool
	// CountsChecks says that the client counts the relay's responses, as those of release 1.0.0 do not.
	CountsChecks bool
}

// Queued reports whether packets were waiting in line on this session's own link.
func (l *Link) Queued() bool { return l.UsualRTT > 0 && l.RTT >= l.UsualRTT+max(queueMs, l.UsualRTT) }

// phases are an account's reports around an episode.
type phases struct{ usual, during, until []*account.Placed }

// phasesOf sorts reports into those before the span, those in it, and those in it or soon after.
// A session that began in the span takes its baseline from afterwards.
// If the fault may be older than the span, the baseline is the earliest within baselineMs and not the latest.
func phasesOf(a *account.Account, span clock.Span, older bool) (p phases) {
	// One allocation holds them, unless the episode is long. Only the last reports before it can be its baseline.
	const usualUntil = 20
	memory := make([]*account.Placed, 2*usualReports+2*usualUntil)
	p.during, p.until = memory[2*usualReports:][:0:usualUntil], memory[2*usualReports+usualUntil:][:0]
	after, before := memory[usualReports:][:0:usualReports], 0
	for i := range a.Reports {
		switch r, interval := &a.Reports[i], blurred(&a.Reports[i]); {
		case interval.To <= span.From:
			before = i + 1
		case interval.From < span.To:
			p.during, p.until = append(p.during, r), append(p.until, r)
		case interval.From < span.To+feedbackMs-report.DefaultDur:
			p.until = append(p.until, r)
		case len(after) < usualReports:
			after = append(after, r)
		}
	}
	usual := memory[:0:usualReports]
	for i := before - 1; i >= 0; i-- {
		r := &a.Reports[i]
		if blurred(r).To > span.From {
			continue
		}
		if len(usual) == usualReports {
			if !older || r.At.End < span.From-baselineMs {
				break
			}
			usual = slices.Delete(usual, 0, 1)
		}
		usual = append(usual, r)
	}
	slices.Reverse(usual)
	p.usual = usual
	if len(usual) == 0 {
		p.usual = after
	}
	return p
}

func blurred(r *account.Placed) clock.Span {
	blur := max(0, min(int64(r.At.Err), window.Blur)-VagueErrMs/2)
	return r.Interval().Widen(blur, blur)
}

func linkOf(a *account.Account, span clock.Span, older bool) Link {
	p := phasesOf(a, span, older)
	return p.link(a, span)
}

// relayDuring returns the relay that a session was on as a span began, and whether it was on another afterwards.
func relayDuring(a *account.Account, span clock.Span) (relay string, moved bool) {
	for i := range a.Reports {
		// A report names the relay at its end, which may be the one that the session fled to.
		switch r := &a.Reports[i]; {
		case r.Relay == "":
		case r.At.End <= span.From || relay == "":
			relay = r.Relay
		case r.At.End <= span.To+trailMs:
			moved = r.Relay != relay
		}
	}
	return relay, moved
}

// movedAtOnce returns a session's reports from a new relay, if it went there as the episode began.
func (p *phases) movedAtOnce(left string, span clock.Span) []*account.Placed {
	i := slices.IndexFunc(p.during, func(r *account.Placed) bool { return r.Relay != "" && r.Relay != left })
	if i < 0 || i > 0 && p.during[i-1].At.End > span.From+leftAtOnceMs {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.during[i:]), func(r *account.Placed) bool { return r.Relay != p.during[i].Relay })
}

// lostThere reports whether a session's reports from a new relay put the episode on that one: it lost packets there for longer
// than a picture takes to appear. Silence shows nothing, as the other end may not be back yet from a relay that died.
func lostThere(there []*account.Placed, span clock.Span) bool {
	var losingMs int64
	for _, r := range there {
		if isLosing(r) {
			losingMs += r.Interval().Intersect(span).Length()
		}
	}
	return losingMs > keyFrameMs+leftAtOnceMs
}

// Whoever leaves a relay within leftAtOnceMs of an episode's start did not flee from a loss of packets.
const leftAtOnceMs = 2000

// isLosing reports whether a report counts more lost packets on some track than a healthy line has.
func isLosing(r *account.Placed) bool {
	const leastPercent = 10
	heavy := func(lost, all int64) bool { return lost > 0 && 100*lost >= leastPercent*all }
	return slices.ContainsFunc(r.Received, func(t report.Received) bool { return heavy(count(t.Lost), count(t.Packets)+count(t.Lost)) }) ||
		slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return heavy(count(t.Lost), count(t.Packets)) })
}

func (p *phases) link(a *account.Account, span clock.Span) Link {
	var l Link
	l.Relay, l.Moved = relayDuring(a, span)
	switch there := p.movedAtOnce(l.Relay, span); {
	case lostThere(there, span):
		l.Relay, l.Moved = relayDuring(a, clock.Span{From: there[0].At.End, To: span.To})
		l.Arrived = true
	case len(there) > 0 && there[0].At.End+leftAtOnceMs < span.To:
		l.Next = there[0].Relay
	}
	l.CountsChecks = len(p.usual) > 0 && p.usual[0].Responses.Known()
	trips := tripsIn(make([]int64, 0, 4*usualReports), p.usual)
	l.UsualRTT = usualRTT(tripsIn(trips, p.until), len(trips))
	if l.Arrived && l.UsualRTT > 0 {
		// The new relay may be further away, and that is no queue.
		there := slices.DeleteFunc(slices.Clone(a.Reports), func(r account.Placed) bool { return r.Relay != l.Relay })
		l.UsualRTT = max(l.UsualRTT, leastRTT(&account.Account{Reports: there}))
	}
	for _, r := range p.until {
		if r.Relay == l.Relay {
			l.RTT = max(l.RTT, count(r.RTT))
			if l.QueuedAt == 0 && l.Queued() && r.At.Err <= VagueErrMs {
				l.QueuedAt = r.At.End
			}
		}
	}
	l.TimerLate = p.timerRanLate()
	return l
}

// usualRTT is the median of the first so many round trips, which are from before an episode.
// A fault that comes in bouts may have raised most of them. So if they came down and rose again, it is the median of those in the lulls.
func usualRTT(all []int64, before int) int64 {
	median := stat.Median(all[:before])
	if before == 0 || !raised(slices.Min(all), median) {
		return median
	}
	least := slices.Min(all)
	var lulls []int64
	first, ended := slices.IndexFunc(all, func(rtt int64) bool { return raised(least, rtt) }), 0
	for _, rtt := range all[first:] {
		if raised(least, rtt) {
			ended = len(lulls)
		} else {
			lulls = append(lulls, rtt)
		}
	}
	if ended == 0 {
		return median
	}
	return stat.Median(lulls[:ended])
}

// tripsIn appends the round trips of some reports.
func tripsIn(trips []int64, reports []*account.Placed) []int64 {
	for _, r := range reports {
		if r.RTT.Known() {
			trips = append(trips, max(1, count(r.RTT)))
		}
	}
	return trips
}

func raised(usual, rtt int64) bool { return (&Link{UsualRTT: usual, RTT: rtt}).Delayed() }

// timerRanLate reports whether most of the span lies in reports that took much longer than usual: at least two, or one hang.
// A timer on a fixed grid follows each long interval with a short one, whose time counts with it.
func (p *phases) timerRanLate() bool {
	usual := make([]int64, 0, usualReports)
	for _, r := range p.usual {
		usual = append(usual, r.Interval().Length())
	}
	usualMs := stat.Median(usual)
	late, limit := 0, usualMs*lateTimerPercent/100
	var lateMs, allMs int64
	var hung, behind bool
	for _, r := range p.during {
		length := r.Interval().Length()
		allMs += length
		if behind && length < usualMs*catchUpPercent/100 {
			lateMs += length
		}
		behind = limit > 0 && !r.Hidden.On() && length >= limit
		if behind {
			late, lateMs = late+1, lateMs+length
			hung = length-usualMs >= hangMs && !p.playedThrough(r)
		}
	}
	return (late > 1 || hung) && 2*lateMs > allMs
}

// playedThrough reports whether some picture or speech went on as usual in a long report. Only the app's script hung then, and not its device.
func (p *phases) playedThrough(r *account.Placed) bool {
	before := p.usual[len(p.usual)-1]
	return slices.ContainsFunc(r.Received, func(t report.Received) bool {
		if t.Kind == report.Audio {
			talked := rate(t.Packets, r.Interval().Length()) > pausePackets*1000
			return talked && t.ConcealedMs.Known() && count(t.ConcealedMs)+count(t.SilentConcealedMs) == 0
		}
		i := slices.IndexFunc(before.Received, func(u report.Received) bool { return u.Track == t.Track && u.From == t.From })
		if i < 0 || count(t.FreezeMs) > 0 {
			return false
		}
		was, is := before.Received[i].FramesDecoded, t.FramesDecoded
		if !is.Known() {
			was, is = before.Received[i].Packets, t.Packets
		}
		usual := rate(was, before.Interval().Length())
		return usual > 0 && stat.Percent(rate(is, r.Interval().Length()), usual) > 100-deficitPercent
	})
}

// hangMs late is a device that stood still, though it shows in one report only. A busy page's hiccups are shorter.
const hangMs = 1000

// catchUpPercent of the usual interval is shorter than a healthy timer's.
const catchUpPercent = 90

// leastRTT is a session's shortest round trip, or 0.
func leastRTT(a *account.Account) (least int64) {
	for i := range a.Reports {
		if rtt := count(a.Reports[i].RTT); rtt > 0 && (least == 0 || rtt < least) {
			least = rtt
		}
	}
	return least
}

// strained reports whether some of a sender's reports show a full uplink: a queue, or lost packets. It needs no healthy time before them.
func strained(reports []account.Placed, leastRTT int64) bool {
	way := Link{UsualRTT: leastRTT}
	var lost, packets int64
	for i := range reports {
		way.RTT = max(way.RTT, count(reports[i].RTT))
		for _, t := range reports[i].Sent {
			lost, packets = lost+max(0, count(t.Lost)), packets+max(0, count(t.Packets))
			if count(t.Lost) >= leastExplainPackets && stat.Percent(count(t.Lost), count(t.Packets)) >= densePercent {
				return true
			}
		}
	}
	return way.Queued() || way.RTT >= longRTTMs || lost >= leastExplainPackets && stat.Percent(lost, packets) >= PathLossPercent
}

func strainedNear(a *account.Account, i int, leastRTT int64) bool {
	return strained(a.Reports[max(0, i-nearReports):min(len(a.Reports), i+nearReports)], leastRTT)
}

// strainedDuring is strained for a span, and for as long before it as the bandwidth limited the sender.
// A sender that has cut its rate to fit has no queue any more.
func strainedDuring(a *account.Account, span clock.Span, leastRTT int64) bool {
	first := 0
	for i := range a.Reports {
		if a.Reports[i].At.End > span.From {
			first = i
			break
		}
	}
	end := first
	for end < len(a.Reports) && a.Reports[end].Interval().From < span.To+promptFeedbackMs {
		end++
	}
	for first > 0 && slices.ContainsFunc(a.Reports[first-1].Sent, func(t report.Sent) bool { return t.Limited == report.LimitBandwidth }) {
		first--
	}
	return strained(a.Reports[max(0, first-nearReports):end], leastRTT)
}
