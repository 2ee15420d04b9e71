package window

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/prefetch"
)

// table holds the stories of a lane's sessions, with a row for each. It is laid out by sender, and has trails
// for only those who had a sign. A count reads its sheet.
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
	// several has the whole stories of those who had several views. Columns have nothing of them.
	several map[uint32]*tangle
	// bySender has the joined trails, and a place for each session with any sign on that sender.
	// Each sender has one column at first, and gets another when a probe reads only some kinds of their tracks.
	bySender [][]column
	// byTrack has the other trails: those of loss, and those of silence.
	byTrack [][2]column
	sheet   sheet
}

// tangle is a story that is tidied only when it is read, so that a client who invents views or tracks costs no more than a sort.
type tangle struct {
	story
	untidy bool
}

// fewToSearch is how many of a tangle's stints or trails are searched for one to join. An honest client's then seldom need a sort.
const fewToSearch = 16

func (s *tangle) addStint(more stint) {
	for i := range s.stints[:min(len(s.stints), fewToSearch)] {
		if known := &s.stints[i]; known.view == more.view {
			known.ticks.join(&more.ticks)
			return
		}
	}
	s.stints, s.untidy = append(s.stints, more), true
}

func (s *tangle) addTrail(more *trail) {
	for i := range s.trails[:min(len(s.trails), fewToSearch)] {
		if known := &s.trails[i]; known.track == more.track && known.quiet == more.quiet {
			known.join(more)
			return
		}
	}
	s.trails, s.untidy = append(s.trails, *more), true
}

var severalViews = view{subscription: ^uint32(0)}

