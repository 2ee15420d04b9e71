package window

import (
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// A page is two rulers long, and one begins every ruler's length. So any ruler lies within one.
const rulerTicks, pageLength = 64, 2 * rulerTicks

// page is pageLength ticks of 1<<shift ms.
type page struct {
	from  int64
	shift uint8
}

// pageOf returns the page that holds a ruler, if its ticks are whole and counted from 1970.
func pageOf(r Ruler) (_ page, aligned bool) {
	const coarsest = 12
	fits := r.Shift <= coarsest && !r.Span.Empty() && r.Span.Length() <= rulerTicks<<r.Shift
	whole := r.round(r.Span.From) == r.Span.From && r.round(r.Span.To) == r.Span.To
	return page{r.Span.From &^ (rulerTicks<<r.Shift - 1), r.Shift}, fits && whole
}

func (p page) span() clock.Span { return clock.Span{From: p.from, To: p.time(pageLength)} }

func (p page) reads() clock.Span { return endsTelling(p.span()) }

func (p page) tick(ms int64) int { return int((ms - p.from) >> (p.shift % 64)) }

func (p page) time(tick int) int64 { return p.from + int64(tick)<<p.shift }

// ticks returns the ticks of a part of the page that is not empty.
func (p page) ticks(from, to int64) pageTicks {
	first, last := &ticksFrom[p.tick(from)%pageLength], &ticksFrom[p.tick(to-1)%pageLength+1]
	return pageTicks{first[0] &^ last[0], first[1] &^ last[1]}
}

// ticksFrom has, by tick, that one and all later ones.
var ticksFrom = func() (table [pageLength + 1]pageTicks) {
	for tick := range table {
		table[tick] = pageTicks{^Ticks(0) << tick, ^Ticks(0) << max(0, tick-rulerTicks)}
	}
	return table
}()

// pageTicks is a set of a page's ticks, by half.
type pageTicks [2]Ticks

// from returns the ticks on a ruler that begins in the page's first half.
func (t *pageTicks) from(first uint) Ticks {
	return t[0]>>(first%rulerTicks) | t[1]<<1<<(^first%rulerTicks)
}

func (t *pageTicks) add(first, second Ticks) { t[0], t[1] = t[0]|first, t[1]|second }

func (t *pageTicks) empty() bool { return t[0]|t[1] == 0 }

// story is what happened to one session during a page. It is all that a judge needs.
type story struct {
	// A session that had only one view has that, and the time for which it reported. Any other has stints.
	view
	reported pageTicks
	stints   []stint
	trails   []trail // in order of track
}

// stint is when a session had one of several views.
type stint struct {
	view
	ticks pageTicks
}

// trail is when a track had signs of one sort: of silence if quiet is set, and else of loss. See traces for the rest.
// The trail of loss on a sender's first track may stand for all their tracks.
type trail struct {
	touched pageTicks
	grades
	track track
	quiet bool
}

// grades is the parts of a trail that were more than touched.
type grades struct{ heavy, sharp, starved pageTicks }

// add notes a mark. It has no branch, since a lossy link's marks follow no pattern.
func (g *grades) add(traits summary.Traits, first, second Ticks) (heavy bool) {
	heavy = traits.Sign() != symptom.Light
	ifHeavy := -Ticks(bit(heavy))
	ifSharp, ifStarved := ifHeavy&-Ticks(bit(traits&summary.Vague == 0)), -Ticks(bit(traits&summary.Starved != 0))
	g.heavy.add(first&ifHeavy, second&ifHeavy)
	g.sharp.add(first&ifSharp, second&ifSharp)
	g.starved.add(first&ifStarved, second&ifStarved)
	return heavy
}
