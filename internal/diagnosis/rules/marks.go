package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// The marks that take more than a line to read from the reports. suspects.go says whose each is.

// senderFaredApartFromPeers: the sender's trouble differs from that of the others on their relay, in its kind or in its time.
func senderFaredApartFromPeers(f *facts) bool {
	switch {
	case blamesStoppedRelay(f) && senderAnsweredAsUsual(f), restsOnLostChecks(f) && nearlyAllLost(f) && peersAnswered(f):
		return true
	case (restsOnSendersLost(f) || restsOnItsViewers(f)) && !f.Outage && onlySendersQueued(f):
		return true
	case restsOnItsViewers(f) && senderLostPackets(f) && sendersWaysFailedApart(f):
		return true
	case restsOnDelays(f) && !peersUnanswered(f) && (senderCutOff(f) && nearlyAllLost(f) && !brief(f) || senderLostPackets(f) && peersDelaysAreUsual(f)):
		return true
	}
	return blamesSendersRelay(f) && senderLostHeavily(f) && (othersWereBackBeforeTheSpan(f) || senderOnOtherRelay(f) && sendersRelaysViewersBeganApart(f))
}

// senderFaredApartFromRooms: the sender lost packets for longer than the relay's other rooms did, or in one direction only, or in a queue of their own.
func senderFaredApartFromRooms(f *facts) bool {
	home := blamesSendersRelay(f)
	switch {
	case home && senderLostHeavily(f) && outlastsFailure(f), senderLostSome(f) && failedForAMoment(f):
		return true
	case !senderLostPackets(f):
		return home && !f.Outage && senderQueuedAlone(f) && senderReceivedWell(f)
	case home && senderReceivedWell(f), f.Viewer == nil && outlastsItsCore(f) && senderQueued(f) && capShows(f):
		return true
	case onlySenderQueued(f) && !blackout(f) && (!home || senderOnSameRelay(f) && (blamedRelayFailedInPart(f) || !blamedRelayFitsClosely(f))):
		return true
	}
	servedOthers := senderOnSameRelay(f) && (gotOtherSenders(f) || sendersRelayServedOthers(f)) && (fewHit(f) || !severalLostAnotherSender(f))
	return home && servedOthers && !sendersLostTogether(f) && blamedRelayFailedInPart(f)
}

// cutOffFromRunningRelay: the sender alone lost their connection, to a relay that went on serving or answering others.
func cutOffFromRunningRelay(f *facts) bool {
	return f.Outage && senderCutOff(f) && !sendersLostTogether(f) && (sendersRelayLetOthersOut(f) || restsOnOtherRooms(f) && !someRoomsSpared(f) && peersAnswered(f))
}

// lostMoreThanOneDeviceMakes: the viewer lost other senders too, and not only their speech, as several can pause at once.
func lostMoreThanOneDeviceMakes(f *facts) bool { return lostOtherSenders(f) && !mostlySpeechLost(f) }

// senderMayHaveStoodStill: its device slept, hung or ran late, and its reports do not count what that cost.
func senderMayHaveStoodStill(f *facts) bool {
	s := &f.sender
	if s.Slept || senderLostPackets(f) {
		return s.Slept
	}
	switch {
	// It hung, and shows no sign of a bad line.
	case s.Hung && !senderClean(f) && !s.Queued() && !senderUnanswered(f):
		return true
	// It ran late, which can pass for a queue.
	case s.TimerLate && (senderCountsNoFrames(f) || blamesUplink(f) && senderQueuedAlone(f)):
		return true
	}
	return s.Vague && blamesUplink(f) && senderMadeFewFramesUnlimited(f)
}

// mayHaveSaidNothing: a relay need not forward a pause, and neither the sender's count of packets nor a loss shows that this was none.
func mayHaveSaidNothing(f *facts) bool {
	uncounted := !blamesSender(f) && senderReported(f) && !f.senderCountsPackets()
	return uncounted || f.sender.MayBeSilent && (lossIsStray(f) || !f.Lossy && !senderLostPackets(f))
}

// nearRelay is the relay at the other end of the accused link.
func (f *facts) nearRelay() string { return rival(f).Culprit }

// nearRelaySinglesOut: it was failing some people and sparing their neighbours, so spared neighbours do not clear it.
func nearRelaySinglesOut(f *facts) bool {
	rooms := f.otherRoomsOn(f.nearRelay())
	return rooms != nil && rooms.SinglesOut
}

