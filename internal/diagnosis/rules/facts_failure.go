package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// Facts that compare an episode with a relay's failure in its other rooms, by its extent, its kind and its time.

// onlyViewersRelayFailed: other rooms show a failure of it in these seconds, and none of the sender's.
func onlyViewersRelayFailed(f *facts) bool {
	return viewersRelayFailedMeanwhile(f) && !sendersRelayFailedMeanwhile(f)
}

// mayBeSpillover: no more of the blamed relay's rooms were hit than may have lost another relay's senders.
func mayBeSpillover(f *facts) bool {
	rooms := f.otherRoomsOn(f.found.Culprit)
	return max(hitShare(rooms), alikeShare(rooms)) < spilloverPercent
}

// failedThroughout reports whether most of a relay's other rooms were hit for most of the episode.
func (f *facts) failedThroughout(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && rooms.Standing == relayvote.Failed && rooms.RoomsHit >= episode.Several && 3*rooms.FailedMs >= 2*f.CoreSpan().Length()
}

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
	if !f.failedInPart(home) || senderReceivedWell(f) {
		return false
	}
	return f.troubled(home) || !sendersRelayLetOthersOut(f) && !f.peersUntroubled()
}

func blamedRelayServedOtherRooms(f *facts) bool { return f.otherRoomsClear(f.found.Culprit) }

// someRoomsSpared: the blamed relay failed only in part, so this room may have been spared too.
func someRoomsSpared(f *facts) bool { return hitShare(f.otherRoomsOn(f.found.Culprit)) < wholePercent }

// otherRoomsSufferedTheSame: several on the blamed relay, and next to all, did so for the same seconds, and went dark if and only if this one did.
// That leaves nothing for a second fault to explain.
func otherRoomsSufferedTheSame(f *facts) bool {
	if !restsOnOtherRooms(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.found.Culprit)
	return rooms.Alike >= episode.Several && alikeShare(rooms) >= wholePercent && f.Outage == (2*rooms.Dark > rooms.Rooms)
}

// fewRoomsConvict: most of the blamed relay's other rooms were fine.
func fewRoomsConvict(f *facts) bool {
	return !f.troubled(f.found.Culprit) && alikeShare(f.otherRoomsOn(f.found.Culprit)) < troubledPercent
}

// blamedRelayFitsClosely: most of its other rooms began to suffer in the same second as this one.
func blamedRelayFitsClosely(f *facts) bool {
	rooms := f.otherRoomsOn(f.found.Culprit)
	return 2*rooms.Alike > rooms.Rooms
}

// blamedRelayKeptStep: in several of its other rooms, and most, somebody was hit for just the seconds that this viewer was. A fault of their own would not fit so well.
func blamedRelayKeptStep(f *facts) bool {
	rooms := f.roomsInStep(f.found.Culprit)
	return f.Viewer != nil && rooms.hit > episode.Several && rooms.atLeast(doubtPercent)
}

func blamedRelayFailedSomePeople(f *facts) bool { return f.failedSomePeople(f.found.Culprit) }

func blamedRelayTroubled(f *facts) bool { return f.troubled(f.found.Culprit) }

// sendersRelayHasNoVotes: no other room takes in a stream on it, as on one that only senders are attached to.
// When it fails, all the rooms that it feeds are hit on their viewers' relays.
func sendersRelayHasNoVotes(f *facts) bool {
	rooms := f.otherRoomsOn(f.sender.Relay)
	return rooms != nil && rooms.Rooms == 0
}

func (f *facts) troubledAlike(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && rooms.Alike >= episode.Several && alikeShare(rooms) >= alikePercent
}

// mayBeLinkBetweenRelays: nothing from the sender's relay is seen to have reached the viewer's, and some other room on that one was hit too.
// Few rooms cross any one link, so that the rest were fine says little.
func mayBeLinkBetweenRelays(f *facts) bool {
	if !senderOnOtherRelay(f) && !senderUnplaced(f) || hasPeers(f) || neighbourGotThrough(f) || lostOtherRelaysSenders(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.Link.Relay)
	if viewersOwnWayFailed(f) {
		// A round trip may stand still by chance, which is likelier than that other rooms went dark for the same seconds.
		return !f.Link.CountsChecks && !viewerQueued(f) && !viewerLostOwnPackets(f) && rooms != nil &&
			(min(rooms.Alike, rooms.Dark) > 1 || min(rooms.Alike, rooms.Dark) > 0 && sendersRelayTroubledAlike(f))
	}
	return rooms != nil && (max(hitShare(rooms), alikeShare(rooms)) >= crossingPercent || rooms.Alike > 0 && sendersRelayTroubledAlike(f))
}

