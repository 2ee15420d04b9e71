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

// contrast is when some mark of a fault was surely there, and when it was surely not. A fault that has the mark hides one that has not.
type contrast struct{ with, without spans }

// stretch is a time with or without a mark.
type stretch struct {
	clock.Span
	with bool
}

// stretches returns, in order, the times with and without the mark in which the network failed. It returns none unless both last.
// A moment without it is kept too if it comes first, as it shows that the hidden fault was there already. A later one may be the other's wake.
func (c contrast) stretches(failed spans) (all []stretch) {
	lasts := func(run clock.Span) bool { return run.Length() >= phaseMs }
	with, without := c.with.within(failed), c.without.within(failed)
	if len(with) >= mostStretches || !slices.ContainsFunc(with, lasts) || !slices.ContainsFunc(without, lasts) {
		return nil
	}
	for _, run := range with {
		if lasts(run) {
			all = append(all, stretch{run, true})
		}
	}
	for _, run := range without {
		if lasts(run) || run.Length() >= NoticeMs && run.To <= all[0].From {
			all = append(all, stretch{run, false})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
	joined := all[:1]
	for _, next := range all[1:] {
		if last := &joined[len(joined)-1]; last.with == next.with {
			last.Span = last.Cover(next.Span)
		} else {
			joined = append(joined, next)
		}
	}
	if len(joined) > mostStretches {
		return nil
	}
	return joined
}

func (c contrast) longestWithout(failed spans) (longest clock.Span) {
	for _, t := range c.stretches(failed) {
		if !t.with && t.Length() > longest.Length() {
			longest = t.Span
		}
	}
	return longest
}

// byArrival sets the times in which nothing of the sender came against those in which much was lost, and some came.
// A picture that waits for its key frame is neither. A viewer's senders who went dark together are cut alike.
func (h *Group) byArrival(s *Episode) contrast {
	c := s.arrival()
	for _, other := range h.Episodes[:min(len(h.Episodes), mostProbes)] {
		if other == s || s.Viewer == nil || len(c.with) == 0 {
			continue
		}
		if theirs := other.arrival(); len(theirs.with) > 0 && Alike(theirs.with[0], c.with[0]) {
			c = contrast{unite(slices.Concat(c.with, theirs.with)), unite(slices.Concat(c.without, theirs.without))}
		}
	}
	return contrast{c.with, c.without.minus(c.with)}
}

func (s *Episode) arrival() contrast {
	var dark, idle, lossy, came []clock.Span
	for _, l := range s.seconds {
		switch percent := stat.Percent(l.LostMs, l.Span.Length()); {
		case percent >= decodedPercent:
			dark = append(dark, l.Span)
		case percent < 100-deficitPercent:
			lossy = append(lossy, l.Span)
		}
	}
	for _, v := range ofSender(s.viewings, s.From) {
		for _, b := range v.within(s.Span) {
			switch {
			case b.Dark() && (b.excused || b.lostMs == 0):
				idle = append(idle, b.span)
			case b.excused:
			case b.Dark():
				dark = append(dark, b.span)
			case b.Loss() == symptom.Lossy, b.Kind == report.Audio && b.lostMs > 0 && !b.Lost.Known():
				lossy = append(lossy, b.span)
			}
			if !b.Dark() {
				came = append(came, b.span)
			}
		}
	}
	outage := unite(dark).minus(unite(came)).bridge(VagueErrMs)
	if len(outage) > 1 {
		// A mute or a pause in the middle of an outage does not end it.
		between := spans{outage[0].Cover(outage[len(outage)-1])}
		outage = unite(slices.Concat(outage, unite(idle).minus(unite(came)).within(between))).bridge(VagueErrMs)
	}
	// The reports at an outage's edges book its packets as lost.
	return contrast{outage, unite(lossy).bridge(twoReportsMs).minus(outage.widen(report.DefaultDur))}
}

// frozenAudience is when an audience lost the picture, less the wait for a key frame. It stands in for speech, which has pauses.
func (s *Episode) frozenAudience() (frozen spans) {
	for _, l := range s.Losses {
		if s.Viewer == nil && l.Kind != report.Audio && stat.Percent(l.LostMs, l.Span.Length()) >= MostPercent {
			frozen = append(frozen, l.Span.Widen(0, -keyFrameMs))
		}
	}
	return frozen
}

// bySendersLine sets the times in which the sender's own line was in trouble against those in which it was seen to be well.
// Queue does the same for a queue on it alone.
func (q *Search) bySendersLine(s *Episode, arrival contrast) (line, queue contrast) {
	from := s.Source(q.Senders[s.From])
	if from == nil {
		return line, queue
	}
	var troubled, lossless, untold, answered, queued, prompt []clock.Span
	a := from.SessionAt(s.Span)
	way := Link{UsualRTT: leastRTT(a)}
	for i := range a.Reports {
		r := &a.Reports[i]
		if savedUp(a, i) {
			untold = append(untold, r.Interval().Widen(slowFeedbackMs-report.DefaultDur, 0))
		}
		if r.At.Err > VagueErrMs || !r.Interval().Overlaps(s.Span.Widen(0, feedbackMs)) {
			continue
		}
		// Loss is reported back about a second later.
		told := r.Interval().Widen(report.DefaultDur, -report.DefaultDur)
		way.RTT = count(r.RTT)
		if way.Queued() {
			queued = append(queued, told)
		} else if r.RTT.Known() {
			prompt = append(prompt, told)
		}
		switch {
		case way.Queued() || lostSome(r):
			troubled = append(troubled, told)
		case count(r.UnheardMs) > twoReportsMs:
			troubled = append(troubled, clock.Span{From: r.At.End - count(r.UnheardMs), To: r.At.End})
		case slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return isOn(t) && t.Lost.Known() }):
			lossless = append(lossless, told)
			if answeredIn(a, i) {
				answered = append(answered, r.Interval())
			}
		}
	}
	with := unite(troubled).bridge(checkGapMs)
	// A sender who is cut off hears of no loss either, so in an outage it takes answers to their checks.
	well := unite(lossless).bridge(VagueErrMs).minus(unite(untold)).minus(unanswered(arrival.with, unite(answered)))
	// A round trip goes stale in an outage, and the checks that were held up are answered as it ends.
	stale := arrival.with.widen(checkGapMs / 2)
	queue.with = unite(queued).bridge(checkGapMs).minus(stale)
	queue.without = unite(prompt).bridge(VagueErrMs).minus(unite(queued).widen(checkGapMs / 2)).minus(stale)
	return contrast{with, well.minus(with.widen(switchMs))}, queue
}

