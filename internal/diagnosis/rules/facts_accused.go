package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Facts about an accusation: whom it names, and which evidence it rests on.

func blamesUplink(f *facts) bool { return f.found.Cause == verdict.Uplink }

func blamesSender(f *facts) bool { return f.found.Side == verdict.Sender }

func blamesSendersRelay(f *facts) bool { return blamesRelay(f) && f.found.Culprit == f.sender.Relay }

// restsOnSendersLost: all that accuses the relay is that its senders were lost together. Unheard, one may just have gone quiet.
func restsOnSendersLost(f *facts) bool { return f.found.branch == branchSendersLost }

// restsOnSendersCount: all that clears the sender is that it counts no loss.
func restsOnSendersCount(f *facts) bool { return f.found.branch == branchGotIt }

func blamesRelay(f *facts) bool { return f.found.Side == verdict.Relay }

// blamesBelowSender: the blame is on the viewer's link, or on their relay for one stream. Both take the sender to be cleared.
func blamesBelowSender(f *facts) bool {
	return f.Viewer != nil && f.found.Cause == verdict.Downlink || blamesOneStream(f)
}

func blamesOneStream(f *facts) bool {
	return f.found.rule == ruleRelayStream || f.found.rule == ruleRelayWithheld
}

func restsOnOtherRooms(f *facts) bool { return f.found.rule == ruleRelayRooms }

// restsOnOneCall: all that accuses the relay is that two people on it lost each other, as they also do if they share a network.
func restsOnOneCall(f *facts) bool {
	if f.found.rule != ruleRelay && f.found.rule != ruleSenderRelay || !senderOnSameRelay(f) || len(f.others) != 1 {
		return false
	}
	return !severalHit(f) && f.count(f.others[0], anywhere).hit < 2
}

func blamesViewer(f *facts) bool { return f.found.Side == verdict.Viewer }

func blamesDownlink(f *facts) bool { return f.found.Cause == verdict.Downlink && f.Viewer != nil }

// blamesAnyDownlink: that of the viewer, or of some in the audience.
func blamesAnyDownlink(f *facts) bool { return f.found.Cause == verdict.Downlink }

// restsOnOneMove: all that accuses the relay is that one person came back through another.
func restsOnOneMove(f *facts) bool {
	if f.found.branch == branchViewerMoved {
		return !f.sender.Moved || f.sender.Relay != f.Link.Relay
	}
	return f.found.branch == branchAbandoned && !severalMoved(f) && f.count(f.From, on(f.sender.Relay)).hit == 0
}

func restsOnDelays(f *facts) bool { return f.found.rule == ruleRelayOverloaded }

func blamesEncoder(f *facts) bool { return f.found.rule == ruleEncoder }

func blamesViewersRelay(f *facts) bool { return f.Viewer != nil && f.found.Culprit == f.Link.Relay }

func restsOnLostChecks(f *facts) bool { return f.found.rule == ruleRelayLossy }

func blamesOffice(f *facts) bool { return f.found.rule == ruleOffice }

func blamesWithheld(f *facts) bool { return f.found.rule == ruleRelayWithheld }

// restsOnOwnStream: what accuses the relay is that the viewer's own stream was lost too.
func restsOnOwnStream(f *facts) bool {
	return f.found.branch == branchLinkBothWays || f.found.branch == branchBystandersHit
}

// restsOnItsViewers: what accuses the sender's relay is that it failed its own viewers, which does not show that it lost the sender's packets.
func restsOnItsViewers(f *facts) bool { return f.found.branch == branchItsViewers }

// restsOnTwoFaults: the uplink is blamed though its relay failed too, as the two were told apart.
func restsOnTwoFaults(f *facts) bool {
	return f.found.branch == branchUplinkFirst || f.found.branch == branchUplinkAlone
}

func blamesDecoder(f *facts) bool { return f.found.rule == ruleDecoder }

func blamesStoppedRelay(f *facts) bool { return f.found.rule == ruleRelayStopped }

func blamesAbandonedRelay(f *facts) bool { return f.found.branch == branchAbandoned }

// restsOnSendersAccount: all that puts the fault in a relay, and not before it, is that the sender's count of loss is low.
func restsOnSendersAccount(f *facts) bool {
	return restsOnSendersCount(f) || blamesRelay(f) && seenOnOneRelayOnly(f) && (f.found.rule == ruleRelay || blamesOneStream(f))
}

func restsOnOneLink(f *facts) bool { return f.found.rule == ruleRelayLink && !severalHit(f) }

// restsOnRoomsServed: all that clears the viewer's relay is that its other rooms were fine at that time.
func restsOnRoomsServed(f *facts) bool { return f.found.rule == ruleRoomsServed }

// restsOnSenderAlone: a relay is blamed for one sender's stream, which nobody is seen to have got, and only that sender's own account clears them.
func restsOnSenderAlone(f *facts) bool {
	onOneSender := restsOnOtherRooms(f) || restsOnSendersCount(f) || restsOnOneCall(f) || f.found.rule == ruleRelay || f.found.rule == ruleRelayLink ||
		f.found.rule == ruleRelayOrItsLink || blamesOneStream(f)
	return blamesRelay(f) && onOneSender && !lostOtherSenders(f) && nobodyGotItWhole(f) && !f.elsewhere().cleared() && !viewerQueued(f) && !blamedRelayTroubled(f)
}

// restsOnSendersPace: all that clears the viewer's relay is that a sender on it has not backed off.
func restsOnSendersPace(f *facts) bool { return f.found.branch == branchKeptPace }

// blamesSendersRelayThatServed: only this room accuses the sender's relay of failing its own people, and it went on serving several of them.
func blamesSendersRelayThatServed(f *facts) bool {
	onlyThisRoom := blamesSendersRelay(f) && everybodyHit(f) && !restsOnOtherRooms(f) && !sparedOnSendersRelay(f)
	return onlyThisRoom && f.servedOn(f.sender.Relay) >= episode.Several && !multitudeOnSendersRelayLostAnother(f)
}

// multitudeOnSendersRelayLostAnother: a large part of its viewers lost some other sender from the same second on, whom those elsewhere kept.
// So the relay failed many of its people then, however many it served.
func multitudeOnSendersRelayLostAnother(f *facts) bool {
	return f.anyOther(func(from string) bool {
		here, elsewhere := f.frozeTogether(from, on(f.sender.Relay)), f.frozeTogether(from, beside(f.sender.Relay))
		return here.hit >= multitude && here.atLeast(troubledPercent) && elsewhere.spared >= multitude && !elsewhere.atLeast(privatePercent)
	})
}
