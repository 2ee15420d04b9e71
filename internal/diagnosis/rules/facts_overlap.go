package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Facts about two faults in the same seconds. The room sees them as one episode, with the marks of both.
// Other rooms had only the relay's, so they say when that one was, and which marks it accounts for.

// failedMeanwhile reports whether other rooms show a relay failing in some of the episode, whether or not that explains it.
func (f *facts) failedMeanwhile(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && rooms.FailedMs > 0 && rooms.Rooms >= episode.Several
}

// seenFailing is failedMeanwhile, by the other rooms that have been read.
func (f *facts) seenFailing(relay string) bool {
	return f.further.rooms[f.subject(relay)] != nil && f.failedMeanwhile(relay)
}

func sendersRelayFailedMeanwhile(f *facts) bool { return f.failedMeanwhile(f.sender.Relay) }

func viewersRelayFailedMeanwhile(f *facts) bool { return f.failedMeanwhile(f.Link.Relay) }

// lossWasRelays reports whether a failure of the sender's relay, which does not explain the episode,
// accounts for all that the sender lost, while the viewers lost clearly more.
// A relay that ignored the sender accounts for it too.
func (f *facts) lossWasRelays() bool {
	if relayBookedWhatItIgnored(f) {
		return true
	}
	// This asks nothing: a row about the sender's relay has, if its other rooms matter.
	rooms := f.further.rooms[f.subject(f.sender.Relay)]
	if !f.seenFailing(f.sender.Relay) || f.convicts(f.sender.Relay) || f.sender.Queued() {
		return false
	}
	return 3*f.sender.LossPercent <= 2*f.HarmPercent && f.relayAccountsForLoss(rooms)
}

func (f *facts) relayAccountsForLoss(rooms *relayvote.Finding) bool {
	return f.sender.LossPercent <= stat.Percent(rooms.FailedMs+sameStartMs, f.CoreSpan().Length())
}

// senderLostLittle: the sender's loss, if any, is under half of the viewer's.
func senderLostLittle(f *facts) bool {
	return !senderLostPackets(f) || senderOnOtherRelay(f) && 2*f.sender.LossPercent < f.HarmPercent && f.failedAsAWhole(f.Link.Relay)
}

// queueMayBeRelays: the sender's round trip rose while its relay was in trouble, which delays its clients too.
// If other rooms date that trouble and it does not fit, the sender's own loss still convicts the uplink.
func queueMayBeRelays(f *facts) bool {
	switch {
	case !f.sender.Queued():
		return false
	case sendersRelayFailedMeanwhile(f):
		return !senderLostPackets(f)
	}
	return sendersRelayTroubled(f) && !sendersRelayWorked(f)
}

// sendersViewersFaredApart: those on the sender's relay had trouble of another time or kind than the viewer, who is on another.
// One fault before the fan-out treats both alike, so the viewer's relay may have had its own.
func sendersViewersFaredApart(f *facts) bool {
	if !senderOnOtherRelay(f) || f.count(f.From, on(f.sender.Relay)).hit < 2 {
		return false
	}
	return sendersRelaysViewersBeganApart(f) || blackout(f) && f.gotMoreSpeechOn(f.sender.Relay).severalAndMost()
}

// gotMoreSpeechOn counts as hit the sampled viewers on a relay who got far more of the sender's speech than the viewer did.
func (f *facts) gotMoreSpeechOn(relay string) (more votes) {
	for _, p := range f.peerLinks(relay) {
		switch own, theirs := f.SpeechBeside(&p); {
		case p.Session.Participant == f.viewer:
		case theirs > episode.Several*own+tellingPackets/episode.Several:
			more.hit++
		default:
			more.spared++
		}
	}
	return more
}

func (v votes) severalAndMost() bool { return v.hit > 1 && v.most() }

// outageOutweighsUplink: the sender's uplink was in trouble and let most of the speech through, to the viewers on their relay.
// None of it came to those on the viewer's, so that relay took all, and would have without the uplink's fault.
func outageOutweighsUplink(f *facts) bool {
	s := &f.sender
	mildFault := s.Reported && s.CountsLoss && (senderLostPackets(f) || s.Queued()) && s.LossPercent < episode.MostPercent
	if !mildFault || !blackout(f) || !senderOnOtherRelay(f) || !wholeRelayHit(f) {
		return false
	}
	// Both samples are named before either is read, so that one round fetches them.
	there, here := f.gotMoreSpeechOn(s.Relay), f.gotMoreSpeechOn(f.Link.Relay)
	return there.severalAndMost() && here.spared > 1 && here.cleared()
}

// restsOnOutageBeyondUplink: the viewers elsewhere had trouble too, which the sender's own reports account for.
func restsOnOutageBeyondUplink(f *facts) bool { return f.found.branch == branchOutageBeyondUplink }

const branchOutageBeyondUplink = "outage-beyond-uplink"

var ruleOutageBeyondUplink = rule{
	name:     ruleRelay.name,
	sentence: "Relay {relay}: its viewers got nothing of {whose} {media}, while {sender}'s own uplink, which had trouble too, let most of the speech through to others.",
}

