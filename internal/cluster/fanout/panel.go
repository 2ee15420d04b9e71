package fanout

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
)

const (
	panelMethod = "panel.v1"
	// panelRooms are the witnesses of a relay, with one to spare for the ticket's own room.
	panelRooms = 17
)

// seats has, for each want, the shards on which each room uses the relay.
type seats []map[relayvote.RoomID][]uint32

// askPanels replaces the lists of rooms with the votes of those that have the lowest ids.
func (r *Router) askPanels(ctx context.Context, q *query.VotesQuestion, all *query.Votes, present seats) error {
	var adding sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for i, want := range q.Wants {
		rooms := slices.SortedFunc(maps.Keys(present[i]), func(a, b relayvote.RoomID) int { return bytes.Compare(a[:], b[:]) })
		byShard := map[uint32][]relayvote.RoomID{}
		for _, room := range rooms[:min(len(rooms), panelRooms)] {
			for _, id := range present[i][room] {
				byShard[id] = append(byShard[id], room)
			}
		}
		all.Evidence[i].Tallies = nil
		for id, rooms := range byShard {
			group.Go(func() error {
				got, err := readShard[relayvote.Tallies](ctx, r, id, panelMethod, shard.PanelQuestion{Want: want, Rooms: rooms})
				adding.Lock()
				defer adding.Unlock()
				all.Evidence[i].Tallies = append(all.Evidence[i].Tallies, got...)
				return err
			})
		}
	}
	return group.Wait()
}

func (replicas Replicas) panel(ctx context.Context, request *shardRequest[shard.PanelQuestion]) (relayvote.Tallies, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return nil, err
	}
	return replica.Panel(&request.Question)
}
