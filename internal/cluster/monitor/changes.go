package monitor

import (
	"cmp"
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/votes"
)

// forwarded is a note of a change on one shard, which a round has sent to the shard that keeps the incidents.
type forwarded struct {
	from, to int
	note     votes.Change
}

// forwardChanges tells the shards that keep incidents of late reports and erasures, and the others which of their notes are done.
// It must follow the round's step of the cases.
func (m *monitor) forwardChanges(ctx context.Context, pulses []*shard.Pulse, reviews []command.Review) (sent []forwarded) {
	ctx, cancel := context.WithTimeout(ctx, stepWait/4)
	defer cancel()
	for id, p := range pulses {
		for _, c := range cmp.Or(p, new(shard.Pulse)).Changes {
			if c.Moot || slices.ContainsFunc(m.told, func(f forwarded) bool { return f.from == id && f.note == c.Note }) {
				reviews[id].Forwarded = append(reviews[id].Forwarded, c.Note)
				continue
			}
			home, err := m.Cluster.ShardOfIncidents(ctx, c.Subject)
			switch {
			case isGone(err):
				reviews[id].Forwarded = append(reviews[id].Forwarded, c.Note)
			case err == nil && int(home) < len(reviews):
				m.cases.outdate(c.Change)
				reviews[home].Changed = append(reviews[home].Changed, c.Change)
				sent = append(sent, forwarded{id, int(home), c.Note})
			}
		}
	}
	return sent
}
