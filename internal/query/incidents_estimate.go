package query

import (
	"context"
	"slices"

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
	hear := func(onPanel bool) ([]rules.Testimony, rules.Room, error) {
		room := heeding(ctx, rounds(func(question *scan.Question) (*scan.Answer, error) {
			question.Panel = onPanel && question.Windows != nil
			return h.ask(ctx, question)
		}))
		heard, err := rules.Inquiry{Room: room, Span: h.span, Others: h.others}.HearCounted()
		return heard, room, err
	}
	if q.mayEstimate && h.first.Lanes > 1 && q.panelCovers(ctx, h) {
		heard, room, err := hear(true)
		if err == nil && !slices.ContainsFunc(heard, blamesOnTooFew) {
			for i := range heard {
				scaleUp(&heard[i].Shared)
			}
			q.found.Estimated = true
			return heard, room, nil
		}
	}
	return hear(false)
}

// panelCovers reports whether every sender whom anybody lost, and the case's relay if it has one, has so large an audience that the panel
// would show their fault. A stream with a few viewers, as backstage, may have none in the panel. Counts by the second cost little, even of everybody.
func (q *inquest) panelCovers(ctx context.Context, h *hearing) bool {
	answer, err := h.ask(ctx, &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: h.span}}}})
	if err != nil || answer.Windows == nil {
		return false // the judgement on everybody will meet the same error
	}
	audiences, lost, onRelay := map[window.Stream]int64{}, map[string]bool{}, int64(0)
	for _, s := range answer.Windows.Grids[0].Series() {
		var mostMs int64
		for _, c := range s.Cells {
			mostMs, lost[s.From] = max(mostMs, c.WatchedMs), lost[s.From] || c.HitMs+c.QuietMs > 0
		}
		audiences[s.Stream] += mostMs / 1000
		if q.of.Relay == "" || s.Relay == q.of.Relay {
			onRelay = max(onRelay, mostMs/1000)
		}
	}
	large := false
	for stream, viewers := range audiences {
		if viewers >= leastEstimated {
			large, lost[stream.From] = true, false
		}
	}
	for _, uncovered := range lost {
		if uncovered {
			return false
		}
	}
	return large && (q.of.Relay == "" || onRelay >= leastEstimated)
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
