package episode

import (
	"cmp"
	"slices"
	"sort"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Episode is an episode as far as it concerns one sender: what one viewer, or one relay's viewers, lost of them.
type Episode struct {
	From    string
	streams []window.Stream
	Losses  []Loss
	// Span is the whole episode. core leaves out the lulls, and the wait for a key frame after the fault.
	Span clock.Span
	core spans
	// WorstMs is what its worst track lost.
	WorstMs int64
	// ErrMs is how far its times may be off, and Coarse says that its reports were too long to date it.
	ErrMs  int64
	Coarse bool
	// Midway says that the viewer was not watching just before it, so the fault may be older.
	Midway bool
	// Doubtful says that the sender may just have switched the track off.
	Doubtful bool
	// Hint says that it is an episode only if the room bears it out.
	Hint bool
	// Slideshow says that it is a very low frame rate, which no counter books.
	Slideshow bool
	Damage
	part part

	// Viewer is whose episode it is, and nil for an audience's.
	Viewer *account.Account
	Link   Link
	// viewings is all that the viewer watched.
	viewings []*viewing
	// Intact lists the senders whom the viewer got well throughout.
	Intact []string
	// SiblingIntact says that the same sender's other track came at its full rate throughout.
	SiblingIntact bool
}

// Damage is how the streams failed.
type Damage struct {
	// HarmPercent is the share of packets or speech that the worst track lost over the core.
	HarmPercent, LossPercent int64
	// Outage says that for some time nothing at all arrived.
	Outage bool
	// Lossy and Jittery are more than usual. Short and Dark are by kind.
	Lossy, Jittery bool
	Short, Dark    [report.Screen + 1]bool
	Speech         bool
	// Lagging says that frames arrived and were not decoded; FramesMissing, that whole frames did not arrive.
	Lagging, FramesMissing bool
	CountsLoss             bool
	// Uncounted says that no counter of lost picture or speech showed it, so witnesses' like browsers may not either.
	Uncounted bool
	// SomeLoss says that some packets were lost about then, if too few to count as lossy.
	SomeLoss bool
	// LossFirst says that packets were lost as it began, and not only booked as lost once it was over.
	LossFirst bool
	// darkBy is when the first report with nothing in it began.
	darkBy int64
	// Cut says that the reports stop, or stop watching, before the episode is seen to end.
	Cut bool
	// Unfinished says that it may still go on where the reports end.
	Unfinished bool
}

func (s *Episode) CoreSpan() clock.Span {
	return clock.Span{From: s.core[0].From, To: s.core[len(s.core)-1].To}
}

func (s *Episode) Severe() bool { return s.Outage || s.HarmPercent >= SeverePercent }

// Cost is the picture and speech that the episode lost within a span.
func (s *Episode) Cost(span clock.Span) (ms int64) {
	for _, l := range s.Losses {
		ms += share(l.LostMs, l.Span, span)
	}
	return ms
}

// episodesOf finds the costliest noticeable episodes of the span in one session's measured viewings, which are sorted by sender.
func episodesOf(viewings []*viewing, span clock.Span) (episodes []*Episode) {
	for rest := viewings; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].From == rest[0].From {
			n++
		}
		for _, doubtful := range []bool{false, true} {
			episodes = append(episodes, cluster(rest[:n], doubtful)...)
		}
		rest = rest[n:]
	}
	episodes = costliest(episodes, span)
	for _, s := range episodes {
		s.describe(viewings)
	}
	return episodes
}

// costliest keeps the episodes that overlap the span, in order of their cost in it, and no more than mostEpisodes.
func costliest(episodes []*Episode, span clock.Span) []*Episode {
	episodes = slices.DeleteFunc(slices.Clone(episodes), func(s *Episode) bool { return !s.Span.Overlaps(span) })
	stat.SortByWeight(episodes, func(s *Episode) int64 { return s.Cost(span) })
	return episodes[:min(len(episodes), mostEpisodes)]
}

