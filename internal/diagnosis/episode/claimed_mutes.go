package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// A session may say that its camera is off while it sends a live picture. Either its flag is wrong, or a moderator stopped the track
// at the relay. Only the viewers can tell which. So its tracks count as on, and a mute that it claims holds for those who got nothing during it.

// sendsWhileMuted reports whether a session did so for several reports running.
func sendsWhileMuted(a *account.Account) bool {
	live := 0
	for i := 0; i < len(a.Reports) && live <= Several; i++ {
		r := &a.Reports[i]
		live++
		if !slices.ContainsFunc(r.Sent, func(t report.Sent) bool {
			dur := r.Interval().Length()
			heavy := count(t.Kbps) >= liveKbps || !t.Kbps.Known() && rate(t.Packets, dur) >= 2*fullLayerPPS*1000
			return t.Muted.On() && t.Kind != report.Audio && heavy && (!t.Frames.Known() || rate(t.Frames, dur) >= symptom.SlideshowFPS*1000)
		}) {
			live = 0
		}
	}
	return live > Several
}

// BeliesItsMutes reports whether a session's own counts show that its word on mutes cannot be taken.
func BeliesItsMutes(a account.Account) bool { return sendsWhileMuted(&a) }

// unmuted returns a copy of a session's account in which whatever it sent counts as on.
func unmuted(a account.Account) *account.Account {
	a.Reports = slices.Clone(a.Reports)
	for i := range a.Reports {
		r := &a.Reports[i]
		r.Sent = slices.Clone(r.Sent)
		for j := range r.Sent {
			if t := &r.Sent[j]; count(t.Packets) > 0 || !t.Packets.Known() && count(t.Kbps) > 0 {
				t.Muted, t.WasMuted = 0, 0
			}
		}
	}
	return &a
}

// setClaimsAside unmutes the sessions that send while muted, and keeps what they said.
func (s *Sender) setClaimsAside() {
	var claimants []*account.Account
	for i, a := range s.accounts {
		if sendsWhileMuted(a) {
			claimants, s.accounts[i] = append(claimants, a), unmuted(*a)
		}
	}
	if len(claimants) > 0 {
		s.claimed = &Sender{accounts: claimants}
		s.claimed.noteReported()
	}
}

// idleFor is idle, with those of the claimed mutes in the midst of which the stream did not reach some viewers.
func (s *Sender) idleFor(stream window.Stream, reached func(clock.Span) bool) (off, sparse spans) {
	off, sparse = s.idle(stream)
	if s == nil || s.claimed == nil {
		return off, sparse
	}
	claims, _ := s.claimed.idle(stream)
	claims = slices.DeleteFunc(claims, func(claim clock.Span) bool {
		midst := claim.Widen(-LullMs, -LullMs)
		return !midst.Empty() && reached(midst)
	})
	return unite(append(off, claims...)), sparse
}

// reached reports whether any packet came in a span.
func (v *viewing) reached(span clock.Span) bool {
	return slices.ContainsFunc(v.within(span), func(b *sample) bool { return !b.Dark() })
}

// reachedAny returns the same test for the viewers of a stream in a grid.
func reachedAny(grid *window.Grid, all []window.Series, stream window.Stream) func(clock.Span) bool {
	stepMs := 1000 * max(1, grid.StepSeconds)
	return func(span clock.Span) bool {
		return slices.ContainsFunc(all, func(series window.Series) bool {
			return series.Stream == stream && slices.ContainsFunc(series.Cells, func(c window.Cell) bool {
				from := grid.Origin() + c.Step*stepMs
				return from >= span.From && from+stepMs <= span.To && flowing(c)
			})
		})
	}
}
