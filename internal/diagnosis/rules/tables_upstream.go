package rules

// senderDevice is for picture or speech that was never made.
var senderDevice = table{{nil, []row{
	{"encoding-halted", all{encodingHalted}, either(sendersDevice, sendersRelay), ruleHalted},
	{"source-failed", all{sourceFailed}, blame(sendersDevice), ruleSource},
	{"encoder", all{framesNeverMade, anyOf(senderShortOfCPU, not(otherRoomsConvictSendersRelay))}, blame(sendersDevice), ruleEncoder},
}}}

// upstream is for a stream that everybody lost: the fault lies above the point where it fans out.
// A sender cannot tell its uplink from its relay, so the relay is tried first, and must be seen to work.
var upstream = table{
	{all{everybodyHit}, []row{
		{branchAbandoned, all{sendersRelayAbandoned, anyOf(severalMoved, not(otherRoomsClearSendersRelay))}, blame(sendersRelay), ruleRelayDied},
		{"senders-relay-other-rooms", all{otherRoomsConvictSendersRelay}, blame(sendersRelay), ruleRelayRooms},
		{"viewers-relay-other-rooms", all{not(hitOnSeveralRelays), senderLostLittle, otherRoomsConvictViewersRelay}, blame(viewersRelay), ruleRelayRooms},
	}},
	{all{everybodyHit, sendersRelayNamed}, []row{
		{branchOutageBeyondUplink, all{outageOutweighsUplink}, blame(viewersRelay), ruleOutageBeyondUplink},
		{"loss-long-after-relays-failure", all{senderLostHeavily, lossLongOutlastsRelaysFailure}, blame(sendersUplink), ruleUplink},
		{branchUplinkFirst, all{sendersLineFailed, sendersFaultCameFirst, anyOf(sendersFaultEndedApart, relayFailedAnotherWay)}, blame(sendersUplink), ruleUplink},
		{"uplink-then-its-relay", all{sendersFaultCameFirst}, either(sendersUplink, sendersRelay), ruleUplinkThenRelay},
		{"senders-relay-failed-part", all{sendersLostTogether, sendersRelayFailedItsViewers}, blame(sendersRelay), ruleSenderRelay},
	}},
	{all{everybodyHit, sendersRelayNamed, not(sendersRelayLetOthersOut)}, []row{
		{branchUplinkAlone, all{sendersRelayFailedItsViewers, sendersLineFailed, anyOf(sendersFaultRanMostlyAlone, allOf(sendersFaultRanAlone, relayFailedAnotherWay))}, blame(sendersUplink), ruleUplink},
		{branchItsViewers, all{sendersRelayFailedItsViewers}, blame(sendersRelay), ruleSenderRelay},
	}},
	// If other rooms date a failure of the relay and it was not convicted above, these are the marks of that lesser fault.
	{all{everybodyHit, sendersRelayNamed, not(sendersRelayLetOthersOut), not(sendersRelayFailedMeanwhile)}, []row{
		{branchSendersLost, all{sendersRelayFailedItsSenders}, blame(sendersRelay), ruleSenderRelay},
		{"senders-relay-delayed-peers", all{not(sendersRelayServedOthers), not(allOf(senderStarved, senderStrained, sparedOnSendersRelay)), anyOf(allOf(not(senderUndelayed), peersDelayed), allOf(senderMayBeUntimed, allPeersDelayed))}, blame(sendersRelay), ruleRelayOverloaded},
		{"senders-relay-answered-nobody", all{anyOf(outage, allOf(nothingCame, not(senderHeardRelay)), senderLostNearlyAll), not(sendersRelayServedOthers), peersUnanswered}, blame(sendersRelay), ruleRelayStopped},
		{"senders-relay-lost-checks", all{senderLostHeavily, not(sendersRelayServedOthers), anyOf(crowdOnSendersRelayHit, not(otherRoomsClearSendersRelay)), peersLostChecks}, blame(sendersRelay), ruleRelayLossy},
		{"senders-relay-lost-both-ways", all{senderLostHeavily, not(sendersRelayServedOthers), not(otherRoomsClearSendersRelay), allLostAsMuchAgain}, blame(sendersRelay), ruleRelayLostTwice},
	}},
	{all{everybodyHit}, []row{
		{"senders-relay-booked-it", all{relayBookedWhatItIgnored, sendersRelayNamed}, blame(sendersRelay), ruleRelayBookedIt},
		// Only its own relay acknowledges a sender's packets, so a fault further on would not have made it cut back.
		{"senders-relay-ignored-it", all{senderWasIgnored, senderBackedOff, sendersRelayNamed, viewersStayedInTouch}, blame(sendersRelay), ruleRelayIgnored},
		{"senders-relay-ignored-call", all{not(fromOwnReports), senderWasIgnored, senderOnSameRelay, not(severalHit), not(oneTrackStopped), viewersStayedInTouch}, blame(sendersRelay), ruleRelayIgnored},
		{"outage-relay-unproven", all{outage, senderLostPackets, not(capShows), not(sendersRelayWorked), not(roundTripsCannotTell)}, either(sendersUplink, sendersRelay), ruleUplinkOrRelay},
		{"uplink-loss", all{senderLostPackets}, blame(sendersUplink), ruleUplink},
		{"uplink-stalled", all{senderStalled, not(pointsAtViewersEnd), cameLate, anyOf(severalHit, onlyViewerHeardRelay), relayRanThroughStall}, blame(sendersUplink), ruleStalled},
		{"uplink-held-up", all{senderMayHaveStalled, severalHit, nobodyGotItWhole, not(pointsAtViewersEnd), caughtUp, relayNeverPaused}, blame(sendersUplink), ruleHeldAtSender},
		{"uplink-held-up-among-many", all{sendersRelayAcquitted, senderMayHaveStalled, not(oneTrackIntact), nobodyGotItWhole, tooManyLostItForTheirOwnLines}, blame(sendersUplink), ruleHeldAtSender},
		{"uplink-unanswered", all{outage, not(senderClean), senderUnanswered, not(pointsAtViewersEnd), sendersRelayWorked}, blame(sendersUplink), ruleUplink},
		{"uplink-unanswered-unbooked", all{outageUnbooked, senderUnanswered, peersAnswered}, blame(sendersUplink), ruleUplink},
		{"encoder-cpu", all{encoderSaysCPU}, blame(sendersDevice), ruleEncoder},
		{branchUplinkQueue, all{senderQueuedAlone}, blame(sendersUplink), ruleUplink},
		{"uplink-starved", all{senderStarved, senderStrained, not(senderShortOfCPU)}, blame(sendersUplink), ruleUplink},
		{"uplink-bandwidth", all{encoderSaysBandwidth, not(lostInTransit), senderStrained}, blame(sendersUplink), ruleUplink},
		{"bandwidth-unstrained", all{encoderSaysBandwidth, anyOf(not(lostInTransit), senderStarved)}, either(sendersUplink, sendersRelay), ruleThrottled},
		{"encoder-fell", all{senderMadeFewerFrames, not(lostInTransit)}, blame(sendersDevice), ruleEncoder},
		{"maybe-off-as-reported", all{maybeSwitchedOff, senderReported}, either(sendersUplink), ruleUnsureSwitch},
		{"maybe-off", all{maybeSwitchedOff}, either(sendersUplink), ruleMaybeOff},
		{"no-trace", all{severalHit, senderReported, nothingMissingInTransit}, either(sendersUplink, sharedRelay), ruleNoTrace},
	}},
	{all{everybodyHit, hitOnSeveralRelays}, []row{
		{"viewers-relay-delayed-peers", all{senderClean, senderOnOtherRelay, viewerQueued, viewersPeersDelayed}, blame(viewersRelay), ruleRelayOverloaded},
		{"viewers-relay-failed-too", all{senderClean, senderOnOtherRelay, sendersRelayFailedMeanwhile, otherRoomsConvictViewersRelay}, blame(viewersRelay), ruleRelayRooms},
		{branchKeptIt, all{sendersRelayNamed, sparedOnSendersRelay}, blame(sendersRelay), ruleSenderRelay},
		{"uplink-backed-off", all{senderClean, backedOffForUplink}, blame(sendersUplink), ruleUplink},
		{branchGotIt, all{senderClean, sendersRelayNamed, anyOf(not(neighbourGotThrough), stoppedAfterSender)}, blame(sendersRelay), ruleSenderRelay},
		{"sender-denies", all{senderClean}, either(sendersUplink, sharedRelay), ruleDenied},
		{"uplink-backed-off-uncounted", all{backedOffWithoutCount}, blame(sendersUplink), ruleUplink},
		{"several-relays-unproven", all{anyOf(lossNotYetBooked, oneTrackStopped, not(anyOf(sendersRelayWorked, onlySenderStoppedReporting)))}, either(sendersUplink, sharedRelay), ruleSenderUnheard},
		{"several-relays-device", all{nothingMissingInTransit, not(outage)}, blame(sendersDevice), ruleAllRelays},
		{"several-relays", nil, blame(sendersUplink), ruleAllRelays},
	}},
	// The witnesses are all on one relay, or there are none.
	{all{everybodyHit, not(pointsAtViewersEnd)}, []row{
		{"one-relay-backed-off", all{senderClean, backOffTells, backedOffForUplink}, blame(sendersUplink), ruleUplink},
		{"one-relay-backed-off-uncounted", all{backedOffWithoutCount}, blame(sendersUplink), ruleUplink},
	}},
	{all{everybodyHit, not(pointsAtViewersEnd), not(senderCleared)}, []row{
		{"one-sender-only", all{severalHit, wholeAudienceHit, not(oneTrackStopped), not(lossNotYetBooked), anyOf(noRelayNamed, neighbourGotThrough)}, blame(sendersUplink), ruleOneSender},
		{"sender-or-relay", all{severalHit, wholeAudienceHit}, either(sendersUplink, sharedRelay), ruleSenderUnheard},
		{"sender-or-relay-alone", all{not(severalHit), gotOtherSenders}, either(sendersUplink, sharedRelay), ruleSenderUnheard},
		{"sender-or-viewer", all{not(severalHit)}, either(sendersUplink, viewersDownlink), ruleSenderUnheard},
	}},
}

// unprovenUplink is for a sender's link that is blamed while nothing shows that its relay worked. It is read once a fault's findings
// are joined, since a sign in any of them will do, and until then the fault is dated and weighed as the sender's.
var unprovenUplink = table{{nil, []row{
	{"uplink-or-its-relay", nil, either(sendersUplink, sendersRelay), ruleTwinUplink},
}}}
