package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// SenderStats is a sender's own account of an episode.
type SenderStats struct {
	Link
	// Session is the one that was sending, and nil if the participant is unknown.
	Session *report.Session
	// Reported says that its reports cover the episode, and Complete that they go on until a loss would have shown.
	Reported, Complete bool
	// SentUnknown says that its reports are here, and do not say what it sent.
	SentUnknown bool
	// Disputed says that another of their devices sent the same streams, and had no trouble.
	Disputed bool
	// Vague says that its clock is too far off to tell which of its reports are of the episode.
	Vague bool
	// Hung says that its page hung meanwhile, so that one report blurs all of that time.
	Hung bool
	// Slept says that its device stood still for most of the episode, or that its clock seems to.
	Slept bool
	// Reconnected says that its app closed its connection as the episode began, and opened another.
	Reconnected bool
	// RejoinedElsewhere says that a new session of theirs carried on through another relay.
	RejoinedElsewhere bool

	CountsLoss        bool
	Lost, LossPercent int64 // beyond the usual; the share is of the worst track
	// byKind is what it sent and lost of the tracks that count both.
	byKind [report.Screen + 1]packetCount
	// LostUntil is the end of its last report with more than stray loss.
	LostUntil int64
	// LosingUntil also counts a loss that is too thin to show in any one report, as behind a cap once the sender has backed off.
	// The loss surely went on until LostUntil, and was surely over only after LosingUntil.
	LosingUntil int64
	// LossUndated says that all of that loss is in reports of hangs that reach far beyond the episode.
	LossUndated bool
	HasVoice    bool
	// MayBeSilent says that its reports cannot show that it spoke: they count no packets of speech, or are vaguely placed and have a pause.
	MayBeSilent bool

	// reacts says that it tells its video's bitrate and is of a kind that backs off, and BackedOff that the bitrate fell.
	reacts, BackedOff                bool
	UsualFPS, FPS                    int64
	FramesCollapsed, FramesFell      bool // frames fell far; frames fell at all
	LimitedByCPU, LimitedByBandwidth bool
	SaysLimits                       bool
	// Throttled says that it became limited by bandwidth only then. The flag stays on long after its cause.
	Throttled bool
	// ThrottledAtOnce says that it did so as the episode began, and CutAtOnce that its bitrate fell then, as behind a cap.
	// Loss alone takes seconds to bring either about.
	ThrottledAtOnce, CutAtOnce bool
	// Cut says that its bitrate fell at some time in the episode. Without its top layer it may send as many packets, but smaller ones.
	Cut bool
	// Strained says that its uplink was full, in the episode or since the bandwidth began to limit it.
	// StrainedLately says that it was in the seconds before, after which a sender's baseline is of little use.
	Strained, StrainedLately bool
	// AnsweredPromptly says that several of its round trips were measured in the episode, and that none had risen.
	AnsweredPromptly bool
	// Waited says that one was well above the session's shortest. If it lost packets, those just before count too, as a brief cap may meet no check.
	Waited bool
	// PictureUntouched says that a picture of many packets lost none, and was neither sent again nor cut back.
	PictureUntouched bool
	// Resent says that it sent clearly more packets for the same picture, as when it is asked for them again.
	Resent bool
	// Dipped says, by kind, that it sent far fewer packets than usual, and Stopped that it sent next to none.
	Dipped, Stopped [report.Screen + 1]bool
	// SourceFailed says, by kind, that a device which the user had on gave nothing for most of the episode.
	SourceFailed [report.Screen + 1]bool
	// Halted says, by kind, that the app had stopped encoding a track that the user had on, for most of the episode.
	Halted [report.Screen + 1]bool
	// CountsGone says, by kind, that a track was still listed as on for most of the episode, and had none of the counts that it had before.
	CountsGone [report.Screen + 1]bool
	// HeardRelay says that something came from the relay all through the episode, by a client that tells.
	HeardRelay bool
	// OutOfTouch says that at some time in the episode it had lost its relay, whatever the viewers made of that.
	OutOfTouch bool
	// Answers is of its reports in an outage, and CutOff says that its transport gave up on the relay.
	Answers Answers
	CutOff  bool
}

