package episode

// A crowd's lost time is worked out from its lanes' windows, as its reports are too many to read. The windows say in which
// reports each session's tracks were hurt or silent, and the senders' own reports say when there was nothing to lose.
// What is left is the time in which a person's picture or speech was missing or broke up, to about a second.

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Airtime is what a sender's reports say of one stream. Each list is in order, with no overlaps. The zero value knows nothing.
type Airtime struct {
	// On is when they reported it as on, and Off when it had nothing to lose, with the time that its viewers take to get it again.
	On, Off []clock.Span `cbor:",omitempty"`
	// Unmade is when it was on, and its device made little or nothing.
	Unmade []clock.Span `cbor:",omitempty"`
	// Stranded is when it was on, and its sender had no connection to send it by.
	Stranded []clock.Span `cbor:",omitempty"`
	// margins is the part of Off in which speech was sent, just before or after a switch.
	margins spans
}

// Airtimes returns the Airtime of any stream during a span, by its sender's accounts.
// The series are a grid's, with steps of any length. They show whether the audience books a sender's pauses as lost.
func Airtimes(accounts []account.Account, during clock.Span, grid *window.Grid, series []window.Series) func(window.Stream) Airtime {
	audiences := map[window.Stream][]*window.Series{}
	for i := range series {
		audiences[series[i].Stream] = append(audiences[series[i].Stream], &series[i])
	}
	senders, part := sendersOf(cleaned(slices.Clone(withoutFloods(accounts)))), spans{during}
	return func(stream window.Stream) Airtime {
		s := senders[stream.From]
		if s == nil {
			return Airtime{}
		}
		off, sparse := s.idleFor(stream, reachedAny(grid, series, stream))
		sent := s.sendingOf(stream)
		margins := off.within(sent.spoken.bridge(VagueErrMs))
		if stream.Kind != report.Audio {
			off = untilPictureIsBack(append(off, sparse...)).minus(s.failing(stream))
		}
		if paused := s.pausesOf(stream); paused.bookedBy(grid, audiences[stream]) {
			off = append(off, paused.times().widen(report.DefaultDur-switchMs/2)...)
		}
		unmade := unite(slices.Concat(timesWhen(s.outputOf(stream), (*output).starved), s.deadTimes(stream)))
		return Airtime{
			On:       sent.on.bridge(VagueErrMs).within(part),
			Off:      unite(append(off, sparse...)).within(part),
			Unmade:   unmade.bridge(VagueErrMs).within(part),
			Stranded: s.timesOf(stream).stranded.within(part),
			margins:  margins.within(part),
		}
	}
}

// untilPictureIsBack prolongs a picture's pauses. It takes a key frame to come back, and its pause is then booked as a freeze.
func untilPictureIsBack(pauses []clock.Span) spans {
	off := unite(pauses)
	for i := range off {
		off[i] = off[i].Widen(0, twoReportsMs)
	}
	return unite(off)
}

// bookedBy reports whether more of an audience was hit during the pauses than has trouble of its own. Only some of its browsers may book them.
func (p pauses) bookedBy(grid *window.Grid, audience []*window.Series) bool {
	silent, stepMs := p.mostly(), 1000*max(1, grid.StepSeconds)
	var pausedMs, bookedMs int64
	for _, series := range audience {
		for _, c := range series.Cells {
			from := grid.Origin() + c.Step*stepMs
			ms := c.WatchedMs * silent.Overlap(clock.Span{From: from, To: from + stepMs}) / stepMs
			pausedMs, bookedMs = pausedMs+ms, bookedMs+min(ms, c.HitMs+c.QuietMs)
		}
	}
	return pausedMs > 0 && stat.Percent(bookedMs, pausedMs) >= SpikePercent
}

// Then returns the Airtime of two spans together.
func (a Airtime) Then(b Airtime) Airtime {
	both := func(a, b []clock.Span) []clock.Span { return unite(slices.Concat(a, b)) }
	return Airtime{both(a.On, b.On), both(a.Off, b.Off), both(a.Unmade, b.Unmade), both(a.Stranded, b.Stranded), both(a.margins, b.margins)}
}

// LostIn returns the Airtime of a stream whose sender is known to have been lost in a span. The margins of a switch excuse nothing there.
func (a Airtime) LostIn(span clock.Span) Airtime {
	a.Off = spans(a.Off).minus(a.margins.within(spans{span}))
	return a
}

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
