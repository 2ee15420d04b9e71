package query

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/panics"
)

// View is the part of a room to show step by step.
type View struct {
	// Span is five minutes long if an end is 0, and the room's last five minutes if both are.
	Span clock.Span
	// Step is in ms, and whole seconds. With 0 it is a second, or more for a long span.
	Step int64
	// Participant is the person to show. A timeline needs none.
	Participant string
	// ByRelay adds each track's audience on each relay.
	ByRelay bool
}

// visit is an opened room and a grid on it.
type visit struct {
	ctx  context.Context //nolint:containedctx // a visit is one request
	id   string
	grid timeline.Grid
	ask  rounds
	// round gives the context of one round. It is ctx, unless each has a deadline of its own.
	round func() (context.Context, context.CancelFunc)
	// others returns the other rooms on the relays, so that a shared episode gets the blame that its tickets do.
	others func(clock.Span) *others
	// panelFrom is the service's.
	panelFrom func() (audience int)
}

// gridOf fills in a view's defaults.
func (d *Service) gridOf(ctx context.Context, room string, view View) (_ timeline.Grid, err error) {
	span := view.Span
	switch {
	case span.From == 0 && span.To == 0:
		span, err = d.Extent(ctx, room)
		if err != nil {
			return timeline.Grid{}, err
		}
		span.From = max(span.From, span.To-timeline.DefaultLength)
	case span.From == 0:
		span.From = max(0, span.To-timeline.DefaultLength)
	case span.To == 0:
		span.To = span.From + timeline.DefaultLength
	}
	if err := checkSpan(span, timeline.MaxLength); err != nil {
		return timeline.Grid{}, err
	}
	return timeline.NewGrid(span, view.Step)
}

func (d *Service) visit(ctx context.Context, room string, view View) (*visit, error) {
	grid, err := d.gridOf(ctx, room, view)
	if err != nil {
		return nil, err
	}
	return d.visitGrid(ctx, room, grid)
}

func (d *Service) visitGrid(ctx context.Context, room string, grid timeline.Grid) (*visit, error) {
	opened, err := d.open(ctx, room)
	if err != nil {
		return nil, err
	}
	v := &visit{ctx: ctx, id: room, grid: grid, panelFrom: d.panelFrom}
	v.round = func() (context.Context, context.CancelFunc) { return ctx, func() {} }
	v.others = func(reads clock.Span) *others {
		return &others{ctx: ctx, relays: d.relays, cohorts: d.cohorts, room: room, reads: reads, read: map[relayvote.Want][]relayvote.Tally{}}
	}
	v.ask = func(q *scan.Question) (*scan.Answer, error) {
		ctx, cancel := v.round()
		defer cancel()
		answer, err := opened.Ask(ctx, q)
		if err != nil {
			return nil, err
		}
		passed := v.grid.To + readsAfter
		if q.Late != nil {
			passed = max(passed, q.Late.To)
		}
		answer.Watermark = d.shownWatermark(answer.Watermark, passed)
		return answer, checkKept(answer, v.grid.Span)
	}
	return v, nil
}

// timelineKey names the part of a timeline that is the same whichever person it shows.
type timelineKey struct {
	room    string
	grid    timeline.Grid
	byRelay bool
}

