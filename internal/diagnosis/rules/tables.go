package rules

import "slices"

// The rows that a mark tells apart, though they lead to one rule.
const (
	branchSendersLost   = "senders-relay-failed-senders"
	branchAbandoned     = "senders-relay-abandoned"
	branchViewerMoved   = "viewer-moved"
	branchKeptIt        = "senders-relay-kept-it"
	branchItsViewers    = "senders-relay-failed-viewers"
	branchLinkBothWays  = "link-both-ways"
	branchBystandersHit = "bystanders-hit"
	branchKeptPace      = "sender-kept-pace"
	branchMuchOfRelay   = "much-of-relay"
	branchGotIt         = "senders-relay-got-it"
)

// viewerTable judges an episode that a person's own reports show. It walks from the sender down to the viewer,
// and stops at the first part that the evidence convicts.
var viewerTable = slices.Concat(
	table{{nil, []row{
		{"no-picture-on-many-devices", all{troubleWasWidespread, packetsGaveNoPicture, lostForLong, not(senderLostPackets)}, blame(viewersDevice), ruleManyDecoders},
		{"undecodable", all{anyOf(playedTooSlowly, nothingDecoded), streamUndecodable}, either(sendersDevice, viewersDevice), ruleUndecodable},
		{"no-picture-on-one-device", all{packetsGaveNoPicture, lostOtherSenders, peersGotThePicture}, blame(viewersDevice), ruleDecoder},
		{"decoder", all{playedTooSlowly, not(crowdHit), anyOf(deviceFellBehind, not(otherRoomsConvictViewersRelay))}, blame(viewersDevice), ruleDecoder},
		{"moved-onto-failing-relay", all{viewerArrived, otherRoomsConvictViewersRelay}, blame(viewersRelay), ruleRelayRooms},
		{"own-line-among-many", all{troubleWasWidespread, not(severalHit), viewersOwnWayFailed, anyOf(lostTwiceTheSender, allOf(viewerLostOwnPackets, senderLostPackets))}, blame(viewersDownlink), ruleWidespread},
	}}},
	senderDevice, upstream,
	table{
		// Witnesses whose browsers count little can seem spared by a fault that the sender's own reports prove.
		{all{not(otherRoomsConvictSendersRelay)}, []row{
			{"uplink-loss-repaired", all{frozeWithoutLoss, senderLostHeavily}, blame(sendersUplink), ruleUplink},
			{"uplink-loss-denied", all{senderLostAsMuch, fewWitnessesClean}, blame(sendersUplink), ruleUplink},
			{"uplink-loss-mild", all{senderLostPackets, senderLostNoLess, gotOtherSenders, nobodyGotItWhole}, blame(sendersUplink), ruleUplink},
			{"uplink-loss-accounts-for-all", all{sendersLossAccountsForAll, nobodyGotItWhole}, blame(sendersUplink), ruleUplink},
			{"uplink-delay", all{cameLateButWhole, onlySenderQueued}, blame(sendersUplink), ruleUplink},
		}},
		{all{noRelayNamed}, []row{
			{"no-relay-others-spared", all{fewOthersHit, not(linkLooksClean)}, blame(viewersDownlink), ruleAlone},
			{"no-relay-queue", all{viewerQueued}, blame(viewersDownlink), ruleQueue},
			{"no-relay", nil, either(viewersRelay, viewersDownlink), ruleNoRelay},
		}},
	},
	viewersRelayFailed,
	table{
		// The viewer's link carried other streams with no loss or delay, so it is not to blame for this one.
		{all{linkLooksClean}, []row{
			{"stream-withheld", all{senderSentIt, stoodStillForLong, anyOf(gotOtherSenders, viewerTimed)}, blame(viewersRelay), ruleRelayWithheld},
			{"no-trace-at-viewer", nil, either(viewersRelay, viewersDevice), ruleLinkClean},
		}},
		{all{hasPeers}, []row{
			{branchMuchOfRelay, all{muchOfRelayHit, not(troubleWasWidespread)}, either(viewersRelay, viewersDownlink), rulePartOfRelay},
			{"peers-missing", all{missingPeersCouldConvict}, either(viewersRelay, viewersDownlink), rulePeersMissing},
			{"some-peers-hit", all{neighboursHit}, blame(viewersDownlink), ruleOffice},
			{"peers-spared", nil, blame(viewersDownlink), ruleAlone},
		}},
		{nil, []row{
			{branchBystandersHit, all{bystandersHit}, blame(viewersRelay), ruleRelay},
			{"bystanders-spared", all{hasBystanders}, blame(viewersDownlink), ruleRelayServedOthers},
			{"queue", all{viewerQueued, anyOf(otherRoomsClearViewersRelay, allOf(senderOnSameRelay, not(mayShareQueue)))}, blame(viewersDownlink), ruleQueue},
			{"both-ways", all{senderOnSameRelay, viewerLostOwnPackets, not(senderUnanswered)}, blame(viewersDownlink), ruleBothWays},
			{branchLinkBothWays, all{viewersOwnStreamLostBeyondRelay, not(sendersRelayAcquitted)}, blame(viewersRelay), ruleRelayLink},
			{branchViewerMoved, all{viewerMoved, outage, not(otherRoomsClearViewersRelay)}, blame(viewersRelay), ruleRelayDied},
			{"link-viewer-answered", all{outage, senderOnOtherRelay, senderClean, viewerAnswered}, blame(viewersRelay), ruleRelayLink},
			// Few rooms cross a link between relays, and the rows for it need the sender's word on the whole episode.
			{"other-rooms-spared", all{otherRoomsClearViewersRelay, not(allOf(unfinished, senderOnOtherRelay))}, blame(viewersDownlink), ruleRoomsServed},
			// A sender backs off when its relay stops answering, so this one was answering.
			{branchKeptPace, all{senderOnSameRelay, outage, not(viewerLostPacketsFirst), senderSteady, not(senderUnanswered), not(senderMayHaveWaitedToo)}, blame(viewersDownlink), ruleRelayServedOthers},
			{"only-viewer-queued", all{viewerQueued}, either(viewersDownlink, viewersRelay), ruleQueueOrRelay},
			{"only-viewer", nil, either(viewersRelay, viewersDownlink), ruleOnlyViewer},
		}},
	},
)

