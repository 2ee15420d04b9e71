package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/fault"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

func hadNoConnection(l *Lead) bool {
	return slices.ContainsFunc(l.Losses, func(loss Loss) bool { return loss.OfNoStream() })
}

// testifyUnconnected words as the room's a verdict on somebody who had no connection, and so no episode and no witnesses.
func (j *jury) testifyUnconnected(ticket *evaluation, v *verdict.Verdict, who juror) Testimony {
	own, relay := clock.Span{From: v.Start, To: v.End}, who.lead.Relay
	t := Testimony{Suspects: v.Suspects, Tags: map[string]report.Tags{who.participant: ticket.Accounts[0].Session.Tags}, juror: who}
	t.Shared = verdict.Shared{Blame: v.Blame, Affected: v.Affected, Compared: v.Compared, Rule: v.Rule, Sentence: v.Sentence}
	t.Fault = fault.Fault{Span: own, Private: v.Side == verdict.Viewer}
	// Only what is no doing of the juror's own says anything of the others who tried that relay.
	alone := v.Side != verdict.Relay && v.Side != verdict.Inconclusive
	if !alone {
		t.Fault.Span, t.Affected = own.Cover(who.lead.Span.Intersect(j.Span)), 0
		for _, c := range j.cases {
			if c.Relay == relay && !c.Rest && hadNoConnection(c.Lead) && c.Span.Overlaps(t.Fault.Span) {
				t.Affected += c.Size
			}
		}
		t.Compared = t.Affected
	}
	t.Start, t.End = t.Fault.Span.From, t.Fault.Span.To
	t.Fault.Claims = []fault.Claim{{Participant: who.participant, Feed: fault.Feed{Relay: relay}, Span: t.Fault.Span, Alone: alone}}
	return t
}
