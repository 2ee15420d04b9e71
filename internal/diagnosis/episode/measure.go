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

// measure works out what each sample lost, given what the sender says.
// Before the sender's account is read, suspect counts all that it might confirm. With hints, those count too.
func (v *viewing) measure(from *Sender, suspect, hints bool) {
	var slowed, thinned spans
	if v.has(func(b *sample) bool { return b.slowed || b.Slideshow() }) {
		slowed = timesWhen(from.outputOf(v.Stream), (*output).starved).widen(switchMs)
	}
	if v.has(func(b *sample) bool { return b.halved }) {
		thinned = timesWhen(from.outputOf(v.Stream), (*output).thin).widen(switchMs)
	}
	off, sparse := from.idleFor(v.Stream, v.reached)
	if !suspect {
		off = unite(append(off, v.mutedByHearsay(from)...))
	}
	if from.disowns(v.Stream) && !v.has(func(b *sample) bool { return !b.Dark() }) {
		// The app still lists a track that ended long ago.
		off = spans{clock.Always}
	}
	var worstErr int64
	for i := range v.samples {
		if b := &v.samples[i]; b.sign != symptom.Fine {
			worstErr = max(worstErr, min(int64(b.report.At.Err), window.Blur))
		}
	}
	off = off.widen(worstErr)
	if opening := from.opening(v.Stream); len(opening) > 0 {
		// Packets that were lost had been sent, however new their sender.
		off = off.minus(opening.within(v.timesOfHeavyLoss()).widen(worstErr))
	}
	if lossy := v.lossySpeech(); len(lossy) > 0 && len(off) > 0 && from != nil {
		// A muted microphone may go on sending silence, so only the margins of a mute give way.
		off = off.minus(lossy.within(from.sendingOf(v.Stream).spoken))
	}
	excuses := unite(slices.Concat(off, v.away, v.starts(hints)))
	excuses = unite(slices.Concat(excuses, v.keyFrameWaits(excuses).minus(from.failing(v.Stream))))
	v.excuses = excuses
	for i := range v.samples {
		b := &v.samples[i]
		free := excuses.Overlap(b.span)
		b.excused, b.lostMs, b.standing = 2*free > b.Dur, 0, false
		// What is sent only now and then pauses without any fault. Only loss, or a long stall, counts there.
		stray := b.Loss() == symptom.Fine || b.Kind == report.Screen && count(b.Lost) < leastExplainPackets
		b.sparse = stray && sparse.Overlap(b.span) > 0 && (b.Kind != report.Audio || b.sign == symptom.Quiet && !v.concealsOn(i))
		if b.Kind == report.Audio && !b.sparse && !b.booksOldLoss() || b.Kind != report.Audio && b.blank() {
			b.lostMs = max(0, b.booked-free)
		}
	}
	for i := range v.samples {
		switch b := &v.samples[i]; {
		case b.blank(), b.sparse:
		case b.Kind == report.Screen && b.booked > 0 && b.booked < stillFreezeMs && !v.lossNear(i):
		case b.Kind == report.Audio && b.booked == 0 && !b.excused && v.amidLoss(i):
			b.lostMs = min(b.Dur, max(0, count(b.Concealed))+max(0, count(b.Silent)))
		case b.Kind != report.Audio && b.booked > 0 && v.frozeAnew(i, from):
			v.dateFreeze(i, excuses.within(spans{b.span}))
		case b.Kind != report.Audio && b.booked > 0:
			v.dateFreeze(i, excuses)
		case b.excused:
		case v.lostUnbooked(i), v.slideshowAt(i) && (suspect || !v.onLowLayer(i, from)), hints && b.dipped, b.slowed && (suspect || slowed.Overlap(b.span) > 0),
			b.halved && (suspect || thinned.Overlap(b.span) > 0):
			b.lostMs = max(b.lostMs, b.deficit())
		case b.Slideshow() && !v.slideshowAt(i) && (suspect || slowed.Overlap(b.span) > 0 || v.heldBack(i) && !from.makesSlideshow(v.Stream, b.span)):
			b.lostMs, b.standing = b.Dur*(100-stat.Percent(b.fps(), ordinaryFPS*1000))/100, true
		}
	}
	v.countLag()
	if !suspect {
		v.excusePauses(from)
		v.countDeadSource(from)
	}
	v.eachRun(func(run []sample) {
		if lostIn(run) < sparseFreezeMs && !slices.ContainsFunc(run, func(b sample) bool { return !b.sparse }) {
			for i := range run {
				run[i].lostMs = 0
			}
		}
	})
	v.measureAbsences(from, suspect)
}

