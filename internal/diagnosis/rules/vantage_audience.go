package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// fromAudience is the vantage of a sender's viewers on one relay. Their per-second counts only say roughly when many were hit.
// The episode is made of those witnesses' own trouble, so it has no vote beside theirs.
type fromAudience struct{}

func (fromAudience) table() table { return audienceTable }

func (fromAudience) statsSpan(e *episode.Episode) clock.Span { return e.Span }

func (fromAudience) weigh(f *facts, fates [window.Classes]int) votes {
	v := votes{hit: fates[window.Together] + fates[window.Later] + fates[window.Already], spared: fates[window.Clean]}
	// Light loss joins in only if the sender accounts for it.
	switch {
	case f.severe():
	case f.sender.LossExplains(0) || f.sender.FramesFell:
		v.hit += fates[window.Grazed]
	default:
		v.spared += fates[window.Grazed]
	}
	return f.withPartly(v, fates, f.sender.Clean(0) && !f.sender.FramesFell)
}

func (fromAudience) own(*facts, string) votes { return votes{} }

func (fromAudience) whole(_ *facts, v votes) bool { return v.atLeast(wholePercent) || v.crowd() }

func (fromAudience) inTransit(f *facts) bool {
	s := &f.sender
	return f.Outage || f.Speech && !s.TimerLate && !s.CountsLoss || f.witnessesStarved() && (f.Speech || !s.FramesCollapsed)
}

func (fromAudience) shares(f *facts, other *episode.Episode) bool {
	return other.Viewer == nil && other.Link.Relay == f.Link.Relay
}
