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
)

// A case that is not closed is judged every few seconds, and each of its jurors compares the whole room. During a fault of a keynote
// that costs as much as saving the reports. So such a case is followed on the room's panel, wherever that has witnesses enough.

// leastEstimated is the smallest audience of a sender or a relay whose faults the panel is trusted to show. It has about 16 of them.
const leastEstimated = 16 * panel.OneIn

// EstimateCase is JudgeCase on the panels of large rooms. If it used one, it is Estimated, and then must not close its case.
func (d *Service) EstimateCase(ctx context.Context, c incident.Case, mayClose bool) (Judgement, error) {
	_, ready := d.panelFrom()
	j, err := d.holdInquest(ctx, &inquest{Service: d, of: c, mayClose: mayClose, mayEstimate: ready})
	for i := 0; j.Estimated && i < len(j.Incidents); i++ {
		j.Incidents[i].MarkEstimated()
	}
	return j, err
}

// hearJury returns what some tickets say of a hearing's span, and the room as they saw it.
func (q *inquest) hearJury(ctx context.Context, h *hearing) ([]rules.Testimony, rules.Room, error) {
	hear := func(h *hearing) ([]rules.Testimony, rules.Room, error) {
		room := heeding(ctx, rounds(func(question *scan.Question) (*scan.Answer, error) { return h.ask(ctx, question) }))
		heard, err := rules.Inquiry{Room: room, Span: h.span, Others: h.others}.HearCounted()
		return heard, room, err
	}
	if narrowed := q.onPanel(ctx, h); narrowed != nil {
		heard, room, err := hear(narrowed)
		if err == nil && !slices.ContainsFunc(heard, blamesOnTooFew) {
			for i := range heard {
				scaleUp(&heard[i].Shared)
			}
			q.found.Estimated = true
			return heard, room, nil
		}
	}
	return hear(h)
}

// onPanel returns the same hearing on the room's panel, or nil if everybody must be heard. That is also left to meet any error.
func (q *inquest) onPanel(ctx context.Context, h *hearing) *hearing {
	if !q.mayEstimate || h.first.Lanes < 2 {
		return nil
	}
	// Counts by the second cost little, even of everybody.
	answer, err := h.ask(ctx, &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: h.span}}}})
	if err != nil || answer.Windows == nil {
		return nil
	}
	senders := sendersToEstimate(answer.Windows.Grids[0].Series(), q.of.Relay)
	if len(senders) == 0 {
		return nil
	}
	invited, err := q.guestsAmong(ctx, h, senders)
	if err != nil || invited == nil {
		return nil
	}
	narrowed := *h
	narrowed.subject = new(*h.subject)
	narrowed.room = &jurysPanel{Room: h.room, guests: invited}
	return &narrowed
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

// sendersToEstimate returns, in order, those whose audience is large enough. It returns none if the panel could miss a fault:
// somebody lost a sender with few viewers, as backstage, or the relay that is being judged has few.
func sendersToEstimate(all []window.Series, relay string) (senders []string) {
	audiences, lost, relayIsLarge := map[window.Stream]int64{}, map[string]bool{}, relay == ""
	for _, s := range all {
		var viewers int64
		for _, c := range s.Cells {
			viewers = max(viewers, c.WatchedMs/1000)
			if c.HitMs+c.QuietMs > 0 {
				lost[s.From] = true
			}
		}
		audiences[s.Stream] += viewers
		relayIsLarge = relayIsLarge || s.Relay == relay && viewers >= leastEstimated
	}
	for stream, viewers := range audiences {
		if viewers >= leastEstimated {
			senders = append(senders, stream.From)
			delete(lost, stream.From)
		}
	}
	if len(lost) > 0 || !relayIsLarge {
		return nil
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// blamesOnTooFew reports whether a testimony would make an incident of so few of the panel that they may be all who were hit.
func blamesOnTooFew(t rules.Testimony) bool {
	return (t.Side == verdict.Sender || t.Side == verdict.Relay) && max(t.Affected, t.AffectedThere) < leastOnRelay
}

func scaleUp(s *verdict.Shared) {
	for _, count := range []*int{&s.Affected, &s.Compared, &s.AffectedThere, &s.ComparedThere} {
		*count *= panel.OneIn
	}
}