// peersLostTouch: most others on the sender's relay heard nothing from it, for most of what the ticket asks about. No uplink does that to them.
func peersLostTouch(f *facts) bool {
	asked := f.CoreSpan().Intersect(f.search.Span)
	var deaf votes
	for _, p := range f.peerLinks(f.sender.Relay) {
		var silences []clock.Span
		for _, r := range p.Reports() {
			if unheard := r.UnheardMs.Int(); unheard > longestCheckGapMs+sameStartMs {
				silences = append(silences, clock.Span{From: r.At.End - unheard, To: r.At.End}.Intersect(asked))
			}
		}
		switch {
		case 2*episode.Covered(slices.DeleteFunc(silences, clock.Span.Empty)) > asked.Length():
			deaf.hit++
		case slices.ContainsFunc(p.Reports(), func(r account.Placed) bool { return r.UnheardMs.Known() }):
			deaf.spared++
		}
	}
	return deaf.hit > 1 && deaf.most()
}

// allPeersCutOff: the relay answered none of the others in the room either, as when it drops that one room. Its other rooms say nothing of that.
func allPeersCutOff(f *facts) bool {
	peers := f.peerLinks(f.sender.Relay)
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(p episode.PeerLink) bool { return answered(p.Answers) || p.Due < 1000*tellingAnswers })
}

// allConnectionsWereDown: the sender says so, and so do several others on the relay and all that were sampled. That shows an outage
// even where the episode holds only its end, as the audience was not taking the sender in before.
func allConnectionsWereDown(f *facts) bool {
	down := func(r account.Placed) bool {
		return r.Connection >= report.Disconnected && r.Interval().Overlaps(f.Span)
	}
	if !sendersRelayNamed(f) || f.sender.Session == nil || !slices.ContainsFunc(f.search.Senders[f.From].SessionAt(f.Span).Reports, down) {
		return false
	}
	peers := f.peerLinks(f.sender.Relay)
	return len(peers) > 1 && !slices.ContainsFunc(peers, func(p episode.PeerLink) bool { return !slices.ContainsFunc(p.Reports(), down) })
}

var ruleNobodyAnswered = rule{
	name:     ruleOneCall.name,
	sentence: "Inconclusive: either {suspects}, because {sender} and the others in the room on that relay all stopped hearing from it, as they also would behind one network.",
	missing:  ruleOneCall.missing,
}

// sendersViewersLostItFirst: by an audience's counts, those on the sender's relay had lost the stream for seconds while the others still got it.
// So that relay's fault let the stream through to them, and another may have stopped it.
func sendersViewersLostItFirst(f *facts) bool {
	var own, elsewhere clock.Span
	for _, e := range f.search.Episodes {
		switch {
		case e.Viewer != nil || e.From != f.From:
		case e.Link.Relay != f.sender.Relay && e.Span.Overlaps(f.Span):
			elsewhere = elsewhere.Cover(e.Span)
		case e.Link.Relay == f.sender.Relay && e.Span.Widen(0, episode.LullMs).Overlaps(f.Span):
			own = own.Cover(e.Span)
		}
	}
	return !own.Empty() && !elsewhere.Empty() && own.From+lingersMs < elsewhere.From && episode.Alike(elsewhere, f.Span)
}

// failureSparedTheWayIn: the sender's relay had long been failing its other rooms while it passed this sender on whole to another relay.
// Nothing changed in those rooms as this sender alone began to lose packets, so that is a fault of their own.
func failureSparedTheWayIn(f *facts) bool {
	beganInView := senderOnOtherRelay(f) && !f.Midway && !f.HiddenStart && !vaguelyTimed(f)
	if !beganInView || !senderLostHeavily(f) || senderLostOnlyBursts(f) || neighbourLostAsMuch(f) || sendersLostTogether(f) {
		return false
	}
	rooms := f.severalRoomsOn(f.sender.Relay)
	failingLong := rooms.Standing == relayvote.Failed && rooms.Failure.From+episode.LongMs < f.Span.From
	return failingLong && rooms.InStep < 2 && rooms.Alike < 2
}

// joinedMidway: the viewer was not watching just before the episode.
func joinedMidway(f *facts) bool { return f.Viewer != nil && f.Midway && !f.HiddenStart }

// inWakeOfSendersFault: the episode follows a fault of the sender's uplink, and is no longer than the wait for a key frame after that.
// The viewers on other relays then seem to share it, whichever relay has failed.
func inWakeOfSendersFault(f *facts) bool {
	justAfter := f.HiddenStart && f.sender.StrainedLately && f.CoreSpan().Length() <= symptom.KeyFrameMs+firstMomentMs
	return justAfter && othersRecoveredFirst(f)
}

// othersRecoveredFirst: at some time in the episode, most of those who were hit on other relays had the stream back.
func othersRecoveredFirst(f *facts) bool {
	probe, answer := &f.group.Probe, f.group.Answer
	for tick, all := range answer.All {
		if elsewhere := int(all - answer.Near[tick]); probe.Core>>tick&1 != 0 && 2*elsewhere < f.elsewhere().hit {
			return true
		}
	}
	return false
}