// nearRelaysRoomsWereInStep: people in its other rooms were hit for just these seconds.
// This room is one more of them if its trouble has a relay's shape: several people at once, or both of one person's ways.
func nearRelaysRoomsWereInStep(f *facts) bool {
	rooms := f.roomsInStep(f.nearRelay())
	// An overload can take nearly everything and still let packets through, so trouble of either kind may be the same.
	if all := f.otherRoomsOn(f.nearRelay()); all != nil && f.HarmPercent >= wholePercent && !blackout(f) {
		rooms = votes{all.InStep, all.Rooms - all.InStep}
	}
	// A relay with up to three other rooms may have failed somebody in only one. That is too little against a sender's own signs of a cap.
	if rooms.atLeast(troubledPercent) && f.CoreSpan().Length() >= seldomMatchedMs && (!blamesUplink(f) || !capShows(f)) {
		return true
	}
	if blamesOffice(f) || blamesUplink(f) && senderFailedBothWays(f) || blamesDownlink(f) && viewerLostOwnPackets(f) {
		rooms.hit++
	}
	// An outage is rarer than loss and is dated more sharply, so a smaller share of the rooms will do.
	return beyondChance(rooms) || f.Outage && rooms.hit > episode.Several && rooms.atLeast(settledHitPercent)
}

// audienceWasInStep is the same for a sender's viewers, whose counts do not tell an outage of some from the partial loss of all.
func audienceWasInStep(f *facts) bool {
	rooms := f.otherRoomsOn(f.Link.Relay)
	return rooms != nil && rooms.InStep > 1 && beyondChance(votes{rooms.InStep + 1, rooms.Rooms - rooms.InStep})
}

// nearRelayFailedManyRooms: about half of its other rooms were hit, and not only in a blip. A fifth will do if that outlasts private trouble.
func nearRelayFailedManyRooms(f *facts) bool {
	relay := f.nearRelay()
	rooms := f.severalRoomsOn(relay)
	lasted := rooms.FailedMs == 0 || blamesDownlink(f) && 2*rooms.FailedMs >= f.CoreSpan().Length()
	return halfHit(rooms) && lasted || f.failedThroughout(relay) || f.longAmongHitRooms(relay)
}

// nearRelaysRoomsSufferedAlike: more of its rooms suffered for the same seconds than chance gives, and this room does not show that it worked.
func nearRelaysRoomsSufferedAlike(f *facts) bool {
	relay := f.nearRelay()
	switch {
	case blamesUplink(f):
		bothWays := senderLostOthers(f) && f.troubledAlike(relay) && (!sendersRelayServedOthers(f) || f.troubled(relay))
		return bothWays || sendersRelayFailedSomeRooms(f) || !senderClean(f) && !capShows(f) && (!senderLostPackets(f) && f.fifthAlike(relay) || sendersRelayUncleared(f))
	case blamesOffice(f):
		return f.fifthAlike(relay) || f.troubledAlike(relay)
	}
	return !hasPeers(f) && (f.fifthAlike(relay) || viewersRelayUncleared(f) || oneOfTwoOtherRoomsHit(f) || blackout(f) && severalWentDarkAlike(f))
}

// nearRelaysRoomsMayYetConvict: reports are still coming, and those of its rooms that are in show trouble.
func nearRelaysRoomsMayYetConvict(f *facts) bool {
	relay := f.nearRelay()
	if unfinished(f) && (f.troubled(relay) || viewersRelayTroubled(f)) || justBegun(f) && f.troubledAlike(relay) {
		return true
	}
	if blamesUplink(f) {
		return unfinished(f) && f.mayYetConvict(relay) && !sendersRelayWorked(f)
	}
	return !hasPeers(f) && !hasBystanders(f) && f.mayYetConvict(relay) || !senderReported(f) && f.failedMeanwhile(relay)
}

// signOfWorkIsUnsure: what speaks for the sender's relay cannot be tied to that relay or to those seconds, or may be luck.
func signOfWorkIsUnsure(f *facts) bool {
	switch {
	case !capShows(f) && brief(f) && senderLostHeavily(f) && oneOfSeveralSpeaksForRelay(f) && !sendersRelayLetOthersOut(f):
		return !otherRoomsClearSendersRelay(f)
	case sendersRelayServedOthers(f):
		return false
	case senderQueued(f) && !senderStarved(f) && !sparedOnSendersRelay(f) && sampledPeersAllQueued(f):
		return true
	case senderVague(f) && withinClocksError(f) && !senderQueued(f) && !sendersRelayLetOthersOut(f):
		return true
	case !capShows(f) && !sendersRelayNamed(f):
		return senderReported(f)
	}
	undated := f.sender.LossUndated && senderLostPackets(f) || !capShows(f) && senderVague(f) && (vaguelyPlaced(f) || f.Viewer == nil) && senderLostHeavily(f)
	return undated && !otherRoomsClearSendersRelay(f)
}

