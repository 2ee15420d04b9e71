package lane

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// panelWindows is the windows of the panel's reports, in as much of a stretch as has been asked for.
type panelWindows struct {
	// catchingUp is as in windows.
	catchingUp sync.Mutex
	set        *summary.Set
	read       cursor
}

// PanelWindows is Windows for the reports of some slots, which are in order. Each call must list the slots that earlier ones did, and any new ones.
func (s *Stretch) PanelWindows(slots []uint32) *summary.Set {
	w := &s.panel
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	if w.set == nil {
		w.set = summary.NewSet()
	}
	r := s.reader()
	defer r.close()
	for rest := s.arena.unread(&w.read); len(rest) > 0; rest = s.arena.unread(&w.read) {
		for len(rest) > 0 {
			slot := rest.slot()
			if _, picked := slices.BinarySearch(slots, slot); !picked {
				_, rest = rest.content()
				continue
			}
			r.reset()
			rest = r.add(rest)
			for i := range r.series {
				r.series[i].addTo(w.set, slot, &r.row)
			}
		}
	}
	return w.set
}

// WaitingPanelWindows returns the windows of some slots' waiting reports that end in a span. They are too few to be worth keeping.
func (l *Lane) WaitingPanelWindows(slots []uint32, ends clock.Span) *summary.Set {
	set := summary.NewSet()
	var row report.Row
	for _, slot := range slots {
		l.Waiting(slot, func(saved *Saved) {
			if ends.Contains(saved.At.End) {
				saved.addTo(set, slot, &row)
			}
		})
	}
	return set
}

func (s *Saved) addTo(set *summary.Set, slot uint32, row *report.Row) {
	if s.plain {
		set.AddPlain(slot, s.At, set.Plan(s.Layout), int64(s.dur), s.hidden)
	} else {
		set.Add(slot, s.At, s.Layout, s.Decode(row))
	}
}
