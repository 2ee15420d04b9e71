package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Whoever leaves as a fault begins, or joins as it ends, is a witness who was hit, and yet loses too little for an episode of their own.
// A timeline shows those losses too, so that it does not contradict the verdict that counts them.

// edgeLosses returns what measured viewings lost in a span as their session began or ended.
func edgeLosses(viewings []*viewing, span clock.Span) (losses []Loss) {
	for _, v := range viewings {
		last := &v.account.Reports[len(v.account.Reports)-1]
		for i := range v.samples {
			b := &v.samples[i]
			if atEdge := b.report.Seq <= 1 || last.Last.On() && b.report.Seq >= last.Seq-1; !atEdge {
				continue
			}
			if l := v.lostAtEdge(b); l.LostMs > 0 && l.Span.Overlaps(span) {
				losses = append(losses, l)
			}
		}
	}
	return losses
}

// lostAtEdge returns what a sample lost that is one of its session's first two or last two.
func (v *viewing) lostAtEdge(b *sample) Loss {
	l := Loss{Stream: v.Stream, Span: b.span, LostMs: b.lostMs, AtEdge: true}
	first := b.report.Seq <= 1
	switch {
	case b.Loss() == symptom.Lossy && b.Kind == report.Audio:
		l.LostMs = max(l.LostMs, b.Dur*b.LossPercent()/100)
	// A first picture takes its time, and first speech comes ragged. But neither books a freeze, or invents speech for want of any packet.
	case !first || b.sign != symptom.Hurt:
	case count(b.Frozen) > 0 && !b.Stalled():
		l.Span.From = max(v.reach.From, b.span.From-b.booked)
		l.LostMs = min(b.booked, l.Span.Length())
	case b.Dark() && count(b.Concealed) > symptom.HiccupMs:
		l.LostMs = b.Dur
	}
	return l
}

// withOthers adds to some losses those of others that overlap none of them.
func withOthers(losses, others []Loss) []Loss {
	return append(losses, slices.DeleteFunc(others, func(l Loss) bool {
		return slices.ContainsFunc(losses, func(k Loss) bool { return k.Stream == l.Stream && k.Span.Overlaps(l.Span) })
	})...)
}

// WithEdges adds to the losses of the person's episodes those at the edges of their stays. It follows FindAsViewer.
func (q *Search) WithEdges(losses []Loss) []Loss { return withOthers(losses, slices.Clone(q.edges)) }
