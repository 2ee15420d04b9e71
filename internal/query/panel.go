package query

import (
	"context"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

// In a large room a verdict compares only the panel, so that its cost does not grow with the room. The rules see a room that has
// nobody else, and weigh its witnesses as they would there, but that a few who are hit together need not share a link.
// Scaling the counts up would have them take one witness for a crowd.
//
// Whether the panel is used follows from the reports that the verdict reads, like the finding itself:
//
//   - The person only watches. A sender's episodes are sought in their audience, where a panel could miss a small part.
//   - The audience is large, in the span or in the person's part of it.
//   - Each of the rules' comparisons finds enough witnesses in the panel. At the first that does not, they begin again with everybody.
//   - Another draw of the panel would get the same blame. The rules see to that, and otherwise begin again too.
//
// Changing any of it needs a new rules.Version.

// leastOnRelay of the panel must be compared on the relay of an episode. The rules take as many to settle that a relay worked.
const leastOnRelay = 10

// Panels is a Rooms that has a say in the use of panels. Any other has one from panel.From on.
type Panels interface {
	// PanelFrom returns the audience above which a verdict uses one.
	PanelFrom() (audience int)
}

func (d *Service) panelFrom() (audience int) {
	if panels, has := d.rooms.(Panels); has {
		return panels.PanelFrom()
	}
	return panel.From
}

// panelUse is what came of the panel in a hearing.
type panelUse int

const (
	noPanel panelUse = iota
	panelCompared
)

func (h *hearing) ofPanel() bool { return h.panel == panelCompared }

// narrowedToPanel returns a hearing whose witnesses are the panel's, and its room. It returns nil if the room is sure not to use one.
func (d *Service) narrowedToPanel(ctx context.Context, everybody hearing) (*hearing, *panelRoom) {
	from := d.panelFrom()
	own := everybody.first.Accounts.Of(everybody.participant)
	attended := reportedIn(own, everybody.span)
	if perSecond(everybody.first.Coverage.Reports, attended) <= from || !onlyWatches(own) {
		return nil, nil
	}
	h := everybody
	room := &panelRoom{Room: h.room, judging: true, use: &h.panel}
	room.convene = sync.OnceValues(func() (*guests, error) {
		if large, err := everybody.audienceOver(ctx, from, attended); !large {
			return nil, err
		}
		return d.guestsOf(ctx, &everybody, own)
	})
	h.subject = new(*h.subject)
	h.room = room
	return &h, room
}

// reportedIn returns the part of a span from the first of some sessions' reports in it to the last, or all of it if there is none.
func reportedIn(accounts scan.Accounts, span clock.Span) (part clock.Span) {
	for i := range accounts {
		for _, row := range accounts[i].Rows {
			if span.Contains(row.At.End) {
				part = part.Cover(clock.Instant(row.At.End))
			}
		}
	}
	if part.Empty() {
		return span
	}
	return part
}

// perSecond counts a second that is begun as a whole one, so that it is no more than the sessions that report once a second.
func perSecond(reports int, in clock.Span) int { return reports / int((in.Length()+999)/1000) }

// onlyWatches reports whether somebody is a viewer in all of their sessions that count: those with reports, or else the silent ones.
func onlyWatches(accounts scan.Accounts) bool {
	reported := slices.ContainsFunc(accounts, func(a scan.Packed) bool { return len(a.Rows) > 0 })
	return !slices.ContainsFunc(accounts, func(a scan.Packed) bool {
		sends := slices.ContainsFunc(a.Rows, func(row account.Row) bool { return len(row.Layout.Shape.Sent) > 0 })
		return sends || panel.OnStage(a.Session.Role) && (len(a.Rows) > 0 || !reported)
	})
}

// audienceOver reports whether more than so many reported in an average second of the span, or else of a part of it.
// A span can reach back to before the room filled, or on into the future. Only then does this take a round.
func (h *hearing) audienceOver(ctx context.Context, least int, part clock.Span) (bool, error) {
	if perSecond(h.first.Coverage.Reports, h.span) > least {
		return true, nil
	}
	answer, err := h.ask(ctx, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: part}})
	return err == nil && perSecond(answer.Coverage.Reports, part) > least, err
}

// panelRoom is a room whose windows are those of its panel and of one verdict's guests.
type panelRoom struct {
	Room
	// convene is put off until the windows are first asked, as many tickets never do. It returns nil if everybody is to be compared.
	convene func() (*guests, error)
	// judging says that the finding is still to be made. What is asked later must not decide on whom it rests.
	judging bool
	use     *panelUse
}

func (p *panelRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	// A sample of the witnesses lies in the panel's lanes, which spares the others that question too.
	ofWitnesses := q.Windows != nil || q.Sessions != nil && *p.use == panelCompared
	if !ofWitnesses {
		return p.Room.Ask(ctx, q)
	}
	guests, err := p.convene()
	switch {
	case err != nil:
		return nil, err
	case guests == nil:
		return p.Room.Ask(ctx, q)
	}
	*p.use = panelCompared
	narrowed := *q
	narrowed.Panel = true
	answer, err := p.Room.Ask(ctx, &narrowed)
	if err != nil || answer.Windows == nil {
		return answer, err
	}
	guests.addTo(answer.Windows, q.Windows)
	for i := range answer.Windows.Probes {
		got := &answer.Windows.Probes[i]
		*got = *got.Spelled()
		if p.judging && tooFew(&q.Windows.Probes[i], got) {
			return nil, rules.ErrThinPanel
		}
	}
	return answer, nil
}

// tooFew reports whether a probe compares witnesses on an episode, and finds too few on its relay.
func tooFew(probe *window.Probe, answer *window.ProbeAnswer) bool {
	compares := probe.Roll == 0 && slices.ContainsFunc(probe.Streams, func(s window.Probed) bool { return s.Lost })
	enough := slices.ContainsFunc(answer.Turnouts, func(t window.Turnout) bool { return t.Relay == probe.Near && t.Compared >= leastOnRelay })
	return compares && !enough
}
