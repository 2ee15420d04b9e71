package owner

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/query"
)

const (
	// pageSeconds divides a stripe of the board, so that a page has one stamp. A ticket reads three or four pages.
	pageSeconds = notice.StripeSeconds / 4
	// openLife is how old a page may be for a provisional verdict, which may read 5 s behind.
	openLife = 4 * time.Second
	// From refreshAfter on, one ticket gathers a page again while the others still read it. Or else they would all do so at once.
	refreshAfter = 3 * time.Second
	// A chronic fault's incident opens a minute or more after its start. While it is provisional, its pools may be chronicLife old.
	chronicLife = 10 * time.Second
)

type pageKey struct {
	relay string
	// about is set for totals that differ by the relay whose control they are.
	about string
	first int64
	// incident keeps apart what the monitor has gathered, so that a ticket which nobody has asked before reads the latest votes.
	incident bool
	// partial keeps a page with a gap from replacing one whose settled seconds are whole.
	partial bool
	pooled  bool
}

// page is the votes on one relay in pageSeconds, from all shards. Only refreshing ever changes.
type page struct {
	first   int64
	tallies []relayvote.Tally
	whole   []relayvote.RoomID
	// apart has the groups that a page of pooled totals has beside its pool.
	apart *relayvote.Groups
	// watermark and expired are as the shards gave them. The board had stamp, and the time was at, before they were asked.
	watermark, expired int64
	stamp              uint64
	at                 time.Time
	refreshing         atomic.Bool
	// gap says why some shard is missing. No second of such a page is settled.
	gap error
}

func pageOf(second int64) int64 { return second - second%pageSeconds }

func (p *page) bytes() int {
	const tallyBytes = unsafe.Sizeof(relayvote.Tally{}) + pageSeconds*unsafe.Sizeof(relayvote.Counts{})
	const entryBytes = 512 // with its key and its place in the cache
	return entryBytes + len(p.tallies)*int(tallyBytes) + len(p.whole)*len(relayvote.RoomID{})
}

func (p *page) addTo(evidence *relayvote.Evidence, seconds relayvote.Seconds) {
	evidence.Tallies = relayvote.AppendWithin(slices.Grow(evidence.Tallies, len(p.tallies)), seconds, p.tallies...)
	evidence.Whole = append(evidence.Whole, p.whole...)
}

// pageUse is one question's use of the pages.
type pageUse struct {
	*Keeper
	board    *notice.Board
	at       time.Time
	incident bool
	// apart is set if the question's totals are pooled. It has the groups that its gatherings keep out of the pool.
	apart *relayvote.Groups
	// exact says that the answer must hold all that was acknowledged before the question.
	exact bool
	// renewsNone says that an open page will do until it is too old, as somebody else sees to its renewal.
	renewsNone bool
}

func (r *pageUse) withoutRenewing() *pageUse {
	other := *r
	other.renewsNone = true
	return &other
}

func (r *pageUse) keyOf(want relayvote.Want, first int64, forOneRelay bool) pageKey {
	key := pageKey{relay: want.Relay, first: first, incident: r.incident, pooled: r.apart != nil && want.Relay == relayvote.AllRelays}
	if forOneRelay {
		key.about = "about " + want.About
	}
	return key
}

func (r *pageUse) partialKey(want relayvote.Want, first int64) pageKey {
	key := r.keyOf(want, first, false)
	key.partial = true
	return key
}

// kept returns the page from a second on, if it is kept and good enough for a want.
func (r *pageUse) kept(want relayvote.Want, first int64) *page {
	keys := []pageKey{r.keyOf(want, first, false), r.keyOf(want, first, true), r.partialKey(want, first)}
	if r.incident { // It reads the tickets' pages too, and first, as a storm keeps those fresh.
		ofTickets := keys[0]
		ofTickets.incident = false
		if p, found := r.pages.Get(ofTickets); found && serves(ofTickets, p.apart, want) && r.withoutRenewing().accepts(p, lastIn(want, first)) {
			return p
		}
	}
	for _, key := range keys {
		if p, found := r.pages.Get(key); found && serves(key, p.apart, want) && r.accepts(p, lastIn(want, first)) {
			return p
		}
	}
	return nil
}