// unanswered returns the times about some outages in which no answers show that a line worked. Those on either side of a short one show nothing of it.
func unanswered(outages, answered spans) spans {
	silent := slices.DeleteFunc(slices.Clone(outages), func(outage clock.Span) bool { return answered.Overlap(outage) >= report.DefaultDur/2 })
	return unite(slices.Concat(outages.widen(report.DefaultDur).minus(answered.bridge(checkGapMs)), silent.widen(report.DefaultDur)))
}

// bookedOutages returns the times in which none of the sender's speech reached their relay. An outage is booked at once,
// when it is over, and reaches back by as long as the sender took to send so many packets.
func (q *Search) bookedOutages(s *Episode) spans {
	from := s.Source(q.Senders[s.From])
	if from == nil {
		return nil
	}
	var outages []clock.Span
	reports := from.SessionAt(s.Span).Reports
	for i := range reports {
		lost := sentOf(&reports[i], report.Audio).lost
		if lost < 2*symptom.OrdinaryAudioPPS || reports[i].At.Err > VagueErrMs || savedUp(from.SessionAt(s.Span), i) {
			continue
		}
		first := i
		for ; first > 0 && lost > 0; first-- {
			lost -= sentOf(&reports[first-1], report.Audio).sent
		}
		// It ended up to promptFeedbackMs before it was booked, and the count is rounded up to whole reports.
		outages = append(outages, clock.Span{From: reports[first].At.End, To: reports[i].At.End - promptFeedbackMs})
	}
	return unite(slices.DeleteFunc(outages, clock.Span.Empty))
}

// cappedDuring returns the times of an episode in which its sender both waited in a queue and lost packets, in several reports.
// The end of an outage leaves that in one or two, which book its loss and the check that it held up.
func (q *Search) cappedDuring(s *Episode) spans {
	from := s.Source(q.Senders[s.From])
	if from == nil {
		return nil
	}
	var lossy, queued []clock.Span
	a := from.SessionAt(s.Span)
	way := Link{UsualRTT: leastRTT(a)}
	for i := range a.Reports {
		r := &a.Reports[i]
		if r.At.Err > VagueErrMs || !slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return count(t.Lost) > 1 }) {
			continue
		}
		told := r.Interval().Widen(report.DefaultDur, -report.DefaultDur)
		lossy, way.RTT = append(lossy, told), count(r.RTT)
		if way.Queued() {
			queued = append(queued, told)
		}
	}
	full := unite(queued)
	return slices.DeleteFunc(unite(lossy).bridge(twoReportsMs), func(run clock.Span) bool {
		return run.Length() < LullMs || full.Overlap(run) < twoReportsMs
	}).within(spans{s.Span})
}

