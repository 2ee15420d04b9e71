package rules

import (
	"cmp"
	"slices"
	"sort"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// strand is an episode as far as it concerns one sender: what one viewer, or one relay's viewers, lost of them.
type strand struct {
	from    string
	streams []window.Stream
	losses  []Loss
	// span is the whole episode. core leaves out the lulls, and the wait for a key frame after the fault.
	span clock.Span
	core spans
	// worstMs is what its worst track lost.
	worstMs int64
	// errMs is how far its times may be off, and coarse says that its reports were too long to date it.
	errMs  int64
	coarse bool
	// midway says that the viewer was not watching just before it, so the fault may be older.
	midway bool
	// doubtful says that the sender may just have switched the track off.
	doubtful bool
	// hint says that it is an episode only if the room bears it out.
	hint bool
	nature
	part part

	// viewer is whose strand it is, and nil for an audience's.
	viewer *account.Account
	link   link
	// viewings is all that the viewer watched.
	viewings []*viewing
	// intact lists the senders whom the viewer got well throughout.
	intact []string
}

// nature is how the streams failed.
type nature struct {
	// harmPercent is the share of packets or speech that the worst track lost over the core.
	harmPercent, lossPercent int64
	// outage says that for some time nothing at all arrived.
	outage bool
	// lossy and jittery are more than usual. short and dark are by kind.
	lossy, jittery bool
	short, dark    [report.Screen + 1]bool
	speech         bool
	// lagging says that frames arrived and were not decoded; unfed, that whole frames did not arrive.
	lagging, unfed bool
	countsLoss     bool
	// unbooked says that no counter of lost picture or speech showed it, so witnesses' like browsers may not either.
	unbooked bool
	// grazed says that some packets were lost about then, if too few to count as lossy.
	grazed bool
	// darkBy is when the first report with nothing in it began.
	darkBy int64
	// cut says that the reports stop, or stop watching, before the episode is seen to end.
	cut bool
}

func (s *strand) coreSpan() clock.Span {
	return clock.Span{From: s.core[0].From, To: s.core[len(s.core)-1].To}
}

func (s *strand) severe() bool { return s.outage || s.harmPercent >= severePercent }

// cost is the picture and speech that the strand lost within a span.
func (s *strand) cost(span clock.Span) (ms int64) {
	for _, l := range s.losses {
		ms += share(l.LostMs, l.Span, span)
	}
	return ms
}

// strandsOf finds the costliest noticeable strands of the span in one session's measured viewings, which are sorted by sender.
func strandsOf(viewings []*viewing, span clock.Span) (strands []*strand) {
	for rest := viewings; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].From == rest[0].From {
			n++
		}
		for _, doubtful := range []bool{false, true} {
			strands = append(strands, cluster(rest[:n], doubtful)...)
		}
		rest = rest[n:]
	}
	strands = costliest(strands, span)
	for _, s := range strands {
		s.describe(viewings)
	}
	return strands
}

// costliest keeps the strands that overlap the span, in order of their cost in it, and no more than mostStrands.
func costliest(strands []*strand, span clock.Span) []*strand {
	strands = slices.DeleteFunc(slices.Clone(strands), func(s *strand) bool { return !s.span.Overlaps(span) })
	sortByWeight(strands, func(s *strand) int64 { return s.cost(span) })
	return strands[:min(len(strands), mostStrands)]
}

// sortByWeight puts the heaviest first, and keeps the order of equals.
func sortByWeight[T comparable](items []T, weigh func(T) int64) {
	weights := make(map[T]int64, len(items))
	for _, item := range items {
		weights[item] = weigh(item)
	}
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(weights[b], weights[a]) })
}

// lossesOf places each beat's loss in its interval: against the loss that follows, or else the one before.
func (v *viewing) lossesOf(doubtful bool) (losses []Loss) {
	v.eachRun(func(run []beat) {
		if (v.doubtful.overlap(run[0].span) > 0) != doubtful {
			return
		}
		for i := range run {
			b, span := &run[i], run[i].span
			switch {
			case len(run) == 1:
				span = span.Widen(-(b.Dur-b.lostMs)/2, -(b.Dur-b.lostMs)/2)
			case i == 0:
				span.From = span.To - lengthBeside(b, &run[1])
			case i == len(run)-1:
				span.To = span.From + lengthBeside(b, &run[i-1])
			}
			losses = append(losses, Loss{Stream: v.Stream, Span: span, LostMs: b.lostMs})
		}
	})
	return losses
}