// lostBeforeTheFanOut: viewers on other relays had trouble with the same stream.
func lostBeforeTheFanOut(f *facts) bool {
	if blamesRelay(f) {
		return senderOnOtherRelay(f) && nobodyGotItWhole(f) && hitOnSeveralRelays(f) && !lostOtherRelaysSenders(f)
	}
	return hitElsewhere(f) && (heldNotLost(f) || nobodyGotItWhole(f) && gotOtherSenders(f))
}

// earlierRelayMayHaveFailed: other rooms show the sender's relay failing too, or it has none that could.
func earlierRelayMayHaveFailed(f *facts) bool {
	if blamesDownlink(f) {
		return !lostOtherRelaysSenders(f) && (f.seenFailing(f.sender.Relay) || !hasPeers(f) && !neighbourGotThrough(f) && sendersRelayHalfHit(f))
	}
	voteless := restsOnOtherRooms(f) && !senderClean(f) && seenOnOneRelayOnly(f) && !lostOtherRelaysSenders(f) && nobodyWatchesOnSendersRelay(f) && sendersRelayHasNoVotes(f)
	return voteless || sendersRelayIsWorse(f) || eitherRelayFits(f)
}

// laterRelayMayHaveFailed: other rooms show the viewer's relay failing too, and those of the sender's may only have lost its senders.
func laterRelayMayHaveFailed(f *facts) bool {
	if restsOnOtherRooms(f) && (elsewhereHitInPart(f) && mayBeSpillover(f) || sparedOnSendersRelay(f) && wholeRelayHit(f) && blamedRelayFailedInPart(f)) {
		return true
	}
	return restsOnSendersCount(f) && onlyViewersRelayFailed(f) || eitherRelayFits(f)
}

func eitherRelayFits(f *facts) bool {
	return (unfinished(f) || restsOnOtherRooms(f) && !blamedRelayFitsClosely(f)) && bothRelaysTroubled(f)
}

// peersWereHitToo: more of the others on the viewer's relay had trouble than share a home, though too few to accuse it.
func peersWereHitToo(f *facts) bool {
	if blamesOffice(f) && (largePartHit(f) || blipWithoutQueue(f)) || senderAtSameRelay(f) && sendersRelayNamed(f) && senderCutOff(f) && fewPeersSpared(f) {
		return true
	}
	return !viewersOwnWayFailed(f) && (onlyPeersHitToo(f) || crowdLostOneSender(f) || !lostOtherSenders(f) && mostWitnessesTouched(f) ||
		mostOfFewLostOneSender(f) && !otherRoomsClearViewersRelay(f))
}

// unnamedRelayFits: those who had trouble together could be the people of one relay.
func unnamedRelayFits(f *facts) bool {
	switch {
	case blamesUplink(f):
		stopped := !sendersRelayServedOthers(f) && (sendersRelayFailedItsSenders(f) || f.Outage && !f.LossFirst)
		return stopped || severalLostAnotherSender(f) || senderQueued(f) && !senderStarved(f) && severalPeersDelayed(f)
	case blamesDownlink(f):
		return othersHitTogether(f) || senderHitTogether(f) || gotOtherSenders(f) && !viewerQueued(f) || nobodyGotItWhole(f) && !gotOtherSenders(f) && !senderUndelayed(f)
	}
	return oneTrackStopped(f) && lostForLong(f) && (everybodyHit(f) || senderBackedOff(f))
}

// lostMoreThanTheSender: far more went missing than the sender lost, or for far longer. What an uplink loses is lost only once.
func lostMoreThanTheSender(f *facts) bool {
	switch {
	case senderClean(f) && lostMoreThanWitnesses(f) && !senderStarved(f), senderLostLittleEarly(f):
		return true
	case lostTwiceTheSender(f) && restHasAnotherCause(f):
		return true
	case !lostOtherSenders(f) && blackout(f) && senderLostUnderHalf(f):
		return true
	case !lostOtherSenders(f) && speechStopped(f) && !capShows(f) && senderLostPackets(f) && f.HarmPercent >= strayShare*f.sender.LossPercent:
		return true
	}
	answered := nearlyAllLost(f) && !f.LossFirst && senderLostUnderHalf(f) && senderAnsweredAsUsual(f)
	return !severalHit(f) && !capShows(f) && (answered || f.Outage && lossEndedEarly(f))
}

// restHasAnotherCause: what the sender did not lose fits a queue of the viewer's, a later relay, or a fault that outlasted the sender's.
func restHasAnotherCause(f *facts) bool {
	if viewersQueue := viewerQueued(f) && (!senderQueued(f) || senderOnOtherRelay(f)); viewersQueue {
		return true
	}
	laterRelay := senderOnOtherRelay(f) && f.seenFailing(f.Link.Relay)
	return laterRelay || senderRecoveredEarly(f) && !capShows(f)
}

