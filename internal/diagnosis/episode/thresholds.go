package episode

import "example.com/freezeframe/internal/diagnosis/symptom"

// The thresholds for finding episodes. Those for one report taken alone are in package symptom.
// Changing any of them needs a new rules.Version.

// What a judgement reads, in ms around its span. The rest of a verdict's margin is for placing reports.
const (
	readBeforeMs = 60_000
	readAfterMs  = 20_000
)

// What makes an episode.
const (
	// NoticeMs of one track is the least that a person notices.
	NoticeMs = 500
	// noticeSpeechMs is a little less, as a lost syllable is missed sooner than a few frames.
	noticeSpeechMs = 400
	// Less than plainMs is noticed only if it is densePercent of the time over which it is spread.
	plainMs      = 1000
	densePercent = 12
	// privateMs of loss that the witnesses did not share, beside some that they did, is a second fault.
	privateMs = 2500
	// phaseMs with other marks than the rest of an episode are more than straddling reports and a slow start give.
	// Two faults make up to mostStretches with and without a mark. More are one fault that wavers.
	phaseMs       = 1900
	mostStretches = 3
	// inSpanMs of an episode must lie in the ticket's span, so that a clock's error does not bring it in.
	inSpanMs = 250
	// LullMs without loss does not end an episode; nor does lossyLullMs, while packets are still being lost.
	LullMs      = 2500
	lossyLullMs = 8000
	// Several losses of stumbleMs, each within recurMs of the last, are noticed though none of them is.
	stumbleMs = 250
	recurMs   = 5000
	// Slight losses of faintMs in all, within faintWithinMs, may be an episode: counters leave out some of each.
	faintMs       = 700
	faintWithinMs = 12_000
	// faintPercent of speech lost is about all that error correction hides.
	faintPercent = 10
	// buildUpMs is the longest run of light loss that is taken for an episode's beginning and not for the usual state.
	buildUpMs = 8000
	// switchMs is allowed on either side of a mute, for the trip through the relay and the player's buffer.
	switchMs = 700
	// twoReportsMs is more than one report, which may straddle a switch, holds.
	twoReportsMs = 1500
	// keyFrameMs is how long a picture may take to appear.
	keyFrameMs = symptom.KeyFrameMs
	// sparseFreezeMs is the longest pause that is normal on a screen that changes a few times a second.
	sparseFreezeMs = 2500
	// stillFreezeMs is the longest that a screen can stand still without any report of its sender's showing it.
	stillFreezeMs = 2000
	// Under silentPackets a second, a microphone has nothing to say.
	silentPackets = 3
	// Up to pausePackets a second are what a microphone sends through a pause. leastPausePercent fewer than
	// it sends in speech are more than the count wavers.
	pausePackets      = 10
	leastPausePercent = 10
	// speechKbps is more than a microphone sends through a pause.
	speechKbps = 16
	// deficitPercent of the usual frames missing is more than a frame rate wavers. With no freeze counter,
	// lossyDeficitPercent is taken for a freeze while the network is losing packets.
	deficitPercent      = 30
	lossyDeficitPercent = 15
	// ordinaryFPS is the least that a camera is set to make. It stands in where no report shows the usual rate.
	ordinaryFPS = 15
	// Few calls set a camera to more than 30 frames a second, which a report's edges can make fastestCameraFPS.
	fastestCameraFPS = 33
	// Over fluentFPS, frames leave no gap that a browser would book as a freeze.
	fluentFPS = 20
	// A screen that makes movingFPS or more shows something that moves. A still one repeats a frame every second at most.
	movingFPS = 2
	// leastUnmadePercent fewer frames are more than a camera's rate wavers, and decodedPercent of them are all, but for a report's edges.
	leastUnmadePercent = 8
	decodedPercent     = 90
	// stutterDips in stutterReports are more than a switch of layers, or a rough link, gives.
	stutterDips, stutterReports = 4, 10
	// An even camera's reports differ by less than unevenRate frames in 1000 s: one frame at either edge.
	unevenRate = 2500
	// Up to halvedPercent of the frames are half of them, give or take a report's edges.
	halvedPercent = 55
	// busyMs of invented speech in a report is the most that a busy but healthy browser books.
	busyMs = 75
	// No smallest layer takes fullLayerPPS packets a second.
	fullLayerPPS = 30
	// Within nearReports of lost speech, the hiccups of a lossy report count too.
	nearReports = 3
	// usualReports is how many healthy reports make a baseline.
	usualReports = 9
	// baselineMs is how far before an episode a sender's baseline may lie.
	baselineMs = 30_000
	// gapMs of missing reports could hide an episode. Less is the jitter of a report's timing.
	gapMs = 1500
	// TailMs may be missing at the end of a span: one report, which ends after it.
	TailMs = 1100
	// connectMs is how long a stream that was just taken up may take to bring its first packet.
	connectMs = 4000
	// backgroundMs is how long a hidden app may take over one report.
	backgroundMs = 62_000
)

