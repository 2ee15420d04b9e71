package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// PeerLink is what another session on a relay says of its own way to it during an episode.
// A sender cannot tell its uplink from its relay. Its peers can: a relay that is overloaded delays them too,
// and one that has stopped answers none of them.
type PeerLink struct {
	Link
	Session *report.Session
	// Timed says that its reports have a round trip from before the episode and one from during it.
	Timed bool
	// Answers is of the reports in which it got no media at all.
	Answers
	// Throughout is the same of all its reports in the episode.
	Throughout Answers
	// Checks is of all its reports that count the relay's responses. Each response is 1000.
	Checks Answers

	account *account.Account
	// span is the time that was read.
	span clock.Span
}

// Answers counts the round trips that a session measured in some of its reports. A round trip goes stale until the relay answers.
type Answers struct {
	// Seen is how many, and Due how many there would have been at its usual pace. Both are in thousandths.
	Seen, Due int64
	// Ms is the time of those reports.
	Ms int64
}

func (a Answers) fellShort() bool { return a.Seen < a.Due }

func peerLinkOf(a *account.Account, span clock.Span, older bool) PeerLink {
	p := PeerLink{Link: linkOf(a, span, older), Session: &a.Session, Answers: answersOf(a, span, gotNothing), account: a, span: span}
	p.Checks = checksOf(a, span)
	p.Throughout = answersOf(a, span, func(r *account.Placed) bool { return r.Interval().Overlaps(span) })
	p.Timed = slices.ContainsFunc(a.Reports, func(r account.Placed) bool {
		return r.Interval().Overlaps(span) && (r.RTT.Known() && p.UsualRTT > 0 || r.Responses.Known())
	})
	return p
}

// ViewersLink returns the same of the viewer whose episode it is.
func (s *Episode) ViewersLink() PeerLink { return peerLinkOf(s.Viewer, s.CoreSpan(), s.HiddenStart) }

// Reports returns those of the peer that were read: of the episode, and of the time before it.
func (p *PeerLink) Reports() []account.Placed { return p.account.Reports }

// WaitedAlready reports whether the peer's round trip had risen before the episode. That it rose no further then shows nothing.
func (p *PeerLink) WaitedAlready() bool { return raised(leastRTT(p.account), p.UsualRTT) }

// NeverConnected reports whether the peer's connection was still to be made.
func (p *PeerLink) NeverConnected() bool { return NeverConnected(p.account, p.span) }

// SpeechBeside returns how many packets of the sender's speech the viewer got, and how many a peer got in the same time.
// Both are 0 unless the reports of both count them all through it.
func (s *Episode) SpeechBeside(p *PeerLink) (own, theirs int64) {
	own, ownKnown := speechIn(s.Viewer, s.From, p.span)
	theirs, theirsKnown := speechIn(p.account, s.From, p.span)
	if !ownKnown || !theirsKnown {
		return 0, 0
	}
	return own, theirs
}

func speechIn(a *account.Account, from string, span clock.Span) (packets int64, known bool) {
	var ms int64
	for i := range a.Reports {
		r := &a.Reports[i]
		if !r.Interval().Overlaps(span) || r.At.Err > VagueErrMs || r.Interval().Length() > vagueDurMs {
			continue
		}
		counted := false
		for j := range r.Received {
			if t := &r.Received[j]; t.From == from && t.Kind == report.Audio && t.Packets.Known() && !t.EverPaused() {
				packets, counted = packets+share(min(mostCount, max(0, count(t.Packets))), r.Interval(), span), true
			}
		}
		if counted {
			ms += r.Interval().Intersect(span).Length()
		}
	}
	return packets, ms+VagueErrMs >= span.Length()
}

// Delays returns those of the peer in the episode, and before it.
func (p *PeerLink) Delays() (during, before Delays) {
	for i := range p.account.Reports {
		r := &p.account.Reports[i]
		way, tally := Link{UsualRTT: p.UsualRTT, RTT: count(r.RTT)}, &during
		switch {
		case !r.RTT.Known():
			continue
		case blurred(r).To+leadGapMs <= p.span.From:
			tally = &before
		case !r.Interval().Overlaps(p.span.Widen(0, promptFeedbackMs)):
			continue
		}
		*tally = tally.Plus(Delays{one(way.Delayed()), 1, way.RTT - way.UsualRTT})
	}
	return during, before
}

// Delays counts the reports with a round trip that rose, of all that have one, and has the greatest rise.
type Delays struct{ Some, Of, MostMs int64 }

// Plus returns those of both.
func (d Delays) Plus(o Delays) Delays {
	return Delays{d.Some + o.Some, d.Of + o.Of, max(d.MostMs, o.MostMs)}
}

// Outlasts reports whether the viewer lost the sender's speech for far longer than a peer did, wherever their clocks put that.
func (s *Episode) Outlasts(p *PeerLink) bool {
	hurtMs := func(a *account.Account, span clock.Span) (ms int64) {
		for i := range a.Reports {
			if r := &a.Reports[i]; r.Interval().Overlaps(span) && speechSign(r, s.From) >= symptom.Light {
				ms += r.Interval().Length()
			}
		}
		return ms
	}
	own, theirs := min(p.span.Length(), hurtMs(s.Viewer, s.Span)), hurtMs(p.account, p.span.Widen(2*window.Blur, 2*window.Blur))
	return own >= theirs+LongMs && 2*own >= 3*theirs
}

// ViewersAnswers is of the viewer's own reports in which they got no media at all.
func (s *Episode) ViewersAnswers() Answers { return answersOf(s.Viewer, s.CoreSpan(), gotNothing) }

