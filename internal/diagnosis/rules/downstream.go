package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// downstream decides between the viewer's relay and the viewer, once the sender is cleared.
func (t *facts) downstream() result {
	here := t.Link.Relay
	if here == "" {
		return t.withoutRelays()
	}
	peers := t.peers()
	all := peers.plus(t.own(t.From))
	// A relay that spared some by luck, and a link that most of its viewers share, are both rare.
	doubtful := t.Viewer != nil && (all.hit >= episode.Several && all.atLeast(doubtPercent) || all.hit >= crowd && all.most())
	switch {
	case t.Viewer == nil && peers.hit < 2:
		return t.blameViewer(verdict.Downlink, ruleAlone)
	case !peers.any():
		return t.withoutPeers()
	case t.whole(all), doubtful && t.whole(votes{all.hit, min(all.spared, t.fates(t.From, on(here))[window.Clean])}):
		return t.relayFault()
	case doubtful, peers.hit >= multitude && peers.atLeast(episode.SpikePercent):
		return t.undecided(rulePartOfRelay, verdict.Relay, verdict.Viewer)
	case peers.hit > 0 && t.turnout(here).Affected > 0 && stat.Percent(peers.hit, peers.hit+peers.spared) >= t.backgroundPercent():
		return t.blameViewer(verdict.Downlink, ruleOffice)
	}
	return t.blameViewer(verdict.Downlink, ruleAlone)
}

// backgroundPercent is the share of a relay's viewers that private trouble does not reach.
func (t *facts) backgroundPercent() int {
	elsewhere := t.count(t.From, beside(t.Link.Relay))
	return privatePercent + 2*stat.Percent(elsewhere.hit, elsewhere.hit+elsewhere.spared)
}

// peers polls the others on the viewer's relay. A viewer who lost everyone can be compared on any
// sender, which brings in this sender as a witness, and escapes a sender with a fault of their own.
func (t *facts) peers() votes {
	peers := t.count(t.From, on(t.Link.Relay))
	if t.Viewer == nil || len(t.Intact) > 0 {
		return peers
	}
	for _, from := range t.others {
		if t.concurrent(from) == nil {
			continue
		}
		other := t.count(from, on(t.Link.Relay))
		if t.fates(from, on(t.Link.Relay))[window.Clean] > peers.spared || !peers.any() && other.any() && t.blameless(from) {
			peers = other
		}
	}
	return peers
}

// blameless reports whether another sender is cleared, by viewers on other relays or by their own account.
func (t *facts) blameless(from string) bool {
	return t.count(from, beside(t.Link.Relay)).cleared() || t.vouchesFor(from)
}

// relayFault blames the viewer's relay, by the rule that fits how much of it failed.
func (t *facts) relayFault() result {
	here, home := t.Link.Relay, t.sender.Relay
	turnout := t.turnout(here)
	switch {
	case turnout.Moved > turnout.Stayed:
		return blameRelay(here, ruleRelayDied)
	case !t.serves(here):
		return blameRelay(here, ruleRelay)
	case home != "" && home != here && !t.neighbourGotThrough() && (len(t.neighbours()) > 0 || t.lostBack()):
		return blameRelay(here, ruleRelayLink)
	}
	return blameRelay(here, ruleRelayStream)
}

// lostBack reports whether the sender's relay lost some other sender at that time.
func (t *facts) lostBack() bool {
	return slices.ContainsFunc(t.others, func(from string) bool { return t.count(from, on(t.sender.Relay)).most() })
}

// withoutPeers decides for the only viewer of this sender on their relay.
func (t *facts) withoutPeers() result {
	here, me := t.Link.Relay, t.Viewer.Session.Participant
	// A bad downlink spares no stream, but a thin one can starve the fattest alone.
	if len(t.Intact) > 0 && t.severe() && !t.Link.Queued() && (t.Speech || t.Outage) {
		return t.relayFault()
	}
	var bystanders votes
	for _, from := range t.others {
		if v := t.count(from, on(here)); v.cleared() || t.blameless(from) {
			bystanders = bystanders.plus(v)
		}
	}
	sharesRelay := t.sender.Relay == here && t.sender.Reported
	switch {
	case bystanders.any() && t.whole(bystanders):
		return blameRelay(here, ruleRelay)
	case bystanders.any():
		return t.blameViewer(verdict.Downlink, ruleRelayServedOthers)
	case t.Link.Queued():
		return t.blameViewer(verdict.Downlink, ruleQueue)
	case sharesRelay && t.self.LossExplains(t.HarmPercent):
		return t.blameViewer(verdict.Downlink, ruleBothWays)
	case t.self.Clean(t.HarmPercent) && t.count(me, beside(here)).most() && !t.senderLostAll():
		return blameRelay(here, ruleRelayLink)
	case t.Link.Moved && t.Outage:
		return blameRelay(here, ruleRelayDied)
	case sharesRelay && t.Outage && t.sender.Steady(t.CoreSpan()):
		// A sender backs off when its relay stops answering, so this one was answering.
		return t.blameViewer(verdict.Downlink, ruleRelayServedOthers)
	}
	return t.undecided(ruleOnlyViewer, verdict.Relay, verdict.Viewer)
}

// senderLostAll reports whether the sender's relay lost some third sender too, which points at that end.
func (t *facts) senderLostAll() bool {
	return slices.ContainsFunc(t.others, func(from string) bool {
		return from != t.Viewer.Session.Participant && t.count(from, on(t.sender.Relay)).most()
	})
}

// withoutRelays decides when the viewer's reports name no relay.
func (t *facts) withoutRelays() result {
	others := t.count(t.From, anywhere)
	switch {
	case t.Viewer == nil && others.hit < 2, others.spared > 0 && !others.atLeast(2*privatePercent):
		return t.blameViewer(verdict.Downlink, ruleAlone)
	case t.Link.Queued():
		return t.blameViewer(verdict.Downlink, ruleQueue)
	}
	return t.undecided(ruleNoRelay, verdict.Relay, verdict.Viewer)
}
