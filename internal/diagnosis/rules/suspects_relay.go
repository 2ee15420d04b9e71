package rules

// The relay next to an accused link leaves that link's marks too. Only the others on it tell the two apart, whichever way the link carries.
var nearRelaySuspect = suspect{part: rival, marks: []mark{
	{"first-moment", ruleTooSoon, inRoom, hidden(firstMoment, anyOf(allOf(anyOf(blamesViewer, not(severalHit)), not(senderLostPackets)),
		allOf(blamesUplink, outage, not(capShows), not(otherRoomsClearSendersRelay))))},
	{"sender-was-answered", ruleHandshake, uplink, seen(senderAnsweredInVain)},
	{"relay-singles-people-out", ruleContested, ownLink, seen(anyOf(blamesDownlink, senderFailedBothWays), nearRelaySinglesOut)},
	{"rooms-in-step", ruleContested, ownLink, seen(nearRelaysRoomsWereInStep)},
	{"strangers-coincide", ruleContested, downlink, seen(strangersLossCoincides)},
	{"relay-failed-many-rooms", ruleContested, ownLink, seen(nearRelayFailedManyRooms)},
	{"rooms-suffered-alike", ruleContested, ownLink, seen(nearRelaysRoomsSufferedAlike)},
	{"rooms-yet-to-report", ruleContested, ownLink, hidden(nearRelaysRoomsMayYetConvict)},
	{"rooms-unheard", ruleRoomsUnheard, ownLink | localRelay, hidden(anyOf(roomsUnheard, roomsOutOfReach))},
}}

// The viewer's relay can fail one stream and spare the rest, and go on answering checks. A downlink does neither.
var viewersRelaySuspect = suspect{part: viewersRelay, marks: []mark{
	{"long-report-unwitnessed", ruleLeftOver, downlink, hidden(leftOver, partlyUnwitnessed)},
	{"clock-strays", ruleClockStrays, downlink, hidden(viewersClockStrays)},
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
	{"witnesses-moved-too", ruleMovedTogether, localRelay, seen(viewerArrived, not(blamesViewersRelay), witnessesLeftBlamedRelay, not(lostBeforeTheNewRelay))},
	{"later-relay-failed", ruleContested, anyRelay, seen(blamesSendersRelay, senderOnOtherRelay, laterRelayMayHaveFailed)},
	{"failed-beyond-a-stall", ruleContested, uplink, seen(restsOnStall, sendersRelayAcquitted, senderOnOtherRelay, viewersRelayFailedMeanwhile)},
	{"lost-further-on", ruleLostMore, uplink, seen(lostMoreThanTheSender, anyOf(not(viewerQueued), senderOnOtherRelay))},
}}
