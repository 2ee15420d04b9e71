package window

import (
	"slices"
	"sort"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
)

// table holds the stories of a lane's sessions, with a row for each. A plain row has one view, which many share, and its signs are
// only on the bitmap. Any other is a tangle, which has a story of its own.
//
// Everything in it is a union of ticks. So intervals may be added more than once, and in any order but that a row's runs come before seatRows, and its marks after.
type table struct {
	page
	*legend
	// joined says, by sender, that the signs of loss on all their tracks go in one column, if a row is plain.
	// That suits a probe that treats those tracks alike, as nearly all do. Senders beyond its end are not joined.
	joined []bool

	rows    []row
	tangles []tangle
	// trailsRoom is how many trails a raster's tangles have memory for.
	trailsRoom int
	// bySender has the joined columns. Each sender has one at first, and gets another when a probe reads only some kinds of their tracks.
	bySender [][]column
	// byTrack has the other columns: those of loss, and those of silence.
	byTrack [][2]column
	bitmap  bitmap
	// seatless says that it is never counted, so that all its rows may be loose.
	seatless bool
	// unseated lists the rows that have got a view since seatRows, some of them twice.
	unseated []uint32
}

// row is empty, plain, or stands for a tangle.
type row struct {
	view
	reported pageTicks
	// seat and tangle are one more than their numbers.
	seat, tangle uint32
}

// tangle is a story that is tidied only now and then, so that a client who invents views or tracks costs no more than a sort.
type tangle struct {
	story
	row uint32
	// Only so many of its first stints and trails are in order.
	tidyStints, tidyTrails int
	// seats has one for each view, where the bitmap has a copy of the story. If it is loose, it has none and is judged alone.
	seats [mostSeatedViews]viewSeat
	loose bool
}

// viewSeat is none if it is the zero value.
type viewSeat struct {
	view
	number uint32
}

func (s *tangle) seated() []viewSeat {
	n := 0
	for n < len(s.seats) && s.seats[n].subscription != 0 {
		n++
	}
	return s.seats[:n]
}

func (s *tangle) addStint(more stint) {
	if at, found := slices.BinarySearchFunc(s.stints[:s.tidyStints], more, compareStints); found {
		s.stints[at].ticks.join(&more.ticks)
		return
	}
	if s.stints = append(s.stints, more); len(s.stints) > 2*s.tidyStints {
		s.tidied()
	}
}

func (s *tangle) addTrail(more *trail) {
	if known := s.trailLike(more); known != nil {
		known.join(more)
		return
	}
	if s.trails = append(s.trails, *more); len(s.trails) > 2*s.tidyTrails {
		s.tidied()
	}
}

// trailLike seeks only among the trails that are in order.
func (s *tangle) trailLike(other *trail) *trail {
	at, found := sort.Find(s.tidyTrails, func(i int) int { return other.compare(&s.trails[i]) })
	if !found {
		return nil
	}
	return &s.trails[at]
}

func (s *tangle) tidied() *story {
	if s.tidyStints < len(s.stints) || s.tidyTrails < len(s.trails) {
		s.tidy()
		s.tidyStints, s.tidyTrails = len(s.stints), len(s.trails)
	}
	return &s.story
}

// empty keeps the memory.
func (s *tangle) empty(row uint32) {
	*s = tangle{story: story{stints: s.stints[:0], trails: s.trails[:0]}, row: row}
}

// reset empties the table, and keeps its memory.
func (t *table) reset(l *legend, p page) {
	t.legend, t.page, t.joined, t.rows, t.tangles, t.unseated = l, p, nil, t.rows[:0], t.tangles[:0], t.unseated[:0]
	t.bySender, t.byTrack, t.seatless = t.bySender[:0], t.byTrack[:0], false
	t.bitmap.reset(min(max(0, p.ticksBefore(p.covers.To)), pageLength))
}

