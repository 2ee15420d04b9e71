package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts from the sender's own reports.

func senderReported(f *facts) bool { return f.sender.Reported }

// senderLostPackets: the relay told the sender of enough loss to explain what the viewers lost.
func senderLostPackets(f *facts) bool { return !f.relaysLoss && f.sender.LossExplains(f.HarmPercent) }

// sendersLossIsStray: the sender lost a small part of what the viewer did, and nothing else shows trouble on its uplink.
// Speech is not resent, so a loss there would show in full.
func sendersLossIsStray(f *facts) bool {
	s := &f.sender
	return s.Complete && s.HasVoice && !f.Outage && s.LossPercent < strayLossPercent && strayShare*s.LossPercent < f.LossPercent && senderUnmoved(f)
}

func senderLostHeavily(f *facts) bool {
	return !f.relaysLoss && f.sender.LossPercent >= episode.SeverePercent
}

// senderLostNearlyAll: it was an outage, though one too short for an audience's seconds to show as such.
func senderLostNearlyAll(f *facts) bool {
	return senderLostHeavily(f) && f.sender.LossPercent >= wholePercent && f.CoreSpan().Length() < episode.LongMs
}

// senderLostAsMuch: the sender lost about as much as the viewer, who lost nobody else.
func senderLostAsMuch(f *facts) bool {
	return senderLostHeavily(f) && f.sender.LossPercent >= f.HarmPercent/2 && !lostOtherSenders(f) && !viewerQueued(f)
}

// senderLostNoLess: the sender's loss is most of the viewer's, so little was added after it.
func senderLostNoLess(f *facts) bool { return f.Lossy && 4*f.sender.LossPercent >= 3*f.LossPercent }

// sendersLossAccountsForAll: the sender lost many packets, and the viewer hardly more.
func sendersLossAccountsForAll(f *facts) bool {
	return senderLostHeavily(f) && !vaguelyTimed(f) && stat.Percent(f.sender.LossPercent, f.HarmPercent) >= 100-strayLossPercent
}

// senderClean: the sender reported until a loss would have shown, and none did but what its relay caused. Or its uplink is seen to have worked.
func senderClean(f *facts) bool {
	return f.sender.Clean(f.HarmPercent) || f.relaysLoss && f.sender.Complete || senderWasIgnored(f)
}

// senderSteady: it kept its bitrate for longer than it would have on a bad path.
func senderSteady(f *facts) bool { return f.sender.Steady(f.CoreSpan()) }

// senderCleared: its reports rule its uplink out. Not every sender backs off under loss, so a steady bitrate seldom does.
func senderCleared(f *facts) bool {
	return senderClean(f) || senderStayedInTouch(f) || !f.sender.CountsLoss && senderSteady(f) && (!severalHit(f) || f.Outage && !f.Lossy)
}

// senderSentIt: the sender's reports show the stream leaving, or other viewers got it.
func senderSentIt(f *facts) bool {
	return f.count(f.From, anywhere).cleared() || senderClean(f) && !f.sender.FramesCollapsed
}

// stoppedAfterSender: the stream stopped while the sender, which would have backed off or lost packets, went on as before.
func stoppedAfterSender(f *facts) bool {
	wentOn := !f.Lossy && !f.sender.BackedOff && (oneTrackStopped(f) || f.Outage && senderSteady(f))
	return wentOn || senderWasIgnored(f)
}

// lossNotYetBooked: a sender learns of loss a second or two later, and of an outage once it is over, so its next reports will tell.
func lossNotYetBooked(f *facts) bool {
	outlasts := f.Span.To >= f.search.Reads.To-window.Reach-episode.LullMs
	return f.sender.CountsLoss && (f.Outage && (senderSteady(f) || answered(f.sender.Answers)) || f.sender.Reported && !f.Dark[report.Audio]) && !outlasts
}