// How an episode is put to the witnesses.
const (
	// ProbeMs is as much of an episode as is compared. The ruler's ticks stay near a second.
	ProbeMs = 50_000
	// leadMs before an episode shows who was in trouble already, but for the last leadGapMs, which a report can straddle.
	leadMs    = 5000
	leadGapMs = 2000
	// trailMs after an episode shows who moved to another relay.
	trailMs = 5000
	// An outage reaches all whom it hits within crispOpeningMs. Loss may take until looseOpeningMs to show.
	crispOpeningMs = 700
	looseOpeningMs = 3000
	// VagueErrMs and vagueDurMs: past these, the witnesses date an episode better than the person's own reports.
	VagueErrMs = 500
	vagueDurMs = 2200
	// averagedClocks is how many uncorrected clocks it takes for their errors to cancel.
	averagedClocks = 5
	// joinMs is how far apart two vaguely placed episodes can be and still turn out to be one fault, once the witnesses have dated them.
	joinMs = 2 * LullMs
	// mostProbes bounds the work of one ticket.
	mostProbes = 6
	// mostEpisodes and mostSentTracks bound the work that one client can cause. Both are far above real use.
	mostEpisodes   = 256
	mostSentTracks = 16
	// SampledPeers is how many sessions on a relay have their round trips read.
	SampledPeers = 12
	// PeersMs is for how much of an episode.
	PeersMs = 30_000
	// Samples whose reports lie within sampledTogetherMs are read in one round. Further apart, the reports in between cost more than another.
	sampledTogetherMs = 120_000
	// mostSenders bounds the accounts that one ticket reads. It is twice the largest meeting, as the mute of a sender who is not read looks like an outage.
	mostSenders = 1024
)

// How witnesses are counted.
const (
	// Several witnesses who are hit at one time are no coincidence.
	Several = 3
	// SeverePercent of packets or speech lost leaves no doubt that all behind the same fault were hit.
	SeverePercent = 20
	// UnmistakablePercent of packets lost is enough above a witness's threshold that all who shared it would count as hit.
	UnmistakablePercent = 15
	// LongMs of loss is too long for anyone behind the same fault to miss most of it by luck.
	LongMs = 4000
	// MostPercent of some viewers being hit is far above that.
	MostPercent = 50
	// leastSharedMs reported on one second takes two witnesses.
	leastSharedMs = 1500
	// severalMs takes three.
	severalMs = 2500
	// CrowdOnRelay witnesses on one relay make a large room, whose tickets come in storms. Under MinorityPercent of them may all have trouble of their own.
	CrowdOnRelay    = 50
	MinorityPercent = 20
	// SpikePercent of a relay's viewers hit in one second is worth a probe.
	SpikePercent = 30
	// So is layerPercent of them getting no picture while its sender cuts back, as those who take its top layer may be few.
	layerPercent = 10
)

// What a session's own account shows.
const (
	// feedbackMs is how long after a loss the sender hears of it, at most; promptFeedbackMs, as a rule.
	feedbackMs       = 3500
	promptFeedbackMs = 2000
	// chronicPercent is the most of a sender's loss that is written off as usual.
	chronicPercent = 4
	// A sender's loss explains its viewers' if it is at least 1/explainShare of it, within these bounds.
	explainShare        = 8
	leastExplainPercent = 3
	mostExplainPercent  = 6
	leastExplainPackets = 5
	// thinLossReports is over how many reports a loss of a few percent adds up to that.
	thinLossReports = 3
	// queueMs more round trip, and twice the usual, is a queue on that session's own link.
	queueMs = 150
	// A round trip of longRTTMs has a queue in it, on all but a satellite's link. One of half that has, if packets are lost too.
	longRTTMs = 400
	// throttleMs is how soon a congestion controller owns up to a cap.
	throttleMs = 1500
	// resentPercent of the usual packets, for the same bitrate, is more than frames vary in size.
	resentPercent = 110
	// A camera that is off sends black frames, of far less than liveKbps.
	liveKbps = 100
	// delayMs more round trip, and delayPercent of the usual, is more than a healthy one wavers.
	delayMs      = 80
	delayPercent = 150
	// No connection outlives longestOutageMs without a packet, or a round trip of longestRTTMs.
	longestOutageMs = 300_000
	longestRTTMs    = 60_000
	// checkGapMs is more than any browser waits between two checks of its connection.
	checkGapMs = 6000
	// mostChecks in one report are more than any browser makes on a settled connection.
	mostChecks = 4
	// lateTimerPercent of the usual interval is a device that has no time to spare. Healthy timers are under 10% late.
	lateTimerPercent = 125
	// jitterMs more jitter than usual is the network's doing.
	jitterMs = 25
	// backoffPercent of the usual bitrate, or less, is the congestion controller's answer to a bad path. It takes backoffMs.
	backoffPercent = 60
	backoffMs      = 3000
	// collapsePercent of the usual frames, or less, is more than a back-off, which halves them.
	collapsePercent = 40
	// shortPercent of the usual packets, or less, is not the codec's own variation.
	shortVideoPercent = 30
	shortAudioPercent = 75
	// One lost packet in strayMs is stray loss, whatever share of the packets that is.
	strayMs = 1000
	// strayPermille more loss than usual is how much a healthy path wavers. Resending leaves more of a real loss unrepaired.
	strayPermille = 2
	// PathLossPercent more loss than usual over an episode shows that the network had a part in it.
	PathLossPercent = 3
)
