package episode

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// WithoutConnection returns the times in which a session tried for a connection and had none, and so listed no stream.
// No counter books them, and a verdict finds them as Unserved. Such a loss names no stream, as it is of all that there was to get.
// Somebody who watched in another of their sessions meanwhile has lost nothing.
func WithoutConnection(a *account.Account, sessions []account.Account) (losses []Loss) {
	if !hasReport(a, func(r *account.Placed) bool { return len(r.Received) == 0 }) {
		return nil
	}
	for _, u := range unservedIn(a) {
		// A sender who is cut off may have wanted nothing, and what that costs is their audience's loss.
		wanted := !sends(a) || NeverConnected(a, u.Span)
		if u.Disconnected && u.Span.Length() > connectMs && wanted && !watchesElsewhere(sessions, a, u.Span) {
			losses = append(losses, Loss{Span: u.Span, LostMs: u.Span.Length(), Unlisted: BetweenConnections})
		}
	}
	return losses
}

// OfNoStream reports whether a loss comes from WithoutConnection.
func (l *Loss) OfNoStream() bool { return l.From == "" }

// awaiting returns the times in which a session was connected and had yet to get a stream, while a sender had a track on and no connection.
func (r *LossReader) awaiting(a *account.Account) (losses []Loss) {
	if len(a.Reports) == 0 || len(a.Reports[0].Received) > 0 {
		return nil
	}
	for _, u := range unservedIn(a) {
		if u.Disconnected || u.Span.Length() <= connectMs {
			continue
		}
		for _, who := range slices.Sorted(maps.Keys(r.senders)) {
			var stranded []clock.Span
			for _, stream := range r.senders[who].streams(u.Span) {
				stranded = append(stranded, r.senders[who].timesOf(stream).stranded()...)
			}
			for _, span := range unite(stranded).bridge(VagueErrMs).within(spans{u.Span}) {
				losses = append(losses, Loss{Stream: window.Stream{From: who}, Span: span, Unlisted: Removed})
			}
		}
	}
	return losses
}

// withUnserved adds to a session's losses the time without any stream that they leave out.
func (r *LossReader) withUnserved(losses []Loss, a *account.Account, sessions []account.Account) []Loss {
	unserved := append(WithoutConnection(a, sessions), r.awaiting(a)...)
	if len(unserved) == 0 {
		return losses
	}
	var known spans
	for _, l := range losses {
		known = append(known, l.Span)
	}
	known = unite(known)
	for _, l := range unserved {
		for _, l.Span = range (spans{l.Span}).minus(known) {
			if l.LostMs = l.Span.Length(); l.LostMs > connectMs {
				losses = append(losses, l)
			}
		}
	}
	return losses
}
