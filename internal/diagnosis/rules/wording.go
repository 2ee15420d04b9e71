package rules

// rule is one way to a verdict, and its words. The braces are filled in by wordsFor.
type rule struct {
	name     string
	sentence string
	// missing is what would decide an inconclusive verdict.
	missing string
}

// The rules. docs/reference/rules.md says when each fires.
var (
	ruleUplink    = rule{name: "sender-uplink", sentence: "{Sender}'s uplink: {audience} lost {sender}'s {media}{together}."}
	ruleStalled   = rule{name: "sender-stalled", sentence: "{Sender}'s uplink: it stood still both ways while their relay worked, and {audience} lost {sender}'s {media}{together}."}
	ruleEncoder   = rule{name: "sender-encoder", sentence: "{Sender}'s device: it did not encode frames in time, and {audience} lost {sender}'s {media}{together}."}
	ruleSource    = rule{name: "sender-source", sentence: "{Sender}'s device: its {source} gave nothing though it was switched on, so the audience lost {sender}'s {media}."}
	ruleAllRelays = rule{name: "sender-all-relays", sentence: "{Sender}'s {cause}: {audience} lost {sender}'s {media} together, on several relays."}
	ruleOneSender = rule{name: "sender-only", sentence: "{Sender}'s uplink: {audience} lost {sender}'s {media} together."}

	ruleRelay           = rule{name: "relay-viewers", sentence: "Relay {relay}: {on relay} lost {whose} {media}{elsewhere}."}
	ruleRelayStream     = rule{name: "relay-one-stream", sentence: "Relay {relay}: {on relay} lost {whose} {media} and nobody else's{elsewhere}."}
	ruleRelayLink       = rule{name: "relay-link", sentence: "Link between relays {home} and {relay}: {on relay} lost {whose} {media}{elsewhere}."}
	ruleRelayDied       = rule{name: "relay-abandoned", sentence: "Relay {relay}: it failed and its sessions moved to another, and {audience} lost {whose} {media}."}
	ruleRelayRooms      = rule{name: "relay-other-rooms", sentence: "Relay {relay}: {audience} lost {whose} {media}, and {rooms hit} on {relay} were hit at the same time."}
	ruleRelayOverloaded = rule{name: "relay-overloaded", sentence: "Relay {relay}: {audience} lost {whose} {media} while the round trips to it rose for most of those on it."}
	ruleRelayStopped    = rule{name: "relay-stopped", sentence: "Relay {relay}: {audience} lost {whose} {media} while it left the checks of others on it unanswered."}
	ruleRelayLossy      = rule{name: "relay-lossy", sentence: "Relay {relay}: {audience} lost {whose} {media} while it left many checks unanswered, of most of those on it."}
	ruleRelayLostTwice  = rule{name: ruleRelayLossy.name, sentence: "Relay {relay}: {audience} lost {whose} {media}, whose packets went missing on the way in to it and again on the way out."}
	ruleRelayWithheld   = rule{name: "relay-withheld", sentence: "Relay {relay}: it did not deliver {whose} {media} to {viewer}, whose link carried other tracks with no loss or delay."}
	ruleSenderRelay     = rule{name: "relay-of-sender", sentence: "Relay {relay}, which {sender} sends through: {audience} lost {whose} {media}{together}."}

	ruleAlone             = rule{name: "viewer-alone", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media}, while {spared} did not."}
	ruleOffice            = rule{name: "viewer-shared-link", sentence: "{Viewer}'s downlink, probably shared with neighbours: {on relay} lost {whose} {media} together, while the rest did not."}
	ruleWidespread        = rule{name: "viewer-widespread", sentence: "{Viewer}'s downlink, probably their internet provider or a gateway on the way: {viewer} lost {whose} {media} together with some people in many rooms and on several relays, while those beside them were fine."}
	ruleRelayServedOthers = rule{name: "viewer-relay-working", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media}, while relay {here} kept serving others."}
	ruleRoomsServed       = rule{name: "viewer-other-rooms", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media}, while {rooms spared} on relay {here} were fine."}
	ruleQueue             = rule{name: "viewer-queue", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media} while their own round trip rose from {usual rtt} to {rtt} ms."}
	ruleBothWays          = rule{name: "viewer-both-ways", sentence: "{Viewer}'s downlink: their connection failed both ways, while {sender}'s to the same relay did not."}
	ruleDecoder           = rule{name: "viewer-decoder", sentence: "{Viewer}'s device: {whose} {media} arrived, but was not played in time."}

	ruleHeldAtSender = rule{name: ruleStalled.name, sentence: "{Sender}'s uplink: it held the packets up while their relay worked, and {audience} lost {sender}'s {media}{together}."}
	ruleManyDecoders = rule{name: ruleDecoder.name, sentence: "{Viewer}'s device, probably its browser or app: {whose} {media} arrived and gave no picture, while some people in many rooms and on several relays had trouble too."}

	ruleOnlyViewer = rule{
		name:     "only-viewer-on-relay",
		sentence: "Inconclusive: either relay {here} or {viewer}'s downlink, because no other viewer on {here} reported on that time.",
		missing:  "another viewer's reports from the same relay",
	}
	ruleNoRelay = rule{
		name:     "no-relay-named",
		sentence: "Inconclusive: either a relay or {viewer}'s downlink, because the reports do not say which relay they were on.",
		missing:  "the relay field in the reports",
	}
	rulePartOfRelay = rule{
		name:     "part-of-relay",
		sentence: "Inconclusive: either part of relay {here} or a network that {viewer} shares with others, because only {on relay} were hit, and the reports do not say what those have in common.",
		missing:  "what the viewers who were hit have in common",
	}
	ruleMayHaveStalled = rule{
		name:     "uplink-or-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} got {sender}'s {media} late with no packet lost, which a stalled connection and a relay that pauses both do.",
		missing:  ruleUplinkOrRelay.missing,
	}
	ruleMaybeLowLayer = rule{
		name:     "no-counters",
		sentence: "Inconclusive: {viewer} got few frames of {whose} {media}, which is either a fault on the way or just the smallest layer, and the reports count no packets to tell which.",
		missing:  "the counts of packets that came and were lost",
	}
	ruleNoPictureToo = rule{
		name:     "marks-of-two",
		sentence: "Inconclusive: either {suspects}, because {sender} had trouble, but too little to explain that {viewer}'s packets gave no picture at all.",
		missing:  "the codec and the decoder's errors, from those who were hit",
	}
	ruleNoPicture = rule{
		name:     "undecodable",
		sentence: "Inconclusive: either {suspects}, because {viewer} got the packets of {whose} {media}, with none lost, and they gave no picture.",
		missing:  "the codec and the decoder's errors, from those who were hit",
	}
	ruleEchoed = rule{
		name:     "other-relays-too",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media} while some people on other relays were hit too, as when an internet provider fails.",
		missing:  "what the people who were hit have in common, or the relay's own record of which clients it failed",
	}
	ruleEitherEnd = rule{
		name:     ruleEchoed.name,
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media} while many people's lines failed, as when an internet provider does, and both ends may be among them.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleNoControl = rule{
		name:     "no-control",
		sentence: "Inconclusive: either {suspects}, because only some of the relay's people were hit, as when their internet provider fails, and no other relay has enough rooms to compare.",
		missing:  ruleEchoed.missing,
	}
	ruleOneCall = rule{
		name:     "only-this-call",
		sentence: "Inconclusive: either part of relay {here} or a network that both ends of the call share, because they lost each other while {rooms spared} on {here} were fine.",
		missing:  "whether the two were on one network, or the relay's own record of which clients it failed",
	}
	ruleContested = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media} while other rooms on the way were hit too, and the reports fit both.",
		missing:  "the reports on the episode's end, or the relay's own record of which clients it failed",
	}
	ruleSeveralSenders = rule{
		name:     "several-senders",
		sentence: "Inconclusive: either part of relay {home} or a network that {sender} shares with other senders on it, because several were lost together and others were not.",
		missing:  "other rooms on the same relay, or what those senders have in common",
	}
	rulePeersMissing = rule{
		name:     "peers-missing",
		sentence: "Inconclusive: either relay {here} or {viewer}'s downlink, because most of the others on {here} have not reported on that time.",
		missing:  "the reports of the others on the same relay",
	}
	ruleSparedUnheard = rule{
		name:     rulePeersMissing.name,
		sentence: "Inconclusive: either {sender}'s side or a network that many viewers share, because {audience} lost {sender}'s {media}, and others have not reported on that time.",
		missing:  "the reports of the other viewers",
	}
	ruleLinkClean = rule{
		name:     "link-clean",
		sentence: "Inconclusive: {viewer} lost {whose} {media} while their link carried the rest with no loss or delay, so either {suspects} held it back.",
		missing:  "whether the relay or the app paused that stream",
	}
	ruleUnbooked = rule{
		name:     "only-this-sender",
		sentence: "Inconclusive: either {suspects}, because {audience} got nothing of {sender}, who counted no loss, while the relay's other rooms were fine.",
		missing:  "the relay's own record of whether the sender's packets reached it",
	}
	ruleBetweenRelays = rule{
		name:     "between-relays",
		sentence: "Inconclusive: either {suspects}, because {sender}'s {media} left the sender and did not reach {audience}, and nobody shows how far it got.",
		missing:  "a viewer of that track on another relay, or the relays' own records of it",
	}
	ruleUplinkOrRelay = rule{
		name:     "uplink-or-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} in an outage between the two, and nothing shows whether the relay was working.",
		missing:  "a sign of the relay from that time: other streams or rooms on it, or its viewers' round trips",
	}
	ruleSenderUnheard = rule{
		name:     "sender-unheard",
		sentence: "Inconclusive: either {suspects}, because {sender}'s own account of that time is missing.",
		missing:  "the sender's reports, with their count of lost packets, until just after the episode",
	}
	ruleWorseUnreported = rule{
		name:     "worse-unreported",
		sentence: "Inconclusive: most others on {viewer}'s relay had a worse interruption at a time on which {viewer}'s own reports are missing; a lesser one that {viewer} did report was on {suspects}.",
		missing:  "this person's reports on the rest of the span",
	}
	ruleRelayUnheard = rule{
		name:     "uplink-or-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} between the two, and too few have reported to show whether the relay was working.",
		missing:  "the reports of the others on the sender's relay, or other rooms on it",
	}
	ruleTooSoon = rule{
		name:     "too-soon",
		sentence: "Inconclusive: either {suspects}, because the reports hold less than a second of the episode.",
		missing:  "the next reports",
	}
	ruleSlowSender = rule{
		name:     "slow-sender",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} while {sender} made fewer frames, and nothing else shows a fault in the relay.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleMaybeOff = rule{
		name:     "maybe-switched-off",
		sentence: "Inconclusive: {sender}'s {media} either failed or was switched off, and {sender}'s reports, which would tell, are missing.",
		missing:  "the sender's reports",
	}
	ruleDenied = rule{
		name:     "sender-denies",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} but {sender}'s reports show no loss, and nothing shows a fault in the relay.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleNoTrace = rule{
		name:     "no-trace",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} together, but no report shows packets lost or an encoder held up.",
		missing:  "any sign of loss or delay on the way",
	}
	ruleTwinUplink = rule{
		name:     "uplink-or-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, and nothing shows whether the sender's relay was working.",
		missing:  ruleUplinkOrRelay.missing,
	}
	ruleQueueOrRelay = rule{
		name:     "only-viewer-on-relay",
		sentence: "Inconclusive: either {suspects}, because their round trip rose from {usual rtt} to {rtt} ms, and nobody else on {here} shows whether the queue was the relay's.",
		missing:  "another session's reports from the same relay",
	}
	ruleThrottled = rule{
		name:     "sender-throttled",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} when {sender} was told to send less, while their uplink shows no loss or queue.",
		missing:  "the relay's own record of the bandwidth that it asked for, which may have been one slow viewer's",
	}
	ruleLayerStopped = rule{
		name:     "sender-cut-back",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} just as {sender}'s uplink was short of bandwidth, and others did not.",
		missing:  "which simulcast layer each viewer was sent, and which the sender stopped",
	}
	ruleHalted = rule{
		name:     "encoding-halted",
		sentence: "Inconclusive: {audience} lost {sender}'s {media} because {sender}'s app had stopped encoding it, which the platform or {sender} may have asked for.",
		missing:  "the platform's own record of which layers it asked the sender for",
	}
	ruleUndecodable = rule{
		name:     "undecodable",
		sentence: "Inconclusive: either {sender}'s stream or the decoders that it reached, because {audience} got the packets of {sender}'s {media} and could not play them.",
		missing:  "the codec and the decoder's errors, from those who were hit",
	}
	ruleAnswered = rule{
		name:     "link-answered",
		sentence: "Inconclusive: either {suspects}, because {viewer} got nothing of {whose} {media} while the relay went on answering their checks.",
		missing:  "the relay's own record of what it sent to this viewer",
	}
	ruleLinkOrDownlink = rule{
		name:     "link-or-downlink",
		sentence: "Inconclusive: either the link from relay {home} to {here} or {viewer}'s downlink, because nobody else in the room depends on that link, and {rooms hit} on {here} were hit too.",
		missing:  "another viewer behind the same link, or the relays' own records of it",
	}
	ruleOneMoved = rule{
		name:     "one-moved",
		sentence: "Inconclusive: either {suspects}, because one person came back through another relay, as after a change of network too, and nobody else shows how the first one fared.",
		missing:  "other sessions or rooms on the relay that was left",
	}
	ruleFewBothWays = rule{
		name:     "several-senders",
		sentence: "Inconclusive: either a network that {sender} shares with others in the room or part of relay {home}, because they lost packets or waited together while its other rooms were fine.",
		missing:  ruleOneCall.missing,
	}
	rulePartOfSendersRelay = rule{
		name:     "part-of-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} just as many on {home} lost other senders too.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleHeldUp = rule{
		name:     "call-held-up",
		sentence: "Inconclusive: either {suspects}, because both ends of the call got each other late, with no packet lost to show where.",
		missing:  "a third session or other rooms on the same relay",
	}
	ruleOneLine = rule{
		name:     "part-of-relay",
		sentence: "Inconclusive: either a network that they share or part of relay {here}, because only {on relay} were hit, while its other rooms were fine.",
		missing:  rulePartOfRelay.missing,
	}
	ruleWaited = rule{
		name:     "uplink-or-relay",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} while some of {sender}'s round trips were long, with no packet lost or bitrate cut to show a full uplink.",
		missing:  "the relay's own record of whether it paused",
	}
	ruleMirrored = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, but {sender} was told of lost speech only, as when a relay passes on a listener's loss.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleLostMore = rule{
		name:     "marks-of-two",
		sentence: "Inconclusive: either {suspects}, because {sender} lost packets, but far fewer than went missing on the way to {audience}.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleOtherMarks = rule{
		name:     "marks-of-two",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media}, and the relay's other rooms did not suffer in the same way or for the same seconds.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleSenderApart = rule{
		name:     "marks-of-two",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} while relay {home} failed its own viewers, but {sender}'s trouble was not like theirs.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleSomeStreams = rule{
		name:     rulePartOfRelay.name,
		sentence: "Inconclusive: either {suspects}, because {viewer} lost {whose} {media}, and the others on {here} lost some senders then and not all.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleOneStreamLossy = rule{
		name:     "link-clean",
		sentence: "Inconclusive: either {suspects}, because {viewer} lost packets of {whose} {media} while their link carried other senders whole.",
		missing:  "another viewer's reports from the same relay",
	}
	ruleFewOnHealthyRelay = rule{
		name:     "few-on-healthy-relay",
		sentence: "Inconclusive: either {suspects}, because only {audience} lost {whose} {media}, while {rooms spared} on that relay were fine.",
		missing:  ruleOneCall.missing,
	}
	ruleSlowedUnanswered = rule{
		name:     "slow-sender",
		sentence: "Inconclusive: either {suspects}, because {sender} made fewer frames for a time, but no fewer than a browser does when it hears nothing from its relay.",
		missing:  "why the sender made fewer frames",
	}
	ruleFewerFrames = rule{
		name:     "slow-sender",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} while {sender} made fewer frames, and more was lost on the way.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleTwoAtOnce = rule{
		name:     "marks-of-two",
		sentence: "Inconclusive: either {suspects}, because both failed in the same seconds, and the reports do not show which cost {viewer} more.",
		missing:  "the relay's own record of which clients it failed",
	}
	ruleHeldUnwitnessed = rule{
		name:     "no-trace",
		sentence: "Inconclusive: either {suspects}, because {whose} {media} reached {viewer} late, and too few others show where it waited.",
		missing:  "more viewers on the same relay, or the relay's own record of whether it paused",
	}
	ruleUnaligned = rule{
		name:     "clocks-unsure",
		sentence: "Inconclusive: either {suspects}, because only {on relay} lost {whose} {media}, and the clocks do not show whether that was at the same time.",
		missing:  "time exchanges in their reports",
	}
	ruleUnreported = rule{
		name:     "reports-missing",
		sentence: "Inconclusive: {viewer}'s reports for {missing} of this span are missing, and no saved report of theirs shows an episode.",
		missing:  "this person's own reports",
	}
	ruleStopped = rule{
		name:     "reports-missing",
		sentence: "Inconclusive: {viewer}'s reports show no episode for {reported}, and there are none for the rest of this span.",
		missing:  "this person's later reports",
	}
	ruleUnread = rule{
		name:     "reports-missing",
		sentence: "Inconclusive: {viewer}'s reports show no episode for {reported}; their app then reported only about once a minute, as in the background, and its report on the rest ends after what this span reads.",
		missing:  "a span that ends a minute later",
	}
	ruleUnwitnessed = rule{
		name:     "audience-missing",
		sentence: "Inconclusive: {viewer} lost packets or frames in sending, and their audience's reports, which would show what that cost, are missing.",
		missing:  "the audience's reports",
	}
	ruleFreezesUncounted = rule{
		name:     "no-counters",
		sentence: "Inconclusive: {viewer}'s browser counts no freezes, and showed fewer frames for a while, which may have been some.",
		missing:  "freeze_ms in this person's reports",
	}
	ruleGarbled = rule{
		name:     "not-one-client",
		sentence: "Inconclusive: {viewer}'s reports cannot be one person's, as they tell of the same time over and over, or come from over a thousand sessions.",
		missing:  "a participant id for each person, and reports that follow each other",
	}
	ruleIllegible = rule{
		name:     "no-counters",
		sentence: "Inconclusive: {viewer}'s reports lack the counters that would show whether picture or speech was lost.",
		missing:  "counters in this person's reports",
	}
	ruleSenderTroubled = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} while {sender}'s own reports show trouble too.",
		missing:  "the relay's own record of what it got from the sender",
	}
	ruleOwnLinkToo = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media}, and {viewer}'s own link shows a fault that the relay does not explain.",
		missing:  "the relay's own record of what it sent to this viewer",
	}
	ruleMaybeSilent = rule{
		name:     "maybe-switched-off",
		sentence: "Inconclusive: {sender}'s speech either failed to reach {audience} or had a pause, and {sender}'s reports do not tell which.",
		missing:  "time exchanges and a count of packets in the sender's reports",
	}
	ruleUnsureSwitch = rule{
		name:     ruleMaybeOff.name,
		sentence: "Inconclusive: {sender}'s {media} either failed or was switched off, and {sender}'s reports do not tell which, as they come from several devices or from a page that hung, or differ from what viewers were told.",
		missing:  "which of the sender's devices was watched, or when in the hang the track went off",
	}
	ruleLossUncounted = rule{
		name:     "link-clean",
		sentence: "Inconclusive: either {suspects}, because {viewer} lost {whose} {media} while their link carried the rest, and their reports do not count lost packets.",
		missing:  "packets and lost in this person's reports",
	}
	ruleRelayUnnamed = rule{
		name:     ruleNoRelay.name,
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, and the reports do not say which relay they were on.",
		missing:  ruleNoRelay.missing,
	}
	ruleMaybeStill = rule{
		name:     ruleMaybeOff.name,
		sentence: "Inconclusive: {sender}'s screen either failed to reach {audience} for a moment or had nothing new to show.",
		missing:  ruleSenderTroubled.missing,
	}
	ruleRanLate = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {whose} {media} while an app stalled, and its reports do not count what that cost.",
		missing:  "lost and frames in the reports",
	}
	ruleRelayOrItsLink = rule{name: ruleRelayLink.name, sentence: "Relay {home}, or its link to {here}: {on relay} lost {whose} {media}{elsewhere}."}
	ruleStoppedDeaf    = rule{
		name:     "sending-broke-off",
		sentence: "Inconclusive: a sender stopped while they had heard nothing from their relay for a while, too soon to compare what their audience lost.",
		missing:  "more of that sender's reports",
	}
	ruleSenderUnattached = rule{
		name:     ruleStoppedDeaf.name,
		sentence: "Inconclusive: a sender's app closed its media connection, and their reports do not show that they had switched off the camera and microphone.",
		missing:  "why the app closed its connection",
	}
	ruleBesideSwitch = rule{
		name:     ruleMaybeSilent.name,
		sentence: "Inconclusive: {viewer} lost picture or speech while its sender was switching it off and on, and more than that explains.",
		missing:  "the exact times at which the sender had it off",
	}
	ruleCountsGone = rule{
		name:     ruleMaybeSilent.name,
		sentence: "Inconclusive: {sender}'s {media} either failed or was switched off, and {sender}'s reports stopped counting what was sent of it just then.",
		missing:  "muted, or a count of packets, in the sender's reports",
	}
	ruleSilentMicrophone = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: a microphone that was on sent nothing for a second or two, too briefly to tell whether {viewer} missed anything by it.",
		missing:  ruleFaint.missing,
	}
	ruleAudienceGrazed = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: many of {viewer}'s viewers lost a little of their speech in the same seconds, and their reports show too little harm to compare.",
		missing:  ruleFaint.missing,
	}
	ruleMissedSpeech = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: a second or more of speech did not reach {viewer}, too close to its sender's pauses to compare with anybody else.",
		missing:  ruleFaint.missing,
	}
	ruleMissedSlides = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: a shared screen changed several times while {viewer} stayed on the old picture, and each change was too brief to show where it was lost.",
		missing:  "the relay's own record of what it forwarded, and of the key frames that it asked for",
	}
	ruleAudienceMissedSlides = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: {viewer}'s screen changed several times, and its packets reached viewers and gave them no picture.",
		missing:  ruleMissedSlides.missing,
	}
	ruleEitherDevice = rule{
		name:     "two-causes",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, which {sender} sent from several devices, and only some of those had trouble.",
		missing:  "track ids that tell a person's devices apart",
	}
	ruleSentLossy = rule{
		name:     ruleFaint.name,
		sentence: "Inconclusive: {viewer}'s uplink lost a tenth or more of their speech or picture for a while, and their audience's reports show too little harm to compare.",
		missing:  ruleFaint.missing,
	}
	ruleNobodyWhole = rule{
		name:     "between-relays",
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, and nobody on any relay got all of it.",
		missing:  ruleBetweenRelays.missing,
	}
	ruleOnlyViewerHit = rule{
		name:     ruleOnlyViewer.name,
		sentence: "Inconclusive: either relay {home} or one viewer's own link, because the only viewer on it lost {sender}'s {media}, and nothing else shows whether it was working.",
		missing:  ruleOnlyViewer.missing,
	}
	ruleTwoViewersHit = rule{
		name:     rulePartOfRelay.name,
		sentence: "Inconclusive: either relay {home} or two viewers' own links, because {audience} lost {sender}'s {media} while it served {sender} well.",
		missing:  rulePartOfRelay.missing,
	}
	ruleMisdated = rule{
		name:     ruleUnaligned.name,
		sentence: "Inconclusive: {viewer}'s clock may have jumped, so their reports do not show what they got in this span. Ask about a wider one.",
		missing:  ruleUnaligned.missing,
	}
	ruleClockStrays = rule{
		name:     ruleUnaligned.name,
		sentence: "Inconclusive: either {suspects}, because {viewer} lost {whose} {media}, but their clock may have jumped, so they cannot be compared with the others.",
		missing:  ruleUnaligned.missing,
	}
	ruleUndated = rule{
		name:     "undated-loss",
		sentence: "Inconclusive: {viewer} lost picture or speech in one long report, which does not say whether that was in this span. Ask about a wider one.",
		missing:  "when in that report the loss came",
	}
	ruleFaint = rule{
		name:     "brief-losses",
		sentence: "Inconclusive: {viewer} lost picture or speech again and again, each time too briefly to compare with anybody else.",
		missing:  "a longer loss",
	}
	ruleSentFaltering = rule{
		name:     "brief-losses",
		sentence: "Inconclusive: {viewer}'s camera made fewer frames for a while, and their audience's reports show no freeze, which not every browser counts.",
		missing:  "freeze_ms in the audience's reports",
	}

	ruleNeverConnected       = rule{name: "viewer-not-connected", sentence: "{Viewer}'s downlink: for {unserved} no media connection to relay {here} came up, while it served the others."}
	ruleSenderNeverConnected = rule{name: "sender-not-connected", sentence: "{Viewer}'s uplink: for {unserved} no media connection to relay {here} came up, while it served the others."}
	ruleDisconnected         = rule{
		name:     "not-connected",
		sentence: "Inconclusive: for {unserved} {viewer} had no media connection, and nobody else shows whether their relay was working.",
		missing:  "another viewer's reports from the same relay",
	}
	ruleUntried = rule{
		name:     "blocked-or-waiting",
		sentence: "Inconclusive: for {unserved} {viewer} had no media connection, and their reports do not show whether it was blocked or had not been tried yet.",
		missing:  "the state of the connection, which newer clients report",
	}
	ruleUnattached = rule{
		name:     "connection-given-up",
		sentence: "Inconclusive: for {unserved} {viewer}'s app had closed its media connection and no other served them, and nothing shows why.",
		missing:  "why the app closed its connection",
	}
	ruleUnserved = rule{
		name:     "nothing-received",
		sentence: "Inconclusive: for {unserved} {viewer}'s reports list no stream, while others in the room were receiving some.",
		missing:  "the streams that this person's app asked for, with their counters",
	}

	ruleNothing = rule{name: "no-episode", sentence: "No episode: {viewer}'s reports show no noticeable loss of picture or speech."}
	ruleOff     = rule{name: "switched-off", sentence: "No episode: {viewer}'s picture or sound stopped only while its sender had it off or had nothing new to send."}
	ruleAbsent  = rule{name: "not-in-room", sentence: "No episode: {viewer} was not in the room at that time."}
)