// senderUnanswered: the sender's own round trip stood still, or its connection went down. That shows an outage
// on its link while the outage lasts, before any loss is booked.
func senderUnanswered(f *facts) bool {
	answers := f.sender.Answers
	return f.sender.CutOff || !answered(answers) && answers.Due >= 1000*tellingAnswers
}

// outageUnbooked: several viewers, and all, got nothing of this sender alone, who counts no loss and shows no answer from its relay.
// Loss is booked only if the relay reports the gap afterwards, so its absence does not show that the uplink worked.
func outageUnbooked(f *facts) bool {
	if !f.Outage || !senderClean(f) || oneTrackStopped(f) || answered(f.sender.Answers) || f.sender.HeardRelay && !f.sender.CutOff {
		return false
	}
	return severalHit(f) && nobodyGotItWhole(f) && !f.anyOther(func(from string) bool { return f.countWithOwn(from, without(f.From)).most() })
}

// senderUndelayed: the sender's round trip is known, and did not rise. An overloaded relay would have delayed it.
func senderUndelayed(f *facts) bool {
	return f.sender.Reported && f.sender.UsualRTT > 0 && !f.sender.Delayed()
}

// senderMayBeUntimed: it lost packets for so short a time that its round trip need not have been measured meanwhile.
func senderMayBeUntimed(f *facts) bool {
	return !f.Outage && senderLostPackets(f) && f.sender.BackedOff && f.CoreSpan().Length() < longestCheckGapMs+sameStartMs
}

// senderQueuedAlone: the sender's round trip rose, and not in a queue that it shares with the viewer.
func senderQueuedAlone(f *facts) bool {
	return f.sender.Queued() && (!f.Link.Queued() || f.Link.Relay != f.sender.Relay && severalHit(f))
}

// onlySenderQueued: the sender's round trip rose, and the viewer's is known not to have.
func onlySenderQueued(f *facts) bool {
	return f.sender.Queued() && f.Link.UsualRTT > 0 && !f.Link.Queued()
}

// backedOffForUplink: a sender who counts no loss cut its bitrate, for a reason that can only be its uplink.
func backedOffForUplink(f *facts) bool {
	s := &f.sender
	switch {
	case !s.BackedOff && !s.Throttled, senderWasIgnored(f):
		return false
	case f.Outage, nothingCame(f):
		// A relay that goes silent makes its senders back off too.
		return sendersRelayServedOthers(f)
	}
	// Some relays count loss only after repair, which hides video's but not audio's.
	return !s.HasVoice || s.LimitedByBandwidth
}

// backOffTells: one viewer's own bad link can slow a sender too, through the relay's feedback.
func backOffTells(f *facts) bool { return severalHit(f) || f.sender.Throttled && !f.Outage }

// backedOffWithoutCount: a sender whose browser gives no count of lost packets cut its bitrate, while its relay worked.
func backedOffWithoutCount(f *facts) bool {
	return !f.sender.CountsLoss && f.sender.BackedOff && !senderWasIgnored(f) && (!f.Outage || sendersRelayWorked(f))
}

// pictureNeverLeft: the frames that the sender did not make are most of what was lost, and its account covers any other harm.
func pictureNeverLeft(f *facts) bool {
	s := &f.sender
	slight := f.HarmPercent < episode.UnmistakablePercent && !f.Dark[report.Audio]
	if f.unmade.Percent >= starvedPercent && !viewerQueued(f) {
		// So few packets are left that one burst of loss is a large share of them.
		slight = slight || episode.Several*f.lostOf(report.Audio) <= f.WorstMs
	}
	return f.unmade.Explains && (slight || senderLostPackets(f) || s.Queued() || s.Strained && s.LimitedByBandwidth)
}

// senderStarved: it made fewer frames than backing off leaves it. So all who watched lost the picture, whatever their browsers book.
func senderStarved(f *facts) bool { return pictureNeverLeft(f) && f.unmade.Percent >= starvedPercent }

func senderStrained(f *facts) bool { return f.sender.Strained }

