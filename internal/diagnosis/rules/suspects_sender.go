package rules

// An uplink's fault shows in its sender's own reports, and nobody gets the stream whole.
var uplinkSuspect = suspect{part: sendersUplink, cleared: allOf(otherRoomsSufferedTheSame, not(someRoomsSpared), not(onlySenderMayHaveStopped)), marks: []mark{
	// A bad link holds reports up, but so does a service that is behind. So a missing account neither accuses nor clears.
	{"sender-may-have-stopped", ruleMaybeOff, senderSide | anyRelay, hidden(senderAwaited, anyOf(blamesSender, blamesSendersRelay),
		anyOf(maybeSwitchedOff, allOf(not(restsOnOtherRooms), senderMayHaveStopped, alone)))},
	{"clock-strays-from-the-sender", ruleClockStrays, downlink | localRelay, hidden(viewersClockStrays, alone, anyOf(blamesDownlink, blamesWithheld))},
	{"sender-unheard", ruleSenderUnheard, anyRelay | downlink, unless(clearedWithoutAccount, not(senderReported))},
	{"sender-unheard-in-the-span", ruleSenderUnheard, localRelay, unless(senderAccountsForTheSpan, blamesSendersRelay, everybodyHit, alone)},
	{"other-senders-unheard", ruleSenderUnheard, localRelay, hidden(restsOnSendersLost, othersAwaited)},
	{"loss-not-booked", ruleSenderUnheard, downlink, hidden(not(senderClean), nobodyGotItWhole, not(viewersOwnWayFailed), alone, not(allOf(outage, senderSteady, not(brief))))},
	{"long-report-ends-in-it", ruleCutByReport, localRelay, hidden(cutByItsReport, blamesSendersRelay, everybodyHit)},
	{"long-report-blurs-the-sender", ruleLongReport, localRelay, hidden(undated, blamesSendersRelay, everybodyHit)},
	{"loss-not-counted", ruleDenied, anyRelay, unless(senderHidNoLoss, restsOnSenderAlone)},
	// Some relays count a loss only if sending it again failed, which hides all that of a sender without speech.
	{"loss-may-be-repaired", ruleDenied, localRelay, hidden(restsOnSendersCount, not(senderHasVoice), not(outage), not(pictureStopped),
		anyOf(littleLostOnTheWay, allOf(not(fromOwnReports), anyOf(brief, witnessesGotThePackets))))},
	{"lost-beside-the-core", ruleSenderTroubled, localRelay, seen(restsOnSendersCount, senderLostBesideTheCore)},
	{"outage-not-booked", ruleUnbooked, localRelay, hidden(outageUnbooked, not(fewBehindOneLink), blamedRelayServedOtherRooms, not(peersUnanswered))},

	// A line that stands still loses nothing, so no count of lost packets clears it.
	{"sender-held-up", ruleNoTrace, localRelay, hidden(alone, anyOf(allOf(heldNotLost, speechLost, everybodyHit, not(restsOnDelays), not(viewerQueued)),
		allOf(restsOnSendersCount, fromOwnReports, lossUncounted, not(packetsLost), witnessesGotThePackets)))},
	{"senders-line-was-out", ruleUplinkOrRelay, anyRelay, unless(sendersLineMoved, senderLostHeavily, anyOf(restsOnSenderAlone, blamesSendersRelayThatServed))},
	{"senders-line-stood-still", ruleMayHaveStalled, anyRelay, unless(sendersLineMoved, anyOf(restsOnSenderAlone, blamesSendersRelayThatServed))},
	{"sender-may-share-the-fault", ruleEitherEnd, downlink, hidden(troubleWasWidespread, not(viewersOwnWayFailed), sendersLineMayHaveHeldIt)},
	{"sender-waited-too", ruleSenderTroubled, localRelay, seen(blamesOneStream, senderQueued, speechLost, severalHit, nobodyGotItWhole)},
	{"sender-waited-on-a-healthy-relay", ruleMayHaveStalled, localRelay, seen(senderQueued, not(senderLostPackets), alone, nobodyGotItWhole, blamedRelayMostlyFine, cameLate)},
	{"call-held-up", ruleHeldUp, localRelay, hidden(restsOnOneCall, anyOf(heldNotLost, allOf(lossUncounted, not(outage))))},

	// Trouble that is too slight to accuse the uplink still cannot come from further on.
	{"sender-cut-back", ruleLayerStopped, localRelay | downlink | audienceLinks, seen(alone, not(viewersOwnWayFailed), not(blamesStoppedRelay), anyOf(
		allOf(sendersLinkMayAccount, anyOf(blamesDownlink, blamesOneStream, onlyPictureFroze, not(everybodyHit))),
		allOf(onlyPictureFroze, pictureStopped, senderSentFarLess, anyOf(oneTrackIntact, not(everybodyHit)))))},
	{"sender-resent", ruleDenied, localRelay | downlink | audienceLinks, seen(senderResent, senderClean, alone, not(viewersOwnWayFailed),
		anyOf(not(outage), viewerLostPacketsFirst, someSpeechCame), anyOf(everybodyHit, nobodyGotItWhole), not(sendersRelayTroubled))},
	{"sender-strained", ruleSenderTroubled, localRelay | downlink, seen(alone, not(viewersOwnWayFailed), senderHadTrouble,
		anyOf(nobodyGotItWhole, fewGotItWhole), anyOf(blamesDownlink, restsOnSendersAccount))},
	// A brief cap may lose too few packets to count, and a relay that loses one stream delays no check.
	{"sender-waited", ruleSenderTroubled, localRelay, seen(restsOnSendersCount, senderWaited, alone, not(outage))},
	{"sender-lost-the-picture-too", ruleSenderTroubled, downlink, seen(bothEndsLostOnlyPicture)},
	{"sender-capped", ruleSenderTroubled, localRelay, seen(anyOf(allOf(capShows, senderLostPackets), allOf(senderQueuedAlone, senderBackedOff),
		allOf(senderLostHeavily, anyOf(brief, senderLostNoLess))), not(everybodyHit), alone)},
	{"sender-cut-off", ruleUplinkOrRelay, localRelay, seen(anyOf(allOf(restsOnSendersCount, senderCutOff), allOf(restsOnOneLink, outage, senderUnanswered)))},
	{"audience-lost-a-troubled-sender", ruleSenderTroubled, audienceLinks, seen(atMostHalfGotItWhole, not(personHasOwnEpisode), anyOf(senderLostPackets, senderQueuedAlone, senderResent))},
	{"bursts-lost-before-the-fan-out", ruleSenderTroubled, localRelay | downlink | audienceLinks, seen(blamesBeyondLostBursts)},
	{"track-stopped-on-unnamed-relays", ruleRelayUnnamed, audienceLinks, hidden(noRelayNamed, unnamedRelayFits)},
	{"only-the-sender-moved", ruleOneMoved, localRelay, seen(blamesAbandonedRelay, not(severalMoved), anyOf(restsOnOneMove, unfinished, othersAwaited, audienceAwaited, peersAnswered))},

	// A relay's fault treats a sender as it treats the others on it: in the same way, and for the same seconds.
	{"sender-fared-apart", ruleSenderApart, localRelay, seen(senderFaredApartFromPeers)},
	{"its-viewers-lost-it-first", ruleSenderApart, localRelay, seen(not(fromOwnReports), blamesSendersRelay, senderLostHeavily, severalHit, sendersViewersLostItFirst)},
	{"sender-failed-beside-its-relay", ruleSenderApart, localRelay, seen(restsOnItsViewers, uplinkMayBeASecondFault, anyOf(sendersFaultOutlastedALull, relaysFailureDoesNotFit))},
	{"sender-failed-in-a-lull-of-delays", ruleSenderApart, localRelay, seen(restsOnDelays, blamesSendersRelay, sendersLineFailed, sendersFaultOutlastedALull)},
	{"sender-fared-apart-from-rooms", ruleOtherMarks, failedRelay, seen(senderFaredApartFromRooms)},
	{"relay-answered-the-others", ruleContested, failedRelay, seen(senderAwaited, blamesSendersRelay, outage, everybodyHit, alone, peersAnswered)},
	{"lost-on-the-way-in", ruleSenderApart, anyRelay, seen(blamesSendersRelay, senderLostPackets, anyOf(onlyWayOutFailed, cutOffFromRunningRelay))},
}}

