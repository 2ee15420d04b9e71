package episode

// Two faults that overlap or follow each other leave one unbroken stretch of loss, and a judgement of it mixes their marks.
// But one fault hits the same people in the same way for as long as it lasts. So an episode is cut into phases wherever that
// changes for good: who else lost the sender, whether the sender's own line was in trouble, and whether anything came at all.
// Each phase is judged by itself. If the cut was needless, its phases get one culprit, and the rules join them again.

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Phase is what sets a part of an episode apart from the whole. It is zero for an episode that was not cut.
type Phase struct {
	// HiddenStart says that the fault may have begun earlier, while another hid it. HiddenEnd says that it may have gone on so.
	HiddenStart, HiddenEnd bool
	// HitMeanwhile lists the relays most of whose viewers had trouble at some time, if it spans another fault.
	HitMeanwhile []string
	// focus is the time that is put to the witnesses, and senderSpan that for which the sender's account has no other fault's marks.
	focus, senderSpan clock.Span
	// sendersLineWell says that the sender's line was seen to be well in most of the focus, by their own reports or by viewers elsewhere.
	sendersLineWell bool
	// spansAnother says that another fault lies within its time, and outside its core.
	spansAnother bool
	// whole is set if nothing showed a second fault. The sender's account is then that of all of the episode.
	whole *Episode
}

// phasesOf returns an episode's phases, or nil if it has the marks of one fault.
func (q *Search) phasesOf(h *Group, s *Episode) []*Episode {
	viewersSharedPart := s.part == sharedPart && s.Viewer != nil
	if s.part != entire && !viewersSharedPart || s.Surrounds || s.Link.Relay == "" || s.Coarse || s.Doubtful || s.Hint || s.Link.Moved || s.Link.Arrived || s.Reconnected || s.CoreSpan().Length() < 2*phaseMs {
		return nil
	}
	// Speech dates an episode, but fits through many a cap. Such a cap is then a part of the episode that only the sender's reports date.
	arrival, capped := h.byArrival(s), q.cappedDuring(s)
	arrival.without = unite(slices.Concat(arrival.without, capped.minus(arrival.with.widen(report.DefaultDur))))
	encoder, decoder := q.bySendersEncoder(s), s.byViewersDecoder(arrival)
	failed := unite(slices.Concat(arrival.with, arrival.without, encoder.with, decoder.with, s.frozenAudience())).bridge(twoReportsMs)
	line, queue := q.bySendersLine(s, arrival)
	if viewersSharedPart && line.stretches(failed) == nil {
		return nil // the viewer's own fault blurs all other marks
	}
	audience, everybody := h.byAudience(s)
	// Nobody is spared an outage of the sender's. A witness only seems so while their tile is hidden, or the sender is silent.
	audience.without = audience.without.minus(q.bookedOutages(s))
	// The others' pictures stay frozen until a key frame, after the sender's line is well again.
	wake := wakeOf(line.with).minus(line.with).minus(audience.without)
	audience.with = audience.with.minus(line.without.within(wakeOf(arrival.with))).minus(wake)
	if alone := s.lostAlone(everybody, line, audience, failed); !alone.Empty() && arrival.stretches(failed) == nil {
		p := s.focusedOn(alone)
		p.spansAnother = true
		return []*Episode{p}
	}
	better, uncut := preferring(q.Span, audience.without), s.piece(s.Span)
	uncut.focus = s.CoreSpan()
	for _, span := range slices.Concat(capped, encoder.with, decoder.with) {
		uncut.focus = uncut.focus.Cover(span)
	}
	phases := uncut.cutAt(arrival.stretches(failed.within(spans{h.core().Cover(uncut.focus)})), better)
	for _, c := range []contrast{line, audience, s.byAnswers(arrival), queue, encoder, decoder} {
		var next []*Episode
		for _, p := range phases {
			next = append(next, p.cutAt(c.stretches(failed.within(spans{p.focus})), better)...)
		}
		phases = next
	}
	if phases[0] == uncut {
		return q.asAsked(s)
	}
	for _, p := range phases {
		p.narrowTo(q.Span)
		if len(audience.without) > 0 {
			p.leaveOut(wake)
		}
		p.sendersLineWell = 2*line.without.Overlap(p.focus) > p.focus.Length() || 2*audience.without.Overlap(p.focus) > p.focus.Length()
		p.describePhase()
	}
	return phases
}