// capShows: the sender's own reports have the marks of a cap, and not only lost packets.
// A sender also backs off when its relay drops packets or falls silent. So that counts only where its round trips could not
// show a queue, and the relay's viewers show no loss of its own.
func capShows(f *facts) bool {
	return capsQueueShows(f) || senderReactedAtOnce(f) && !f.sender.AnsweredPromptly && !lostOnTheWayOutToo(f)
}

// capsQueueShows: the sender's round trip rose, and not only for the one check that waited out an outage.
func capsQueueShows(f *facts) bool {
	s, partial := &f.sender, !f.Outage || f.LossFirst
	return s.Queued() && (partial || s.Throttled || senderStarved(f) && !s.CutOff)
}

// senderReactedAtOnce: it cut back as quickly or as far as it does behind a cap, while it still heard from its relay.
func senderReactedAtOnce(f *facts) bool {
	s, partial := &f.sender, !f.Outage || f.LossFirst
	// Under loss alone an encoder at first makes its frames smaller, and not fewer.
	fewerFrames := s.FramesFell && s.BackedOff && s.LossPercent < episode.MostPercent && !s.LimitedByCPU
	cutBack := s.ThrottledAtOnce || partial && (s.CutAtOnce || fewerFrames)
	// A cap lets some packets through, and a sender that was losing them already had time to react.
	someGotThrough := s.LossPercent < wholePercent
	prompt := cutBack && someGotThrough && !s.StrainedLately
	starved := senderStarved(f) && s.Strained && (partial || someGotThrough) && (!s.StrainedLately || !brief(f))
	return (prompt || starved) && !senderWentDeaf(f)
}

// senderWentDeaf: nothing came from the sender's relay for a while. Its browser then sends less, whichever of the two failed.
func senderWentDeaf(f *facts) bool {
	return f.sender.CutOff || f.sender.OutOfTouch || f.hearing(f.From) == no
}

// senderCutBack: the sender began to send far less just then, for want of bandwidth. A layer that it drops stops for those who take it.
func senderCutBack(f *facts) bool {
	s := &f.sender
	return s.ThrottledAtOnce || s.CutAtOnce || s.BackedOff && (s.Throttled || s.Strained && (s.LimitedByBandwidth || s.Queued()))
}

// mayBePause: a moment of speech alone was lost, just as the sender said less. A relay need not forward a pause.
// A little that is lost in each of many seconds running is none.
func mayBePause(f *facts) bool {
	return speechOnly(f) && f.SiblingIntact && !lostForLong(f) && senderSentLessSpeech(f) && f.UnbrokenMs() < episode.LongMs
}

func senderResent(f *facts) bool { return f.sender.Resent }

// Facts about the sender's device.

// sourceFailed: a microphone or camera that the user had on gave nothing, and the viewers lost that track and no other.
func sourceFailed(f *facts) bool { return f.lostOnly(&f.sender.SourceFailed) }

// encodingHalted: the same of a track that the sender's app had stopped encoding.
func encodingHalted(f *facts) bool { return f.lostOnly(&f.sender.Halted) }

// sendersCountsGone: the same of a track that the sender's browser no longer counts, as when it is being taken off the connection.
func sendersCountsGone(f *facts) bool { return f.lostOnly(&f.sender.CountsGone) }

func (f *facts) lostOnly(unsent *[report.Screen + 1]bool) bool {
	lostWith := func(l episode.Loss) bool { return unsent[l.Kind] }
	return slices.ContainsFunc(f.Losses, lostWith) && !senderLostPackets(f) && (unsent[report.Video] || !f.Dark[report.Video])
}

func senderShortOfCPU(f *facts) bool { return f.sender.LimitedByCPU || f.sender.TimerLate }

