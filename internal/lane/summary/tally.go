package summary

import (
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
	pages    map[int64]*[pageSeconds]amounts
	latest   *[pageSeconds]amounts
	latestAt int64
	// id is as in an indexedTally, and previous is the tally before it on the same relay.
	id       int32
	previous *tally
}

func (b *builder) newTally(relay uint32, id int32) *tally {
	b.newestOn = append(b.newestOn, make([]*tally, max(0, int(relay)+1-len(b.newestOn)))...)
	b.newestOn[relay] = &tally{id: id, previous: b.newestOn[relay]}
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
		cell := &t.latest[second&(pageSeconds-1)]
		if rates == nil {
			cell[watchedMs] += to - from
		} else {
			for i, rate := range rates {
				cell[i] += (to - from) * rate / 1000
			}
		}
		from = to
	}
}

func (b *builder) turn(t *tally, page int64) {
	if t.pages == nil {
		t.pages = map[int64]*[pageSeconds]amounts{}
	}
	if t.latest, t.latestAt = t.pages[page], page; t.latest == nil {
		t.latest = new([pageSeconds]amounts)
		t.pages[page] = t.latest
		b.pages++
	}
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
	numbers := make([]int64, 0, 32)
	for number := range t.pages {
		if first>>pageShift <= number && number <= end>>pageShift {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		page := t.pages[number]
		for i := range page {
			a := page[i]
			if d != Seconds {
				a[lostMs] = 0
			}
			w.put(d.position(number<<pageShift+int64(i)), &a)
		}
	}
	return w.finish()
}
