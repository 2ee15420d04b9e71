package fanout

import (
	"bytes"
	"context"
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// A lane of the release before counts a toll in its own way, and no node of that release takes a page from a peer.
// So while one of a room's shards has no upgraded copy, the gateway fetches the reports, and counts as diagnose does.

// mostFetchedReports take about a second to export and to read.
const mostFetchedReports = 100_000

var errNoExactToll = apierr.New(apierr.Unavailable,
	"a list of who was hit in so large a room needs an upgraded copy of each of its shards; try again later in the upgrade, or at a process of the earlier release")

// lacksTollTakers reports whether some of the room lies on a shard that has only old copies.
func (m *room) lacksTollTakers() bool {
	all, info := m.router.releases(), m.known()
	return len(all.old) > 0 && slices.ContainsFunc(info.Shards(0), all.lacksUpgraded)
}

// askTollOfReports answers a question that has a toll, of which it puts only the rest to the lanes.
// It returns nothing if the reports are too many. The lanes' own count is then marked as an estimate, which a list of people cannot be.
func (m *room) askTollOfReports(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	whole := *q.Toll
	if whole.Page != nil {
		// The reports are counted in other slots than the lanes have. So the first page has everybody, and a list that the lanes began cannot go on.
		if whole.Page.First > 0 {
			return nil, errNoExactToll
		}
		whole.Page = &timeline.Page{Next: math.MaxInt32}
	}
	ends := episode.Reads(q.Toll.Need().Ends)
	size, err := m.Ask(ctx, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: ends}})
	switch {
	case err != nil:
		return nil, err
	case size.Coverage.Reports > mostFetchedReports && q.Toll.Victims:
		return nil, errNoExactToll
	case size.Coverage.Reports > mostFetchedReports:
		return nil, nil
	}
	ends.From = max(ends.From, size.Expired)
	var recording bytes.Buffer
	if err := m.router.Export(ctx, m.id, ends, &recording); err != nil {
		return nil, err
	}
	fetched := offline.New(offline.Options{})
	if err := fetched.Load(ctx, m.id, &recording); err != nil {
		return nil, err
	}
	counted, err := askOnce(ctx, fetched, m.id, &scan.Question{Toll: &whole})
	if err != nil {
		return nil, err
	}
	// The rest comes last, so that its status covers every report that was counted.
	rest := *q
	rest.Toll = nil
	answer, err := m.Ask(ctx, &rest)
	if err != nil {
		return nil, err
	}
	if answer.Toll = counted.Toll; answer.Toll != nil {
		answer.Toll.Slots = 0
	}
	return answer, nil
}

func askOnce(ctx context.Context, rooms query.Rooms, id string, q *scan.Question) (*scan.Answer, error) {
	opened, err := rooms.Open(ctx, id)
	if err != nil {
		return nil, err
	}
	return opened.Ask(ctx, q)
}
