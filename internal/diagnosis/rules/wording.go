package rules

// rule is one way to a verdict, and its words. The braces are filled in by wordsFor.
type rule struct {
	name     string
	sentence string
	// missing is what would decide an inconclusive verdict.
	missing string
}

// The rules. docs/rules.md says when each fires.
var (
	ruleUplink    = rule{name: "sender-uplink", sentence: "{Sender}'s uplink: {audience} lost {sender}'s {media}{together}."}
	ruleEncoder   = rule{name: "sender-encoder", sentence: "{Sender}'s device: it did not encode frames in time, and {audience} lost {sender}'s {media}{together}."}
	ruleAllRelays = rule{name: "sender-all-relays", sentence: "{Sender}'s {cause}: {audience} lost {sender}'s {media} together, on several relays."}
	ruleOneSender = rule{name: "sender-only", sentence: "{Sender}'s uplink: {audience} lost {sender}'s {media} together."}

	ruleRelay       = rule{name: "relay-viewers", sentence: "Relay {relay}: {on relay} lost {whose} {media}{elsewhere}."}
	ruleRelayStream = rule{name: "relay-one-stream", sentence: "Relay {relay}: {on relay} lost {whose} {media} and nobody else's{elsewhere}."}
	ruleRelayLink   = rule{name: "relay-link", sentence: "Link between relays {home} and {relay}: {on relay} lost {whose} {media}{elsewhere}."}
	ruleRelayDied   = rule{name: "relay-abandoned", sentence: "Relay {relay}: it failed and its sessions moved to another, and {audience} lost {whose} {media}."}
	ruleSenderRelay = rule{name: "relay-of-sender", sentence: "Relay {relay}, which {sender} sends through: {audience} lost {whose} {media}{together}."}

	ruleAlone             = rule{name: "viewer-alone", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media}, while {spared} did not."}
	ruleOffice            = rule{name: "viewer-shared-link", sentence: "{Viewer}'s downlink, probably shared with neighbours: {on relay} lost {whose} {media} together, while the rest did not."}
	ruleRelayServedOthers = rule{name: "viewer-relay-working", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media}, while relay {here} kept serving others."}
	ruleQueue             = rule{name: "viewer-queue", sentence: "{Viewer}'s downlink: {viewer} lost {whose} {media} while their own round trip rose from {usual rtt} to {rtt} ms."}
	ruleBothWays          = rule{name: "viewer-both-ways", sentence: "{Viewer}'s downlink: their connection failed both ways, while {sender}'s to the same relay did not."}
	ruleDecoder           = rule{name: "viewer-decoder", sentence: "{Viewer}'s device: {whose} {media} arrived, but was not played in time."}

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
	ruleSenderUnheard = rule{
		name:     "sender-unheard",
		sentence: "Inconclusive: either {suspects}, because {sender}'s own account of that time is missing.",
		missing:  "the sender's reports, with their count of lost packets, until just after the episode",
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
	ruleUnwitnessed = rule{
		name:     "audience-missing",
		sentence: "Inconclusive: {viewer}'s uplink lost packets, and their audience's reports, which would show what that cost, are missing.",
		missing:  "the audience's reports",
	}
	ruleIllegible = rule{
		name:     "no-counters",
		sentence: "Inconclusive: {viewer}'s reports have no counts of packets, frames or freezes.",
		missing:  "counters in this person's reports",
	}

	ruleNothing      = rule{name: "no-episode", sentence: "No episode: {viewer}'s reports show no noticeable loss of picture or speech."}
	ruleNothingSoFar = rule{name: "no-episode", sentence: "No episode: {viewer}'s reports show no noticeable loss of picture or speech in the {reported} of this span that the room has reported on."}
	ruleOff          = rule{name: "switched-off", sentence: "No episode: {viewer}'s picture or sound stopped only while its sender had it off or had nothing new to send."}
	ruleBackground   = rule{name: "in-background", sentence: "No episode seen: {viewer}'s app was in the background, where it shows no picture and reports only about once a minute."}
	ruleAbsent       = rule{name: "not-in-room", sentence: "No episode: {viewer} was not in the room at that time."}
)

// counsel is what to tell the agent, and the customer, for one kind of blame.
type counsel struct{ advice, reply string }

var (
	counselSenderUplink = counsel{
		"Nothing to fix at this viewer: ask {sender} to use a cable or a better network, and to stop other uploads.",
		"The interruption came from the internet connection of {presenter}, not from yours. You do not need to change anything.",
	}
	counselSenderDevice = counsel{
		"Nothing to fix at this viewer: ask {sender} to close other programs or to lower the camera's resolution.",
		"The interruption came from the device of {presenter}, which could not keep up. You do not need to change anything.",
	}
	counselOwnUplink = counsel{
		"Ask them to use a cable or a better network, and to stop other uploads while they present.",
		"Your internet connection could not carry your stream for a while, so your audience lost it. A cable, or stopping other uploads, usually helps.",
	}
	counselOwnEncoder = counsel{
		"Ask them to close other programs or to lower the camera's resolution.",
		"Your device could not keep up with sending your video for a while. Closing other programs, or lowering the camera's resolution, usually helps.",
	}
	counselRelay = counsel{
		"This was on our side: apologise, and pass relay {relay} and the time on to operations.",
		"The interruption was caused by one of our servers, not by your connection or device. We are sorry.",
	}
	counselDownlink = counsel{
		"Ask them to move closer to their router or use a cable, and to stop other downloads on their network.",
		"The stream was interrupted on the way through your own network. A cable, moving closer to your router, or stopping other downloads usually helps.",
	}
	counselDecoder = counsel{
		"Ask them to close other programs and tabs, plug in the power, or choose a lower quality.",
		"The stream reached your device, which could not play it in time. Closing other programs and tabs, or choosing a lower quality, usually helps.",
	}
	counselInconclusive = counsel{
		"Blame nobody yet. What would decide it: {needed}.",
		"We cannot tell for certain what caused the interruption. If it happens again, please tell us the time, and we will look again.",
	}
	counselNone = counsel{
		"Check the time and the room with them, and whether the presenter had the camera or microphone off.",
		"We found no interruption of picture or sound at that time. If it was at another time, please tell us when, and we will look again.",
	}
	counselOff = counsel{
		"Nothing failed: the presenter had the track off, or was showing a still screen.",
		"Nothing went wrong with the stream: at that time the presenter had the camera or microphone off, or was showing a still screen.",
	}
)