// A sender's device makes fewer frames or no speech, and loses no packet.
var encoderSuspect = suspect{part: sendersDevice, cleared: lostMoreThanOneDeviceMakes, marks: []mark{
	{"frames-never-made", ruleFewerFrames, anyRelay, seen(anyOf(allOf(senderStarved, anyOf(not(senderStrained), senderShortOfCPU)), senderMadeFewFrames), not(senderWasIgnored), not(relayBookedWhatItIgnored))},
	{"fewer-frames-for-all", ruleFewerFrames, downlink, seen(anyOf(allOf(senderMadeSlideshow, alone),
		allOf(senderFramesFell, not(bothEndsHeardNothing), anyOf(nobodyGotItWhole, fewGotItWhole), anyOf(senderClean, not(viewersOwnWayFailed)))))},
	{"slowed-unprompted", ruleSlowSender, localRelay, seen(alone, anyOf(allOf(onlyPictureFroze, fromOwnReports, heldNotLost, senderMadeSomeFewerFrames),
		allOf(senderSlowedUnprompted, not(senderWasIgnored), not(relayBookedWhatItIgnored), anyOf(blamesOneStream, everybodyHit), not(blamedRelayTroubled))))},
	{"all-that-was-made-came", ruleContested, failedRelay, seen(senderMadeFewerFrames, not(lostInTransit))},
	{"speech-faded", ruleMaybeSilent, localRelay, seen(anyOf(briefSpeechOnly, allOf(mayBePause, vaguelyPlaced)), senderSentLessSpeech, everybodyHit)},
	{"sender-stood-still", ruleRanLate, uplink | localRelay, hidden(senderMayHaveStoodStill, everybodyHit)},
	{"frames-not-counted", ruleSlowSender, uplink | localRelay | downlink | decoder, hidden(senderCountsNoFrames, not(speechLost), anyOf(
		allOf(not(blamesUplink), senderSentLessPicture), allOf(blamesUplink, senderCountsNoLoss, not(senderQueuedAlone)), allOf(blamesDecoder, not(deviceFellBehind), nobodyGotItWhole)))},
	{"track-no-longer-counted", ruleCountsGone, inRoom, hidden(sendersCountsGone, nobodyGotItWhole)},
	{"maybe-a-pause", ruleMaybeSilent, inRoom, hidden(mostlySpeechLost, not(viewerQueued), not(sourceFailed), mayHaveSaidNothing)},
	{"maybe-a-still-screen", ruleMaybeStill, localRelay | downlink | decoder, hidden(screenStoodStill, onlyPictureFroze, not(lostForLong))},
	{"maybe-a-low-layer", ruleMaybeLowLayer, anyRelay | downlink, unless(moreThanALowLayer, slideshow, not(speechLost))},
	{"picture-not-seen-to-leave", ruleNoTrace, anyRelay, unless(senderSentThePicture, onlyPictureFroze, restsOnSenderAlone)},
}}