// queueIsTheViewers: others who depend on the accused did not wait as the viewer did, or the accused is not on the way of the viewer's checks.
func queueIsTheViewers(f *facts) bool {
	earlier := blamesSendersRelay(f) && senderOnOtherRelay(f)
	switch {
	case blamesUplink(f):
		stood := viewersQueueStood(f) && !senderQueued(f) && (f.Outage && !capShows(f) || f.Lossy && senderClean(f))
		// A little loss is common on any uplink. With no other witness, it does not outweigh a queue that only the viewer waited in.
		onlyStrayLoss := !severalHit(f) && senderUndelayed(f) && senderLostPackets(f) && f.sender.LossPercent < strayLossPercent
		return stood || onlyStrayLoss
	case !viewerKeptWaiting(f):
		return false
	case restsOnOtherRooms(f) && blamesViewersRelay(f) && blamedRelayFailedSomePeople(f) && (hasPeers(f) || blamedRelayFailedInPart(f)):
		return false // it delays those whom it singles out, and not their neighbours
	case restsOnOtherRooms(f):
		lone := !severalHit(f) && (blamedRelayFailedInPart(f) || senderOnSameRelay(f) && !blamedRelayFitsClosely(f))
		return blamedRelayLooksHealthy(f) || earlier && !viewersRelayFailedMeanwhile(f) ||
			senderUndelayed(f) && (lone || blamesSendersRelay(f) && senderLostPackets(f) && fewHit(f))
	}
	// Behind a cap the picture can stop for a report, which is no outage while speech goes on coming.
	keptComing := !f.Outage || f.LossFirst && f.Speech && !f.Dark[report.Audio] && !nearlyAllLost(f)
	return earlier || restsOnOwnStream(f) || senderOnSameRelay(f) && senderUndelayed(f) && fewHit(f) || keptComing && viewersPeersUndelayed(f)
}

// viewerFaredApartFromPeers: the viewer's trouble differs from that of the others who were hit, in its kind or in its time.
func viewerFaredApartFromPeers(f *facts) bool {
	switch {
	case witnessesBeganEarlier(f) && (somePeerGotItWhole(f) || noPeerHit(f)):
		return true
	case (restsOnSendersCount(f) || restsOnOneLink(f)) && senderOnOtherRelay(f) && viewersOwnWayFailed(f), restsOnSendersCount(f) && lostMoreThanWitnesses(f):
		return true
	}
	return !restsOnOtherRooms(f) && peersNeverWentDark(f) || f.Lossy && !f.Outage && !brief(f) && blamesViewersRelay(f) && somePeerGotItWhole(f) && onlyPeersQueued(f)
}

// failureMayHaveSparedViewer: nobody else in the room was hit, by a failure that spared many.
func failureMayHaveSparedViewer(f *facts) bool {
	switch {
	case f.Viewer == nil:
		return !severalHit(f) && senderClean(f) && (blamedRelayFailedInPart(f) || somePeerGotItWhole(f))
	case blackout(f) && senderOnSameRelay(f) && senderAnsweredAsUsual(f) && someRoomsSpared(f) && !blamedRelayFitsClosely(f):
		return true
	case !everybodyHit(f) && aloneBesideSpared(f):
		return true
	}
	return !severalHit(f) && (viewersOwnWayFailed(f) && (fewRoomsConvict(f) || blamedRelayLooksHealthy(f)) || mayBeSpillover(f) && !senderOnOtherRelay(f))
}

// wouldHitOtherRooms: the relay is accused of failing as a whole, or of more than the failure that its other rooms had then.
func wouldHitOtherRooms(f *facts) bool {
	whole := restsOnSendersLost(f) || (restsOnItsViewers(f) || restsOnDelays(f) || blamesStoppedRelay(f)) && senderLostPackets(f)
	return whole || (f.Lossy || senderLostSome(f)) && blamedRelayFailedMeanwhile(f)
}

// restsOnAudience: the sender's own reports show no fault, and all that accuses them is how many were hit.
func restsOnAudience(f *facts) bool {
	return f.found.rule == ruleAllRelays || f.found.rule == ruleOneSender
}

// severalGotItWhole: they did so through a fault too heavy to miss by luck, and are more than the few clients that report falsely.
func severalGotItWhole(f *facts) bool {
	whole := votes{f.fates(f.From, anywhere)[window.Clean], f.audience().hit}
	return f.severe() && f.Speech && whole.hit > 1 && whole.atLeast(privatePercent)
}
