package summary

import (
	"encoding/binary"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
)

// instalments is an open set's tallies as a list of counts that never change. Each has what was added since the one before.
type instalments struct {
	// mu lets readers make the next. The set takes no reports meanwhile.
	mu   sync.Mutex
	made []*Counts
	// Once there is one, each page that changes is listed.
	changed []tallyPage
}

type tallyPage struct {
	*tally
	*page
}

// note is told of each page that a tally turns to. An instalment makes its tallies turn anew, so a report pays nothing for this.
func (in *instalments) note(t *tally, p *page) {
	if len(in.made) > 0 && !p.listed {
		p.listed, in.changed = true, append(in.changed, tallyPage{t, p})
	}
}

// instalments returns counts that add up to those of an open set, as far as a grid needs them. It counts as a read.
func (c *Counts) instalments() []*Counts {
	b, in := c.open, &c.open.instalments
	in.mu.Lock()
	defer in.mu.Unlock()
	for i := 0; i < len(b.newestOn) && len(in.made) == 0; i++ {
		for t := b.newestOn[i]; t != nil; t = t.previous {
			for p := t.newest; p != nil; p = p.older {
				clear(p.told)
				in.changed = append(in.changed, tallyPage{t, p})
			}
		}
	}
	const usualBytes = 24
	fresh := make([]byte, 0, usualBytes*len(in.changed))
	var w sparseWriter
	for _, one := range in.changed {
		if one.told == nil {
			one.told = make([][pageSeconds]int64, len(one.amounts))
		}
		for i := range one.amounts {
			news := one.amounts[i]
			for second, told := range &one.told[i] {
				news[second] -= told
			}
			one.told[i] = one.amounts[i]
			w.putPage(one.number, one.firstAmount()+i, &news)
		}
		fresh = varint.AppendBytes(binary.AppendVarint(binary.AppendUvarint(fresh, uint64(one.relay)), int64(one.id)), w.finish())
		one.listed, one.latest = false, nil
	}
	in.changed = in.changed[:0]
	if len(fresh) > 0 {
		in.made = append(in.made, &Counts{Ends: c.Ends, Streams: c.Streams, Relays: c.Relays, Shapes: c.Shapes, fresh: fresh})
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
