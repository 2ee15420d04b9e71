package summary

import (
	"cmp"
	"iter"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
)

// amounts is one second of a tally, in the order of these indexes.
type amounts [4]int64

const (
	watchedMs = iota
	hitMs
	quietMs
	lostMs
)

// pageSeconds keeps a tally sparse, so that a wild timestamp costs one page.
const (
	pageShift   = 3
	pageSeconds = 1 << pageShift
)

// tally is the amounts of each second: time watched for a shape, or trouble for a line.
type tally struct {
	// newest leads to all its pages. Latest has the amounts of the one that was last written, and latestAt its number.
	newest   *page
	latest   [][pageSeconds]int64
	latestAt int64
	// disordered says that its pages may not go back in time. Two may then have the same number.
	disordered bool
	// id is as in an indexedTally, and previous is the tally before it on the same relay.
	id       int32
	relay    uint32
	previous *tally
}

// firstAmount is the first that its pages have. A shape's has only the time watched, and a line's all the others.
func (t *tally) firstAmount() int {
	if t.id < 0 {
		return hitMs
	}
	return watchedMs
}

// page is some seconds of a tally.
type page struct {
	number int64
	older  *page
	// told is how much of the amounts is in instalments, and listed says that the next will have the rest.
	amounts, told [][pageSeconds]int64
	listed        bool
}

// newPage makes a page and its amounts neighbours in memory.
func (t *tally) newPage() *page {
	if t.firstAmount() == watchedMs {
		p := new(struct {
			page
			values [hitMs][pageSeconds]int64
		})
		p.amounts = p.values[:]
		return &p.page
	}
	p := new(struct {
		page
		values [len(amounts{}) - hitMs][pageSeconds]int64
	})
	p.amounts = p.values[:]
	return &p.page
}

func (t *tally) second(p *page, second int) (a amounts) {
	for i := range p.amounts {
		a[t.firstAmount()+i] = p.amounts[i][second]
	}
	return a
}

func (b *builder) newTally(relay uint32, id int32) *tally {
	b.newestOn = append(b.newestOn, make([]*tally, max(0, int(relay)+1-len(b.newestOn)))...)
	b.newestOn[relay] = &tally{id: id, relay: relay, previous: b.newestOn[relay]}
	return b.newestOn[relay]
}

// line is a stream on a relay.
type line struct{ stream, relay uint32 }

// spread adds a report's interval to the seconds that it overlaps, at rates per 1000 ms or, without them, as time watched.
func (b *builder) spread(t *tally, interval clock.Span, rates *amounts) {
	from := max(interval.From, interval.To-Reach)
	for second := secondOf(from); from < interval.To; second++ {
		if page := second >> pageShift; t.latest == nil || t.latestAt != page {
			b.turn(t, page)
		}
		to := min(interval.To, second*1000+1000)
		at := second & (pageSeconds - 1)
		if rates == nil {
			t.latest[0][at] += b.weight * (to - from)
		} else {
			for i, rate := range rates[hitMs:] {
				t.latest[i][at] += b.weight * ((to - from) * rate / 1000)
			}
		}
		from = to
	}
}

// turn makes a page with some number the tally's latest.
func (b *builder) turn(t *tally, number int64) {
	// This bounds the search, and goes further back than reports are late. A miss costs space, not truth.
	const mostSteps = 64
	link := &t.newest
	for steps := 0; *link != nil && (*link).number > number && steps < mostSteps; steps++ {
		link = &(*link).older
	}
	if *link == nil || (*link).number != number {
		fresh := t.newPage()
		fresh.number, fresh.older = number, *link
		t.disordered = t.disordered || *link != nil && (*link).number > number
		*link = fresh
		b.pages++
	}
	t.latest, t.latestAt = (*link).amounts, number
	b.instalments.note(t, *link)
}

func (b *builder) countLoss(t *plannedTrack, relay uint32, interval clock.Span, r trackState) {
	if t.trouble == nil {
		key := line{t.stream, relay}
		t.trouble = b.lines[key]
		if t.trouble == nil {
			t.trouble = b.newTally(relay, ^int32(t.stream))
			b.lines[key] = t.trouble
		}
	}
	rates := amounts{hitMs: 1000, lostMs: min(r.lostMs, interval.Length()) * 1000 / interval.Length()}
	if r.sign == symptom.Quiet {
		rates[hitMs], rates[quietMs] = 0, 1000
	}
	b.spread(t.trouble, interval, &rates)
}

// pages yields at least those that have a second from first up to end.
func (t *tally) pages(first, end int64) iter.Seq[*page] {
	return func(yield func(*page) bool) {
		for p := t.newest; p != nil; p = p.older {
			if first>>pageShift <= p.number && p.number <= end>>pageShift && !yield(p) {
				return
			}
			if p.number <= first>>pageShift && !t.disordered {
				return
			}
		}
	}
}

// column writes the tally. It may leave out the seconds before first and from end on.
func (t *tally) column(w *sparseWriter, d Detail, first, end int64) []byte {
	pages := make([]*page, 0, 32)
	for p := range t.pages(first, end) {
		pages = append(pages, p)
	}
	if t.disordered {
		slices.SortFunc(pages, func(a, b *page) int { return cmp.Compare(b.number, a.number) })
	}
	for _, p := range slices.Backward(pages) {
		for i := 0; i < len(p.amounts) && d == Seconds; i++ {
			w.putPage(p.number, t.firstAmount()+i, &p.amounts[i])
		}
		for i := 0; i < pageSeconds && d != Seconds; i++ {
			a := t.second(p, i)
			a[lostMs] = 0
			w.put(d.position(p.number<<pageShift+int64(i)), &a)
		}
	}
	return w.finish()
}

// putPage is put for one amount of each of a page's seconds.
func (w *sparseWriter) putPage(number int64, amount int, values *[pageSeconds]int64) {
	first := number << pageShift
	w.turn(first)
	sums, ored := w.leaf[amount][first&(leafSize-1):][:pageSeconds], int64(0)
	for i, v := range values {
		sums[i], ored = sums[i]+v, ored|v
	}
	if ored != 0 {
		w.used |= 1 << amount
	}
}

// addTally is add for a tally that is still being made.
func (t *total) addTally(from *tally, s scale) {
	for p := range from.pages(s.first, s.end) {
		for i := range p.amounts {
			if amount := from.firstAmount() + i; t.ignored>>amount&1 == 0 {
				t.addSeconds(amount, p.number<<pageShift, p.amounts[i][:], s)
			}
		}
	}
}
