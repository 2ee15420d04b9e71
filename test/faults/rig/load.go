package rig

import (
	"context"
	"fmt"
	"time"
)

// Busiest runs some work, and returns the shard whose log grew most meanwhile, and its leader.
func (r *Rig) Busiest(ctx context.Context, work func()) (shard int, leader string, err error) {
	before, err := r.placed(ctx, r.Nodes)
	if err != nil {
		return 0, "", err
	}
	work()
	after, err := r.placed(ctx, r.Nodes)
	most := 0
	for i, s := range after.Shards {
		if grown := s.Applied - before.Shards[i].Applied; grown > most {
			most, shard, leader = grown, s.Shard, s.Leader
		}
	}
	return shard, leader, err
}

// AwaitLeaders waits until the winners of the first elections have handed over: no shard has changed its leader for longer than that takes.
func (r *Rig) AwaitLeaders(ctx context.Context) error {
	const steadyFor = 6 * time.Second
	var leaders string
	var since time.Time
	return Eventually(ctx, func() error {
		s, err := r.placed(ctx, r.Nodes)
		now := ""
		for _, shard := range s.Shards {
			now += shard.Leader + " "
		}
		if err != nil || now != leaders {
			leaders, since = now, time.Now()
		}
		if err == nil && time.Since(since) < steadyFor {
			err = fmt.Errorf("the leaders have only just become %s", leaders)
		}
		return err
	})
}

// AwaitLoad waits, for so long, until the busiest node has from least to most percent of the mean load.
func (r *Rig) AwaitLoad(ctx context.Context, patience time.Duration, least, most int) error {
	return within(ctx, patience, func() error {
		s, err := r.placed(ctx, r.Nodes)
		busiest := 0
		for _, n := range s.Nodes {
			busiest = max(busiest, n.Load)
		}
		if err == nil && (busiest < least || busiest > most) {
			err = fmt.Errorf("the nodes are %+v", s.Nodes)
		}
		return err
	})
}
