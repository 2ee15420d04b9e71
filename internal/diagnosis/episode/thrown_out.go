package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// A sender who leaves takes their tracks along, and that is no loss. It is one if their session ended because its connection
// failed, and they came back: they never meant to leave, and their audience was without them in between.

// endsInFailure reports whether a session's last report says that its connection had failed.
func endsInFailure(a *account.Account) bool {
	if len(a.Reports) == 0 {
		return false
	}
	last := &a.Reports[len(a.Reports)-1]
	return last.Last.On() && last.Connection == report.Failed
}

// lastWithTracks returns a session's last report or, if that lists nothing sent since its connection was gone, the one before.
func lastWithTracks(a *account.Account) *account.Placed {
	last := len(a.Reports) - 1
	if last > 0 && len(a.Reports[last].Sent) == 0 {
		last--
	}
	return &a.Reports[last]
}

// thrownOutOf returns the time from the end of such a session until the sender sent again in another. It is empty for any other session.
func (s *Sender) thrownOutOf(a *account.Account) (gap clock.Span) {
	if !endsInFailure(a) {
		return gap
	}
	ended := a.Reports[len(a.Reports)-1].At.End
	for _, later := range s.accounts {
		i := slices.IndexFunc(later.Reports, func(r account.Placed) bool { return r.At.End > ended && slices.ContainsFunc(r.Sent, isOn) })
		if i >= 0 && (gap.To == 0 || later.Reports[i].Interval().From < gap.To) {
			gap = clock.Span{From: ended, To: later.Reports[i].Interval().From}
		}
	}
	return gap
}

// ThrownOutAs reports whether a span began with such a time. The sender may be nil.
// An outage that wore a connection out began long before its session ended, and is judged by what it left in the reports.
func (s *Sender) ThrownOutAs(span clock.Span) bool {
	return s != nil && slices.ContainsFunc(s.accounts, func(a *account.Account) bool {
		gap := s.thrownOutOf(a)
		return gap.Overlaps(span) && gap.From < span.From+twoReportsMs && span.To < gap.To+keyFrameMs
	})
}