// frozeAnew reports whether the freeze that sample i books began once the picture was back, and while its sender was in trouble.
// The margin of an earlier switch is then no reason for it.
func (v *viewing) frozeAnew(i int, from *Sender) bool {
	b := &v.samples[i]
	return b.follows && !v.samples[i-1].Stalled() && b.booked <= b.Dur+v.samples[i-1].Dur && 2*from.failing(v.Stream).Overlap(b.span) > b.Dur
}

// timesOfHeavyLoss is when the stream, or its sender's speech, lost many packets.
func (v *viewing) timesOfHeavyLoss() spans {
	var all []clock.Span
	for i := range v.samples {
		b := &v.samples[i]
		if b.sign >= symptom.Lossy && slices.ContainsFunc(b.report.Received, func(t report.Received) bool {
			s := symptom.Of(&t, b.Dur)
			return t.From == v.From && s.Loss() == symptom.Lossy && count(t.Lost) >= leastExplainPackets
		}) {
			all = appendSpan(all, b.span)
		}
	}
	return unite(all)
}

// lossySpeech is when speech came in part, in reports running. No switch does that, however near it is.
// One report alone may book the packets that a relay left out while the track was off.
func (v *viewing) lossySpeech() spans {
	inPart := func(b *sample) bool {
		return b.sign == symptom.Hurt && b.Loss() == symptom.Lossy && min(count(b.Lost), count(b.Packets)) >= leastExplainPackets
	}
	var all []clock.Span
	for i := 1; i < len(v.samples) && v.Kind == report.Audio; i++ {
		if before, b := &v.samples[i-1], &v.samples[i]; b.follows && inPart(before) && inPart(b) {
			all = append(all, before.span.Cover(b.span))
		}
	}
	return unite(all)
}

// concealsOn reports whether silent sample i goes on from lost speech, in a browser that does not count the silence that it invents.
func (v *viewing) concealsOn(i int) bool {
	if b := &v.samples[i]; b.Silent.Known() || !b.follows {
		return false
	}
	before := &v.samples[i-1]
	return before.lostMs > 0 && (before.Dark() || count(before.Concealed) > symptom.HiccupMs && before.Loss() == symptom.Fine)
}

// keyFrameWaits returns the stalls that go on from an excuse while the decoder waits for a key frame.
// A stall was no such wait if the decoder lagged before the excuse, if it lasts longer, or if the viewer is cut off in it.
func (v *viewing) keyFrameWaits(excuses spans) spans {
	if v.Kind == report.Audio {
		return nil
	}
	var waits []clock.Span
	// Of the waits, the first sure ones stand whatever follows.
	sure, until, older := 0, clock.Always.From, false
	for i := range v.samples {
		b := &v.samples[i]
		// The stall ends somewhere in the next report.
		stall := b.span.Widen(0, report.DefaultDur)
		switch near := excuses.near(b.span); {
		case !b.Stalled():
			sure, until, older = len(waits), clock.Always.From, b.lagging() && 2*excuses.Overlap(b.span) < b.Dur
		case older:
		case len(near) > 0:
			// An excuse already has a margin for the switch.
			waits = append(waits, stall)
			sure, until = len(waits), min(b.span.To, near[len(near)-1].To)+keyFrameMs-switchMs
		case b.span.To <= until && b.Loss() != symptom.Lossy && !outOfTouch(b.report):
			waits = append(waits, stall)
		default:
			waits, until = waits[:sure], clock.Always.From
		}
	}
	if len(waits) == 0 {
		return nil
	}
	return unite(waits).minus(v.timesUndecoded())
}

