package window

import (
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Memo remembers the polls that were dear to make. In a storm thousands of tickets ask about the same few ticks.
//
// A poll is of stored sets only, which never change, and its key names them. So none is ever out of date,
// and nothing has to be dropped when reports arrive.
type Memo struct {
	serials atomic.Uint64

	mu           sync.Mutex
	polls        *simplelru.LRU[string, *poll]
	bytes, limit int
	// leastJudged is how many sessions a poll must have judged one by one to be worth its memory.
	leastJudged int
}

// NewMemo returns a memo of about limit bytes.
func NewMemo(limit int) *Memo {
	m := &Memo{limit: limit, leastJudged: 512}
	m.polls, _ = simplelru.NewLRU(math.MaxInt, func(key string, gone *poll) { m.bytes -= len(key) + gone.bytes() })
	return m
}

// Adopt has the memo remember polls of a set. The set must take no more reports, and must not be in use yet.
func (m *Memo) Adopt(s *Set) { s.memo, s.serial = m, m.serials.Add(1) }

func memoOf(sets []*Set) *Memo {
	for _, s := range sets {
		if s.memo != nil {
			return s.memo
		}
	}
	return nil
}

// poll returns a probe's poll of those of the sets that the memo has adopted. A nil memo remembers nothing.
func (m *Memo) poll(p *Probe, sets []*Set, take func() *poll) *poll {
	if m == nil {
		return take()
	}
	key := m.key(p, sets)
	m.mu.Lock()
	known, found := m.polls.Get(key)
	m.mu.Unlock()
	if found {
		return known
	}
	taken := take()
	if taken.judged >= m.leastJudged {
		m.put(key, taken)
	}
	return taken
}

func (m *Memo) put(key string, p *poll) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.polls.Remove(key)
	m.polls.Add(key, p)
	for m.bytes += len(key) + p.bytes(); m.bytes > m.limit; {
		m.polls.RemoveOldest()
	}
}

// key is all that a poll depends on.
func (m *Memo) key(p *Probe, sets []*Set) string {
	key := append(appendSpan(make([]byte, 0, 256), p.Ruler.Span), p.Ruler.Shift)
	for _, n := range [...]Ticks{p.Core, p.Opening, p.Lead, Ticks(p.Need), Ticks(p.Slack), Ticks(len(p.Streams))} {
		key = binary.AppendUvarint(key, uint64(n))
	}
	for _, s := range p.Streams {
		key = binary.AppendUvarint(appendBytes(appendBytes(key, s.From), s.Track), uint64(s.Idle))
		if key = append(key, byte(s.Kind), 0); s.Lost {
			key[len(key)-1] = 1
		}
	}
	for _, s := range sets {
		if s.memo == m {
			key = binary.AppendUvarint(key, s.serial)
		}
	}
	return string(key)
}
