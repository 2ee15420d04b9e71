package window

import (
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// table holds the stories of a lane's sessions, with a row for each. It is laid out by sender, so that a count reads
// the few words that tell of a calm session, and the trails of only those who had a sign.
//
// Everything in it is a union of ticks. So intervals may be added in any order, and more than once.
type table struct {
	page
	*legend
	// joined says, by sender, that the signs of loss on all their tracks go on one trail, if a session has one view.
	// That suits a probe that treats those tracks alike, as nearly all do. Senders beyond its end are not joined.
	joined []bool

	// By row, views has each session's only view, or else none or severalViews. Reported is for an only view.
	views    []view
	reported []pageTicks
	stints   map[uint32][]stint
	// bySender has the joined trails, and a place for each session with any sign on that sender.
	bySender []column
	// byTrack has the other trails: those of loss, and those of silence.
	byTrack [][2]column
}

var severalViews = view{subscription: ^uint32(0)}

// column is one trail for each of some rows.
type column struct {
	// The trails are in two lists, as most counts need only the first.
	heads  []head
	grades []grades
	// places has one more than each row's index in those lists, in runs of runRows. starts has one more than where each run begins.
	places, starts []uint32
}

const runRows = 64

type head struct {
	touched pageTicks
	row     uint32
	depth   depth
}

// depth says how much of a session's signs on one sender lies beyond its head.
type depth uint8

const (
	// Without this, the joined trail has only light signs.
	hasHeavy depth = 1 << iota
	// hasTracks says that the session has trails by track too.
	hasTracks
)

// find returns the index of a row's trail, or -1.
func (c *column) find(row uint32) int {
	if run := int(row / runRows); run < len(c.starts) && c.starts[run] != 0 {
		return int(c.places[c.starts[run]-1+row%runRows]) - 1
	}
	return -1
}

// begin returns the index of an empty trail for a row that has none.
func (c *column) begin(row uint32) int {
	run := int(row / runRows)
	if run >= len(c.starts) {
		c.starts = lengthened(c.starts, run+1)
	}
	if c.starts[run] == 0 {
		c.starts[run], c.places = uint32(len(c.places))+1, lengthened(c.places, len(c.places)+runRows)
	}
	if n := len(c.heads); n == cap(c.heads) {
		// append would copy a large list five times as often.
		c.heads, c.grades = slices.Grow(c.heads, n), slices.Grow(c.grades, n)
	}
	c.heads, c.grades = append(c.heads, head{row: row}), append(c.grades, grades{})
	c.places[c.starts[run]-1+row%runRows] = uint32(len(c.heads))
	return len(c.heads) - 1
}

func (c *column) of(row uint32) int {
	if i := c.find(row); i >= 0 {
		return i
	}
	return c.begin(row)
}

func (c *column) clear(row uint32) {
	if i := c.find(row); i >= 0 {
		c.heads[i], c.grades[i] = head{row: row}, grades{}
	}
}

// appendTrail appends the trail at an index, unless there is none.
func (c *column) appendTrail(trails []trail, i int, of track, quiet bool) []trail {
	if i < 0 || c.heads[i].touched.empty() {
		return trails
	}
	return append(trails, trail{c.heads[i].touched, c.grades[i], of, quiet})
}

func (c *column) reset() {
	c.heads, c.grades, c.places, c.starts = c.heads[:0], c.grades[:0], c.places[:0], c.starts[:0]
}

func (c *column) bytes() int {
	return int(unsafe.Sizeof(*c)+unsafe.Sizeof(head{})*uintptr(cap(c.heads))+unsafe.Sizeof(grades{})*uintptr(cap(c.grades))) + 4*(cap(c.places)+cap(c.starts))
}

// reset empties the table, and keeps its memory.
func (t *table) reset(l *legend, p page) {
	t.legend, t.page, t.joined, t.views, t.reported = l, p, nil, t.views[:0], t.reported[:0]
	clear(t.stints)
	for i := range t.bySender {
		t.bySender[i].reset()
	}
	for i := range t.byTrack {
		t.byTrack[i][0].reset()
		t.byTrack[i][1].reset()
	}
	t.bySender, t.byTrack = t.bySender[:0], t.byTrack[:0]
}

// grow makes room for so many rows, and for all of the legend's tracks.
func (t *table) grow(rows int) {
	t.views, t.reported = lengthened(t.views, rows), lengthened(t.reported, rows)
	// Columns past the end are empty, and may have memory to reuse.
	senders, tracks := len(t.senders.list), len(t.tracks)
	t.bySender, t.byTrack = slices.Grow(t.bySender, senders-len(t.bySender))[:senders], slices.Grow(t.byTrack, tracks-len(t.byTrack))[:tracks]
}

// mapped is a set, and its numbers in the terms of a table's legend.
type mapped struct {
	set *summary.Set
	*mapping
}

// viewOf returns none for a run that names no shape of the set.
func (t *table) viewOf(s mapped, run *summary.Interval) view {
	if run.ID >= uint32(len(s.views)) {
		return view{}
	}
	if s.views[run.ID].subscription == 0 {
		s.views[run.ID] = t.viewOfShape(s.mapping, s.set, &s.set.Shapes[run.ID])
	}
	return s.views[run.ID]
}

// attend adds a run of Watching, which must overlap what the table covers. If the row has a joined trail, it must not give it a second view.
func (t *table) attend(row uint32, s mapped, run *summary.Interval) {
	v := t.viewOf(s, run)
	first, second := t.ticks(run.From, run.From+int64(run.Length))
	switch only := t.views[row]; {
	case v.subscription == 0 || run.Length <= 0:
	case only == v || only.subscription == 0:
		t.views[row] = v
		t.reported[row].add(first, second)
	case only == severalViews:
		stints := t.stints[row]
		// Runs come in order of time for the most part, and a view may be listed twice. That bounds the cost of a client that invents views.
		const searched = 8
		recent := stints[max(0, len(stints)-searched):]
		if i := slices.IndexFunc(recent, func(s stint) bool { return s.view == v }); i >= 0 {
			recent[i].ticks.add(first, second)
		} else {
			t.stints[row] = append(stints, stint{v, pageTicks{first, second}})
		}
	default:
		if t.stints == nil {
			t.stints = map[uint32][]stint{}
		}
		t.stints[row] = []stint{{only, t.reported[row]}, {v, pageTicks{first, second}}}
		t.views[row], t.reported[row] = severalViews, pageTicks{}
	}
}

// mark adds a mark, which must overlap what the table covers. It is joined only if the row's view has been added before.
func (t *table) mark(row uint32, s mapped, one *summary.Interval) {
	if one.ID >= uint32(len(s.tracks)) || s.tracks[one.ID] == noTrack || one.Length <= 0 {
		return
	}
	of, quiet := s.tracks[one.ID], one.Traits.Sign() == symptom.Quiet
	first, second := t.ticks(one.From, one.From+int64(one.Length))
	c := &t.bySender[of.sender()]
	i := c.of(row)
	if quiet || !t.joins(row, of) {
		c.heads[i].depth |= hasTracks
		c = &t.byTrack[of.index()][bit(quiet)]
		i = c.of(row)
	}
	c.heads[i].touched.add(first, second)
	heavy := c.grades[i].add(one.Traits, first, second)
	c.heads[i].depth |= depth(bit(heavy)) * hasHeavy
}

// joins reports whether a row's loss on a track goes on the sender's trail. Loss on a track that it did not take in does not count.
func (t *table) joins(row uint32, of track) bool {
	only := t.views[row].subscription
	if int(of.sender()) >= len(t.joined) || !t.joined[of.sender()] || only == severalViews.subscription {
		return false
	}
	taken := t.subscriptions[only].tracks
	if len(taken) == len(t.tracks) {
		return true
	}
	_, found := slices.BinarySearch(taken, of)
	return found
}

// addAll adds the intervals of some sets that are wanted, each to the row of its slot.
func (t *table) addAll(sets []mapped, wanted func(*summary.Interval) bool) {
	for _, s := range sets {
		s.set.Watching.Near(t.covers, func(run *summary.Interval) bool {
			if int(run.Slot) < len(t.views) && wanted(run) {
				t.attend(run.Slot, s, run)
			}
			return true
		})
	}
	for _, s := range sets {
		s.set.Marks.Near(t.covers, func(mark *summary.Interval) bool {
			if int(mark.Slot) < len(t.views) && wanted(mark) {
				t.mark(mark.Slot, s, mark)
			}
			return true
		})
	}
}

// addSession is addAll for one slot's intervals in a part of what the table covers.
func (t *table) addSession(row, slot uint32, sets []mapped, during clock.Span, wanted func(*summary.Interval) bool) {
	for _, s := range sets {
		s.set.Watching.OfSession(slot, during, func(run *summary.Interval) {
			if wanted(run) {
				t.attend(row, s, run)
			}
		})
	}
	for _, s := range sets {
		s.set.Marks.OfSession(slot, during, func(mark *summary.Interval) {
			if wanted(mark) {
				t.mark(row, s, mark)
			}
		})
	}
}

// hide has a row's session be absent.
func (t *table) hide(row uint32) {
	t.views[row], t.reported[row] = view{}, pageTicks{}
	delete(t.stints, row)
}

// clear empties a row.
func (t *table) clear(row uint32) {
	t.hide(row)
	for i := range t.bySender {
		t.bySender[i].clear(row)
	}
	for i := range t.byTrack {
		t.byTrack[i][0].clear(row)
		t.byTrack[i][1].clear(row)
	}
}

// read copies a row into a story, whose memory it reuses.
func (t *table) read(row uint32, s *story) {
	s.view, s.reported, s.stints, s.trails = t.views[row], t.reported[row], s.stints[:0], s.trails[:0]
	if s.view != severalViews {
		s.trails = t.appendTrails(s.trails, row, t.subscriptions[s.subscription].tracks)
		return
	}
	s.view, s.stints = view{}, append(s.stints, t.stints[row]...)
	var few [16]track
	taken := few[:0]
	for _, one := range s.stints {
		taken = append(taken, t.subscriptions[one.subscription].tracks...)
	}
	slices.Sort(taken)
	s.trails = t.appendTrails(s.trails, row, slices.Compact(taken))
}

// appendTrails appends a row's trails on some tracks, which are in order.
func (t *table) appendTrails(trails []trail, row uint32, tracks []track) []trail {
	byTrack := false
	for n, of := range tracks {
		if n == 0 || of.sender() != tracks[n-1].sender() {
			c := &t.bySender[of.sender()]
			i := c.find(row)
			trails, byTrack = c.appendTrail(trails, i, of, false), i >= 0 && c.heads[i].depth&hasTracks != 0
		}
		if byTrack {
			trails = t.appendOwnTrails(trails, row, of)
		}
	}
	return trails
}

// appendOwnTrails appends a row's trails on one track, but not a joined one.
func (t *table) appendOwnTrails(trails []trail, row uint32, of track) []trail {
	loss, silence := &t.byTrack[of.index()][0], &t.byTrack[of.index()][1]
	return silence.appendTrail(loss.appendTrail(trails, loss.find(row), of, false), silence.find(row), of, true)
}

func (t *table) bytes() int {
	const row, stints = 24, 96
	n := row*cap(t.views) + stints*len(t.stints)
	for i := range t.bySender {
		n += t.bySender[i].bytes()
	}
	for i := range t.byTrack {
		n += t.byTrack[i][0].bytes() + t.byTrack[i][1].bytes()
	}
	return n
}
