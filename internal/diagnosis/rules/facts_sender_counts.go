package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// A sender's count of lost packets is the relay's word, and need not be of the uplink. An uplink drops the packets of all tracks
// alike, and what it drops reaches nobody. Loss that spared a track, or a witness, has another cause:
// some relays report their worst listener's lost speech to make the sender add error correction, and
// a relay whose buffers are too small drops only the bursts that large frames make.

// lossMayBeMirrored: the sender's speech books loss that its picture shows nothing of.
func lossMayBeMirrored(f *facts) bool {
	s := &f.sender
	if s.LossPercent < strayLossPercent || !senderUnmoved(f) || f.Outage {
		return false
	}
	// A relay that counts only what it could not repair may count nothing of the picture. The sender has then sent it again, and the viewer has it.
	return s.PictureUntouched && !s.Resent || s.LostOnly(report.Audio) && viewersLostPicture(f)
}

// lostAsIfRepairedOnTheWayIn: the viewers on several relays lost the speech, and got the picture's packets late, while the sender's relay served them others.
// That is what a relay makes of an uplink's loss if it counts only what it could not repair. No listener's loss reaches the other relays.
func lostAsIfRepairedOnTheWayIn(f *facts) bool {
	return everybodyHit(f) && hitOnSeveralRelays(f) && sendersRelayServedOthers(f) && !viewersLostPicture(f)
}

// senderUnmoved: it neither cut back nor waited, as it does on a bad uplink.
func senderUnmoved(f *facts) bool {
	s := &f.sender
	return !s.BackedOff && !s.Throttled && !s.Delayed()
}

// viewersLostPicture: the viewer, or most of an audience's sample, lost the picture's packets at over half the rate of the speech's.
func viewersLostPicture(f *facts) bool {
	lostPicture := func(p *episode.PeerLink) bool {
		lost, picture := f.lossAt(p, report.Video)
		_, speech := f.lossAt(p, report.Audio)
		// The seconds at the edges of a brief episode thin its share out.
		moreThanStray := picture >= strayLossPercent || lost >= fewTellingPackets && 2*picture >= strayLossPercent
		return moreThanStray && picture >= speech/2
	}
	if f.Viewer != nil {
		return lostPicture(new(f.ViewersLink()))
	}
	return f.mostOfSample(lostPicture)
}

// sendersLossIsAListeners: witnesses got whole what the sender is said to have lost.
// If the count looks mirrored, one in a hundred is enough. Otherwise they must outnumber those who were hit, as a few clients report falsely.
func sendersLossIsAListeners(f *facts) bool {
	const falseWitnessShare = 100
	s := &f.sender
	if s.LossPercent == 0 || s.Queued() {
		return false
	}
	whole, troubled := f.wholeAndTroubled()
	switch {
	case falseWitnessShare*whole < troubled || whole == 0:
		// Nobody shows how far the stream got, but the picture's packets that the viewer lacks did reach the relay.
		// If the viewer's own packets were lost too, the relay may be losing everybody's, and repairing the picture's.
		return f.Viewer != nil && !viewerLostOwnPackets(f) && s.PictureUntouched && lossMayBeMirrored(f) && viewersLostPicture(f)
	case lossMayBeMirrored(f):
		return true
	case s.LostOnly(report.Audio):
		return whole >= troubled
	}
	return senderUnmoved(f) && mostGotTheSpeechWhole(f)
}

// mostGotTheSpeechWhole: more did than had trouble, the viewer included, through a loss so heavy that any browser would have counted it.
func mostGotTheSpeechWhole(f *facts) bool {
	plain := f.Speech && f.LossPercent >= episode.SeverePercent && !brief(f) && !vaguelyTimed(f)
	whole, troubled := f.wholeAndTroubled()
	return plain && whole > troubled+1
}

// severalGotWhatWasAllLost: the sender is said to have lost nearly everything, and a third of the witnesses show nothing.
func severalGotWhatWasAllLost(f *facts) bool {
	whole, troubled := f.wholeAndTroubled()
	return f.sender.LossPercent >= wholePercent && whole > 1 && votes{whole, troubled}.atLeast(troubledPercent)
}