// wakeOf returns the times after some faults in which their victims may still be waiting for a key frame.
func wakeOf(faults spans) spans {
	var wakes []clock.Span
	for _, fault := range faults {
		wakes = append(wakes, clock.Span{From: fault.To, To: fault.To + keyFrameMs + report.DefaultDur})
	}
	return unite(wakes)
}

// leaveOut moves the start of a hidden fault's focus past the wake of the fault that hid it, if enough is left to judge.
// Those whom only that fault hit would otherwise seem to have shared a part of this one.
func (s *Episode) leaveOut(wake spans) {
	if run := wake.near(clock.Span{From: s.focus.From, To: s.focus.From + twoReportsMs}); s.HiddenStart && len(run) > 0 && s.focus.To-run[0].To >= phaseMs {
		s.focus.From = max(s.focus.From, run[0].To)
	}
}

// asAsked returns a viewer's episode with the ticket's span for its core, or nil if that makes little difference.
// Two faults may leave the same marks in one room, and other rooms must then be asked about the time that the ticket is on.
// A crowd shows any change by itself, and its tickets share their probes.
func (q *Search) asAsked(s *Episode) []*Episode {
	core := s.CoreSpan()
	asked := core.Intersect(q.Span)
	// Witnesses are held against the seconds before the core, of which some must be healthy.
	hasBaseline := !s.Midway && asked.From-core.From <= 2*baselineMs/3
	if s.Viewer == nil || q.Crowded || !hasBaseline || asked.Length() < LongMs || asked.Length()+leadMs > core.Length() {
		return nil
	}
	p := s.focusedOn(asked)
	p.whole = s
	return []*Episode{p}
}

// lostAlone returns a time in which only this relay's viewers were hit, if the others' trouble was a fault of their own:
// the sender's line was well, and it spared many or did not begin or end with this episode. One fault then explains all of this one.
func (s *Episode) lostAlone(everybody spans, line, audience contrast, failed spans) clock.Span {
	core, alone := s.CoreSpan(), audience.longestWithout(failed)
	for _, t := range audience.stretches(failed) {
		theirs := audience.with.at((t.From + t.To) / 2)
		together := stat.Distance(theirs.From, core.From) <= leadGapMs+report.DefaultDur || stat.Distance(theirs.To, core.To) <= leadGapMs
		mostOf := func(times spans) bool { return 2*times.Overlap(t.Span) > t.Length() }
		sendersOwn := line.with.Overlap(t.Span) > 0 && 2*line.with.Overlap(alone) < alone.Length()
		if t.with && (sendersOwn || mostOf(everybody) && (together || !mostOf(line.without) && !mostOf(line.with))) {
			return clock.Span{}
		}
	}
	return alone
}

// focusedOn returns the episode with a part of its time for its core.
func (s *Episode) focusedOn(focus clock.Span) *Episode {
	p := s.piece(s.Span)
	p.focus = s.CoreSpan()
	p.narrowTo(focus)
	p.describePhase()
	return p
}

// narrowTo takes off the focus what lies outside a span, if enough is left to judge.
func (s *Episode) narrowTo(span clock.Span) {
	focus := s.focus.Intersect(span)
	if focus.Length() < phaseMs {
		return
	}
	if focus.From > s.focus.From+twoReportsMs {
		s.HiddenStart, s.focus.From = true, focus.From
	}
	if focus.To < s.focus.To-twoReportsMs {
		s.HiddenEnd, s.focus.To = true, focus.To
	}
}

// piece returns what the episode lost in a span, which is yet to be described.
func (s *Episode) piece(span clock.Span) *Episode {
	p := &Episode{
		From: s.From, Viewer: s.Viewer, viewings: s.viewings, Phase: s.Phase, part: s.part,
		Link: s.Link, ErrMs: s.ErrMs, lone: s.lone, older: s.older, seconds: s.seconds,
	}
	if s.Viewer == nil {
		p.Damage, p.SiblingIntact, p.InView = s.Damage, s.SiblingIntact, s.InView
	}
	for _, l := range s.Losses {
		if l.Span.Overlaps(span) {
			l.Span, l.LostMs = l.Span.Intersect(span), share(l.LostMs, l.Span, span)
			p.add(l)
		}
	}
	return p
}

// preference reports whether one stretch of a fault is a better time to judge it on than another.
type preference func(a, b clock.Span) bool