// lengthBeside is how long b's loss took, if it came as thickly as its neighbour's.
// In a long report with no packet lost, it was an outage, and came all at once.
func lengthBeside(b, neighbour *beat) int64 {
	if b.Dur > vagueDurMs && (b.Kind != report.Audio || b.Loss() == symptom.Fine) {
		return b.lostMs
	}
	return max(b.lostMs, min(b.Dur, b.lostMs*neighbour.Dur/neighbour.lostMs))
}

// touched is when one sender's streams had signs of trouble, noticed or not.
func touched(viewings []*viewing, counts func(*beat) bool) spans {
	var all []clock.Span
	for _, v := range viewings {
		for i := range v.beats {
			if b := &v.beats[i]; !b.excused && counts(b) {
				all = append(all, b.span.Widen(0, vagueErrMs/2))
			}
		}
	}
	return unite(all)
}

func cluster(viewings []*viewing, doubtful bool) (strands []*strand) {
	var losses []Loss
	for _, v := range viewings {
		losses = append(losses, v.lossesOf(doubtful)...)
	}
	if len(losses) == 0 {
		return nil
	}
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.Span.From, b.Span.From) })
	lossy := touched(viewings, func(b *beat) bool { return b.Loss() != symptom.Fine })
	var s *strand
	for _, l := range losses {
		if s == nil || !bridged(clock.Span{From: s.span.To, To: l.Span.From}, lossy) {
			s = &strand{from: l.From, viewer: viewings[0].account, doubtful: doubtful}
			strands = append(strands, s)
		}
		s.add(l)
	}
	strands = slices.DeleteFunc(strands, func(s *strand) bool { return !s.weigh() })
	for _, s := range strands {
		// Loss that built up before the first freeze is when the fault began.
		if run := lossy.at(s.span.From); !run.Empty() && s.span.From-run.From > gapMs && s.span.From-run.From <= buildUpMs {
			s.span.From = run.From + report.DefaultDur/2
		}
	}
	return strands
}

func bridged(lull clock.Span, lossy spans) bool {
	return lull.Length() <= lullMs || lull.Length() <= lossyLullMs && lossy.overlap(lull) >= lull.Length()-lullMs/2
}

func (s *strand) add(l Loss) {
	s.losses = append(s.losses, l)
	s.span = s.span.Cover(l.Span)
	if !slices.Contains(s.streams, l.Stream) {
		s.streams = append(s.streams, l.Stream)
	}
}

// weigh reports whether the strand lost enough of some track to be noticed.
func (s *strand) weigh() bool {
	tracks := map[window.Stream]Loss{}
	noticed := false
	for _, l := range s.losses {
		sum := Loss{Span: tracks[l.Stream].Span.Cover(l.Span), LostMs: tracks[l.Stream].LostMs + l.LostMs}
		tracks[l.Stream], s.worstMs = sum, max(s.worstMs, sum.LostMs)
		dense := percent(sum.LostMs, sum.Span.Length()) >= densePercent
		noticed = noticed || sum.LostMs >= plainMs || dense && noticeable(l.Kind, sum.LostMs)
	}
	return noticed
}

func noticeable(kind report.Kind, lostMs int64) bool {
	return lostMs >= noticeMs || kind == report.Audio && lostMs >= noticeSpeechMs
}

// within returns the beats that overlap the span.
func (v *viewing) within(span clock.Span) (beats []*beat) {
	// Beats are in order of seq, and so of time, unless a clock is wild.
	first := sort.Search(len(v.beats), func(i int) bool { return v.beats[i].span.To > span.From })
	for i := first; i < len(v.beats) && v.beats[i].span.From < span.To; i++ {
		beats = append(beats, &v.beats[i])
	}
	return beats
}

