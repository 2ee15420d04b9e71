package summary

import (
	"cmp"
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
	// newest leads to all its pages, and latest is the one that was last written.
	newest, latest *page
	// id is as in an indexedTally, and previous is the tally before it on the same relay.
	id       int32
	relay    uint32
	previous *tally
	// news has what was added since the latest instalment.
	news *tally
}

// page is some seconds of a tally. A tally's pages go back in time, as a rule. Where they do not, two may have the same number.
type page struct {
	number  int64
	older   *page
	amounts [len(amounts{})][pageSeconds]int64
}

func (p *page) second(i int) amounts {
	return amounts{p.amounts[watchedMs][i], p.amounts[hitMs][i], p.amounts[quietMs][i], p.amounts[lostMs][i]}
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
	if interval.Empty() {
		return
	}
	b.spreadOn(t, interval, rates)
	news := b.instalments.newsOf(t)
	if news != nil {
		b.spreadOn(news, interval, rates)
	}
}

func (b *builder) spreadOn(t *tally, interval clock.Span, rates *amounts) {
	from := max(interval.From, interval.To-Reach)
	for second := secondOf(from); from < interval.To; second++ {
		if page := second >> pageShift; t.latest == nil || t.latest.number != page {
			b.turn(t, page)
		}
		to := min(interval.To, second*1000+1000)
		cells, at := &t.latest.amounts, second&(pageSeconds-1)
		if rates == nil {
			cells[watchedMs][at] += to - from
		} else {
			for i, rate := range rates {
				cells[i][at] += (to - from) * rate / 1000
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
		fresh := b.instalments.spare
		if fresh != nil {
			b.instalments.spare = fresh.older
		} else {
			fresh = new(page)
			b.pages++
		}
		*fresh = page{number: number, older: *link}
		*link = fresh
	}
	t.latest = *link
}

func (b *builder) countLoss(t *plannedTrack, relay uint32, interval clock.Span, r reading) {
	if t.trouble == nil {
		key := line{t.stream, relay}
		if t.trouble = b.lines[key]; t.trouble == nil {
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

// column writes the tally. It may leave out the seconds before first and from end on.
func (t *tally) column(w *sparseWriter, d Detail, first, end int64) []byte {
	pages := make([]*page, 0, 32)
	for p := t.newest; p != nil; p = p.older {
		if first>>pageShift <= p.number && p.number <= end>>pageShift {
			pages = append(pages, p)
		}
	}
	slices.SortFunc(pages, func(a, b *page) int { return cmp.Compare(b.number, a.number) })
	for _, p := range slices.Backward(pages) {
		if d == Seconds {
			w.putPage(p)
			continue
		}
		for i := range pageSeconds {
			a := p.second(i)
			a[lostMs] = 0
			w.put(d.position(p.number<<pageShift+int64(i)), &a)
		}
	}
	return w.finish()
}

// putPage is put for each of a page's seconds.
func (w *sparseWriter) putPage(p *page) {
	first := p.number << pageShift
	w.turn(first)
	for amount := range p.amounts {
		sums, ored := w.leaf[amount][first&(leafSize-1):][:pageSeconds], int64(0)
		for i, v := range &p.amounts[amount] {
			sums[i], ored = sums[i]+v, ored|v
		}
		if ored != 0 {
			w.used |= 1 << amount
		}
	}
}

// addTally is add for a tally that is still being made.
func (t *total) addTally(from *tally, s scale) {
	for p := from.newest; p != nil; p = p.older {
		for amount := range p.amounts {
			if t.ignored>>amount&1 == 0 && (amount == watchedMs) == (from.id >= 0) {
				t.addSeconds(amount, p.number<<pageShift, p.amounts[amount][:], s)
			}
		}
	}
}