// lossFitsRelaysFailure: a brief failure of the sender's relay, which other rooms date, accounts for all that the sender lost.
func lossFitsRelaysFailure(f *facts) bool {
	if !sendersRelayFailedMeanwhile(f) || failureSparedTheWayIn(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.sender.Relay)
	// A blip inside the episode is not dated.
	blip := rooms.Failure.Empty() && rooms.FailedMs <= lingersMs && f.sender.LossPercent <= episode.SeverePercent && !f.sender.Queued()
	return f.relayAccountsForLoss(rooms) && (blip || f.sender.LostUntil <= rooms.Failure.To+lingersMs)
}

// lossOutlastsRelaysFailure: the sender went on losing packets well after its relay's other rooms were back.
func lossOutlastsRelaysFailure(f *facts) bool {
	if !sendersRelayFailedMeanwhile(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.sender.Relay)
	return rooms.Standing == relayvote.Failed && f.sender.LostUntil > rooms.Failure.To+lingersMs+sameStartMs && 2*rooms.FailedMs < f.Span.Length()
}

// lossLongOutlastsRelaysFailure: it did so for longer than that failure had lasted, and nearly none of those rooms suffered as long.
func lossLongOutlastsRelaysFailure(f *facts) bool {
	if !lossOutlastsRelaysFailure(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.sender.Relay)
	after := min(f.sender.LostUntil, f.Span.To) - rooms.Failure.To
	return after >= max(2*episode.LongMs, rooms.FailedMs) && alikeShare(rooms) < alikePercent && !f.Outage
}

func sendersRelayTroubledAlike(f *facts) bool { return f.troubledAlike(f.sender.Relay) }

func blamedRelayFailedInPart(f *facts) bool { return !f.failedAsAWhole(f.found.Culprit) }

// severalRoomsOn is otherRoomsOn, and the zero value if they are too few to go by.
func (f *facts) severalRoomsOn(relay string) *relayvote.Finding {
	if rooms := f.otherRoomsOn(relay); rooms != nil && rooms.Rooms >= episode.Several {
		return rooms
	}
	return new(relayvote.Finding)
}

func (f *facts) blamedRooms() *relayvote.Finding { return f.severalRoomsOn(f.found.Culprit) }

func halfHit(rooms *relayvote.Finding) bool {
	return rooms.RoomsHit >= episode.Several && hitShare(rooms) > episode.MostPercent || rooms.RoomsHit > episode.Several && hitShare(rooms) >= spilloverPercent
}

// roomsInStep counts a relay's other rooms in which somebody suffered the same as here, an outage or partial loss, for just the same seconds.
func (f *facts) roomsInStep(relay string) votes {
	rooms := f.otherRoomsOn(relay)
	if rooms == nil {
		return votes{}
	}
	alike := rooms.InStep - rooms.DarkInStep
	if f.HarmPercent >= wholePercent {
		alike = rooms.DarkInStep
	}
	return votes{alike, rooms.Rooms - alike}
}

func beyondChance(inStep votes) bool { return inStep.hit > 1 && inStep.atLeast(inStepPercent) }

func sendersRelayHalfHit(f *facts) bool { return halfHit(f.severalRoomsOn(f.sender.Relay)) }