// framesNeverMade: the sender's frame rate fell for no reason on the network, whatever the witnesses' browsers made of that.
func framesNeverMade(f *facts) bool {
	s := &f.sender
	if s.LimitedByCPU && senderStarved(f) && s.LossPercent < strayLossPercent && !s.Queued() {
		return true
	}
	if s.LossExplains(0) {
		return false
	}
	noNetworkReason := !s.Queued() && !s.LimitedByBandwidth && (s.LimitedByCPU || s.TimerLate || !s.Strained && !s.CutOff)
	if noNetworkReason && pictureNeverLeft(f) && !f.Speech && (!f.Lossy || senderStarved(f) && f.LossPercent < strayLossPercent) && !f.Jittery {
		return true
	}
	// Browsers with no freeze counter seem spared, so it need not be most. The viewer's own slight loss is then beside the point.
	if s.FramesFell && noNetworkReason && crowdFrozeWithAllPackets(f) && (s.LimitedByCPU || !f.Speech || f.Lossy) {
		return true
	}
	// Witnesses who book no freeze say nothing of frames that the sender never made.
	pictureOnly := (f.Uncounted || severalHit(f)) && !f.Speech && noNetworkReason
	unmade := s.FramesCollapsed && (s.LimitedByCPU || pictureOnly) || s.LimitedByCPU && s.FramesFell && f.Uncounted
	// A device that stands still sends no speech either.
	starved := s.FramesCollapsed && s.TimerLate && (!f.Dark[report.Audio] || s.Dipped[report.Audio])
	return !f.Lossy && (starved || unmade && !f.Lagging && !lostInTransit(f))
}

func crowdFrozeWithAllPackets(f *facts) bool {
	many := f.audience().atLeast(confirmedPercent) && f.count(f.From, anywhere).hit >= episode.Several
	return many && f.LossPercent < episode.SeverePercent && !f.Outage && !f.witnessesStarved()
}

func encoderSaysCPU(f *facts) bool {
	s := &f.sender
	return s.LimitedByCPU && (s.FramesCollapsed && !f.Lossy || s.FramesFell && !lostInTransit(f))
}

func encoderSaysBandwidth(f *facts) bool {
	return f.sender.LimitedByBandwidth && (f.sender.FramesFell || senderStarved(f))
}

// manyFrozeWithAllPackets: more viewers than have trouble of their own lost the picture together, with no packet missing.
func manyFrozeWithAllPackets(f *facts) bool {
	audience := f.audience()
	return audience.hit > 1 && audience.atLeast(episode.SpikePercent) && !f.witnessesStarved()
}

func senderMadeFewerFrames(f *facts) bool {
	s := &f.sender
	return s.FramesFell || s.LimitedByCPU && severalHit(f) || s.Stopped[report.Video]
}

// senderCutOff: its transport gave up on the relay, so the relay could not tell it of any loss yet.
func senderCutOff(f *facts) bool { return f.sender.CutOff }

func senderSentLessSpeech(f *facts) bool { return f.sender.Dipped[report.Audio] }

// senderSlowedUnprompted: the sender made fewer frames with no loss, queue or silent relay to make it. A fault further on does not slow it.
func senderSlowedUnprompted(f *facts) bool {
	s := &f.sender
	return senderClean(f) && s.FramesFell && !s.Queued() && (!f.Outage || f.HarmPercent < episode.SeverePercent) && !senderWentDeaf(f)
}

// lostOtherRelaysSenders: the viewer also lost a sender who is on another relay than this sender.
func lostOtherRelaysSenders(f *facts) bool {
	return f.anyOther(func(from string) bool { return f.concurrent(from) != nil && f.statsOf(from).Relay != f.sender.Relay })
}

// sendersLinkMayAccount: the sender's own reports show trouble on its uplink then, and the viewer's show none on their own link.
func sendersLinkMayAccount(f *facts) bool {
	// Trouble that began long before is its own baseline.
	standing := f.sender.Strained && f.sender.Lost > 0 && blamesOneStream(f) && nobodyGotItWhole(f)
	troubled := onlyPictureFroze(f) && senderCutBack(f) || f.sender.Queued() && (senderLostPackets(f) || heldNotLost(f)) || standing
	return troubled && !viewersOwnWayFailed(f) && !lostOtherSenders(f)
}