// lastIn returns the last second that is wanted of the page from a second on.
func lastIn(want relayvote.Want, first int64) int64 {
	return min(want.Seconds.Next, first+pageSeconds) - 1
}

// serves reports whether a page that keeps some groups apart has the total of the relay that a want is about.
func serves(key pageKey, apart *relayvote.Groups, want relayvote.Want) bool {
	return !key.pooled || apart.Has(relayvote.TotalID(want.About))
}

// isExact reports whether a page has all that has been acknowledged, up to a second.
func (r *pageUse) isExact(p *page, last int64) bool {
	return p.stamp == r.board.Stamp(p.first) && relayvote.Settled(last, p.watermark)
}

// accepts reports whether a page will do up to a second.
func (r *pageUse) accepts(p *page, last int64) bool {
	switch age := r.at.Sub(p.at); {
	case r.isExact(p, last):
		return true
	case r.incident && !r.exact && p.apart != nil && p.gap == nil && age < chronicLife:
		return true
	case r.exact || age > openLife:
		return false
	default:
		return age < refreshAfter || r.renewsNone || p.refreshing.Swap(true)
	}
}

// takeKept adds the pages at either end of a want that need not be gathered. It returns the want of the whole pages between them.
func (r *pageUse) takeKept(votes *query.Votes, evidence *relayvote.Evidence, want relayvote.Want) (rest relayvote.Want) {
	take := func(first int64) bool {
		p := r.kept(want, first)
		if p != nil {
			p.addTo(evidence, want.Seconds)
			votes.Expired, votes.Gap = max(votes.Expired, p.expired), cmp.Or(votes.Gap, p.gap)
			if !r.isExact(p, lastIn(want, first)) {
				votes.Age = max(votes.Age, r.at.Sub(p.at).Milliseconds())
			}
		}
		return p != nil
	}
	rest = want
	rest.Seconds = relayvote.Seconds{First: pageOf(want.Seconds.First), Next: pageOf(want.Seconds.Next + pageSeconds - 1)}
	for rest.Seconds.Len() > 0 && take(rest.Seconds.First) {
		rest.Seconds.First += pageSeconds
	}
	for rest.Seconds.Len() > pageSeconds && take(rest.Seconds.Next-pageSeconds) {
		rest.Seconds.Next -= pageSeconds
	}
	return rest
}

// split cuts what has been gathered into pages. It adds up each room's tallies, and so the totals of all shards.
func (r *pageUse) split(seconds relayvote.Seconds, evidence *relayvote.Evidence, of *Gathered) (pages []*page) {
	for first := seconds.First; first < seconds.Next; first += pageSeconds {
		p := &page{first: first, watermark: evidence.Watermark, expired: of.Expired, stamp: r.board.Stamp(first)}
		if !of.OnlySettled {
			p.at = r.at
		}
		pages = append(pages, p)
	}
	type sumKey struct {
		first        int64
		room         relayvote.RoomID
		late, erased bool
	}
	sums := map[sumKey][]relayvote.Counts{}
	for _, t := range evidence.Tallies {
		for first := pageOf(t.First); first < t.Seconds().Next; first += pageSeconds {
			key, part := sumKey{first, t.Room, t.Late, t.Erased}, t.Within(relayvote.Seconds{First: first, Next: first + pageSeconds})
			if len(part.Counts) == 0 {
				continue
			}
			sum := sums[key]
			if sum == nil {
				p := pages[(first-seconds.First)/pageSeconds]
				sum = make([]relayvote.Counts, pageSeconds)
				sums[key], p.tallies = sum, append(p.tallies, relayvote.Tally{Room: t.Room, First: first, Counts: sum, Late: t.Late, Erased: t.Erased})
				if t.Erased && slices.Contains(evidence.Whole, t.Room) {
					p.whole = append(p.whole, t.Room)
				}
			}
			relayvote.AddCounts(sum[part.First-first:], part.Counts)
		}
	}
	return pages
}
