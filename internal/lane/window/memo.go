package window

import (
	"encoding/binary"

	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/lib/varint"
)

// Memo remembers the polls that were dear to make. In a storm thousands of tickets ask about the same few ticks.
//
// A poll is of stored sets and snapshots only, which never change, and its key names them. So none is ever out of date,
// and nothing has to be dropped when reports arrive.
type Memo struct {
	polls *ttlcache.Cache[string, *poll]
	// leastJudged is how many sessions a poll must have judged one by one to be worth its memory.
	leastJudged int
}

// NewMemo returns a memo of about limit bytes.
func NewMemo(limit int) *Memo {
	return &Memo{polls: ttlcache.New[string, *poll](limit), leastJudged: 512}
}

// Age drops the polls that have not been used for life.
func (m *Memo) Age(now, life int64) { m.polls.Age(now, life) }

// poll returns a probe's poll of some frozen sets.
func (m *Memo) poll(p *Probe, sets []*Set, excluded []uint32, take func() *poll) *poll {
	key := m.key(p, sets, excluded)
	if known, found := m.polls.Get(key); found {
		return known
	}
	taken := take()
	if taken.judged >= m.leastJudged {
		m.polls.Put(key, taken, len(key)+taken.bytes())
	}
	return taken
}

// key is all that a poll depends on.
func (m *Memo) key(p *Probe, sets []*Set, excluded []uint32) string {
	key := append(appendSpan(make([]byte, 0, 256), p.Ruler.Span), p.Ruler.Shift)
	if key = append(key, 0); p.Slideshow {
		key[len(key)-1] = 1
	}
	for _, n := range [...]Ticks{p.Core, p.Opening, p.Lead, Ticks(p.Need), Ticks(p.Slack), Ticks(len(p.Streams))} {
		key = binary.AppendUvarint(key, uint64(n))
	}
	for _, s := range p.Streams {
		key = binary.AppendUvarint(varint.AppendBytes(varint.AppendBytes(key, s.From), s.Track), uint64(s.Idle))
		if key = append(key, byte(s.Kind), 0); s.Lost {
			key[len(key)-1] = 1
		}
	}
	key = varint.AppendInts(key, len(excluded))
	for _, slot := range excluded {
		key = varint.AppendInts(key, int(slot))
	}
	for _, s := range sets {
		key = binary.AppendUvarint(key, s.Serial())
	}
	return string(key)
}