// audienceTable judges an episode that the per-second counts of a sender's viewers on one relay show.
// It has no viewer's own reports to go by, so below the relay it only needs to see that the fault was private.
var audienceTable = slices.Concat(
	senderDevice, upstream,
	table{{nil, []row{
		{"audience-undecodable", all{onlyPictureFroze, anyOf(lostForLong, not(brief)), manyFrozeWithAllPackets}, either(sendersDevice, viewersDevice), ruleUndecodable},
	}}, {all{noRelayNamed}, []row{
		{"audience-no-relay-private", all{anyOf(oneViewerHit, fewOthersHit)}, blame(viewersDownlink), ruleAlone},
		{"audience-no-relay", nil, either(sendersUplink, viewersRelay), ruleRelayUnnamed},
	}}},
	viewersRelayFailed,
	table{{nil, []row{
		{"audience-stream-withheld", all{oneTrackStopped, lostForLong, everybodyHit, senderSentIt}, blame(viewersRelay), ruleRelayStream},
		{"audience-stream-stopped", all{oneTrackStopped, lostForLong, everybodyHit}, either(sendersUplink, sharedRelay), ruleSenderUnheard},
		{"audience-frames-never-made", all{senderFramesCollapsed, senderClean, not(senderStrained), not(senderWentDeaf), fewGotItWhole}, blame(sendersDevice), ruleEncoder},
		{"audience-top-layer", all{onlyPictureFroze, senderCutBack}, either(sendersUplink, viewersRelay), ruleLayerStopped},
		{"audience-private", nil, blame(viewersDownlink), ruleAlone},
	}}},
)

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
		{"loss-long-after-relays-failure", all{senderLostHeavily, lossLongOutlastsRelaysFailure}, blame(sendersUplink), ruleUplink},
		{"senders-relay-failed-part", all{sendersLostTogether, sendersRelayFailedItsViewers}, blame(sendersRelay), ruleSenderRelay},
	}},
	{all{everybodyHit, sendersRelayNamed, not(sendersRelayLetOthersOut)}, []row{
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

// viewersRelayFailed is for the relay that the viewer, or this part of the audience, is on.
var viewersRelayFailed = table{
	{nil, []row{
		{"earlier-relay-other-rooms", all{otherRoomsConvictSendersRelay}, blame(sendersRelay), ruleRelayRooms},
		{"relay-other-rooms", all{otherRoomsConvictViewersRelay}, blame(viewersRelay), ruleRelayRooms},
	}},
	{all{anyOf(wholeRelayHit, onlyViewerLostOneSender)}, []row{
		{"relay-abandoned", all{viewersFled}, blame(viewersRelay), ruleRelayDied},
		{"relay-all-streams", all{not(viewersRelayServedOthers)}, blame(viewersRelay), ruleRelay},
		{"lone-senders-relay", all{lostSendersOfOneRelay, senderLostOthers, nobodyWatchesOnSendersRelay, not(sendersRelayServedOthers)}, blame(sendersRelay), ruleRelayOrItsLink},
		{"relay-link", all{lostSendersOfOneRelay}, blame(viewersRelay), ruleRelayLink},
		{"relay-one-stream", nil, blame(viewersRelay), ruleRelayStream},
	}},
}

// unprovenUplink is for a sender's link that is blamed while nothing shows that its relay worked. It is read once a fault's findings
// are joined, since a sign in any of them will do, and until then the fault is dated and weighed as the sender's.
var unprovenUplink = table{{nil, []row{
	{"uplink-or-its-relay", nil, either(sendersUplink, sendersRelay), ruleTwinUplink},
}}}