// Stats reads the sender's account of a span. An outage that is still going on hides its loss from the sender.
// Cut says that the viewer did not see the episode end, and older that they did not see it begin. The span may be off by blur either way.
func (s *Sender) Stats(span clock.Span, blur int64, outage, cut, older bool) SenderStats {
	if s == nil {
		return SenderStats{}
	}
	asked := statsQuestion{span, blur, outage, cut, older}
	if _, known := s.stats[asked]; !known {
		if s.stats == nil {
			s.stats = map[statsQuestion]SenderStats{}
		}
		s.stats[asked] = s.readStats(span, blur, outage, cut, older)
	}
	return s.stats[asked]
}

type statsQuestion struct {
	span               clock.Span
	blur               int64
	outage, cut, older bool
}

func (s *Sender) readStats(span clock.Span, blur int64, outage, cut, older bool) SenderStats {
	span = span.Widen(blur, blur)
	a := s.SessionAt(span)
	p, breaks := phasesOf(a, span, older), s.breaksOf(a)
	t := SenderStats{Link: p.link(a, span), Session: &a.Session, Reported: s.ReportedOn(span)}
	t.SentUnknown = !sends(a) && unbroken(p.until, span.To)
	t.Vague = len(p.during) > 0 && !slices.ContainsFunc(p.during, func(r *account.Placed) bool { return r.At.Err < 3*VagueErrMs })
	shown := span.To + promptFeedbackMs
	if outage {
		p.until = append(p.until, lumpAfter(a, span)...)
	} else {
		p.until = append(p.until, savedUpAfter(a, span)...)
		shown = min(shown, span.From+2*blur+feedbackMs+report.DefaultDur)
	}
	t.Complete = s.ReportedOn(clock.Span{From: span.From, To: min(span.To, shown)}) && unbroken(p.until, shown)
	t.Reported = t.Reported || t.Complete
	t.Complete = t.Complete && (!outage || !cut) && breaks.deaf.Overlap(span) == 0
	t.Slept, t.Hung = breaks.sleptThrough(span), breaks.hungDuring(span)
	t.Reconnected = breaks.reconnectedAs(span.Widen(-blur, -blur))
	t.LossUndated = t.Hung && lostOnlyInLongReports(p.until, span)
	for _, later := range s.accounts {
		if later != a && len(later.Reports) > 0 && span.Widen(0, trailMs).Contains(later.Reports[0].Interval().From) {
			relay := later.Reports[0].Relay
			t.RejoinedElsewhere = relay != "" && t.Relay != "" && relay != t.Relay
		}
	}
	t.HeardRelay = len(p.during) > Several && !slices.ContainsFunc(p.during, func(r *account.Placed) bool {
		return !r.UnheardMs.Known() || count(r.UnheardMs) > LullMs
	}) && span.Length() > 2*LullMs
	if outage {
		inner := span.Widen(-blur-VagueErrMs, -blur-VagueErrMs)
		t.Answers = answersOf(a, inner, func(r *account.Placed) bool { return inner.Cover(r.Interval()) == inner })
		t.CutOff = slices.ContainsFunc(p.during, gaveUpOnRelay)
	}
	t.Strained = strainedDuring(a, span, breaks.leastRTT)
	t.StrainedLately = strainedDuring(a, clock.Span{From: span.From - leadMs, To: span.From - promptFeedbackMs}, breaks.leastRTT)
	t.OutOfTouch = slices.ContainsFunc(p.during, outOfTouch)
	// A queue that is older than the episode is in the usual round trip too.
	way := Link{UsualRTT: breaks.leastRTT, RTT: t.RTT}
	t.AnsweredPromptly = t.RTT > 0 && t.RTT < longRTTMs && !way.Delayed() && answersWithin(a, span.Widen(-blur, -blur)) > 1
	t.PictureUntouched = p.pictureUntouched()
	tracks := make([]string, 0, mostSentTracks)
	for _, r := range p.during {
		for i := range r.Sent {
			if sent := &r.Sent[i]; len(tracks) < mostSentTracks && !slices.Contains(tracks, sent.Track) {
				tracks, sent = append(tracks, sent.Track), sentIn(r, sent.Track)
				t.readLoss(sent, &p, span)
				t.readOutput(sent, &p, span)
				t.SourceFailed[sent.Kind] = t.SourceFailed[sent.Kind] || mostly(sent.Track, &p, span, sourceFailed)
				t.Halted[sent.Kind] = t.Halted[sent.Kind] || mostly(sent.Track, &p, span, halted)
				t.CountsGone[sent.Kind] = t.CountsGone[sent.Kind] || mostly(sent.Track, &p, span, countsNothing) && p.counted(sent.Track)
			}
		}
	}
	t.Waited = way.Delayed() || t.LosingUntil != 0 && raised(breaks.leastRTT, t.UsualRTT)
	return t
}

