package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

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
	// Unplayed says that most of the lost speech arrived, and the device did not play it.
	Unplayed bool
	// CountsLoss and CountsShown say that the browser counts lost packets, and the frames that it showed.
	CountsLoss, CountsShown bool
	// Dropped says that clearly fewer frames were shown than arrived or, for want of that count, than usually are. Undecoded says that next to none was.
	Dropped, Undecoded bool
	// MaybePadding says that the packets which gave no picture were far fewer than usual, and formed no frame.
	MaybePadding bool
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

// describe finds the episode's core and nature in its viewer's viewings.
func (s *Episode) describe(watched []*viewing) {
	s.viewings = watched
	viewings := ofSender(watched, s.From)
	var all, network []clock.Span
	slides := 0
	evident, listed := s.evident()
	for _, l := range s.Losses {
		all = appendSpan(all, l.Span)
		if !listed && l.Unlisted != 0 {
			network = append(network, l.Span)
		}
	}
	for _, v := range viewings {
		for _, b := range v.within(evident) {
			heavy := b.Loss() == symptom.Lossy
			if b.excused || b.lostMs == 0 && !heavy {
				continue
			}
			if b.booked == 0 && b.Slideshow() {
				slides++
			}
			if heavy {
				all = appendSpan(all, b.span.Intersect(evident))
			}
			if b.Kind == report.Audio || b.short() || b.Loss() != symptom.Fine {
				network = appendSpan(network, b.span)
			}
			s.ErrMs = max(s.ErrMs, min(int64(b.report.At.Err), window.Blur))
			s.Coarse = s.Coarse || b.Dur > vagueDurMs
		}
	}
	s.Slideshow = 2*slides > len(s.Losses)
	fault := evident
	if network := unite(network); len(network) > 0 {
		// A stall that outlasts the network's trouble by this much is not waiting for a key frame.
		if end := network[len(network)-1].To; fault.To-end <= 2*keyFrameMs {
			fault.To = min(fault.To, max(end, fault.From+NoticeMs))
		}
	}
	for i := range all {
		all[i] = all[i].Intersect(fault)
	}
	s.core = unite(all)
	if len(s.core) == 0 {
		s.core = spans{fault}
	}
	s.Uncounted = true
	for _, v := range viewings {
		s.Damage.add(v.Kind, slices.DeleteFunc(v.within(fault), func(b *sample) bool { return b.excused }), fault)
	}
	if !listed {
		s.describeUnlisted()
	}
	last := &s.Viewer.Reports[len(s.Viewer.Reports)-1]
	s.Unfinished = !last.Last.On() && last.At.End < s.Span.To+LullMs
	s.Cut, s.Midway = true, true
	before := clock.Span{From: s.Span.From - leadMs, To: s.Span.From - gapMs}
	for _, v := range viewings {
		if slices.Contains(s.streams, v.Stream) && slices.ContainsFunc(v.within(before), func(b *sample) bool { return !b.excused }) {
			s.Midway = false
		}
		for _, b := range v.within(evident.Widen(LullMs, LullMs)) {
			s.SomeLoss = s.SomeLoss || b.Loss() != symptom.Fine && b.LossPercent() >= b.usual.lossPercent+PathLossPercent
			s.LossFirst = s.LossFirst || b.Loss() != symptom.Fine && b.span.From < evident.From+LullMs/2
			s.Cut = s.Cut && (b.span.To < evident.To || b.Dark() || b.excused)
		}
	}
	s.Link = linkOf(s.Viewer, s.CoreSpan(), s.HiddenStart)
	s.findIntact(watched)
}

