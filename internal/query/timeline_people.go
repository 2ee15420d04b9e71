package query

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// A headcount reads everyone who was there, also those who watched nothing, as in a keynote's lobby. It is
// made for so many sessions, and so many ms of their reports: twice what the most viewers of one track that are counted need.
const mostCounted, mostCountedMs = 4096, 1_200_000_000

// toCount returns the participants whom a headcount of the grid must read, unless they are too many.
func toCount(everyone []scan.Member, grid timeline.Grid) (participants []string, few bool) {
	// A report that ends after the grid may reach back into it.
	reads, ms := rules.Reads(grid.Span), int64(0)
	present := slices.DeleteFunc(everyone, func(m scan.Member) bool { return m.From >= reads.To || m.To <= grid.From })
	if len(present) > mostCounted {
		present = slices.DeleteFunc(present, func(m scan.Member) bool { return m.To <= m.From+1 }) // they have not reported since
	}
	for i := range present {
		participants, ms = append(participants, present[i].Participant), ms+present[i].Stay().Intersect(reads).Length()
	}
	return participants, len(present) <= mostCounted && ms <= mostCountedMs
}

// countReadable is a headcount for a sample, which may leave out those who are too large to read.
func (v *visit) countReadable(people []string, sessions map[string][]string, ends clock.Span) (*timeline.Headcount, error) {
	people = slices.Compact(slices.Sorted(slices.Values(people)))
	count, _, err := v.headcount(people, sessions, ends)
	if !apierr.Is(err, apierr.TooLarge) {
		return count, err
	}
	all := timeline.NewHeadcount(v.grid)
	if len(people) <= 1 {
		return all, nil
	}
	for half := range slices.Chunk(people, (len(people)+1)/2) {
		count, err = v.countReadable(half, sessions, ends)
		if err != nil {
			return nil, err
		}
		all.Hit = append(all.Hit, count.Hit...)
	}
	return all, nil
}