// describe finds the strand's core and nature in its viewer's viewings.
func (s *strand) describe(watched []*viewing) {
	s.viewings = watched
	viewings := slices.DeleteFunc(slices.Clone(watched), func(v *viewing) bool { return v.From != s.from })
	var all, network []clock.Span
	for _, l := range s.losses {
		all = append(all, l.Span)
	}
	for _, v := range viewings {
		for _, b := range v.within(s.span) {
			heavy := b.Loss() == symptom.Lossy
			if b.excused || b.lostMs == 0 && !heavy {
				continue
			}
			if heavy {
				all = append(all, b.span.Intersect(s.span))
			}
			if b.Kind == report.Audio || b.short() || b.Loss() != symptom.Fine {
				network = append(network, b.span)
			}
			s.errMs = max(s.errMs, min(int64(b.report.At.Err), window.Blur))
			s.coarse = s.coarse || b.Dur > vagueDurMs
		}
	}
	fault := s.span
	if network := unite(network); len(network) > 0 {
		// A stall that outlasts the network's trouble by this much is not waiting for a key frame.
		if end := network[len(network)-1].To; fault.To-end <= 2*keyFrameMs {
			fault.To = min(fault.To, max(end, fault.From+noticeMs))
		}
	}
	for i := range all {
		all[i] = all[i].Intersect(fault)
	}
	if s.core = unite(all); len(s.core) == 0 {
		s.core = spans{fault}
	}
	s.unbooked = true
	for _, v := range viewings {
		s.nature.add(v.Kind, slices.DeleteFunc(v.within(fault), func(b *beat) bool { return b.excused }), fault)
	}
	s.cut, s.midway = true, true
	before := clock.Span{From: s.span.From - leadMs, To: s.span.From - gapMs}
	for _, v := range viewings {
		if slices.Contains(s.streams, v.Stream) && slices.ContainsFunc(v.within(before), func(b *beat) bool { return !b.excused }) {
			s.midway = false
		}
		for _, b := range v.within(s.span.Widen(lullMs, lullMs)) {
			s.grazed = s.grazed || b.Loss() != symptom.Fine && b.LossPercent() >= b.usual.lossPercent+pathLossPercent
			s.cut = s.cut && (b.span.To < s.span.To || b.Dark() || b.excused)
		}
	}
	s.link = linkOf(s.viewer, s.coreSpan(), false)
	s.findIntact(watched)
}

// add reads one track's beats during the fault.
func (n *nature) add(kind report.Kind, beats []*beat, fault clock.Span) {
	var lost, packets, lostMs, hurt, lagging, unfed int64
	for _, b := range beats {
		n.countsLoss = n.countsLoss || b.Lost.Known() && b.Packets.Known()
		lost, packets = lost+max(0, count(b.Lost)), packets+min(mostCount, b.Got())
		if b.lostMs == 0 {
			continue
		}
		lostMs, hurt = lostMs+b.lostMs, hurt+1
		n.unbooked = n.unbooked && !b.booksDamage()
		n.jittery = n.jittery || count(b.jitter) >= beats[0].usual.jitter+jitterMs
		n.short[kind] = n.short[kind] || b.short()
		if b.Dark() && (n.darkBy == 0 || b.span.From < n.darkBy) {
			n.darkBy = b.span.From
		}
		n.dark[kind] = n.dark[kind] || b.Dark()
		if b.lagging() {
			lagging++
		} else if b.Arrived.Known() && percent(rate(b.Arrived, b.Dur), b.usual.frames) <= 100-deficitPercent {
			unfed++
		}
	}
	// A stream that sends little makes a large share of a healthy path's stray losses.
	if lost >= max(leastExplainPackets, fault.Length()/strayMs) {
		excess := percent(lost, lost+packets) - beats[0].usual.lossPercent
		n.lossy = n.lossy || excess >= pathLossPercent
		n.lossPercent = max(n.lossPercent, excess)
		n.harmPercent = max(n.harmPercent, excess)
	}
	if kind == report.Audio && hurt > 0 {
		n.speech = true
		harm := min(100, percent(lostMs, fault.Length()))
		n.harmPercent = max(n.harmPercent, harm)
		// An outage of a second or so may leave no report empty. Audio's lost does not count it.
		n.outage = n.outage || n.short[kind] && harm >= 100-deficitPercent && lost < leastExplainPackets
	}
	if n.dark[kind] && (kind == report.Audio || !n.speech) {
		n.outage = true
	}
	n.lagging = n.lagging || hurt > 0 && 2*lagging >= hurt
	n.unfed = n.unfed || 2*unfed > hurt
}

// findIntact notes the other senders whom the viewer got without a sign of trouble during the strand.
func (s *strand) findIntact(viewings []*viewing) {
	core := s.coreSpan()
	flowing, troubled := map[string]bool{}, map[string]bool{s.from: true}
	for _, v := range viewings {
		var covered, signs int64
		for _, b := range v.within(core) {
			switch ms := b.span.Intersect(core).Length(); {
			case b.excused:
			case b.lostMs > 0 || b.sign == symptom.Lossy || b.sign == symptom.Hurt:
				troubled[v.From] = true
			case b.sign == symptom.Light:
				signs += ms
			case b.sign == symptom.Fine:
				covered += ms
			}
		}
		// Only a track as easily hurt as the lost ones speaks for the viewer's link.
		comparable := v.Kind != report.Audio || s.speech && s.severe()
		flowing[v.From] = flowing[v.From] || comparable && 4*covered >= 3*core.Length()
		troubled[v.From] = troubled[v.From] || 2*signs > core.Length()
	}
	for _, v := range viewings {
		if flowing[v.From] && !troubled[v.From] && !slices.Contains(s.intact, v.From) {
			s.intact = append(s.intact, v.From)
		}
	}
}
