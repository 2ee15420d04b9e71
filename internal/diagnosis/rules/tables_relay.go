package rules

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
