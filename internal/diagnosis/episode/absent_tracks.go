package episode

// A track that is absent from a report is not one that was switched off. A relay removes the tracks of a sender who is cut off,
// and an app that replaces its connection has none in between. No counter books that time, so it is worked out from both ends' reports.
// An app also drops the tracks that it does not want, so an absence counts only while one of the two ends had no connection.

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// absence is a run of a viewer's reports that list no track of a sender, whom they were watching just before.
type absence struct {
	reports []account.Placed
	// streams were watched in the report before. Last is that report's index.
	streams []window.Stream
	last    int
	// ended says that the sender was listed again.
	ended bool
}

// absencesIn returns a session's absences, by sender.
func absencesIn(a *account.Account) map[string][]*absence {
	var all map[string][]*absence
	var open map[string]*absence
	for i := 1; i < len(a.Reports); i++ {
		before, r := &a.Reports[i-1], &a.Reports[i]
		if sameSenders(before.Received, r.Received) {
			continue
		}
		if all == nil {
			all, open = map[string][]*absence{}, map[string]*absence{}
		}
		listed := map[string]bool{}
		for _, t := range r.Received {
			if gone := open[t.From]; gone != nil {
				gone.reports, gone.ended = a.Reports[gone.last+1:i], true
				delete(open, t.From)
			}
			listed[t.From] = true
		}
		for _, t := range before.Received {
			if listed[t.From] || !symptom.Watched(&t, before.Hidden.On()) || !isNext(before, r) {
				continue
			}
			if open[t.From] == nil {
				open[t.From] = &absence{reports: a.Reports[i:], last: i - 1}
				all[t.From] = append(all[t.From], open[t.From])
			}
			open[t.From].streams = append(open[t.From].streams, window.Stream{From: t.From, Track: t.Track, Kind: t.Kind})
		}
	}
	return all
}

func sameSenders(a, b []report.Received) bool {
	for i := range min(len(a), len(b)) {
		if a[i].From != b[i].From {
			return false
		}
	}
	return len(a) == len(b)
}

func (gone *absence) span() clock.Span {
	return gone.reports[0].Interval().Cover(gone.reports[len(gone.reports)-1].Interval())
}

// hasNoConnection reports whether a session had no working connection at any time in a report. A client that does not say shows it by having no round trip.
func hasNoConnection(r *account.Placed) bool {
	return r.Connection > report.Connected || !showsLink(r)
}

// reconnecting is the start of the absence for which the viewer was between two connections, and so had no track of anybody.
func (gone *absence) reconnecting(a *account.Account) (span clock.Span) {
	// With no word on the connection, only speech tells, as an app may drop all its pictures by choice.
	if !showsLink(&a.Reports[gone.last]) && !slices.ContainsFunc(gone.streams, func(s window.Stream) bool { return s.Kind == report.Audio }) {
		return clock.Span{}
	}
	for i := gone.last + 1; i < len(a.Reports); i++ {
		switch r := &a.Reports[i]; {
		case len(r.Received) > 0:
			return span
		case !isNext(&a.Reports[i-1], r) || !hangIn(a, i).Empty() || span.Empty() && !hasNoConnection(r):
			return clock.Span{}
		case hasNoConnection(r):
			span = span.Cover(r.Interval())
		}
	}
	// A viewer who gets nothing again may have hung up.
	return clock.Span{}
}

// brokeOff reports whether nothing had come of a stream for some time, as an absence began.
func (v *viewing) brokeOff(gone *absence) bool {
	from := gone.span().From
	last := v.within(clock.Span{From: from - LullMs, To: from - VagueErrMs})
	return len(last) > 0 && !slices.ContainsFunc(last, func(b *sample) bool { return !b.Dark() || b.lostMs == 0 })
}

