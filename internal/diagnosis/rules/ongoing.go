package rules

import (
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// LostThrough returns what each relay's viewers were losing of each sender from before a time until after it. Each has that relay as its Culprit.
// It judges nobody. Long after a fault began, the reports that the rules read no longer show what was usual, and so may not show whose it is.
func LostThrough(room Room, span clock.Span, at int64) (lost []verdict.Shared, _ error) {
	q := newEvaluation(room, "", span)
	if err := q.FindInAudience(); err != nil {
		return nil, err
	}
	for _, e := range q.Episodes {
		if !e.Doubtful && e.Span.From < at && at < e.Span.To {
			lost = append(lost, verdict.Shared{Blame: relayBlame(e.Link.Relay), Start: e.Span.From, End: e.Span.To, Senders: []string{e.From}})
		}
	}
	return lost, nil
}