// answersOf counts the answers in those of a span's reports that pass the test. The usual pace is that of the earlier ones that do not.
func answersOf(a *account.Account, span clock.Span, counts func(*account.Placed) bool) (found Answers) {
	var usual, usualMs int64
	weight := int64(1000)
	for i := 1; i < len(a.Reports); i++ {
		before, r := &a.Reports[i-1], &a.Reports[i]
		interval := r.Interval()
		if before.Seq != r.Seq-1 || !r.RTT.Known() && !r.Responses.Known() || interval.To < span.From-baselineMs || interval.From >= span.To {
			continue
		}
		var answered int64
		if wasAnswered(before, r) {
			answered = 1
		}
		if r.Relay != before.Relay || r.Connection > report.Connected && !staysDown(a.Reports[i:]) {
			answered = 0 // it was on a new way
		}
		switch counted := counts(r); {
		case counted && interval.Overlaps(span):
			found.Seen, found.Ms = found.Seen+answered, found.Ms+interval.Length()
		case !counted && interval.To <= span.From:
			usual, usualMs = usual+answered, usualMs+interval.Length()
		}
		if r.Responses.Known() {
			// Checks come like clockwork, but two round trips in a row are often the same. So a missed check says twice as much.
			weight = 2000
		}
	}
	// A session that has only just joined has no pace to go by.
	found.Seen, found.Due = weight*found.Seen, weight*usual*found.Ms/max(usualMs, baselineMs/3)
	return found
}

// wasAnswered reports whether the relay answered a check in a report. Without a count of responses, a new round trip shows that.
func wasAnswered(before, r *account.Placed) bool {
	if r.Responses.Known() {
		return r.Responses.Int() > 0
	}
	return before.RTT.Known() && r.RTT.Known() && r.RTT != before.RTT || heardWithoutMedia(r)
}

// staysDown reports whether a connection is still not up well after the first of some reports. An answer then led to nothing, as when
// the encryption handshake fails. One that is followed by a connection only marks the end of an outage.
func staysDown(reports []account.Placed) bool {
	const handshakeMs = 5000
	for i := range reports {
		switch r := &reports[i]; {
		case i > 0 && r.Last.On():
			return r.Connection != report.Connected // they gave up, and their last report may say nothing of it
		case r.Connection <= report.Connected, r.At.End > reports[0].At.End+handshakeMs:
			return r.Connection > report.Connected
		}
	}
	return false
}

// AnsweredInVain reports whether a relay answered several of a session's checks in a span, and its connection stayed down all the same.
func AnsweredInVain(a *account.Account, span clock.Span) bool {
	answers := 0
	for i := 1; i < len(a.Reports); i++ {
		r := &a.Reports[i]
		// A client that does not give the state of its connection shows it by sending nothing of what it encodes.
		down := staysDown(a.Reports[i:]) || r.Connection == 0 && gaveUpOnRelay(r)
		if down && span.Contains(r.At.End) && wasAnswered(&a.Reports[i-1], r) {
			answers++
		}
	}
	return answers >= Several
}

// heardWithoutMedia stands in for a count of responses: something came from the relay in a report that has no packet of any track.
func heardWithoutMedia(r *account.Placed) bool {
	return !r.Responses.Known() && r.UnheardMs.Known() && 2*count(r.UnheardMs) < r.Interval().Length() && gotNothing(r)
}

// checksOf counts the connectivity checks that were answered in a span, and how many would have been at the pace of the time before it.
func checksOf(a *account.Account, span clock.Span) (found Answers) {
	var usual, usualMs int64
	for i := range a.Reports {
		switch r, interval := &a.Reports[i], a.Reports[i].Interval(); {
		case !r.Responses.Known() || r.Seq == 0:
		case 2*interval.Intersect(span).Length() > interval.Length():
			found.Seen, found.Ms = found.Seen+1000*max(0, count(r.Responses)), found.Ms+interval.Length()
		case interval.To <= span.From && r.Seq*report.DefaultDur > baselineMs/3:
			// A new connection checks more often.
			usual, usualMs = usual+1000*min(max(0, count(r.Responses)), mostChecks), usualMs+interval.Length()
		}
	}
	if usualMs < baselineMs/3 {
		return Answers{}
	}
	found.Due = usual * found.Ms / usualMs
	return found
}

// gotNothing reports whether the session listed tracks, and no packet came on any.
func gotNothing(r *account.Placed) bool {
	listed := false
	for i := range r.Received {
		if t := &r.Received[i]; !t.EverPaused() && symptom.Legible(t) {
			if sample := symptom.Of(t, r.Interval().Length()); !sample.Dark() && !allInvented(&sample) {
				return false
			}
			listed = true
		}
	}
	return listed
}

// allInvented stands in for a count of packets, in a browser that gives none: the decoder had no speech to play.
func allInvented(s *symptom.Sample) bool {
	return !s.Packets.Known() && s.Kind == report.Audio && stat.Percent(count(s.Concealed)+count(s.Silent), s.Dur) >= 99
}

// Around returns the peer's link with the longest round trip of the reports that end in a span. With none, or with an unsure clock, it is that of the whole episode.
func (p *PeerLink) Around(ends clock.Span) Link {
	way := p.Link
	way.RTT = 0
	for i := range p.account.Reports {
		if r := &p.account.Reports[i]; ends.Contains(r.At.End) && r.At.End > p.span.From && r.At.Err <= VagueErrMs && r.Relay == p.Relay {
			way.RTT = max(way.RTT, count(r.RTT))
		}
	}
	way.RTT = min(cmp.Or(way.RTT, p.RTT), p.RTT)
	return way
}

// Delayed reports whether the round trip rose by more than it wavers. One session's says little, but most of a relay's say much.
func (l *Link) Delayed() bool {
	return l.UsualRTT > 0 && l.RTT >= l.UsualRTT+delayMs && stat.Percent(l.RTT, l.UsualRTT) >= delayPercent
}
