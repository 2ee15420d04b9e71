package rules

// suspects is every part that can rival an accusation. Facts are checked from the left, so one that costs a round over the network comes last.
var suspects = []*suspect{&uplinkSuspect, &encoderSuspect, &nearRelaySuspect, &sendersRelaySuspect, &viewersRelaySuspect, &downlinkSuspect, &nearLinkSuspect, &decoderSuspect}

// alone: the viewer lost this sender and not everybody, so the fault may lie anywhere on this stream's way.
var alone = not(lostOtherSenders)

// An uplink's fault shows in its sender's own reports, and nobody gets the stream whole.
var uplinkSuspect = suspect{part: sendersUplink, cleared: allOf(otherRoomsSufferedTheSame, not(someRoomsSpared), not(onlySenderMayHaveStopped)), marks: []mark{
	// A bad link holds reports up, but so does a service that is behind. So a missing account neither accuses nor clears.
	{"sender-may-have-stopped", ruleMaybeOff, senderSide | anyRelay, hidden(senderAwaited, anyOf(blamesSender, blamesSendersRelay),
		anyOf(maybeSwitchedOff, allOf(not(restsOnOtherRooms), senderMayHaveStopped, alone)))},
	{"sender-unheard", ruleSenderUnheard, anyRelay | downlink, unless(clearedWithoutAccount, not(senderReported))},
	{"sender-unheard-in-the-span", ruleSenderUnheard, localRelay, unless(senderAccountsForTheSpan, blamesSendersRelay, everybodyHit, alone)},
	{"other-senders-unheard", ruleSenderUnheard, localRelay, hidden(restsOnSendersLost, othersAwaited)},
	{"loss-not-booked", ruleSenderUnheard, downlink, hidden(not(senderClean), nobodyGotItWhole, not(viewersOwnWayFailed), alone, not(allOf(outage, senderSteady, not(brief))))},
	{"loss-not-counted", ruleDenied, anyRelay, unless(senderHidNoLoss, restsOnSenderAlone)},
	// Some relays count a loss only if sending it again failed, which hides all that of a sender without speech.
	{"loss-may-be-repaired", ruleDenied, localRelay, hidden(restsOnSendersCount, not(senderHasVoice), not(outage), not(pictureStopped),
		anyOf(littleLostOnTheWay, allOf(not(fromOwnReports), anyOf(brief, witnessesGotThePackets))))},
	{"outage-not-booked", ruleUnbooked, localRelay, hidden(outageUnbooked, not(fewBehindOneLink), blamedRelayServedOtherRooms, not(peersUnanswered))},

	// A line that stands still loses nothing, so no count of lost packets clears it.
	{"sender-held-up", ruleNoTrace, localRelay, hidden(alone, anyOf(allOf(heldNotLost, speechLost, everybodyHit, not(restsOnDelays), not(viewerQueued)),
		allOf(restsOnSendersCount, fromOwnReports, lossUncounted, not(packetsLost), witnessesGotThePackets)))},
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
	{"sender-capped", ruleSenderTroubled, localRelay, seen(anyOf(allOf(capShows, senderLostPackets), allOf(senderQueuedAlone, senderBackedOff),
		allOf(senderLostHeavily, anyOf(brief, senderLostNoLess))), not(everybodyHit), alone)},
	{"sender-cut-off", ruleUplinkOrRelay, localRelay, seen(anyOf(allOf(restsOnSendersCount, senderCutOff), allOf(restsOnOneLink, outage, senderUnanswered)))},
	{"audience-lost-a-troubled-sender", ruleSenderTroubled, audienceLinks, seen(atMostHalfGotItWhole, not(personHasOwnEpisode), anyOf(senderLostPackets, senderQueuedAlone, senderResent))},
	{"track-stopped-on-unnamed-relays", ruleRelayUnnamed, audienceLinks, hidden(noRelayNamed, unnamedRelayFits)},
	{"only-the-sender-moved", ruleOneMoved, localRelay, seen(blamesAbandonedRelay, not(severalMoved), anyOf(restsOnOneMove, unfinished, othersAwaited, audienceAwaited, peersAnswered))},

	// A relay's fault treats a sender as it treats the others on it: in the same way, and for the same seconds.
	{"sender-fared-apart", ruleSenderApart, localRelay, seen(senderFaredApartFromPeers)},
	{"sender-fared-apart-from-rooms", ruleOtherMarks, failedRelay, seen(senderFaredApartFromRooms)},
	{"relay-answered-the-others", ruleContested, failedRelay, seen(senderAwaited, blamesSendersRelay, outage, everybodyHit, alone, peersAnswered)},
	{"lost-on-the-way-in", ruleSenderApart, anyRelay, seen(blamesSendersRelay, senderLostPackets, anyOf(onlyWayOutFailed, cutOffFromRunningRelay))},
}}

