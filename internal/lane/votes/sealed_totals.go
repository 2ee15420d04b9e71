package votes

import (
	"math"
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/flatmap"
	"example.com/freezeframe/internal/lib/varint"
)

// SealedTotals is what some blocks hold of a page of seconds, added up once for all the controls that read it. It never changes.
//
// A room's share of a total is not a sum of its reports. So each lane's counts are kept too, and a reader who has more of
// a lane works out how that changes its share.
type SealedTotals struct {
	// totals has every row, as if each lane were a whole room, and pool is their sum.
	totals []sealedTotal
	pool   []relayvote.Tally
	// rows are in the order of laneOnRelay.
	rows   []sealedRow
	relays []relayID
	coded  []byte
	// behind has the votes that are late for some control. They are in no row.
	behind []relayCounted
}

// sealedRow is a lane's votes on one of the relays, whose tally begins at an offset in coded.
type sealedRow struct {
	laneOnRelay
	number, offset uint32
}

type sealedTotal struct {
	id     relayvote.RoomID
	offset uint32
}

type relayCounted struct {
	relay *relayID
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
	add := func(relay *relayID, c *Counted) {
		if !c.Late && c.Behind == 0 {
			inTime.add(relay, c)
		} else if c.Tally = c.Within(page); len(c.Counts) > 0 {
			c.Counts = slices.Clone(c.Counts)
			sealed.behind = append(sealed.behind, relayCounted{relay, *c})
		}
	}
	if err := eachBlock(func(block []byte) error { return eachTally(block, anyRelay, add) }); err != nil {
		return nil, err
	}
	totals, numbers := relayvote.Totals{Seconds: page}, map[flatmap.Hash]uint32{}
	for key, tally := range inTime.All() {
		number, known := numbers[key.on.hash]
		if !known {
			number = uint32(len(sealed.relays))
			numbers[key.on.hash], sealed.relays = number, append(sealed.relays, *key.on)
		}
		sealed.rows = append(sealed.rows, sealedRow{laneOnRelay{key.Lane, key.on.hash}, number, sealed.code(tally.Within(page))})
		totals.AddRoom(key.on.total, tally)
	}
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
	const relayBytes = 96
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

// takeRows moves some lanes' rows from the totals to the sums. The lanes must be in order.
func (s *LaneSums) takeRows(sealed *SealedTotals, lanes []uint64, totals *relayvote.Totals) {
	var c Counted
	rows := sealed.rows
	for _, lane := range lanes {
		for rows = rowsFrom(rows, laneOnRelay{lane: lane}); len(rows) > 0 && rows[0].lane == lane; rows = rows[1:] {
			relay := &sealed.relays[rows[0].number]
			c.Lane, c.Tally = lane, sealed.tallyAt(rows[0].offset, c.Counts)
			totals.RemoveRoom(relay.total, c.Tally)
			s.add(relay, &c)
		}
	}
}

// rowsFrom returns the rows that do not come before a key.
func rowsFrom(rows []sealedRow, key laneOnRelay) []sealedRow {
	for len(rows) > 0 && rows[0].compare(key) < 0 {
		rows = rows[1:]
	}
	return rows
}

// Pieces is for the lanes that cannot go into totals, as they are not all of a room that is still there.
type Pieces struct {
	// Sealed lists those that have rows in a sealed page. Is tells of any other lane.
	Sealed []uint64
	Is     func(lane uint64) (bool, error)
	// Take gets their sums, and those of the lanes that have late votes. It must not keep the counts.
	Take func(SumKey, relayvote.Tally) error
}

// AddTo adds the sums to some totals, together with the sealed votes of their page, if they lie in one.
func (s *LaneSums) AddTo(totals *relayvote.Totals, sealed *SealedTotals, pieces Pieces) error {
	for i := range sealed.behind {
		s.add(sealed.behind[i].relay, &sealed.behind[i].Counted)
	}
	sealed.addTo(totals)
	apart := append(s.lateLanes(), pieces.Sealed...)
	slices.Sort(apart)
	s.takeRows(sealed, apart, totals)

	lane := uint64(math.MaxUint64)
	var isPiece bool
	var before relayvote.Tally
	rows := sealed.rows
	for key, sum := range s.All() {
		var err error
		if key.Lane != lane {
			lane, rows = key.Lane, rowsFrom(rows, laneOnRelay{lane: key.Lane})
			_, isPiece = slices.BinarySearch(apart, lane)
			if hasRows := len(rows) > 0 && rows[0].lane == lane; !isPiece && !hasRows {
				isPiece, err = pieces.Is(lane)
			}
		}
		on := laneOnRelay{lane, key.on.hash}
		switch rows = rowsFrom(rows, on); {
		case err != nil:
		case isPiece:
			err = pieces.Take(key, sum)
		case len(rows) > 0 && rows[0].laneOnRelay == on:
			before = sealed.tallyAt(rows[0].offset, before.Counts)
			totals.AddToRoom(key.on.total, before, sum)
		default:
			totals.AddRoom(key.on.total, sum)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
