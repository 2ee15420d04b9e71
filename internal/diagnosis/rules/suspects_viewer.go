package rules

// A downlink's fault is the viewer's alone: they fare worse than their neighbours, or wait in a queue that those do not.
var downlinkSuspect = suspect{part: viewersDownlink, marks: []mark{
	{"left-over-of-a-long-report", ruleLeftOver, senderSide | anyRelay, seen(leftOver)},
	{"lost-more-than-the-sender", ruleLostMore, uplink, seen(anyOf(lostMoreThanTheSender, heardLessThanPeers))},
	{"loss-may-be-the-listeners", ruleMirrored, uplink, seen(lossMayBeMirrored, not(speechOnly), not(severalHit))},
	{"more-than-the-encoder-lost", ruleFewerFrames, encoder, seen(blamesEncoder, fromOwnReports, pictureStopped, lostForLong, not(pictureNeverLeft),
		anyOf(fewOthersHit, allOf(blackout, not(severalHit))))},
	{"only-witness-cut-off-too", ruleOwnLinkToo, uplink, seen(not(severalHit), not(gotOtherSenders), viewersLineFailedToo)},
	{"own-queue", ruleOwnLinkToo, uplink | anyRelay, seen(viewerQueued, queueIsTheViewers)},
	{"fared-apart-from-peers", ruleOwnLinkToo, anyRelay, seen(fromOwnReports, viewerFaredApartFromPeers)},
	{"own-trouble-came-first", ruleOwnLinkToo, senderSide | localRelay, seen(ownTroubleCameWellBefore)},
	{"alone-in-this-room", ruleContested, failedRelay, seen(not(blamedRelayKeptStep), not(blamedRelayFailedSomePeople), failureMayHaveSparedViewer)},
	{"viewers-line-stood-still", ruleMayHaveStalled, anyRelay, unless(viewersLineMoved, fromOwnReports, not(severalHit), not(gotOtherSenders), not(blamedRelayTroubled))},
	{"only-the-viewer-moved", ruleOneMoved, localRelay, seen(restsOnOneMove, not(blamesAbandonedRelay))},

	// Many viewers can share one provider. Nobody gets a stream whole that never left its sender.
	{"some-got-it-whole", ruleEchoed, senderSide, seen(anyOf(allOf(restsOnStall, severalGotItWhole, lostForLong),
		allOf(restsOnAudience, anyOf(severalGotItWhole, troubleWasWidespread, sendersRelayAcquitted))))},
	{"hit-before-the-senders-fault", ruleSenderTroubled, senderSide, seen(not(fromOwnReports), sendersFaultCameAfterTheSpan)},
	{"viewers-share-the-fault", ruleEitherEnd, senderSide, seen(sendersRelayAcquitted, not(senderLostPackets), anyOf(blamesUplink, not(senderShortOfCPU)),
		anyOf(bothEndsHeldUp, bothEndsQueuedOnTheWayDown, sendersPictureLeftAsUsual, viewersWereCutOff))},
	{"most-yet-to-report", ruleSparedGathering, localRelay, hidden(mostOfRelayUnheard)},
	{"spared-yet-to-report", ruleSparedUnheard, senderSide, hidden(restsOnAudience, sparedMayBeAwaited)},

	// A few who are hit together may share a line, or be one person.
	{"one-persons-sessions", ruleOnlyViewerHit, localRelay, seen(onePersonHit, noPeerSpared)},
	{"only-witness-has-own-fault", ruleOnlyViewerHit, localRelay, seen(not(fromOwnReports), not(severalHit), senderClean, onlyViewersLinkFailed)},
	{"few-people", rulePartOfRelay, localRelay, seen(anyOf(onePersonHit, tooFewPeopleHit, allOf(twoTookTurns, senderClean), allOf(blamedRelayServedOtherRooms, fewQueuedAlone)))},
	{branchMayBeAnOffice, rulePartOfRelay, localRelay, seen(blamedRelaySparedNeighbours, hitMayBeAnOffice)},
	{"all-but-one-on-one-network", ruleOneNetwork, localRelay, seen(blamedRelaySparedOne, hitShareANetwork, hitMayBeAnOffice, blamedRelayServedOtherRooms)},
	{"two-beside-a-spared-sender", ruleTwoViewersHit, localRelay, seen(twoBesideSparedSender, senderClean)},
	{"some-on-other-relays-too", ruleEchoed, anyRelay, seen(otherRelaysSingledOutInRoom)},
	{"only-this-call", ruleOneCall, localRelay, seen(restsOnOneCall, otherRoomsClearViewersRelay)},
	{"clocks-unsure", ruleUnaligned, localRelay, hidden(vaguelyTimed, anyOf(allOf(fewMayNotCoincide, senderVague),
		allOf(fromOwnReports, senderClean, witnessesOnlyGrazed, somePeerGotItWhole), allOf(vaguelyPlaced, lostForLongerThanPeers)))},
}}

