package rules

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// part says whether a strand is all that was lost of a sender, or one of two faults that ran into each other.
type part uint8

const (
	entire part = iota
	sharedPart
	privatePart
)

// untangle splits each strand in which the witnesses shared one stretch and were spared another.
// It reports whether it split any, and then the strands must be heard again.
func (q *inquiry) untangle(hearings []*hearing) (split bool) {
	for _, h := range hearings {
		for _, s := range h.strands {
			if parts := h.partsOf(s); parts != nil {
				i := slices.Index(q.strands, s)
				q.strands, split = slices.Replace(q.strands, i, i+1, parts...), true
			}
		}
	}
	return split
}

func (h *hearing) partsOf(s *strand) []*strand {
	if s.viewer == nil || s.part != entire || s.coarse || !s.severe() || s.link.moved || !h.troubledMost(s.from) {
		return nil
	}
	shared, spared := h.crowdTimes()
	margin := shared.widen(gapMs + s.errMs)
	var private spans
	for _, span := range s.core.bridge(lullMs).minus(margin).within(spared) {
		if span.Length() >= privateMs {
			private = append(private, span)
		}
	}
	if len(shared) == 0 || len(private) == 0 {
		return nil
	}
	inside := s.clip(sharedPart, shared.widen(s.errMs))
	outside := s.clip(privatePart, spans{s.span}.minus(shared.widen(s.errMs)))
	if inside == nil || outside == nil {
		return nil
	}
	// Mild trouble may be a shared fault's fringe, which spares some by luck. Long and heavy packet loss shows at everybody.
	if !outside.severe() && (outside.lossPercent < unmistakablePercent || private.overlap(s.span) < longMs) {
		return nil
	}
	switch {
	case private[0].From < inside.span.From && inside.span.To < private[len(private)-1].To:
		// Trouble of the viewer's own on both sides went on in between.
		outside.losses, outside.worstMs = s.losses, s.worstMs
	case outside.span.Widen(switchMs, switchMs).Overlaps(inside.span):
		// With no lull between them, it began or ended at some time in the shared fault: halfway, on average.
		for _, l := range inside.losses {
			outside.losses = append(outside.losses, Loss{Stream: l.Stream, Span: l.Span, LostMs: l.LostMs / 2})
		}
	}
	outside.core = private
	return []*strand{inside, outside}
}

// troubledMost reports whether most of a sender's viewers, on some relay, had trouble at some time in the episode.
func (h *hearing) troubledMost(from string) bool {
	return slices.ContainsFunc(h.answer.Outcomes, func(o window.Outcome) bool {
		troubled := o.Fates[window.Partly] + o.Fates[window.Later] + o.Fates[window.Already] + o.Fates[window.Together]
		return o.From == from && troubled > o.Fates[window.Clean]
	})
}

// crowdTimes returns when most of the witnesses nearest to the viewer were hit, and when few were.
func (h *hearing) crowdTimes() (most, few spans) {
	var near, all window.Turnout
	for _, turnout := range h.answer.Turnouts {
		if all = all.Plus(turnout); turnout.Relay == h.probe.Near {
			near = turnout
		}
	}
	hits := &h.answer.Near
	if near.Compared < 2 {
		near, hits = all, &h.answer.All
	}
	if near.Compared < 2 || all.Moved > 0 {
		return nil, nil
	}
	ruler := &h.probe.Ruler
	for tick, hit := range hits {
		span := clock.Span{From: ruler.Time(tick), To: ruler.Time(tick + 1)}.Intersect(ruler.Span)
		switch {
		case hit > 1 && percent(int(hit), near.Compared) > mostPercent:
			most = append(most, span)
		case percent(int(hit), near.Compared) < surgePercent:
			few = append(few, span)
		}
	}
	return unite(most).bridge(lullMs), unite(few)
}

// clip returns the strand of the losses that lie mostly in the given time, or nil if that is not noticeable.
func (s *strand) clip(p part, during spans) *strand {
	piece := &strand{from: s.from, viewer: s.viewer, doubtful: s.doubtful, hint: s.hint, part: p}
	for _, l := range s.losses {
		if 2*during.overlap(l.Span) >= l.Span.Length() {
			piece.add(l)
		}
	}
	if !piece.weigh() {
		return nil
	}
	piece.describe(s.viewings)
	return piece
}
