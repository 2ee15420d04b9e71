package window

import (
	"hash/maphash"
	"iter"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

const (
	// mostMembers is the largest lane that gets rasters, and mostRelays the most that it may name, so that their numbers fit in 16 bits.
	mostMembers, mostRelays = 1 << 14, 1 << 13
	// mostEdits is how many edits a count is mended by. More would cost as much as counting again.
	mostEdits = 64
)

// page is pageLength ticks of 1<<shift ms.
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

func (p page) span() clock.Span { return clock.Span{From: p.from, To: p.from + pageLength<<p.shift} }

func (p page) reads() clock.Span { return endsTelling(p.span()) }

func (p page) half(half int) Ruler {
	from := p.from + int64(half)*rulerTicks<<p.shift
	return Ruler{clock.Span{From: from, To: from + rulerTicks<<p.shift}, p.shift}
}

func (p page) tick(ms int64) int { return int((ms - p.from) >> p.shift) }

// senderSet is a set of senders, by a hash of their names, that may hold too many.
type senderSet uint64

func senderSetOf(name string) senderSet { return 1 << (maphash.String(keySeed, name) % 64) }

// raster is what a lane's kept sets say of every session during a page. It does not depend on any probe.
//
// Sets only grow, and a story is the union of what they say. So an open set's news is added to the story that a session has.
// That waits for a probe whose ruler it touches: most news is of the present, and most probes are not.
type raster struct {
	page
	*legend
	stories
	// apart has the senders whose tracks are not joined in stories, and joined says the opposite by number.
	apart  senderSet
	joined []bool
	sets   []source

	// By slot, storyOf has each session's story, and relayOf one more than the relay that the story leaves out.
	storyOf, relayOf []uint16
	// onRelay counts the sessions by that relay, and everOn lists the slots of those who ever had it.
	// A story only grows, so a session that has moved never has an only relay again, and is in one list at most.
	onRelay []uint16
	everOn  [][]uint16
	// alone lists the intervals that stand alone, some of them twice. Stories have them, though a probe may not read them all.
	alone []summary.Interval

	// stale has, by slot, how many of the page's last ticks a story may lack, and stalest is the most.
	stale   []uint8
	stalest uint8
	// edits counts the changes of members, and latest has the last few, each at its number modulo mostEdits.
	edits  int
	latest [mostEdits]edit
	kept   keptPartials
}

// source is one of a raster's sets, and how many of its changes have been seen. Only an open set's mapping is kept.
type source struct {
	*mapping
	serial  uint64
	changes int
}

// member is a session in a raster.
type member struct {
	story uint16
	relay uint32
}

type edit struct {
	slot    uint32
	was, is member
	hash    [2]uint64
}

// newRaster returns nil if the sets name too much. They must be kept, and lack nothing of the page.
func newRaster(p page, apart senderSet, relays *relayNames, r *roster.Roster, sets []*summary.Set) *raster {
	x := &raster{page: p, apart: apart, legend: newLegend(relays), stories: newStories()}
	mappings, fits := x.mappingsOf(sets)
	if !fits {
		return nil
	}
	for i, s := range sets {
		known := source{serial: s.Serial()}
		if s.Open() {
			known.mapping = mappings[i]
			_, known.changes, _ = s.ChangesSince(0)
		}
		x.sets = append(x.sets, known)
	}
	x.admit(r)
	in, hashes := x.reader(sets, mappings), r.Hashes()
	defer in.release()
	// usual is the story with the most members so far, which spares most sessions a search.
	var usual uint16
	for first, size := 0, len(in.halves[0].rows); first < r.Len(); first += size {
		end := min(r.Len(), first+size)
		for _, half := range in.loaders {
			half.load(uint32(first), uint32(end))
		}
		for slot := first; slot < end; slot++ {
			relay := in.tell(uint32(slot - first))
			number := x.numberOf(&in.story, usual)
			x.seat(uint32(slot), member{number, relay}, hashes[slot])
			if x.heads[number].members > x.heads[usual].members {
				usual = number
			}
		}
	}
	if len(x.onRelay) > 2*mostRelays {
		return nil
	}
	return x
}

// mappingsOf returns new mappings of some sets, unless they name too much.
func (x *raster) mappingsOf(sets []*summary.Set) (mappings []*mapping, fits bool) {
	fits = true
	for _, s := range sets {
		mappings = append(mappings, new(mapping))
		fits = fits && x.extend(mappings[len(mappings)-1], s)
	}
	return mappings, fits
}

// extend reports whether the legend still has so few tracks that no session can be over MaxWitnessTracks.
func (x *raster) extend(m *mapping, s *summary.Set) (fits bool) {
	if len(s.Streams) > MaxWitnessTracks || len(s.Relays) > mostRelays {
		return false
	}
	x.legend.extend(m, s, nil)
	for _, name := range x.senders.list[len(x.joined):] {
		x.joined = append(x.joined, x.apart&senderSetOf(name) == 0)
	}
	return len(x.tracks) <= MaxWitnessTracks
}

// admit makes members of the sessions that have joined since.
func (x *raster) admit(r *roster.Roster) {
	if len(x.storyOf) < r.Len() {
		x.storyOf, x.relayOf = lengthened(x.storyOf, r.Len()), lengthened(x.relayOf, r.Len())
	}
}

func (x *raster) member(slot uint32) member {
	return member{x.storyOf[slot], uint32(x.relayOf[slot]) - 1}
}

// membersOn yields the slots of those whose only relay is the given one.
func (x *raster) membersOn(relay uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if int(relay) >= len(x.onRelay) {
			return
		}
		for _, slot := range x.everOn[relay] {
			if x.relayOf[slot] != 0 && !yield(uint32(slot)) {
				return
			}
		}
	}
}