// lossEndedEarly: the sender lost packets, but none since well before the episode ended. An outage of its uplink is booked when it is over.
func lossEndedEarly(f *facts) bool {
	s := &f.sender
	return s.Complete && s.LostUntil != 0 && s.LosingUntil+lingersMs+f.ErrMs < f.CoreSpan().To && 2*s.LossPercent < f.HarmPercent && !f.Coarse
}

// senderAtSameRelay is senderOnSameRelay, also if its reports stop before the episode.
func senderAtSameRelay(f *facts) bool { return f.sender.Relay == f.Link.Relay }

func senderSentLessPicture(f *facts) bool { return f.sender.Dipped[report.Video] }

// senderOnlyWaited: the sender's round trip rose now and then, and it neither lost packets nor sent less.
// A relay that pauses does that to whichever checks fall in a pause. A full uplink delays them all.
func senderOnlyWaited(f *facts) bool {
	s := &f.sender
	unmoved := !senderLostPackets(f) && !s.BackedOff && !s.Throttled && !senderStarved(f)
	return s.Queued() && unmoved && !senderStalled(f) && (senderClean(f) && f.Outage || heldNotLost(f)) && (f.Outage || !f.sendersQueueStood())
}

// sendersQueueStood reports whether nearly all of the sender's round trips were long, for longer than one check can stay on show.
func (f *facts) sendersQueueStood() bool {
	span := f.CoreSpan().Widen(-longestCheckGapMs/2, 0)
	queued := f.sendersShare(span, queuedAbove(f.sender.UsualRTT))
	return span.Length() >= longestCheckGapMs && queued >= wholePercent
}

// sendersShare is the percentage of the sender's reports that end in a span and pass the test.
func (f *facts) sendersShare(span clock.Span, test func(*account.Placed) bool) int {
	return shareOf(f.reportsOf(f.From), span, test)
}

// sendersWaysFailedApart: what the sender took in was losing packets well before or after what it sent did. One fault hits both ways at once.
func sendersWaysFailedApart(f *facts) bool {
	core, apart := f.CoreSpan(), lingersMs+f.ErrMs
	before, after := clock.Span{From: core.From - apart, To: core.From - sameStartMs - f.ErrMs}, clock.Span{From: core.To + sameEndMs + f.ErrMs, To: core.To + apart + sameStartMs}
	return f.sendersShare(before, lostWhatItTookIn) == 100 || f.sendersShare(after, lostWhatItTookIn) == 100
}

func lostWhatItTookIn(r *account.Placed) bool {
	var lossy int
	for i := range r.Received {
		if sample := symptom.Of(&r.Received[i], r.Interval().Length()); sample.Loss() == symptom.Lossy {
			lossy++
		}
	}
	return lossy > 0 && 2*lossy >= len(r.Received)
}

// senderHeardNothing: it got no word from its relay, or nothing of the others in half of the episode. A browser then halves its frames, whatever its device can do.
func senderHeardNothing(f *facts) bool {
	return senderLostOthers(f) || senderWentDeaf(f) || senderReported(f) && f.sendersShare(f.CoreSpan(), gotNoPacket) >= episode.MostPercent
}

// senderLostSome: more than stray packets, whether or not that is put down to its relay.
func senderLostSome(f *facts) bool { return f.sender.LossPercent >= strayLossPercent }

// senderMadeFewFrames: under a third of its usual. Backing off halves them, and it does not say that its bandwidth was short.
func senderMadeFewFrames(f *facts) bool {
	s := &f.sender
	return s.FramesCollapsed && episode.Several*s.FPS < s.UsualFPS && (s.LimitedByCPU || !s.LimitedByBandwidth && (!s.Queued() || senderClean(f)))
}

// senderLostLittleEarly: its uplink lost a few packets as the episode began, and the viewers went on losing many for long after.
func senderLostLittleEarly(f *facts) bool {
	s := &f.sender
	early := s.LostUntil != 0 && s.LosingUntil+episode.LongMs+f.ErrMs < f.CoreSpan().To && s.LossPercent < strayLossPercent
	return early && s.Complete && senderReported(f) && f.HarmPercent >= spilloverPercent && !senderStarved(f) && !f.Coarse
}

