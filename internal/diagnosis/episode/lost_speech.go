package episode

// Speech is not sent again, so what an uplink loses is missing at every viewer, packet for packet. A relay that drops packets
// does so on their way in and again on their way out, so its viewers miss more. Comparing the two counts tells the faults apart,
// if both are of the same packets. That takes care, as a sender hears of its loss late, and from some relays only every 5 s.

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// slowFeedbackMs is how long after a loss of speech the sender hears of it from mediasoup, which reports on it every 5 s.
const slowFeedbackMs = 7000

// WayOut is what became of the speech that reached a sender's relay, on its way to one viewer.
type WayOut uint8

// The findings on the way out.
const (
	// WayOutUnknown says that counts are missing, or too few or too vaguely dated to tell.
	WayOutUnknown WayOut = iota
	// WayOutWhole says that the viewer missed no more than the sender lost, where a second loss of the same share would have shown.
	WayOutWhole
	// WayOutLossy says that the viewer missed clearly more.
	WayOutLossy
)

// speechCount is one report's count of a sender's speech.
type speechCount struct {
	clock.Span
	packets, lost int64
}

// lossy reports whether it is more than a healthy line's stray loss.
func (c speechCount) lossy() bool { return c.lost*strayMs > 2*max(c.Length(), strayMs) }

// SpeechCounts are one session's counts of a sender's speech, in order of time.
type SpeechCounts struct {
	each []speechCount
	// errMs is how far their times may be off.
	errMs int64
}

func (c *SpeechCounts) add(r *account.Placed, packets, lost report.Num) {
	if !lost.Known() {
		return
	}
	if n := len(c.each); n == 0 || c.each[n-1].To != r.At.End {
		c.each = append(c.each, speechCount{Span: r.Interval()})
	}
	last := &c.each[len(c.each)-1]
	last.packets, last.lost = last.packets+min(mostCount, max(0, count(packets))), last.lost+min(mostCount, max(0, count(lost)))
	c.errMs = max(c.errMs, min(int64(r.At.Err), window.Blur))
}

// SpeechSent returns the sender's own counts, from the session that was sending in the episode.
func (s *Episode) SpeechSent(from *Sender) (sent SpeechCounts) {
	if from == nil {
		return sent
	}
	a := from.SessionAt(s.Span)
	for i := range a.Reports {
		for _, t := range a.Reports[i].Sent {
			if t.Kind == report.Audio {
				sent.add(&a.Reports[i], t.Packets, t.Lost)
			}
		}
	}
	return sent
}

func (s *Episode) speechReceived(p *PeerLink) (got SpeechCounts) {
	for i := range p.account.Reports {
		r := &p.account.Reports[i]
		for _, t := range r.Received {
			if t.From == s.From && t.Kind == report.Audio {
				// Without a count of those that came, the sender is taken to have spoken throughout.
				due := r.Interval().Length() * symptom.OrdinaryAudioPPS / 1000
				got.add(r, report.N(t.Packets.Or(max(0, due-count(t.Lost)))), t.Lost)
			}
		}
	}
	return got
}

// lostIn is what was lost in a span. A report's count is spread evenly over its time.
func (c *SpeechCounts) lostIn(span clock.Span) (lost int64) {
	for _, one := range c.each {
		lost += share(one.lost, one.Span, span)
	}
	return lost
}

// atRiskIn counts the packets of the reports with loss in a span, whether they came or not.
func (c *SpeechCounts) atRiskIn(span clock.Span) (packets int64) {
	for _, one := range c.each {
		if one.lossy() {
			packets += share(one.packets+one.lost, one.Span, span)
		}
	}
	return packets
}

// toldPromptly reports whether two reports running have loss in a span, so that the relay does not save its counts up.
func (c *SpeechCounts) toldPromptly(span clock.Span) bool {
	for i := 1; i < len(c.each); i++ {
		if c.each[i-1].lossy() && c.each[i].lossy() && c.each[i].Overlaps(span) {
			return true
		}
	}
	return false
}

// tellings returns the ends of the sender's reports in a span that have loss. Only at those is its count known to be up to date.
func (c *SpeechCounts) tellings(span clock.Span) (ends []int64) {
	for _, one := range c.each {
		if one.lossy() && span.From < one.To && one.To <= span.To {
			ends = append(ends, one.To)
		}
	}
	return ends
}