// The sender's relay takes the stream from all who are behind it, and delays or cuts off the others on it.
var sendersRelaySuspect = suspect{part: sendersRelay, marks: []mark{
	{"sender-by-elimination", ruleSenderUnheard, senderSide, hidden(senderAwaited, anyOf(senderUnplaced, senderBeganWell, otherSendersTroubled, sendersLostTogether,
		allOf(not(senderStoppedWithIt), anyOf(witnessesGotThePackets, not(hitOnSeveralRelays))),
		sendersRelayFailedMeanwhile, sendersRelayTroubled, viewersRelayFailedMeanwhile, viewersRelayTroubled))},
	{"senders-lost-together", ruleSeveralSenders, uplink, seen(anyOf(allOf(not(capShows), neighbourLostAsMuch), allOf(sendersRelayNamed, sendersLostTogether, not(otherRoomsClearSendersRelay))))},
	{"its-viewers-lost-others", rulePartOfSendersRelay, uplink, seen(partOfSendersRelayFailed)},
	{"queue-may-be-the-relays", ruleContested, uplink, seen(queueMayBeRelays)},
	{"audience-yet-to-report", ruleRelayUnheard, uplink, hidden(anyOf(relayMayYetShow, allOf(senderQueued, onlyHeardItsRelay, audienceAwaited)))},
	{"failed-meanwhile", ruleContested, uplink, seen(anyOf(allOf(senderCountsNoLoss, senderReported), allOf(senderLostPackets, lossFitsRelaysFailure),
		allOf(not(fromOwnReports), anyOf(senderClean, not(severalHit), outlastsItsCore))), sendersRelayFailedMeanwhile)},
	{"queue-without-a-cap", ruleWaited, uplink, seen(anyOf(allOf(senderOnlyWaited, not(relayNeverPaused)),
		allOf(senderClean, not(restsOnStall), not(senderBackedOff), not(senderStarved), anyOf(senderLostOthers, allOf(senderQueued, not(severalHit), not(fromOwnReports))))))},
	{"nothing-lost-yet", ruleUplinkOrRelay, uplink, hidden(not(senderLostPackets), anyOf(
		allOf(unfinished, not(capShows), anyOf(allOf(outage, severalLostAnotherSender), allOf(not(severalHit), senderLostOthers))),
		allOf(not(senderClean), not(senderBackedOff), anyOf(justBegun, allOf(heldNotLost, not(senderQueued))))))},
	{"loss-may-be-mirrored", ruleMirrored, uplink, seen(lossMayBeMirrored, not(speechOnly), not(lostAsIfRepairedOnTheWayIn))},
	{"its-viewers-lost-touch", ruleSenderApart, uplink, seen(outage, not(sendersRelayServedOthers), not(otherRoomsClearSendersRelay), peersLostTouch)},
	{"nobody-was-answered", ruleNobodyAnswered, uplink, seen(not(sendersRelayServedOthers), anyOf(allOf(outage, senderUnanswered, allPeersCutOff), allConnectionsWereDown))},
	{"dropped-only-bursts", ruleBursts, uplink, seen(senderLostOnlyBursts, anyOf(neighbourLostOnlyBursts, sendersRelaysRoomsSuffered))},
	{"picture-lost-on-the-way-in", ruleSenderTroubled, downlink, seen(bothEndsLostOnlyPicture)},
	{"bursts-lost-on-the-way-in", ruleSenderTroubled, localRelay | downlink | audienceLinks, seen(blamesBeyondLostBursts, sendersRelayNamed)},
	{"answered-and-ignored", ruleIgnored, uplink, seen(senderMayHaveBeenIgnored)},
	{"answered-and-booked", ruleMayHaveBookedIt, uplink, seen(relayMayHaveBookedWhatItIgnored)},
	{"only-viewer-and-sender-starved", ruleOnlyViewerHit, audienceLinks, seen(ownTicket, not(personHasOwnEpisode), nobodyGotItWhole, senderMayHaveBeenIgnored,
		anyOf(senderBackedOff, allOf(senderAtSameRelay, not(oneTrackStopped), peersAnswered)))},
	{"not-seen-to-work", ruleTwinUplink, uplink, hidden(signOfWorkIsUnsure)},
	{"peers-not-timed", ruleTwinUplink, uplink, unless(relayHadNoQueue, capShows, not(sendersRelayServedOthers))},
	{"either-device", ruleEitherDevice, senderSide | localRelay, hidden(senderDisputed, alone, nobodyGotItWhole)},
	// A browser that hears nothing from its relay halves its frames, and a relay can ask for a slide show.
	{"slowed-by-its-relay", ruleSlowedUnanswered, encoder, seen(blamesEncoder, anyOf(slideShowUnexplained, allOf(not(senderShortOfCPU), anyOf(
		senderShowsNoQueue, senderMoved, senderCutOff, onlySendersRelayHit, allOf(framesOnlyHalved, anyOf(senderHeardNothing, allOf(senderBackedOff, anyOf(unfinished, momentary))))))))},

	{"lost-on-other-relays-too", ruleNobodyWhole, localRelay | downlink, seen(not(blamesSendersRelay), not(viewersOwnWayFailed), not(restsOnOutageBeyondUplink), lostBeforeTheFanOut)},
	{"earlier-relay-failed", ruleContested, anyRelay | downlink, seen(not(blamesSendersRelay), senderOnOtherRelay, not(viewersOwnWayFailed), earlierRelayMayHaveFailed)},
	{"track-between-relays", ruleBetweenRelays, localRelay, hidden(blamesOneStream, anyOf(oneTrackStopped, allOf(lossUncounted, speechOnly)), senderOnOtherRelay, seenOnOneRelayOnly)},
	{"audience-on-a-failing-relay", ruleContested, audienceLinks, seen(atMostHalfGotItWhole, not(personHasOwnEpisode), senderAtSameRelay, sendersRelayNamed,
		anyOf(sendersRelayHalfHit, nearRelaySinglesOut, audienceWasInStep, oneOfTwoOtherRoomsHit, allOf(not(senderReceivedWell), anyOf(sendersRelayFailedMeanwhile, sendersRelayTroubled))))},
	{"audience-of-one", ruleOnlyViewerHit, audienceLinks, hidden(ownTicket, not(personHasOwnEpisode), onlyViewerOnSendersRelay, not(otherRoomsClearSendersRelay))},
}}