// answersWithin counts the reports that lie wholly in a span and have an answer to a check.
func answersWithin(a *account.Account, span clock.Span) (n int) {
	for i := range a.Reports {
		if span.Cover(a.Reports[i].Interval()) == span && answeredIn(a, i) {
			n++
		}
	}
	return n
}

// pictureUntouched reports whether the cameras sent their usual packets, and no fewer than speech takes, and lost only stray ones.
func (p *phases) pictureUntouched() bool {
	sum := func(reports []*account.Placed) (pps, lostPermille int64) {
		var packets, lost, ms int64
		for _, r := range reports {
			ms += r.Interval().Length()
			for _, t := range r.Sent {
				if t.Kind == report.Video && t.Lost.Known() {
					packets, lost = packets+count(t.Packets), lost+stat.Distance(count(t.Lost), 0)
				}
			}
		}
		return packets * 1000 / max(1, ms), lost * 1000 / max(1, packets)
	}
	usual, usualPermille := sum(p.usual)
	pps, lostPermille := sum(p.until)
	// The seconds before may hold an earlier bout of the same fault, whose loss is not usual.
	lostNone := lostPermille <= min(usualPermille, 10*chronicPercent)+strayPermille
	asMany := stat.Distance(stat.Percent(pps, usual), 100) < resentPercent-100
	return pps >= symptom.OrdinaryAudioPPS && lostNone && asMany
}

