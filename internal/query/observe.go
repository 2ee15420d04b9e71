package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/observation"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query/ticketparse"
)

// overheard is a verdict's room. It keeps the answers to the rules that the observations need too, so that nothing is read twice.
type overheard struct {
	rules.Room
	hearing *hearing
	// own is the person's accounts, and audience how their streams fared. Each is nil until the rules ask for it.
	own      []account.Account
	audience *window.GridAnswer
}

func (h *hearing) overhear(room rules.Room) rules.Room {
	h.heard = overheard{Room: room, hearing: h}
	return &h.heard
}

func (r *overheard) Round(q rules.Question) (rules.Answer, error) {
	answer, err := r.Room.Round(q)
	if err != nil {
		return answer, err
	}
	person := []string{r.hearing.participant}
	if r.own == nil && slices.Equal(q.People, person) && q.Ends == rules.Reads(r.hearing.span) {
		r.own = slices.Clone(answer.Accounts)
	}
	if q.Windows != nil && answer.Windows != nil && len(answer.Windows.Grids) == len(q.Windows.Grids) {
		for i, grid := range q.Windows.Grids {
			if slices.Equal(grid.From, person) && grid.Relay == "" && grid.Span == episode.AudienceGrid(r.hearing.span).Span {
				r.audience = &answer.Windows.Grids[i]
			}
		}
	}
	return answer, nil
}

// observe adds the observations to the verdict of a hearing.
func (d *Service) observe(ctx context.Context, h *hearing, v *verdict.Verdict, opt Options) error {
	complaints, _ := opt.Complaints.Each()
	// Where there was no freeze, the other complaints are the ones to answer first.
	if len(complaints) > 1 && complaints[0] == verdict.OfFreeze && v.Side == verdict.None {
		complaints = append(complaints[1:], verdict.OfFreeze)
	}
	if len(complaints) > 0 {
		v.Reading.Complaint = complaints[0]
	}
	if len(complaints) > 1 {
		v.Reading.Complaints, _ = opt.Complaints.Each()
	}
	// Whether the finding rests on the panel does not depend on whom an observation counts.
	defer func(judged panelUse) { h.panel = judged }(h.panel)
	now := clock.Always.To
	if !h.closed() {
		now = d.now().UnixMilli()
	}
	err := observation.Add(v, &observation.Ticket{
		Participant: h.participant, Span: h.span, SpanInWords: ticketparse.Span{Span: h.span, Zone: h.zone}.ToTheSecond(), Complaints: complaints, Now: now,
		// A crowd that has only just joined has few reports, and owes many.
		Audience: max(h.audience(), h.first.Coverage.Missing),
		Accounts: h.heard.own, Registrations: h.first.Registrations, EarlierSessionAwaited: h.awaitsEarlierSession(),
	}, observedRoom{&h.heard, ctx})
	if !h.closed() {
		return nil // a verdict that says it can change is better without an observation than refused
	}
	return err
}

// observedRoom is an observation.Room. What is too large to read gives no observation, and never fails the verdict.
type observedRoom struct {
	*overheard
	ctx context.Context
}

func (r observedRoom) Accounts(participants []string) ([]account.Account, error) {
	answer, err := r.Round(rules.Question{People: participants, Ends: rules.Reads(r.hearing.span), Dispensable: true})
	return answer.Accounts, err
}

func (r observedRoom) Stays(participants []string) (stays []observation.Stay, _ error) {
	answer, err := r.hearing.ask(r.ctx, &scan.Question{People: participants})
	if err != nil {
		return nil, unlessTooLarge(err)
	}
	for _, m := range answer.People {
		stays = append(stays, observation.Stay{Participant: m.Participant, Name: m.Name, Span: m.Stay().Span, Open: m.Open})
	}
	return stays, nil
}

func (r observedRoom) Present(span clock.Span) (participants []string, crowd bool, _ error) {
	answer, err := r.hearing.ask(r.ctx, &scan.Question{Everyone: true, AtMost: smallRoomSessions, During: span})
	if err != nil {
		return nil, false, unlessTooLarge(err)
	}
	for _, m := range answer.People {
		if m.Stay().Overlaps(span) {
			participants = append(participants, m.Participant)
		}
	}
	return participants, answer.Populous, nil
}

func (r observedRoom) OnRelay(relay string, at int64, limit int) (participants []string, _ error) {
	attached := window.Attached{Relay: relay, At: at, Until: rules.Reads(r.hearing.span).To, Limit: limit}
	answer, err := r.Round(rules.Question{Windows: &window.Query{Attached: []window.Attached{attached}}})
	if err != nil || len(answer.Windows.Attached) == 0 {
		return nil, unlessTooLarge(err)
	}
	for _, a := range answer.Windows.Attached[0].First {
		participants = append(participants, a.Participant)
	}
	return participants, nil
}

func unlessTooLarge(err error) error {
	if apierr.Is(err, apierr.TooLarge) {
		return nil
	}
	return err
}

func (r observedRoom) Audience() ([]window.Series, error) {
	if r.audience != nil {
		return r.audience.Series(), nil
	}
	grid := episode.AudienceGrid(r.hearing.span)
	grid.From = []string{r.hearing.participant}
	return r.Grid(grid)
}

func (r observedRoom) Grid(grid window.Grid) ([]window.Series, error) {
	answer, err := r.Round(rules.Question{Windows: &window.Query{Grids: []window.Grid{grid}}})
	if err != nil || len(answer.Windows.Grids) == 0 {
		return nil, unlessTooLarge(err)
	}
	return answer.Windows.Grids[0].Series(), nil
}

func (r observedRoom) OfPanel() bool { return r.hearing.panel == panelCompared }

func (r observedRoom) Reports(ends clock.Span) (int, error) {
	answer, err := r.hearing.ask(r.ctx, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: ends}})
	if err != nil {
		return 0, err
	}
	return answer.Coverage.Reports, nil
}
