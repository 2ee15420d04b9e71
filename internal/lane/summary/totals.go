package summary

import (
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

type sums struct {
	summed map[weak.Pointer[Counts]]*summand
	uses   int
	// A row is a list of streams on a relay. Lists are numbered by the end of a label, and bundles has those.
	relayID, bundleID map[string]uint32
	relays, bundles   []string
	rowID             map[line]uint32
	rows              []line
	// tiles is by leaf, and then by row and amount.
	tiles [totalsLeaves][]*[leafSize]int64
	bytes int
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

// listing is the counts of some lanes, and the totals that will add them up.
type listing struct {
	totals *Totals
	counts []*Counts
}

// AskOf is Ask for a grid that lies within some totals. It declines one that is narrow or of Tens, and counts that name very much.
func (g *Grid) AskOf(totals *Totals, sets []*Counts) (_ GridAnswer, taken bool) {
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
	return GridAnswer{grid: *g, listings: []listing{{totals, listed}}, sum: new(deferredSum)}, true
}

// addListings adds what some lanes' listings come to.
func (a *GridAnswer) addListings(g *Grid, listings []listing) {
	byTotals := map[*Totals][]*Counts{}
	for _, l := range listings {
		byTotals[l.totals] = append(byTotals[l.totals], l.counts...)
	}
	for totals, counts := range byTotals {
		totals.addTo(a, g, counts)
	}
}

func (t *Totals) addTo(a *GridAnswer, g *Grid, counts []*Counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// After a panic they are not put back.
	s := t.sums
	t.sums = sums{}
	s.holdOnly(counts, g.Reads(), t.firstLeaf)
	s.write(a, g, t.firstLeaf)
	t.sums = s
	t.charge(s.bytes)
}

// holdOnly makes the sums those of some counts, but for others that have no report that ends in a span.
func (s *sums) holdOnly(counts []*Counts, ends clock.Span, firstLeaf int64) {
	const summandBytes = 128
	s.uses++
	var missing []*Counts
	// saved is what is gained by going on from these sums, in bytes that need not be added.
	saved := 0
	for _, c := range counts {
		if known := s.summed[weak.Make(c)]; known != nil {
			known.used, saved = s.uses, saved+known.bytes
		} else {
			missing = append(missing, c)
		}
	}
	var surplus []*Counts
	for c, known := range s.summed {
		if known.used != s.uses && known.ends.Overlaps(ends) {
			surplus, saved = append(surplus, c.Value()), saved-known.bytes
		}
	}
	if s.summed == nil || saved < 0 || slices.Contains(surplus, nil) {
		*s = sums{summed: map[weak.Pointer[Counts]]*summand{}, relayID: map[string]uint32{}, bundleID: map[string]uint32{}, rowID: map[line]uint32{}}
		missing, surplus = counts, nil
	}
	for _, c := range surplus {
		s.add(c, -1, firstLeaf)
		s.bytes -= summandBytes + len(c.fresh)
		delete(s.summed, weak.Make(c))
	}
	for _, c := range missing {
		s.add(c, 1, firstLeaf)
		known := &summand{ends: c.Ends, bytes: c.byDetail[Seconds].size() + len(c.fresh), used: s.uses}
		if c.fresh != nil {
			known.instalment = c
		}
		s.summed[weak.Make(c)], s.bytes = known, s.bytes+summandBytes+len(c.fresh)
	}
}

// add adds counts to the sums so many times.
func (s *sums) add(c *Counts, times, firstLeaf int64) {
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
		s.addColumn(int(intern(s.rowID, &s.rows, row)), column, times, firstLeaf)
	})
}

func (s *sums) bundleOf(c *Counts, ids []uint32) uint32 {
	return intern(s.bundleID, &s.bundles, string(bundleOf(c.Streams, ids)))
}

func (s *sums) addColumn(row int, column []byte, times, firstLeaf int64) {
	const tileBytes = 8*leafSize + 32
	var scratch packed
	for r := (columnReader{column: column}); r.next(); {
		leaf := uint64(r.first>>leafShift - firstLeaf)
		if leaf >= totalsLeaves {
			continue
		}
		at := row*len(amounts{}) + r.amount
		if missing := at + 1 - len(s.tiles[leaf]); missing > 0 {
			s.tiles[leaf] = append(s.tiles[leaf], make([]*[leafSize]int64, missing)...)
		}
		tile := &s.tiles[leaf][at]
		if *tile == nil {
			*tile, s.bytes = new([leafSize]int64), s.bytes+tileBytes
		}
		r.addTo(*tile, times, &scratch)
	}
}

// write adds to an answer what a grid wants of the sums.
func (s *sums) write(a *GridAnswer, g *Grid, firstLeaf int64) {
	wanted := make([]bundle, len(s.bundles))
	for i, all := range s.bundles {
		wanted[i] = g.wantedOf(bundle(all))
	}
	steps, sum, out := g.scale(), spareTotals.Get().(*total), a.writer(len(s.rows))
	first, end := max(0, steps.first>>leafShift-firstLeaf), min(totalsLeaves, (steps.end-1)>>leafShift+1-firstLeaf)
	for number, row := range s.rows {
		if wanted[row.stream] == "" {
			continue
		}
		for leaf := first; leaf < end; leaf++ {
			tiles := s.tiles[leaf][min(number*len(amounts{}), len(s.tiles[leaf])):]
			for amount, tile := range tiles[:min(len(tiles), len(amounts{}))] {
				if tile != nil && (amount != lostMs || steps.step == 1) {
					sum.addSeconds(amount, (firstLeaf+leaf)<<leafShift, tile[:], steps)
				}
			}
		}
		out.write(s.relays[row.relay], wanted[row.stream], sum)
	}
	spareTotals.Put(sum)
}