// reset empties the table, and keeps its memory.
func (t *table) reset(l *legend, p page) {
	t.legend, t.page, t.joined, t.views, t.reported = l, p, nil, t.views[:0], t.reported[:0]
	clear(t.several)
	t.sheet.laid = false
	for i := range t.bySender {
		t.bySender[i] = t.bySender[i][:1]
		t.bySender[i][0].reset()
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
	known := len(t.bySender)
	senders, tracks := len(t.senders.list), len(t.tracks)
	t.bySender, t.byTrack = slices.Grow(t.bySender, senders-len(t.bySender))[:senders], slices.Grow(t.byTrack, tracks-len(t.byTrack))[:tracks]
	for sender := known; sender < senders; sender++ {
		t.bySender[sender] = lengthened(t.bySender[sender], 1)
		t.bySender[sender][0].kinds = allKinds
	}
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

// attend adds a run of Watching, which must overlap what the table covers. If the row has any trail, it must not give it a second view.
func (t *table) attend(row uint32, s mapped, run *summary.Interval) {
	v := t.viewOf(s, run)
	first, second := t.ticks(run.From, run.From+int64(run.Length))
	switch only := t.views[row]; {
	case v.subscription == 0 || run.Length <= 0:
		return
	case only == v || only.subscription == 0:
		t.views[row] = v
		t.reported[row].add(first, second)
	case only == severalViews:
		t.several[row].addStint(stint{v, pageTicks{first, second}})
	default:
		if t.several == nil {
			t.several = map[uint32]*tangle{}
		}
		t.several[row] = &tangle{story{stints: []stint{{only, t.reported[row]}, {v, pageTicks{first, second}}}}, true}
		t.views[row], t.reported[row] = severalViews, pageTicks{}
	}
	t.sheet.addRun(row, v, pageTicks{first, second})
}

// trailOf returns a mark as a trail. It is on noTrack if nobody is judged on its stream.
func (t *table) trailOf(s mapped, mark *summary.Interval) trail {
	one := trail{track: s.trackOf(mark), quiet: mark.Traits.Sign() == symptom.Quiet}
	one.touched[0], one.touched[1] = t.ticks(mark.From, mark.From+int64(mark.Length))
	one.add(mark.Traits, one.touched[0], one.touched[1])
	return one
}

func (t *table) kindOf(of track) kinds { return kindsOf(t.streams.list[of.index()].Kind) }

func (s mapped) trackOf(mark *summary.Interval) track {
	if mark.ID >= uint32(len(s.tracks)) || mark.Length <= 0 {
		return noTrack
	}
	return s.tracks[mark.ID]
}

// mark adds a mark, which must overlap what the table covers. It is joined only if the row's view has been added before.
func (t *table) mark(row uint32, s mapped, mark *summary.Interval) {
	switch one, only := t.trailOf(s, mark), t.views[row]; {
	case one.track == noTrack:
	case only == severalViews:
		t.several[row].addTrail(&one)
		t.addToSheet(row, t.columnOf(&one), &one)
	default:
		joined, columns := !one.quiet && t.joins(only, one.track), t.bySender[one.track.sender()]
		for i := range columns {
			switch c := &columns[i]; {
			case c.kinds&t.kindOf(one.track) == 0:
			case joined:
				c.add(row, &one)
				t.addToSheet(row, c, &one)
			default:
				c.headOf(row).graded |= hasTracks
				t.columnOf(&one).add(row, &one)
				t.addToSheet(row, t.columnOf(&one), &one)
			}
		}
	}
}

// fetchTrails asks the processor for the trails that a batch of marks will join, one step of the way for all of them at a time.
func (t *table) fetchTrails(s mapped, batch []summary.Interval) {
	type trailAt struct {
		*column
		index int
	}
	var all [len(summary.Batch{})]trailAt
	found := all[:0]
	for i := range batch {
		if of := s.trackOf(&batch[i]); of != noTrack {
			c := &t.bySender[of.sender()][0]
			if index := c.find(batch[i].Slot); index >= 0 {
				prefetch.Of(&c.heads[index]).Fetch()
				found = append(found, trailAt{c, index})
			}
		}
	}
	for _, one := range found {
		if at := one.heads[one.index].graded / 2; at != 0 {
			prefetch.Of(&one.grades[at-1]).Fetch()
		}
	}
}

func (t *table) joinsSender(sender uint32) bool {
	return int(sender) < len(t.joined) && t.joined[sender]
}

// joins reports whether the loss on a track of a session with one view goes on the sender's trail. Loss on a track that it did not take in does not count.
func (t *table) joins(only view, of track) bool {
	return t.joinsSender(of.sender()) && t.takes(only, of)
}

// columnOf returns the column for a trail that is not joined.
func (t *table) columnOf(one *trail) *column { return &t.byTrack[one.track.index()][bit(one.quiet)] }

func (t *table) takes(v view, of track) bool {
	taken := &t.subscriptions[v.subscription]
	if of.index() < lowTrackCount {
		return taken.lowTracks&of.lowBit() != 0
	}
	_, found := slices.BinarySearch(taken.tracks, of)
	return found
}

// firstMissingOfRun returns the first tick on which a run would add to its row, or pageLength.
func (t *table) firstMissingOfRun(s mapped, run *summary.Interval) int {
	var known pageTicks
	switch v, only := t.viewOf(s, run), t.views[run.Slot]; only {
	case v:
		known = t.reported[run.Slot]
	case severalViews:
		stints := t.tidied(run.Slot).stints
		if i, found := slices.BinarySearchFunc(stints, stint{view: v}, compareStints); found {
			known = stints[i].ticks
		}
	}
	return known.firstMissing(t.ticks(run.From, run.From+int64(run.Length)))
}

// firstMissingOfMark is the same for a mark.
func (t *table) firstMissingOfMark(s mapped, mark *summary.Interval) int {
	switch one, only := t.trailOf(s, mark), t.views[mark.Slot]; {
	case one.track == noTrack:
		return pageLength
	case only == severalViews:
		var known trail
		trails := t.tidied(mark.Slot).trails
		if i, found := slices.BinarySearchFunc(trails, one, compareTrails); found {
			known = trails[i]
		}
		return known.firstMissing(&one)
	case one.quiet || !t.joins(only, one.track):
		return t.columnOf(&one).firstMissing(mark.Slot, &one)
	default:
		first, columns := pageLength, t.bySender[one.track.sender()]
		for i := range columns {
			if c := &columns[i]; c.kinds&t.kindOf(one.track) != 0 {
				first = min(first, c.firstMissing(mark.Slot, &one))
			}
		}
		return first
	}
}

// addSession is addAll for one slot's intervals.
func (t *table) addSession(row, slot uint32, sets []mapped, wanted func(*summary.Interval) bool) {
	for _, s := range sets {
		s.set.Watching.OfSession(slot, t.covers, func(run *summary.Interval) {
			if wanted(run) {
				t.attend(row, s, run)
			}
		})
	}
	for _, s := range sets {
		s.set.Marks.OfSession(slot, t.covers, func(mark *summary.Interval) {
			if wanted(mark) {
				t.mark(row, s, mark)
			}
		})
	}
}

// hide has a row's session be absent.
func (t *table) hide(row uint32) {
	t.views[row], t.reported[row] = view{}, pageTicks{}
	delete(t.several, row)
	t.sheet.loosen(row)
}

// clear empties a row.
func (t *table) clear(row uint32) {
	t.hide(row)
	t.eachColumn(func(c *column) { c.clear(row) })
}

func (t *table) eachColumn(visit func(*column)) {
	for _, columns := range t.bySender {
		for i := range columns {
			visit(&columns[i])
		}
	}
	for i := range t.byTrack {
		visit(&t.byTrack[i][0])
		visit(&t.byTrack[i][1])
	}
}

// tidied returns the story of a row that has several views.
func (t *table) tidied(row uint32) *story {
	s := t.several[row]
	if s.untidy {
		s.tidy()
		s.untidy = false
	}
	return &s.story
}

// read copies a row into a story, whose memory it reuses.
func (t *table) read(row uint32, s *story) {
	if only := t.views[row]; only != severalViews {
		s.view, s.reported, s.stints = only, t.reported[row], s.stints[:0]
		s.trails = t.appendTrails(s.trails[:0], row, t.subscriptions[only.subscription].tracks)
		return
	}
	whole := t.tidied(row)
	*s = story{stints: append(s.stints[:0], whole.stints...), trails: append(s.trails[:0], whole.trails...)}
}

// appendTrails appends a row's trails on some tracks, which are in order.
func (t *table) appendTrails(trails []trail, row uint32, tracks []track) []trail {
	var passed kinds // of the present sender's tracks
	byTrack := false
	for n, of := range tracks {
		if n == 0 || of.sender() != tracks[n-1].sender() {
			passed, byTrack = 0, false
		}
		columns, kind := t.bySender[of.sender()], t.kindOf(of)
		for i := range columns {
			if c := &columns[i]; c.kinds&kind != 0 && c.kinds&passed == 0 {
				at := c.find(row)
				trails, byTrack = c.appendTrail(trails, at, of, false), byTrack || at >= 0 && c.heads[at].graded&hasTracks != 0
			}
		}
		if passed |= kind; byTrack {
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
	const row, tangle = 24, 768
	n := row*cap(t.views) + tangle*len(t.several) + t.sheet.bytes()
	t.eachColumn(func(c *column) { n += c.bytes() })
	return n
}
