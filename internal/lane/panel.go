package lane

import (
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// panelWindows is the windows of the panel's reports, in as much of a stretch as has been asked for.
type panelWindows struct {
	// catchingUp is as in windows.
	catchingUp sync.Mutex
	set        *summary.Set
	read       cursor
	// of is the Serial of the panel whose slots the set has.
	of uint64
}

// PanelWindows is Windows for the reports of the lane's panel, under their slots in its own roster.
func (s *Stretch) PanelWindows(panel *roster.Panel) *summary.Set {
	w := &s.panel
	w.catchingUp.Lock()
	defer w.catchingUp.Unlock()
	if w.of != panel.Serial {
		w.set, w.read, w.of = summary.NewSet(), cursor{}, panel.Serial
		w.set.KeepUntilSealed()
	}
	r := s.reader()
	defer r.close()
	for rest := s.arena.unread(&w.read); len(rest) > 0; rest = s.arena.unread(&w.read) {
		for len(rest) > 0 {
			slot, picked := panel.Own(rest.slot())
			if !picked {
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

// WaitingPanelWindows is WaitingWindows for the panel's reports, which are too few to be worth keeping.
func (l *Lane) WaitingPanelWindows(panel *roster.Panel, ends clock.Span) (sets []*summary.Set) {
	if l.waiting == 0 {
		return nil
	}
	var row report.Row
	for own, slot := range panel.Slots {
		l.Waiting(slot, func(saved *Saved) {
			if !ends.Contains(saved.At.End) {
				return
			}
			if sets == nil {
				sets = append(sets, summary.NewSet())
			}
			saved.addTo(sets[0], uint32(own), &row)
		})
	}
	return sets
}

func (s *Saved) addTo(set *summary.Set, slot uint32, row *report.Row) {
	if s.plain {
		set.AddPlain(slot, s.At, set.Plan(s.Layout), int64(s.dur), s.hidden)
	} else {
		set.Add(slot, s.At, s.Layout, s.Decode(row))
	}
}
