package window

import (
	"encoding/binary"

	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/lib/varint"
)

// ScanCache remembers the scans that were dear to make. In a storm thousands of tickets ask about the same few ticks.
//
// A scan is of stored sets and snapshots only, which never change, and its key names them. So none is ever out of date,
// and nothing has to be dropped when reports arrive.
type ScanCache struct {
	partials *ttlcache.Cache[string, *partial]
	// leastJudged is how many sessions a scan must have judged one by one to be worth its memory.
	leastJudged int
}

// NewScanCache returns a cache of about limit bytes.
func NewScanCache(limit int) *ScanCache {
	return &ScanCache{partials: ttlcache.New[string, *partial](limit), leastJudged: 512}
}

// Age drops the scans that have not been used for life.
func (m *ScanCache) Age(now, life int64) { m.partials.Age(now, life) }

// partial returns a probe's scan of some frozen sets.
func (m *ScanCache) partial(p *Probe, sets []*summary.Set, excluded []uint32, take func() *partial) *partial {
	key := m.key(p, sets, excluded)
	if known, found := m.partials.Get(key); found {
		return known
	}
	taken := take()
	if taken.judged >= m.leastJudged {
		m.partials.Put(key, taken, len(key)+taken.bytes())
	}
	return taken
}

// key is all that a scan depends on.
func (m *ScanCache) key(p *Probe, sets []*summary.Set, excluded []uint32) string {
	key := append(binary.AppendVarint(binary.AppendVarint(make([]byte, 0, 256), p.Ruler.Span.From), p.Ruler.Span.To), p.Ruler.Shift)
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
