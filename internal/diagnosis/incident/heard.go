package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
)

// heardPercent of a relay's sessions must have reported on a recent second before it is judged.
const heardPercent = 75

// HeardUntil returns the first of a relay's most recent seconds on which far fewer have reported than on the one before them all, or 0.
// Trouble is sent at once and healthy reports may wait, so such a second looks worse than it was. If all were hit, all have reported.
func HeardUntil(tallies []relayvote.Tally, recent relayvote.Seconds) int64 {
	recent.First--
	reports := make([]int, recent.Len())
	for _, t := range relayvote.Sum(tallies, recent) {
		for i, c := range t.Counts {
			reports[int(t.First-recent.First)+i] += c.Total()
		}
	}
	for i, n := range reports {
		if 100*n < heardPercent*reports[0] {
			return recent.First + int64(i)
		}
	}
	return 0
}

// HeedGatherers turns those of a relay's parts into sequels that the votes would not show had all who may still be gathering reports been fine.
// A failure of the whole relay must stay one, as no jury has heard it.
func (parts Parts) HeedGatherers(c Case, votes *relayvote.Table, gathering clock.Span) {
	if gathering.Empty() || len(parts) == 0 {
		return
	}
	filled, _ := relayvote.WithGatherers(votes.Rooms, relayvote.SecondsOver(gathering))
	spared := relayvote.Count(filled, votes.Seconds)
	whole, stillWhole, stillPartial := RelayParts(c, votes), RelayParts(c, spared), Partials(c, spared)
	for i, p := range parts {
		overlaps := func(other Incident) bool { return other.Span().Overlaps(p.Span()) }
		inPart := !slices.Contains(whole, p) && slices.ContainsFunc(stillPartial, func(other Partial) bool { return overlaps(other.Part) })
		if !inPart && !slices.ContainsFunc(stillWhole, overlaps) {
			parts[i] = p.AsSequel()
		}
	}
}