// mayBeOn returns at least the slots of those who were on a moment's relay, some of them twice.
func (x *raster) mayBeOn(m *Moment, passing []*summary.Set) (slots []uint32) {
	for _, s := range passing {
		s.EachOnRelay(m.Relay, clock.Instant(m.At), func(run *summary.Interval) { slots = append(slots, run.Slot) })
	}
	relay, known := x.relays.find(m.Relay)
	if !known {
		return slots
	}
	onIt := func(one stint) bool { return one.relay == relay }
	if slices.ContainsFunc(x.stints, onIt) {
		var s story
		for slot, number := range x.storyOf {
			x.read(number, &s)
			if slices.ContainsFunc(s.stints, onIt) {
				slots = append(slots, uint32(slot))
			}
		}
	}
	return slices.AppendSeq(slots, x.membersOn(relay))
}

// seat gives a story to a session that is in no totals.
func (x *raster) seat(slot uint32, m member, hash [2]uint64) {
	x.total(m, hash, 1)
	if x.relayOf[slot] == 0 && m.relay != noRelay {
		x.everOn[m.relay] = append(x.everOn[m.relay], uint16(slot))
	}
	x.storyOf[slot], x.relayOf[slot] = m.story, uint16(m.relay+1)
}

// total counts a member into the totals, or out of them if n is -1.
func (x *raster) total(m member, hash [2]uint64, n int32) {
	x.enrol(m.story, hash, n)
	if m.relay == noRelay {
		return
	}
	if int(m.relay) >= len(x.onRelay) {
		x.onRelay, x.everOn = lengthened(x.onRelay, int(m.relay)+1), lengthened(x.everOn, int(m.relay)+1)
	}
	x.onRelay[m.relay] += uint16(n)
}

// pageReader tells a raster's stories from some sets.
type pageReader struct {
	teller
	loaders [2]*loader
}

// reader needs a legend that has all its tracks. The reader must be released.
func (x *raster) reader(sets []*summary.Set, mappings []*mapping) *pageReader {
	noteAlone := func(s *summary.Interval) bool {
		x.alone = append(x.alone, *s)
		return true
	}
	in := &pageReader{teller: teller{legend: x.legend, joined: x.joined, everyTrack: slices.Sorted(slices.Values(x.tracks))}}
	for half := range in.loaders {
		in.loaders[half] = newLoader(x.legend, x.half(half), noteAlone)
		in.halves = append(in.halves, in.loaders[half].batch)
		for i, s := range sets {
			in.loaders[half].add(s, mappings[i])
		}
	}
	return in
}

func (in *pageReader) release() {
	for _, half := range in.loaders {
		half.release()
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
	const fixed, member, relay, alone, shape = 2560, 8, 32, 24, 8
	n := fixed + x.legend.bytes() + x.stories.bytes() + x.kept.bytes + member*cap(x.storyOf) + relay*cap(x.onRelay) + cap(x.stale) + alone*cap(x.alone)
	for _, known := range x.sets {
		if known.mapping != nil {
			n += shape * (cap(known.views) + cap(known.tracks))
		}
	}
	return n
}
