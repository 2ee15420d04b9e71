package summary

import (
	"math"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lib/varint"
)

// gridBuilder builds one lane's answer to a Grid. It sorts the sets' tallies into groups, and then adds up each group.
// Time watched is grouped by shape, so that it is added up once and not for each of the shape's streams.
type gridBuilder struct {
	*Grid
	scale
	most int
	// only, if set, has all the lines to take in.
	only Lines

	// These are the lane's own numbering, as each set has another.
	streamID map[Stream]uint32
	relayID  map[string]uint32
	shapeID  map[string]uint32
	groupOf  map[line]uint32
	streams  []Stream
	relays   []string

	groups []group
	// sources are the bytes that hold the tallies.
	sources []source
	*scratch
}

type source struct {
	data []byte
	scale
}

// group is the tallies that count for some streams on a relay.
type group struct {
	Shape
	newest uint32 // in scratch.tallies, plus one
}

// scratch is the memory that a gridBuilder reuses. An hour of one lane of a keynote has tens of thousands of tallies.
type scratch struct{ tallies []groupedTally }

type groupedTally struct{ source, from, to, previous uint32 }

var spareScratch = sync.Pool{New: func() any { return new(scratch) }}

// unwanted stands for a stream or relay that the grid leaves out.
const unwanted = ^uint32(0)

// Ask answers from the counts of one lane, which must hold every report that ends in g.Reads().
func (g *Grid) Ask(sets []*Counts) GridAnswer {
	a, _ := g.AskWithin(sets, nil, math.MaxInt)
	return a
}

// AskWithin is Ask, unless the answer would have more than so many streams, or troubled streams on relays. Given lines, it has no others.
func (g *Grid) AskWithin(sets []*Counts, only Lines, most int) (_ GridAnswer, fits bool) {
	if len(sets) == 0 {
		return GridAnswer{}, true
	}
	if only == nil && g.inPieces(sets, most) {
		return GridAnswer{grid: *g, pieces: [][]piece{g.piecesOf(sets)}, sum: new(piecesSum)}, true
	}
	b := g.gather(sets, only, most)
	if b.full() {
		return GridAnswer{}, false
	}
	a := GridAnswer{columns: make(map[label][][]byte, len(b.groups))}
	var column []byte
	var streams []Stream
	b.addUp(func(p *group, sum *total) {
		streams = streams[:0]
		for _, stream := range p.Streams {
			streams = append(streams, b.streams[stream])
		}
		slices.SortFunc(streams, Stream.Compare) // so that other lanes give the same label
		column = sum.appendColumn(column[:0])
		a.add(labelOf(b.relays[p.Relay], streams...), slices.Clone(column))
	})
	return a, true
}

// gather groups the sets' tallies, and stops once it is full. Otherwise the caller must add them up.
func (g *Grid) gather(sets []*Counts, only Lines, most int) *gridBuilder {
	b := &gridBuilder{
		Grid: g, most: most, only: only, scratch: spareScratch.Get().(*scratch),
		streamID: map[Stream]uint32{}, relayID: map[string]uint32{}, shapeID: map[string]uint32{}, groupOf: map[line]uint32{},
	}
	b.scale, b.tallies = g.scale(), b.tallies[:0]
	sets = slices.DeleteFunc(slices.Clone(sets), func(s *Counts) bool { return !s.Ends.Overlaps(g.Reads()) })
	flood := g.flood(sets, only)
	for i := 0; i < len(sets) && !b.full(); i++ {
		b.addSet(sets[i], flood)
	}
	return b
}

func (b *gridBuilder) full() bool { return max(len(b.streams), len(b.groupOf)) > b.most }