// timesUndecoded is when whole frames came, and none was decoded. That is no wait for a key frame, as a relay forwards nothing before one.
// Only an app that returns from the background may have had the frames all along, and needs one for its new decoder.
func (v *viewing) timesUndecoded() spans {
	var undecoded, returning []clock.Span
	for i := range v.samples {
		if b := &v.samples[i]; b.Stalled() && b.lagging() {
			undecoded = appendSpan(undecoded, b.span)
		}
	}
	for i := 0; i < len(v.account.Reports) && len(undecoded) > 0; i++ {
		if r := &v.account.Reports[i]; r.Hidden.On() {
			returning = appendSpan(returning, r.Interval().Widen(0, keyFrameMs))
		}
	}
	return unite(undecoded).minus(unite(returning))
}

// outOfTouch reports whether a session had lost its relay, which answers checks whether or not any track is on.
func outOfTouch(r *account.Placed) bool {
	return r.Connection >= report.Disconnected || count(r.UnheardMs) > checkGapMs
}

// dateFreeze spreads a freeze, which sample i booked as it ended, over the samples in which it went on.
func (v *viewing) dateFreeze(i int, excuses spans) {
	b := &v.samples[i]
	// What came before the first report that was read is not known to be a loss.
	frozen := min(b.booked, report.MaxDur, max(b.Dur, b.span.To-v.account.Reports[0].Interval().From))
	rest := frozen - excuses.Overlap(b.span.Widen(frozen, 0))
	for ; v.samples[i].follows && v.samples[i-1].blank(); i-- {
		rest -= v.samples[i-1].lostMs
	}
	if rest <= 0 {
		return
	}
	var head int64
	if v.samples[i].follows {
		before := &v.samples[i-1]
		// Frames were shown all through both reports, so the freeze lies between them: in a sleep that stopped the clock too.
		if rest > b.Dur+before.Dur && b.full() && before.full() {
			return
		}
		if deficit := before.deficit(); stat.Percent(deficit, before.Dur) >= deficitPercent && before.booked == 0 {
			head = min(rest, deficit)
		}
		head = min(max(head, rest-b.Dur), before.Dur)
		before.lostMs = max(before.lostMs, head)
	}
	b.lostMs = max(b.lostMs, min(rest-head, b.Dur-excuses.Overlap(b.span)))
}

// lostUnbooked reports whether the frames that sample i lacks were a loss, though no counter says so.
// Frames also fall, harmlessly, when the relay switches layers or the sender backs off.
func (v *viewing) lostUnbooked(i int) bool {
	b := &v.samples[i]
	deficit := stat.Percent(b.deficit(), b.Dur)
	if b.Kind == report.Screen || deficit < lossyDeficitPercent {
		return false
	}
	blankAt := func(j int) bool { return v.samples[j].blank() && v.samples[j].lostMs > 0 }
	beforeBlank := i+1 < len(v.samples) && v.samples[i+1].follows && blankAt(i+1)
	afterBlank := b.follows && blankAt(i-1)
	switch {
	case b.Kind == report.Audio:
		// Pauses in speech send few packets too, so it takes the decoder's word.
		return !b.Silent.Known() && count(b.Concealed) > 0 && (beforeBlank || afterBlank)
	case b.slowed && !b.Arrived.Known() && b.Packets.Known() && stat.Percent(rate(b.Packets, b.Dur), b.usual.packets) >= shortAudioPercent:
		// A smaller layer would have brought fewer packets.
		return true
	case beforeBlank && deficit >= deficitPercent:
		return true
	case b.Frozen.Known():
		return false
	}
	// A smaller layer has so few packets that stray losses are a share of them.
	telling := func(lossy *sample) bool { return count(lossy.Lost) >= leastExplainPackets || !lossy.thinned() }
	lossNext := i+1 < len(v.samples) && v.samples[i+1].Loss() == symptom.Lossy && telling(&v.samples[i+1])
	speech := speechSign(b.report, v.From)
	return afterBlank || lossNext || b.delayed || b.Loss() != symptom.Fine && telling(b) ||
		speech > symptom.Light || speech == symptom.Light && !b.thinned()
}

