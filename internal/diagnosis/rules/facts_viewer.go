package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts from the viewer's own reports.

// viewerQueued: the viewer's round trip rose, as it does when packets wait in line on their own link.
// viewersClockStrays: the witnesses who seem spared, and the sender who seems well, may have been asked about another time.
func viewersClockStrays(f *facts) bool { return f.ClockStrays() }

func viewerQueued(f *facts) bool { return f.Link.Queued() }

// viewerAnswered: the viewer's round trip went on changing while nothing arrived, so their link was up.
func viewerAnswered(f *facts) bool {
	answers := f.ViewersAnswers()
	return answered(answers) && answers.Seen >= 1000*tellingAnswers
}

// viewerTimed: the viewer's reports have a round trip, so a queue would have shown.
func viewerTimed(f *facts) bool { return f.Link.UsualRTT > 0 }

// viewerLostPacketsFirst: it began as partial loss, which a thin stream can make look like an outage.
func viewerLostPacketsFirst(f *facts) bool { return f.LossFirst }

func viewerMoved(f *facts) bool { return f.Link.Moved }

func viewerArrived(f *facts) bool { return f.Link.Arrived }

// witnessesLeftBlamedRelay: witnesses are counted under the relay that they left, though they may have suffered on the next one.
func witnessesLeftBlamedRelay(f *facts) bool { return f.turnout(f.found.Culprit).Moved > 0 }

var ruleMovedTogether = rule{
	name:     ruleBetweenRelays.name,
	sentence: "Inconclusive: either {suspects}, because {audience} lost {sender}'s {media} after they had moved from one relay to another.",
	missing:  ruleBetweenRelays.missing,
}

func viewerLostOwnPackets(f *facts) bool { return f.self.LossExplains(f.HarmPercent) }

func gotOtherSenders(f *facts) bool { return len(f.Intact) > 0 }

// gotOthersAsWitnessesDid: the viewer got another sender well, and not by luck, as in a blip that fell in a pause.
func gotOthersAsWitnessesDid(f *facts) bool {
	return slices.ContainsFunc(f.Intact, func(from string) bool { return !f.count(from, without(f.From)).most() })
}

// lostOtherSenders: the viewer lost other senders too, and got none well.
func lostOtherSenders(f *facts) bool {
	return !gotOtherSenders(f) && f.anyOther(func(from string) bool { return f.concurrent(from) != nil })
}

// pointsAtViewersEnd: the viewer lost everybody, or had a queue of their own.
// Senders whom the viewer alone lost say nothing of one whom a crowd did.
func pointsAtViewersEnd(f *facts) bool {
	hit := f.audience().hit
	return lostOtherSenders(f) && (hit < episode.Several || !viewersRelayServedOthers(f)) || viewerQueued(f) && hit == 1
}

// linkLooksClean: other tracks came through whole, and this one failed with no loss or delay to show for it.
func linkLooksClean(f *facts) bool {
	othersWhole := gotOtherSenders(f) || f.SiblingIntact && (!lostOtherSenders(f) || !f.SomeLoss)
	lost := f.LossFirst || f.Lossy && !stoodStillForLong(f)
	return othersWhole && f.CountsLoss && !lost && !f.Jittery && !viewerQueued(f)
}

// stoodStillForLong: no packet came, or no whole frame, for most of a long episode.
func stoodStillForLong(f *facts) bool {
	stopped := f.Dark[report.Audio] || f.Dark[report.Video] || f.FramesMissing && !f.Lossy
	return stopped && lostForLong(f) && 2*f.WorstMs >= f.Span.Length()
}

// frozeWithoutLoss: the viewer froze with nothing wrong on their own way. The relay's repairs hide a sender's loss
// from all viewers, so those with no freeze counter seem spared. So they do in a short outage.
func frozeWithoutLoss(f *facts) bool {
	repaired := f.CountsLoss && !f.Lossy && !f.Outage && !f.Speech
	brief := f.Uncounted && f.CoreSpan().Length() <= unseenOutageMs
	return (repaired || brief) && !viewerQueued(f)
}

// cameLateButWhole: jitter rose and nothing was lost, on this sender alone. Witnesses who book no freeze show nothing of that.
func cameLateButWhole(f *facts) bool {
	return f.Jittery && !f.Lossy && !f.Outage && !lostOtherSenders(f) && (f.Uncounted || f.audience().most())
}

// playedTooSlowly: the picture reached the viewer's device and got no further.
func playedTooSlowly(f *facts) bool {
	// A starved app answers late, so its round trip rises as if packets were queued.
	if f.Link.TimerLate && f.CountsLoss && !f.Lossy && !f.Dark[report.Audio] {
		return true
	}
	slightLoss := f.Lagging && !f.Speech && f.LossPercent < 2*episode.PathLossPercent
	networkFailed := f.Lossy && !slightLoss || f.Outage || f.Speech && f.Short[report.Audio] || viewerQueued(f)
	return !networkFailed && (f.Lagging || f.Dropped && allPacketsCame(f) && senderUntroubled(f) && !f.unmade.Explains && !othersFrozeToo(f))
}

func nothingDecoded(f *facts) bool {
	return f.Undecoded && !f.Speech && allPacketsCame(f) && senderUntroubled(f)
}

