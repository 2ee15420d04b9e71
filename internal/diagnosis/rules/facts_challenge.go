package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// Facts about a blame that the first table has found, and about its rivals.

func blamesUplink(f *facts) bool { return f.found.Cause == verdict.Uplink }

func blamesCustomersLink(f *facts) bool {
	return blamesUplink(f) || f.found.Cause == verdict.Downlink && f.Viewer != nil
}

func blamesRelay(f *facts) bool { return f.found.Side == verdict.Relay }

// blamesBelowSender: the blame is on the viewer's link, or on their relay for one stream. Both take the sender to be cleared.
func blamesBelowSender(f *facts) bool {
	return f.Viewer != nil && f.found.Cause == verdict.Downlink || blamesOneStream(f)
}

func blamesOneStream(f *facts) bool {
	return f.found.rule == ruleRelayStream || f.found.rule == ruleRelayWithheld
}

// seenOnOneRelayOnly: all who took in the stream are on one relay and lost it, so nobody shows how far it got.
func seenOnOneRelayOnly(f *facts) bool { return !f.elsewhere().any() && f.audience().spared == 0 }

func nobodyGotItWhole(f *facts) bool { return f.fates(f.From, anywhere)[window.Clean] == 0 }

// justBegun: the reports hold only its first moment, which the witnesses' last reports may not reach.
func justBegun(f *facts) bool { return unfinished(f) && f.Span.Length() < episode.LullMs }

func restsOnOtherRooms(f *facts) bool { return f.found.rule == ruleRelayRooms }

// restsOnOneCall: all that accuses the relay is that two people on it lost each other, as they also do if they share a network.
func restsOnOneCall(f *facts) bool {
	if f.found.rule != ruleRelay && f.found.rule != ruleSenderRelay || !senderOnSameRelay(f) || len(f.others) != 1 {
		return false
	}
	return !severalHit(f) && f.count(f.others[0], anywhere).hit < 2
}

// unfinished: the reports stop before the episode is seen to end, as they do while it goes on.
func unfinished(f *facts) bool { return f.Unfinished && f.Span.To < f.search.Span.To+episode.LullMs }

// troubled reports whether so many of a relay's other rooms were hit that it may be failing, whether or not that fits this episode.
func (f *facts) troubled(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && (rooms.Standing == relayvote.Failed || rooms.RoomsHit >= episode.Several && hitShare(rooms) >= troubledPercent)
}

func sendersRelayTroubled(f *facts) bool { return f.troubled(f.sender.Relay) }

func viewersRelayTroubled(f *facts) bool {
	return (f.found.Side == verdict.Viewer || !senderLostPackets(f) && f.elsewhere().hit < settlingWitnesses) && f.troubled(f.Link.Relay)
}

// bothRelaysTroubled: the stream crossed two relays, and the one that is not blamed may be failing no less.
func bothRelaysTroubled(f *facts) bool {
	blamed, other := f.sender.Relay, f.Link.Relay
	if f.found.Culprit == other {
		blamed, other = other, blamed
	}
	if !senderOnOtherRelay(f) || f.audience().hit >= crowdOnRelay || !f.troubled(other) {
		return false
	}
	rooms := f.otherRoomsOn(blamed)
	return rooms == nil || hitShare(rooms) < hitShare(f.otherRoomsOn(other))+troubledPercent
}

// sendersRelayFailedSomeRooms: a few of its rooms suffered for the same seconds. One of its workers may have failed,
// or they lost another relay's senders. The sender took in nothing that would tell.
func sendersRelayFailedSomeRooms(f *facts) bool {
	home := f.sender.Relay
	if !f.failedInPart(home) || f.senderReceivedWell() {
		return false
	}
	return f.troubled(home) || !sendersRelayLetOthersOut(f) && !f.peersUntroubled()
}

// peersUntroubled reports whether the round trips of several others in the room show that the part of the relay which serves it worked.
func (f *facts) peersUntroubled() bool {
	if f.Outage {
		all, peers := f.peerAnswers()
		return peers > 1 && answeredAsUsual(all)
	}
	if !f.sender.Queued() {
		return false
	}
	delays := f.peerDelays()
	return delays.hit == 0 && delays.spared > 1
}

// fewBehindOneLink: the few who were hit all depend on one link between relays, which most other rooms do not cross.
func fewBehindOneLink(f *facts) bool {
	return senderOnOtherRelay(f) && !hitOnSeveralRelays(f) && f.audience().hit < crowd
}

func blamedRelayServedOtherRooms(f *facts) bool { return f.otherRoomsClear(f.found.Culprit) }

// someRoomsSpared: the blamed relay failed only in part, so this room may have been spared too.
func someRoomsSpared(f *facts) bool { return hitShare(f.otherRoomsOn(f.found.Culprit)) < wholePercent }

// fewRoomsConvict: most of the blamed relay's other rooms were fine.
func fewRoomsConvict(f *facts) bool {
	return !f.troubled(f.found.Culprit) && alikeShare(f.otherRoomsOn(f.found.Culprit)) < troubledPercent
}

// blamedRelayFitsClosely: most of its other rooms began to suffer in the same second as this one.
func blamedRelayFitsClosely(f *facts) bool {
	rooms := f.otherRoomsOn(f.found.Culprit)
	return 2*rooms.Alike > rooms.Rooms
}