// slideshowAt reports whether a camera fell to a third of its usual frames, and to only a few a second.
func (v *viewing) slideshowAt(i int) bool {
	b := &v.samples[i]
	return b.Slideshow() && b.usual.frames >= 3*b.fps()
}

// heldBack reports whether a slideshow with no better time before it is more than the smallest layer:
// the viewer's link was full about then, or the packets of a larger layer came.
func (v *viewing) heldBack(i int) bool {
	var rtts, packets []int64
	lossy := 0
	for _, b := range v.samples[max(0, i-usualReports):min(len(v.samples), i+nearReports+1)] {
		rtts, packets = append(rtts, count(b.report.RTT)), append(packets, b.pps())
		if slices.ContainsFunc(b.report.Received, func(t report.Received) bool { return count(t.Lost) > 0 }) {
			lossy++
		}
	}
	rtt := stat.Median(rtts)
	full := rtt >= longRTTMs && (lossy > 0 || !v.samples[i].Lost.Known()) || 2*rtt >= longRTTMs && lossy >= Several || rtt == 0 && 2*lossy > len(rtts)
	return full || min(stat.Median(packets), v.samples[i].pps()) >= fullLayerPPS*1000
}

// onLowLayer reports whether a slideshow is only the smallest layer, as for a small tile:
// fewer packets were sent this way, the sender made its frames, and nothing on the way was lost or delayed.
func (v *viewing) onLowLayer(i int, from *Sender) bool {
	b := &v.samples[i]
	if !b.thinned() || !b.Lost.Known() || b.lagging() || from.makesSlideshow(v.Stream, b.span) {
		return false
	}
	near := v.samples[max(0, i-usualReports):min(len(v.samples), i+nearReports+1)]
	fuller := 0
	for j := range near {
		// The same packets held far more frames just before.
		if other := &near[j]; other.span.To <= b.span.From && other.fps() >= 3*max(b.fps(), symptom.SlideshowFPS*1000) && stat.Percent(b.pps(), other.pps()) > shortAudioPercent {
			fuller++
		}
	}
	return fuller < Several && !slices.ContainsFunc(near, func(b sample) bool {
		way := Link{UsualRTT: b.usual.rtt, RTT: count(b.report.RTT)}
		speech := speechSign(b.report, v.From)
		return b.Stalled() || b.Loss() != symptom.Fine || speech == symptom.Light || speech == symptom.Lossy || way.Queued()
	})
}

// lossNear reports whether packets were lost in sample i or next to it.
func (v *viewing) lossNear(i int) bool {
	return slices.ContainsFunc(v.samples[max(0, i-1):min(len(v.samples), i+2)], func(b sample) bool { return b.Loss() != symptom.Fine })
}

// amidLoss reports whether sample i lost packets near a sample that lost speech. Its hiccups are then part of the same.
func (v *viewing) amidLoss(i int) bool {
	return v.samples[i].Loss() != symptom.Fine && slices.ContainsFunc(v.samples[max(0, i-nearReports):min(len(v.samples), i+nearReports+1)], func(b sample) bool {
		return b.sign == symptom.Hurt
	})
}

// countDeadSource counts the speech that a failed microphone did not pick up. Browsers send silence in its place, so no counter shows it.
func (v *viewing) countDeadSource(from *Sender) {
	if v.Kind != report.Audio {
		return
	}
	for _, dead := range from.deadTimes(v.Stream) {
		v.keepAll()
		for _, b := range v.within(dead) {
			if ms := b.span.Intersect(dead).Length(); 2*ms > b.Dur {
				b.lostMs, b.excused, b.sparse = max(b.lostMs, ms), false, false
			}
		}
	}
}