// comparable returns the time of the sender's reports whose lost packets the viewer's reports have too.
// That is all of the episode if both saw it begin and end. Otherwise it begins or ends at one of the sender's tellings.
func (s *Episode) comparable(sent, got *SpeechCounts, errMs int64) clock.Span {
	feedback, latest := int64(promptFeedbackMs), int64(feedbackMs+report.DefaultDur)
	if !sent.toldPromptly(s.Span.Widen(errMs, feedbackMs+errMs)) {
		feedback, latest = slowFeedbackMs-report.DefaultDur, slowFeedbackMs
	}
	told := s.Span.Widen(promptFeedbackMs+errMs, latest+errMs)
	first, last := got.each[0], got.each[len(got.each)-1]

	senderHeardAll := sent.each[len(sent.each)-1].To >= s.Span.To+feedback
	viewerSawEnd := last.To >= s.Span.To && !last.lossy()
	if !senderHeardAll || !viewerSawEnd {
		ends := sent.tellings(clock.Span{From: told.From, To: min(told.To, last.To-errMs)})
		if len(ends) == 0 {
			return clock.Span{}
		}
		told.To = ends[len(ends)-1]
	}
	before := clock.Span{From: told.From - feedback, To: told.From + report.DefaultDur}
	lostBefore := slices.ContainsFunc(got.each, func(c speechCount) bool { return c.lossy() && c.Overlaps(before) })
	if viewerSawStart := first.From <= s.Span.From && !lostBefore; !viewerSawStart {
		ends := sent.tellings(clock.Span{From: max(told.From, first.From+promptFeedbackMs+errMs), To: told.To})
		if len(ends) == 0 {
			return clock.Span{}
		}
		told.From = ends[0]
	}
	return told
}

// WayOutTo compares what a viewer missed of the sender's speech with what the sender was told that it had lost.
func (s *Episode) WayOutTo(p *PeerLink, sent *SpeechCounts) WayOut {
	got := s.speechReceived(p)
	if len(sent.each) == 0 || len(got.each) == 0 {
		return WayOutUnknown
	}
	errMs := max(0, sent.errMs+got.errMs-VagueErrMs)
	told := s.comparable(sent, &got, errMs)
	if told.Empty() {
		return WayOutUnknown
	}
	// A sender hears of a loss up to promptFeedbackMs after the viewer has seen it, so the viewer's count has two bounds.
	lagMs := promptFeedbackMs + errMs
	lostIn, least, most := sent.lostIn(told), got.lostIn(told.Widen(-errMs, -lagMs)), got.lostIn(told.Widen(lagMs, errMs))
	// A second loss of the same share would take so many of the packets that the first left.
	atRisk := max(1, lostIn, got.atRiskIn(told.Widen(lagMs/2, -lagMs/2)))
	again := lostIn * (atRisk - lostIn) / atRisk
	stray := max(leastExplainPackets, told.Length()/(2*strayMs))
	switch {
	case least-lostIn >= max(again/2, stray):
		return WayOutLossy
	case most-lostIn < again/2 && again >= 2*stray && stat.Percent(most, lostIn) >= MostPercent:
		return WayOutWhole
	}
	return WayOutUnknown
}

// sentOf adds up what a report says was sent and lost of one kind of track.
func sentOf(r *account.Placed, kind report.Kind) (c packetCount) {
	for i := range r.Sent {
		if t := &r.Sent[i]; t.Kind == kind && t.Lost.Known() {
			c.sent, c.lost = c.sent+min(mostCount, max(0, count(t.Packets))), c.lost+min(mostCount, max(0, count(t.Lost)))
		}
	}
	return c
}

// savedUp reports whether the report at an index books speech that may have been lost in any of the last seconds.
// The reports beside it book none, and the picture lost far less than in a burst or an outage of that moment.
func savedUp(a *account.Account, i int) bool {
	speech := sentOf(&a.Reports[i], report.Audio)
	if speech.lost < 2*leastExplainPackets || i == 0 {
		return false
	}
	lostNone := func(j int) bool { return j == len(a.Reports) || sentOf(&a.Reports[j], report.Audio).lost == 0 }
	picture := sentOf(&a.Reports[i], report.Video)
	withPicture := picture.sent > 0 && 2*stat.Percent(picture.lost, picture.sent) >= stat.Percent(speech.lost, max(1, speech.sent))
	return lostNone(i-1) && lostNone(i+1) && !withPicture
}

// savedUpAfter returns the report, if any, in which a slow relay tells of speech that was lost in a span, after a prompt one would have.
func savedUpAfter(a *account.Account, span clock.Span) []*account.Placed {
	for i := range a.Reports {
		r := &a.Reports[i]
		late := r.Interval().From >= span.To+feedbackMs-report.DefaultDur
		if late && r.At.End <= span.To+slowFeedbackMs && savedUp(a, i) {
			return []*account.Placed{r}
		}
	}
	return nil
}

// lostSpeechAlone reports whether the picture lost nothing in or before any report of a span that books lost speech.
// That is how a relay passes on a listener's loss.
func lostSpeechAlone(a *account.Account, span clock.Span) bool {
	var told []clock.Span
	for i := range a.Reports {
		if r := &a.Reports[i]; span.Contains(r.At.End) && sentOf(r, report.Audio).lost >= leastExplainPackets {
			told = append(told, r.Interval().Widen(slowFeedbackMs-promptFeedbackMs, 0))
		}
	}
	var speech, picture packetCount
	times := unite(told)
	for i := range a.Reports {
		if r := &a.Reports[i]; times.Overlap(r.Interval()) > 0 {
			speech, picture = speech.plus(sentOf(r, report.Audio)), picture.plus(sentOf(r, report.Video))
		}
	}
	return picture.lost == 0 && picture.sparedBy(speech)
}
