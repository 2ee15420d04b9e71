package rules

import "example.com/freezeframe/internal/diagnosis/episode"

// The thresholds for deciding an episode. Those for finding one are in package episode, and for one report alone in package symptom.
// Changing any of them needs a new Version.

// What makes an episode.
const (
	// unseenOutageMs is the longest outage that may leave no report empty.
	unseenOutageMs = 2000
	// A link that fails takes the report with it that was being written, and an episode is dated to about a second.
	stoppedWithinMs = 2000
	// Most of the witnesses have not reported on the first firstMomentMs of an episode by the time that one of them has.
	firstMomentMs = 1000
	// longestCheckGapMs is the time between two round trips in the browsers that measure least often.
	longestCheckGapMs = 5000
	// withheldMs is longer than a pause between two reports and the wait for a key frame after it.
	withheldMs = 2500
)

// What a sender's own account explains.
const (
	// A sender that backs off halves its frames. One that makes starvedPercent fewer is held to a slideshow.
	starvedPercent = 58
	// A sender's loss is stray if it is under strayLossPercent, and the viewer lost over strayShare times as much.
	strayLossPercent = 10
	strayShare       = 3
)

// What a line that stands still leaves.
const (
	// deafMs without a word from the relay is a whole report, give or take its timer.
	deafMs = 900
	// A report with burstPercent of the usual speech or frames holds some that had waited. A camera makes up to ordinaryFPS.
	burstPercent = 135
	ordinaryFPS  = 30
)

// How an episode is put to the witnesses.
const (
	// From crowdedRoom sessions on, a probe costs more than the rest of a ticket.
	crowdedRoom = 1000
	// A span of over longestTicketMs is a look through somebody's stay, in which the lesser episodes are of interest too.
	longestTicketMs = 600_000
	// listedWitnesses is the API's, and listedEpisodes keeps a verdict small.
	listedWitnesses = 100
	listedEpisodes  = 20
)

// How witnesses are counted.
const (
	// privatePercent of a crowd may be in trouble of their own at any time. A keynote has 2 to 3%.
	privatePercent = 5
	// confirmedPercent of the audience is enough when the sender's own reports show the loss: some take a lower layer.
	confirmedPercent = 35
	// wholePercent of a relay's viewers being hit is all of them, give or take a lucky one or a client that lies.
	wholePercent = 80
	// crowd is more viewers than a shared link usually has. Of so many, crowdPercent is enough to blame the relay.
	crowd        = 7
	crowdPercent = 66
	// From doubtPercent of a relay's viewers, a relay that spared the rest by luck is as likely as so large an office.
	doubtPercent = 60
	// multitude hit together is too many for one office, and yet need not be the relay.
	multitude = 100
	// Two senders' trouble is one fault if it starts within sameStartMs and ends within sameEndMs.
	sameStartMs = 1200
	sameEndMs   = 2500
)

// What the room must show before other rooms are left unasked.
const (
	// A relay that fails half of its clients spares all of unanimousWitnesses once in 64 times, and
	// all of settlingWitnesses once in a thousand.
	unanimousWitnesses = 6
	settlingWitnesses  = 10
	settledHitPercent  = episode.MinorityPercent
	crowdOnRelay       = episode.CrowdOnRelay
	// One that fails only a fifth of them spares all of clearingWitnesses as seldom.
	clearingWitnesses = 30
	// A provider that has four in five of a relay's people has all of beyondProvider once in 250 times.
	beyondProvider = 25
	// alikePercent of a relay's rooms, and several, hit from the same second on are no coincidence.
	// Each witness that the relay served in the ticket's own room asks for as much again, up to mostAlikePercent.
	alikePercent     = 10
	mostAlikePercent = 35
	// doubtingAlikePercent of them, and two, are too many to clear it.
	doubtingAlikePercent = 15
	// Under one in a thousand faults of a person's own link falls in the same seconds as trouble in inStepPercent of their relay's rooms, and in two.
	inStepPercent = 35
	// From seldomMatchedMs on, a stranger's own trouble seldom has both the same start and the same end, so one room in step is a sign.
	seldomMatchedMs = 15_000
	// crossingPercent of a relay's rooms hit at one time may be all that cross one of its links.
	crossingPercent = 4
	// troubledPercent of a relay's rooms hit at one time are far more than have trouble of their own.
	troubledPercent = 30
	// Up to spilloverPercent of a healthy relay's rooms are hit when another fails, as they have senders on that one.
	spilloverPercent = 40
	// Up to comparableLossPercent lost twice over is a third more than lost once.
	comparableLossPercent = 66
	// Whoever misses secondFaultPercent of the speech that their neighbours got, and tellingPackets of it, has a fault of their own too.
	secondFaultPercent = 25
	tellingPackets     = 75
	// A healthy way does not lose fewTellingPackets of one track in some seconds.
	fewTellingPackets = 10
	// Whoever loses plainHarmPercent sees it in every report.
	plainHarmPercent = 30
	// Rooms that are hit for most of lastingMs, all at one time, seldom have each their own trouble.
	lastingMs = 25_000
	// An episode can go on for lingersMs after the relay is back, and a relay's failure is known only to the second.
	lingersMs = 3000
)

// What the round trips of the others on a relay show. Each changes at about half of its checks, so
// chance leaves them all standing once in 16 times where tellingAnswers changes are due, and once in 250 for convictingAnswers.
const (
	tellingAnswers         = 2
	convictingAnswers      = 4
	briefConvictingAnswers = 6
	// A steady link's round trip stays the same far more often, and only a count of responses tells that from no answer.
	uncountedConvictingAnswers = 6
	// A round trip that changes every waveringMs does so at two checks in three, and is not steady.
	waveringMs = 3750
	// Up to one in strayAnswerShare of those due may be measured at an outage's very edge.
	strayAnswerShare = 5
	// With usualAnswersPercent of those due, no large part of the relay had stopped.
	usualAnswersPercent = 70
	// Checks come like clockwork, so a peer's count of responses is within half of one of those due. A relay that loses a fifth
	// of its packets each way answers lossyChecksPercent of them, and it takes tellingChecks that are due to see that.
	lossyChecksPercent = 65
	tellingChecks      = 6
	// One queue holds up all who are in it about as long. A rise of under 1/sameQueueShare of another's is not of the same queue.
	sameQueueShare = 3
	// An overload makes long round trips unusualDelayShare times as common as they were, or more.
	unusualDelayShare = 6
	// steadyChecksMs holds six checks of each peer, so that those at its edges are few of them.
	steadyChecksMs = 15_000
)
