package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// joinRecurring makes one episode of several losses that are each too brief to be one, and come again and again.
func joinRecurring(episodes []*Episode) (joined []*Episode) {
	for len(episodes) > 0 {
		n := 0
		for n < len(episodes) && !episodes[n].weigh() && episodes[n].WorstMs >= stumbleMs && (n == 0 || episodes[n].Span.From-episodes[n-1].Span.To <= recurMs) {
			n++
		}
		first := episodes[0]
		if n < Several {
			n = 1
		}
		for _, next := range episodes[1:n] {
			for _, l := range next.Losses {
				first.add(l)
			}
		}
		joined, episodes = append(joined, first), episodes[n:]
	}
	return joined
}

// faintIn reports whether a measured stream's slight losses in a span come close to an episode.
func (v *viewing) faintIn(span clock.Span) bool {
	var recent []Loss
	var sum int64
	for i := range v.samples {
		b := &v.samples[i]
		ms := b.lostMs
		if b.Kind == report.Audio && !b.excused && b.Loss() != symptom.Fine && !b.booksOldLoss() {
			ms = max(ms, min(symptom.HiccupMs, count(b.Concealed)+count(b.Silent)))
		}
		if ms <= 0 || b.Dur > vagueDurMs || span.Cover(b.span) != span {
			continue
		}
		recent, sum = append(recent, Loss{Span: b.span, LostMs: ms}), sum+ms
		for recent[0].Span.From < b.span.To-faintWithinMs {
			recent, sum = recent[1:], sum-recent[0].LostMs
		}
		if sum >= faintMs && len(recent) >= Several {
			return true
		}
	}
	return false
}

// dilutedIn reports whether a long report in a span lacks enough speech for an episode, had that come at once, and far more than the viewer's line loses as a rule.
// Spread over so long a time, it passes for the hiccups of an ordinary line. The rule shows in the stream's other reports, and in that report's other senders.
func (v *viewing) dilutedIn(span clock.Span) bool {
	const usualOneIn = 3
	var allMs, reportedMs int64
	var suspects []*sample
	for i := 0; i < len(v.entries) && v.Kind == report.Audio; i++ {
		r := &v.account.Reports[v.entries[i].report]
		ms := inventedIn(&r.Received[v.entries[i].track])
		allMs, reportedMs = allMs+ms, reportedMs+r.Interval().Length()
		if ms >= NoticeMs && r.Interval().Length() > LongMs && r.Interval().Overlaps(span) {
			suspects = append(suspects, v.at(i))
		}
	}
	return slices.ContainsFunc(suspects, func(b *sample) bool {
		ms := max(0, count(b.Concealed))
		spared := func(t report.Received) bool {
			return t.Kind == report.Audio && t.ConcealedMs.Known() && !t.EverPaused() && usualOneIn*inventedIn(&t) < ms
		}
		aboveUsual := reportedMs == b.Dur || usualOneIn*(allMs-ms)*b.Dur < ms*(reportedMs-b.Dur) || slices.ContainsFunc(b.report.Received, spared)
		return !b.excused && ms >= NoticeMs && count(b.Lost) > 0 && aboveUsual
	})
}

// frozeAsItBegan reports whether a picture lost packets in a session's first moments, and its browser booked long freezes then.
// The wait for a first picture is excused, but it loses no packets. A picture that resumes may book those of its absence.
func (v *viewing) frozeAsItBegan(span clock.Span) bool {
	if v.Kind != report.Video || len(v.starting) == 0 || len(v.samples) == 0 || v.samples[0].report.Seq > 0 {
		return false
	}
	var lost, frozenMs int64
	for _, b := range v.within(v.starting[0].Widen(0, report.DefaultDur).Intersect(span)) {
		lost, frozenMs = lost+count(b.Lost), frozenMs+max(0, count(b.Frozen))
	}
	return lost >= leastExplainPackets && frozenMs >= plainMs
}

// missedSpeech reports whether a second of speech was sent while not one packet of it came. Each of those reports may lie near a pause, which excuses it.
func (v *viewing) missedSpeech(span clock.Span, from *Sender) bool {
	if v.Kind != report.Audio || from == nil {
		return false
	}
	var dark []clock.Span
	for i := range v.samples {
		if b := &v.samples[i]; b.Dark() && b.report.At.Err <= VagueErrMs {
			dark = append(dark, b.span)
		}
	}
	silence := unite(dark).bridge(switchMs / 2).widen(-switchMs / 2).minus(v.excuses).within(spans{span})
	var packets int64
	find := from.finder(v.Stream)
	for _, a := range from.accounts {
		for i := 0; i < len(a.Reports) && len(silence) > 0; i++ {
			r := &a.Reports[i]
			if t := find(r); t != nil && r.At.Err <= VagueErrMs && silence.Overlap(r.Interval()) == r.Interval().Length() {
				packets += spokenIn(t)
			}
		}
	}
	return packets >= symptom.OrdinaryAudioPPS
}

