package ingest

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// A session's rate limit, at one process, is in bytes of its binary form plus
// itemCost for each item. For usual reports that is a burst of some 50,000, or
// 14 hours' worth, and then 200 a second.
const (
	sessionBurst     = 16 << 20
	sessionPerSecond = 64 << 10
	itemCost         = 200
	// trackCost for each track replaces itemCost where that is more. A track
	// can be sent in one byte, and take 600 in the windows of every copy.
	trackCost = 32
	// sessionHeld bounds what one session has waiting. It is a quarter of a queue, so
	// that no session alone can cause an overload, which would pause the lateness allowance.
	sessionHeld = defaultShardBytes / 4
	// maxStreams bounds one session's sockets and requests at once. Dead sockets count until they time out.
	maxStreams = 64

	sweepEvery = 10 * time.Second
)

var (
	errRate = apierr.New(apierr.RateLimited,
		"this session sends too fast: the limit is %d KiB a second, after a burst of %d MiB", sessionPerSecond>>10, sessionBurst>>20)
	errHeld    = apierr.New(apierr.RateLimited, "this session has %d MiB of reports waiting to be saved, which is the limit", sessionHeld>>20)
	errStreams = apierr.New(apierr.RateLimited, "this session has %d connections and requests open, which is the limit", maxStreams)
)

// allowance is what a session may still send. It outlives streams, so that reconnecting does not refill it.
type allowance struct {
	// fullAt is when the burst will be whole again, as a time.Duration since the Batcher's start.
	fullAt  atomic.Int64
	streams atomic.Int32 // changed under the lock of sessions
	// parsed is the last layout of its streams, if that is small.
	parsed atomic.Pointer[Layout]

	// The lock of its queue guards the rest.
	// refusedAt is the Batcher's second of its first refusal since its last turn, for want of room or of a shard, or 0.
	refusedAt int32
	// namedAt is the Batcher's second at which the shard was told that the session is kept waiting here, or 0 if it has delivered since.
	namedAt   int32
	held      int32
	sender    bool   // it has reported a sent track
	delivered bool   // its shard has accepted a part from this gateway
	layout    uint64 // the hash of the last layout sent
	reach     reach
	names     naming
}

func (a *allowance) take(now time.Duration, size, surcharge int) error {
	fullAt := max(time.Duration(a.fullAt.Load()), now) + time.Duration(size+surcharge)*time.Second/sessionPerSecond
	switch {
	case int(a.held)+size > sessionHeld:
		return errHeld
	case fullAt-now > sessionBurst/sessionPerSecond*time.Second:
		return errRate
	}
	a.fullAt.Store(int64(fullAt))
	return nil
}

type sessions struct {
	mu  sync.Mutex
	all map[command.Address]*allowance
}

func (s *sessions) enter(at command.Address) (*allowance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.all[at]
	if a == nil {
		if s.all == nil {
			s.all = map[command.Address]*allowance{}
		}
		a = new(allowance)
		s.all[at] = a
	}
	if a.streams.Load() == maxStreams {
		return nil, errStreams
	}
	a.streams.Add(1)
	return a, nil
}

func (s *sessions) leave(at command.Address) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all[at].streams.Add(-1)
}

// sweep forgets the allowances that are as good as new, and not in use by a client that posts now and then.
func (s *sessions) sweep(ctx context.Context, started time.Time) {
	for tick := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-tick:
			s.mu.Lock()
			maps.DeleteFunc(s.all, func(_ command.Address, a *allowance) bool {
				return a.streams.Load() == 0 && now.Sub(started)-time.Duration(max(a.fullAt.Load(), a.names.fullAt.Load(), a.reach.fullAt.Load())) > sweepEvery
			})
			s.mu.Unlock()
		}
	}
}