// add reads one track's samples during the fault.
func (n *Damage) add(kind report.Kind, samples []*sample, fault clock.Span) {
	var lost, packets, lostMs, hurt, lagging, unfed, undecoded, padded, unplayed, shown, due int64
	for _, b := range samples {
		if b.Decoded.Known() {
			n.CountsShown = true
			shown, due = shown+max(0, count(b.Decoded)), due+b.framesDue()
		}
		n.CountsLoss = n.CountsLoss || b.Lost.Known() && b.Packets.Known()
		lost, packets = lost+max(0, count(b.Lost)), packets+min(mostCount, b.Got())
		if b.lostMs == 0 {
			continue
		}
		lostMs, hurt, unplayed = lostMs+b.lostMs, hurt+1, unplayed+one(b.Unplayed)
		n.Uncounted = n.Uncounted && !booksDamage(&b.Sample)
		n.Jittery = n.Jittery || samples[0].usual.known && count(b.jitter) >= samples[0].usual.jitter+jitterMs
		n.Short[kind] = n.Short[kind] || b.short()
		if b.Dark() && (n.darkBy == 0 || b.span.From < n.darkBy) {
			n.darkBy = b.span.From
		}
		n.Dark[kind] = n.Dark[kind] || b.Dark()
		if b.lagging() {
			lagging++
		} else if b.Arrived.Known() && (b.standing || stat.Percent(rate(b.Arrived, b.Dur), b.usual.frames) <= 100-deficitPercent) {
			unfed++
		}
		if b.Stalled() && !b.short() {
			undecoded, padded = undecoded+1, padded+one(b.thinned() && count(b.Arrived) <= 0)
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
	n.Unplayed = n.Unplayed || 2*unplayed > hurt
	n.Lagging = n.Lagging || hurt > 0 && 2*lagging >= hurt
	n.Dropped = n.Dropped || kind != report.Audio && hurt > 0 && (due == 0 || stat.Percent(shown, due) < decodedPercent)
	n.Undecoded = n.Undecoded || kind != report.Audio && undecoded > 1 && undecoded+2 >= hurt
	n.MaybePadding = n.MaybePadding || 2*padded > hurt
	n.FramesMissing = n.FramesMissing || 2*unfed > hurt
}

// findIntact notes the other senders whom the viewer got without a sign of trouble during the episode.
func (s *Episode) findIntact(viewings []*viewing) {
	core := s.CoreSpan()
	// Of a client that keeps inventing ids, few streams are of that time.
	near := make([]*viewing, 0, min(len(viewings), report.MaxTracks))
	for _, v := range viewings {
		if core.Empty() || v.reach.To > core.From && v.reach.From < core.To {
			near = append(near, v)
		}
	}
	for from, own := range bySender(near) {
		flowing, troubled := false, from == s.From
		for _, v := range own {
			first, end := v.overlapping(core)
			if first == end && !core.Empty() || troubled && from != s.From {
				continue
			}
			var covered, signs int64
			for i := first; i < end; i++ {
				switch b := v.at(i); {
				case b.excused:
				case b.lostMs > 0 || b.sign == symptom.Lossy || b.sign == symptom.Hurt:
					troubled = true
				case b.sign == symptom.Light:
					signs += b.span.Intersect(core).Length()
				case b.sign == symptom.Fine:
					covered += b.span.Intersect(core).Length()
				}
			}
			if from == s.From && !slices.Contains(s.streams, v.Stream) && 4*covered >= 3*core.Length() {
				s.SiblingIntact = s.SiblingIntact || !slices.ContainsFunc(v.within(core), func(b *sample) bool { return b.sign != symptom.Fine || b.pps() == 0 }) &&
					slices.ContainsFunc(v.within(core), func(b *sample) bool { return b.pps() > pausePackets*1000 })
			}
			// Only a track as easily hurt as the lost ones speaks for the viewer's link.
			comparable := v.Kind != report.Audio || s.Speech && s.Severe()
			flowing, troubled = flowing || comparable && 4*covered >= 3*core.Length(), troubled || 2*signs > core.Length()
		}
		if flowing && !troubled {
			s.Intact = append(s.Intact, from)
		}
	}
}
