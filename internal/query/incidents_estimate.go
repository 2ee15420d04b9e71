package query

import (
	"context"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// A case that is not closed is judged every few seconds, and each of its jurors compares the whole room. During a fault of a keynote
// that costs as much as saving the reports. So such a case is followed on the room's panel, wherever that has witnesses enough.

// leastEstimated is the smallest audience of a sender or a relay whose faults the panel is trusted to show. It has about 16 of them.
const leastEstimated = 16 * panel.OneIn

// EstimateCase is JudgeCase on the panels of large rooms. If it used one, it is Estimated, and then must not close its case.
func (d *Service) EstimateCase(ctx context.Context, c incident.Case, mayClose bool) (Judgement, error) {
	j, err := d.holdInquest(ctx, &inquest{Service: d, of: c, mayClose: mayClose, mayEstimate: true})
	for i := 0; j.Estimated && i < len(j.Incidents); i++ {
		j.Incidents[i].MarkEstimated()
	}
	return j, err
}

func roomOf(ctx context.Context, h *hearing) rules.Room {
	return heeding(ctx, rounds(func(question *scan.Question) (*scan.Answer, error) { return h.ask(ctx, question) }))
}

// hearCounted returns what some tickets say of a hearing's span.
func hearCounted(ctx context.Context, h *hearing) ([]rules.Testimony, error) {
	return rules.Inquiry{Room: roomOf(ctx, h), Span: h.span, Others: h.others}.HearCounted()
}

// hearJury is hearCounted at the least cost that the inquest allows. It also returns the hearing that was used, which may be on the panel.
func (q *inquest) hearJury(ctx context.Context, h *hearing) ([]rules.Testimony, *hearing, error) {
	counts, err := q.countsIfLarge(ctx, h)
	if err != nil {
		return nil, h, err
	}
	if counts == nil {
		heard, err := hearCounted(ctx, h)
		return heard, h, err
	}
	narrowed, err := q.onPanel(ctx, h, counts)
	if err != nil {
		return nil, h, err
	}
	if narrowed != nil {
		heard, err := q.recallOrHear(ctx, narrowed, counts)
		if err != nil || !slices.ContainsFunc(heard, blamesOnTooFew) {
			q.found.Estimated = true
			return scaledUp(heard), narrowed, err
		}
	}
	heard, err := q.recallOrHear(ctx, h, counts)
	return heard, h, err
}

// countsIfLarge returns everybody's counts by the second, which cost little, if they can spare the hearing a dear jury.
func (q *inquest) countsIfLarge(ctx context.Context, h *hearing) ([]window.Series, error) {
	if h.first.Lanes < 2 || !q.mayEstimate && !q.sharesJuries(h) {
		return nil, nil
	}
	answer, err := h.ask(ctx, &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: h.span}}}})
	switch {
	case apierr.Is(err, apierr.TooLarge):
		return nil, nil
	case err != nil || answer.Windows == nil:
		return nil, err
	}
	if counts := answer.Windows.Grids[0].Series(); len(widelyWatched(counts)) > 0 {
		return counts, nil
	}
	return nil, nil
}

// onPanel returns the same hearing on the room's panel, or nil if everybody must be heard.
func (q *inquest) onPanel(ctx context.Context, h *hearing, counts []window.Series) (*hearing, error) {
	senders := widelyWatched(counts)
	if !q.mayEstimate || panelCouldMiss(counts, senders, q.of.Relay) {
		return nil, nil
	}
	invited, err := q.guestsAmong(ctx, h, senders)
	if err != nil || invited == nil {
		return nil, err
	}
	narrowed := *h
	narrowed.subject = new(*h.subject)
	narrowed.room = &jurysPanel{Room: h.room, guests: invited}
	return &narrowed, nil
}

// jurysPanel is a room whose windows are those of its panel and of its senders. Its jurors ask it side by side.
type jurysPanel struct {
	Room
	mu     sync.Mutex
	guests *guests
}

func (p *jurysPanel) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	narrowed := *q
	narrowed.Panel = q.Windows != nil
	answer, err := p.Room.Ask(ctx, &narrowed)
	if err == nil && answer.Windows != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.guests.addTo(answer.Windows, q.Windows)
	}
	return answer, err
}

func mostViewers(s *window.Series) (viewers int64) {
	for _, c := range s.Cells {
		viewers = max(viewers, c.WatchedMs/1000)
	}
	return viewers
}

// widelyWatched returns, in order, the senders whose audience is large enough for a panel.
func widelyWatched(counts []window.Series) (senders []string) {
	audiences := map[window.Stream]int64{}
	for i := range counts {
		audiences[counts[i].Stream] += mostViewers(&counts[i])
	}
	for stream, viewers := range audiences {
		if viewers >= leastEstimated {
			senders = append(senders, stream.From)
		}
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// panelCouldMiss reports whether somebody lost any other sender, as one who is watched backstage, or the case is of a relay with few viewers.
func panelCouldMiss(counts []window.Series, widelyWatched []string, relay string) bool {
	otherIsLost := slices.ContainsFunc(counts, func(s window.Series) bool {
		return !slices.Contains(widelyWatched, s.From) && slices.ContainsFunc(s.Cells, func(c window.Cell) bool { return c.HitMs+c.QuietMs > 0 })
	})
	relayIsSmall := relay != "" && !slices.ContainsFunc(counts, func(s window.Series) bool { return s.Relay == relay && mostViewers(&s) >= leastEstimated })
	return otherIsLost || relayIsSmall
}

// blamesOnTooFew reports whether a testimony would make an incident of so few of the panel that they may be all who were hit.
func blamesOnTooFew(t rules.Testimony) bool {
	return (t.Side == verdict.Sender || t.Side == verdict.Relay) && max(t.Affected, t.AffectedThere) < leastOnRelay
}

func scaledUp(heard []rules.Testimony) []rules.Testimony {
	heard = slices.Clone(heard)
	for i := range heard {
		t := &heard[i]
		for _, count := range []*int{&t.Affected, &t.Compared, &t.AffectedThere, &t.ComparedThere} {
			*count *= panel.OneIn
		}
	}
	return heard
}
