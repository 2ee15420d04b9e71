package lane

import (
	"cmp"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// A client with no time exchanges always has its last few reports waiting, and keeps them waiting for good if it vanishes.
// So a keynote has thousands, and every question must count them. A lane that is asked therefore keeps their windows.
// Saving a report only notes its session, and the next question takes that session's reports out and sums them again.
// See journal/bugs/waiting-reports-summed-again.md.

const (
	// A waitingPage has the reports that end in the same 1<<waitingPageShift ms, which is about a minute.
	// The reports of those who vanished long ago then cost a question on the present nothing, and the other way round.
	waitingPageShift = 16
	// mostSummedPages bounds the memory of a lane that is asked about many times. It is what two questions on an hour may need.
	mostSummedPages = 256
	// A client that has sent so many reports with no exchange is not expected to send one.
	resignedAfter = 16
)

// waitingWindows is the windows of the waiting reports.
type waitingWindows struct {
	// mu is held by a reader of the lane. Whoever changes the lane has it alone.
	// The lane does not change while there are readers, so the first mends a page before any reads its set.
	mu    sync.Mutex
	pages map[waitingPageKey]*waitingPage
	// inOrder has the same by key, or is nil once they have changed.
	inOrder []*waitingPage
	// summedPages counts those that have a set.
	summedPages int
	// asked says that a question has come since the last seal.
	asked bool
	// summedReports counts the reports that have been added to a set. Tests hold the work to it.
	summedReports int
}

// waitingPageKey keeps the reports that are likely to move apart from the others. A move in a kept set ends its rasters.
// So the first kind's sets are not kept, and each probe looks through them for changes. That would be too dear for all who have no exchanges.
type waitingPageKey struct {
	number  int64
	mayMove bool
}

func waitingPageOf(seq int64, at clock.Placement) waitingPageKey {
	resigned := seq >= resignedAfter && at.Err == clock.UnsyncedErr
	return waitingPageKey{number: at.End >> waitingPageShift, mayMove: !resigned}
}

func (k waitingPageKey) compare(o waitingPageKey) int {
	switch {
	case k.number != o.number || k.mayMove == o.mayMove:
		return cmp.Compare(k.number, o.number)
	case k.mayMove:
		return 1
	}
	return -1
}

type waitingPage struct {
	waitingPageKey
	// set is nil until the page is asked about. summed has its reports, by slot.
	set    *summary.Set
	summed map[uint32][]Saved
	// placements is their WaitingSum.
	placements uint64
	// stale has the slots whose waiting reports on the page are not those that are summed.
	stale map[uint32]struct{}
	// changed says that there have been any such since the last seal.
	changed bool
}

// noteWaiting must be told of each report that begins or ceases to wait at a placement.
func (l *Lane) noteWaiting(slot uint32, seq int64, at clock.Placement) {
	if w := l.waitingWindows.Load(); w != nil {
		w.note(slot, waitingPageOf(seq, at))
	}
}

// noteWaitingMoves must be told of each waiting report before it moves.
func (l *Lane) noteWaitingMoves(slot uint32, moving *waiting, to clock.Placement) {
	w := l.waitingWindows.Load()
	if w == nil {
		return
	}
	// The page is not kept until the next seal, so that further moves do not have rasters made again and again.
	if left := w.note(slot, waitingPageOf(moving.Seq, moving.At)); left.set != nil {
		left.set.LetGo()
	}
	w.note(slot, waitingPageOf(moving.Seq, to))
}

func (w *waitingWindows) note(slot uint32, key waitingPageKey) *waitingPage {
	p := w.pages[key]
	if p == nil {
		p = &waitingPage{waitingPageKey: key, stale: map[uint32]struct{}{}}
		w.pages[key], w.inOrder = p, nil
	}
	p.stale[slot], p.changed = struct{}{}, true
	return p
}

// WaitingWindows returns sets that hold the waiting reports that end in the span. They may hold others too. It counts as a read.
func (l *Lane) WaitingWindows(ends clock.Span) (sets []*summary.Set) {
	l.eachWaitingPage(ends, func(p *waitingPage) { sets = append(sets, p.set) })
	return sets
}

// eachWaitingPage visits the pages that have reports in a span, once they are mended.
func (l *Lane) eachWaitingPage(ends clock.Span, visit func(*waitingPage)) {
	if l.waitingWindows.Load() == nil {
		if l.waiting == 0 {
			return
		}
		l.waitingWindows.CompareAndSwap(nil, new(waitingWindows))
	}
	w := l.waitingWindows.Load()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pages == nil || w.summedPages > mostSummedPages {
		l.listWaiting(w)
	}
	w.asked = true
	for _, p := range w.pagesOf(ends) {
		l.mend(w, p)
		if p.set.Ends.Overlaps(ends) {
			visit(p)
		}
	}
}

// listWaiting finds the pages of all the waiting reports, and sums none.
func (l *Lane) listWaiting(w *waitingWindows) {
	w.pages, w.inOrder, w.summedPages = map[waitingPageKey]*waitingPage{}, nil, 0
	for seat := range l.sessions {
		if l.isSteady(seat) {
			continue
		}
		s := &l.sessions[seat]
		var latest *waitingPage
		for i := range s.loose.waiting() {
			one := &s.loose.Waiting[i]
			if key := waitingPageOf(one.Seq, one.At); latest == nil || latest.waitingPageKey != key {
				latest = w.note(s.slot, key)
				latest.changed = false
			}
		}
	}
}

func (w *waitingWindows) pagesOf(ends clock.Span) []*waitingPage {
	if ends.Empty() {
		return nil
	}
	if w.inOrder == nil {
		for _, p := range w.pages {
			w.inOrder = append(w.inOrder, p)
		}
		slices.SortFunc(w.inOrder, func(a, b *waitingPage) int { return a.compare(b.waitingPageKey) })
	}
	firstFrom := func(number int64) int {
		at, _ := slices.BinarySearchFunc(w.inOrder, number, func(p *waitingPage, number int64) int { return cmp.Compare(p.number, number) })
		return at
	}
	return w.inOrder[firstFrom(ends.From>>waitingPageShift):firstFrom((ends.To-1)>>waitingPageShift+1)]
}

// isSteady reports that a seat's session has no waiting reports, without a wait for its memory.
func (l *Lane) isSteady(seat int) bool {
	return !l.irregular[seat] && l.frontiers[seat] != ledger.Settled
}

// mend makes a page's set that of the reports that now wait on it.
func (l *Lane) mend(w *waitingWindows, p *waitingPage) {
	if p.set == nil {
		p.set, p.summed = summary.NewSet(), map[uint32][]Saved{}
		w.summedPages++
		if !p.mayMove {
			p.set.Keep()
		}
	}
	if len(p.stale) == 0 {
		return
	}
	var row report.Row
	for slot := range p.stale {
		reports := p.summed[slot]
		add := func() {
			for i := range reports {
				reports[i].addTo(p.set, slot, &row)
			}
			w.summedReports += len(reports)
		}
		if len(reports) > 0 {
			p.set.Withdraw(slot, add)
		}
		p.placements -= sumOfPlacements(slot, reports, clock.Always)
		reports = l.appendWaitingOn(reports[:0], slot, p.waitingPageKey)
		p.placements += sumOfPlacements(slot, reports, clock.Always)
		add()
		if len(reports) > 0 {
			p.summed[slot] = reports
		} else {
			delete(p.summed, slot)
		}
	}
	p.stale = map[uint32]struct{}{} // going through a cleared map costs as much as when it was fullest
}

// appendWaitingOn appends a session's reports that wait on a page.
func (l *Lane) appendWaitingOn(reports []Saved, slot uint32, key waitingPageKey) []Saved {
	seat, seated := l.seats.of(slot)
	if !seated {
		return reports
	}
	o := l.sessions[seat].loose
	for i := range o.waiting() {
		if one := &o.Waiting[i]; waitingPageOf(one.Seq, one.At) == key {
			reports = append(reports, one.Saved)
		}
	}
	return reports
}

// weedWaitingWindows is for a seal. It drops all the windows if nobody has asked for them since the last, and otherwise the sets that have
// changed, which have the names and tallies of reports that are gone.
func (l *Lane) weedWaitingWindows() {
	w := l.waitingWindows.Load()
	if w == nil {
		return
	}
	if !w.asked {
		l.waitingWindows.Store(nil)
		return
	}
	before := w.pages
	l.listWaiting(w)
	for key := range w.pages {
		if p := before[key]; p != nil && p.set != nil && !p.changed {
			w.pages[key] = p
			w.summedPages++
		}
	}
	w.asked = false
}
