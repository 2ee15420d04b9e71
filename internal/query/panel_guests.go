package query

import (
	"context"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// mostPanelSenders bounds the reports that a ticket reads for its guests. Whoever takes in more is compared with everybody.
const mostPanelSenders = 64

// guests are the sessions that join the panel for one verdict: the person's, and those of any viewer whose streams they took in.
// They may be in any lane. So their windows are made here, from their reports, and no lane has to change as a viewer begins to send.
type guests struct {
	roster  roster.Roster
	windows *summary.Set
}

// guestsOf is given the person's own accounts. It returns nil if the guests are too much to read.
func (d *Service) guestsOf(ctx context.Context, h *hearing, own scan.Accounts) (*guests, error) {
	g, err := d.guestsAmong(ctx, h, slices.DeleteFunc(takenIn(own), func(sender string) bool { return sender == h.participant }))
	if g == nil {
		return nil, err
	}
	return g, g.admit(own)
}

// guestsAmong is guestsOf for some senders alone.
func (d *Service) guestsAmong(ctx context.Context, h *hearing, senders []string) (*guests, error) {
	if len(senders) > mostPanelSenders {
		return nil, nil
	}
	sessions, err := d.outsidePanel(ctx, h, senders)
	if err != nil {
		return nil, err
	}
	g := &guests{windows: summary.NewSet()}
	for _, sender := range slices.Sorted(maps.Keys(sessions)) {
		accounts := &scan.AccountsQuestion{Participants: []string{sender}, Ends: rules.Reads(h.span)}
		answer, err := h.ask(ctx, &scan.Question{Accounts: accounts, Sessions: map[string][]string{sender: sessions[sender]}, Whole: sender})
		switch {
		case apierr.Is(err, apierr.TooLarge):
			return nil, nil
		case err != nil:
			return nil, err
		}
		if err := g.admit(answer.Accounts); err != nil {
			return nil, err
		}
	}
	return g, nil
}

// takenIn returns, in order, those whose streams some sessions' reports list.
func takenIn(accounts scan.Accounts) []string {
	senders := map[string]bool{}
	var layout *report.Layout
	for i := range accounts {
		for _, row := range accounts[i].Rows {
			if row.Layout == layout {
				continue
			}
			layout = row.Layout
			for t := range layout.Shape.Received {
				senders[layout.Shape.Received[t].From] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(senders))
}

// outsidePanel returns, by participant, those of some people's sessions that the panel lacks. It may have some of other times too.
func (d *Service) outsidePanel(ctx context.Context, h *hearing, people []string) (map[string][]string, error) {
	sessions := map[string][]string{}
	add := func(session, participant string, role report.Role) {
		if !panel.Has(session, role) && slices.Contains(people, participant) {
			sessions[participant] = append(sessions[participant], session)
		}
	}
	for i := range h.first.Accounts {
		s := &h.first.Accounts[i].Session
		add(s.ID, s.Participant, s.Role)
	}
	unknown := slices.DeleteFunc(slices.Clone(people), func(p string) bool { return slices.Contains(h.first.people, p) })
	if len(unknown) == 0 {
		return sessions, nil
	}
	d.noteStage(h.id, unknown)
	answer, err := h.ask(ctx, &scan.Question{People: unknown})
	for i := 0; err == nil && i < len(answer.People); i++ {
		m := &answer.People[i]
		add(m.Session, m.Participant, m.Role)
	}
	return sessions, err
}

// admit adds those of some whole accounts that the panel lacks.
func (g *guests) admit(accounts scan.Accounts) error {
	var row report.Row
	for i := range accounts {
		a := &accounts[i]
		if panel.Has(a.Session.ID, a.Session.Role) || len(a.Rows) == 0 {
			continue
		}
		slot, _ := g.roster.Add(a.Session)
		for _, r := range a.Rows {
			if err := row.Decode(r.Bytes, r.Layout.Columns); err != nil {
				return err
			}
			g.windows.Add(slot, r.At, r.Layout, &row)
		}
	}
	return nil
}

// addTo adds their answer to that of the panel's lanes.
func (g *guests) addTo(answer *window.Answer, q *window.Query) {
	answer.Merge(window.Ask(q, &g.roster, []*summary.Set{g.windows}))
}
