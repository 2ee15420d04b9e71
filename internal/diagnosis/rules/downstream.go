package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// downstream decides between the viewer's relay and the viewer, once the sender is cleared.
func (t *trial) downstream() ruling {
	here := t.link.relay
	if here == "" {
		return t.withoutRelays()
	}
	peers := t.peers()
	all := peers.plus(t.own(t.from))
	// A relay that spared some by luck, and a link that most of its viewers share, are both rare.
	doubtful := t.viewer != nil && (all.hit >= several && all.atLeast(doubtPercent) || all.hit >= crowd && all.most())
	switch {
	case t.viewer == nil && peers.hit < 2:
		return t.blameViewer(verdict.Downlink, ruleAlone)
	case !peers.any():
		return t.withoutPeers()
	case t.whole(all), doubtful && t.whole(votes{all.hit, min(all.spared, t.fates(t.from, on(here))[window.Clean])}):
		return t.relayFault()
	case doubtful, peers.hit >= multitude && peers.atLeast(surgePercent):
		return t.undecided(rulePartOfRelay, verdict.Relay, verdict.Viewer)
	case peers.hit > 0 && t.turnout(here).Affected > 0 && percent(peers.hit, peers.hit+peers.spared) >= t.backgroundPercent():
		return t.blameViewer(verdict.Downlink, ruleOffice)
	}
	return t.blameViewer(verdict.Downlink, ruleAlone)
}

// backgroundPercent is the share of a relay's viewers that private trouble does not reach.
func (t *trial) backgroundPercent() int {
	elsewhere := t.poll(t.from, beside(t.link.relay))
	return privatePercent + 2*percent(elsewhere.hit, elsewhere.hit+elsewhere.spared)
}

// peers polls the others on the viewer's relay. A viewer who lost everyone can be compared on any
// sender, which brings in this sender as a witness, and escapes a sender with a fault of their own.
func (t *trial) peers() votes {
	peers := t.poll(t.from, on(t.link.relay))
	if t.viewer == nil || len(t.intact) > 0 {
		return peers
	}
	for _, from := range t.others {
		if t.twin(from) == nil {
			continue
		}
		other := t.poll(from, on(t.link.relay))
		if t.fates(from, on(t.link.relay))[window.Clean] > peers.spared || !peers.any() && other.any() && t.blameless(from) {
			peers = other
		}
	}
	return peers
}

// blameless reports whether another sender is cleared, by viewers on other relays or by their own account.
func (t *trial) blameless(from string) bool {
	return t.poll(from, beside(t.link.relay)).cleared() || t.vouchesFor(from)
}

// relayFault blames the viewer's relay, by the rule that fits how much of it failed.
func (t *trial) relayFault() ruling {
	here, home := t.link.relay, t.sender.relay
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
func (t *trial) lostBack() bool {
	return slices.ContainsFunc(t.others, func(from string) bool { return t.poll(from, on(t.sender.relay)).most() })
}

// withoutPeers decides for the only viewer of this sender on their relay.
func (t *trial) withoutPeers() ruling {
	here, me := t.link.relay, t.viewer.Session.Participant
	// A bad downlink spares no stream, but a thin one can starve the fattest alone.
	if len(t.intact) > 0 && t.severe() && !t.link.queued() && (t.speech || t.outage) {
		return t.relayFault()
	}
	var bystanders votes
	for _, from := range t.others {
		if v := t.poll(from, on(here)); v.cleared() || t.blameless(from) {
			bystanders = bystanders.plus(v)
		}
	}
	sharesRelay := t.sender.relay == here && t.sender.heard
	switch {
	case bystanders.any() && t.whole(bystanders):
		return blameRelay(here, ruleRelay)
	case bystanders.any():
		return t.blameViewer(verdict.Downlink, ruleRelayServedOthers)
	case t.link.queued():
		return t.blameViewer(verdict.Downlink, ruleQueue)
	case sharesRelay && t.self.lostEnough(t.harmPercent):
		return t.blameViewer(verdict.Downlink, ruleBothWays)
	case t.self.clean(t.harmPercent) && t.poll(me, beside(here)).most() && !t.senderLostAll():
		return blameRelay(here, ruleRelayLink)
	case t.link.moved && t.outage:
		return blameRelay(here, ruleRelayDied)
	case sharesRelay && t.outage && t.sender.steady(t.coreSpan()):
		// A sender backs off when its relay stops answering, so this one was answering.
		return t.blameViewer(verdict.Downlink, ruleRelayServedOthers)
	}
	return t.undecided(ruleOnlyViewer, verdict.Relay, verdict.Viewer)
}

// senderLostAll reports whether the sender's relay lost some third sender too, which points at that end.
func (t *trial) senderLostAll() bool {
	return slices.ContainsFunc(t.others, func(from string) bool {
		return from != t.viewer.Session.Participant && t.poll(from, on(t.sender.relay)).most()
	})
}

// withoutRelays decides when the viewer's reports name no relay.
func (t *trial) withoutRelays() ruling {
	others := t.poll(t.from, anywhere)
	switch {
	case t.viewer == nil && others.hit < 2, others.spared > 0 && !others.atLeast(2*privatePercent):
		return t.blameViewer(verdict.Downlink, ruleAlone)
	case t.link.queued():
		return t.blameViewer(verdict.Downlink, ruleQueue)
	}
	return t.undecided(ruleNoRelay, verdict.Relay, verdict.Viewer)
}
