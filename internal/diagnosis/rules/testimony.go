package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// link is what a session's reports say of its way to its relay during an episode.
type link struct {
	relay string
	// moved says that the same session was on another relay afterwards.
	moved         bool
	usualRTT, rtt int64
	// starved says that the app, in the foreground, could not even report on time.
	starved bool
}

// queued reports whether packets were waiting in line on this session's own link.
func (l *link) queued() bool { return l.usualRTT > 0 && l.rtt >= l.usualRTT+max(queueMs, l.usualRTT) }

// phases are an account's reports around an episode.
type phases struct{ usual, during, until []*account.Placed }

// phasesOf sorts reports into those before the span, those in it, and those in it or soon after.
// A session that began in the span takes its baseline from afterwards.
// If the fault may be older than the span, the baseline is the earliest within baselineMs and not the latest.
func phasesOf(a *account.Account, span clock.Span, older bool) (p phases) {
	var after []*account.Placed
	for i := range a.Reports {
		r := &a.Reports[i]
		blur := max(0, min(int64(r.At.Err), window.Blur)-vagueErrMs/2)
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

func linkOf(a *account.Account, span clock.Span, older bool) link {
	p := phasesOf(a, span, older)
	var l link
	for i := range a.Reports {
		// A report names the relay at its end, which may be the one that the session fled to.
		switch r := &a.Reports[i]; {
		case r.Relay == "":
		case r.At.End <= span.From || l.relay == "":
			l.relay = r.Relay
		case r.At.End <= span.To+trailMs:
			l.moved = r.Relay != l.relay
		}
	}
	var usual []int64
	for _, r := range p.usual {
		if r.RTT.Known() {
			usual = append(usual, max(1, count(r.RTT)))
		}
	}
	l.usualRTT = median(usual)
	for _, r := range p.until {
		if r.Relay == l.relay {
			l.rtt = max(l.rtt, count(r.RTT))
		}
	}
	l.starved = p.timerRanLate()
	return l
}

// timerRanLate reports whether most of the span lies in reports, at least two, that took much longer than usual.
// It weighs them by time, since a timer on a fixed grid follows each long interval with a short one.
func (p *phases) timerRanLate() bool {
	var usual []int64
	for _, r := range p.usual {
		usual = append(usual, r.Interval().Length())
	}
	late, limit := 0, median(usual)*lateTimerPercent/100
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

// testimony is a sender's own account of an episode.
type testimony struct {
	link
	// session is the one that was sending, and nil if the participant is unknown.
	session *report.Session
	// heard says that its reports cover the episode, and complete that they go on until a loss would have shown.
	heard, complete bool
	// reticent says that its reports are here, and do not say what it sent.
	reticent bool
	// rejoinedElsewhere says that a new session of theirs carried on through another relay.
	rejoinedElsewhere bool

	countsLoss        bool
	lost, lossPercent int64 // beyond the usual; the share is of the worst track
	hasVoice          bool

	// reacts says that it tells its video's bitrate and is of a kind that backs off, and backedOff that the bitrate fell.
	reacts, backedOff   bool
	usualFPS, fps       int64
	collapsed, faltered bool // frames fell far; frames fell at all
	cpu, bandwidth      bool
	// throttled says that it became limited by bandwidth only then. The flag stays on long after its cause.
	throttled bool
	// dipped says, by kind, that it sent far fewer packets than usual, and stopped that it sent next to none.
	dipped, stopped [report.Screen + 1]bool
}

// testify reads the source's account of a span. An outage that is still going on hides its loss from the sender.
// Cut says that the viewer did not see the episode end, and older that they did not see it begin. The span may be off by blur either way.
func (s *source) testify(span clock.Span, blur int64, outage, cut, older bool) testimony {
	if s == nil {
		return testimony{}
	}
	span = span.Widen(blur, blur)
	a := s.sessionAt(span)
	t := testimony{link: linkOf(a, span, older), session: &a.Session, heard: s.hears(span)}
	p := phasesOf(a, span, older)
	t.reticent = !sends(a) && unbroken(p.until, span.To)
	shown := span.To + promptFeedbackMs
	if outage {
		p.until = append(p.until, lumpAfter(a, span)...)
	}
	if !outage {
		shown = min(shown, span.From+2*blur+feedbackMs+report.DefaultDur)
	}
	t.complete = s.hears(clock.Span{From: span.From, To: min(span.To, shown)}) && unbroken(p.until, shown)
	t.heard = t.heard || t.complete
	t.complete = t.complete && (!outage || !cut)
	for _, later := range s.accounts {
		if later != a && len(later.Reports) > 0 && span.Widen(0, trailMs).Contains(later.Reports[0].Interval().From) {
			relay := later.Reports[0].Relay
			t.rejoinedElsewhere = relay != "" && t.relay != "" && relay != t.relay
		}
	}
	var tracks []string
	for _, r := range p.during {
		for i := range r.Sent {
			if sent := &r.Sent[i]; len(tracks) < mostSentTracks && !slices.Contains(tracks, sent.Track) {
				tracks = append(tracks, sent.Track)
				t.readLoss(sent.Track, &p, span)
				t.readOutput(sent, &p, span)
			}
		}
	}
	return t
}

// sessionAt picks the session that was there as the span began, and has the most to say of it.
func (s *source) sessionAt(span clock.Span) *account.Account {
	best, bestScore := s.accounts[0], clock.Always.From
	opening := clock.Span{From: span.From - leadMs, To: span.From + report.DefaultDur}
	for _, a := range s.accounts {
		var inside int64
		nearest := clock.Always.To
		for i := range a.Reports {
			inside += a.Reports[i].Interval().Intersect(opening).Length()
			nearest = min(nearest, distance(a.Reports[i].At.End, span.From))
		}
		if score := cmp.Or(inside, -nearest); score > bestScore {
			best, bestScore = a, score
		}
	}
	return best
}

// lumpAfter returns the later report, if any, that books so many packets as lost
// that they reach back into the span. That is how a sender learns of an outage.
func lumpAfter(a *account.Account, span clock.Span) []*account.Placed {
	var sent int64
	for i := range a.Reports {
		r := &a.Reports[i]
		if r.Interval().From < span.To+feedbackMs-report.DefaultDur {
			continue
		}
		var lost, packets int64
		for _, t := range r.Sent {
			lost, packets = lost+count(t.Lost), packets+count(t.Packets)
		}
		if lost > sent && lost > packets {
			return []*account.Placed{r}
		}
		// The last reports before a lump may come after the outage's end, so count a little short.
		sent += packets * 3 / 4
	}
	return nil
}

func unbroken(reports []*account.Placed, until int64) bool {
	for i, r := range reports {
		if i > 0 && r.Seq != reports[i-1].Seq+1 {
			return false
		}
		if r.At.End >= until {
			return true
		}
	}
	return false
}

func (t *testimony) readLoss(track string, p *phases, span clock.Span) {
	var usualLost, usualMs, lost, lostMs, packets int64
	var usual []int64
	for _, r := range p.usual {
		if sent := sentIn(r, track); sent != nil {
			usual = append(usual, rate(sent.Lost, r.Interval().Length()))
		}
	}
	usualLost, usualMs = median(usual), 1_000_000
	for _, r := range p.until {
		sent := sentIn(r, track)
		if sent == nil {
			continue
		}
		t.countsLoss = t.countsLoss || sent.Lost.Known()
		// What the relay repaired later was still lost on the uplink.
		lost += max(0, count(sent.Lost))
		lostMs += r.Interval().Length()
		// A sender that does not count its packets is taken to send as many as speech does.
		packets += share(min(mostCount, max(0, sent.Packets.Or(r.Interval().Length()/20))), r.Interval(), span)
	}
	// A loss that began before the episode was noticed is not usual.
	usualLost = min(usualLost, min(mostCount, packets*usualMs/max(1, span.Length()))*chronicPercent/100)
	if lost -= usualLost * lostMs / usualMs; lost >= leastExplainPackets {
		t.lost += lost
		t.lossPercent = max(t.lossPercent, min(100, percent(lost, max(packets, 2*leastExplainPackets))))
	}
}

func (t *testimony) readOutput(track *report.Sent, p *phases, span clock.Span) {
	// series returns the usual rate, the least during the episode, and the mean, weighted by overlap.
	series := func(of func(*report.Sent) report.Num) (usual, least, mean int64, known bool) {
		var before []int64
		for _, r := range p.usual {
			if sent := sentIn(r, track.Track); sent != nil && of(sent).Known() && !sent.Muted.On() {
				before = append(before, rate(of(sent), r.Interval().Length()))
			}
		}
		least = 1 << 62
		var weight int64
		for _, r := range p.during {
			if sent := sentIn(r, track.Track); sent != nil && of(sent).Known() && !sent.Muted.On() {
				value, ms := min(mostCount, rate(of(sent), r.Interval().Length())), 1+r.Interval().Intersect(span).Length()
				least, mean, weight = min(least, value), mean+value*ms, weight+ms
			}
		}
		return median(before), least, mean / max(1, weight), weight > 0
	}
	usual, least, _, known := series(func(s *report.Sent) report.Num { return s.Packets })
	if track.Kind == report.Audio {
		t.hasVoice = t.hasVoice || !track.Muted.On()
		// Silence sends few packets too, so this counts only beside other signs.
		t.dipped[track.Kind] = known && percent(least, usual) <= shortAudioPercent
		return
	}
	t.dipped[track.Kind] = known && percent(least, usual) <= backoffPercent
	t.stopped[track.Kind] = known && least < silentPackets*1000
	for _, r := range p.during {
		if sent := sentIn(r, track.Track); sent != nil {
			t.cpu = t.cpu || sent.Limited == report.LimitCPU
			t.bandwidth = t.bandwidth || sent.Limited == report.LimitBandwidth
		}
	}
	t.throttled = t.throttled || t.bandwidth && slices.ContainsFunc(p.usual, func(r *account.Placed) bool {
		sent := sentIn(r, track.Track)
		return sent != nil && sent.Limited != report.LimitBandwidth
	})
	if track.Kind == report.Video && known && usual > 0 {
		// Firefox, which never says what limits it, keeps its bitrate through a blackout.
		t.reacts, t.backedOff = t.reacts || track.Limited != 0, t.backedOff || t.dipped[track.Kind]
	}
	usual, least, mean, known := series(func(s *report.Sent) report.Num { return s.Frames })
	if !known || track.Kind == report.Screen && !t.cpu {
		return
	}
	t.usualFPS, t.fps = usual/1000, mean/1000
	t.collapsed = t.collapsed || mean < symptom.SlideshowFPS*1000 || usual > 0 && percent(least, usual) <= collapsePercent
	t.faltered = t.faltered || t.collapsed || usual > 0 && percent(mean, usual) <= 100-deficitPercent
}

// lostEnough reports whether the sender's own loss explains its viewers losing that share.
func (t *testimony) lostEnough(harmPercent int64) bool {
	return t.lossPercent >= min(max(harmPercent/explainShare, leastExplainPercent), mostExplainPercent)
}

// clean reports whether the sender's account rules its uplink out.
func (t *testimony) clean(harmPercent int64) bool {
	return t.complete && t.countsLoss && !t.lostEnough(harmPercent)
}

// steady reports whether the sender kept its bitrate for longer than it would have on a bad path.
func (t *testimony) steady(span clock.Span) bool {
	return t.heard && t.reacts && !t.backedOff && span.Length() >= backoffMs
}
