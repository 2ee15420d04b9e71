package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	locateMethod = "locate.v1"
	// locatedRooms is how many rooms' homes a process remembers: all that are live at the peak.
	locatedRooms = 1 << 17
	// mapWait is how long a process waits to hear of shards that others already know.
	mapWait = 1500 * time.Millisecond
)

var errShardsAdded = apierr.New(apierr.Unavailable, "shards have been added, and this process has not heard of them yet")

// homes lists the shards on which a room may have its home, as far as the map tells.
func homes(m *placement.Map, room string) []uint32 {
	if m == nil {
		return []uint32{0}
	}
	return placement.Homes(room, m.FoundingShards(), m.RoomShards())
}

// keyShard returns the shard of a record that belongs to no room.
func (r *Router) keyShard(key string) uint32 {
	return placement.FoundingShard(key, r.cluster.FoundingShards())
}

// placed returns a room with the Runs that its home has left out.
func (r *Router) placed(room string, info command.Room) *command.Room {
	if info.Runs == nil {
		info.Runs = []command.Run{{Shard: r.keyShard(room), Among: r.cluster.FoundingShards()}}
	}
	return &info
}

// laneShard returns the shard of one of a room's lanes.
func (r *Router) laneShard(room string, info command.Room, number int) uint32 {
	return r.placed(room, info).ShardOf(number)
}

// likelyHome returns where to look for a room first. settled says that no earlier home can have it, so that it may be made there.
func (r *Router) likelyHome(room string) (home uint32, settled bool) {
	m, _ := r.cluster.Map()
	candidates := homes(m, room)
	if len(candidates) > 1 {
		if home, found := r.located.Get(room); found {
			return home, true
		}
	}
	return slices.Max(candidates), len(candidates) == 1
}

// locate asks the shards for a room's home: the one that has it, or else the one that would make it.
func (r *Router) locate(ctx context.Context, room string) (uint32, error) {
	for {
		m, changed := r.cluster.Map()
		home, found, err := r.askHomes(ctx, room, homes(m, room))
		if found && m.Growth != nil {
			r.located.Add(room, home)
		}
		if found || err != nil {
			return home, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, errShardsAdded
		case <-time.After(mapWait):
			return 0, errShardsAdded
		}
	}
}

// askHomes finds none if even the last candidate knows of a later one. A shard that has the room answers for all.
func (r *Router) askHomes(ctx context.Context, room string, candidates []uint32) (home uint32, found bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		place    int
		location shard.Location
		err      error
	}
	arriving, answers := make(chan answer, len(candidates)), make([]answer, len(candidates))
	for place, id := range candidates {
		go func() {
			location, err := readShard[shard.Location](ctx, r, id, locateMethod, room)
			arriving <- answer{place, location, err}
		}()
	}
	for range candidates {
		got := <-arriving
		answers[got.place] = got
		if got.err == nil && got.location == shard.Here {
			return candidates[got.place], true, nil
		}
	}
	for _, got := range answers {
		if got.err != nil || got.location == shard.Vacant {
			return candidates[got.place], got.err == nil, got.err
		}
	}
	return 0, false, nil
}

// Lacks makes the router a query.Directory.
func (r *Router) Lacks(ctx context.Context, room string) (bool, error) {
	m, _ := r.cluster.Map()
	vacant := false
	for _, id := range homes(m, room) {
		location, err := readShard[shard.Location](ctx, r, id, locateMethod, room)
		if err != nil || location == shard.Here {
			return false, err
		}
		vacant = vacant || location == shard.Vacant
	}
	return vacant, nil
}

// relocate returns another home to try, if a room's likely one has failed in a way that the wrong shard would. Otherwise it returns an error.
func (r *Router) relocate(ctx context.Context, room string, tried uint32, failure error) (uint32, error) {
	_, settled := r.likelyHome(room)
	if !apierr.Is(failure, apierr.UnknownRoom) && (settled || !apierr.Is(failure, apierr.Unavailable)) {
		return 0, failure
	}
	home, err := r.locate(ctx, room)
	if err == nil && home == tried {
		err = failure
	}
	return home, err
}

// atHome runs something that needs a room's home shard and does not make the room.
func atHome[T any](ctx context.Context, r *Router, room string, do func(home uint32) (T, error)) (T, error) {
	home, _ := r.likelyHome(room)
	result, err := do(home)
	if err != nil {
		home, err = r.relocate(ctx, room, home, err)
		if err == nil {
			return do(home)
		}
	}
	return result, err
}
