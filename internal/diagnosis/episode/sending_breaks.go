package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// What a sender's own reports show where their sending breaks off.

// deafMs is a whole report, less its timer's jitter. A relay that gets a stream gives its sender feedback in each.
const deafMs = 900

// deafEndings returns the times for which a session had heard nothing from its relay, for at least so long, as it stopped sending.
// No loss of those times was ever booked, as only the relay's feedback counts it.
func deafEndings(a *account.Account, leastMs int64) (deaf spans) {
	for i := range a.Reports {
		r := &a.Reports[i]
		ends := r.Last.On() || i+1 < len(a.Reports) && (len(a.Reports[i+1].Sent) == 0 || !showsLink(&a.Reports[i+1]))
		if unheard := count(r.UnheardMs); ends && len(r.Sent) > 0 && unheard >= leastMs && onInSilence(a.Reports[:i+1]) {
			// What was last heard came somewhere in the report before, and told of the time before that.
			deaf = append(deaf, clock.Span{From: r.At.End - unheard - promptFeedbackMs, To: r.At.End})
		}
	}
	return unite(deaf)
}

// onInSilence reports whether a track was on in any of the latest reports that heard nothing. A relay has no feedback for one who is muted.
func onInSilence(reports []account.Placed) bool {
	for _, r := range slices.Backward(reports) {
		if count(r.UnheardMs) <= 0 || len(r.Sent) == 0 {
			break
		}
		if slices.ContainsFunc(r.Sent, isOn) {
			return true
		}
	}
	return false
}

func isOn(t report.Sent) bool { return !t.Muted.On() }

// StoppedDeaf reports whether, in the span, the person or somebody whom they lost stopped sending while their relay was silent.
// It also does if the person's own tracks were stranded, as their audience's reports may no longer list them.
func (q *Search) StoppedDeaf() bool {
	own := q.Senders[q.Person]
	stranded := slices.ContainsFunc(own.streams(q.Span), func(s window.Stream) bool { return own.timesOf(s).stranded().Overlap(q.Span) > connectMs })
	return stranded || q.anySender(func(a *account.Account) bool { return deafEndings(a, deafMs).Overlap(q.Span) > 0 })
}

// SenderUnattached reports whether such a sender's app had given up its connection, which says nothing of what the user switched off.
func (q *Search) SenderUnattached() bool {
	return q.anySender(func(a *account.Account) bool {
		var sentOnALink bool
		var without []clock.Span
		for i := range a.Reports {
			r := &a.Reports[i]
			// An app may have a connection for each way, and keep the one on which it receives.
			receivesOnly := len(r.Sent) == 0 && len(r.Received) > 0 && r.Connection != 0
			if len(r.Sent) > 0 || showsLink(r) && !receivesOnly {
				sentOnALink = showsLink(r) && slices.ContainsFunc(r.Sent, isOn)
			} else if sentOnALink && (len(r.Received) == 0 || receivesOnly) {
				without = appendSpan(without, r.Interval())
			}
		}
		return unite(without).Overlap(q.Span) > connectMs || reconnectionsIn(a, anyTrack).Overlap(q.Span) >= NoticeMs
	})
}

func (q *Search) anySender(test func(*account.Account) bool) bool {
	for _, s := range q.Senders {
		if s != nil && slices.ContainsFunc(s.accounts, test) {
			return true
		}
	}
	return false
}

// ThrownOut returns the time after a session of the person's that ended in the span, or shortly before, because its connection had failed, or nil.
// What they missed afterwards is in no report, unless another session of theirs went on at once.
func (q *Search) ThrownOut() *Unserved {
	for i := range q.Accounts {
		a := &q.Accounts[i]
		if len(a.Reports) == 0 {
			continue
		}
		last := &a.Reports[len(a.Reports)-1]
		after := clock.Span{From: last.At.End, To: last.At.End + baselineMs}.Intersect(q.Span)
		after.To = min(after.To, after.From+LullMs)
		if endsInFailure(a) && after.Length() >= NoticeMs && !q.watchesElsewhere(a, after) {
			return &Unserved{Span: after, Session: &a.Session, Relay: last.Relay, Presents: sends(a)}
		}
	}
	return nil
}