// measureAbsences works out what a measured stream lost while it was not listed.
// Before the sender's account is read, suspect counts all that it might confirm.
func (v *viewing) measureAbsences(from *Sender, suspect bool) {
	v.unlisted, v.maybeUnlisted = nil, nil
	for _, gone := range v.absences {
		whole, brokeOff := spans{gone.span()}, v.brokeOff(gone)
		own := spans{gone.reconnecting(v.account)}
		off, sparse := from.idle(v.Stream)
		nothingElse := len(gone.reports[0].Received) == 0
		var due spans
		switch {
		case suspect && (brokeOff || gone.ended):
			due = whole
		case brokeOff && from != nil:
			// With others still coming, the app may have chosen them in place of a sender who is well again.
			due = from.sendingOf(v.Stream).on
			if !nothingElse {
				due = due.minus(from.timesOf(v.Stream).heard())
			}
		}
		if from != nil {
			due = unite(slices.Concat(due, from.timesOf(v.Stream).stranded()))
		}
		own, due = unite(own).minus(unite(slices.Concat(off, sparse))), due.bridge(VagueErrMs).within(whole).minus(unite(own))
		if v.Kind != report.Audio {
			due = due.minus(gone.hidden())
		}
		v.unlisted = slices.Concat(v.unlisted, v.allOf(own, BetweenConnections), v.allOf(due, Removed))
		if brokeOff && nothingElse && !suspect && len(due) == 0 {
			// A sender who is cut off cannot report it, and nor can one who has crashed.
			v.maybeUnlisted = append(v.maybeUnlisted, v.allOf(from.unheardIn(whole).minus(off).minus(own), Removed)...)
		}
	}
}

func (gone *absence) hidden() spans {
	var all []clock.Span
	for i := range gone.reports {
		if r := &gone.reports[i]; r.Hidden.On() {
			all = appendSpan(all, r.Interval())
		}
	}
	return unite(all)
}

// allOf returns the losses of all of a stream for some times.
func (v *viewing) allOf(times spans, why Unlisted) (losses []Loss) {
	for _, span := range times {
		losses = append(losses, Loss{Stream: v.Stream, Span: span, LostMs: span.Length(), Unlisted: why})
	}
	return losses
}

// unheardIn returns those of some times on which the sender has no report. The sender may be nil.
func (s *Sender) unheardIn(times spans) spans {
	if s == nil {
		return times
	}
	return times.minus(s.reported)
}

// noteAbsences gives each viewing the absences of its stream. The viewings are sorted.
func noteAbsences(a *account.Account, viewings []*viewing) {
	all := absencesIn(a)
	if len(all) > mostEpisodes {
		// No real session loses so many senders, and each absence takes a pass over its reports.
		return
	}
	for _, v := range viewings {
		for _, gone := range all[v.From] {
			if len(v.absences) < mostEpisodes && slices.Contains(gone.streams, v.Stream) {
				v.absences = append(v.absences, gone)
			}
		}
	}
}

// Unlisted says why a lost stream was not in the viewer's reports. The zero value says that it was.
type Unlisted uint8

const (
	// Removed tracks are those that the platform took away, while their sender had them on.
	Removed Unlisted = iota + 1
	// BetweenConnections is when the viewer's app had closed one connection, and the next did not serve it yet.
	BetweenConnections
)

// evident returns the part of a viewer's episode that is put to the witnesses. It is the part that the reports list, if that is long enough,
// as the witnesses have no track to show the rest on either. Listed says whether it is.
func (s *Episode) evident() (span clock.Span, listed bool) {
	if !s.focus.Empty() {
		return s.focus, true
	}
	first := slices.IndexFunc(s.Losses, func(l Loss) bool { return l.Unlisted != 0 })
	if first < 0 {
		return s.Span, true
	}
	gone := s.Losses[first].Span
	for _, l := range s.Losses[first:] {
		if l.Unlisted != 0 && l.Span.From <= gone.To+LullMs {
			gone = gone.Cover(l.Span)
		}
	}
	switch before, after := (clock.Span{From: s.Span.From, To: gone.From}), (clock.Span{From: gone.To, To: s.Span.To}); {
	case after.Length() > 2*gone.To-2*s.Span.From+keyFrameMs:
		return after, true
	case before.Length() >= twoReportsMs:
		return before, true
	}
	return s.Span, false
}

// describeUnlisted gives an episode that no counter shows the marks of an outage.
func (s *Episode) describeUnlisted() {
	for _, l := range s.Losses {
		if l.Unlisted != 0 {
			s.Dark[l.Kind], s.Short[l.Kind], s.Speech = true, true, s.Speech || l.Kind == report.Audio
			s.Reconnected = s.Reconnected || l.Unlisted == BetweenConnections
		}
	}
	s.Outage, s.HarmPercent, s.darkBy = true, 100, cmp.Or(s.darkBy, s.Span.From)
}