// grow makes room for so many rows, and for all of the legend's tracks.
func (t *table) grow(rows int) {
	t.rows, t.byTrack = lengthened(t.rows, rows), lengthened(t.byTrack, len(t.tracks))
	for len(t.bySender) < len(t.senders.list) {
		t.bySender = append(t.bySender, []column{{kinds: allKinds}})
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

// tangleOf makes a row a tangle, if it is not one. It must have no seat as a plain row.
func (t *table) tangleOf(number uint32) *tangle {
	r := &t.rows[number]
	if r.tangle != 0 {
		return &t.tangles[r.tangle-1]
	}
	t.tangles = slices.Grow(t.tangles, 1)[:len(t.tangles)+1]
	s := &t.tangles[len(t.tangles)-1]
	if s.empty(number); r.subscription != 0 {
		s.addStint(stint{r.view, r.reported})
	}
	*r = row{tangle: uint32(len(t.tangles))}
	return s
}

// getsSecondView reports whether a run is one that a plain row cannot take. Its signs would have to be told apart by track again.
func (t *table) getsSecondView(s mapped, run *summary.Interval) bool {
	r := &t.rows[run.Slot]
	return r.seat != 0 && r.view != t.viewOf(s, run)
}

// attend adds a run of Watching, which must overlap what the table covers.
func (t *table) attend(number uint32, s mapped, run *summary.Interval) {
	v, ticks := t.viewOf(s, run), t.ticksOf(run)
	switch r := &t.rows[number]; {
	case v.subscription == 0 || run.Length <= 0:
	case r.view == v:
		if r.seat != 0 {
			t.bitmap.drawRun(r.seat-1, ticks.without(r.reported))
		}
		r.reported.join(&ticks)
	case *r == row{}:
		r.view, r.reported, t.unseated = v, ticks, append(t.unseated, number)
	default:
		whole := t.tangleOf(number)
		whole.addStint(stint{v, ticks})
		if at := slices.IndexFunc(whole.seated(), func(s viewSeat) bool { return s.view == v }); at >= 0 {
			t.bitmap.drawRun(whole.seats[at].number, ticks)
		} else if !whole.loose {
			t.unseated = append(t.unseated, number)
		}
	}
}

// trailOf returns a mark as a trail.
func (t *table) trailOf(of track, mark *summary.Interval) trail {
	one := trail{track: of, quiet: isSilence(mark), touched: t.ticksOf(mark)}
	one.add(mark.Traits, one.touched[0], one.touched[1])
	return one
}

func isSilence(mark *summary.Interval) bool { return mark.Traits.Sign() == symptom.Quiet }

func (t *table) kindOf(of track) kinds { return kindsOf(t.streams.list[of.index()].Kind) }

// trackOf returns noTrack if nobody is judged on a mark's stream.
func (s mapped) trackOf(mark *summary.Interval) track {
	if mark.ID >= uint32(len(s.tracks)) || mark.Length <= 0 {
		return noTrack
	}
	return s.tracks[mark.ID]
}

// mark adds a mark, which must overlap what the table covers.
func (t *table) mark(number uint32, s mapped, mark *summary.Interval) {
	switch of, r := s.trackOf(mark), &t.rows[number]; {
	case of == noTrack:
	case r.seat != 0:
		columns, kind := t.columnsFor(r.view, of, mark)
		for i := range columns {
			if c := &columns[i]; c.has(kind) {
				t.bitmap.drawMark(c, r.seat-1, t.strokeOf(mark))
			}
		}
	default:
		t.markTangle(t.tangleOf(number), of, mark)
	}
}

func (t *table) markTangle(whole *tangle, of track, mark *summary.Interval) {
	one := t.trailOf(of, mark)
	t.trailsRoom -= cap(whole.trails)
	whole.addTrail(&one)
	t.trailsRoom += cap(whole.trails)
	for _, seat := range whole.seated() {
		t.drawTrail(seat, &one)
	}
}

// columnsFor returns where a plain row's mark goes: in those of the columns that have its kind. A sign on a track that it does not take in does not count.
func (t *table) columnsFor(v view, of track, mark *summary.Interval) ([]column, kinds) {
	switch {
	case !t.takes(v, of):
		return nil, 0
	case isSilence(mark):
		return t.byTrack[of.index()][1:], 0
	case t.joinsSender(of.sender()):
		return t.bySender[of.sender()], t.kindOf(of)
	}
	return t.byTrack[of.index()][:1], 0
}

// drawTrail copies a tangle's trail to one of its seats.
func (t *table) drawTrail(seat viewSeat, one *trail) {
	if t.takes(seat.view, one.track) {
		t.bitmap.drawTrail(&t.byTrack[one.track.index()][bit(one.quiet)], seat.number, one)
	}
}

func (t *table) joinsSender(sender uint32) bool {
	return int(sender) < len(t.joined) && t.joined[sender]
}

func (t *table) takes(v view, of track) bool {
	taken := &t.subscriptions[v.subscription]
	if of.index() < lowTrackCount {
		return taken.lowTracks&of.lowBit() != 0
	}
	_, found := slices.BinarySearch(taken.tracks, of)
	return found
}

// missingOfRun returns the ticks on which a run would add to its row.
func (t *table) missingOfRun(s mapped, run *summary.Interval) pageTicks {
	v, r, ticks := t.viewOf(s, run), &t.rows[run.Slot], t.ticksOf(run)
	if r.tangle != 0 {
		stints := t.tangleOf(run.Slot).tidied().stints
		if i, found := slices.BinarySearchFunc(stints, stint{view: v}, compareStints); found {
			return ticks.without(stints[i].ticks)
		}
	} else if r.view == v {
		return ticks.without(r.reported)
	}
	return ticks
}

// missingOfMark is the same for a mark.
func (t *table) missingOfMark(s mapped, mark *summary.Interval) (missing pageTicks) {
	switch of, r := s.trackOf(mark), &t.rows[mark.Slot]; {
	case of == noTrack:
	case r.seat != 0:
		columns, kind := t.columnsFor(r.view, of, mark)
		for i := range columns {
			if c := &columns[i]; c.has(kind) {
				c.addMissing(&missing, r.seat-1, t.strokeOf(mark))
			}
		}
	default:
		one := t.trailOf(of, mark)
		if r.tangle != 0 {
			if known := t.tangleOf(mark.Slot).trailLike(&one); known != nil {
				return one.beyond(known)
			}
		}
		return one.touched
	}
	return missing
}

// clear empties a row. Its seats are never used again.
func (t *table) clear(number uint32) {
	r := &t.rows[number]
	if r.seat != 0 {
		t.bitmap.vacate(r.seat - 1)
	}
	if *r = (row{tangle: r.tangle}); r.tangle != 0 {
		whole := t.tangleOf(number)
		t.vacate(whole)
		whole.empty(number)
	}
}

func (t *table) vacate(whole *tangle) {
	for _, seat := range whole.seated() {
		t.bitmap.vacate(seat.number)
	}
	whole.seats = [mostSeatedViews]viewSeat{}
}

// read returns a row's story, which is right at least on some ticks. It may use the spare one's memory.
func (t *table) read(number uint32, ticks pageTicks, spare *story) *story {
	r := &t.rows[number]
	if r.tangle != 0 {
		return t.tangleOf(number).tidied()
	}
	*spare = story{view: r.view, reported: r.reported, stints: spare.stints[:0], trails: spare.trails[:0]}
	if r.seat == 0 {
		return spare
	}
	add := func(c *column, of track, quiet bool) {
		if one := c.trailOf(r.seat-1, ticks); !one.touched.empty() {
			one.track, one.quiet, one.joins = of, quiet, c.kinds
			spare.trails = append(spare.trails, one)
		}
	}
	var passed kinds // of the present sender's tracks
	tracks := t.subscriptions[r.subscription].tracks
	for n, of := range tracks {
		if n == 0 || of.sender() != tracks[n-1].sender() {
			passed = 0
		}
		columns, kind := t.bySender[of.sender()], t.kindOf(of)
		for i := range columns {
			if c := &columns[i]; c.kinds&kind != 0 && c.kinds&passed == 0 {
				add(c, of, false)
			}
		}
		passed |= kind
		add(&t.byTrack[of.index()][0], of, false)
		add(&t.byTrack[of.index()][1], of, true)
	}
	return spare
}

func (t *table) bytes() int {
	const row, tangle, trail, tile = 32, 256, 80, 24
	return row*cap(t.rows) + tangle*cap(t.tangles) + trail*t.trailsRoom + t.bitmap.bytes() + tile*t.bitmap.listedTiles
}