// grazes reports whether an audience's loss is too slight for an episode, and yet hit the speech of many for seconds, on the person's own relay or as their uplink lost packets.
// Browsers that book little show no more of a real one.
func (q *Search) grazes(s *Episode) bool {
	if s.From != q.Person || s.weigh() || !s.sharedSpeech || s.Doubtful || s.part != entire || s.Span.Intersect(q.Span).Length() < LullMs {
		return false
	}
	said := q.Senders[s.From].Stats(s.Span, s.ErrMs, false, false, false)
	return said.Relay == s.Link.Relay || said.LossExplains(0)
}

// spokenIn is the packets of speech that a report sent, and 0 for a pause. With no count, a bitrate that no pause has stands for half a second's.
func spokenIn(t *report.Sent) int64 {
	switch {
	case count(t.Packets) > pausePackets:
		return count(t.Packets)
	case !t.Packets.Known() && count(t.Kbps) >= speechKbps:
		return symptom.OrdinaryAudioPPS / 2
	}
	return 0
}

// hearsUncounted reports whether it is speech whose packets the browser does not count. An outage that begins in a pause then leaves no trace.
func (v *viewing) hearsUncounted(span clock.Span) bool {
	return v.Kind == report.Audio && v.reach.Overlaps(span) && !v.has(func(b *sample) bool { return b.Packets.Known() })
}

// fellSilent returns when a microphone that trickles through its pauses sent nothing for a whole report, which is too brief to be sure that it was dead.
func (s *Sender) fellSilent(stream window.Stream) spans {
	if s == nil || stream.Kind != report.Audio {
		return nil
	}
	var silent []clock.Span
	for _, a := range s.accounts {
		silent = append(silent, slices.DeleteFunc(deadIn(a, s.finder(stream), 1), func(span clock.Span) bool { return span.Length() < deafMs })...)
	}
	off, _ := s.idle(stream)
	return unite(silent).minus(off)
}

// missedSilentMicrophone reports whether the viewer was listening in such a time of the span.
func (v *viewing) missedSilentMicrophone(span clock.Span, from *Sender) bool {
	return slices.ContainsFunc(from.fellSilent(v.Stream).within(spans{span}).minus(v.excuses), func(silent clock.Span) bool {
		return silent.Length() >= NoticeMs && len(v.within(silent)) > 0
	})
}

// MicrophoneFellSilent reports whether one did so that the person listened to, or their own while it had listeners.
func (q *Search) MicrophoneFellSilent() bool {
	return q.silentMicrophone || slices.ContainsFunc(q.watched, func(stream window.Stream) bool {
		return q.Senders[q.Person].fellSilent(stream).Overlap(q.Span) >= NoticeMs
	})
}

// unshownIn reports whether a measured stream was let off for long on a guess, for want of a counter: silence in which the browser
// would not book what it invents, or a very low frame rate whose cause no count of frames made or of packets lost could show. So is uncounted speech that has pauses.
func (v *viewing) unshownIn(span clock.Span, from *Sender) bool {
	var ms int64
	for i := range v.samples {
		b := &v.samples[i]
		silent := b.Kind == report.Audio && b.Dark() && !b.Silent.Known() && !b.Concealed.Known()
		if b.lostMs == 0 && !b.excused && (silent || (b.slowed || b.Slideshow()) && (from.countsNoFrames(v.Stream) || !b.Lost.Known() && b.Slideshow())) {
			ms += b.span.Intersect(span).Length()
		}
	}
	return ms >= LongMs || v.hearsUncounted(span) && !v.booksPause && from.pausesOf(v.Stream).mostly().Overlap(span) > 0
}

// undatedIn reports whether a long report that reaches into the span books a loss, which may have come at any moment of it.
func (v *viewing) undatedIn(span clock.Span) bool {
	return v.has(func(b *sample) bool {
		if b.Dur <= LongMs || b.excused {
			return false
		}
		inside := b.span.Intersect(span).Length()
		lost := b.lostMs >= 2*NoticeMs || b.Kind == report.Video && !b.Frozen.Known() && b.deficit() >= LongMs
		return lost && inside >= 2*NoticeMs && inside < b.span.Length()
	})
}