// sendersRelayIsWorse: other rooms show it failing, and not the viewer's, whose few rooms may only have lost its senders.
func sendersRelayIsWorse(f *facts) bool {
	failing := func(rooms *relayvote.Finding) bool { return rooms.FailedMs > 0 || halfHit(rooms) }
	here := f.blamedRooms()
	if here.Rooms == 0 && !f.waits.rooms || failing(here) {
		return false
	}
	// Both are named before either is read, as other rooms are asked only once.
	inStep := f.roomsInStep(f.sender.Relay)
	if senderFailedBothWays(f) {
		inStep.hit++
	}
	// A relay that fails some of its clients may spare its own viewers, and fail the next relay.
	return f.fates(f.From, on(f.sender.Relay))[window.Clean] < 2 && failing(f.severalRoomsOn(f.sender.Relay)) ||
		!here.SinglesOut && here.InStep < 2 && (beyondChance(inStep) || f.severalRoomsOn(f.sender.Relay).SinglesOut && inStep.hit > 0)
}

// otherRoomsKeptSome: the blamed relay's rooms were hit, and few had a second with nothing at all.
func otherRoomsKeptSome(f *facts) bool {
	rooms := f.blamedRooms()
	return (restsOnOtherRooms(f) || rooms.FailedMs > 0) && 4*rooms.Dark < rooms.RoomsHit
}

// otherRoomsWentDark: most of those that were hit got nothing, in an episode so long that it would have shown that too.
func otherRoomsWentDark(f *facts) bool {
	rooms := f.blamedRooms()
	if !restsOnOtherRooms(f) || 2*rooms.Dark <= rooms.RoomsHit {
		return false
	}
	length := f.CoreSpan().Length()
	wouldShow := length >= lingersMs || mostPacketsCame(f) && length > unseenOutageMs
	return wouldShow && (f.HarmPercent < wholePercent || viewerQueued(f)) && (f.Lossy || f.Speech)
}

// outlastsFailure: the episode went on after the blamed relay's other rooms were back.
func outlastsFailure(f *facts) bool {
	rooms := f.blamedRooms()
	// The other rooms are read only until soon after the part of an episode that is judged.
	if rooms.Failure.Empty() || vaguelyPlaced(f) || f.HiddenEnd && rooms.Failure.To > f.CoreSpan().To+lingersMs {
		return false
	}
	// An overload is mild, and its rooms are hit only now and then.
	return !f.sender.Queued() && rooms.Failure.To+stoppedWithinMs < min(f.CoreSpan().To, f.sender.LostUntil-firstMomentMs) ||
		rooms.Failure.To+longestCheckGapMs < min(f.Span.To, f.sender.LostUntil) ||
		rooms.Failure.To+lingersMs < min(f.Span.To, f.sender.LostUntil) && stat.Percent(rooms.Alike, rooms.RoomsHit) < settledHitPercent
}

// failureWentOn: the episode was seen to end while the blamed relay's other rooms were still hit.
func failureWentOn(f *facts) bool {
	over := !f.Cut && !f.Link.Moved && !f.sender.Moved && !unfinished(f) && !vaguelyPlaced(f)
	return over && f.blamedRooms().Failure.To > f.CoreSpan().To+sameEndMs
}

func blamedRelayMostlyFine(f *facts) bool {
	rooms := f.blamedRooms()
	return rooms.Rooms > 0 && rooms.FailedMs == 0 && episode.Several*rooms.RoomsHit < rooms.Rooms
}

func otherRoomsDoNotConvict(f *facts) bool {
	return f.blamedRooms().Rooms > 0 && !f.convicts(f.found.Culprit)
}

func blamedRelayFailedMeanwhile(f *facts) bool { return f.blamedRooms().FailedMs > 0 }

// failedBriefly: the blamed relay's rooms were hit in under two thirds of the episode, and few of them for the same seconds as this one.
func failedBriefly(f *facts) bool {
	rooms := f.blamedRooms()
	return rooms.Standing == relayvote.Failed && 3*rooms.FailedMs < 2*f.CoreSpan().Length() && episode.Several*rooms.Alike < rooms.RoomsHit && !vaguelyPlaced(f)
}

// outageOutlastsFailure: an outage is dated sharply, and this one was well longer than that of the blamed relay's other rooms.
func outageOutlastsFailure(f *facts) bool {
	rooms, core := f.blamedRooms(), f.CoreSpan()
	endedLater := rooms.Failure.To+sameStartMs < core.To && 2*rooms.Alike < rooms.RoomsHit
	endedLater = endedLater || rooms.Failure.To+lingersMs < core.To && !severalHit(f) && !f.Link.Moved
	return rooms.Standing == relayvote.Failed && !vaguelyPlaced(f) && (endedLater || stat.Percent(rooms.FailedMs, core.Length()) < doubtPercent)
}

