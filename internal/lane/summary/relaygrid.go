package summary

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// A ticket on a large room asks for the grid of one relay among hundreds, and each lane has a few tallies of it in each set.
// The lane only points those out. They are added up once for all of a node's lanes, when the answer is read or sent.

// piece is a tally on a grid's relay, by second. It never changes.
type piece struct {
	// It counts for some of its set's streams.
	streams []Stream
	ids     []uint32
	column  []byte
}

// firstID is the ids of a piece that has only its own stream.
var firstID = []uint32{0}

// relayIndex finds one relay's tallies by second in decoded counts.
type relayIndex struct {
	// cells is a hash table of the relays' numbers plus one, with open addressing.
	cells []uint32
	// starts says, by relay, where its tallies begin. It has one more, for the end of the last.
	starts  []uint32
	tallies []indexedTally
}

// indexedTally is where a column lies: that of a shape if id is not negative, and else that of the stream ^id.
type indexedTally struct {
	id       int32
	from, to uint32
}

var relaySeed = maphash.MakeSeed()

func (x *relayIndex) cell(names []string, relay string) *uint32 {
	for at := maphash.String(relaySeed, relay); ; at++ {
		if cell := &x.cells[at&uint64(len(x.cells)-1)]; *cell == 0 || names[*cell-1] == relay {
			return cell
		}
	}
}

func (c *Counts) indexRelays() relayIndex {
	x := relayIndex{cells: make([]uint32, 1<<bits.Len(uint(3*len(c.Relays)))), starts: make([]uint32, len(c.Relays)+2)}
	for number, relay := range c.Relays {
		*x.cell(c.Relays, relay) = uint32(number) + 1
	}
	// Until the tallies are in place, the start after a relay's own is where its next one goes.
	c.eachStoredTally(func(relay uint32, _ indexedTally) { x.starts[relay+2]++ })
	for i := 2; i < len(x.starts); i++ {
		x.starts[i] += x.starts[i-1]
	}
	x.tallies = make([]indexedTally, x.starts[len(x.starts)-1])
	c.eachStoredTally(func(relay uint32, t indexedTally) {
		x.tallies[x.starts[relay+1]] = t
		x.starts[relay+1]++
	})
	return x
}

func (c *Counts) eachStoredTally(visit func(relay uint32, t indexedTally)) {
	next := func(r *varint.Reader, all []byte, relay uint32, id int32) {
		size := len(r.Bytes())
		if end := len(all) - len(r.Rest()); size > 0 {
			visit(relay, indexedTally{id, uint32(end - size), uint32(end)})
		}
	}
	stored := &c.byDetail[Seconds]
	r := varint.NewReader(stored.watched)
	for i := range c.Shapes {
		next(r, stored.watched, c.Shapes[i].Relay, int32(i))
	}
	for r = varint.NewReader(stored.trouble); r.More(); {
		stream, relay := r.Below(len(c.Streams)), r.Below(len(c.Relays))
		next(r, stored.trouble, relay, ^int32(stream))
	}
}

func (c *Counts) columnOf(t indexedTally) []byte {
	if t.id < 0 {
		return c.byDetail[Seconds].trouble[t.from:t.to]
	}
	return c.byDetail[Seconds].watched[t.from:t.to]
}

func (c *Counts) pieceOf(id int32, column []byte) piece {
	if id < 0 {
		return piece{c.Streams[^id:], firstID, column}
	}
	return piece{c.Streams, c.Shapes[id].Streams, column}
}

// inPieces reports whether a grid is one relay's by the second, and the sets name so few streams that no limit can matter.
func (g *Grid) inPieces(sets []*Counts, most int) bool {
	streams := streamsIn(sets)
	return g.Relay != "" && g.StepSeconds <= 1 && streams <= most && (len(g.Tracks) == 0 || streams <= MaxStrays)
}

// streamsIn counts a stream once for each set that names it.
func streamsIn(sets []*Counts) (streams int) {
	for _, c := range sets {
		streams += len(c.Streams)
	}
	return streams
}

func (g *Grid) piecesOf(sets []*Counts) []piece {
	const usualPieces = 4 // of each set
	pieces, reads := make([]piece, 0, usualPieces*len(sets)), g.Reads()
	for _, c := range sets {
		switch {
		case !c.Ends.Overlaps(reads):
		case c.open != nil:
			pieces = c.appendOpenPieces(pieces, g)
		default:
			pieces = c.appendStoredPieces(pieces, g.Relay)
		}
	}
	return pieces
}

func (c *Counts) appendStoredPieces(pieces []piece, relay string) []piece {
	x := c.byRelay()
	after := *x.cell(c.Relays, relay)
	if after == 0 {
		return pieces
	}
	for _, t := range x.tallies[x.starts[after-1]:x.starts[after]] {
		pieces = append(pieces, c.pieceOf(t.id, c.columnOf(t)))
	}
	return pieces
}

func (c *Counts) appendOpenPieces(pieces []piece, g *Grid) []piece {
	relay, known := c.open.relayID[g.Relay]
	if !known || int(relay) >= len(c.open.newestOn) {
		return pieces
	}
	var w sparseWriter
	first, end := g.seconds()
	for t := c.open.newestOn[relay]; t != nil; t = t.previous {
		if column := t.column(&w, Seconds, first, end); len(column) > 0 {
			pieces = append(pieces, c.pieceOf(t.id, slices.Clone(column)))
		}
	}
	return pieces
}

// addPieces adds what some lanes' pieces come to.
func (a *GridAnswer) addPieces(g *Grid, pieces [][]piece) {
	groups := map[bundle]*[][]byte{}
	var key []byte
	for _, ofLane := range pieces {
		for i := range ofLane {
			p := &ofLane[i]
			key = key[:0]
			for _, id := range p.ids {
				key = p.streams[id].append(key)
			}
			group := groups[bundle(key)]
			if group == nil {
				group = new([][]byte)
				groups[bundle(key)] = group
			}
			*group = append(*group, p.column)
		}
	}
	sum, steps, out := spareTotals.Get().(*total), g.scale(), a.writer(len(groups))
	for all, group := range groups {
		streams := g.wantedOf(all)
		if streams == "" {
			continue
		}
		for _, column := range *group {
			sum.add(column, steps)
		}
		out.write(g.Relay, streams, sum)
	}
	spareTotals.Put(sum)
}
