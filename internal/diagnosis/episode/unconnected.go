package episode

import (
	"example.com/freezeframe/internal/lane/account"
)

// WithoutConnection returns the times in which a session tried for a connection and had none, and so listed no stream.
// No counter books them, and a verdict finds them as Unserved. Such a loss names no stream, as it is of all that there was to get.
func WithoutConnection(a *account.Account) (losses []Loss) {
	if !hasReport(a, func(r *account.Placed) bool { return len(r.Received) == 0 }) {
		return nil
	}
	for _, u := range unservedIn(a) {
		// A sender who is cut off may have wanted nothing, and what that costs is their audience's loss.
		if u.Disconnected && u.Span.Length() > connectMs && (!sends(a) || NeverConnected(a, u.Span)) {
			losses = append(losses, Loss{Span: u.Span, LostMs: u.Span.Length(), Unlisted: BetweenConnections})
		}
	}
	return losses
}

// OfNoStream reports whether a loss comes from WithoutConnection.
func (l *Loss) OfNoStream() bool { return l.From == "" }

// withUnconnected adds to a session's losses the time without a connection that they leave out.
func withUnconnected(losses []Loss, a *account.Account) []Loss {
	unconnected := WithoutConnection(a)
	if len(unconnected) == 0 {
		return losses
	}
	var known spans
	for _, l := range losses {
		known = append(known, l.Span)
	}
	known = unite(known)
	for _, l := range unconnected {
		for _, l.Span = range (spans{l.Span}).minus(known) {
			if l.LostMs = l.Span.Length(); l.LostMs > connectMs {
				losses = append(losses, l)
			}
		}
	}
	return losses
}
