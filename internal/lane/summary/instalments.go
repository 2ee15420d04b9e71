package summary

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
)

// instalments is an open set's tallies as a list of counts that never change. Each has what was added since the one before.
type instalments struct {
	// mu lets readers make the next. The set takes no reports meanwhile.
	mu   sync.Mutex
	made []*Counts
	// Once there is one, each tally that changes is listed, and has its news apart too.
	changed []*tally
	// spare leads to the pages of earlier news.
	spare *page
}

// newsOf returns where a tally's next amounts must go too, or nil.
func (in *instalments) newsOf(t *tally) *tally {
	if len(in.made) == 0 {
		return nil
	}
	if t.news == nil {
		t.news = new(tally)
	}
	if t.news.newest == nil {
		in.changed = append(in.changed, t)
	}
	return t.news
}

// instalments returns counts that add up to those of an open set, as far as a grid needs them. It counts as a read.
func (c *Counts) instalments() []*Counts {
	b, in := c.open, &c.open.instalments
	in.mu.Lock()
	defer in.mu.Unlock()
	var fresh []byte
	var w sparseWriter
	write := func(t, amounts *tally) {
		fresh = binary.AppendVarint(binary.AppendUvarint(fresh, uint64(t.relay)), int64(t.id))
		fresh = varint.AppendBytes(fresh, amounts.column(&w, Seconds, math.MinInt64, math.MaxInt64))
	}
	for i := 0; i < len(b.newestOn) && len(in.made) == 0; i++ {
		for t := b.newestOn[i]; t != nil; t = t.previous {
			write(t, t)
		}
	}
	for _, t := range in.changed {
		write(t, t.news)
		for p := t.news.newest; p != nil; {
			older := p.older
			p.older, in.spare = in.spare, p
			p = older
		}
		*t.news = tally{}
	}
	in.changed = in.changed[:0]
	if len(fresh) > 0 {
		in.made = append(in.made, &Counts{Ends: c.Ends, Streams: c.Streams, Relays: c.Relays, Shapes: c.Shapes, fresh: slices.Clone(fresh)})
	}
	return in.made
}

// eachTally visits the columns by second of an instalment, or of decoded counts. Their ids are as in an indexedTally.
func (c *Counts) eachTally(visit func(relay uint32, id int32, column []byte)) {
	if c.fresh == nil {
		c.eachStoredTally(func(relay uint32, t indexedTally) { visit(relay, t.id, c.columnOf(t)) })
		return
	}
	for r := varint.NewReader(c.fresh); r.More(); {
		visit(uint32(r.Uint()), int32(r.Int()), r.Bytes())
	}
}
