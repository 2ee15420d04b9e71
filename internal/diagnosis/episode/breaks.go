package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
)

// breaks is when a sender's session was not working as usual, whatever the episode. Each takes a pass over all of its
// reports, and in a gallery each episode asks every sender.
type breaks struct {
	// deaf has its deafEndings, and reconnections the times between two of its connections.
	deaf, reconnections spans
	// hangs has the reports that cover one, and sleeps the long gaps between two reports in a row.
	hangs, sleeps []clock.Span
	// leastRTT is its round trip with no queue.
	leastRTT int64
}

func (s *Sender) breaksOf(a *account.Account) *breaks {
	if s.breaks[a] != nil {
		return s.breaks[a]
	}
	b := &breaks{deaf: deafEndings(a, 1), reconnections: reconnectionsIn(a, anyTrack), leastRTT: leastRTT(a)}
	for i := range a.Reports {
		if hang := hangIn(a, i); !hang.Empty() {
			b.hangs = append(b.hangs, hang)
		}
		if r := &a.Reports[i]; i > 0 && r.Seq == a.Reports[i-1].Seq+1 {
			if gap := (clock.Span{From: a.Reports[i-1].At.End, To: r.Interval().From}); gap.Length() > LongMs {
				b.sleeps = append(b.sleeps, gap)
			}
		}
	}
	if s.breaks == nil {
		s.breaks = map[*account.Account]*breaks{}
	}
	s.breaks[a] = b
	return b
}

func (b *breaks) hungDuring(span clock.Span) bool {
	return slices.ContainsFunc(b.hangs, func(hang clock.Span) bool { return hang.Overlaps(span) })
}

// sleptThrough reports whether two reports in a row leave most of a span between them: the device slept, or its browser was stopped.
func (b *breaks) sleptThrough(span clock.Span) bool {
	return slices.ContainsFunc(b.sleeps, func(gap clock.Span) bool { return 2*gap.Intersect(span).Length() > span.Length() })
}

// reconnectedAs reports whether the session closed its connection as a span began, and was without one for a good part of it.
func (b *breaks) reconnectedAs(span clock.Span) bool {
	return slices.ContainsFunc(b.reconnections, func(gap clock.Span) bool {
		return gap.From < span.From+twoReportsMs && gap.Overlaps(span) && 3*gap.Length()+keyFrameMs >= span.Length()
	})
}
