package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// LossReader finds what many sessions lost as viewers, as a search does for one person. It is what "hit" means on every page.
type LossReader struct {
	senders map[string]*Sender
	late    func() error
}

// NewLossReader takes the senders' accounts, which tell a loss from a track that was switched off. Reading fails once late does.
func NewLossReader(senders []account.Account, ends clock.Span, late func() error) *LossReader {
	senders = slices.Clone(withoutFloods(senders))
	dropGarbled(senders, ends)
	return &LossReader{sendersOf(cleaned(senders)), late}
}

// Knows reports whether it has reports of what a sender sent.
func (r *LossReader) Knows(sender string) bool {
	return r.senders[sender] != nil && len(r.senders[sender].reported) > 0
}

// Read returns those of a session's losses that may touch a span, and that are part of an episode or would be in a shared fault.
// It needs the person's sessions, with this one or without, only if this one listed no stream at some time.
func (r *LossReader) Read(a account.Account, sessions []account.Account, span clock.Span) ([]Loss, error) {
	own, _ := asOwn([]account.Account{a}, Reads(span))
	viewings := viewingsOf(&own[0])
	losses, err := r.measure(viewings, false)
	losses = withOthers(losses, edgeLosses(viewings, span))
	for _, v := range viewings {
		losses = append(losses, v.waitsAfterReconnecting()...)
	}
	if err == nil && slices.ContainsFunc(viewings, (*viewing).hinted) {
		var hints []Loss
		hints, err = r.measure(viewings, true)
		for i := range hints {
			hints[i].Hint = true
		}
		losses = withOthers(losses, hints)
	}
	losses = r.withUnserved(losses, &own[0], sessions)
	for i := range a.Reports {
		interval := a.Reports[i].Interval()
		for j := 0; interval.Length() > window.Reach && j < len(losses); j++ {
			if interval.Cover(losses[j].Span) == interval && losses[j].LostMs < interval.Length()/2 {
				losses[j].Anywhere = interval
			}
		}
	}
	return slices.DeleteFunc(losses, func(l Loss) bool { return !l.Span.Overlaps(span) && !l.Anywhere.Overlaps(span) }), err
}

// measure returns the losses of all the episodes in a session's viewings.
func (r *LossReader) measure(viewings []*viewing, hints bool) (losses []Loss, _ error) {
	for from, own := range bySender(viewings) {
		for _, v := range own {
			if err := r.late(); err != nil {
				return nil, err
			}
			v.measure(r.senders[from], false, hints)
			v.findDoubt(r.senders[from])
		}
		for _, s := range slices.Concat(cluster(own, false), cluster(own, true)) {
			losses = append(losses, s.Losses...)
		}
	}
	return losses, nil
}

// waitsAfterReconnecting returns, as hints, the times from a new connection to its first picture. No counter books those.
func (v *viewing) waitsAfterReconnecting() (waits []Loss) {
	for _, gone := range v.unlisted {
		if gone.Unlisted != BetweenConnections || v.Kind != report.Video {
			continue
		}
		after := v.within(clock.Span{From: gone.Span.To, To: gone.Span.To + keyFrameMs + twoReportsMs})
		if back := slices.IndexFunc(after, func(b *sample) bool { return !b.Stalled() }); back >= 0 {
			wait := clock.Span{From: gone.Span.To, To: after[back].span.From + after[back].Dur/2}
			if !wait.Empty() {
				waits = append(waits, Loss{Stream: v.Stream, Span: wait, LostMs: wait.Length(), Hint: true})
			}
		}
	}
	return waits
}

// Unite returns the times that lie in any of some spans, in order.
func Unite(all []clock.Span) []clock.Span { return unite(all) }

// OnlyIfShared reports whether the loss is too little, or too unsure, to count unless a shared fault accounts for it.
func (l *Loss) OnlyIfShared() bool { return l.AtEdge || l.Hint }

// BySender joins the losses of each sender that follow each other within gapMs, whatever their tracks. It reorders them.
// The joined ones name no track, and have the LostMs of all.
func BySender(losses []Loss, gapMs int64) (joined []Loss) {
	slices.SortStableFunc(losses, func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(one(a.OnlyIfShared()), one(b.OnlyIfShared())), byStart(a.Span, b.Span))
	})
	for _, l := range losses {
		last := len(joined) - 1
		if last >= 0 && joined[last].From == l.From && joined[last].Hint == l.OnlyIfShared() && l.Span.From <= joined[last].Span.To+gapMs {
			joined[last].Span, joined[last].LostMs = joined[last].Span.Cover(l.Span), joined[last].LostMs+l.LostMs
			continue
		}
		run := Loss{Span: l.Span, LostMs: l.LostMs, Hint: l.OnlyIfShared()}
		run.From = l.From
		joined = append(joined, run)
	}
	return joined
}
