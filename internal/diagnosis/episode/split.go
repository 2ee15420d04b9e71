package episode

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// part says whether an episode is all that was lost of a sender, or one of two faults that ran into each other.
type part uint8

const (
	entire part = iota
	sharedPart
	privatePart
	// minorityPart is an episode of a small part of an audience.
	minorityPart
)

// SplitOverlaps splits each episode in which the witnesses shared one stretch and were spared another.
// It reports whether it split any, and then the episodes must be compared again.
func (q *Search) SplitOverlaps(groups []*Group) (split bool) {
	for _, h := range groups {
		for _, s := range h.Episodes {
			parts := h.partsOf(s)
			if parts == nil {
				parts = q.phasesOf(h, s)
			} else if phases := q.phasesOf(h, parts[0]); len(phases) > 1 && h.allShared(phases) {
				// What the witnesses shared may itself be two faults, as it is in their own verdicts.
				parts = slices.Replace(parts, 0, 1, phases...)
			}
			for _, p := range parts {
				if p.spansAnother {
					p.HitMeanwhile = slices.Compact(slices.Collect(h.troubledRelays(s.From)))
				}
			}
			if parts != nil {
				i := slices.Index(q.Episodes, s)
				q.Episodes, split = slices.Replace(q.Episodes, i, i+1, parts...), true
			}
		}
	}
	return split
}

// allShared reports whether the nearest witnesses were hit for long enough in each of some phases. A shared part's fringe is the viewer's own.
func (h *Group) allShared(phases []*Episode) bool {
	shared, _ := h.crowdTimes()
	return !slices.ContainsFunc(phases, func(p *Episode) bool { return shared.Overlap(p.focus) < phaseMs })
}

func (h *Group) partsOf(s *Episode) []*Episode {
	if s.Viewer == nil || s.part != entire || s.Coarse || !s.Severe() || s.Link.Moved || !h.anyTroubledRelay(s.From) {
		return nil
	}
	shared, spared := h.crowdTimes()
	for _, l := range s.Losses {
		if l.Unlisted == Removed && len(shared) > 0 {
			// The witnesses' tracks were removed too, so they cannot show that they shared it.
			shared = unite(append(shared, l.Span))
		}
	}
	margin := shared.widen(gapMs + s.ErrMs)
	var private spans
	for _, span := range s.core.bridge(LullMs).minus(margin).within(spared) {
		if span.Length() >= privateMs {
			private = append(private, span)
		}
	}
	if len(shared) == 0 || len(private) == 0 {
		return nil
	}
	// A stretch is the viewer's own only if witnesses were seen to be spared in it. Beyond what they were asked about, a shared fault goes on.
	own := slices.DeleteFunc(spans{s.Span}.minus(shared.widen(s.ErrMs)), func(run clock.Span) bool { return spared.Overlap(run) < NoticeMs })
	inside, outside := s.clip(sharedPart, spans{s.Span}.minus(own)), s.clip(privatePart, own)
	if inside == nil || outside == nil {
		return nil
	}
	// Mild trouble may be a shared fault's fringe, which spares some by luck. Long and heavy packet loss shows at everybody.
	if !outside.Severe() && (outside.LossPercent < UnmistakablePercent || private.Overlap(s.Span) < LongMs) {
		return nil
	}
	switch {
	case private[0].From < inside.Span.From && inside.Span.To < private[len(private)-1].To:
		// Trouble of the viewer's own on both sides went on in between.
		outside.Losses = slices.DeleteFunc(slices.Clone(s.Losses), func(l Loss) bool { return l.Unlisted == Removed })
		outside.weigh()
	case outside.Span.Widen(switchMs, switchMs).Overlaps(inside.Span):
		// With no lull between them, it began or ended at some time in the shared fault: halfway, on average.
		percent := min(50, s.linkMayHaveFailedPercent(inside.Span))
		for _, l := range inside.Losses {
			outside.Losses = append(outside.Losses, Loss{Stream: l.Stream, Span: l.Span, LostMs: l.LostMs * percent / 100})
		}
	}
	outside.core, outside.spansAnother = private, outside.Span.Overlaps(inside.Span.Widen(-switchMs, -switchMs))
	return []*Episode{inside, outside}
}

// linkMayHaveFailedPercent is the share of a span in which no other sender's speech shows that the viewer's link was well.
func (s *Episode) linkMayHaveFailedPercent(span clock.Span) int64 {
	var well []clock.Span
	for _, v := range s.viewings {
		if v.From == s.From || v.Kind != report.Audio {
			continue
		}
		for _, b := range v.within(span) {
			if b.sign == symptom.Fine && !b.excused && b.pps() > pausePackets*1000 {
				well = append(well, b.span)
			}
		}
	}
	return 100 - stat.Percent(unite(well).Overlap(span), span.Length())
}

// troubledRelays yields, in order and perhaps repeatedly, those on which most of a sender's viewers had trouble at some time in the episode.
func (h *Group) troubledRelays(from string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range h.Answer.Outcomes {
			if o := &h.Answer.Outcomes[i]; troubledIn(o) > o.Classes[window.Clean] && o.From == from && !yield(o.Relay) {
				return
			}
		}
	}
}

// anyTroubledRelay reports whether there is one apart from some.
func (h *Group) anyTroubledRelay(from string, apart ...string) bool {
	for relay := range h.troubledRelays(from) {
		if !slices.Contains(apart, relay) {
			return true
		}
	}
	return false
}

func troubledIn(o *window.Outcome) int {
	return o.Classes[window.Partly] + o.Classes[window.Later] + o.Classes[window.Already] + o.Classes[window.Together]
}

// crowdTimes returns when most of the witnesses nearest to the viewer were hit, and when few were.
func (h *Group) crowdTimes() (most, few spans) {
	var near, all window.Turnout
	for _, turnout := range h.Answer.Turnouts {
		all = all.Plus(turnout)
		if turnout.Relay == h.Probe.Near {
			near = turnout
		}
	}
	hits := &h.Answer.Near
	if near.Compared < 2 {
		near, hits = all, &h.Answer.All
	}
	if near.Compared < 2 || all.Moved > 0 {
		return nil, nil
	}
	return h.timesBy(hits, near.Compared, 2)
}

// timesBy returns when most of some witnesses were hit, and no fewer than least, and when few were.
func (h *Group) timesBy(hits *window.Histogram, compared, least int) (most, few spans) {
	ruler := &h.Probe.Ruler
	for tick, hit := range hits {
		span := clock.Span{From: ruler.Time(tick), To: ruler.Time(tick + 1)}.Intersect(ruler.Span)
		switch {
		case int(hit) >= least && stat.Percent(int(hit), compared) > MostPercent:
			most = append(most, span)
		case stat.Percent(int(hit), compared) < SpikePercent:
			few = append(few, span)
		}
	}
	return unite(most).bridge(LullMs), unite(few)
}

// clip returns the episode of the losses that lie mostly in the given time, or nil if that is not noticeable.
func (s *Episode) clip(p part, during spans) *Episode {
	piece := &Episode{From: s.From, Viewer: s.Viewer, Doubtful: s.Doubtful, Hint: s.Hint, part: p}
	for _, l := range s.Losses {
		if 2*during.Overlap(l.Span) >= l.Span.Length() {
			piece.add(l)
		}
	}
	if !piece.weigh() {
		return nil
	}
	piece.describe(s.viewings)
	return piece
}
