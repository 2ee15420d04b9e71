package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/account"
)

// A browser that hears nothing from its relay stops sending after some seconds, and resumes only some time after it hears again.
// So a dead downlink costs its owner's audience too, and for longer. If a ticket's span has the downlink's own episode, that names the fault.
// If it has only the audience's, the sender's reports still show which way failed first.

var ruleDeafFirst = rule{
	name:     ruleRelayServedOthers.name,
	sentence: "{Viewer}'s downlink: nothing had reached {viewer} for seconds while the relay served the others, so their browser stopped sending, and {audience} lost {whose} {media}.",
}

// downlinkDiedFirst: the person who asks had heard nothing for seconds while others on their relay still got them. So their uplink and the relay worked then.
func downlinkDiedFirst(f *facts) bool {
	if !ownTicket(f) || f.Viewer != nil || !sendersRelayNamed(f) || !senderAtSameRelay(f) {
		return false
	}
	startSeen := !f.HiddenStart && !f.forestalled() && !senderVague(f)
	return startSeen && slices.ContainsFunc(f.reportsOf(f.From), func(r account.Placed) bool {
		return r.Interval().Contains(f.Span.From) && gotNoPacket(&r) && r.UnheardMs.Int() > lingersMs+r.Interval().Length()
	})
}

// heedDeadDownlink puts an audience's loss down to the sender's downlink, if that died first and has no episode of its own in the span.
func heedDeadDownlink(findings []*finding) {
	suspectsUplink := func(f *finding) bool {
		uplink := sendersUplink(f.facts)
		return ownTicket(f.facts) && (f.Blame == uplink || slices.Contains(f.suspects, uplink))
	}
	for _, first := range findings {
		if !suspectsUplink(first) || personHasOwnEpisode(first.facts) || !downlinkDiedFirst(first.facts) {
			continue
		}
		// The viewers on other relays lost the sender to the same fault.
		for _, f := range findings {
			if suspectsUplink(f) && f.span.Overlaps(first.span) {
				downlink := verdict.Blame{Side: verdict.Viewer, Cause: verdict.Downlink, Culprit: f.facts.From}
				f.result = result{Blame: downlink, branch: "downlink-died-first", rule: ruleDeafFirst}
			}
		}
	}
}
