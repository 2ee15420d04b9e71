package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

const (
	// promptMs before the newest report, every client that sends each report at once has reported.
	promptMs = 1500
	// GatheredMs before it, so has every client that gathers ten healthy reports.
	GatheredMs = promptMs + 10*report.DefaultDur
)

// Gathering returns the time on which the troubled have reported and the healthy may not have. It is empty if that is after the group's episode.
// The present is taken from the reports that were read and not from a clock, so that the same reports always give the same verdict.
func (q *Search) Gathering(g *Group) clock.Span {
	core := g.Episodes[0].CoreSpan()
	newest := max(q.newestReport(), core.To)
	if newest-GatheredMs >= core.To || !q.mayBePresent(newest) {
		return clock.Span{}
	}
	return clock.Span{From: newest - GatheredMs, To: newest - promptMs}
}

// Audience is a sender's viewers on one relay.
type Audience struct{ From, Relay string }

// Attendance counts an audience during the time in which reports may be gathered, and those of it who have reported on its last second.
type Attendance struct{ Present, Heard int }

// AskAttendance has the next round count the audiences of a group's senders while reports may be gathered. The result awaits that.
func (q *Search) AskAttendance(g *Group) func() (map[Audience]Attendance, error) {
	if g.rollCall == nil {
		g.rollCall = &pendingProbe{Probe: q.rollCallOn(g)}
		q.pendingProbes = append(q.pendingProbes, g.rollCall)
	}
	return func() (map[Audience]Attendance, error) {
		if g.rollCall.answer == nil {
			if _, err := q.round(Question{}); err != nil {
				return nil, err
			}
		}
		return attendanceIn(g.rollCall.answer.Spelled().Outcomes), nil
	}
}

func (q *Search) rollCallOn(g *Group) window.Probe {
	gathering := q.Gathering(g)
	until := min(gathering.To, g.Episodes[0].CoreSpan().To, q.Reads.To-window.Reach-report.DefaultDur)
	// Whole seconds let a storm's tickets ask the same few questions.
	const second = 1000
	span := clock.Span{From: (gathering.From/second-1)*second + second/2, To: (until-1)/second*second + second/2}
	var senders []string
	for _, e := range g.Episodes {
		senders = append(senders, e.From)
	}
	return window.RollCall(senders, span, q.Reads)
}

// pendingProbe is a probe that goes with the next round, whatever that is for.
type pendingProbe struct {
	window.Probe
	answer *window.ProbeAnswer
}

// gridOn is the grid of the streams that a group lost.
func (q *Search) gridOn(g *Group, span clock.Span) window.Grid {
	grid := window.Grid{Span: span}
	grid.Span.From = max(span.From, q.Reads.From+report.DefaultDur)
	for _, e := range g.Episodes {
		grid.From = append(grid.From, e.From)
		for _, stream := range e.streams {
			grid.Tracks = append(grid.Tracks, stream.Track)
		}
	}
	slices.Sort(grid.Tracks)
	return grid
}

func attendanceIn(roll []window.Outcome) map[Audience]Attendance {
	counts := make(map[Audience]Attendance, len(roll))
	for i := range roll {
		o := &roll[i]
		counts[Audience{o.From, o.Relay}] = Attendance{o.Classes[window.Heard] + o.Classes[window.Unheard], o.Classes[window.Heard]}
	}
	return counts
}

// awaitsSenders reports whether the suspected losses of some stream would be noticed, counting those after its sender's last report.
// Only the sender's reports tell such a loss from a pause or a smaller layer, and they may be gathered or behind.
func (q *Search) awaitsSenders(suspected []Loss) bool {
	unconfirmed := map[window.Stream]int64{}
	for _, l := range suspected {
		unconfirmed[l.Stream] += share(l.LostMs, l.Span, q.Span.Intersect(q.Senders[l.From].unheardOn(l.Stream)))
		if Noticeable(l.Kind, unconfirmed[l.Stream]) {
			return true
		}
	}
	return false
}

// unheardOn returns the time since the sender's last report, if their session goes on and the stream was flowing then.
func (s *Sender) unheardOn(stream window.Stream) clock.Span {
	if s == nil || len(s.reported) == 0 || !s.goesOn() {
		return clock.Span{}
	}
	heard := s.reported[len(s.reported)-1].To
	off, sparse := s.idle(stream)
	if last := (clock.Span{From: heard - promptMs, To: heard}); off.Overlap(last)+sparse.Overlap(last) > 0 {
		return clock.Span{}
	}
	return clock.Span{From: heard, To: clock.Always.To}
}

// goesOn reports whether some session of the sender's has not ended. One that fell silent long before another did, as after a reload, has.
func (s *Sender) goesOn() bool {
	newest := clock.Always.From
	for _, a := range s.accounts {
		if len(a.Reports) > 0 {
			newest = max(newest, a.Reports[len(a.Reports)-1].At.End)
		}
	}
	return slices.ContainsFunc(s.accounts, func(a *account.Account) bool {
		if len(a.Reports) == 0 {
			return false
		}
		last := &a.Reports[len(a.Reports)-1]
		return !last.Last.On() && last.At.End > newest-GatheredMs
	})
}

// audienceGathers reports whether all of the person's viewers on some relay have yet to report on the span's end, and fell silent so lately that they may be gathering.
func (q *Search) audienceGathers(grid *window.Grid, audience []window.Series) bool {
	newest, own := q.newestReport(), q.Senders[q.Person]
	if own == nil || !own.goesOn() || !q.mayBePresent(newest) {
		return false
	}
	heard := map[string]int64{}
	for _, s := range audience {
		if n := len(s.Cells); n > 0 {
			heard[s.Relay] = max(heard[s.Relay], secondOf(grid, s.Cells[n-1]).To)
		}
	}
	for _, until := range heard {
		if until > newest-GatheredMs && until < min(q.Span.To, newest)-TailMs {
			return true
		}
	}
	return false
}

// mayBePresent reports whether the newest report that was read may be the newest that there is. It is not if the search has read all that it may.
func (q *Search) mayBePresent(newest int64) bool { return newest+2*report.DefaultDur < q.Reads.To }

// newestReport is when the latest report ends that the search has read.
func (q *Search) newestReport() int64 {
	newest := q.audienceHeard
	note := func(a *account.Account) {
		if n := len(a.Reports); n > 0 {
			newest = max(newest, a.Reports[n-1].At.End-int64(a.Reports[n-1].At.Err))
		}
	}
	for i := range q.Accounts {
		note(&q.Accounts[i])
	}
	for _, sender := range q.Senders {
		for _, a := range sender.accounts {
			note(a)
		}
	}
	return newest
}
