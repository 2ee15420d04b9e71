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

// pagesAhead of the one that is read, a page's relay is asked for, and twice as far ahead the page. They are thousands, and seldom in the processor's cache.
const pagesAhead = 4

func (d datedPage) overlaps(seconds relayvote.Seconds) bool {
	return d.first < seconds.Next && d.first+pageSeconds > seconds.First
}

// fetch asks for the page's key, and its counts of some seconds.
func (d datedPage) fetch(seconds relayvote.Seconds) {
	first, last := &d.page.counts[max(seconds.First-d.first, 0)], &d.page.counts[min(seconds.Next-d.first, pageSeconds)-1]
	prefetch.Of(&d.page.pageKey).Fetch()
	prefetch.Span{From: prefetch.Of(first).From, To: prefetch.Of(last).To}.Fetch()
}

// eachPage visits the pages in memory that overlap some seconds, and returns the log index up to which blocks hold the rest.
// visit must not keep the counts.
func (b *Book) eachPage(seconds relayvote.Seconds, visit func(*relayID, *Counted)) (sealed uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if seconds.Len() == 0 {
		return b.sealed
	}
	var c Counted
	for _, pages := range [...][]datedPage{b.sealing, b.opened} {
		for i, dated := range pages {
			if far := pages[min(i+2*pagesAhead, len(pages)-1)]; far.overlaps(seconds) {
				far.fetch(seconds)
			}
			if near := pages[min(i+pagesAhead, len(pages)-1)]; near.overlaps(seconds) {
				prefetch.Of(&near.page.relay.relayID).Fetch()
			}
			if p := dated.page; dated.overlaps(seconds) && !p.relay.voteless {
				c = Counted{p.lane, p.tally(), p.behind}
				visit(&p.relay.relayID, &c)
			}
		}
	}
	return b.sealed
}

func (all *EveryRelay) add(relay *relayID, c *Counted) {
	if all.Lane != 0 && c.Lane != all.Lane {
		return
	}
	c.Tally = c.Within(all.Seconds)
	if len(c.Counts) > 0 {
		c.Counts = append([]relayvote.Counts(nil), c.Counts...)
		all.Counted[relay.name] = append(all.Counted[relay.name], *c)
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

// eachTally visits a block's tallies on the relays that are wanted. visit may change a tally, and must not keep its counts.
func eachTally(block []byte, wanted func(relay []byte) bool, visit func(*relayID, *Counted)) error {
	version, at := varint.At(block, 0)
	if version != blockVersion {
		return errBlock
	}
	var c Counted
	var counts []relayvote.Counts
	for at < len(block) {
		var name, tallies []byte
		name, at = varint.BytesAt(block, at)
		tallies, at = varint.BytesAt(block, at)
		if at > len(block) {
			return errBlock
		}
		if !wanted(name) {
			continue
		}
		relay, body := new(identify(string(name))), varint.NewReader(tallies)
		for body.More() {
			c = Counted{Lane: body.Uint(), Tally: relayvote.ReadTally(body, counts)}
			counts = c.Counts
			if c.Erased {
				c.Behind, c.Erased = body.UpTo(math.MaxInt64), false
			}
			visit(relay, &c)
		}
		if body.Err() != nil {
			return errBlock
		}
	}
	return nil
}