// relaysOutageAccountsForLoss: the sender's relay spared nobody for a part of the episode, and the sender lost no more than they sent in that part.
func relaysOutageAccountsForLoss(f *facts) bool {
	rooms, episodeMs := f.further.rooms[f.subject(f.sender.Relay)], f.CoreSpan().Length()
	if rooms == nil || rooms.OutrightMs < firstMomentMs || episodeMs < rooms.OutrightMs+2*lingersMs {
		return false
	}
	return f.sender.LossPercent*episodeMs/100 <= rooms.OutrightMs+lingersMs && !f.sender.Queued()
}

// wholeAndTroubled counts the witnesses who show nothing, and those who had trouble with the sender at any time in the episode.
func (f *facts) wholeAndTroubled() (whole, troubled int) {
	fates := f.fates(f.From, anywhere)
	for _, n := range fates {
		troubled += n
	}
	return fates[window.Clean], troubled - fates[window.Clean]
}

// senderLostOnlyBursts: it lost much of its picture and none of its speech, and had no queue.
// A shallow buffer does that, which may be the relay's or one on the uplink.
func senderLostOnlyBursts(f *facts) bool {
	// Some browsers book no speech as lost in an outage, so it counts as spared only if some of it came.
	speechCame := !f.Speech || !f.Dark[report.Audio]
	return senderLostPackets(f) && lostOnlyBursts(&f.sender) && speechCame || burstsLeftATrace(f)
}

// burstsLeftATrace: the same by a faint count. A count of lost speech can come late, so the viewers must have got the speech too.
func burstsLeftATrace(f *facts) bool {
	return !f.Speech && f.sender.SpeechEscaped() && !f.sender.Delayed()
}

func lostOnlyBursts(s *episode.SenderStats) bool { return s.LostOnly(report.Video) && !s.Delayed() }

// blamesBeyondLostBursts: a part past the sender's relay is accused, though nobody got the picture whole and it had lost packets on its way in.
func blamesBeyondLostBursts(f *facts) bool {
	return burstsLeftATrace(f) && nobodyGotItWhole(f) && !blamesSendersRelay(f) && !viewersOwnWayFailed(f)
}

// neighbourLostOnlyBursts: so did another sender on the relay, in the same time.
func neighbourLostOnlyBursts(f *facts) bool {
	return slices.ContainsFunc(f.neighbours(), func(from string) bool {
		said := f.statsOf(from)
		return lostOnlyBursts(&said) || burstsLeftATrace(f) && said.SpeechEscaped() && !said.Delayed()
	})
}

// bothEndsLostOnlyPicture: the viewer lost packets of the picture while the speech came whole, and the sender counts some of them.
// A relay that counts only what it could not repair leaves no more than that of a loss on the way in.
func bothEndsLostOnlyPicture(f *facts) bool {
	return f.Lossy && !f.Speech && f.SiblingIntact && f.sender.Lost > 0 && nobodyGotItWhole(f) && !viewersOwnWayFailed(f)
}

// sendersRelaysRoomsSuffered: some of its other rooms were hit meanwhile, whenever that began or ended.
// The room's own witnesses settle nothing here, as such a relay serves them every other stream well.
func sendersRelaysRoomsSuffered(f *facts) bool {
	if !sendersRelayNamed(f) {
		return false
	}
	rooms := f.roomsOn(f.sender.Relay)
	if rooms == nil {
		return false
	}
	someHit := rooms.RoomsHit > 0 && stat.Percent(rooms.RoomsHit, rooms.Rooms) >= alikePercent
	// A picture that loses its large frames freezes on and off, and for only some of a room at a time.
	manyStuttered := rooms.WithBouts >= episode.Several && stat.Percent(rooms.WithBouts, rooms.Rooms) >= troubledPercent
	return rooms.FailedMs > 0 || rooms.SinglesOut || someHit || manyStuttered
}