// lossesOf places each sample's loss in its interval: against the loss that follows, or else the one before.
func (v *viewing) lossesOf(doubtful bool) (losses []Loss) {
	v.eachRun(func(run []sample) {
		if (v.doubtful.Overlap(run[0].span) > 0) != doubtful {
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
func lengthBeside(b, neighbour *sample) int64 {
	if b.Dur > vagueDurMs && (b.Kind != report.Audio || b.Loss() == symptom.Fine) {
		return b.lostMs
	}
	return max(b.lostMs, min(b.Dur, b.lostMs*neighbour.Dur/neighbour.lostMs))
}

// touched is when one sender's streams had signs of trouble, noticed or not.
func touched(viewings []*viewing, counts func(*sample) bool) spans {
	var all []clock.Span
	for _, v := range viewings {
		for i := range v.samples {
			if b := &v.samples[i]; !b.excused && counts(b) {
				all = append(all, b.span.Widen(0, VagueErrMs/2))
			}
		}
	}
	return unite(all)
}

func cluster(viewings []*viewing, doubtful bool) (episodes []*Episode) {
	var losses []Loss
	for _, v := range viewings {
		losses = append(losses, v.lossesOf(doubtful)...)
	}
	if len(losses) == 0 {
		return nil
	}
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.Span.From, b.Span.From) })
	lossy := touched(viewings, func(b *sample) bool { return b.Loss() != symptom.Fine })
	var s *Episode
	for _, l := range losses {
		if s == nil || !bridged(clock.Span{From: s.Span.To, To: l.Span.From}, lossy) {
			s = &Episode{From: l.From, Viewer: viewings[0].account, Doubtful: doubtful}
			episodes = append(episodes, s)
		}
		s.add(l)
	}
	episodes = slices.DeleteFunc(episodes, func(s *Episode) bool { return !s.weigh() })
	for _, s := range episodes {
		// Loss that built up before the first freeze is when the fault began.
		if run := lossy.at(s.Span.From); !run.Empty() && s.Span.From-run.From > gapMs && s.Span.From-run.From <= buildUpMs {
			s.Span.From = run.From + report.DefaultDur/2
		}
	}
	return episodes
}

func bridged(lull clock.Span, lossy spans) bool {
	return lull.Length() <= LullMs || lull.Length() <= lossyLullMs && lossy.Overlap(lull) >= lull.Length()-LullMs/2
}

func (s *Episode) add(l Loss) {
	s.Losses = append(s.Losses, l)
	s.Span = s.Span.Cover(l.Span)
	if !slices.Contains(s.streams, l.Stream) {
		s.streams = append(s.streams, l.Stream)
	}
}

// weigh reports whether the episode lost enough of some track to be noticed.
func (s *Episode) weigh() bool {
	tracks := map[window.Stream]Loss{}
	noticed := false
	for _, l := range s.Losses {
		sum := Loss{Span: tracks[l.Stream].Span.Cover(l.Span), LostMs: tracks[l.Stream].LostMs + l.LostMs}
		tracks[l.Stream], s.WorstMs = sum, max(s.WorstMs, sum.LostMs)
		dense := stat.Percent(sum.LostMs, sum.Span.Length()) >= densePercent
		noticed = noticed || sum.LostMs >= plainMs || dense && Noticeable(l.Kind, sum.LostMs)
	}
	return noticed
}

func Noticeable(kind report.Kind, lostMs int64) bool {
	return lostMs >= NoticeMs || kind == report.Audio && lostMs >= noticeSpeechMs
}

// within returns the samples that overlap the span.
func (v *viewing) within(span clock.Span) (samples []*sample) {
	// Samples are in order of seq, and so of time, unless a clock is wild.
	first := sort.Search(len(v.samples), func(i int) bool { return v.samples[i].span.To > span.From })
	for i := first; i < len(v.samples) && v.samples[i].span.From < span.To; i++ {
		samples = append(samples, &v.samples[i])
	}
	return samples
}

// describe finds the episode's core and nature in its viewer's viewings.
func (s *Episode) describe(watched []*viewing) {
	s.viewings = watched
	viewings := slices.DeleteFunc(slices.Clone(watched), func(v *viewing) bool { return v.From != s.From })
	var all, network []clock.Span
	slides := 0
	for _, l := range s.Losses {
		all = append(all, l.Span)
	}
	for _, v := range viewings {
		for _, b := range v.within(s.Span) {
			heavy := b.Loss() == symptom.Lossy
			if b.excused || b.lostMs == 0 && !heavy {
				continue
			}
			if b.booked == 0 && b.Slideshow() {
				slides++
			}
			if heavy {
				all = append(all, b.span.Intersect(s.Span))
			}
			if b.Kind == report.Audio || b.short() || b.Loss() != symptom.Fine {
				network = append(network, b.span)
			}
			s.ErrMs = max(s.ErrMs, min(int64(b.report.At.Err), window.Blur))
			s.Coarse = s.Coarse || b.Dur > vagueDurMs
		}
	}
	s.Slideshow = 2*slides > len(s.Losses)
	fault := s.Span
	if network := unite(network); len(network) > 0 {
		// A stall that outlasts the network's trouble by this much is not waiting for a key frame.
		if end := network[len(network)-1].To; fault.To-end <= 2*keyFrameMs {
			fault.To = min(fault.To, max(end, fault.From+NoticeMs))
		}
	}
	for i := range all {
		all[i] = all[i].Intersect(fault)
	}
	if s.core = unite(all); len(s.core) == 0 {
		s.core = spans{fault}
	}
	s.Uncounted = true
	for _, v := range viewings {
		s.Damage.add(v.Kind, slices.DeleteFunc(v.within(fault), func(b *sample) bool { return b.excused }), fault)
	}
	last := &s.Viewer.Reports[len(s.Viewer.Reports)-1]
	s.Unfinished = !last.Last.On() && last.At.End < s.Span.To+LullMs
	s.Cut, s.Midway = true, true
	before := clock.Span{From: s.Span.From - leadMs, To: s.Span.From - gapMs}
	for _, v := range viewings {
		if slices.Contains(s.streams, v.Stream) && slices.ContainsFunc(v.within(before), func(b *sample) bool { return !b.excused }) {
			s.Midway = false
		}
		for _, b := range v.within(s.Span.Widen(LullMs, LullMs)) {
			s.SomeLoss = s.SomeLoss || b.Loss() != symptom.Fine && b.LossPercent() >= b.usual.lossPercent+PathLossPercent
			s.LossFirst = s.LossFirst || b.Loss() != symptom.Fine && b.span.From < s.Span.From+LullMs/2
			s.Cut = s.Cut && (b.span.To < s.Span.To || b.Dark() || b.excused)
		}
	}
	s.Link = linkOf(s.Viewer, s.CoreSpan(), false)
	s.findIntact(watched)
}

// add reads one track's samples during the fault.
func (n *Damage) add(kind report.Kind, samples []*sample, fault clock.Span) {
	var lost, packets, lostMs, hurt, lagging, unfed int64
	for _, b := range samples {
		n.CountsLoss = n.CountsLoss || b.Lost.Known() && b.Packets.Known()
		lost, packets = lost+max(0, count(b.Lost)), packets+min(mostCount, b.Got())
		if b.lostMs == 0 {
			continue
		}
		lostMs, hurt = lostMs+b.lostMs, hurt+1
		n.Uncounted = n.Uncounted && !b.booksDamage()
		n.Jittery = n.Jittery || samples[0].usual.known && count(b.jitter) >= samples[0].usual.jitter+jitterMs
		n.Short[kind] = n.Short[kind] || b.short()
		if b.Dark() && (n.darkBy == 0 || b.span.From < n.darkBy) {
			n.darkBy = b.span.From
		}
		n.Dark[kind] = n.Dark[kind] || b.Dark()
		if b.lagging() {
			lagging++
		} else if b.Arrived.Known() && stat.Percent(rate(b.Arrived, b.Dur), b.usual.frames) <= 100-deficitPercent {
			unfed++
		}
	}
	// A stream that sends little makes a large share of a healthy path's stray losses.
	if lost >= max(leastExplainPackets, fault.Length()/strayMs) {
		excess := stat.Percent(lost, lost+packets) - samples[0].usual.lossPercent
		n.Lossy = n.Lossy || excess >= PathLossPercent
		n.LossPercent = max(n.LossPercent, excess)
		n.HarmPercent = max(n.HarmPercent, excess)
	}
	if kind == report.Audio && hurt > 0 {
		n.Speech = true
		harm := min(100, stat.Percent(lostMs, fault.Length()))
		n.HarmPercent = max(n.HarmPercent, harm)
		// An outage of a second or so may leave no report empty. Audio's lost does not count it.
		n.Outage = n.Outage || n.Short[kind] && harm >= 100-deficitPercent && lost < leastExplainPackets
	}
	if n.Dark[kind] && (kind == report.Audio || !n.Speech) {
		n.Outage = true
	}
	n.Lagging = n.Lagging || hurt > 0 && 2*lagging >= hurt
	n.FramesMissing = n.FramesMissing || 2*unfed > hurt
}

// findIntact notes the other senders whom the viewer got without a sign of trouble during the episode.
func (s *Episode) findIntact(viewings []*viewing) {
	core := s.CoreSpan()
	flowing, troubled := map[string]bool{}, map[string]bool{s.From: true}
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
		if v.From == s.From && !slices.Contains(s.streams, v.Stream) && 4*covered >= 3*core.Length() {
			s.SiblingIntact = s.SiblingIntact || !slices.ContainsFunc(v.within(core), func(b *sample) bool { return b.sign != symptom.Fine || b.pps() == 0 }) &&
				slices.ContainsFunc(v.within(core), func(b *sample) bool { return b.pps() > pausePackets*1000 })
		}
		// Only a track as easily hurt as the lost ones speaks for the viewer's link.
		comparable := v.Kind != report.Audio || s.Speech && s.Severe()
		flowing[v.From] = flowing[v.From] || comparable && 4*covered >= 3*core.Length()
		troubled[v.From] = troubled[v.From] || 2*signs > core.Length()
	}
	for _, v := range viewings {
		if flowing[v.From] && !troubled[v.From] && !slices.Contains(s.Intact, v.From) {
			s.Intact = append(s.Intact, v.From)
		}
	}
}