// A relay's fault must leave the same marks in its other rooms as in this one. If it did not, the nearest link is its rival.
var nearLinkSuspect = suspect{part: rival, marks: []mark{
	{"other-rooms-fine", ruleFewOnHealthyRelay, localRelay, seen(fewHit,
		anyOf(viewerQueued, senderQueued, allOf(blamesSendersRelay, not(oneTrackStopped), not(blamesWithheld))), blamedRelayMostlyFine)},
	{"other-rooms-do-not-convict", ruleOtherMarks, localRelay, seen(wouldHitOtherRooms, otherRoomsDoNotConvict)},
	{"another-kind-of-failure", ruleOtherMarks, anyRelay, seen(anyOf(allOf(anyOf(blackout, mostlyBlackout, longOutageAtSender), wouldVoteDark, otherRoomsKeptSome),
		allOf(anyOf(not(outage), mostPacketsCame), otherRoomsWentDark)))},
	{"failure-at-another-time", ruleOtherMarks, failedRelay, seen(anyOf(allOf(not(heldNotLost), failedBriefly), allOf(blackout, outageOutlastsFailure),
		allOf(packetsLost, failureWentOn), beganApartFromFailure))},
	{"three-rooms-by-chance", ruleContested, failedRelay, hidden(fewestRoomsConvict, anyOf(allOf(not(severalHit), fewRoomsConvict), senderLostPackets, viewerLostOwnPackets))},
	{"end-not-reported", ruleContested, failedRelay, hidden(unfinished, anyOf(allOf(not(blamedRelayFitsClosely), anyOf(not(senderClean), not(severalHit))),
		allOf(fromOwnReports, not(severalHit), not(senderLostPackets), someRoomsSpared)))},
	{"few-held-up", ruleHeldUnwitnessed, localRelay, hidden(fromOwnReports, heldNotLost, speechLost, anyOf(not(outage), lostUnderASecond), not(restsOnDelays), not(viewerQueued), fewHitOnRelay)},
}}

// A viewer's device gets the packets and does not play them. No link or relay does that.
var decoderSuspect = suspect{part: viewersDevice, marks: []mark{
	{"packets-without-a-picture", ruleNoPicture, anyRelay | downlink, seen(packetsGaveNoPicture, anyOf(blamesDownlink, restsOnOtherRooms, lostOtherSenders, not(crowdOnViewersRelayHit)))},
	{"others-got-a-picture", ruleNoPictureToo, senderSide, unless(othersGotNoPictureEither, fromOwnReports, lostForLong)},
	{"unplayed-for-longer-than-others", ruleNoPictureToo, uplink, seen(unplayedLongerThanOthersLost)},
	{"came-and-was-not-played", ruleUndecodable, localRelay | downlink, hidden(cameAndWasNotPlayed)},
	{"arrivals-not-counted", ruleLossUncounted, downlink, hidden(lossUncounted, anyOf(viewerRanLate, allOf(onlyPictureFroze, not(viewerQueued), not(framesFailedToArrive))))},
}}
