package fanout

import (
	"math"
	"sync"

	"example.com/freezeframe/internal/cluster/shard"
)

// Rooms that release 1.0.0 stored have no votes until they are counted again, which a copy of release 2.0.0 cannot say.
// All shards began to count together, so in an upgrade any upgraded copy of a founding shard can say it for the others.

// uncountedVersion is the cluster version from which every copy gives shard.Votes.Uncounted.
const uncountedVersion = 3

// countedFrom is the latest second that any shard has given. It is kept, so that which copy answers changes no verdict's status.
type countedFrom struct {
	mu     sync.Mutex
	second *int64
}

func (c *countedFrom) learn(second *int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.second == nil || *second > *c.second {
		c.second = second
	}
}

// get is later than any time until a shard has said.
func (c *countedFrom) get() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.second == nil {
		return math.MaxInt64
	}
	return *c.second
}

// uncounted gathers from the shards' replies the second before which votes may be missing.
type uncounted struct {
	cluster  *countedFrom
	founding int
	said     int64
	// unsaid says that a copy of release 2.0.0 has answered for a shard that may have run release 1.0.0.
	unsaid bool
}

func (u *uncounted) note(id uint32, reply *shard.Votes, upgrading bool) {
	if u.said = max(u.said, reply.Uncounted); !upgrading {
		return
	}
	if reply.CountedFrom != nil {
		u.cluster.learn(reply.CountedFrom)
	} else if int(id) < u.founding {
		u.unsaid = true
	}
}

func (u *uncounted) until() int64 {
	if u.unsaid {
		return max(u.said, u.cluster.get())
	}
	return u.said
}