// senderLostBesideTheCore: the core is only the episode's first moment, and over all of it the sender lost enough to explain it.
func senderLostBesideTheCore(f *facts) bool {
	if !momentary(f) || f.Span.Length() < 2*f.CoreSpan().Length() {
		return false
	}
	throughout := f.StatsOf(f.search.Senders[f.From], f.Span)
	return throughout.LossExplains(f.HarmPercent)
}

// senderStayedInTouch: its checks were answered as usual all through an outage, so its uplink carried them.
func senderStayedInTouch(f *facts) bool {
	// Round trips alone change too irregularly to show the pace. A sender who watches nobody hears only the answers, seconds apart.
	paceShows := f.sender.HeardRelay || f.sender.CountsChecks
	return paceShows && senderAnsweredAsUsual(f) && outageLeftNoMarkAtSender(f) && !answersMayPrecedeOutage(f)
}

// answersMayPrecedeOutage: a long report also takes in the time before the outage, and the sender's reports may be of that time alone.
func answersMayPrecedeOutage(f *facts) bool {
	return f.Coarse && !f.search.Senders[f.From].ReportedOn(f.CoreSpan())
}

// outageLeftNoMarkAtSender: nothing came, and the sender neither lost packets nor gave its relay up.
func outageLeftNoMarkAtSender(f *facts) bool {
	whole := f.Outage && (!f.LossFirst || f.HarmPercent >= wholePercent)
	// Checks can be answered between brief outages, which only the sender's count would show.
	wouldShow := f.sender.CountsLoss || f.WorstMs >= 2*longestCheckGapMs
	return whole && wouldShow && !senderLostSome(f) && !f.sender.CutOff
}

// sentInVain: the sender went on sending what nobody got. Its speech does not depend on the bandwidth.
// Its picture does, and may have stopped for those who take a layer that it no longer sends.
func sentInVain(f *facts) bool {
	s := &f.sender
	if !f.Speech {
		return senderUnmoved(f) && !s.FramesFell
	}
	// Pauses in speech are no loss, and leave the share short of all.
	stoppedBarPauses := f.Dark[report.Audio] && !f.LossFirst && (f.Dark[report.Video] || f.HarmPercent >= episode.MostPercent)
	return !s.Queued() && !s.MayBeSilent && (f.HarmPercent >= wholePercent || stoppedBarPauses)
}

// senderWasIgnored: it sent packets over a working uplink, and they did not come. That clears it though no count of loss is in, which
// comes only once an outage is over. It also explains why it cut back, as a browser does whose packets are never acknowledged.
func senderWasIgnored(f *facts) bool { return senderStayedInTouch(f) && sentInVain(f) }

// relayBookedWhatItIgnored: the relay answered the sender's checks at their usual pace, and afterwards counted all the packets of that time as lost.
// A dead uplink carries no checks either. Only a count of responses shows their pace surely enough to overrule a count of loss.
func relayBookedWhatItIgnored(f *facts) bool {
	return f.sender.CountsChecks && senderAnsweredAsUsual(f) && outageWasBookedWhole(f)
}

// outageWasBookedWhole: nothing at all came, and the sender was told that all of it was lost, though they neither waited nor gave their relay up.
func outageWasBookedWhole(f *facts) bool {
	// A browser checks more often when answers go missing, so a link that lets a few packets through may keep up the pace.
	const totalPercent = 98
	s := &f.sender
	nothingAtAll := f.Outage && f.Speech && (!f.LossFirst || f.HarmPercent >= totalPercent) && s.LossPercent >= wholePercent
	inTouch := !s.CutOff && !s.Delayed()
	// An unsure clock takes in the answers from before and after a dead uplink.
	return nothingAtAll && inTouch && !vaguelyTimed(f)
}

// relayMayHaveBookedWhatItIgnored: the same by a few answers, which is all that shows without a count of responses.
func relayMayHaveBookedWhatItIgnored(f *facts) bool {
	if f.sender.CountsChecks {
		return senderWasAnsweredInOutage(f) && outageWasBookedWhole(f)
	}
	// Checks are seconds apart. A round trip that changes in nearly every report wavers without being measured, and overrules no count of loss.
	const mostPerSecond = 600 // in thousandths
	answers := f.sender.Answers
	measured := 1000*max(answers.Due, answers.Seen) <= mostPerSecond*answers.Ms
	return measured && answered(answers) && answers.Seen >= 1000*tellingAnswers && outageWasBookedWhole(f)
}

