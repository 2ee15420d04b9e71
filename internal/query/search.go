package query

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

// searchesAtOnce is more stretches than a timeline of the default length has as a rule.
const searchesAtOnce = 8

// searchMargin, in ms, is judged with a stretch. The rules read less around a short span, and could then tell less than a ticket does.
const searchMargin = 10_000

// surveysAfter a juror's span, in ms, the other rooms may be read. A relay that fails its people in turn shows only over so long,
// and a juror's brief ticket must find of it what one on the page's whole span would.
const surveysAfter = relayvote.ChronicSeconds*1000 + readsAfter

// faults returns what the room's tickets say of the sight's span, and whether some were judged without the other rooms on their relays.
func (s *sight) faults() (_ rules.Faults, alone bool, _ error) {
	stretches, leads, err := s.leads()
	if err != nil {
		return rules.Faults{}, false, err
	}
	heard, expired, audience := make([][]rules.Testimony, len(stretches)), make([]bool, len(stretches)), s.MostViewers()
	panel, searched := s.jurorsPanel(audience), s.span.Widen(searchMargin, searchMargin)
	var mu sync.Mutex
	var consulted []*others
	var searches errgroup.Group
	searches.SetLimit(searchesAtOnce)
	for i, stretch := range stretches {
		searches.Go(func() (err error) {
			defer panics.Panic("the search for episodes", &err)
			room, stretch := s.room, stretch.Widen(searchMargin, searchMargin)
			hear := func(in rules.Inquiry) ([]rules.Testimony, error) { return in.Hear(leads[i]) }
			if s.count == nil {
				hear = func(in rules.Inquiry) ([]rules.Testimony, error) { return in.HearCounted(leads[i]...) }
				if room, err = s.foresee(stretch); err != nil {
					return err
				}
			}
			inquiry := rules.Inquiry{Room: heeding(s.ctx, room), Span: stretch, Audience: audience, Thorough: s.thorough(), Panel: panel}
			inquiry.OthersAround = func(span clock.Span) relayvote.Others {
				o := s.others(span.Widen(readsBefore, surveysAfter).Intersect(rules.Reads(searched).Widen(readsBefore, 0)))
				mu.Lock()
				defer mu.Unlock()
				consulted = append(consulted, o)
				return o
			}
			heard[i], err = hear(inquiry)
			// Other rooms are read from further back than the timeline shows, so they expire before it does.
			if expired[i] = apierr.Is(err, apierr.Expired) && s.needs&withStatus == 0; expired[i] {
				inquiry.OthersAround = nil
				heard[i], err = hear(inquiry)
			}
			return err
		})
	}
	err = searches.Wait()
	found := rules.FaultsIn(slices.Concat(heard...))
	found.Shared = slices.DeleteFunc(found.Shared, func(t rules.Testimony) bool { return !s.span.Overlaps(clock.Span{From: t.Start, To: t.End}) })
	return found, slices.Contains(expired, true) || slices.ContainsFunc(consulted, func(o *others) bool { return o.gap != nil }), err
}

// leads returns the stretches to search, and the leads that are known of each. A room that is too large for a headcount gets most of its own from the windows.
func (s *sight) leads() (stretches []clock.Span, leads [][]*rules.Lead, _ error) {
	if s.count != nil {
		stretches, leads = timeline.InStretches(s.count.Leads(), s.span)
		return stretches, leads, nil
	}
	unlisted, err := s.unlisted()
	if err != nil {
		return nil, nil, err
	}
	further := append(s.Leads(), s.UnconnectedLeads(unlisted, s.thorough())...)
	stretches = s.Stretches(s.senders, further)
	for _, stretch := range stretches {
		leads = append(leads, slices.DeleteFunc(slices.Clone(further), func(l *rules.Lead) bool { return !stretch.Contains(l.Span.From) }))
	}
	return stretches, leads, nil
}

// foresee returns a room that has the seconds of a stretch, and its senders' reports. It takes a round if the sight's steps are longer.
func (s *sight) foresee(stretch clock.Span) (foreseen, error) {
	room := s.room
	if room.seconds == nil {
		grid := rules.AudienceGrid(stretch)
		q := &scan.Question{Windows: &window.Query{Grids: []window.Grid{grid}}}
		if senders := s.Senders(); len(senders) <= scan.MaxStage {
			room.people, room.ends = senders, rules.Reads(stretch)
			q.Accounts = &scan.AccountsQuestion{Participants: senders, Ends: room.ends}
		}
		answer, err := room.rounds(q)
		if err != nil || answer.Windows == nil {
			return room, err
		}
		room.accounts, room.seconds = answer.Accounts, timeline.NewSeconds(&grid, answer.Windows.Grids[0].Series())
	}
	room.seconds = room.seconds.Among(s.senders)
	return room, nil
}
