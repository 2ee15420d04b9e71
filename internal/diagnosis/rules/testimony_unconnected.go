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

// testifyUnconnected words as the room's a verdict on somebody who got no stream, as they or their sender had no connection. It has no witnesses.
func (j *jury) testifyUnconnected(ticket *evaluation, v *verdict.Verdict, who juror) Testimony {
	own, lead := clock.Span{From: v.Start, To: v.End}, who.lead
	t := Testimony{Suspects: v.Suspects, Tags: map[string]report.Tags{who.participant: ticket.Accounts[0].Session.Tags}, juror: who}
	t.Shared = verdict.Shared{Blame: v.Blame, Affected: v.Affected, Compared: v.Compared, Rule: v.Rule, Sentence: v.Sentence}
	t.Senders = slices.DeleteFunc(lead.Senders(), func(sender string) bool { return sender == "" })
	t.Fault = fault.Fault{Span: own, Private: v.Side == verdict.Viewer}
	// Only what is no doing of the juror's own says anything of the others who fared alike.
	alone := v.Culprit == who.participant && v.Side != verdict.Relay
	if !alone {
		t.Fault.Span, t.Affected = own.Cover(lead.Span.Intersect(j.Span)), 0
		for _, c := range j.cases {
			alike := slices.Equal(c.Senders(), lead.Senders()) && (c.Relay == lead.Relay || !hadNoConnection(lead))
			if alike && !c.Rest && c.Span.Overlaps(t.Fault.Span) {
				t.Affected += c.Size
			}
		}
		t.Affected = max(t.Affected, v.Affected)
		t.Compared = t.Affected
	}
	if v.Side == verdict.Sender {
		t.Fault.Senders = []string{v.Culprit}
	}
	t.Start, t.End = t.Fault.Span.From, t.Fault.Span.To
	for _, sender := range lead.Senders() {
		t.Fault.Claims = append(t.Fault.Claims, fault.Claim{Participant: who.participant, Feed: fault.Feed{From: sender, Relay: lead.Relay}, Span: t.Fault.Span, Alone: alone})
	}
	return t
}
