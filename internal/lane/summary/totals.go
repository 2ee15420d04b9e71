package summary

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"weak"

	"example.com/freezeframe/internal/lane/clock"
)

// A grid of all the relays of a large room reads millions of tallies on each node, and nearly all were read for the grid before.
// So a node keeps their sum by second, and knows exactly which counts are in it. Those never change: they are stored sets' counts,
// and the instalments of open sets. A lane's answer only lists its own. When the answers of a node's lanes have been merged and are read,
// the sum is first made to hold just what they list, as far as the grid reads. It therefore never has to be told of a seal or an erasure.

// Totals begin at a multiple of TotalsEveryMs, and are twice as long.
const (
	TotalsEveryMs = totalsLeaves / 2 * leafSize * 1000
	totalsLeaves  = 64
)

// Totals is the sum of some counts, by second. It is safe for concurrent use.
type Totals struct {
	firstLeaf int64
	// charge is told of its memory after each use.
	charge func(bytes int)

	mu sync.Mutex
	sums
}

// sums is all that Totals holds.
type sums struct {
	// A row is a list of streams on a relay.
	relayID, bundleID map[string]uint32
	relays, bundles   []string
	rowID             map[line]uint32
	rows              []line
	layers            map[layerKey]*layer
	uses              int
}

// layerKey keeps apart what comes and goes together. A node may be asked for any of its shards, and a seal ends all of a shard's instalments.
type layerKey struct {
	shard uint32
	open  bool
}

// layer is the sum of some of the counts.
type layer struct {
	summed map[weak.Pointer[Counts]]*summand
	// tiles is by leaf, and then by row and amount.
	tiles [totalsLeaves][]*[leafSize]int64
	bytes int
	used  int
}

// summand is counts that are in a sum.
type summand struct {
	ends  clock.Span
	bytes int
	used  int
	// instalment keeps them if they are one, as they must be subtracted once their set has been sealed and dropped.
	instalment *Counts
}

// NewTotals returns empty totals that begin at a multiple of TotalsEveryMs.
func NewTotals(from int64, charge func(bytes int)) *Totals {
	return &Totals{firstLeaf: secondOf(from) >> leafShift, charge: charge}
}

// listing is the counts of a lane, and the totals that will add them up.
type listing struct {
	totals *Totals
	shard  uint32
	counts []*Counts
}

// AskOf is Ask for a grid that lies within some totals. It declines one that is narrow or of Tens, and counts that name very much.
func (g *Grid) AskOf(totals *Totals, shard uint32, sets []*Counts) (_ GridAnswer, taken bool) {
	const mostShapes, mostLines = 1 << 12, 1 << 14
	tooLarge := func(c *Counts) bool { return len(c.Shapes) > mostShapes || len(c.Streams)*len(c.Relays) > mostLines }
	if g.Relay != "" || g.Detail() != Seconds || streamsIn(sets) > MaxStrays || slices.ContainsFunc(sets, tooLarge) {
		return GridAnswer{}, false
	}
	var listed []*Counts
	for _, c := range sets {
		switch {
		case !c.Ends.Overlaps(g.Reads()):
		case c.open != nil:
			listed = append(listed, c.instalments()...)
		default:
			listed = append(listed, c)
		}
	}
	return GridAnswer{grid: *g, listings: []listing{{totals, shard, listed}}, sum: new(deferredSum)}, true
}

// addListings adds what some lanes' listings come to.
func (a *GridAnswer) addListings(g *Grid, listings []listing) {
	byTotals := map[*Totals]map[layerKey][]*Counts{}
	for _, l := range listings {
		if byTotals[l.totals] == nil {
			byTotals[l.totals] = map[layerKey][]*Counts{}
		}
		byLayer := byTotals[l.totals]
		for _, c := range l.counts {
			key := layerKey{l.shard, c.fresh != nil}
			byLayer[key] = append(byLayer[key], c)
		}
	}
	for totals, byLayer := range byTotals {
		totals.addTo(a, g, byLayer)
	}
}

func (t *Totals) addTo(a *GridAnswer, g *Grid, byLayer map[layerKey][]*Counts) {
	// A layer goes once so many grids have done without it.
	const unusedFor = 16
	t.mu.Lock()
	defer t.mu.Unlock()
	// After a panic it is not put back.
	s := t.sums
	t.sums = sums{}
	if s.layers == nil {
		s = sums{layers: map[layerKey]*layer{}, relayID: map[string]uint32{}, bundleID: map[string]uint32{}, rowID: map[line]uint32{}}
	}
	s.uses++
	var asked []*layer
	for key, counts := range byLayer {
		l := s.holding(s.layers[key], counts, g.Reads(), t.firstLeaf)
		s.layers[key], l.used, asked = l, s.uses, append(asked, l)
	}
	s.write(a, g, asked, t.firstLeaf)
	maps.DeleteFunc(s.layers, func(_ layerKey, l *layer) bool { return l.used+unusedFor < s.uses })
	bytes := nameBytes * (len(s.rows) + len(s.relays))
	for _, l := range s.layers {
		bytes += l.bytes
	}
	t.sums = s
	t.charge(bytes)
}

