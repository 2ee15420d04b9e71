// Package skew decides whether a process's wall clock can be trusted, from
// its own monotonic clock and from comparisons with the nodes' clocks.
package skew

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Tolerance is how far two clocks may differ, beyond the error of measuring, and still agree.
	Tolerance = 250 * time.Millisecond
	// MaxRoundTrip discards comparisons that are too vague to show agreement.
	MaxRoundTrip = time.Second
	// maxAge is how long a comparison counts.
	maxAge = 3 * time.Second
	// settle is how long a clock is distrusted after a jump, whatever others say.
	settle = time.Second
)

// UntilNext returns the wait for the next multiple of period on the system's clock. Processes
// that keep to those moments do their chores together, so each wakes once for all its peers.
func UntilNext(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

// Monitor watches one wall clock. It starts out distrusting it.
type Monitor struct {
	wall      func() time.Time
	monotonic func() time.Duration

	trusted atomic.Bool
	base    atomic.Int64 // wall minus monotonic time, which only a jump changes quickly

	mu       sync.Mutex
	jumpedAt time.Duration
	others   map[string]comparison
	awaited  int
}

type comparison struct {
	at     time.Duration
	offset time.Duration
	agrees bool
}

// NewMonitor watches wall against monotonic, the time since any fixed moment.
func NewMonitor(wall func() time.Time, monotonic func() time.Duration) *Monitor {
	m := &Monitor{wall: wall, monotonic: monotonic, others: map[string]comparison{}}
	m.jumpedAt = monotonic() - settle
	_, high := m.readBase()
	m.base.Store(int64(high))
	return m
}

// readBase bounds wall minus monotonic time. A pause between the readings widens the bounds, and so is no jump.
func (m *Monitor) readBase() (low, high time.Duration) {
	before := m.monotonic()
	wall := time.Duration(m.wall().UnixNano())
	return wall - m.monotonic(), wall - before
}

// Trusted reports whether the clock agreed with most others when last judged, and has not jumped since.
func (m *Monitor) Trusted() bool { return !m.jumped() && m.trusted.Load() }

// SteadyFor returns for how long the clock has not jumped.
func (m *Monitor) SteadyFor() time.Duration {
	m.jumped()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.monotonic() - m.jumpedAt
}

func (m *Monitor) jumped() bool {
	base := time.Duration(m.base.Load())
	low, high := m.readBase()
	if base > low-Tolerance && base < high+Tolerance {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trusted.Store(false)
	m.base.Store(int64(high))
	m.jumpedAt = m.monotonic()
	clear(m.others)
	return true
}

// Compare records that a node's clock read theirs at some moment in the round trip that has just ended.
func (m *Monitor) Compare(node string, theirs time.Time, roundTrip time.Duration) {
	if m.jumped() || roundTrip > MaxRoundTrip {
		return
	}
	offset := time.Duration(theirs.UnixNano()-m.wall().UnixNano()) + roundTrip/2
	m.mu.Lock()
	defer m.mu.Unlock()
	m.others[node] = comparison{m.monotonic(), offset, offset.Abs() <= Tolerance+roundTrip/2}
}

// Offset returns how far a node's clock was ahead of this one.
func (m *Monitor) Offset(node string) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.others[node].offset
}

// Agrees reports whether a node's clock has been compared of late, and whether it agreed.
func (m *Monitor) Agrees(node string) (agrees, compared bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c, compared := m.others[node]
	return c.agrees, compared && m.monotonic()-c.at <= maxAge
}

// Await says how many more nodes' comparisons are on their way. Judge changes nothing while they could turn the count.
func (m *Monitor) Await(comparisons int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.awaited = comparisons
}

// Judge counts the recent comparisons. A node's own clock has a vote, and an
// edge's has none. peers is how many other nodes the cluster has. A tie or a
// lack of comparisons changes nothing: of two that disagree, the one that jumped stays distrusted.
func (m *Monitor) Judge(isNode bool, peers int) {
	m.jumped()
	m.mu.Lock()
	defer m.mu.Unlock()
	now, lead := m.monotonic(), 0
	for node, c := range m.others {
		switch {
		case now-c.at > maxAge:
			delete(m.others, node)
		case c.agrees:
			lead++
		default:
			lead--
		}
	}
	if isNode {
		lead++
	}
	if max(lead, -lead) > m.awaited && (len(m.others) > 0 || peers == 0) && now-m.jumpedAt >= settle {
		m.trusted.Store(lead > 0)
	}
}