// reconnectionsIn returns the times for which a session that had a track on was between two connections, and had it on again afterwards.
func reconnectionsIn(a *account.Account, find finder) spans {
	var all []clock.Span
	var gap clock.Span
	wasLive := false
	for i := range a.Reports {
		switch r := &a.Reports[i]; {
		case wasLive && len(r.Sent) == 0 && (hasNoConnection(r) || !gap.Empty() && gap.To+connectMs > r.At.End):
			if hasNoConnection(r) {
				gap = gap.Cover(r.Interval())
			}
		case !gap.Empty() && slices.ContainsFunc(r.Sent, isOn):
			all, gap, wasLive = append(all, gap.Cover(clock.Instant(r.Interval().From))), clock.Span{}, isLive(find(r))
		default:
			gap, wasLive = clock.Span{}, showsLink(r) && isLive(find(r))
		}
	}
	return unite(all)
}

func anyTrack(r *account.Placed) *report.Sent {
	return firstLive(r, func(*report.Sent) bool { return true })
}

// findStranded returns when the sender had a stream on and no connection to send it by, and when they were surely in touch with their relay.
func (s *Sender) findStranded(stream window.Stream) (stranded, heard spans) {
	var cutOff, inTouch []clock.Span
	find := s.finder(stream)
	for _, a := range s.accounts {
		cutOff = append(cutOff, reconnectionsIn(a, find)...)
		if gap := s.thrownOutOf(a); !gap.Empty() && isLive(find(lastWithTracks(a))) {
			cutOff = append(cutOff, gap)
		}
		for i := range a.Reports {
			switch r := &a.Reports[i]; {
			case !isLive(find(r)):
			case gaveUpOnRelay(r):
				cutOff = appendSpan(cutOff, r.Interval())
			case r.Connection == report.Connected && count(r.UnheardMs) < LullMs:
				inTouch = appendSpan(inTouch, r.Interval())
			case r.Connection == 0 && answeredIn(a, i):
				inTouch = appendSpan(inTouch, r.Interval().Widen(0, checkGapMs))
			}
		}
	}
	heard = unite(inTouch)
	return unite(cutOff).bridge(VagueErrMs).minus(heard), heard
}

// gaveUpOnRelay reports whether a sender's transport was down. A client that does not say shows it by sending nothing of what it encodes.
func gaveUpOnRelay(r *account.Placed) bool {
	return r.Connection >= report.Disconnected || r.UplinkKbps.Known() && r.UplinkKbps.Thousandths() <= 0 &&
		slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return count(t.Packets) > pausePackets })
}

// prolongWhileStranded lets an audience's outage go on after its viewers' tracks were removed,
// until the sender is answered by their relay, switches the stream off, or is in some viewer's reports again.
func (q *Search) prolongWhileStranded(s *Episode, grid *window.Grid, all []window.Series) {
	from, rest := q.Senders[s.From], clock.Span{From: s.Span.To, To: clock.Always.To}
	if from == nil || !s.Cut || rest.From+LullMs > grid.Span.To || !s.Outage && !slices.Contains(s.Dark[:], true) {
		return
	}
	for i := range all {
		if all[i].From != s.From {
			continue
		}
		// The viewers' reports on the removal straddle a few seconds.
		again := slices.IndexFunc(all[i].Cells, func(c window.Cell) bool { return secondOf(grid, c).From > rest.From+LullMs })
		if again >= 0 {
			rest.To = min(rest.To, secondOf(grid, all[i].Cells[again]).From)
		}
	}
	for _, stream := range s.streams {
		unanswered := from.sendingOf(stream).on.bridge(VagueErrMs).minus(from.timesOf(stream).heard())
		if lost := unanswered.at(rest.From).Intersect(rest); lost.Length() > keyFrameMs {
			s.add(Loss{Stream: stream, Span: lost, LostMs: lost.Length(), Unlisted: Removed})
		}
	}
}

// strandedSender returns a sender who was cut off with a track on for most of a probe's time, or nil.
// A viewer who joined after their tracks were removed, or long ago lost them, has no report that names them.
func (q *Search) strandedSender(sources []window.Source, span clock.Span) (*Stranded, error) {
	var senders []string
	for _, s := range sources {
		if s.Participant != q.Person {
			senders = append(senders, s.Participant)
		}
	}
	senders = slices.Compact(senders)
	if len(senders) > mostSentTracks {
		return nil, nil
	}
	if err := q.read(senders, span.Widen(baselineMs, report.DefaultDur)); err != nil {
		return nil, err
	}
	for _, who := range senders {
		from := q.Senders[who]
		for _, stream := range from.streams(span) {
			if from.timesOf(stream).stranded().Overlap(span) > connectMs {
				return from.strandedAt(span), nil
			}
		}
	}
	return nil, nil
}

// Stranded is a sender who had a track on that did not reach a viewer.
type Stranded struct {
	Session *report.Session
	Relay   string
}