// holding returns a layer that has some counts, and no others with a report that ends in a span. It may change the given one, which may be nil.
func (s *sums) holding(l *layer, counts []*Counts, ends clock.Span, firstLeaf int64) *layer {
	const summandBytes = 128
	l = cmp.Or(l, new(layer))
	var missing []*Counts
	// saved is what is gained by going on from this layer, in bytes that need not be added.
	saved := 0
	for _, c := range counts {
		if known := l.summed[weak.Make(c)]; known != nil {
			known.used, saved = s.uses, saved+known.bytes
		} else {
			missing = append(missing, c)
		}
	}
	var surplus []*Counts
	for c, known := range l.summed {
		if known.used != s.uses && known.ends.Overlaps(ends) {
			surplus, saved = append(surplus, c.Value()), saved-known.bytes
		}
	}
	if l.summed == nil || saved < 0 || slices.Contains(surplus, nil) {
		l = &layer{summed: map[weak.Pointer[Counts]]*summand{}}
		missing, surplus = counts, nil
	}
	for _, c := range surplus {
		s.add(l, c, -1, firstLeaf)
		l.bytes -= summandBytes + len(c.fresh)
		delete(l.summed, weak.Make(c))
	}
	for _, c := range missing {
		s.add(l, c, 1, firstLeaf)
		known := &summand{ends: c.Ends, bytes: c.byDetail[Seconds].size() + len(c.fresh), used: s.uses}
		if c.fresh != nil {
			known.instalment = c
		}
		l.summed[weak.Make(c)], l.bytes = known, l.bytes+summandBytes+len(c.fresh)
	}
	return l
}

// add adds counts to a layer so many times.
func (s *sums) add(l *layer, c *Counts, times, firstLeaf int64) {
	// These have the sums' numbers plus one, once they are needed.
	relays, streams := make([]uint32, len(c.Relays)), make([]uint32, len(c.Streams))
	var listed []uint32
	bundleOfListed := s.bundleOf(c, nil)
	c.eachTally(func(relay uint32, id int32, column []byte) {
		if relays[relay] == 0 {
			relays[relay] = 1 + intern(s.relayID, &s.relays, c.Relays[relay])
		}
		row := line{relay: relays[relay] - 1}
		if id < 0 {
			if streams[^id] == 0 {
				streams[^id] = 1 + s.bundleOf(c, []uint32{uint32(^id)})
			}
			row.stream = streams[^id] - 1
		} else {
			if !slices.Equal(listed, c.Shapes[id].Streams) {
				listed, bundleOfListed = c.Shapes[id].Streams, s.bundleOf(c, c.Shapes[id].Streams)
			}
			row.stream = bundleOfListed
		}
		l.addColumn(int(intern(s.rowID, &s.rows, row)), column, times, firstLeaf)
	})
}

func (s *sums) bundleOf(c *Counts, ids []uint32) uint32 {
	return intern(s.bundleID, &s.bundles, string(bundleOf(c.Streams, ids)))
}

func (l *layer) addColumn(row int, column []byte, times, firstLeaf int64) {
	const tileBytes = 8*leafSize + 32
	var scratch packed
	for r := (columnReader{column: column}); r.next(); {
		leaf := uint64(r.first>>leafShift - firstLeaf)
		if leaf >= totalsLeaves {
			continue
		}
		at := row*len(amounts{}) + r.amount
		if missing := at + 1 - len(l.tiles[leaf]); missing > 0 {
			l.tiles[leaf] = append(l.tiles[leaf], make([]*[leafSize]int64, missing)...)
		}
		tile := &l.tiles[leaf][at]
		if *tile == nil {
			*tile, l.bytes = new([leafSize]int64), l.bytes+tileBytes
		}
		r.addTo(*tile, times, &scratch)
	}
}

// write adds to an answer what a grid wants of some layers.
func (s *sums) write(a *GridAnswer, g *Grid, layers []*layer, firstLeaf int64) {
	wanted := make([]bundle, len(s.bundles))
	for i, all := range s.bundles {
		wanted[i] = g.wantedOf(bundle(all))
	}
	steps, sum, out := g.scale(), spareTotals.Get().(*total), a.writer(len(s.rows))
	for number, row := range s.rows {
		if wanted[row.stream] == "" {
			continue
		}
		for _, l := range layers {
			l.addRow(sum, number, steps, firstLeaf)
		}
		out.write(s.relays[row.relay], wanted[row.stream], sum)
	}
	spareTotals.Put(sum)
}

func (l *layer) addRow(sum *total, row int, steps scale, firstLeaf int64) {
	first, end := max(0, steps.first>>leafShift-firstLeaf), min(totalsLeaves, (steps.end-1)>>leafShift+1-firstLeaf)
	for leaf := first; leaf < end; leaf++ {
		tiles := l.tiles[leaf][min(row*len(amounts{}), len(l.tiles[leaf])):]
		for amount, tile := range tiles[:min(len(tiles), len(amounts{}))] {
			if tile != nil && (amount != lostMs || steps.step == 1) {
				sum.addSeconds(amount, (firstLeaf+leaf)<<leafShift, tile[:], steps)
			}
		}
	}
}