// A sender's device makes fewer frames or no speech, and loses no packet.
var encoderSuspect = suspect{part: sendersDevice, cleared: lostMoreThanOneDeviceMakes, marks: []mark{
	{"frames-never-made", ruleFewerFrames, anyRelay, seen(anyOf(allOf(senderStarved, anyOf(not(senderStrained), senderShortOfCPU)), senderMadeFewFrames))},
	{"fewer-frames-for-all", ruleFewerFrames, downlink, seen(anyOf(allOf(senderMadeSlideshow, alone),
		allOf(senderFramesFell, not(bothEndsHeardNothing), anyOf(nobodyGotItWhole, fewGotItWhole), anyOf(senderClean, not(viewersOwnWayFailed)))))},
	{"slowed-unprompted", ruleSlowSender, localRelay, seen(alone, anyOf(allOf(onlyPictureFroze, fromOwnReports, heldNotLost, senderMadeSomeFewerFrames),
		allOf(senderSlowedUnprompted, anyOf(blamesOneStream, everybodyHit), not(blamedRelayTroubled))))},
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

// The relay next to an accused link leaves that link's marks too. Only the others on it tell the two apart, whichever way the link carries.
var nearRelaySuspect = suspect{part: rival, marks: []mark{
	{"first-moment", ruleTooSoon, inRoom, hidden(firstMoment, anyOf(allOf(anyOf(blamesViewer, not(severalHit)), not(senderLostPackets)),
		allOf(blamesUplink, outage, not(capShows), not(otherRoomsClearSendersRelay))))},
	{"relay-singles-people-out", ruleContested, ownLink, seen(anyOf(blamesDownlink, senderFailedBothWays), nearRelaySinglesOut)},
	{"rooms-in-step", ruleContested, ownLink, seen(nearRelaysRoomsWereInStep)},
	{"relay-failed-many-rooms", ruleContested, ownLink, seen(nearRelayFailedManyRooms)},
	{"rooms-suffered-alike", ruleContested, ownLink, seen(nearRelaysRoomsSufferedAlike)},
	{"rooms-yet-to-report", ruleContested, ownLink, hidden(nearRelaysRoomsMayYetConvict)},
	{"rooms-unheard", ruleRoomsUnheard, ownLink | localRelay, hidden(anyOf(roomsUnheard, roomsOutOfReach))},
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
	{"loss-may-be-mirrored", ruleMirrored, uplink, seen(lossMayBeMirrored, not(speechOnly))},
	{"not-seen-to-work", ruleTwinUplink, uplink, hidden(signOfWorkIsUnsure)},
	{"peers-not-timed", ruleTwinUplink, uplink, unless(relayHadNoQueue, capShows, not(sendersRelayServedOthers))},
	{"either-device", ruleEitherDevice, senderSide | localRelay, hidden(senderDisputed, alone, nobodyGotItWhole)},
	// A browser that hears nothing from its relay halves its frames, and a relay can ask for a slide show.
	{"slowed-by-its-relay", ruleSlowedUnanswered, encoder, seen(blamesEncoder, anyOf(slideShowUnexplained, allOf(not(senderShortOfCPU), anyOf(
		senderShowsNoQueue, senderMoved, senderCutOff, onlySendersRelayHit, allOf(framesOnlyHalved, anyOf(senderHeardNothing, allOf(senderBackedOff, anyOf(unfinished, momentary))))))))},

	{"lost-on-other-relays-too", ruleNobodyWhole, localRelay | downlink, seen(not(blamesSendersRelay), not(viewersOwnWayFailed), lostBeforeTheFanOut)},
	{"earlier-relay-failed", ruleContested, anyRelay | downlink, seen(not(blamesSendersRelay), senderOnOtherRelay, not(viewersOwnWayFailed), earlierRelayMayHaveFailed)},
	{"track-between-relays", ruleBetweenRelays, localRelay, hidden(blamesOneStream, anyOf(oneTrackStopped, allOf(lossUncounted, speechOnly)), senderOnOtherRelay, seenOnOneRelayOnly)},
	{"audience-on-a-failing-relay", ruleContested, audienceLinks, seen(atMostHalfGotItWhole, not(personHasOwnEpisode), senderAtSameRelay, sendersRelayNamed,
		anyOf(sendersRelayHalfHit, nearRelaySinglesOut, audienceWasInStep, oneOfTwoOtherRoomsHit, allOf(not(senderReceivedWell), anyOf(sendersRelayFailedMeanwhile, sendersRelayTroubled))))},
	{"audience-of-one", ruleOnlyViewerHit, audienceLinks, hidden(ownTicket, not(personHasOwnEpisode), onlyViewerOnSendersRelay, not(otherRoomsClearSendersRelay))},
}}

// The viewer's relay can fail one stream and spare the rest, and go on answering checks. A downlink does neither.
var viewersRelaySuspect = suspect{part: viewersRelay, marks: []mark{
	{"viewer-was-answered", ruleAnswered, downlink, seen(outage, not(viewerLostPacketsFirst), not(viewerQueued), viewerAnswered)},
	{"link-carried-the-rest", ruleOneStreamLossy, downlink, seen(not(viewersOwnWayFailed), gotOtherSenders, speechLost, packetsLost, not(hasPeers))},
	{"peers-hit-too", ruleSomeStreams, downlink, seen(peersWereHitToo, not(troubleWasWidespread))},
	{"peers-yet-to-report", rulePeersMissing, downlink, hidden(anyOf(queueUnwitnessed, fewSparedAmongAwaited, allOf(justBegun, anyOf(othersHitTogether, severalLostAnotherSender))))},
	{"sender-may-yet-back-off", ruleOnlyViewer, downlink, hidden(unfinished, restsOnSendersPace, not(senderAnswered))},
	{"link-between-relays", ruleLinkOrDownlink, downlink, hidden(mayBeLinkBetweenRelays)},
	{"held-up-somewhere", ruleHeldUnwitnessed, downlink, hidden(heldNotLost, anyOf(allOf(speechLost, not(oneLongGap), fewPeersSpared, sendersRelayNamed),
		allOf(not(viewersOwnWayFailed), anyOf(mostOthersHit, allOf(nobodyGotItWhole, alone))), viewersRelayFailedMeanwhile))},
	{"viewer-counts-no-loss", ruleLossUncounted, downlink, hidden(lossUncounted, not(viewerQueued), anyOf(allOf(alone, anyOf(gotOtherSenders, oneTrackIntact)),
		allOf(not(viewersOwnWayFailed), anyOf(allOf(onlyPictureFroze, senderHasVoice), allOf(anyOf(hasPeers, hasBystanders), noPeerGotItWhole, not(otherRoomsClearViewersRelay))))))},
	{"held-up-or-not-played", ruleLinkClean, decoder, hidden(not(deviceFellBehind), anyOf(framesShownUnknown, lostUnderASecond))},
	// A relay that suspends a picture may probe the link with padding, which counts as packets.
	{"packets-may-be-padding", ruleLinkClean, decoder, hidden(mayBePadding, not(deviceFellBehind))},
	{"rooms-undated", ruleUnaligned, downlink, hidden(restsOnRoomsServed, withinClocksError, not(viewerQueued))},
	{"relay-unnamed", ruleRelayUnnamed, ownLink | audienceLinks, hidden(noRelayNamed, unnamedRelayFits)},
	{"witnesses-moved-too", ruleMovedTogether, localRelay, seen(viewerArrived, not(blamesViewersRelay), witnessesLeftBlamedRelay)},
	{"later-relay-failed", ruleContested, anyRelay, seen(blamesSendersRelay, senderOnOtherRelay, laterRelayMayHaveFailed)},
	{"lost-further-on", ruleLostMore, uplink, seen(lostMoreThanTheSender, anyOf(not(viewerQueued), senderOnOtherRelay))},
}}

// A downlink's fault is the viewer's alone: they fare worse than their neighbours, or wait in a queue that those do not.
var downlinkSuspect = suspect{part: viewersDownlink, marks: []mark{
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
	{"viewers-share-the-fault", ruleEitherEnd, senderSide, seen(sendersRelayAcquitted, not(senderLostPackets), anyOf(blamesUplink, not(senderShortOfCPU)), anyOf(bothEndsHeldUp, sendersPictureLeftAsUsual, viewersWereCutOff))},
	{"most-yet-to-report", ruleSparedGathering, localRelay, hidden(mostOfRelayUnheard)},
	{"spared-yet-to-report", ruleSparedUnheard, senderSide, hidden(restsOnAudience, sparedMayBeAwaited)},

	// A few who are hit together may share a line, or be one person.
	{"one-persons-sessions", ruleOnlyViewerHit, localRelay, seen(onePersonHit, noPeerSpared)},
	{"only-witness-has-own-fault", ruleOnlyViewerHit, localRelay, seen(not(fromOwnReports), not(severalHit), senderClean, onlyViewersLinkFailed)},
	{"few-people", rulePartOfRelay, localRelay, seen(anyOf(onePersonHit, tooFewPeopleHit, allOf(twoTookTurns, senderClean), allOf(blamedRelayServedOtherRooms, fewQueuedAlone)))},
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
	{"came-and-was-not-played", ruleUndecodable, localRelay | downlink, hidden(cameAndWasNotPlayed)},
	{"arrivals-not-counted", ruleLossUncounted, downlink, hidden(lossUncounted, anyOf(viewerRanLate, allOf(onlyPictureFroze, not(viewerQueued), not(framesFailedToArrive))))},
}}