// fewestRoomsConvict: the blamed relay did not fail as a whole, and no more of its rooms were hit than the least that can convict it.
func fewestRoomsConvict(f *facts) bool {
	rooms := f.blamedRooms()
	return rooms.Rooms > 0 && rooms.Standing != relayvote.Failed && max(rooms.RoomsHit, rooms.Alike) <= episode.Several
}

func blamedRelayLooksHealthy(f *facts) bool { return f.blamedRooms().Standing == relayvote.Healthy }

// tooManyAlikeToClear reports whether more of a relay's rooms suffered for the same seconds than chance gives.
// That the rest were fine then says little: it may have failed in part, and rooms in trouble are the last to report.
func (f *facts) tooManyAlikeToClear(relay string) bool {
	rooms := f.severalRoomsOn(relay)
	return rooms.Alike > 1 && alikeShare(rooms) >= doubtingAlikePercent
}

// sendersRelayUncleared: the room has one or two viewers and shows nothing of it, and its other rooms do not clear it.
func sendersRelayUncleared(f *facts) bool {
	return f.audience().hit < episode.Several && !sendersRelayServedOthers(f) && f.tooManyAlikeToClear(f.sender.Relay)
}

// viewersRelayUncleared: the same of the relay of a viewer who has no peer, and no queue.
func viewersRelayUncleared(f *facts) bool {
	return !hasPeers(f) && !viewerQueued(f) && f.tooManyAlikeToClear(f.Link.Relay)
}

// oneOfTwoOtherRoomsHit: the viewer's relay has just two, and one was hit for most of a long episode in which nobody here got the stream whole.
// With this room that is two of its three, so the one that was fine does not clear it.
func oneOfTwoOtherRoomsHit(f *facts) bool {
	if !nobodyGotItWhole(f) || brief(f) || !senderOnSameRelay(f) {
		return false
	}
	rooms := f.otherRoomsOn(f.Link.Relay)
	return rooms != nil && rooms.Rooms == 2 && rooms.RoomsHit == 1
}

// severalWentDarkAlike: the same outage is in other rooms on the viewer's relay, however few of them.
func severalWentDarkAlike(f *facts) bool {
	rooms := f.severalRoomsOn(f.Link.Relay)
	return min(rooms.Alike, rooms.Dark) >= episode.Several
}

func (f *facts) fifthAlike(relay string) bool {
	rooms := f.severalRoomsOn(relay)
	return rooms.Alike > 1 && alikeShare(rooms) > 2*alikePercent
}

// failedForAMoment: the blamed relay's rooms were hit in under two fifths of a long episode, as in its pauses. Loss would have hit them throughout.
func failedForAMoment(f *facts) bool {
	rooms, core := f.blamedRooms(), f.CoreSpan().Length()
	lossy := f.sender.LossPercent >= plainHarmPercent || f.Lossy && 2*rooms.Alike < rooms.RoomsHit
	return lossy && rooms.FailedMs > 0 && stat.Percent(rooms.FailedMs, core) < spilloverPercent && core > longestCheckGapMs
}

// beganApartFromFailure: a fault that nobody is spared by luck began over two seconds before or after it did in nearly all the other rooms.
func beganApartFromFailure(f *facts) bool {
	rooms := f.blamedRooms()
	core := f.CoreSpan()
	// An earlier hiccup of somebody's own does not outweigh a failure that covers most of the episode.
	hiccup := rooms.Failure.From > core.From && 3*rooms.FailedMs >= 2*core.Length() && !viewerKeptWaiting(f) && !senderQueuedAlone(f)
	apart := stat.Distance(rooms.Failure.From, core.From) > sameEndMs && !hiccup
	return rooms.Standing == relayvote.Failed && apart && stat.Percent(rooms.Alike, rooms.RoomsHit) < settledHitPercent &&
		f.HarmPercent >= plainHarmPercent && !vaguelyPlaced(f) && !f.cameMidwayTo(f.found.Culprit)
}

