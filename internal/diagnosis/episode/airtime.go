package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Airtime is what a sender's reports say of one stream, as far as that tells whose reports are worth reading.
// Each list is in order, with no overlaps. The zero value knows nothing.
type Airtime struct {
	// Off is when it had nothing to lose, with the time that its viewers take to get it again. Their trouble then is no reason to read them.
	Off []clock.Span `cbor:",omitempty"`
	// Unmade is when its device made little or nothing, and Stranded when its sender had no connection. Its viewers' windows may not show either.
	Unmade   []clock.Span `cbor:",omitempty"`
	Stranded []clock.Span `cbor:",omitempty"`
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
		if stream.Kind != report.Audio {
			off = untilPictureIsBack(append(off, sparse...)).minus(s.failing(stream))
		}
		if paused := s.pausesOf(stream); paused.bookedBy(grid, audiences[stream]) {
			off = append(off, paused.times().widen(report.DefaultDur-switchMs/2)...)
		}
		unmade := unite(slices.Concat(timesWhen(s.outputOf(stream), (*output).starved), timesWhen(s.outputOf(stream), (*output).thin), s.deadTimes(stream)))
		return Airtime{
			Off:      unite(append(off, sparse...)).within(part),
			Unmade:   unmade.bridge(VagueErrMs).within(part),
			Stranded: s.timesOf(stream).stranded().within(part),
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
	return Airtime{Off: both(a.Off, b.Off), Unmade: both(a.Unmade, b.Unmade), Stranded: both(a.Stranded, b.Stranded)}
}

// AppendOn appends the parts of a span in which the stream had something to lose.
func (a Airtime) AppendOn(all []clock.Span, span clock.Span) []clock.Span {
	return spans(a.Off).appendOutside(all, span)
}