// preferring wants a stretch to last, then to lie in the ticket's span, then to have spared the viewers elsewhere, and then to be long.
func preferring(asked clock.Span, spared spans) preference {
	worth := func(t clock.Span) []int64 {
		inSpan := t.Intersect(asked).Length()
		return []int64{min(t.Length(), phaseMs), min(inSpan, phaseMs), one(spared.Overlap(t) >= phaseMs), inSpan, t.Length()}
	}
	return func(a, b clock.Span) bool { return slices.Compare(worth(a), worth(b)) > 0 }
}

// cutAt returns a phase for each stretch with the mark, and one for all those without, whose fault went on in between.
// That one is judged on the best of its stretches.
func (s *Episode) cutAt(stretches []stretch, better preference) (phases []*Episode) {
	var hidden *Episode
	for i, t := range stretches {
		// The time between two stretches goes half to each.
		own, focus := clock.Always, s.focus
		first, last := i == 0, i == len(stretches)-1
		if !first {
			own.From, focus.From = (stretches[i-1].To+t.From)/2, t.From
		}
		if !last {
			own.To, focus.To = (t.To+stretches[i+1].From)/2, t.To
		}
		p := s.piece(own)
		p.focus, p.HiddenStart, p.HiddenEnd = focus.Intersect(p.Span), p.HiddenStart || !first, p.HiddenEnd || !last
		if t.with {
			phases = append(phases, p)
			continue
		}
		// A sender hears of its loss some seconds late, and reports straddle the cut.
		p.senderSpan = cmp.Or(p.senderSpan, clock.Always).Intersect(own.Widen(-one(!first)*feedbackMs, -one(!last)*feedbackMs))
		hidden = hidden.resumedAs(p, better)
	}
	if hidden == nil || slices.ContainsFunc(phases, func(p *Episode) bool { return !p.weigh() || p.focus.Empty() }) {
		return []*Episode{s}
	}
	// A fault that was too slight to notice is no episode, and yet its marks must not be taken for the other's.
	if hidden.weigh() && !hidden.focus.Empty() {
		phases = append(phases, hidden)
	}
	return phases
}

// resumedAs joins a phase and a later one of the same fault, with what that would have cost in between. The first may be nil.
func (s *Episode) resumedAs(later *Episode, better preference) *Episode {
	if s == nil || s.Span.Empty() {
		return later
	} else if later.Span.Empty() {
		return s
	}
	between, seenMs := clock.Span{From: s.Span.To, To: later.Span.From}, s.Span.Length()+later.Span.Length()
	if better(later.focus, s.focus) {
		s.Phase = later.Phase
	}
	s.spansAnother = true
	lost := map[window.Stream]int64{}
	for _, l := range slices.Concat(s.Losses, later.Losses) {
		lost[l.Stream] += l.LostMs
	}
	for _, stream := range s.streams {
		s.add(Loss{Stream: stream, Span: between, LostMs: lost[stream] * between.Length() / seenMs})
	}
	for _, l := range later.Losses {
		s.add(l)
	}
	return s
}

// describePhase finds the nature of a phase in its focus.
func (s *Episode) describePhase() {
	s.weigh()
	if s.Viewer != nil {
		s.describe(s.viewings)
	} else {
		s.describeSeconds()
	}
	s.Midway, s.Cut = s.Midway || s.HiddenStart, s.Cut || s.HiddenEnd && !s.Outage
	if s.senderSpan == (clock.Span{}) {
		return
	}
	core := s.CoreSpan()
	// Of a short phase, the second that is furthest from the other fault must do.
	s.senderSpan = clock.Span{From: min(s.senderSpan.From, core.To-report.DefaultDur), To: max(s.senderSpan.To, core.From+report.DefaultDur)}.Intersect(core)
}

// describeSeconds is describe for a phase of an audience's episode.
func (s *Episode) describeSeconds() {
	s.core = spans{s.focus}
	var lostMs, ms int64
	for _, l := range s.seconds {
		lostMs, ms = lostMs+share(l.LostMs, l.Span, s.focus), ms+l.Span.Intersect(s.focus).Length()
	}
	s.HarmPercent = stat.Percent(lostMs, ms)
	s.Outage = s.HarmPercent >= 100-deficitPercent
	if !s.Outage {
		clear(s.Dark[:])
	}
	s.Cut, s.Unfinished = s.Cut && !s.HiddenEnd, s.Unfinished && !s.HiddenEnd
}