// SessionAt picks the session that was there as the span began, and has the most to say of it.
func (s *Sender) SessionAt(span clock.Span) *account.Account {
	if len(s.accounts) == 1 {
		return s.accounts[0]
	}
	best, bestScore := s.accounts[0], clock.Always.From
	opening := clock.Span{From: span.From - leadMs, To: span.From + report.DefaultDur}
	for _, a := range s.accounts {
		var inside int64
		nearest := clock.Always.To
		for i := range a.Reports {
			inside += a.Reports[i].Interval().Intersect(opening).Length()
			nearest = min(nearest, stat.Distance(a.Reports[i].At.End, span.From))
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
		for j := range r.Sent {
			lost, packets = lost+count(r.Sent[j].Lost), packets+count(r.Sent[j].Packets)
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

// sourceFailed reports whether a track's device was gone. A client that does not say
// shows it by a microphone that sends no packet at all, which it does even in silence, while it is still connected.
func sourceFailed(t *report.Sent, r *account.Placed) bool {
	return gaveNothing(t, r) || t.Kind == report.Audio && sendsNothing(t) && r.Connection <= report.Connected
}

// halted reports whether all of a track's encodings were switched off, by the platform's control of layers or by an app's own way to mute.
func halted(t *report.Sent, _ *account.Placed) bool {
	return t.Limited == report.LimitOther && !t.SourceFailed.On() && (sendsNothing(t) || t.Frames.Known() && count(t.Frames) <= 0)
}

func countsNothing(t *report.Sent, _ *account.Placed) bool {
	return !t.Packets.Known() && !t.Frames.Known() && !t.Kbps.Known()
}

// counted reports whether a track usually has counts.
func (p *phases) counted(track string) bool {
	return slices.ContainsFunc(p.usual, func(r *account.Placed) bool {
		t := sentIn(r, track)
		return t != nil && !countsNothing(t, r)
	})
}

// mostly reports whether a track was on, and passed the test, for most of the span.
func mostly(track string, p *phases, span clock.Span, test func(*report.Sent, *account.Placed) bool) bool {
	var ms int64
	for _, r := range p.during {
		if sent := sentIn(r, track); sent != nil && !sent.EverMuted() && test(sent, r) {
			ms += r.Interval().Intersect(span).Length()
		}
	}
	return ms > 0 && ms+2*report.DefaultDur >= span.Length()*2/3 && 3*ms >= span.Length()
}

func (t *SenderStats) readLoss(of *report.Sent, p *phases, span clock.Span) {
	track := of.Track
	var usualLost, usualMs, lost, lostMs, packets int64
	usual := make([]int64, 0, usualReports)
	for _, r := range p.usual {
		if sent := sentIn(r, track); sent != nil {
			usual = append(usual, rate(sent.Lost, r.Interval().Length()))
		}
	}
	usualLost, usualMs = stat.Median(usual), 1_000_000
	for i, r := range p.until {
		sent := sentIn(r, track)
		if sent == nil {
			continue
		}
		t.CountsLoss = t.CountsLoss || sent.Lost.Known()
		// What the relay repaired later was still lost on the uplink.
		lost += max(0, count(sent.Lost))
		lostMs += r.Interval().Length()
		if count(sent.Lost) >= leastExplainPackets {
			t.LostUntil = max(t.LostUntil, r.At.End)
		}
		if count(sent.Lost) >= leastExplainPackets || count(sent.Lost) > 0 && losesThinly(p.until[:i+1], track, usualLost) {
			t.LosingUntil = max(t.LosingUntil, r.At.End)
		}
		// A sender that does not count its packets is taken to send as many as speech does.
		packets += share(min(mostCount, max(0, sent.Packets.Or(r.Interval().Length()/20))), r.Interval(), span)
	}
	counted := slices.ContainsFunc(p.during, func(r *account.Placed) bool {
		sent := sentIn(r, track)
		return sent != nil && sent.Lost.Known() && sent.Packets.Known()
	})
	// A loss that began before the episode was noticed is not usual.
	usualLost = min(usualLost, min(mostCount, packets*usualMs/max(1, span.Length()))*chronicPercent/100)
	lost -= usualLost * lostMs / usualMs
	if counted {
		t.byKind[of.Kind] = t.byKind[of.Kind].plus(packetCount{packets, max(0, lost)})
	}
	if lost >= leastExplainPackets {
		t.Lost += lost
		t.LossPercent = max(t.LossPercent, min(100, stat.Percent(lost, max(packets, 2*leastExplainPackets))))
	}
}

// losesThinly reports whether the last few of some reports each lost only stray packets of a track, and together more than that.
// The usual rate is in thousandths of a packet a second.
func losesThinly(reports []*account.Placed, track string, usual int64) bool {
	var lost, ms int64
	for _, r := range reports[max(0, len(reports)-thinLossReports):] {
		if sent := sentIn(r, track); sent != nil && count(sent.Lost) < leastExplainPackets {
			lost, ms = lost+max(0, count(sent.Lost)), ms+r.Interval().Length()
		}
	}
	return lost-usual*ms/1_000_000 >= leastExplainPackets
}

func (t *SenderStats) readOutput(track *report.Sent, p *phases, span clock.Span) {
	// series returns the usual rate, the least during the episode, and the mean, weighted by overlap.
	series := func(of func(*report.Sent) report.Num) (usual, least, mean int64, known bool) {
		before := make([]int64, 0, usualReports)
		// A report in which the track came on counts only a part of its time.
		wasOff := false
		onThroughout := func(sent *report.Sent) bool {
			cameOn := wasOff
			wasOff = sent != nil && sent.Muted.On()
			return sent != nil && !sent.EverMuted() && !cameOn
		}
		for _, r := range p.usual {
			if sent := sentIn(r, track.Track); onThroughout(sent) && of(sent).Known() {
				before = append(before, rate(of(sent), r.Interval().Length()))
			}
		}
		least = 1 << 62
		var weight int64
		for _, r := range p.during {
			if sent := sentIn(r, track.Track); onThroughout(sent) && of(sent).Known() {
				value, ms := min(mostCount, rate(of(sent), r.Interval().Length())), 1+r.Interval().Intersect(span).Length()
				least, mean, weight = min(least, value), mean+value*ms, weight+ms
			}
		}
		return stat.Median(before), least, mean / max(1, weight), weight > 0
	}
	usual, least, packets, known := series(func(s *report.Sent) report.Num { return s.Packets })
	if track.Kind == report.Audio {
		t.HasVoice = t.HasVoice || !track.Muted.On() || mostly(track.Track, p, span, func(*report.Sent, *account.Placed) bool { return true })
		t.MayBeSilent = t.MayBeSilent || !known || t.Vague && stat.Percent(packets, symptom.OrdinaryAudioPPS*1000) <= shortAudioPercent
		// Silence sends few packets too, so this counts only beside other signs.
		t.Dipped[track.Kind] = known && stat.Percent(least, usual) <= shortAudioPercent
		return
	}
	t.Dipped[track.Kind] = known && stat.Percent(least, usual) <= backoffPercent
	t.Stopped[track.Kind] = known && least < silentPackets*1000
	for _, r := range p.during {
		if sent := sentIn(r, track.Track); sent != nil {
			t.SaysLimits = t.SaysLimits || sent.Limited != 0
			t.LimitedByCPU = t.LimitedByCPU || sent.Limited == report.LimitCPU
			t.LimitedByBandwidth = t.LimitedByBandwidth || sent.Limited == report.LimitBandwidth
		}
	}
	t.Throttled = t.Throttled || t.LimitedByBandwidth && slices.ContainsFunc(p.usual, func(r *account.Placed) bool {
		sent := sentIn(r, track.Track)
		return sent != nil && sent.Limited != report.LimitBandwidth
	})
	usualKbps, leastKbps, kbps, kbpsKnown := series(func(s *report.Sent) report.Num { return s.Kbps })
	t.Cut = t.Cut || track.Kind == report.Video && kbpsKnown && usualKbps > 0 && stat.Percent(leastKbps, usualKbps) <= collapsePercent
	for _, r := range p.during {
		if sent := sentIn(r, track.Track); sent != nil && !sent.EverMuted() && r.At.End <= span.From+throttleMs {
			t.ThrottledAtOnce = t.ThrottledAtOnce || t.Throttled && sent.Limited == report.LimitBandwidth
			t.CutAtOnce = t.CutAtOnce || track.Kind == report.Video && sent.Kbps.Known() && usualKbps > 0 && stat.Percent(rate(sent.Kbps, r.Interval().Length()), usualKbps) <= backoffPercent
		}
	}
	if track.Kind == report.Video && known && usual > 0 {
		kept := int64(100)
		if usualKbps > 0 {
			kept = stat.Percent(kbps, usualKbps)
		}
		t.Resent = t.Resent || kept > shortAudioPercent && stat.Percent(stat.Percent(packets, usual), kept) >= resentPercent
		// Firefox, which never says what limits it, keeps its bitrate through a blackout.
		t.reacts, t.BackedOff = t.reacts || track.Limited != 0, t.BackedOff || t.Dipped[track.Kind]
	}
	usual, least, mean, known := series(func(s *report.Sent) report.Num { return s.Frames })
	if !known || track.Kind == report.Screen && !t.LimitedByCPU {
		return
	}
	t.UsualFPS, t.FPS = usual/1000, mean/1000
	t.FramesCollapsed = t.FramesCollapsed || mean < symptom.SlideshowFPS*1000 || usual > 0 && stat.Percent(least, usual) <= collapsePercent
	t.FramesFell = t.FramesFell || t.FramesCollapsed || usual > 0 && stat.Percent(mean, usual) <= 100-deficitPercent
}

// LossExplains reports whether the sender's own loss explains its viewers losing that share.
func (t *SenderStats) LossExplains(harmPercent int64) bool {
	return t.LossPercent >= min(max(harmPercent/explainShare, leastExplainPercent), mostExplainPercent)
}

// packetCount is how many packets were sent, and how many of them lost.
type packetCount struct{ sent, lost int64 }

func (c packetCount) plus(o packetCount) packetCount {
	return packetCount{c.sent + o.sent, c.lost + o.lost}
}

// sparedBy reports whether the track lost next to nothing where the other's share of loss would have cost it many packets.
func (c packetCount) sparedBy(other packetCount) bool {
	const leastDue = 20
	return stat.Percent(other.lost, other.sent) >= mostExplainPercent && c.keptWhereDue(other, leastDue)
}

// keptWhereDue reports whether the track lost next to nothing, though it was due to lose at least so many packets at the other's rate.
func (c packetCount) keptWhereDue(other packetCount, leastDue int64) bool {
	const strayShare = 20
	due := c.sent * min(other.lost, other.sent) / max(1, other.sent)
	return due >= leastDue && strayShare*c.lost <= due
}

// SpeechEscaped reports whether the speech lost fewer packets beside the picture than chance allows, however few the picture lost.
// Some relays count only what they could not repair, which leaves a few percent of a picture's heavy loss, and all of the speech's.
func (t *SenderStats) SpeechEscaped() bool {
	const leastDue = 3 // all of so many are spared once in twenty times
	return t.byKind[report.Audio].keptWhereDue(t.byKind[report.Video], leastDue)
}

// LostOnly reports whether the sender lost much of its speech and none of its camera's picture, or the other way round.
func (t *SenderStats) LostOnly(kind report.Kind) bool {
	speech, picture := t.byKind[report.Audio], t.byKind[report.Video]
	if kind == report.Audio {
		return picture.sparedBy(speech)
	}
	return speech.sparedBy(picture)
}

// Clean reports whether the sender's account rules its uplink out.
func (t *SenderStats) Clean(harmPercent int64) bool {
	return t.Complete && t.CountsLoss && !t.LossExplains(harmPercent)
}

// Steady reports whether the sender kept its bitrate for longer than it would have on a bad path.
func (t *SenderStats) Steady(span clock.Span) bool {
	return t.Reported && t.reacts && !t.BackedOff && span.Length() >= backoffMs
}

// endedWithin reports whether the session that was sending as a span began made its last report in it. The sender may be nil.
func (s *Sender) endedWithin(span clock.Span) bool {
	if s == nil {
		return false
	}
	reports := s.SessionAt(span).Reports
	return len(reports) > 0 && reports[len(reports)-1].Last.On() && span.Contains(reports[len(reports)-1].At.End)
}

// StatsOf returns a sender's account of a span of the episode. The sender may be nil.
func (s *Episode) StatsOf(from *Sender, span clock.Span) SenderStats {
	if s.whole != nil {
		return s.whole.StatsOf(from, s.whole.CoreSpan())
	}
	if s.Coarse {
		span = span.Cover(s.Reported())
	}
	lasted, outage := s.CoreSpan(), s.Outage
	if !s.focus.Empty() {
		span = s.CoreSpan()
	}
	if !s.senderSpan.Empty() {
		span, lasted = s.senderSpan, s.senderSpan
		// The loss that is booked when a later outage ends is not this phase's, if the sender was well in it.
		outage = outage && (!s.HiddenEnd || !s.sendersLineWell)
	}
	from = s.Source(from)
	blur := max(0, s.ErrMs-VagueErrMs/2)
	said := s.ofTroubledDevice(from, func(device *Sender) SenderStats {
		return device.Stats(span, blur, outage, s.Cut, s.Midway || s.HiddenStart)
	})
	if outage && from != nil && said.Session.Participant == s.From {
		sending := slices.IndexFunc(from.accounts, func(a *account.Account) bool { return &a.Session == said.Session })
		said.Answers = s.answersInBouts(from.accounts[sending], span, blur, said.Answers, from.ReportedOn(span))
	}
	if s.Coarse {
		// The loss may lie anywhere in a long report, so only an account of all of it clears the sender.
		said.Complete = said.Complete && from.ReportedOn(span) && from.ReportedOn(clock.Span{From: span.To - LongMs, To: span.To})
	}
	mayBeOutage, beganToLose := s.HarmPercent >= MostPercent && !s.LossFirst, s.Speech && said.Lost > 0 && !said.LossExplains(s.HarmPercent)
	if (mayBeOutage && s.Cut || beganToLose) && from.endedWithin(span.Widen(0, LongMs)) {
		// An outage is booked only once it is over, and lost speech may be some seconds later. This sender left first.
		said.Complete = false
	}
	// Loss is a share of the packets sent while it lasted, however vaguely that is placed.
	said.LossPercent = min(100, said.LossPercent*(span.Length()+2*blur)/max(1, lasted.Length()))
	return said
}

// answersInBouts returns a sender's answers in only the times of a span in which nothing came, if it had lulls, and otherwise all of them.
// A line that fails again and again carries the checks in between. Only a whole account shows that no check was missed.
func (s *Episode) answersInBouts(a *account.Account, span clock.Span, blur int64, all Answers, whole bool) Answers {
	dark := s.arrival().with.within(spans{span})
	if len(dark) == 0 || span.Length()-dark.Overlap(span) <= LullMs {
		return all
	}
	dark = dark.widen(-blur)
	bouts := answersOf(a, span, func(r *account.Placed) bool { return dark.Overlap(r.Interval()) == r.Interval().Length() })
	if whole && !bouts.fellShort() && !all.fellShort() {
		// The lulls hide no missed check, and the dark times alone may be too short to show a pace.
		return all
	}
	return bouts
}
