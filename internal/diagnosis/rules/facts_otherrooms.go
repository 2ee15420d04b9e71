package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/window"
)

// Facts from the other rooms on a relay. They cost a round to every shard, and make a verdict wait for the relay's
// watermark, so they are asked for only if the room itself does not settle whether that relay failed.

// otherRoomsOn returns what other rooms show of a relay. It is nil if they are not asked, or have not answered yet.
func (f *facts) otherRoomsOn(relay string) *relayvote.Finding {
	if relay == "" || remembered(f.settled, relay, f.settles) || relay == f.sender.Relay && f.roundTripsSettle() {
		return nil
	}
	return f.roomsOn(relay)
}

// settles reports whether the room has so many witnesses on a relay, and they agree so well, that other rooms could add nothing.
func (f *facts) settles(relay string) bool {
	spared := func(from string) bool {
		if f.panelHardlyClean(from, relay) {
			return false
		}
		v := f.count(from, on(relay))
		// A few who are hit together may be the part of the relay that failed, which other rooms would show. A crowd has some in trouble at any time.
		together := f.frozeTogether(from, on(relay))
		few := v.hit+v.spared >= crowdOnRelay && !together.atLeast(2*privatePercent) || f.fates(from, on(relay))[window.Together] == 0
		// Fewer will do beside a sender whom everybody lost, as that sender's own reports have a say too.
		return v.spared >= clearingWitnesses && !v.atLeast(settledHitPercent) && few || v.spared >= unanimousWitnesses && v.hit == 0 && everybodyHit(f)
	}
	home := relay == f.sender.Relay
	if home && everybodyHit(f) && sendersLostTogether(f) && sendersRelayLetOthersOut(f) {
		return false
	}
	if spared(f.From) || f.anyOther(spared) {
		return everybodyHit(f) || !f.sharedWithFew(relay)
	}
	// A provider can have most of a relay's people, so a small crowd settles nothing, and least of all if some of it was spared.
	if here := f.countWithOwn(f.From, on(relay)); !f.whole(f, here) || here.hit < crowdOnRelay && (here.spared > 0 || here.hit < beyondProvider) {
		return false
	}
	// Nor does a large one in which more got the stream whole than lie or are lucky.
	if fates := f.fates(f.From, on(relay)); stat.Percent(fates[window.Clean], fates[window.Clean]+f.count(f.From, on(relay)).hit) > privatePercent || f.lostOffItsWay(relay) {
		return false
	}
	// All of its crowd was hit. That is the relay's doing, unless it is the sender's.
	return senderClean(f) && !outageUnbooked(f) && !senderQueued(f) || f.count(f.From, beside(relay)).cleared() || home && sendersRelayFailedItsViewers(f) && !sendersRelayLetOthersOut(f)
}

// lostOffItsWay reports whether a crowd on another relay lost a sender there, whose stream never passed this one. No fault of one relay explains that.
func (f *facts) lostOffItsWay(relay string) bool {
	lost := func(from string) bool {
		// This spares reading most of a gallery's senders.
		if f.frozeTogether(from, beside(relay)).hit < crowd {
			return false
		}
		home := f.statsOf(from).Relay
		return home != relay && home != "" && f.crowdFrozeTogether(from, home) && f.frozeTogether(from, on(home)).crowd()
	}
	return f.anyOther(lost) || lost(f.From) && lostOtherRelaysSenders(f)
}

// sharedWithFew reports whether somebody on a relay that has no crowd lost one of the same senders from the same second on.
// If that is the sender of this episode, its own witnesses do not show it.
func (f *facts) sharedWithFew(relay string) bool {
	shared := func(from string) bool {
		fates := f.fates(from, on(relay))
		return fates[window.Together] > 0 && fates[window.Clean] > fates[window.Together] && fates[window.Clean]+fates[window.Together] < crowdOnRelay
	}
	return f.anyOther(func(from string) bool { return f.concurrent(from) != nil && shared(from) })
}

// roundTripsSettle reports whether a crowd's round trips all agree on the sender's relay, as they do when a keynote loses its only sender.
// It is true while they are being fetched, so that other rooms are not asked too soon.
func (f *facts) roundTripsSettle() bool {
	checksTell := senderLostHeavily(f) && (f.sender.CountsChecks || f.Link.CountsChecks)
	if !crowdOnSendersRelayHit(f) || !f.Outage && !f.sender.Queued() && !checksTell || !everybodyHit(f) || sendersRelayServedOthers(f) {
		return false
	}
	all, _ := f.peerAnswers()
	delays := f.peerDelays()
	switch _, fetched := f.further.peers[f.subject(f.sender.Relay)]; {
	case !fetched && f.waits.own:
		return true
	case f.Outage:
		return peersUnanswered(f) || answeredAsUsual(all)
	case !f.sender.Queued():
		// A provider that has most of the crowd loses as many checks, but spares some of them.
		return peersLostChecks(f) && f.lostMoreThanSender().spared == 0 || peersCheckedAsUsual(f)
	}
	return delays.hit+delays.spared >= unanimousWitnesses && (delays.hit == 0 || delays.spared == 0)
}

