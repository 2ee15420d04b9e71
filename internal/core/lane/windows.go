package lane

import (
	"math/bits"
	"sync"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/window"
	"example.com/freezeframe/report"
)

// Windows are made from a stretch's reports, a session at a time, which is several
// times cheaper than making them as each report arrives. How soon depends on the lane's size.
const (
	// From currentFrom sessions, they are brought up to date at each tick, so that no ticket waits for them.
	currentFrom = 1024
	// From storedFrom sessions, they are made when the stretch is sealed and stored with it. Below, only for a ticket.
	storedFrom = 128
)

// windows is the windows of as much of a stretch as has been asked for.
type windows struct {
	// catchingUp lets readers catch up. The stretch does not change while there are any,
	// so the first does it all before the set is read, and the others find nothing to do.
	catchingUp sync.Mutex
	set        *window.Set
	read       []cursor // by seat
	behind     []uint64 // a bit for each seat that has more
}

func (w *windows) fellBehind(seat uint32) {
	if w.set == nil {
		return
	}
	for int(seat/64) >= len(w.behind) {
		w.behind = append(w.behind, 0)
	}
	w.behind[seat/64] |= 1 << (seat % 64)
}

// Windows returns the windows of the stretch's reports. It counts as a read.
func (s *Stretch) Windows() *window.Set {
	w := &s.windows
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	if w.set == nil {
		w.set = window.NewSet()
		for seat := range uint32(len(s.series)) {
			w.fellBehind(seat)
		}
	}
	w.read = append(w.read, make([]cursor, len(s.series)-len(w.read))...)
	var saved Saved
	var row report.Row
	for i, word := range w.behind {
		for w.behind[i] = 0; word != 0; word &= word - 1 {
			seat := i*64 + bits.TrailingZeros64(word)
			from, read := &s.series[seat], &w.read[seat]
			for s.next(from, read, &saved) {
				saved.addTo(w.set, from.slot, &row)
			}
		}
	}
	return w.set
}

func (s *Saved) addTo(set *window.Set, slot uint32, scratch *report.Row) {
	if s.plain {
		set.AddPlain(slot, s.At, s.Layout, int64(s.dur), s.hidden)
	} else {
		set.Add(slot, s.At, s.Layout, s.Decode(scratch))
	}
}

// WorthStoring reports whether the stretch is too large to work out its windows from history when a ticket asks.
func (s *Stretch) WorthStoring() bool { return len(s.series) >= storedFrom }

// KeepUp brings a large lane's windows up to date. It counts as a read.
func (l *Lane) KeepUp() {
	if len(l.sessions) >= currentFrom {
		l.open.Windows()
	}
}

// WaitingWindows returns the windows of the waiting reports that end in the span, or nil if there are none.
func (l *Lane) WaitingWindows(ends clock.Span) (set *window.Set) {
	if l.waiting == 0 {
		return nil
	}
	var row report.Row
	for seat := range l.sessions {
		s := &l.sessions[seat]
		s.loose.each(func(saved *Saved) {
			if !ends.Contains(saved.At.End) {
				return
			}
			if set == nil {
				set = window.NewSet()
			}
			saved.addTo(set, s.slot, &row)
		})
	}
	return set
}