func framesOnlyHalved(f *facts) bool {
	return stat.Percent(f.sender.FPS, f.sender.UsualFPS) > spilloverPercent
}

func senderWaited(f *facts) bool { return f.sender.Waited }

func senderQueued(f *facts) bool { return f.sender.Queued() }

// senderFramesCollapsed: it made far fewer frames, and does not say that its bandwidth was short.
func senderFramesCollapsed(f *facts) bool {
	return f.sender.FramesCollapsed && !f.sender.LimitedByBandwidth
}

func senderFramesFell(f *facts) bool { return f.sender.FramesFell }

// lostTwiceTheSender: the sender lost packets, and its viewers twice that share or more.
func lostTwiceTheSender(f *facts) bool {
	return senderLostPackets(f) && f.HarmPercent >= 2*f.sender.LossPercent
}

func senderLostUnderHalf(f *facts) bool {
	return senderLostPackets(f) && f.sender.Complete && f.sender.LossPercent < episode.MostPercent
}

// senderRecoveredEarly: it lost its last packets well before the episode ended, though loss is booked late.
func senderRecoveredEarly(f *facts) bool {
	s := &f.sender
	if f.Viewer == nil && f.Outage {
		return false // an audience's counts do not leave out the wait for a key frame
	}
	return s.Complete && !f.Coarse && s.LostUntil != 0 && s.LosingUntil+stoppedWithinMs+f.ErrMs < f.CoreSpan().To && f.search.Senders[f.From].ReportedOn(f.Span) && !unfinished(f)
}

// wouldVoteDark: the same fault would leave other rooms dark. It would not if the browsers booked an outage's packets as lost while it lasts.
func wouldVoteDark(f *facts) bool {
	if f.Viewer == nil {
		return f.sendersShare(f.CoreSpan(), toldOfNoLoss) >= episode.SpikePercent
	}
	return slices.ContainsFunc(f.Viewer.Reports, func(r account.Placed) bool {
		return f.CoreSpan().Contains(r.At.End) && r.Connection < report.Disconnected && slices.ContainsFunc(r.Received, func(t report.Received) bool {
			sample := symptom.Of(&t, r.Interval().Length())
			return t.From == f.From && t.Kind == report.Audio && sample.Dark() && sample.Lost.Int() <= 0
		})
	})
}

func toldOfNoLoss(r *account.Placed) bool {
	return !slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return t.Lost.Int() > 0 })
}

// longOutageAtSender: the same of the sender's way to its relay, for over half of the episode.
func longOutageAtSender(f *facts) bool {
	long := f.CoreSpan().Length() >= episode.LongMs || f.CoreSpan().Length() >= lingersMs && f.HarmPercent >= wholePercent
	return f.Outage && senderLostHeavily(f) && f.sender.LossPercent > episode.MostPercent && f.HarmPercent >= doubtPercent && long
}

func senderCountsNoFrames(f *facts) bool {
	return f.lostOf(report.Video) > 0 && f.sender.Reported && f.sender.UsualFPS == 0 && f.sender.FPS == 0 && !f.sender.FramesCollapsed
}

func senderVague(f *facts) bool { return f.sender.Vague }

func senderCountsNoLoss(f *facts) bool { return !f.sender.CountsLoss }

// senderShowsNoQueue: its browser gives neither a round trip nor what limits it, so a full uplink would not show.
func senderShowsNoQueue(f *facts) bool { return f.sender.RTT == 0 && !f.sender.SaysLimits }

// senderMadeSlideshow: the frames that the sender never made are most of what was lost, whatever else the viewer's link did.
func senderMadeSlideshow(f *facts) bool {
	return f.unmade.Explains && f.unmade.Percent >= starvedPercent && f.sender.FramesCollapsed
}