// bySendersEncoder sets the times in which the sender made few frames for want of CPU against those well apart from them.
// It is only for an episode that lost speech too, as no encoder does that.
func (q *Search) bySendersEncoder(s *Episode) contrast {
	var slow []clock.Span
	for _, stream := range s.streams {
		if stream.Kind == report.Video && s.Speech {
			slow = append(slow, timesWhen(q.Senders[s.From].outputOf(stream), func(o *output) bool { return o.limited == report.LimitCPU && o.thin() })...)
		}
	}
	with := slices.DeleteFunc(unite(slow).bridge(LullMs).within(spans{s.Span}), func(run clock.Span) bool { return run.Length() < phaseMs })
	return contrast{with, spans{s.Span}.minus(with.widen(twoReportsMs))}
}

// byViewersDecoder sets the times in which whole frames came and were not played against those in which the network failed.
// Frames are not played in the wait for a key frame either, so the wake of the network's trouble is neither.
func (s *Episode) byViewersDecoder(arrival contrast) contrast {
	var lagging []clock.Span
	for _, v := range ofSender(s.viewings, s.From) {
		for _, b := range v.within(s.Span) {
			if !b.excused && b.lagging() && b.Loss() != symptom.Lossy && !b.short() {
				lagging = append(lagging, b.span)
			}
		}
	}
	network := unite(slices.Concat(arrival.with, arrival.without))
	runs := unite(lagging).bridge(LullMs).minus(network).minus(wakeOf(network))
	with := slices.DeleteFunc(runs, func(run clock.Span) bool { return run.Length() < LongMs })
	return contrast{with, network}
}

// byAnswers sets the times of an outage in which the viewer heard nothing from their relay against those in which it answered their checks.
func (s *Episode) byAnswers(arrival contrast) contrast {
	if s.Viewer == nil {
		return contrast{}
	}
	var deaf, answered []clock.Span
	for i := range s.Viewer.Reports {
		r := &s.Viewer.Reports[i]
		switch unheard := count(r.UnheardMs); {
		case arrival.with.Overlap(r.Interval()) < r.Interval().Length():
		case unheard > checkGapMs:
			deaf = append(deaf, clock.Span{From: r.At.End - unheard, To: r.At.End})
		case answeredIn(s.Viewer, i):
			answered = append(answered, r.Interval())
		}
	}
	return contrast{unite(deaf), unite(answered).bridge(checkGapMs)}
}

// answeredIn reports whether the relay answered a check in the report at an index. A round trip is measured anew only then.
func answeredIn(a *account.Account, i int) bool {
	r := &a.Reports[i]
	return count(r.Responses) > 0 || i > 0 && r.RTT.Known() && a.Reports[i-1].RTT.Known() && r.RTT != a.Reports[i-1].RTT
}

func lostSome(r *account.Placed) bool {
	return slices.ContainsFunc(r.Sent, func(t report.Sent) bool {
		return count(t.Lost) >= leastExplainPackets && stat.Percent(count(t.Lost), count(t.Packets)) >= mostExplainPercent
	})
}

// byAudience sets the times in which most viewers on other relays lost the sender too against those in which few did.
// Everybody is when nearly all did.
func (h *Group) byAudience(s *Episode) (_ contrast, everybody spans) {
	var elsewhere window.Turnout
	for _, turnout := range h.Answer.Turnouts {
		if turnout.Relay != h.Probe.Near {
			elsewhere = elsewhere.Plus(turnout)
		}
	}
	if !h.anyTroubledRelay(s.From, h.Probe.Near) || s.Link.Relay != h.Probe.Near || elsewhere.Moved > 0 {
		return contrast{}, nil
	}
	hits := h.Answer.All
	for tick, near := range h.Answer.Near {
		hits[tick] -= near
	}
	most, few := h.timesBy(&hits, elsewhere.Compared, 1)
	everybody, _ = h.timesBy(&hits, elsewhere.Compared, (4*elsewhere.Compared+4)/5)
	return contrast{most, few.minus(most.widen(s.ErrMs))}, everybody
}
