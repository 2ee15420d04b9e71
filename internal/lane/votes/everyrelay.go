package votes

import (
	"math"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/prefetch"
	"example.com/freezeframe/internal/lib/varint"
)

// EveryRelay is what was counted in some seconds, by relay.
type EveryRelay struct {
	Seconds relayvote.Seconds
	// Lane, if set, is the only one that is wanted.
	Lane    uint64
	Counted map[string][]Counted
	// The rest is in the blocks of LanesOfEveryRelay up to the log index Sealed.
	Sealed uint64
}

// ReadEveryRelay copies what the book holds in memory of some seconds: of one lane, or with 0 of all.
func (b *Book) ReadEveryRelay(seconds relayvote.Seconds, lane uint64) *EveryRelay {
	all := &EveryRelay{Seconds: seconds, Lane: lane, Counted: map[string][]Counted{}}
	all.Sealed = b.eachPage(seconds, all.add)
	return all
}

// pagesAhead of the one that is read, a page is asked for. They are thousands, and seldom in the processor's cache.
const pagesAhead = 4

func (d datedPage) overlaps(seconds relayvote.Seconds) bool {
	return d.first < seconds.Next && d.first+pageSeconds > seconds.First
}

// eachPage visits the pages in memory that overlap some seconds, and returns the log index up to which blocks hold the rest.
// visit must not keep the counts.
func (b *Book) eachPage(seconds relayvote.Seconds, visit func(relay string, c Counted)) (sealed uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, pages := range [...][]datedPage{b.sealing, b.opened} {
		for i, dated := range pages {
			if next := pages[min(i+pagesAhead, len(pages)-1)]; next.overlaps(seconds) {
				prefetch.Of(next.page).Fetch()
			}
			if p := dated.page; dated.overlaps(seconds) && !relayvote.IsVoteless(p.relay.name) {
				visit(p.relay.name, Counted{p.lane, p.tally(), p.behind})
			}
		}
	}
	return b.sealed
}

func (all *EveryRelay) add(relay string, c Counted) {
	if all.Lane != 0 && c.Lane != all.Lane {
		return
	}
	c.Tally = c.Within(all.Seconds)
	if len(c.Counts) > 0 {
		c.Counts = append([]relayvote.Counts(nil), c.Counts...)
		all.Counted[relay] = append(all.Counted[relay], c)
	}
}

// LanesOfEveryRelay returns the made-up lanes whose blocks can hold any votes of some seconds.
func LanesOfEveryRelay(seconds relayvote.Seconds) (lanes []uint64) {
	for period := seconds.First / periodSeconds; period*periodSeconds < seconds.Next; period++ {
		for group := range uint64(relayGroups) {
			lanes = append(lanes, firstLane+uint64(period)*relayGroups+group)
		}
	}
	return lanes
}

// ReadBlock adds what a block holds.
func (all *EveryRelay) ReadBlock(block []byte) error { return eachTally(block, anyRelay, all.add) }

// anyRelay takes all but the made-up ones.
func anyRelay(name []byte) bool { return !relayvote.IsVoteless(string(name)) }

// eachTally visits a block's tallies on the relays that are wanted. visit must not keep the counts.
func eachTally(block []byte, wanted func(relay []byte) bool, visit func(relay string, c Counted)) error {
	var counts []relayvote.Counts
	in := varint.NewReader(block)
	if in.Uint() != blockVersion {
		return errBlock
	}
	for in.More() {
		name, body := in.Bytes(), varint.NewReader(in.Bytes())
		if !wanted(name) {
			continue
		}
		for relay := string(name); body.More(); {
			c := Counted{Lane: body.Uint(), Tally: relayvote.ReadTally(body, counts)}
			counts = c.Counts
			if c.Erased {
				c.Behind, c.Erased = body.UpTo(math.MaxInt64), false
			}
			visit(relay, c)
		}
		if body.Err() != nil {
			return errBlock
		}
	}
	if in.Err() != nil {
		return errBlock
	}
	return nil
}
