package lane

import (
	"bytes"
	"slices"
	"sort"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/report"
)

// MoveGuard is how much of the time behind the watermark, in ms, no final
// verdict has read. A waiting report can move there without revising anything.
const MoveGuard = 10_000

// reach is how many seqs away a stamp can matter to a report that is still to
// come: it may place a waiting neighbour, which looks as far again the other way.
const reach = 2*clock.MaxNeighbours + 1

// loose is what a session needs while it has holes in its seqs, or reports without exchanges.
type loose struct {
	// Stamps holds, by seq, the stamps that can still take part in placing a report.
	Stamps []clock.Stamp
	// Waiting holds, by seq, the reports that a missing neighbour could move.
	Waiting []waiting
	// Fixed is the ledger's Ends without the waiting reports. It is stored in place of those Ends.
	Fixed clock.Span
	bare  clock.Bare
}

// ends covers the ends of all the session's reports, as they are placed now.
func (o *loose) ends() clock.Span {
	ends := o.Fixed
	for i := range o.Waiting {
		ends = ends.Cover(clock.Instant(o.Waiting[i].At.End))
	}
	return ends
}

type waiting struct {
	Seq  int64
	form *form
	Saved
}

// layoutOf returns the layout for a report that is about to wait. Its neighbours usually have it.
func (o *loose) layoutOf(f *form) *report.Layout {
	for i := range slices.Backward(o.Waiting) {
		if o.Waiting[i].form == f {
			return o.Waiting[i].Layout
		}
	}
	return f.layout()
}

// Waiting visits the session's reports that are not yet in a stretch, at their present placement.
func (l *Lane) Waiting(slot uint32, visit func(*Saved)) {
	if seat, seated := l.seats.of(slot); seated && l.waiting > 0 {
		l.sessions[seat].loose.each(visit)
	}
}

func (o *loose) each(visit func(*Saved)) {
	for i := range o.waiting() {
		visit(&o.Waiting[i].Saved)
	}
}

// waiting counts the waiting reports of a session, which may have no loose.
func (o *loose) waiting() int {
	if o == nil {
		return 0
	}
	return len(o.Waiting)
}

// saveAmongNeighbours gives the same placements, one report at a time, as clock.Place does on the whole session.
func (l *Lane) saveAmongNeighbours(seat uint32, stamp clock.Stamp, saved *Saved) {
	s := &l.sessions[seat]
	if s.loose == nil {
		s.loose = &loose{}
		if s.ledger.Next() > 0 {
			s.loose.Stamps = append(s.loose.Stamps, s.tip())
		}
	}
	s.peakT = max(s.peakT, stamp.T)
	o := s.loose
	if len(o.Waiting) == 0 {
		o.Fixed = s.ledger.Ends
	}
	at := o.stampIndex(stamp.Seq)
	o.Stamps = slices.Insert(o.Stamps, at, stamp)
	o.bare.Note(o.Stamps, at)
	var settled bool
	saved.At, settled = o.bare.Place(o.Stamps, at)
	s.ledger.Add(stamp, saved.At)
	l.admit(saved)
	moved := l.placeAgain(seat, stamp.Seq)
	if settled {
		l.fix(seat, s.form, saved)
	} else {
		saved.Layout, saved.Row = o.layoutOf(s.form), bytes.Clone(saved.Row)
		l.waiting++
		o.Waiting = slices.Insert(o.Waiting, o.waitingIndex(stamp.Seq), waiting{stamp.Seq, s.form, *saved})
		l.noteWaiting(s.slot, stamp.Seq, saved.At)
	}
	o.doubtSleep(at, &s.ledger)
	if moved {
		s.ledger.Ends = o.ends()
	}
	o.prune(at, &s.ledger)
	if len(o.Waiting) == 0 && len(o.Stamps) == 1 && o.Stamps[0].Anchored && s.ledger.Unbroken() {
		s.setTip(&o.Stamps[0])
		s.loose = nil
	}
}

// doubtSleep keeps the frontier from following a jump ahead until an exchange has confirmed it. The stamp at an index is new.
func (o *loose) doubtSleep(at int, saved *ledger.Ledger) {
	for at+1 < len(o.Stamps) && o.Stamps[at+1].Seq == o.Stamps[at].Seq+1 {
		at++
	}
	if earliest, jumped := o.bare.Unslept(o.Stamps, at); jumped {
		saved.Bound(o.Stamps[at].Seq, earliest)
	}
	if lasted, found := o.bare.AfterHole(o.Stamps, at); found {
		saved.BoundAfterHole(o.Stamps[at].Seq, lasted)
	}
}

