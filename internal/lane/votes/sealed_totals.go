package votes

import (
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
	seconds relayvote.Seconds
	// totals has every row, as if each lane were a whole room.
	totals []relayvote.Tally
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
	sealed, inTime := &SealedTotals{seconds: page}, newSums(page, 0)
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
		sealed.rows = append(sealed.rows, sealedRow{lane: key.Lane, relay: number, offset: uint32(len(sealed.coded))})
		sealed.coded = tally.Append(sealed.coded)
		totals.AddRoom(relayvote.TotalID(key.Relay), tally)
	}
	sealed.totals = totals.Tallies()
	return sealed, nil
}

// Bytes is about the memory that it takes.
func (t *SealedTotals) Bytes() int {
	const tallyBytes = int(unsafe.Sizeof(relayCounted{}) + pageSeconds*unsafe.Sizeof(relayvote.Counts{}))
	const relayBytes = 64
	return (len(t.totals)+len(t.behind))*tallyBytes + cap(t.rows)*int(unsafe.Sizeof(sealedRow{})) + len(t.relays)*relayBytes + cap(t.coded)
}

// AddSealed adds a page of what is not in memory. Nearly all of that goes straight into totals.
// A lane goes into the sums instead if they have more of it in that page, or if it is wanted apart.
func (s *LaneSums) AddSealed(sealed *SealedTotals, totals *relayvote.Totals, wantedApart func(lane uint64) (bool, error)) error {
	for _, c := range sealed.behind {
		s.add(c.relay, c.Counted)
	}
	if len(sealed.rows) == 0 {
		return nil
	}
	hasMore := make(map[uint64]bool, len(s.keys))
	for key, tally := range s.All() {
		if len(tally.Within(sealed.seconds).Counts) > 0 {
			hasMore[key.Lane] = true
		}
	}
	for _, total := range sealed.totals {
		totals.AddTotal(total)
	}
	var tally relayvote.Tally
	for _, row := range sealed.rows {
		if !hasMore[row.lane] {
			apart, err := wantedApart(row.lane)
			if err != nil {
				return err
			} else if !apart {
				continue
			}
		}
		relay := sealed.relays[row.relay]
		tally = relayvote.ReadTally(varint.NewReader(sealed.coded[row.offset:]), tally.Counts)
		totals.RemoveRoom(relayvote.TotalID(relay), tally)
		s.add(relay, Counted{Lane: row.lane, Tally: tally})
	}
	return nil
}
