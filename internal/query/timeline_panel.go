package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
)

// jurorsPanel returns the panel from which a page's jurors come, or nil if the room's verdicts have none.
// A jury has no guests, so it needs the senders to be of the panel already.
func (s *sight) jurorsPanel(audience int) *rules.Panel {
	from := s.panelFrom()
	outside := func(u timeline.Uplink) bool { return !panel.Has(u.Session, u.Role) }
	if s.count != nil || audience <= from || slices.ContainsFunc(s.senders, outside) {
		return nil
	}
	noGuests := func() (*guests, error) { return &guests{windows: summary.NewSet()}, nil }
	ask := rounds(func(q *scan.Question) (*scan.Answer, error) {
		room := &panelRoom{Room: asRoom(s.room.rounds), convene: noGuests, judging: true, use: new(panelUse)}
		return room.Ask(s.ctx, q)
	})
	return &rules.Panel{
		Room: heeding(s.ctx, ask), OneIn: panel.OneIn, LeastHit: leastOnRelay * panel.OneIn, Senders: s.Senders(), Compares: s.needs&withPanelsCounts != 0,
	}
}

// asRoom is rounds that have their context already.
type asRoom rounds

func (ask asRoom) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) { return ask(q) }
