package desk

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/contain"
	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/rules"
	"example.com/freezeframe/internal/core/survey"
	"example.com/freezeframe/internal/core/timeline"
	"example.com/freezeframe/internal/core/verdict"
)

// View is the part of a room to show step by step.
type View struct {
	// Span is five minutes long if an end is 0, and the room's last five minutes if both are.
	Span clock.Span
	// Step is in ms, and whole seconds. With 0 it is a second, or more for a long span.
	Step int64
	// Participant is the person to show. A timeline needs none.
	Participant string
}

// visit is an opened room and a grid on it.
type visit struct {
	id   string
	grid timeline.Grid
	ask  rounds
	// overview is the room's extent and watermark before any other round.
	overview *survey.Answer
}

func (d *Desk) visit(ctx context.Context, room string, view View) (*visit, error) {
	opened, err := d.open(ctx, room)
	if err != nil {
		return nil, err
	}
	v := &visit{id: room}
	if v.overview, err = opened.Ask(ctx, &survey.Question{Extent: true}); err != nil {
		return nil, err
	}
	span := view.Span
	switch extent := v.overview.Extent; {
	case span.From == 0 && span.To == 0:
		// One wild timestamp must not move the view away from the room.
		span.To = max(extent.From+1, min(extent.To, d.now().UnixMilli()+1))
		span.From = max(extent.From, span.To-timeline.DefaultLength, min(v.overview.Expired+timeline.DefaultLength, span.To-1))
	case span.From == 0:
		span.From = max(0, span.To-timeline.DefaultLength)
	case span.To == 0:
		span.To = span.From + timeline.DefaultLength
	}
	if err := checkSpan(span, timeline.MaxLength); err != nil {
		return nil, err
	}
	if v.grid, err = timeline.NewGrid(span, view.Step); err != nil {
		return nil, err
	}
	v.overview.Watermark = d.shownWatermark(v.overview.Watermark, v.grid.To)
	v.ask = func(q *survey.Question) (*survey.Answer, error) {
		answer, err := opened.Ask(ctx, q)
		if err != nil {
			return nil, err
		}
		return answer, checkKept(answer, v.grid.Span)
	}
	return v, nil
}

// Timeline shows a room step by step.
func (d *Desk) Timeline(ctx context.Context, room string, view View) (*timeline.Timeline, error) {
	v, err := d.visit(ctx, room, view)
	if err != nil {
		return nil, err
	}
	t := &timeline.Timeline{Room: room, Grid: v.grid, Extent: v.overview.Extent, Watermark: v.overview.Watermark}
	var parts errgroup.Group
	parts.Go(func() (err error) {
		defer contain.Panic("the timeline", &err)
		crowd, senders, err := v.crowd(&t.Census)
		if err != nil {
			return err
		}
		parts.Go(func() (err error) {
			defer contain.Panic("the timeline", &err)
			t.Media = crowd.Media(senders)
			return nil
		})
		stretches := crowd.Stretches(senders)
		if t.EpisodesOmitted = !crowd.Affords(stretches); !t.EpisodesOmitted {
			t.Episodes, err = v.episodes(stretches)
		}
		return err
	})
	if view.Participant != "" {
		parts.Go(func() (err error) {
			defer contain.Panic("the timeline", &err)
			t.Person, err = v.person(view.Participant)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	return t, nil
}

// crowd takes two rounds, as only the viewers' reports say who the senders are. It fills in the census, if there is one.
func (v *visit) crowd(census *timeline.Census) (*timeline.Crowd, []timeline.Uplink, error) {
	q := &survey.Question{Windows: v.grid.Query()}
	if census != nil {
		q.Census = &v.grid
	}
	answer, err := v.ask(q)
	if err != nil {
		return nil, nil, err
	}
	if answer.Census != nil {
		*census = *answer.Census
	}
	crowd := timeline.NewCrowd(v.grid, answer.Windows)
	if answer, err = v.ask(&survey.Question{Uplink: &survey.UplinkQuestion{Participants: crowd.Senders(), Grid: v.grid}}); err != nil {
		return nil, nil, err
	}
	return crowd, answer.Uplinks, nil
}

func (v *visit) episodes(stretches []clock.Span) ([]verdict.Shared, error) {
	found := make([][]verdict.Shared, len(stretches))
	var searches errgroup.Group
	for i, stretch := range stretches {
		searches.Go(func() (err error) {
			defer contain.Panic("the search for episodes", &err)
			found[i], err = rules.SharedEpisodes(v.ask, stretch)
			return err
		})
	}
	err := searches.Wait()
	return slices.Concat(found...), err
}

// Moment shows a room in the second that holds a time.
func (d *Desk) Moment(ctx context.Context, room string, at int64) (*timeline.Moment, error) {
	v, err := d.visit(ctx, room, View{Span: clock.Instant(max(at, 1))})
	if err != nil {
		return nil, err
	}
	m := &timeline.Moment{Room: room, Grid: v.grid, Watermark: v.overview.Watermark}
	crowd, senders, err := v.crowd(&m.Census)
	if err != nil {
		return nil, err
	}
	m.Media = crowd.Media(senders)
	answer, err := v.ask.Ask(crowd.MomentQuery(senders))
	if err != nil {
		return nil, err
	}
	m.SetHit(answer)
	return m, nil
}

// Episodes lists a room's shared episodes. The span has the defaults of a View's.
func (d *Desk) Episodes(ctx context.Context, room string, span clock.Span) (*timeline.Episodes, error) {
	v, err := d.visit(ctx, room, View{Span: span})
	if err != nil {
		return nil, err
	}
	crowd, senders, err := v.crowd(nil)
	if err != nil {
		return nil, err
	}
	episodes, err := v.episodes(crowd.Stretches(senders))
	if err != nil {
		return nil, err
	}
	return &timeline.Episodes{Room: room, Span: v.grid.Span, Watermark: v.overview.Watermark, Episodes: episodes}, nil
}

// Person shows one participant step by step.
func (d *Desk) Person(ctx context.Context, room string, view View) (*timeline.Person, error) {
	v, err := d.visit(ctx, room, view)
	if err != nil {
		return nil, err
	}
	return v.person(view.Participant)
}

func (v *visit) person(participant string) (*timeline.Person, error) {
	if err := checkID("participant", participant); err != nil {
		return nil, err
	}
	who := []string{participant}
	answer, err := v.ask(&survey.Question{People: who, Accounts: &survey.AccountsQuestion{Participants: who, Ends: v.grid.Widen(0, timeline.Context)}})
	if err != nil {
		return nil, err
	}
	if len(answer.People) == 0 {
		return nil, unknownParticipant(v.id, participant)
	}
	episodes, losses, err := rules.Episodes(v.ask, participant, v.grid.Span)
	if err != nil {
		return nil, err
	}
	newest := latest(answer.People)
	p := &timeline.Person{Room: v.id, Participant: participant, Name: newest.Name, Role: newest.Role, Grid: v.grid, Episodes: episodes}
	for _, m := range answer.People {
		stay := timeline.Stay{Session: m.Session, Joined: m.From}
		if !m.Open {
			stay.Left = m.To
		}
		p.Stays = append(p.Stays, stay)
	}
	p.SetReports(answer.Accounts.Unpack(), losses)
	return p, nil
}