// fix takes a report that can no longer move.
func (l *Lane) fix(seat uint32, of *form, saved *Saved) {
	s := &l.sessions[seat]
	s.loose.Fixed = s.loose.Fixed.Cover(clock.Instant(saved.At.End))
	l.open.add(s.slot, seat, of, saved)
	l.noteUnsynced(seat, saved.At)
}

// placeAgain places the waiting reports near a new one, and settles those that can no longer move. It reports whether any has moved.
func (l *Lane) placeAgain(seat uint32, near int64) (moved bool) {
	s := &l.sessions[seat]
	o := s.loose
	from, to := o.waitingIndex(near-clock.MaxNeighbours), o.waitingIndex(near+clock.MaxNeighbours+1)
	kept := from
	for _, w := range o.Waiting[from:to] {
		at, settled := o.place(&w)
		if at != w.At {
			l.noteMove(&w.Saved, at)
			l.noteWaitingMoves(s.slot, &w, at)
			s.ledger.Ends = s.ledger.Ends.Cover(clock.Instant(at.End))
			s.ledger.Move(w.Seq, w.At, at)
			w.At, moved = at, true
		}
		if settled {
			l.fix(seat, w.form, &w.Saved)
			l.noteWaiting(s.slot, w.Seq, w.At)
			l.waiting--
			continue
		}
		o.Waiting[kept] = w
		kept++
	}
	o.Waiting = slices.Delete(o.Waiting, kept, to)
	return moved
}

// place places a waiting report. In a state of release 2.0.0 or before, those that wait only for the seq after the highest
// lack their stamps. No report can move them.
func (o *loose) place(w *waiting) (at clock.Placement, settled bool) {
	if i := o.stampIndex(w.Seq); i < len(o.Stamps) && o.Stamps[i].Seq == w.Seq {
		return o.bare.Place(o.Stamps, i)
	}
	return w.At, false
}

// noteMove counts a report as late where its move changes what a final verdict may have read.
//
// One that was late only by its device's wrong clock no longer is. No final verdict has read it, and its old time is as before it came.
func (l *Lane) noteMove(saved *Saved, to clock.Placement) {
	from := saved.At
	if saved.Late && !l.isLate(to) && to.End-int64(to.Err) > from.End+int64(from.Err) {
		saved.Late = false
		l.lateReports.remove(from.End)
		l.voter.Moved(from.End)
		return
	}
	for _, end := range slices.Compact([]int64{from.End, to.End}) {
		if end < l.watermark-MoveGuard {
			l.lateReports.add(end)
			l.voter.Moved(end)
		}
	}
}

func (o *loose) stampIndex(seq int64) int {
	// Most are near the highest, with no seq missing since.
	if n := int64(len(o.Stamps)); n > 0 {
		if guess := n - 1 - (o.Stamps[n-1].Seq - seq); guess >= n {
			return int(n)
		} else if guess >= 0 && o.Stamps[guess].Seq == seq {
			return int(guess)
		}
	}
	return sort.Search(len(o.Stamps), func(i int) bool { return o.Stamps[i].Seq >= seq })
}

func (o *loose) waitingIndex(seq int64) int {
	return sort.Search(len(o.Waiting), func(i int) bool { return o.Waiting[i].Seq >= seq })
}

// prune drops the stamps around a new one that are out of reach of every missing seq.
// A walk stops at an anchored stamp, so one hides all that lie behind it.
func (o *loose) prune(at int, saved *ledger.Ledger) {
	if onlyTheNextIsMissing := saved.Unbroken() && o.Stamps[at].Seq+1 == saved.Next(); onlyTheNextIsMissing && at <= 2*reach && o.bare.Covers(o.Stamps) {
		o.Stamps = o.Stamps[max(0, len(o.Stamps)-reach):]
		return
	}
	from, to := max(0, at-2*reach), min(len(o.Stamps), at+2*reach+1)
	var needed [4*reach + 1]bool
	mark := func(first, step int) {
		// Beyond a cut in the slice anything may lie, so what is near the cut stays.
		distance := 0
		for i := first; from <= i && i < to; i += step {
			s, behind := &o.Stamps[i], i-step
			if behind < 0 || behind == len(o.Stamps) || o.Stamps[behind].Seq != s.Seq-int64(step) {
				distance = reach
				// The seq after the highest counts as missing too, since clock.Place lets reports wait for it.
				if hole := s.Seq - int64(step); hole >= 0 && !saved.Has(hole) {
					distance = 0
				}
			}
			needed[i-from] = needed[i-from] || distance < reach
			distance++
			if s.Anchored {
				distance = reach
			}
		}
	}
	mark(from, +1)
	mark(to-1, -1)
	kept := from
	for i := from; i < to; i++ {
		if needed[i-from] {
			o.Stamps[kept] = o.Stamps[i]
			kept++
		}
	}
	o.Stamps = slices.Delete(o.Stamps, kept, to)
}
