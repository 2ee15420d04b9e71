package timeline

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// maxViewerEpisodes bounds the viewers' own episodes that are listed. The costliest are kept.
const maxViewerEpisodes = 200

// sufferer is a session and the losses of its episodes.
type sufferer struct {
	fault.Viewer
	name   string
	losses []rules.Loss
}

func newSufferer(a *account.Account, losses []rules.Loss) sufferer {
	s := sufferer{Viewer: fault.Viewer{Participant: a.Session.Participant, Tags: a.Session.Tags}, name: a.Session.Name}
	s.losses = slices.DeleteFunc(slices.Clone(losses), func(l rules.Loss) bool { return l.OnlyIfShared() })
	for i := range a.Reports {
		s.AddStint(a.Reports[i].Interval(), a.Reports[i].Relay)
	}
	return s
}

// Leads returns who lost what together, for a search of the room's faults.
func (h *Headcount) Leads() []*rules.Lead {
	var leads []*rules.Lead
	for i := range h.sufferers {
		s := &h.sufferers[i]
		for _, run := range episode.Runs(s.losses) {
			leads = append(leads, episode.LeadOf(s.Participant, s.RelayAt(run[0].Span.From), run))
		}
	}
	return episode.Together(leads)
}

// Unshared returns, in order of time, the sessions' losses that no shared fault gets.
func (h *Headcount) Unshared(faults []fault.Fault) []ViewerEpisode {
	own, contest := []ViewerEpisode{}, fault.NewContest(faults)
	for i := range h.sufferers {
		s := &h.sufferers[i]
		var rest []rules.Loss
		for _, share := range contest.Divide(&s.Viewer, s.losses) {
			if share.Fault == fault.None || faults[share.Fault].Private {
				rest = append(rest, share.Loss)
			}
		}
		for _, run := range episode.Runs(rest) {
			// What a shared fault leaves of an episode may be too little to be one.
			if e := s.episodeOf(run); episode.Noticeable(report.Audio, e.LostMs) {
				own = append(own, e)
			}
		}
	}
	slices.SortStableFunc(own, func(a, b ViewerEpisode) int { return cmp.Compare(b.LostMs, a.LostMs) })
	own = own[:min(len(own), maxViewerEpisodes)]
	slices.SortStableFunc(own, func(a, b ViewerEpisode) int { return cmp.Compare(a.Start, b.Start) })
	return own
}

func (s *sufferer) episodeOf(run []rules.Loss) ViewerEpisode {
	e := ViewerEpisode{Participant: s.Participant, Name: s.name, Tags: s.Tags}
	var span clock.Span
	for _, l := range run {
		span, e.LostMs = span.Cover(l.Span), e.LostMs+l.LostMs
		if !l.OfNoStream() && !slices.Contains(e.Senders, l.From) {
			e.Senders = append(e.Senders, l.From)
		}
	}
	e.Start, e.End = span.From, span.To
	return e
}
