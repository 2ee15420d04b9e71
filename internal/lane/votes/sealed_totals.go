package votes

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/varint"
)

// SealedTotals is what some blocks hold of a page of seconds, added up once for all the controls that read it. It never changes.
//
// A room's share of a total is not a sum of its reports. So each lane's counts are kept too, and a reader who has more of
// a lane takes that lane's share out of the totals, and works it out again.
type SealedTotals struct {
	// totals has every row, as if each lane were a whole room, and pool is their sum.
	totals []sealedTotal
	pool   []relayvote.Tally
	// rows are in order of lane.
	rows   []sealedRow
	relays []string
	coded  []byte
	// behind has the votes that are late for some control. They are in no row.
	behind []relayCounted
}

// sealedRow is a lane's votes on one of the relays, whose tally begins at an offset in coded.
type sealedRow struct {
	lane          uint64
	relay, offset uint32
}

type sealedTotal struct {
	id     relayvote.RoomID
	offset uint32
}

type relayCounted struct {
	relay string
	Counted
}

// PagesOver returns the whole pages that have some of the seconds.
func PagesOver(seconds relayvote.Seconds) (pages []relayvote.Seconds) {
	if seconds.Len() == 0 {
		return nil
	}
	for first := seconds.First - seconds.First%pageSeconds; first < seconds.Next; first += pageSeconds {
		pages = append(pages, relayvote.Seconds{First: first, Next: first + pageSeconds})
	}
	return pages
}

// AddUpSealed adds up a page's seconds in the blocks that eachBlock reads.
func AddUpSealed(page relayvote.Seconds, eachBlock func(read func(block []byte) error) error) (*SealedTotals, error) {
	sealed, inTime := new(SealedTotals), newSums(page, 0)
	defer inTime.Release()
	add := func(relay string, c Counted) {
		if !c.Late && c.Behind == 0 {
			inTime.add(relay, c)
		} else if c.Tally = c.Within(page); len(c.Counts) > 0 {
			c.Counts = slices.Clone(c.Counts)
			sealed.behind = append(sealed.behind, relayCounted{relay, c})
		}
	}
	if err := eachBlock(func(block []byte) error { return eachTally(block, anyRelay, add) }); err != nil {
		return nil, err
	}
	totals, numbers := relayvote.Totals{Seconds: page}, map[string]uint32{}
	for key, tally := range inTime.All() {
		number, known := numbers[key.Relay]
		if !known {
			number = uint32(len(sealed.relays))
			numbers[key.Relay], sealed.relays = number, append(sealed.relays, key.Relay)
		}
		sealed.rows = append(sealed.rows, sealedRow{lane: key.Lane, relay: number, offset: sealed.code(tally)})
		totals.AddRoom(relayvote.TotalID(key.Relay), tally)
	}
	slices.SortFunc(sealed.rows, func(a, b sealedRow) int { return cmp.Compare(a.lane, b.lane) })
	tallies := totals.Tallies()
	for _, total := range tallies {
		sealed.totals = append(sealed.totals, sealedTotal{total.Room, sealed.code(total)})
	}
	sealed.pool = relayvote.Pool(tallies, page)
	return sealed, nil
}

func (t *SealedTotals) code(tally relayvote.Tally) (offset uint32) {
	offset, t.coded = uint32(len(t.coded)), tally.Append(t.coded)
	return offset
}

func (t *SealedTotals) tallyAt(offset uint32, spare []relayvote.Counts) relayvote.Tally {
	return relayvote.ReadTally(varint.NewReader(t.coded[offset:]), spare)
}

// Bytes is about the memory that it takes.
func (t *SealedTotals) Bytes() int {
	const tallyBytes = int(unsafe.Sizeof(relayCounted{}) + pageSeconds*unsafe.Sizeof(relayvote.Counts{}))
	const relayBytes = 64
	places := cap(t.rows)*int(unsafe.Sizeof(sealedRow{})) + cap(t.totals)*int(unsafe.Sizeof(sealedTotal{}))
	return (len(t.pool)+len(t.behind))*tallyBytes + places + len(t.relays)*relayBytes + cap(t.coded)
}

// Lanes returns, in order, the lanes that have rows.
func (t *SealedTotals) Lanes() []uint64 {
	lanes := make([]uint64, len(t.rows))
	for i, row := range t.rows {
		lanes[i] = row.lane
	}
	return slices.Compact(lanes)
}

// addTo takes the time of the totals that are wanted apart, and not that of the rest.
func (t *SealedTotals) addTo(totals *relayvote.Totals) {
	add := totals.AddTotal
	if totals.Apart != nil {
		add = totals.TakeFromPool
		for _, pool := range t.pool {
			totals.AddTotal(pool)
		}
	}
	var tally relayvote.Tally
	for _, total := range t.totals {
		if totals.Apart == nil || totals.Apart.Has(total.id) {
			tally = t.tallyAt(total.offset, tally.Counts)
			tally.Room = total.id
			add(tally)
		}
	}
}

// AddSealed adds a page of what is not in memory. Nearly all of that goes straight into totals.
// A lane goes into the sums instead if they have more of it, or if it is one of those that are wanted apart.
func (s *LaneSums) AddSealed(sealed *SealedTotals, totals *relayvote.Totals, apart []uint64) {
	for _, c := range sealed.behind {
		s.add(c.relay, c.Counted)
	}
	if len(sealed.rows) == 0 {
		return
	}
	sealed.addTo(totals)
	lanes := slices.Clone(apart)
	for _, key := range s.keys {
		lanes = append(lanes, key.Lane)
	}
	slices.Sort(lanes)
	var tally relayvote.Tally
	rows := sealed.rows
	for _, lane := range lanes {
		for ; len(rows) > 0 && rows[0].lane <= lane; rows = rows[1:] {
			if rows[0].lane < lane {
				continue
			}
			relay := sealed.relays[rows[0].relay]
			tally = sealed.tallyAt(rows[0].offset, tally.Counts)
			totals.RemoveRoom(relayvote.TotalID(relay), tally)
			s.add(relay, Counted{Lane: lane, Tally: tally})
		}
	}
}