func senderAnsweredAsUsual(f *facts) bool { return answeredAsUsual(f.sender.Answers) }

func senderMadeSomeFewerFrames(f *facts) bool {
	return f.sender.UsualFPS > 0 && stat.Percent(f.sender.FPS, f.sender.UsualFPS) <= 100-episode.UnmistakablePercent
}

func senderHeardRelay(f *facts) bool { return f.sender.HeardRelay }

func senderMoved(f *facts) bool { return f.sender.Moved }

// onlyHeardItsRelay: all that shows the relay working is that the sender heard from it, as it would from an overloaded one.
func onlyHeardItsRelay(f *facts) bool { return f.signOfWork() == heardBySender }

func senderBackedOff(f *facts) bool { return f.sender.BackedOff }

func senderSentFarLess(f *facts) bool { return f.sender.BackedOff || f.sender.Cut }

// senderHadTrouble: its reports show a full uplink, lost packets or missing frames, if too few to account for the episode.
// A relay may count only what it could not have sent again.
func senderHadTrouble(f *facts) bool {
	s := &f.sender
	// Trouble further on takes seconds to slow a sender down, unless it stops nearly all feedback.
	slowedAtOnce := !f.Outage && f.HarmPercent < episode.MostPercent && f.Speech && f.unmade.Percent >= episode.SeverePercent && f.CoreSpan().Length() < episode.LongMs
	return slowedAtOnce || s.Lost > 0 && (s.Strained || s.StrainedLately || f.unmade.Percent >= episode.UnmistakablePercent || !f.Speech && !s.HasVoice)
}

// senderMadeFewFramesUnlimited: its frames collapsed, and its browser, which says when bandwidth is short, did not. A stalled app answers checks late too.
func senderMadeFewFramesUnlimited(f *facts) bool {
	s := &f.sender
	return s.FramesCollapsed && s.SaysLimits && !s.LimitedByBandwidth
}

func senderHasVoice(f *facts) bool { return f.sender.HasVoice }

// senderHidNoLoss: of a stream that came in part, the sender did not send packets again while it counted none as lost.
func senderHidNoLoss(f *facts) truth {
	if senderVague(f) && restsOnSendersCount(f) {
		return unknown // its loss may be in reports that are placed at another time
	}
	if f.Outage || !lostInTransit(f) || f.sender.LossExplains(0) {
		return yes
	}
	return given(f.senderCountsPackets(), true)
}

// senderAccountsForTheSpan: the reports that clear the sender are of the time that the ticket asks about.
// A sender is cleared by an episode's first seconds, but a fault of their own may have followed the relay's, and held up their later reports.
func senderAccountsForTheSpan(f *facts) truth {
	asked := f.Span.Intersect(f.search.Span)
	asked.To = min(asked.To, asked.From+episode.LongMs)
	return given(f.Span.From+lingersMs > asked.From || f.search.Senders[f.From].ReportedOn(asked), true)
}

func (f *facts) senderCountsPackets() bool {
	return slices.ContainsFunc(f.reportsOf(f.From), func(r account.Placed) bool {
		return slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return t.Packets.Known() })
	})
}

func senderAnswered(f *facts) bool { return answered(f.sender.Answers) }

// sendersFaultCameAfterTheSpan: the ticket asks about the start of the episode only, and the sender's own reports show that all was well until its end.
func sendersFaultCameAfterTheSpan(f *facts) bool {
	asked := clock.Span{From: f.Span.From, To: f.search.Span.To}
	if !ownTicket(f) || asked.Length() < 2*longestCheckGapMs || f.Span.To < asked.To+lingersMs {
		return false
	}
	s := f.StatsOf(f.search.Senders[f.From], asked)
	lineWell := s.Clean(0) && s.AnsweredPromptly && !s.CutOff && !s.OutOfTouch
	encoderWell := !s.FramesFell && !s.LimitedByCPU && !s.BackedOff
	return lineWell && encoderWell && (f.sender.FramesFell || senderLostPackets(f))
}