// Timeline shows a room step by step. In a storm many agents look at the same minutes, each with their own complainant, so they share the room's part.
func (d *Service) Timeline(ctx context.Context, room string, view View) (*timeline.Timeline, error) {
	grid, err := d.gridOf(ctx, room, view)
	if err != nil {
		return nil, err
	}
	var t timeline.Timeline
	var person *timeline.Person
	var parts errgroup.Group
	parts.Go(func() (err error) {
		defer panics.Panic("the timeline", &err)
		key := timelineKey{room, grid, view.ByRelay}
		t, err = d.timelines.do(ctx, key, func() (timeline.Timeline, error) { return d.roomTimeline(ctx, key) })
		return err
	})
	if view.Participant != "" {
		parts.Go(func() (err error) {
			defer panics.Panic("the timeline", &err)
			v, err := d.visitGrid(ctx, room, grid)
			if err == nil {
				person, err = v.person(view.Participant)
			}
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	t.Person = person
	return &t, nil
}

func (d *Service) roomTimeline(ctx context.Context, key timelineKey) (t timeline.Timeline, _ error) {
	v, err := d.visitGrid(ctx, key.room, key.grid)
	if err != nil {
		return t, err
	}
	s, err := v.look(withCensus | withSearch | withPanelsCounts)
	if err != nil {
		return t, err
	}
	t = timeline.Timeline{Room: key.room, Grid: key.grid, Census: s.census, Extent: s.extent, Watermark: s.watermark}
	var media errgroup.Group
	media.Go(func() (err error) {
		defer panics.Panic("the timeline", &err)
		t.Media, err = v.media(s, key.byRelay)
		s.SetMissing(&t.Media, &s.census)
		return err
	})
	t.EpisodesOmitted = !s.Affords(s.Stretches(s.senders, s.Leads()))
	if !t.EpisodesOmitted {
		var found rules.Faults
		found, t.OtherRoomsMissing, err = s.faults()
		t.Episodes = found.Episodes()
		for i := range t.Episodes {
			if e := &t.Episodes[i]; e.Panel > 0 {
				e.Sentence = withPanelClause(e.Sentence, "")
			}
		}
	}
	err = cmp.Or(media.Wait(), err)
	return t, err
}

// sight is what the lanes say of a visit's grid.
type sight struct {
	*timeline.Crowd
	// series is the answer to the grid of cells.
	cells   window.Grid
	series  []window.Series
	senders []timeline.Uplink
	census  timeline.Census
	// span is the grid's, and extent the room's.
	span, extent clock.Span
	watermark    int64
	needs        needs
	// lanes counts those that are in use at its time.
	lanes int
	// count is nil if the room is too large for a headcount. Named has the senders whom the counted sessions list.
	count *timeline.Headcount
	named []string
	// flooded says that the crowd leaves out a session, whose reports are too dear to read.
	flooded bool
	// unlisted is tollUnlisted, which both the rows and the search need.
	unlisted func() (*timeline.Toll, error)
	// room is for a search for shared episodes.
	room      foreseen
	ctx       context.Context //nolint:containedctx // it is its visit's
	others    func(clock.Span) *others
	panelFrom func() (audience int)
}

// needs is what a sight must serve besides its crowd.
type needs uint8

const (
	withCensus needs = 1 << iota
	withSearch
	// withEverybodysFault has a search for faults hear more tickets, for a page that gives each person's losses to them.
	withEverybodysFault
	// withPanelsCounts lets a very large room's episodes have the counts of its panel, as its verdicts do.
	withPanelsCounts
	// withoutHeadcount leaves even a small room to the windows, as an incident does.
	withoutHeadcount
	// withStatus is for a page that can be final. Like a verdict, it is refused once the other rooms that it needs have expired.
	withStatus
)

func (s *sight) thorough() bool { return s.needs&withEverybodysFault != 0 }

// look takes one round on a large room. It takes a second if the lanes do not all watch the same few senders, and more if a sender
// who makes no reports was lost. A small room's headcount takes two or three.
func (v *visit) look(need needs) (*sight, error) {
	q := &scan.CrowdQuestion{Grid: v.grid, Cells: v.grid.Cells(need&withSearch != 0), Census: need&withCensus != 0}
	if q.Cells.Span != v.grid.Span {
		q.Accounts = rules.Reads(v.grid.Span)
	}
	answer, err := v.ask(&scan.Question{Crowd: q})
	if err != nil {
		return nil, err
	}
	crowd := cmp.Or(answer.Crowd, &scan.Crowd{Vacant: true})
	series := crowd.Cells.Series()
	s := &sight{Crowd: timeline.NewCrowd(v.grid, &q.Cells, series), cells: q.Cells, series: series, span: v.grid.Span, extent: answer.Extent, watermark: answer.Watermark, room: foreseen{rounds: v.ask.projected("")}, others: v.others}
	s.ctx, s.needs, s.flooded, s.lanes = v.ctx, need, answer.Flooded, answer.Lanes-answer.Resting
	s.panelFrom, s.unlisted = v.panelFrom, sync.OnceValues(func() (*timeline.Toll, error) { return v.tollUnlisted(s) })
	if answer.Census != nil {
		s.census = *answer.Census
	}
	if !q.Accounts.Empty() {
		s.room = foreseen{rounds: s.room.rounds, people: crowd.Stage, ends: q.Accounts, accounts: answer.Accounts, seconds: timeline.NewSeconds(&q.Cells, series)}
	}
	senders := s.Senders()
	if !crowd.Has(senders) {
		answer, err = v.ask(&scan.Question{Uplink: &scan.UplinkQuestion{Participants: senders, Grid: v.grid}})
		if err != nil {
			return nil, err
		}
	}
	s.senders = slices.DeleteFunc(answer.Uplinks, func(u timeline.Uplink) bool { return !slices.Contains(senders, u.Participant) })
	if s.Hearsay, err = v.hearsay(s); err != nil {
		return nil, err
	}
	if err := v.countEveryone(s); err != nil || s.count != nil {
		return s, err
	}
	return s, v.followCrashes(s)
}

// Moment shows a room in the second that holds a time.
func (d *Service) Moment(ctx context.Context, room string, at int64) (*timeline.Moment, error) {
	v, err := d.visit(ctx, room, View{Span: clock.Instant(max(at, 1))})
	if err != nil {
		return nil, err
	}
	s, err := v.look(withCensus)
	if err != nil {
		return nil, err
	}
	m := &timeline.Moment{Room: room, Grid: v.grid, Watermark: s.watermark, Census: s.census}
	count := s.count
	m.Media, err = v.media(s, true)
	if err == nil && count == nil {
		count, err = v.sample(s)
	}
	if err != nil {
		return nil, err
	}
	count.List(m)
	return m, nil
}

// Extent returns the time from a room's first join to its latest report, as far as it has come and is kept.
func (d *Service) Extent(ctx context.Context, room string) (clock.Span, error) {
	kept, _, err := d.extents(ctx, room)
	return kept, err
}

// extents also returns the whole, with the time that has expired or is about to.
func (d *Service) extents(ctx context.Context, room string) (kept, whole clock.Span, _ error) {
	opened, err := d.open(ctx, room)
	if err != nil {
		return kept, whole, err
	}
	answer, err := opened.Ask(ctx, &scan.Question{Extent: true})
	if err != nil {
		return kept, whole, err
	}
	// One wild timestamp must not move the view away from the room.
	to := max(answer.Extent.From+1, min(answer.Extent.To, d.now().UnixMilli()+1))
	whole = clock.Span{From: answer.Extent.From, To: to}
	return clock.Span{From: max(whole.From, min(answer.Expired+timeline.DefaultLength, to-1)), To: to}, whole, nil
}

// Episodes lists a room's shared episodes. The span has the defaults of a View's.
func (d *Service) Episodes(ctx context.Context, room string, span clock.Span) (*timeline.Episodes, error) {
	return d.episodes(ctx, room, span, false)
}

// AllEpisodes is Episodes with the viewers' own.
func (d *Service) AllEpisodes(ctx context.Context, room string, span clock.Span) (*timeline.Episodes, error) {
	return d.episodes(ctx, room, span, true)
}

func (d *Service) episodes(ctx context.Context, room string, span clock.Span, viewers bool) (*timeline.Episodes, error) {
	v, err := d.visit(ctx, room, View{Span: span})
	if err != nil {
		return nil, err
	}
	need := withSearch | withCensus
	if viewers {
		need |= withEverybodysFault
	}
	s, err := v.look(need)
	if err != nil {
		return nil, err
	}
	faults, alone, err := s.faults()
	if err != nil {
		return nil, err
	}
	found := &timeline.Episodes{Room: room, Span: v.grid.Span, Watermark: s.watermark, Episodes: faults.Episodes(), OtherRoomsMissing: alone}
	found.ViewersOmitted = viewers && s.count == nil
	if viewers && s.count != nil {
		found.Viewers = s.count.Unshared(faults.Contestants())
	}
	return found, nil
}

// Person shows one participant step by step.
func (d *Service) Person(ctx context.Context, room string, view View) (*timeline.Person, error) {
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
	// The rules read more than the grid shows, and the same round serves both.
	standing := &standing{rounds: v.ask, span: v.grid.Span}
	room := foreseen{rounds: rounds(standing.ask).projected(participant), people: []string{participant}, ends: rules.Reads(v.grid.Span)}
	answer, err := standing.ask(&scan.Question{People: room.people, Accounts: &scan.AccountsQuestion{Participants: room.people, Ends: room.ends}})
	if err != nil {
		return nil, err
	}
	if len(answer.People) == 0 {
		return nil, unknownParticipant(v.id, participant)
	}
	room.accounts = answer.Accounts
	shown := room.accountsOf(room.people, timeline.SenderReads(v.grid))
	episodes, losses, err := rules.Episodes(heeding(v.ctx, room), participant, v.grid.Span)
	if err != nil {
		return nil, err
	}
	sessions, err := v.ask.allSessions(participant, answer)
	if err != nil {
		return nil, err
	}
	newest := sessionAt(sessions, v.grid.Span)
	p := &timeline.Person{Room: v.id, Participant: participant, Name: newest.Name, Role: newest.Role, Grid: v.grid, Episodes: episodes}
	p.Watermark, p.Status = answer.Watermark, standing.status()
	for _, m := range sessions {
		stay := timeline.Stay{Session: m.Session, Joined: m.From}
		if !m.Open {
			stay.Left = m.To
		}
		p.Stays = append(p.Stays, stay)
	}
	p.SetReports(shown, losses)
	return p, nil
}
