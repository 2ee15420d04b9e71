package relayvote

import "encoding/binary"

// The control of a chronic relay compares that relay's total with the sum of all others. A large cluster has thousands of totals,
// and to pass them all on costs far more than to add them up. So for such a reader, the rest may be added up into one: the pool.

// poolID is a total's id, and no group's.
var poolID = RoomID{0xff, 0xff}

// Groups is a set of groups of relays.
type Groups [relayGroups / 64]uint64

// Add adds a relay's group.
func (g *Groups) Add(relay string) {
	group := TotalID(relay).group()
	g[group/64] |= 1 << (group % 64)
}

// Has reports whether the set has the group of a total.
func (g *Groups) Has(total RoomID) bool {
	group := total.group()
	return group < relayGroups && g[group/64]>>(group%64)&1 != 0
}

func (id RoomID) group() uint16 { return binary.BigEndian.Uint16(id[:]) }

// Pool returns the tallies with all the totals added up into one. Pieces stay as they are, and so does what is late.
func Pool(tallies []Tally, seconds Seconds) (pooled []Tally) {
	pool := Totals{Seconds: seconds, Apart: new(Groups)}
	for _, t := range tallies {
		if t.Room.IsTotal() && !t.Late {
			pool.AddTotal(t)
		} else {
			pooled = append(pooled, t)
		}
	}
	return append(pooled, pool.Tallies()...)
}

// TakeFromPool moves a group's total, which has been added as part of a pool, to a total of its own.
func (ts *Totals) TakeFromPool(total Tally) {
	total = total.Within(ts.Seconds)
	if len(total.Counts) == 0 {
		return
	}
	ts.AddTotal(total)
	pool := ts.sumsFrom(poolID, total.First)
	for i, counts := range total.Counts {
		pool[i].subtract(counts)
	}
}
