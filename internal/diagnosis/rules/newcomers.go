package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Those who were connected to a relay already say nothing of whether it lets anybody in. So somebody whose connection
// never came up is compared with the others who came to that relay at about the same time.

// viewerNeverConnected: the session's reports are of a connection that was still to be made as the episode ended.
func viewerNeverConnected(f *facts) bool {
	return f.Viewer != nil && episode.NeverConnected(f.Viewer, f.Span)
}

// refusedPeers returns the sampled others on the viewer's relay, and those of them whose connections had never come up either.
func (f *facts) refusedPeers() (all, refused []episode.PeerLink) {
	all = slices.DeleteFunc(slices.Clone(f.peersOn(f.Link.Relay)), func(p episode.PeerLink) bool { return p.Session.Participant == f.viewer })
	return all, slices.DeleteFunc(slices.Clone(all), func(p episode.PeerLink) bool { return !p.NeverConnected() })
}

// onlyNewcomersWereHit: those who were hit with the viewer had never connected either, and may be behind the same firewall.
func onlyNewcomersWereHit(f *facts) bool {
	all, refused := f.refusedPeers()
	return votes{len(refused), len(all) - len(refused)}.most()
}

// refusedOnSeveralNetworks: by their tags, several of those are on other networks than the viewer.
func refusedOnSeveralNetworks(f *facts) bool {
	own := f.Viewer.Session.Tags.Get(cohort.NetworkTag)
	if own == "" {
		return false
	}
	_, refused := f.refusedPeers()
	strangers := slices.DeleteFunc(refused, func(p episode.PeerLink) bool {
		network := p.Session.Tags.Get(cohort.NetworkTag)
		return network == "" || network == own
	})
	return len(strangers) > 1
}

// senderAnsweredInVain: the sender's connection was down, and stayed so while the relay answered its checks. So their line carried packets both ways.
func senderAnsweredInVain(f *facts) bool {
	return f.sender.CutOff && episode.AnsweredInVain(f.search.Senders[f.From].SessionAt(f.Span), f.Span)
}

// shutOutPercent of a relay's newcomers are all of them, give or take those who came just before or after its fault.
// Counts take some who were only slow for admitted, so the relay stays a suspect from mostlyShutOutPercent on.
const shutOutPercent, mostlyShutOutPercent = 90, 66

// judgeNewcomers returns what a relay's newcomers make of one who could not connect to it: the relay's blame, a doubt,
// or the zero result if they leave the person's own network to blame. The person is among them.
// Strangers says that some of the refused are known to be on different networks.
func (q *evaluation) judgeNewcomers(attempt relayvote.Question, n relayvote.Newcomers, network verdict.Blame, strangers bool) (result, error) {
	refused, relay := votes{n.Refused, n.Admitted}, relayBlame(attempt.Relay)
	if refused.hit < 2 || !refused.atLeast(mostlyShutOutPercent) {
		return result{}, nil
	}
	doubt := result{Blame: verdict.Blame{Side: verdict.Inconclusive}, branch: "few-newcomers-refused", rule: ruleFewRefused, suspects: []verdict.Blame{relay, network}}
	// One school's firewall can stand before all who come to many rooms at the bell, so their number alone shows little.
	// It does not stand before people on other networks, nor before everybody whom a relay has.
	several := n.RefusedRooms >= episode.Several && n.Refused >= crowd
	beyondOneSchool := strangers || n.Served == 0 || n.Refused >= multitude && n.RefusedRooms >= beyondProvider
	if !several || !beyondOneSchool || !refused.atLeast(shutOutPercent) {
		return doubt, nil
	}
	controls, err := q.further.everyRelay.Compare(attempt)
	if err != nil || controls[0].OthersHit() {
		doubt.branch, doubt.rule = "newcomers-refused-elsewhere", ruleRefusedElsewhere
		return doubt, err
	}
	return result{Blame: relay, branch: "newcomers-refused", rule: ruleRefused}, nil
}

// heedNewcomers is judgeNewcomers for a person whose reports list no stream.
func (q *evaluation) heedNewcomers(u *episode.Unserved, network verdict.Blame) (result, error) {
	if !u.NeverConnected || u.Relay == "" || q.further.everyRelay == nil {
		return result{}, nil
	}
	attempt := relayvote.Question{Relay: u.Relay, Episode: clock.Span{From: u.Span.From, To: min(u.Span.To, u.Span.From+episode.ProbeMs)}}
	surveys, err := q.further.everyRelay.Survey(attempt)
	if err != nil {
		return result{}, err
	}
	n := surveys[0].Newcomers
	if !u.RoomServed {
		// Those who connect to a room that waits for its host have no vote, so all whom the refused cannot account for may have got in.
		n.Admitted += max(0, q.audience-n.Refused)
	}
	return q.judgeNewcomers(attempt, n, network, false)
}

const othersRefusedToo = "The others who came to the same relay then could not connect either."

var (
	ruleRefused = rule{
		name:     "relay-unreachable",
		sentence: "Relay {here}: {viewer} could not connect to it, and nor could the others who came to it then, in several rooms.",
	}
	ruleRefusedElsewhere = rule{
		name:     ruleEchoed.name,
		sentence: "Inconclusive: either relay {here} or {viewer}'s network, because those who came to that relay then could not connect, and people on other relays had trouble too.",
		missing:  ruleEchoed.missing,
	}
	ruleHandshake = rule{
		name:     ruleAnswered.name,
		sentence: "Inconclusive: either {suspects}, because the relay answered {sender}'s checks, and their connection to it stayed down all the same.",
		missing:  "the relay's own record of why that connection did not come up",
	}
	ruleOwnHandshake = rule{
		name:     ruleHandshake.name,
		sentence: "Inconclusive: either relay {here} or {viewer}'s network, because the relay answered their checks, and their connection to it stayed down all the same.",
		missing:  ruleHandshake.missing,
	}
	ruleNewcomerUnwitnessed = rule{
		name:     ruleDisconnected.name,
		sentence: "Inconclusive: either relay {here} or {viewer}'s network, because their connection never came up, and the others in the room had another fault then.",
		missing:  ruleDisconnected.missing,
	}
	ruleFewRefused = rule{
		name:     ruleDisconnected.name,
		sentence: "Inconclusive: either relay {here} or {viewer}'s network, because the others who came to that relay then could not connect either, and they may share a firewall.",
		missing:  "the reports of somebody on another network who came to the same relay then",
	}
)
