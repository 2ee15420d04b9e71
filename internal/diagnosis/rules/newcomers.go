package rules

import (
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

// senderAnsweredInVain: the sender's connection was down, and stayed so while the relay answered its checks. So their line carried packets both ways.
func senderAnsweredInVain(f *facts) bool {
	return f.sender.CutOff && episode.AnsweredInVain(f.search.Senders[f.From].SessionAt(f.Span), f.Span)
}

// shutOutPercent of a relay's newcomers are all of them, give or take those who came just before or after its fault.
const shutOutPercent = 90

// judgeNewcomers returns what a relay's newcomers make of one who could not connect to it: the relay's blame, a doubt,
// or the zero result if they leave the person's own network to blame. The person is among them.
func (q *evaluation) judgeNewcomers(attempt relayvote.Question, n relayvote.Newcomers, network verdict.Blame) (result, error) {
	refused, relay := votes{n.Refused, n.Admitted}, relayBlame(attempt.Relay)
	if refused.hit < 2 || !refused.atLeast(shutOutPercent) {
		return result{}, nil
	}
	doubt := result{Blame: verdict.Blame{Side: verdict.Inconclusive}, branch: "few-newcomers-refused", rule: ruleFewRefused, suspects: []verdict.Blame{relay, network}}
	// One company's firewall can stand before all of a room, and before some people in several. It does not keep out most of a relay's.
	several := n.RefusedRooms >= episode.Several && n.Refused >= crowd
	beyondOneCompany := n.Refused >= beyondProvider && n.RefusedRooms >= crowd || votes{n.Refused, n.Served}.atLeast(wholePercent)
	if !several || !beyondOneCompany {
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
	return q.judgeNewcomers(attempt, n, network)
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
	ruleFewRefused = rule{
		name:     ruleDisconnected.name,
		sentence: "Inconclusive: either relay {here} or {viewer}'s network, because the others who came to that relay then could not connect either, and they may share a firewall.",
		missing:  "the reports of somebody on another network who came to the same relay then",
	}
)
