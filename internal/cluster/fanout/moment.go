package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/lib/stack"
)

// A read must include all that was acknowledged before it was asked for. Any majority of a shard's copies gives a log index that
// covers that, if each of them is polled afterwards. The poll need not be the reader's own: any that is sent later will do.
//
// So readers share a moment. It takes readers until it begins, and then polls each node once at most, for all of that node's
// shards, when one of its readers first needs one. In a quiet process a moment begins at once. In a storm it waits a few
// milliseconds for more readers, so the polls that a process sends do not grow with its tickets.

const (
	// A process sends about pollsPerSecond in a storm, after a burst of pollBurst.
	pollsPerSecond, pollBurst = 800, 200
	// A moment counts for mostPollsCharged at most, so that the next waits no longer than 20 ms however many nodes there are.
	mostPollsCharged = 16
	// pollWait outlasts a ticket.
	pollWait = 2 * time.Second
)

// moments gives out a router's moments.
type moments struct {
	// copies returns the nodes that hold a shard, and ask polls one.
	copies func(shard uint32) []string
	ask    func(addr string) (map[uint32]multiraft.Known, error)

	pace *rate.Limiter
	// uncharged counts the polls since the last moment was made.
	uncharged atomic.Int64

	mu   sync.Mutex
	next *moment // nil unless one is waiting to begin
}

func newMoments(copies func(uint32) []string, ask func(string) (map[uint32]multiraft.Known, error)) *moments {
	return &moments{copies: copies, ask: ask, pace: rate.NewLimiter(pollsPerSecond, pollBurst)}
}

// moment is how far the shards' logs were committed, at some time after each of its readers joined it.
type moment struct {
	from *moments
	// made is before any of its polls.
	made  time.Time
	begun chan struct{}
	// handed has, by shard, the marks of another process's moment. A shard that has one needs no poll.
	handed []uint64

	mu       sync.Mutex
	polls    map[string]*poll
	shards   map[uint32]*tally
	arrivals int
}

// poll is a moment's one call to a node.
type poll struct {
	addr string
	done chan struct{}
	// arrival is its place among the moment's answers, from 1. Until it has one, waiting has the shards that need it.
	arrival int
	waiting []*tally
	known   map[uint32]multiraft.Known
}

// tally is what a shard's copies have said at a moment.
type tally struct {
	shard   uint32
	copies  []string
	replies []reply // in order of arrival
	awaited int
	asked   time.Time
	// settled is closed once the replies suffice, or no more can come.
	settled   chan struct{}
	isSettled bool
}

// join returns a moment that has begun since the call.
func (s *moments) join() *moment {
	m := s.upcoming()
	<-m.begun
	return m
}

func (s *moments) newMoment() *moment {
	return &moment{from: s, made: time.Now(), begun: make(chan struct{}), polls: map[string]*poll{}, shards: map[uint32]*tally{}}
}

func (s *moments) upcoming() *moment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		return s.next
	}
	m := s.newMoment()
	wait := s.pace.ReserveN(m.made, int(min(s.uncharged.Swap(0), mostPollsCharged))).DelayFrom(m.made)
	if wait == 0 {
		close(m.begun)
		return m
	}
	s.next = m
	time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.next = nil
		close(m.begun)
	})
	return m
}

// tallies polls those of some shards' nodes that have not been polled yet.
func (m *moment) tallies(shards []uint32) map[uint32]*tally {
	m.mu.Lock()
	defer m.mu.Unlock()
	tallies := map[uint32]*tally{}
	for _, shard := range shards {
		if m.shards[shard] == nil {
			m.shards[shard] = m.newTally(shard)
		}
		tallies[shard] = m.shards[shard]
	}
	return tallies
}

func (m *moment) newTally(shard uint32) *tally {
	t := &tally{shard: shard, copies: m.from.copies(shard), asked: time.Now(), settled: make(chan struct{})}
	if m.handedMark(shard) != 0 {
		t.add()
		return t
	}
	t.awaited = len(t.copies)
	var arrived []*poll
	for _, addr := range t.copies {
		if p := m.pollOf(addr); p.arrival == 0 {
			p.waiting = append(p.waiting, t)
		} else {
			arrived = append(arrived, p)
		}
	}
	slices.SortFunc(arrived, func(a, b *poll) int { return a.arrival - b.arrival })
	t.add(arrived...)
	return t
}

func (m *moment) handedMark(shard uint32) uint64 {
	if int(shard) < len(m.handed) {
		return m.handed[shard]
	}
	return 0
}

// pollOf runs under mu.
func (m *moment) pollOf(addr string) *poll {
	if p := m.polls[addr]; p != nil {
		return p
	}
	p := &poll{addr: addr, done: make(chan struct{})}
	m.polls[addr] = p
	m.from.uncharged.Add(1)
	go func() {
		stack.Grow()
		defer close(p.done)
		known, _ := m.from.ask(addr) // a node that fails is like one whose copies all decline
		m.mu.Lock()
		defer m.mu.Unlock()
		m.arrivals++
		p.arrival, p.known = m.arrivals, known
		for _, t := range p.waiting {
			t.add(p)
		}
	}()
	return p
}

// answered returns a channel that is closed once a node's poll is over.
func (m *moment) answered(addr string) <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pollOf(addr).done
}

func (t *tally) add(polls ...*poll) {
	for _, p := range polls {
		t.awaited--
		if k, counts := p.known[t.shard]; counts {
			t.replies = append(t.replies, reply{p.addr, k})
		}
	}
	if !t.isSettled && (t.awaited == 0 || suffice(t.replies)) {
		t.isSettled = true
		close(t.settled)
	}
}