func crowdOnSendersRelayHit(f *facts) bool {
	return f.count(f.From, on(f.sender.Relay)).hit >= crowdOnRelay
}

// convicts reports whether other rooms show a failure of a relay that accounts for the episode.
func (f *facts) convicts(relay string) bool {
	return f.failedAsAWhole(relay) || f.failedInPart(relay) || f.failedSomePeople(relay)
}

// failedSomePeople reports whether it singled people out in many of its rooms, for just the seconds of this episode.
// They may be too few in each to turn its vote.
func (f *facts) failedSomePeople(relay string) bool {
	rooms, inStep := f.otherRoomsOn(relay), f.roomsInStep(relay)
	if rooms == nil || rooms.FailedMs > 0 && rooms.Standing != relayvote.Failed && rooms.Dark > rooms.RoomsHit {
		return false // Its outage within the episode is another fault.
	}
	return rooms.SinglesOut && inStep.hit >= episode.Several && inStep.atLeast(inStepPercent) && !brief(f)
}

// failedAsAWhole reports whether most of its rooms were hit. Two rooms do not outvote the ticket's own.
func (f *facts) failedAsAWhole(relay string) bool {
	shift := f.group.Shift()
	rooms, core := f.otherRoomsOn(relay), f.CoreSpan().Widen(-shift, shift)
	if rooms == nil || rooms.Standing != relayvote.Failed || rooms.RoomsHit < episode.Several && f.servedOn(relay) > 0 {
		return false
	}
	// A blip does not explain a long fault that happened to begin in it.
	covered := rooms.Failure.Intersect(core).Length()
	// Nor does a longer failure explain one that went on well after the other rooms were back.
	endsAlike := rooms.Failure.To+lingersMs >= core.To || alikeShare(rooms) >= troubledPercent
	explains := 2*covered >= core.Length() && endsAlike || covered+lingersMs >= core.Length()
	// A mild fault spares some for a while by luck, but a severe one lasts as long for all whom it hits.
	outlasts := !f.Cut && !f.HiddenEnd && !f.Link.Moved && !f.sender.Moved && rooms.Failure.To > f.Span.To+shift+f.ErrMs+lingersMs
	severe := f.Outage || f.HarmPercent >= plainHarmPercent && rooms.Alike < episode.Several
	// An outage that began well into a failure is something new.
	predates := f.Outage && !f.cameMidwayTo(relay) && rooms.Alike < episode.Several && rooms.Failure.From < f.Span.From+shift-f.ErrMs-lingersMs
	return explains && !predates && (!outlasts || !severe)
}

// failedEverybodyAlike reports whether all in each of its several other rooms suffered the same as here, for the same seconds.
// What spills over from another relay spares the rooms that have no sender there.
func (f *facts) failedEverybodyAlike(relay string) bool {
	inStep := f.roomsInStep(relay)
	return inStep.hit > episode.Several && inStep.spared == 0 && f.failedAsAWhole(relay)
}

// failedInPart reports whether several of its rooms suffered for the same seconds as this one, as when one of its workers
// fails, or its link to another relay. The more of this room's witnesses it served well, the more rooms that takes.
func (f *facts) failedInPart(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	if rooms == nil || rooms.Alike < episode.Several || rooms.Standing == relayvote.Failed && 2*rooms.Alike < rooms.RoomsHit {
		return false
	}
	if alikeShare(rooms) < troubledPercent && !senderOnOtherRelay(f) && f.onRelay().hit < 2 {
		// A worker serves whole rooms, and no link is on this way. Those few rooms lost some other relay's senders.
		return false
	}
	if alikeShare(rooms) < troubledPercent && f.onRelay().hit < 2 && (viewerLostOwnPackets(f) || viewerQueued(f) && !f.Outage || lostOwnRelaysSender(f)) {
		// A link between relays neither delays a person's checks, nor loses what they send or what a neighbour does.
		return false
	}
	served := f.servedOn(relay)
	return rooms.Alike >= episode.Several+min(served, 1) && alikeShare(rooms) >= min(alikePercent*(1+served), mostAlikePercent)
}

// servedOn counts the witnesses on a relay who got some one sender well, and so speak for it.
func (f *facts) servedOn(relay string) int { return remembered(f.served, relay, f.countServed) }