func senderWasAnsweredInOutage(f *facts) bool {
	answers := f.sender.Answers
	return answered(answers) && answers.Seen > 1000*tellingAnswers
}

// senderMayHaveBeenIgnored: the same by a few answers, which is all that shows of a short outage or without a count of responses.
func senderMayHaveBeenIgnored(f *facts) bool {
	return senderWasAnsweredInOutage(f) && outageLeftNoMarkAtSender(f) && sentInVain(f) && !cameLate(f)
}

// viewersStayedInTouch: their relay went on answering the viewers too, so both ends of the stream were connected.
func viewersStayedInTouch(f *facts) bool {
	if f.Viewer != nil {
		return answeredAsUsual(f.ViewersAnswers())
	}
	var all episode.Answers
	for _, p := range f.peerLinks(f.Link.Relay) {
		all.Seen, all.Due = all.Seen+p.Seen, all.Due+p.Due
	}
	return answeredAsUsual(all)
}

var (
	ruleRelayIgnored = rule{
		name:     ruleSenderRelay.name,
		sentence: "Relay {relay}, which {sender} sends through: {audience} got nothing of {whose} {media}, while it went on answering the checks of both ends.",
	}
	ruleRelayBookedIt = rule{
		name:     ruleSenderRelay.name,
		sentence: "Relay {relay}, which {sender} sends through: {audience} got nothing of {whose} {media}, which it did not take in although it answered all of {sender}'s checks.",
	}
	ruleIgnored = rule{
		name:     ruleDenied.name,
		sentence: "Inconclusive: either {suspects}, because {audience} got nothing of {sender}, who counted no loss and whose checks the relay went on answering.",
		missing:  ruleDenied.missing,
	}
	ruleMayHaveBookedIt = rule{
		name:     ruleDenied.name,
		sentence: "Inconclusive: either {suspects}, because {audience} got nothing of {sender}, whose packets the relay counted as lost while it seems to have answered their checks.",
		missing:  "the sender's count of the relay's responses, or the relay's own record of what it got",
	}
	ruleBursts = rule{
		name:     ruleMirrored.name,
		sentence: "Inconclusive: either {suspects}, because {sender} lost packets of the picture and none of the speech, while others on the same relay had trouble too.",
		missing:  "the relay's own count of the packets that it dropped",
	}
	ruleCountDisputed = rule{
		name:     ruleMirrored.name,
		sentence: "Inconclusive: either {suspects}, because {sender} was told of lost packets, and yet most viewers got the stream whole.",
		missing:  ruleMirrored.missing,
	}
	ruleCountOfAnother = rule{
		name:     ruleEchoed.name,
		sentence: "Inconclusive: either {suspects}, because many people's lines failed then, and the packets that {sender} lost may be those of another fault.",
		missing:  ruleMirrored.missing,
	}
	ruleLossNotYetTold = rule{
		name:     ruleSenderUnheard.name,
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, and {sender}'s reports show no loss, which a sender may be told of only once it is over.",
		missing:  "the relay's own record of what it got from the sender, or the sender's count of lost packets from after the episode",
	}
	ruleLossNotCounted = rule{
		name:     ruleSenderUnheard.name,
		sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media}, and {sender}'s reports have no count of lost packets.",
		missing:  "the sender's count of lost packets",
	}
)

// unheardInWords returns the wording for a sender whose account does not settle the episode. Only one that is missing is called so.
func (f *facts) unheardInWords() rule {
	s := &f.sender
	reportedThroughout := s.Reported && f.search.Senders[f.From].ReportedOn(f.Span) && !unfinished(f)
	switch {
	case !reportedThroughout || senderAwaited(f) || othersAwaited(f):
		return ruleSenderUnheard
	case !s.CountsLoss:
		return ruleLossNotCounted
	case !senderLostPackets(f):
		return ruleLossNotYetTold
	}
	return ruleSenderUnheard
}