// Nobody gets whole what an uplink has lost, so the links of the few who were hit rival it, whatever the sender counts.
var listenersSuspect = suspect{part: viewersDownlink, marks: []mark{
	{"most-got-it-whole", ruleCountDisputed, uplink, seen(senderLostPackets, mostGotTheSpeechWhole)},
	// While many lines fail, a count that another fault left is all too easily taken for one of them.
	{"whole-through-an-outage", ruleCountOfAnother, uplink, seen(sendersRelayAcquitted, severalGotWhatWasAllLost)},
	{"count-of-a-relays-outage", ruleCountOfAnother, uplink, seen(sendersRelayAcquitted, senderLostPackets, relaysOutageAccountsForLoss)},
}}

// The viewer's relay rivals the sender's, if all that accuses that one is that everybody lost a sender who lost nothing.
var nextRelaySuspect = suspect{part: viewersRelay, marks: []mark{
	{"relays-fared-apart", ruleRelaysApart, localRelay, seen(restsOnSendersCount, fromOwnReports, sendersViewersFaredApart)},
	{"others-in-the-wake", ruleRelaysApart, localRelay, hidden(restsOnSendersCount, senderOnOtherRelay, inWakeOfSendersFault)},
	// In a meeting's first seconds the spared may not count as witnesses yet, as their streams are still starting.
	{"others-only-starting", ruleBetweenRelays, localRelay, hidden(restsOnSendersLost, senderClean, senderOnOtherRelay, seenOnOneRelayOnly, joinedMidway)},
}}

var ruleRelaysApart = rule{
	name:     ruleOtherMarks.name,
	sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, but those on the two relays did not do so in the same way or for the same seconds.",
	missing:  "the relays' own records of what each got and passed on",
}
