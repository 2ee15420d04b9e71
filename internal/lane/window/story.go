package window

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// A page is two rulers long, and one begins every ruler's length. So any ruler lies within one.
const rulerTicks, pageLength = 64, 2 * rulerTicks

// page is a time that is cut into ticks of 1<<shift ms from its start. It has pageLength of them at most.
type page struct {
	covers clock.Span
	shift  uint8
}

// pageOf returns the page that holds a ruler. One whose ticks are not whole, or not counted from 1970, is a page by itself.
func pageOf(r Ruler) (_ page, fits bool) {
	const coarsest = 12
	fits = r.Shift <= coarsest && !r.Span.Empty() && r.Span.Length() <= rulerTicks<<r.Shift
	if r.round(r.Span.From) != r.Span.From || r.round(r.Span.To) != r.Span.To {
		return page{r.Span, r.Shift}, fits
	}
	from := r.Span.From &^ (rulerTicks<<r.Shift - 1)
	return page{clock.Span{From: from, To: from + pageLength<<r.Shift}, r.Shift}, fits
}

func (p page) reads() clock.Span { return endsTelling(p.covers) }

func (p *page) tick(ms int64) int { return int((ms - p.covers.From) >> (p.shift % 64)) }

// firstTickOf is for an interval that overlaps the page.
func (p *page) firstTickOf(one *summary.Interval) int { return p.tick(max(one.From, p.covers.From)) }

// ticksBefore counts the ticks that begin before a time.
func (p *page) ticksBefore(ms int64) int { return p.tick(ms-1) + 1 }

// bounds returns the first tick of a time that overlaps the page, and the one after its last.
func (p *page) bounds(from, to int64) (first, end int) {
	return int(uint(p.tick(max(from, p.covers.From))) % pageLength), int(uint(p.tick(min(to, p.covers.To)-1))%pageLength) + 1
}

// ticks returns the ticks of such a time.
func (p *page) ticks(from, to int64) pageTicks {
	first, end := p.bounds(from, to)
	return ticksFrom[first].without(ticksFrom[end])
}

func (p *page) ticksOf(one *summary.Interval) pageTicks {
	return p.ticks(one.From, one.From+int64(one.Length))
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

// edges returns the ticks that differ from the one before.
func (t *pageTicks) edges() pageTicks {
	return pageTicks{t[0] ^ t[0]<<1, t[1] ^ (t[1]<<1 | t[0]>>(rulerTicks-1))}
}

func (t *pageTicks) join(other *pageTicks) { t.add(other[0], other[1]) }

func (t *pageTicks) add(first, second Ticks) { t[0], t[1] = t[0]|first, t[1]|second }

func (t pageTicks) without(other pageTicks) pageTicks {
	return pageTicks{t[0] &^ other[0], t[1] &^ other[1]}
}

func (t pageTicks) within(other pageTicks) pageTicks {
	return pageTicks{t[0] & other[0], t[1] & other[1]}
}

// first is pageLength if it is empty.
func (t *pageTicks) first() int {
	if t[0] != 0 {
		return t[0].First()
	}
	return rulerTicks + t[1].First()
}

func (t *pageTicks) empty() bool { return t[0]|t[1] == 0 }

// story is what happened to one session during a page. It is all that a judge needs.
type story struct {
	// A session that had only one view has that, and the time for which it reported. Any other has stints.
	view
	reported pageTicks
	stints   []stint
	trails   []trail // in order of track
}

// addPart adds what another story has on some ticks. It must then be tidied.
func (s *story) addPart(other *story, ticks pageTicks) {
	if other.subscription != 0 {
		s.stints = append(s.stints, stint{other.view, other.reported.within(ticks)})
	}
	for _, one := range other.stints {
		s.stints = append(s.stints, stint{one.view, one.ticks.within(ticks)})
	}
	for i := range other.trails {
		one := other.trails[i]
		one.touched, one.grades = one.touched.within(ticks), grades{one.heavy.within(ticks), one.sharp.within(ticks), one.starved.within(ticks)}
		s.trails = append(s.trails, one)
	}
}

// tidy puts a story's lists in order, and joins what they have twice.
func (s *story) tidy() {
	s.stints = sortAndJoin(s.stints, compareStints, func(into, from *stint) { into.ticks.join(&from.ticks) })
	s.trails = sortAndJoin(s.trails, func(a, b trail) int { return a.compare(&b) }, (*trail).join)
}

func sortAndJoin[T any](list []T, compare func(a, b T) int, join func(into, from *T)) []T {
	slices.SortFunc(list, compare)
	joined := list[:0]
	for i := range list {
		if last := len(joined) - 1; last >= 0 && compare(joined[last], list[i]) == 0 {
			join(&joined[last], &list[i])
		} else {
			joined = append(joined, list[i])
		}
	}
	return joined
}

func compareStints(a, b stint) int {
	return cmp.Or(cmp.Compare(a.relay, b.relay), cmp.Compare(a.subscription, b.subscription))
}

func (t *trail) compare(other *trail) int {
	if t.track != other.track {
		return cmp.Compare(t.track, other.track)
	}
	return cmp.Or(cmp.Compare(bit(t.quiet), bit(other.quiet)), cmp.Compare(t.joins, other.joins))
}

// stint is when a session had one of several views.
type stint struct {
	view
	ticks pageTicks
}

// trail is when a track had signs of one sort: of silence if quiet is set, and else of loss. See traces for the rest.
type trail struct {
	touched pageTicks
	grades
	track track
	quiet bool
	// joins, if set, says that it is the loss on all the sender's tracks of these kinds. Its track is the first of them.
	joins kinds
}

func (t *trail) join(other *trail) {
	t.touched.join(&other.touched)
	t.grades.join(&other.grades)
}

// beyond returns the ticks on which the trail has more than another.
func (t *trail) beyond(other *trail) (more pageTicks) {
	for half := range more {
		more[half] = t.touched[half]&^other.touched[half] | t.heavy[half]&^other.heavy[half] | t.sharp[half]&^other.sharp[half] | t.starved[half]&^other.starved[half]
	}
	return more
}

// grades is the parts of a trail that were more than touched.
type grades struct{ heavy, sharp, starved pageTicks }

func (g *grades) join(other *grades) {
	g.heavy.join(&other.heavy)
	g.sharp.join(&other.sharp)
	g.starved.join(&other.starved)
}

// gradesOf returns all ticks or none for each of a mark's grades. It has no branch, since a lossy link's marks follow no pattern.
func gradesOf(traits summary.Traits) (heavy, sharp, starved Ticks) {
	heavy = -Ticks(bit(traits.Sign() != symptom.Light))
	return heavy, heavy & -Ticks(bit(traits&summary.Vague == 0)), -Ticks(bit(traits&summary.Starved != 0))
}

// add notes a mark.
func (g *grades) add(traits summary.Traits, first, second Ticks) {
	ifHeavy, ifSharp, ifStarved := gradesOf(traits)
	g.heavy.add(first&ifHeavy, second&ifHeavy)
	g.sharp.add(first&ifSharp, second&ifSharp)
	g.starved.add(first&ifStarved, second&ifStarved)
}
