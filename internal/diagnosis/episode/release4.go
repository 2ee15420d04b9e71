package episode

// This file serves only package release4, and goes with it. It gives the lost time that release 4.0.0 made of a lane's windows.

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// OffMs is how much of a span the stream had nothing to lose in.
func (a Airtime) OffMs(span clock.Span) int64 { return spans(a.Off).Overlap(span) }

// Mark is a time in which a session's reports show trouble on one stream.
type Mark struct {
	clock.Span
	From string
	// Airtime is the stream's.
	Airtime *Airtime
	// Silent says that nothing came, and nothing was seen to be lost.
	Silent bool
	// Faint says that the mark does not show by itself that anything was lost then, as in a report of a minute.
	Faint bool
	// Unlisted says that the reports had no track of the sender. That is a loss only where it goes on from one, as a relay removes the tracks of one who is cut off.
	Unlisted bool
}

// Reconnections returns the streams that a session lost while it was between two connections, as a ticket counts them.
func Reconnections(a *account.Account) (losses []Loss) {
	for _, absences := range absencesIn(a) {
		for _, gone := range absences {
			span := gone.reconnecting(a)
			for i := 0; i < len(gone.streams) && !span.Empty(); i++ {
				losses = append(losses, Loss{Stream: gone.streams[i], Span: span, LostMs: span.Length(), Unlisted: BetweenConnections})
			}
		}
	}
	return losses
}

// Culprit is a shared fault, as it could reach one session.
type Culprit struct {
	clock.Span
	// Takes says whether the fault can have cost the session a sender's streams.
	Takes func(from string) bool
}

// Aftermath returns the time in which a shared fault's losses lie. Its ends are known to about a second, and a picture comes back only with a key frame.
func Aftermath(fault clock.Span) clock.Span { return fault.Widen(report.DefaultDur, keyFrameMs) }

// LostTime returns what a session lost to each culprit, and then what it lost to none of them. No time is given twice.
// Vague says that its reports are badly placed, so that each mark was widened by up to window.Blur.
func LostTime(marks []Mark, vague bool, culprits []Culprit) [][]clock.Span {
	lost := make([][]clock.Span, len(culprits)+1)
	var taken spans
	for i, c := range culprits {
		runs, reach := c.runsIn(marks), Aftermath(c.Span)
		if len(runs) == 0 {
			continue
		}
		own := trimmed(runs, 0, NoticeMs).within(spans{reach}).minus(taken.near(reach))
		if own.Overlap(reach) >= NoticeMs {
			lost[i], taken = own, append(taken, own...)
			slices.SortFunc(taken, byStart)
		}
	}
	sure := make(spans, 0, len(marks))
	for j := range marks {
		switch m := &marks[j]; {
		case m.Faint, m.Unlisted:
		case m.Silent:
			sure = append(sure, m.appendUnexcused(nil).within(spans(m.Airtime.On).near(m.Span))...)
		default:
			sure = m.appendUnexcused(sure)
		}
	}
	var rest spans
	for _, run := range trimmed(runsOf(sure), one(vague)*window.Blur, 0) {
		rest = taken.appendOutside(rest, run)
	}
	lost[len(culprits)] = slices.DeleteFunc(rest, func(run clock.Span) bool { return run.Length() < NoticeMs })
	return lost
}

// runsIn returns a session's runs of trouble that the fault can have caused.
func (c Culprit) runsIn(marks []Mark) spans {
	var shown, unlisted spans
	reach := Aftermath(c.Span)
	for i := range marks {
		switch m := &marks[i]; {
		case !m.Overlaps(reach) || !c.Takes(m.From):
		case m.Unlisted:
			unlisted = append(unlisted, m.Span)
		default:
			shown = m.appendUnexcused(shown)
		}
	}
	seen := runsOf(shown)
	runs := slices.Clone(seen)
	if len(unlisted) > 0 {
		runs = runsOf(append(unlisted, seen...))
	}
	return slices.DeleteFunc(runs, func(run clock.Span) bool { return !run.Overlaps(c.Span) || seen.Overlap(run) == 0 })
}

// Excused reports whether its sender had nothing to send during all of a mark.
func (m *Mark) Excused() bool { return m.Airtime.OffMs(m.Span) == m.Length() }

// appendUnexcused appends the parts of a mark in which its sender had something to send.
func (m *Mark) appendUnexcused(all spans) spans {
	return spans(m.Airtime.Off).appendOutside(all, m.Span)
}

// runsOf joins marks that follow each other, and drops the slivers that a pause leaves of a report.
// It reuses the memory of the marks, as a keynote has millions.
func runsOf(marks spans) spans {
	slices.SortFunc(marks, byStart)
	runs := marks[:0]
	for _, m := range marks {
		if last := len(runs) - 1; last >= 0 && m.From <= runs[last].To+VagueErrMs {
			runs[last].To = max(runs[last].To, m.To)
		} else {
			runs = append(runs, m)
		}
	}
	return slices.DeleteFunc(runs, func(run clock.Span) bool { return run.Length() < report.DefaultDur-VagueErrMs })
}

// trimmed takes half a report and some blur off each end of each run, as trouble begins and ends anywhere within a report. It leaves leastMs of each.
func trimmed(runs spans, blur, leastMs int64) (kept spans) {
	for _, run := range runs {
		cut := min(report.DefaultDur/2+blur, (run.Length()-leastMs)/2)
		kept = append(kept, run.Widen(-cut, -cut))
	}
	return kept
}
