package window

import (
	"math"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// mostMembers is the largest lane that gets rasters, so that their numbers fit in 16 bits.
const mostMembers = 1 << 14

// page is pageTicks ticks of 1<<shift ms.
type page struct {
	from  int64
	shift uint8
}

// pageOf returns the page that holds a ruler, if its ticks are whole and counted from 1970.
func pageOf(r Ruler) (_ page, aligned bool) {
	const coarsest = 12
	aligned = r.Shift <= coarsest && !r.Span.Empty() && r.Span.Length() <= rulerTicks<<r.Shift && r.round(r.Span.From) == r.Span.From && r.round(r.Span.To) == r.Span.To
	return page{r.Span.From &^ (rulerTicks<<r.Shift - 1), r.Shift}, aligned
}

func (p page) span() clock.Span { return clock.Span{From: p.from, To: p.from + pageTicks<<p.shift} }

func (p page) reads() clock.Span { return endsTelling(p.span()) }

func (p page) half(half int) Ruler {
	from := p.from + int64(half)*rulerTicks<<p.shift
	return Ruler{clock.Span{From: from, To: from + rulerTicks<<p.shift}, p.shift}
}

func (p page) tick(ms int64) int { return int((ms - p.from) >> p.shift) }

// raster is what a lane's kept sets say of every session during a page. It does not depend on any probe.
//
// Sets only grow, and a story is the union of what they say. So an open set's news is added to the story that a session has.
// That waits for a probe whose ruler it touches: most news is of the present, and most probes are not.
type raster struct {
	page
	*legend
	stories
	sets    []source
	members []member // by slot
	// sum has the hash of every slot in members, as spared.
	sum verdict.WitnessSum
	// alone lists the intervals that stand alone, some of them twice. Stories have them, though a probe may not read them all.
	alone []summary.Interval

	// stale has, by slot, how many of the page's last ticks a story may lack, and stalest is the most.
	stale   []uint8
	stalest uint8
	// edits lists the changes of members since the raster was made, by which the partials are brought up to date.
	edits    []edit
	partials partials
	// leastCrowd is how many stories must have signs on one sender for a grouping to pay.
	groupings  groupings
	leastCrowd int
}

// source is one of a raster's sets, and how many of its changes have been seen.
type source struct {
	mapping
	serial  uint64
	changes int
}

type edit struct {
	slot    uint32
	was, is member
}

// newRaster returns nil if the sets name too much. They must be kept, and lack nothing of the page.
func newRaster(p page, r *roster.Roster, sets []*summary.Set, leastCrowd int) *raster {
	x := &raster{page: p, leastCrowd: leastCrowd, legend: newLegend(sets), stories: newStories(), sets: make([]source, len(sets))}
	open := false
	for i, s := range sets {
		if !x.extend(&x.sets[i].mapping, s) {
			return nil
		}
		x.sets[i].serial, x.sets[i].changes, open = s.Serial(), len(s.Changes()), open || s.Open()
	}
	x.admit(r)
	halves := x.loaders(sets, func(*summary.Set) bool { return true })
	defer release(halves)
	for first, size := 0, len(halves[0].rows); first < len(x.members); first += size {
		batch := x.members[first:min(len(x.members), first+size)]
		for _, in := range halves {
			in.load(uint32(first), uint32(first+len(batch)))
		}
		for i := range batch {
			batch[i] = x.tell(x.legend, halves, uint32(i))
		}
	}
	if !open {
		x.finish()
	}
	if len(x.views) > absence {
		return nil
	}
	return x
}

// extend reports whether the legend still has so few tracks that no session can be over MaxWitnessTracks.
func (x *raster) extend(m *mapping, s *summary.Set) bool {
	if len(s.Streams) > MaxWitnessTracks {
		return false
	}
	x.legend.extend(m, s, nil)
	return len(x.tracks) <= MaxWitnessTracks
}

// admit makes members of the sessions that have joined since.
func (x *raster) admit(r *roster.Roster) {
	if len(x.members) == r.Len() {
		return
	}
	for _, hash := range r.Hashes()[len(x.members):] {
		x.sum.Add(hash, false)
	}
	x.members = lengthened(x.members, r.Len())
}

// loaders returns one for each half of the page, of those of the raster's sets that pass a test.
func (x *raster) loaders(sets []*summary.Set, reads func(*summary.Set) bool) *[2]*loader {
	noteAlone := func(s *summary.Interval) bool {
		x.alone = append(x.alone, *s)
		return true
	}
	var halves [2]*loader
	for half := range halves {
		halves[half] = newLoader(x.legend, x.half(half), noteAlone)
		for i, s := range sets {
			if reads(s) {
				halves[half].add(s, &x.sets[i].mapping)
			}
		}
	}
	return &halves
}

func release(halves *[2]*loader) {
	for _, in := range halves {
		in.release()
	}
}

// catchUp adds all that the sets have come to say of the time before until. If it fails, the raster is of no more use:
// the sets are not those that it was made of, or name too much, or it is full of stories that nobody has any more.
func (x *raster) catchUp(r *roster.Roster, sets []*summary.Set, until int64) (ok bool) {
	const editsAMember = 2
	if len(x.edits) > editsAMember*r.Len() || x.len()+r.Len() > math.MaxUint16 ||
		!slices.EqualFunc(x.sets, sets, func(known source, s *summary.Set) bool { return known.serial == s.Serial() }) {
		return false
	}
	x.admit(r)
	for i, s := range sets {
		if !s.Open() {
			continue
		}
		if !x.extend(&x.sets[i].mapping, s) {
			return false
		}
		changes := s.Changes()
		x.noteStale(changes[x.sets[i].changes:])
		x.sets[i].changes = len(changes)
	}
	if harmless := uint8(pageTicks - x.tick(until)); x.stalest > harmless {
		x.retell(sets, harmless)
	}
	return len(x.views) <= absence
}

func (x *raster) noteStale(changes []summary.Change) {
	end := x.span().To
	for _, c := range changes {
		if c.From >= end || int(c.Slot) >= len(x.members) {
			continue
		}
		if int(c.Slot) >= len(x.stale) {
			x.stale = lengthened(x.stale, len(x.members))
		}
		ticks := uint8(pageTicks - x.tick(max(c.From, x.from)))
		x.stale[c.Slot], x.stalest = max(x.stale[c.Slot], ticks), max(x.stalest, ticks)
	}
}

// retell tells again the stories that lack more than so many ticks.
func (x *raster) retell(sets []*summary.Set, harmless uint8) {
	halves := x.loaders(sets, func(s *summary.Set) bool { return len(s.Changes()) > 0 })
	defer release(halves)
	x.stalest = 0
	for slot, ticks := range x.stale {
		if ticks <= harmless {
			x.stalest = max(x.stalest, ticks)
			continue
		}
		was := x.members[slot]
		for half, in := range halves {
			in.begin(uint32(slot), 1)
			x.put(in.batch, was, half*rulerTicks, ^Ticks(0))
			in.loadInto(uint32(slot) + 1)
		}
		is := x.tell(x.legend, halves, 0)
		for _, in := range halves {
			x.erase(in.batch, was)
		}
		if x.members[slot], x.stale[slot] = is, 0; is != was {
			x.edits = append(x.edits, edit{uint32(slot), was, is})
		}
	}
}

// unreadAlone returns the slots, some of them twice, whose stories have an interval on a probe's ruler that it must not read.
func (x *raster) unreadAlone(p *Probe) (slots []uint32) {
	for i, reads := 0, p.reads(); i < len(x.alone); i++ {
		if one := &x.alone[i]; !one.ReadBy(reads) && one.Span().Overlaps(p.Ruler.Span) {
			slots = append(slots, one.Slot)
		}
	}
	return slots
}

func (x *raster) bytes() int {
	const alone, edit, shape = 24, 12, 12
	n := x.legend.bytes() + x.stories.bytes() + x.partials.bytes() + x.groupings.bytes() + 4*cap(x.members) + cap(x.stale) + alone*cap(x.alone) + edit*cap(x.edits)
	for i := range x.sets {
		n += shape * (len(x.sets[i].views) + len(x.sets[i].tracks))
	}
	return n
}