// noteDoubts looks at what is left of the measured viewings of a person who has no episode.
func (q *Search) noteDoubts(sessions [][]*viewing) {
	q.Misdated = q.jumpedOutOfReach()
	for _, v := range slices.Concat(sessions...) {
		q.Faint, q.unshown = q.Faint || v.faintIn(q.Span) || v.dilutedIn(q.Span) || v.frozeAsItBegan(q.Span), q.unshown || v.unshownIn(q.Span, q.Senders[v.From])
		q.silentMicrophone = q.silentMicrophone || v.missedSilentMicrophone(q.Span, q.Senders[v.From])
		q.BesideSwitch = q.BesideSwitch || v.lostBesideSwitch(q.Span, q.Senders[v.From]) || v.failedInMargins(q.Span, q.Senders[v.From])
		q.MissedSlides = q.MissedSlides || v.missedSlides(q.Span, q.Senders[v.From])
		q.Misdated = q.Misdated || v.strayedFrom(q.Span)
		q.MissedSpeech = q.MissedSpeech || v.missedSpeech(q.Span, q.Senders[v.From])
	}
}

// SentLossy reports whether the person's uplink lost so much of their speech, which is not sent again, or so much of any track, that their audience may have noticed.
func (q *Search) SentLossy() bool {
	own := q.Senders[q.Person]
	return own != nil && slices.ContainsFunc(q.watched, func(stream window.Stream) bool {
		return slices.ContainsFunc(own.accounts, func(a *account.Account) bool {
			if failedWhileOn(a, stream.Track, q.Span) {
				return true
			}
			if stream.Kind != report.Audio {
				return lostHeavilyIn(a, stream.Track, q.Span)
			}
			return (lostSpeechIn(a, stream.Track, q.Span) || lostHeavilyIn(a, stream.Track, q.Span)) && !lostSpeechAlone(a, q.Span)
		})
	})
}

// lostHeavilyIn reports whether a track lost a fifth of its packets in two reports running. Sending so many again takes time.
func lostHeavilyIn(a *account.Account, track string, span clock.Span) bool {
	heavy, onUntil := 0, clock.Always.From
	for i := range a.Reports {
		r := &a.Reports[i]
		t := sentIn(r, track)
		if t != nil && !t.EverMuted() {
			onUntil = r.At.End
		}
		// A sender hears of a loss late, perhaps after it has switched the track off.
		wasOn := r.At.End <= onUntil+promptFeedbackMs+VagueErrMs
		inSpan := span.Contains(r.At.End) && r.At.End >= span.From+feedbackMs
		if t == nil || !wasOn || !inSpan || !t.Packets.Known() || !lostHeavily(*t) {
			heavy = 0
		} else {
			heavy++
			if heavy > 1 {
				return true
			}
		}
	}
	return false
}

// failedWhileOn reports whether a sender's uplink plainly failed just after a track was on. A switch may have left too little of it to find an episode by.
// Either the sender waited in a queue and lost packets, or an outage of the track was booked.
func failedWhileOn(a *account.Account, track string, span clock.Span) bool {
	way, onUntil, queuedUntil := Link{UsualRTT: leastRTT(a)}, clock.Always.From, clock.Always.From
	var lostInQueue int64
	for i := range a.Reports {
		r := &a.Reports[i]
		t := sentIn(r, track)
		// The first reports may book what was lost before the span.
		if t == nil || !span.Contains(r.At.End) || r.Interval().From < span.From+feedbackMs+min(int64(r.At.Err), window.Blur) {
			continue
		}
		if isLive(t) {
			onUntil = r.At.End
		}
		if way.RTT = count(r.RTT); way.Queued() {
			queuedUntil = r.At.End
		}
		if r.At.End > onUntil+LongMs+feedbackMs {
			continue
		}
		if r.At.End <= min(onUntil, queuedUntil)+feedbackMs {
			lostInQueue += sentOf(r, report.Audio).lost + sentOf(r, report.Video).lost
		} else {
			lostInQueue = 0
		}
		bookedOutage := t.Kind == report.Video && t.Packets.Known() && count(t.Lost) >= max(symptom.OrdinaryAudioPPS, 2*count(t.Packets))
		if lostInQueue >= leastExplainPackets || bookedOutage {
			return true
		}
	}
	return false
}

func lostSpeechIn(a *account.Account, track string, span clock.Span) bool {
	var lossy []int64
	for i := range a.Reports {
		r := &a.Reports[i]
		if t := sentIn(r, track); t != nil && !t.EverMuted() && span.Contains(r.At.End) && count(t.Lost) >= leastExplainPackets && stat.Percent(count(t.Lost), count(t.Packets)) >= faintPercent {
			// A client that gives no bitrate could not show a cap, so less will do.
			running := len(lossy) > 0 && lossy[len(lossy)-1] == a.Reports[i-1].At.End && !t.Kbps.Known()
			// An outage is booked at once, when it is over.
			lump := count(t.Lost) >= 2*symptom.OrdinaryAudioPPS && r.Interval().From >= span.From+feedbackMs+min(int64(r.At.Err), window.Blur)
			lossy = append(lossy, r.At.End)
			if running || lump || len(lossy) >= stutterDips && r.At.End-lossy[len(lossy)-stutterDips] <= faintWithinMs {
				return true
			}
		}
	}
	return false
}