func (f *facts) countServed(relay string) int {
	served := f.fates(f.From, on(relay))[window.Clean]
	for _, from := range f.others {
		served = max(served, f.fates(from, on(relay))[window.Clean])
	}
	return served
}

func (f *facts) otherRoomsClear(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	if rooms == nil || f.convicts(relay) {
		return false
	}
	// A blip within a long episode leaves the relay undecided, though none of its rooms was hit for most of that time.
	return rooms.Standing == relayvote.Healthy || rooms.Standing == relayvote.Undecided && rooms.RoomsHit == 0 && rooms.Rooms >= episode.Several
}

// someRoomsFine reports whether a relay went on serving half of its other rooms or more, and too few suffered for the same seconds to show a fault of a part of it.
func (f *facts) someRoomsFine(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && rooms.Rooms > 0 && 2*rooms.RoomsHit <= rooms.Rooms && (rooms.RoomsHit <= episode.Several || !f.troubled(relay)) &&
		rooms.FailedMs == 0 && rooms.Alike < episode.Several && 2*rooms.Alike < rooms.Rooms
}

// otherRoomsConvictSendersRelay: they were hit on it at the same time, and the stream suffered on it or before it.
func otherRoomsConvictSendersRelay(f *facts) bool {
	home := f.sender.Relay
	lostBeyond := f.countWithOwn(f.From, beside(home)).most() && !lostOtherSenders(f)
	if !everybodyHit(f) && !senderLostPackets(f) && !f.sender.Queued() && !lostBeyond {
		return false
	}
	// Both are named before either is read, as other rooms are asked only once.
	var here *relayvote.Finding
	there := f.otherRoomsOn(home)
	if !senderLostPackets(f) && (there != nil || f.waits.rooms) {
		here = f.otherRoomsOn(f.Link.Relay)
	}
	switch {
	case !f.convicts(home), (senderLostPackets(f) || f.sender.Queued()) && f.senderSingledOut(there):
		return false
	case senderLostPackets(f):
		return true
	case senderOnOtherRelay(f) && viewersOwnWayFailed(f) && f.failedAsAWhole(f.Link.Relay):
		return false
	case senderOnOtherRelay(f) && f.Viewer != nil && senderClean(f) && f.failedEverybodyAlike(f.Link.Relay):
		return false // The viewer's relay accounts for all of it, and the sender's may have failed only its own viewers.
	case f.failedAsAWhole(home) && hitOnSeveralRelays(f) && everybodyHit(f):
		return true
	}
	// Rooms that span two relays are hit on both when one fails, so the viewer's must not be the worse.
	return !f.convicts(f.Link.Relay) || hitShare(here) <= hitShare(there)
}

// senderSingledOut reports whether a sender's loss was its own, although its relay was failing other rooms at that time.
func (f *facts) senderSingledOut(rooms *relayvote.Finding) bool {
	home := f.sender.Relay
	switch {
	case sendersLostTogether(f):
		return false
	case !f.failedAsAWhole(home) && (senderReceivedWell(f) || alikeShare(rooms) < troubledPercent):
		// On a part that failed, it would have lost what it took in too. And a few rooms do not outweigh its own loss.
		return true
	case sendersRelayLetOthersOut(f):
		return !f.failedInPart(home)
	case f.Outage:
		// The relay's own trouble was a lesser one, if it went on answering the others as usual.
		all, _ := f.peerAnswers()
		return answeredAsUsual(all)
	}
	delays := votes{}
	if f.sender.Queued() {
		delays = f.peerDelays()
	}
	return delays.hit == 0 && delays.spared >= episode.Several
}

// senderReceivedWell: the sender, as a viewer, got some other sender well.
func senderReceivedWell(f *facts) bool {
	return f.anyOther(func(from string) bool { return f.count(from, by(f.From)).cleared() })
}

// otherRoomsConvictViewersRelay: they were hit on it at the same time.
// A sender's ticket need not know that of another relay than theirs, unless they could be blamed in its place.
func otherRoomsConvictViewersRelay(f *facts) bool {
	return (!ownTicket(f) || f.Link.Relay == f.sender.Relay || everybodyHit(f)) && f.convicts(f.Link.Relay)
}

func otherRoomsClearSendersRelay(f *facts) bool { return f.otherRoomsClear(f.sender.Relay) }

func otherRoomsClearViewersRelay(f *facts) bool { return f.otherRoomsClear(f.Link.Relay) }

func hitShare(rooms *relayvote.Finding) int { return stat.Percent(rooms.RoomsHit, rooms.Rooms) }

func alikeShare(rooms *relayvote.Finding) int { return stat.Percent(rooms.Alike, rooms.Rooms) }
