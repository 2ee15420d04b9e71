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
	branchUplinkAlone   = "uplink-without-its-relay"
	branchUplinkFirst   = "uplink-before-its-relay"
	branchGotIt         = "senders-relay-got-it"
	branchEitherEnd     = "other-relays-hit-too-at-both-ends"
)

// viewerTable judges an episode that a person's own reports show. It walks from the sender down to the viewer,
// and stops at the first part that the evidence convicts.
var viewerTable = slices.Concat(
	table{{nil, []row{
		{"sender-thrown-out", all{senderThrownOut}, either(sendersUplink, sendersRelay), ruleSenderThrownOut},
		{"no-picture-on-many-devices", all{troubleWasWidespread, packetsGaveNoPicture, lostForLong, not(senderLostPackets)}, blame(viewersDevice), ruleManyDecoders},
		{"undecodable", all{anyOf(playedTooSlowly, nothingDecoded), streamUndecodable}, either(sendersDevice, viewersDevice), ruleUndecodable},
		{"no-picture-on-one-device", all{packetsGaveNoPicture, lostOtherSenders, peersGotThePicture}, blame(viewersDevice), ruleDecoder},
		{"decoder", all{playedTooSlowly, not(crowdHit), anyOf(deviceFellBehind, not(otherRoomsConvictViewersRelay))}, blame(viewersDevice), ruleDecoder},
		{"moved-onto-failing-relay", all{viewerArrived, otherRoomsConvictViewersRelay}, blame(viewersRelay), ruleRelayRooms},
		{"own-line-among-many", all{troubleWasWidespread, not(severalHit), viewersOwnWayFailed, lostMoreOnTheWayDown}, blame(viewersDownlink), ruleWidespread},
	}}},
	// Whoever never connected lost nothing to a sender. And others who never did may be behind the same firewall, however many they are.
	table{{all{viewerNeverConnected}, []row{
		{"only-newcomers-hit", all{anyOf(everybodyHit, wholeRelayHit), onlyNewcomersWereHit, not(otherRoomsConvictViewersRelay)}, either(viewersRelay, viewersDownlink), ruleFewRefused},
		{"newcomer-beside-another-fault", all{everybodyHit, hitOnSeveralRelays, not(otherRoomsConvictViewersRelay)}, either(viewersRelay, viewersDownlink), ruleNewcomerUnwitnessed},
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
