package window

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
)

// gridder builds one lane's answer to a Grid. It sorts the sets' tallies into piles, and then adds up each pile.
// Time watched is piled by shape, so that it is added up once and not for each of the shape's streams.
type gridder struct {
	*Grid
	scale

	// These are the lane's own numbering, as each set has another.
	streamID map[Stream]uint32
	relayID  map[string]uint32
	shapeID  map[string]uint32
	pileOf   map[line]uint32
	streams  []Stream
	relays   []string

	piles []pile
	// sources are the bytes that hold the tallies.
	sources []source
	*heap
}

type source struct {
	data []byte
	scale
}

// pile is the tallies that count for some streams on a relay.
type pile struct {
	shape
	newest uint32 // in heap.tallies, plus one
}

// heap is the memory that a gridder reuses. An hour of one lane of a keynote has tens of thousands of tallies.
type heap struct{ tallies []piledTally }

type piledTally struct{ source, from, to, previous uint32 }

var spareHeaps = sync.Pool{New: func() any { return new(heap) }}

// unwanted stands for a stream that the grid leaves out.
const unwanted = ^uint32(0)

// Ask answers from the counts of one lane, which must hold every report that ends in g.Reads().
func (g *Grid) Ask(sets []*Counts) GridAnswer {
	if len(sets) == 0 {
		return GridAnswer{}
	}
	b := g.gather(sets)
	a := GridAnswer{make(map[label][][]byte, len(b.piles))}
	var column []byte
	var streams []Stream
	b.addUp(func(p *pile, sum *total) {
		streams = streams[:0]
		for _, stream := range p.streams {
			streams = append(streams, b.streams[stream])
		}
		slices.SortFunc(streams, Stream.Compare) // so that other lanes give the same label
		column = sum.appendColumn(column[:0])
		a.add(labelOf(b.relays[p.relay], streams...), slices.Clone(column))
	})
	return a
}

// gather piles the sets' tallies. The caller must add them up.
func (g *Grid) gather(sets []*Counts) *gridder {
	b := &gridder{
		Grid: g, heap: spareHeaps.Get().(*heap),
		streamID: map[Stream]uint32{}, relayID: map[string]uint32{}, shapeID: map[string]uint32{}, pileOf: map[line]uint32{},
	}
	b.scale, b.tallies = g.scale(), b.tallies[:0]
	for _, s := range sets {
		if s.ends.Overlaps(g.Reads()) {
			b.addSet(s)
		}
	}
	return b
}

func (b *gridder) addSet(s *Counts) {
	streams, relays := make([]uint32, len(s.streams)), make([]uint32, len(s.relays))
	for i, stream := range s.streams {
		if streams[i] = unwanted; len(b.From) == 0 || slices.Contains(b.From, stream.From) {
			streams[i] = intern(b.streamID, &b.streams, stream)
		}
	}
	for i, relay := range s.relays {
		relays[i] = intern(b.relayID, &b.relays, relay)
	}
	parts, steps := s.stored(b.scale)
	if s.open != nil {
		parts = s.open.tallies(Seconds, b.first, b.end)
	}

	var own shape
	var key []byte
	r := b.read(parts.watched, steps)
	for i := range s.shapes {
		own = shape{relay: relays[s.shapes[i].relay], streams: own.streams[:0]}
		for _, stream := range s.shapes[i].streams {
			if streams[stream] != unwanted {
				own.streams = append(own.streams, streams[stream])
			}
		}
		slices.Sort(own.streams)
		key = own.append(key[:0])
		at, known := b.shapeID[string(key)]
		if !known {
			at = b.newPile(own.relay, own.streams...)
			b.shapeID[string(key)] = at
		}
		b.put(at, r)
	}
	for r = b.read(parts.trouble, steps); r.More(); {
		stream, relay := r.Below(len(streams)), r.Below(len(relays))
		if r.Err() != nil || streams[stream] == unwanted {
			r.Bytes()
			continue
		}
		l := line{streams[stream], relays[relay]}
		at, known := b.pileOf[l]
		if !known {
			at = b.newPile(l.relay, l.stream)
			b.pileOf[l] = at
		}
		b.put(at, r)
	}
}

func (b *gridder) read(data []byte, s scale) *varint.Reader {
	b.sources = append(b.sources, source{data, s})
	return varint.NewReader(data)
}

func (b *gridder) newPile(relay uint32, streams ...uint32) uint32 {
	b.piles = append(b.piles, pile{shape: shape{relay: relay, streams: slices.Clone(streams)}})
	return uint32(len(b.piles) - 1)
}

// put puts the next tally of the latest source on a pile.
func (b *gridder) put(at uint32, r *varint.Reader) {
	if size, source := len(r.Bytes()), len(b.sources)-1; size > 0 {
		end := len(b.sources[source].data) - len(r.Rest())
		b.tallies = append(b.tallies, piledTally{uint32(source), uint32(end - size), uint32(end), b.piles[at].newest})
		b.piles[at].newest = uint32(len(b.tallies))
	}
}

// addUp visits each pile that has any amount, with its total, which visit must empty.
func (b *gridder) addUp(visit func(*pile, *total)) {
	sum := spareTotals.Get().(*total)
	if b.step > 1 {
		sum.ignored = 1 << lostMs
	}
	for i := range b.piles {
		p := &b.piles[i]
		for at := p.newest; at != 0 && len(p.streams) > 0; at = b.tallies[at-1].previous {
			t := &b.tallies[at-1]
			sum.add(b.sources[t.source].data[t.from:t.to], b.sources[t.source].scale)
		}
		if sum.used != 0 {
			visit(p, sum)
		}
	}
	sum.ignored = 0
	spareTotals.Put(sum)
	spareHeaps.Put(b.heap)
}