// addSet takes, if there is a flood, no other strays than those.
func (b *gridBuilder) addSet(s *Counts, flood map[Stream]bool) {
	streams, relays := make([]uint32, len(s.Streams)), make([]uint32, len(s.Relays))
	for i := range s.Streams {
		stream := &s.Streams[i]
		if streams[i] = unwanted; b.wants(stream) && b.only.hasAny(stream) && (flood == nil || !b.isStray(stream) || flood[*stream]) {
			streams[i] = intern(b.streamID, &b.streams, *stream)
		}
		if b.full() {
			return
		}
	}
	for i, relay := range s.Relays {
		if relays[i] = unwanted; b.Relay == "" || relay == b.Relay {
			relays[i] = intern(b.relayID, &b.relays, relay)
		}
	}
	parts, steps := s.talliesFor(b.scale)

	var own Shape
	var key []byte
	r := b.read(parts.watched, steps)
	for i := range s.Shapes {
		if relays[s.Shapes[i].Relay] == unwanted {
			r.Bytes()
			continue
		}
		own = Shape{Relay: relays[s.Shapes[i].Relay], Streams: own.Streams[:0]}
		for _, stream := range s.Shapes[i].Streams {
			if streams[stream] != unwanted && b.only.has(&s.Streams[stream], s.Relays[s.Shapes[i].Relay]) {
				own.Streams = append(own.Streams, streams[stream])
			}
		}
		if len(own.Streams) == 0 {
			r.Bytes()
			continue
		}
		slices.Sort(own.Streams)
		key = own.append(key[:0])
		at, known := b.shapeID[string(key)]
		if !known {
			at = b.newGroup(own.Relay, own.Streams...)
			b.shapeID[string(key)] = at
		}
		b.put(at, r)
	}
	for r = b.read(parts.trouble, steps); r.More() && !b.full(); {
		stream, relay := r.Below(len(streams)), r.Below(len(relays))
		if r.Err() != nil || streams[stream] == unwanted || relays[relay] == unwanted || !b.only.has(&s.Streams[stream], s.Relays[relay]) {
			r.Bytes()
			continue
		}
		l := line{streams[stream], relays[relay]}
		at, known := b.groupOf[l]
		if !known {
			at = b.newGroup(l.relay, l.stream)
			b.groupOf[l] = at
		}
		b.put(at, r)
	}
}

// talliesFor returns the watched and trouble columns that serve a scale, and the same scale for them.
func (c *Counts) talliesFor(s scale) (columns, scale) {
	if c.open != nil {
		return c.tallies(Seconds, s.first, s.end), s
	}
	return c.stored(s)
}

func (b *gridBuilder) read(data []byte, s scale) *varint.Reader {
	b.sources = append(b.sources, source{data, s})
	return varint.NewReader(data)
}

func (b *gridBuilder) newGroup(relay uint32, streams ...uint32) uint32 {
	b.groups = append(b.groups, group{Shape: Shape{Relay: relay, Streams: slices.Clone(streams)}})
	return uint32(len(b.groups) - 1)
}

// put puts the next tally of the latest source on a group.
func (b *gridBuilder) put(at uint32, r *varint.Reader) {
	if size, source := len(r.Bytes()), len(b.sources)-1; size > 0 {
		end := len(b.sources[source].data) - len(r.Rest())
		b.tallies = append(b.tallies, groupedTally{uint32(source), uint32(end - size), uint32(end), b.groups[at].newest})
		b.groups[at].newest = uint32(len(b.tallies))
	}
}

// addUp visits each group that has any amount, with its total, which visit must empty.
func (b *gridBuilder) addUp(visit func(*group, *total)) {
	sum := spareTotals.Get().(*total)
	if b.step > 1 {
		sum.ignored = 1 << lostMs
	}
	for i := range b.groups {
		p := &b.groups[i]
		for at := p.newest; at != 0 && len(p.Streams) > 0; at = b.tallies[at-1].previous {
			t := &b.tallies[at-1]
			sum.add(b.sources[t.source].data[t.from:t.to], b.sources[t.source].scale)
		}
		if sum.used != 0 {
			visit(p, sum)
		}
	}
	sum.ignored = 0
	spareTotals.Put(sum)
	spareScratch.Put(b.scratch)
}
