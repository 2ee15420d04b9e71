package query

import (
	"context"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Summary tells how an event went. The span's ends may be those of clock.Always.
func (d *Service) Summary(ctx context.Context, room string, span clock.Span) (*timeline.Summary, error) {
	span, cutFrom, expiring, err := d.eventSpan(ctx, room, span)
	if err != nil {
		return nil, err
	}
	v, err := d.visit(ctx, room, View{Span: span})
	if err != nil {
		return nil, err
	}
	settled := v.watchStatus(v.grid.Span)
	s, err := v.look(withCensus | withSearch | withEverybodysFault | withStatus)
	if err != nil {
		return nil, err
	}
	summary := &timeline.Summary{Room: room, Span: span, CutFrom: cutFrom, Watermark: s.watermark}
	for step := range s.census.Reports {
		summary.Reports += s.census.Reports[step]
		summary.Expected += s.census.Expected[step]
	}
	faults, alone, err := s.faults()
	if err != nil {
		return nil, err
	}
	question := &timeline.TollQuestion{Span: span, Faults: faults.Contestants()}
	toll, err := v.toll(s, question)
	if err != nil {
		return nil, err
	}
	summary.SetToll(toll, question.Grid, faults.Episodes())
	summary.OtherRoomsMissing = alone
	summary.Status, err = settled()
	if err != nil {
		return nil, err
	}
	if expiring && summary.Status == verdict.Final { // The same question has had a final with more in it.
		summary.Status = verdict.Revised
	}
	return summary, nil
}

// eventSpan cuts a span that is too long for a summary down to the time in which the room was in use.
// If that is still too long, an end that was left open gives way, and cutFrom is what it was before.
// So it is if the room's first minutes are left out because they are expiring.
func (d *Service) eventSpan(ctx context.Context, room string, asked clock.Span) (span, cutFrom clock.Span, expiring bool, _ error) {
	if asked.Length() <= timeline.MaxLength {
		return asked, cutFrom, false, nil
	}
	extent, whole, err := d.extents(ctx, room)
	if err != nil {
		return asked, cutFrom, false, err
	}
	span = asked.Intersect(extent)
	if all := asked.Intersect(whole); all.Length() > min(span.Length(), timeline.MaxLength) {
		cutFrom = all
	}
	switch {
	case span.Empty() && asked.From >= extent.To:
		return clock.Instant(asked.From), cutFrom, false, nil
	case span.Empty():
		return clock.Instant(asked.To - 1), cutFrom, asked.Overlaps(whole), nil
	case asked.From == clock.Always.From:
		span.From = max(span.From, span.To-timeline.MaxLength)
	case asked.To == clock.Always.To:
		span.To = min(span.To, span.From+timeline.MaxLength)
	}
	return span, cutFrom, span.From == extent.From && extent.From > max(whole.From, asked.From), nil
}