// countLag counts the frames that a decoder drops for two reports running. It can do so evenly, and book no freeze.
func (v *viewing) countLag() {
	lags := func(b *sample) bool { return !b.excused && b.lagging() }
	for i := 1; i < len(v.samples); i++ {
		pair := v.samples[i-1 : i+1]
		if !pair[1].follows || !lags(&pair[1]) || !lags(&pair[0]) {
			continue
		}
		for j := range pair {
			b := &pair[j]
			b.lostMs = max(b.lostMs, b.Dur*(100-stat.Percent(max(0, count(b.Decoded)), count(b.Arrived)))/100)
		}
	}
}

// eachRun visits each unbroken run of samples that lost something.
func (v *viewing) eachRun(visit func(run []sample)) {
	for i := 0; i < len(v.samples); {
		j := i + 1
		if v.samples[i].lostMs > 0 {
			for j < len(v.samples) && v.samples[j].follows && v.samples[j].lostMs > 0 {
				j++
			}
			visit(v.samples[i:j])
		}
		i = j
	}
}

// excusedDuring is how long the stream stood still in the span, for no fault.
func (v *viewing) excusedDuring(span clock.Span) (ms int64) {
	starting := unite(v.starting)
	for i := range v.samples {
		if b := &v.samples[i]; b.Kind != report.Audio && b.Dark() && b.lostMs == 0 && b.follows && starting.Overlap(b.span) == 0 {
			ms += b.span.Intersect(span).Length()
		}
	}
	return ms
}

func lostIn(run []sample) (ms int64) {
	for i := range run {
		ms += run[i].lostMs
	}
	return ms
}

// speechSign is the worst sign of a sender's audio in the report.
func speechSign(r *account.Placed, from string) (worst symptom.Sign) {
	for i := range r.Received {
		if t := &r.Received[i]; t.Kind == report.Audio && t.From == from && !t.Paused.On() {
			sample := symptom.Of(t, r.Interval().Length())
			sign, _ := sample.Read()
			worst = max(worst, sign)
		}
	}
	return worst
}

// findDoubt marks the silences that would be no fault if the sender, who is not heard from, had switched the track off.
func (v *viewing) findDoubt(from *Sender) {
	var doubtful []clock.Span
	v.eachRun(func(run []sample) {
		span := run[0].span.Cover(run[len(run)-1].span)
		opening := run[:min(len(run), 2)]
		quiet := slices.ContainsFunc(run, func(b sample) bool {
			return b.sign == symptom.Quiet || b.picture == pictureFine && b.Loss() == symptom.Fine
		})
		proven := slices.ContainsFunc(opening, func(b sample) bool {
			if b.Kind == report.Audio {
				// A relay that drops a pause leaves the picture alone.
				return b.sign == symptom.Hurt && (b.Unplayed || b.picture != pictureFine || b.Loss() != symptom.Fine)
			}
			return b.Loss() != symptom.Fine || speechSign(b.report, v.From) >= symptom.Lossy
		})
		unheard := !from.ReportedOn(clock.Instant(opening[len(opening)-1].span.To))
		silent := slices.ContainsFunc(run, func(b sample) bool { return b.Dark() }) && !slices.ContainsFunc(opening, func(b sample) bool { return b.Loss() != symptom.Fine })
		// A pause looks the same. It stays in doubt if the sender is not heard, if only hearsay holds it, or if they may just have switched off.
		mayBePause := quiet && !proven
		switch {
		case mayBePause && unheard,
			silent && heldByHearsay(run) && from.failing(v.Stream).Overlap(span) == 0,
			(silent || mayBePause) && from.maySwitchOff(v.Stream, span, span.From < v.reach.From+keyFrameMs+LullMs):
			doubtful = append(doubtful, span)
		}
	})
	v.doubtful = unite(doubtful)
}