// packetsGaveNoPicture: the usual packets came, none was lost, speech went on, and no frame was shown. No link does that.
func packetsGaveNoPicture(f *facts) bool {
	return f.Viewer != nil && f.Undecoded && !f.Speech && !f.Lossy && !f.Dark[report.Video] && !viewerQueued(f) && f.CountsLoss
}

// peersGotThePicture: somebody on the same relay played what this viewer could not.
func peersGotThePicture(f *facts) bool { return f.peers().spared > 0 }

func crowdOnViewersRelayHit(f *facts) bool {
	return f.onRelay().crowd() && f.onRelay().atLeast(wholePercent)
}

// streamUndecodable: its packets came and were not played, by a device that played other pictures or by other devices from the same moment.
func streamUndecodable(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	alike := votes{fates[window.Together], fates[window.Clean]}.atLeast(2*privatePercent) && !f.witnessesStarved()
	return !f.Link.TimerLate && !lostOtherSenders(f) && (f.Undecoded || gotOtherSenders(f)) && (alike || f.Undecoded && gotOtherSenders(f))
}

// deviceFellBehind: frames arrived and were not decoded, or the app itself ran late.
func deviceFellBehind(f *facts) bool { return f.Lagging || f.Link.TimerLate }

// allPacketsCame: without a count of frames that arrived, the packets must vouch for them.
func allPacketsCame(f *facts) bool {
	short := f.FramesMissing || f.Short[report.Video] || f.Short[report.Screen]
	// A picture that never started may lack its first key frame.
	return f.CountsLoss && !f.Midway && !f.Coarse && !f.SomeLoss && !f.Jittery && !short
}

func senderUntroubled(f *facts) bool {
	s := &f.sender
	return s.Reported && !s.FramesFell && !s.LimitedByCPU && !s.Queued() && !s.LossExplains(0)
}

func othersFrozeToo(f *facts) bool {
	return f.count(f.From, anywhere).most() || f.count(f.From, on(f.Link.Relay)).most()
}

// viewersOwnWayFailed: the viewer's checks or own packets suffered too, which no relay before theirs causes.
func viewersOwnWayFailed(f *facts) bool {
	if f.Viewer == nil {
		return false
	}
	answers := f.ViewersAnswers()
	return viewerQueued(f) || viewerLostOwnPackets(f) || !answered(answers) && answers.Due >= 1000*tellingAnswers
}

// viewersQueueStood: most of the viewer's round trips were long, in an episode that holds several checks.
func viewersQueueStood(f *facts) bool {
	return f.Viewer != nil && f.CoreSpan().Length() >= 2*longestCheckGapMs && shareOf(f.Viewer.Reports, f.CoreSpan(), queuedAbove(f.Link.UsualRTT)) > episode.MostPercent
}

// viewerKeptWaiting: a queue, and not the one long round trip of a check that waited out an outage, wherever that was.
func viewerKeptWaiting(f *facts) bool {
	return viewerQueued(f) && (!nearlyAllLost(f) || f.LossFirst && !speechStopped(f))
}

func viewerRanLate(f *facts) bool { return f.Link.TimerLate }

// viewersLineFailedToo: what accuses the sender's line is in the viewer's own account as well. One provider can fail both ends of a call.
func viewersLineFailedToo(f *facts) bool {
	if f.Viewer == nil {
		return false
	}
	if restsOnStall(f) {
		return f.hearing(f.viewer) != yes && (f.self.BackedOff || troubleWasWidespread(f))
	}
	return viewerLostOwnPackets(f) && 3*f.self.LossPercent >= 2*f.sender.LossPercent
}

// pictureOutlastedSendersTrouble: for longer than any wait for a key frame, the sender made frames and lost none, and their packets came and gave no picture.
func pictureOutlastedSendersTrouble(f *facts) bool {
	blank := func(t report.Received) bool {
		return t.From == f.From && t.FramesDecoded.Known() && t.FramesDecoded.Int() == 0 && t.Packets.Int() > 0 && t.Lost.Known() && !lostMany(t.Lost, t.Packets)
	}
	sound := func(r *account.Placed) bool {
		return slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return t.Frames.Int() > symptom.SlideshowFPS }) &&
			!slices.ContainsFunc(r.Sent, func(t report.Sent) bool { return lostMany(t.Lost, t.Packets) }) && !queuedAbove(f.sender.UsualRTT)(r)
	}
	both := int64(shareOf(f.Viewer.Reports, f.Span, func(r *account.Placed) bool {
		return slices.ContainsFunc(r.Received, blank) && f.sendersShare(r.Interval(), sound) == 100
	}))
	return (f.sender.CountsLoss || blamesEncoder(f)) && both >= settledHitPercent && both*f.Span.Length()/100 > 2*symptom.KeyFrameMs
}

func lostMany(lost, packets report.Num) bool {
	return stat.Percent(lost.Int(), lost.Int()+packets.Int()) >= episode.PathLossPercent
}

// senderThrownOut: the episode began as a session of the sender's ended with a failed connection, which had worked until then.
func senderThrownOut(f *facts) bool { return f.search.Senders[f.From].ThrownOutAs(f.Span) }