// cameMidwayTo reports whether a fault of a relay may be older than the episode, as the viewer or the sender was not there before.
func (f *facts) cameMidwayTo(relay string) bool {
	return f.Midway || f.Link.Arrived && f.Link.Relay == relay || f.sender.Arrived && f.sender.Relay == relay
}

// longAmongHitRooms reports whether several of a relay's rooms, and a fifth, were hit for most of an episode that is longer than private trouble lasts.
// The start that would show them to be alike may lie before all that is read.
func (f *facts) longAmongHitRooms(relay string) bool {
	if f.Span.Length() < lastingMs {
		return false
	}
	rooms := f.severalRoomsOn(relay)
	return rooms.RoomsHit >= episode.Several && hitShare(rooms) >= settledHitPercent
}

// relayHadNoQueue: a sender's marks of a cap were not those of its relay's overload, which would have delayed the others on it too.
// With nobody else on it, the two leave the same reports, and the commoner is blamed.
func relayHadNoQueue(f *facts) truth {
	if f.count(f.From, on(f.sender.Relay)).hit == 0 || f.otherRoomsClear(f.sender.Relay) || f.Link.UsualRTT > 0 || f.sender.UsualRTT > 0 {
		return yes
	}
	return given(f.peerDelays().any(), !peersDelayed(f))
}

// otherRelaysSingledOutInRoom is the room's own control: on another relay, some viewers were hit along with the accused one's, and their neighbours spared.
// A sender whom everybody lost shows nothing of that, so a crowd, whose other rooms are not read, is then compared on the other senders.
// If the relay spared nobody, only the sender's matters, as the stream came through that.
func otherRelaysSingledOutInRoom(f *facts) bool {
	if everybodyHit(f) {
		// Speech that is lost before a relay is lost to all its viewers alike.
		manySpared := func(_ string, there votes) bool { return there.spared >= crowd && !there.atLeast(wholePercent) }
		if f.Speech && !momentary(f) && !restsOnOtherRooms(f) && senderClean(f) && f.singledOutBeside(f.From, manySpared) {
			return true
		}
		crowded := !restsOnOtherRooms(f) && f.count(f.From, on(f.found.Culprit)).hit >= beyondProvider
		return crowded && f.anyOther(func(from string) bool {
			return f.singledOutBeside(from, func(_ string, there votes) bool { return !there.atLeast(wholePercent) })
		})
	}
	if f.found.Culprit != f.Link.Relay {
		return false
	}
	here := f.frozeTogether(f.From, on(f.Link.Relay))
	outright := here.spared == 0 || here.atLeast(100-privatePercent)
	return f.singledOutBeside(f.From, func(relay string, _ votes) bool { return !outright || relay == f.sender.Relay && !restsOnOtherRooms(f) })
}

// singledOutBeside reports whether several lost a sender together, and not all, on some relay that counts and is not the accused one.
func (f *facts) singledOutBeside(from string, counts func(relay string, there votes) bool) bool {
	s := f.relationTo(from).outcomes
	if s == nil {
		return false
	}
	for outcomes := range s.byRelay {
		relay, there, partly := outcomes[0].Relay, votes{}, 0
		for i := range outcomes {
			there = there.plus(votes{outcomes[i].Classes[window.Together], outcomes[i].Classes[window.Clean]})
			partly += outcomes[i].Classes[window.Partly]
		}
		// If most of the rest were hit for a part of the time, a fault of the sender's reached them all, and singled nobody out.
		restSpared := there.spared > partly
		if relay != f.found.Culprit && restSpared && f.moreThanPrivate(from, relay, f.found.Culprit) && f.keptStepBeyondChance(outcomes) && counts(relay, there) {
			return true
		}
	}
	return false
}

// keptStepBeyondChance reports whether those on a relay who were hit together with the episode are more than private trouble gives.
// A long report or an unsure clock makes "together" mean any of many seconds. They must then outnumber those who had trouble at other times.
func (f *facts) keptStepBeyondChance(there []window.Outcome) bool {
	if !vaguelyPlaced(f) && !f.DatedByOthers {
		return true
	}
	fates := discount{}.sum(there, anywhere)
	return fates[window.Together] > fates[window.Partly]+fates[window.Grazed]+fates[window.Later]+fates[window.Already]
}
