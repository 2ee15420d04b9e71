package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts about how the others in the room fared.

// seenOnOneRelayOnly: all who took in the stream are on one relay and lost it, so nobody shows how far it got.
func seenOnOneRelayOnly(f *facts) bool { return !f.elsewhere().any() && f.audience().spared == 0 }

func nobodyGotItWhole(f *facts) bool { return f.fatesBarHiccups()[window.Clean] == 0 }

// peersUntroubled reports whether the round trips of several others in the room show that the part of the relay which serves it worked.
func (f *facts) peersUntroubled() bool {
	if f.Outage {
		all, peers := f.peerAnswers()
		return peers > 1 && answeredAsUsual(all)
	}
	if !f.sender.Queued() {
		return false
	}
	delays := f.peerDelays()
	return delays.hit == 0 && delays.spared > 1
}

// fewBehindOneLink: the few who were hit all depend on one link between relays, which most other rooms do not cross.
func fewBehindOneLink(f *facts) bool {
	return senderOnOtherRelay(f) && !hitOnSeveralRelays(f) && f.audience().hit < crowd
}

// senderLostOthers: the sender, as a viewer, lost somebody in the same seconds.
func senderLostOthers(f *facts) bool {
	return f.anyOther(func(from string) bool { return f.count(from, by(f.From)).most() })
}

func senderFailedBothWays(f *facts) bool { return senderLostOthers(f) && !senderReceivedWell(f) }

// nobodyWatchesOnSendersRelay: this room has no witness on it, and no other stream came out of it.
func nobodyWatchesOnSendersRelay(f *facts) bool {
	return senderOnOtherRelay(f) && !f.count(f.From, on(f.sender.Relay)).any() && !sendersRelayLetOthersOut(f)
}

// lostOwnRelaysSender: the viewer also lost a sender on their own relay, whom others got.
func lostOwnRelaysSender(f *facts) bool {
	return f.Viewer != nil && f.anyOther(func(from string) bool {
		return f.concurrent(from) != nil && f.statsOf(from).Relay == f.Link.Relay && f.count(from, anywhere).cleared()
	})
}

// heldNotLost: packets came late, and none was missing. No count says where they waited.
func heldNotLost(f *facts) bool {
	if f.Viewer == nil {
		return !f.Outage && !f.witnessesStarved()
	}
	return f.CountsLoss && !f.Lossy && !f.SomeLoss && !f.Dark[report.Audio] && !f.Dark[report.Video]
}

// fewQueuedAlone: those who were hit are as few as share a line, and waited in a queue that the sender did not, or cannot say.
func fewQueuedAlone(f *facts) bool {
	few := f.found.Culprit == f.Link.Relay && (!f.sender.Delayed() || f.Viewer == nil) && f.onRelay().hit < crowd
	return few && (viewerQueued(f) || f.Viewer != nil && !viewerTimed(f) && f.onRelay().hit < episode.Several || f.Viewer == nil && senderOnSameRelay(f) && peersDelayed(f))
}

// onlySendersQueued: the sender waited in a queue, and most others on its relay did not.
func onlySendersQueued(f *facts) bool { return f.sender.Queued() && f.peerDelays().cleared() }

// fewGotItWhole: most witnesses had trouble with the sender for some of the time. An unheard sender's screen is not compared, as it may stand still.
func fewGotItWhole(f *facts) bool {
	fates := f.fatesBarHiccups()
	return fates[window.Clean] < fates[window.Partly]+fates[window.Grazed]+fates[window.Together]
}

// slideShowUnexplained: a few frames came evenly, from a sender whose browser does not say why. A relay can ask for that.
func slideShowUnexplained(f *facts) bool {
	even := f.Slideshow || f.Viewer == nil && f.count(f.From, anywhere).hit == f.fates(f.From, anywhere)[window.Grazed]
	return even && !f.Dark[report.Video] && !f.sender.SaysLimits && !f.sender.TimerLate && sendersRelayNamed(f) && f.sender.BackedOff && f.fates(f.From, anywhere)[window.Together] == 0
}

// partOfSendersRelayFailed: from the same second on, a crowd on it lost another sender whom other relays got well.
// If that was all of them, only its way out may have failed, but that takes another of its senders who reached somebody whole.
func partOfSendersRelayFailed(f *facts) bool {
	home := f.sender.Relay
	wayInWorked := slices.ContainsFunc(f.neighbours(), func(from string) bool {
		fates := f.fates(from, beside(home))
		return fates[window.Clean] > fates[window.Grazed]+fates[window.Together]
	})
	return f.anyOther(func(from string) bool {
		// A camera that comes back on freezes its viewers on every relay, so here all who froze count.
		here := f.frozeTogether(from, on(home))
		return f.crowdFrozeTogether(from, home) && here.atLeast(episode.SpikePercent) && f.frozeTogether(from, beside(home)).cleared() && (!here.atLeast(wholePercent) || !wayInWorked)
	})
}

// witnessesBeganEarlier: most who were hit were so from well before a viewer who was watching, and whom the same fault could not have spared that long.
func witnessesBeganEarlier(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	several := fates[window.Already] >= episode.Several || fates[window.Already] > 1 && fates[window.Together] == 0
	return f.forestalled() && several && f.severe() && !f.Midway && !vaguelyPlaced(f)
}

// sendersRelaysViewersBeganApart: they lost some sender from well before or after the other relays' viewers lost this one.
func sendersRelaysViewersBeganApart(f *facts) bool {
	apart := func(from string) bool {
		fates := f.fates(from, on(f.sender.Relay))
		// In a crowd, a few begin just then by chance or by joining.
		others := max(fates[window.Already], fates[window.Later])
		return others > 1 && others > crowd*fates[window.Together]
	}
	return f.fates(f.From, beside(f.sender.Relay))[window.Together] > 0 && (apart(f.From) || f.anyOther(apart))
}

func noPeerHit(f *facts) bool { return f.peers().hit == 0 }

func fewPeersSpared(f *facts) bool { return f.peers().spared < episode.Several }

// onlyPeersHitToo: the few others on the viewer's relay lost this sender too, whom other relays got well. That they got another shows little.
func onlyPeersHitToo(f *facts) bool {
	here := f.fates(f.From, on(f.Link.Relay))
	return here[window.Together] > 0 && here[window.Clean] == 0 && fewPeersSpared(f) && f.elsewhere().cleared()
}

// mostOfFewLostOneSender: all the others on the viewer's relay lost a sender together with the viewer, and only that sender was seen to be spared.
func mostOfFewLostOneSender(f *facts) bool {
	lost := func(from string) bool {
		here := f.fates(from, on(f.Link.Relay))
		return here[window.Together] > 0 && here[window.Clean] == 0 && f.concurrent(from) != nil && f.cleanAccount(from)
	}
	return f.peers().spared == 1 && !gotOtherSenders(f) && (lost(f.From) || f.anyOther(lost))
}

// allPeers reports whether two or more others on the viewer's relay were sampled, and all pass the test but for the few who may have trouble of their own.
// A crowded room's tickets come in storms, and are spared the round.
func (f *facts) allPeers(test func(*episode.PeerLink) bool) bool {
	if f.Viewer == nil || f.peers().hit < 2 || f.search.Crowded {
		return false
	}
	var passed votes
	for _, p := range f.peerLinks(f.Link.Relay) {
		switch {
		case p.Session.Participant == f.viewer:
		case test(&p):
			passed.hit++
		default:
			passed.spared++
		}
	}
	return passed.hit > 1 && passed.atLeast(wholePercent)
}

// peersNeverWentDark: the viewer got nothing at all for seconds, and the others who were hit got something in every report.
func peersNeverWentDark(f *facts) bool {
	if !speechStopped(f) || f.ViewersAnswers().Ms < withheldMs {
		return false
	}
	neverDark := func(p *episode.PeerLink) bool { return p.Ms == 0 }
	// In a crowd it is worth a round if the outage borders on other trouble. The sample may then be of a lull, and have outages of its own.
	if f.search.Crowded && (f.HiddenStart || f.HiddenEnd) {
		return f.mostOfSample(neverDark)
	}
	return f.allPeers(neverDark)
}

// heardLessThanPeers: the viewer lost more than the sender did, and missed much of the speech that reached the others on their relay.
// What is lost before a relay is lost to all its viewers alike, so the rest went missing on the viewer's own link.
func heardLessThanPeers(f *facts) bool {
	return f.Lossy && f.HarmPercent >= f.sender.LossPercent+strayLossPercent && f.allPeers(func(p *episode.PeerLink) bool {
		own, theirs := f.SpeechBeside(p)
		return theirs-own >= tellingPackets && stat.Percent(theirs-own, theirs) >= secondFaultPercent
	})
}

// onlyPeersQueued: the others who were hit waited in a queue, and the viewer is known not to have.
func onlyPeersQueued(f *facts) bool {
	return viewerTimed(f) && !f.Link.Delayed() && f.allPeers((*episode.PeerLink).Queued)
}

// crowdLostOneSender: all of a crowd on the viewer's relay lost a sender whom the viewer lost too, and other relays got well. A blip spares some streams by luck.
func crowdLostOneSender(f *facts) bool {
	lost := func(from string) bool {
		fates := f.fates(from, on(f.Link.Relay))
		here := votes{fates[window.Together], fates[window.Clean]}
		return f.crowdFrozeTogether(from, f.Link.Relay) && here.atLeast(wholePercent) && f.concurrent(from) != nil && f.count(from, beside(f.Link.Relay)).cleared()
	}
	return lost(f.From) || f.anyOther(lost)
}

// onlyViewersLinkFailed: the one of an audience who was hit waited in a queue that the sender did not.
func onlyViewersLinkFailed(f *facts) bool {
	return !f.sender.Delayed() && slices.ContainsFunc(f.peerLinks(f.Link.Relay), func(p episode.PeerLink) bool { return p.Queued() })
}

// twoTookTurns: two of an audience got nothing, each for only half of the time. An outage of their relay would have taken both throughout.
func twoTookTurns(f *facts) bool {
	return f.Viewer == nil && f.audience().hit == 2 && f.Dark[report.Audio] && f.Dark[report.Video] && f.HarmPercent <= episode.MostPercent
}

// twoBesideSparedSender: two of an audience were hit, on a relay that was serving the sender well. It may hold back one stream, but then they lose no other.
func twoBesideSparedSender(f *facts) bool {
	return f.Viewer == nil && f.audience().hit == 2 && senderAtSameRelay(f) && senderReceivedWell(f) && (!blamesOneStream(f) || otherSendersTroubled(f))
}

// largePartHit: more were hit than share a home, and they are nearly half of those on the relay. Several who had no queue are too many if they are most.
func largePartHit(f *facts) bool {
	all := f.onRelay()
	return all.hit >= crowd && all.atLeast(spilloverPercent) || all.hit >= episode.Several && all.most() && !viewerQueued(f)
}

// noPeerGotItWhole: those on the viewer's relay who count as spared all had trouble with every sender for some of the time.
func noPeerGotItWhole(f *facts) bool { return f.servedOn(f.Link.Relay) == 0 }

func aloneBesideSpared(f *facts) bool {
	return f.found.Culprit == f.Link.Relay && f.peers().hit == 0 && somePeerGotItWhole(f)
}

func somePeerGotItWhole(f *facts) bool { return f.fates(f.From, on(f.Link.Relay))[window.Clean] > 0 }

// fewMayNotCoincide: two or three viewers were hit, and the clocks are so unsure that their trouble need not have overlapped at all.
func fewMayNotCoincide(f *facts) bool {
	hit := f.onRelay().hit
	return withinClocksError(f) && hit > 1 && hit <= episode.Several && !hitElsewhere(f) && !senderLostPackets(f)
}

// othersWereBackBeforeTheSpan: the ticket asks about the end of the episode only. By then the viewer had got back another sender
// whom their whole relay had lost, and this one's packets were still missing.
func othersWereBackBeforeTheSpan(f *facts) bool {
	asked := f.search.Span
	if f.Viewer == nil || f.Span.From+lingersMs > asked.From || f.CoreSpan().Intersect(asked).Length() < firstMomentMs {
		return false
	}
	return f.anyOther(func(from string) bool {
		watched := from != f.viewer && !slices.Contains(f.Intact, from)
		return watched && f.concurrent(from) == nil && f.count(from, on(f.Link.Relay)).most()
	})
}

func hitElsewhere(f *facts) bool {
	return f.elsewhere().most() || f.elsewhere().atLeast(episode.SpikePercent) && f.elsewhere().hit > 1
}

// fewHit: no more on the relay were hit than share a home, or an office if they waited in a queue.
func fewHit(f *facts) bool {
	hit := f.onRelay().hit
	return hit <= episode.Several || hit < crowd && (viewerQueued(f) || senderQueued(f))
}

// mostWitnessesTouched: most had light or brief trouble with the sender, which counts as spared beside a severe episode.
func mostWitnessesTouched(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	if senderAwaited(f) {
		return fates[window.Partly]+fates[window.Grazed] > fates[window.Clean]
	}
	return fates[window.Clean] == 0 && fates[window.Grazed] > fates[window.Partly]
}

func witnessesGotThePackets(f *facts) bool { return !f.witnessesStarved() }

// elsewhereHitInPart: most on the other relays had trouble with the sender too, but only for some of the time.
func elsewhereHitInPart(f *facts) bool {
	fates := f.fates(f.From, beside(f.Link.Relay))
	return fates[window.Partly] > 1 && fates[window.Partly] > fates[window.Clean]+fates[window.Together]
}

// atMostHalfGotItWhole: no more viewers got the sender well than had trouble.
func atMostHalfGotItWhole(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	return fates[window.Clean] <= fates[window.Partly]+fates[window.Together]
}

func mostOthersHit(f *facts) bool { return f.count(f.From, anywhere).most() }

// fewHitOnRelay: so few were hit on the viewer's relay that browsers which book little may be all that sets them apart.
func fewHitOnRelay(f *facts) bool {
	return f.onRelay().hit < episode.Several || f.onRelay().hit < crowd && f.elsewhere().hit > 0
}

// ownTroubleCameWellBefore: the viewer was losing much for a good part of the episode before the witnesses were hit. That fault may have gone on throughout.
func ownTroubleCameWellBefore(f *facts) bool {
	onset, known := f.group.Onset()
	aheadMs := onset - f.Span.From - f.ErrMs
	here := f.fates(f.From, on(f.Link.Relay))
	later := f.overtaken() || here[window.Later] >= episode.Several && here[window.Later] > here[window.Together]+here[window.Already]+here[window.Clean]
	return f.Viewer != nil && known && later && f.HarmPercent >= episode.MostPercent && !f.Coarse && aheadMs >= withheldMs && crowd*aheadMs >= f.Span.Length()
}

// oneOfSeveralSpeaksForRelay: of several on the sender's relay, just one was seen to get another sender well. A blip spares one by luck.
func oneOfSeveralSpeaksForRelay(f *facts) bool {
	return sendersRelayNamed(f) && f.servedOn(f.sender.Relay) == 1 && f.count(f.From, on(f.sender.Relay)).hit > 1
}

// sampledPeersAllQueued: two or more others on the sender's relay were sampled, and each waited in a queue too.
func sampledPeersAllQueued(f *facts) bool {
	peers := f.peerLinks(f.sender.Relay)
	return len(peers) > 1 && !slices.ContainsFunc(peers, func(p episode.PeerLink) bool { return !p.Queued() })
}

// viewersPeersUndelayed: the round trips of several others on the viewer's relay stayed as they were, so the viewer's queue is their own.
func viewersPeersUndelayed(f *facts) bool {
	delays := f.delaysOn(f.Link.Relay)
	return delays.spared >= episode.Several && episode.Several*delays.hit <= delays.spared
}

// onlySendersRelayHit: all of several on the sender's relay lost the stream, and most on the others did not. Frames that were never made reach nobody.
func onlySendersRelayHit(f *facts) bool {
	there, elsewhere := f.fates(f.From, on(f.sender.Relay)), f.fates(f.From, beside(f.sender.Relay))
	return there[window.Together]+there[window.Already] >= crowd && there[window.Clean] == 0 && elsewhere[window.Clean] >= episode.Several &&
		elsewhere[window.Together]+elsewhere[window.Already] == 0
}

// lostMoreThanWitnesses: the viewer lost many packets, while the others who froze missed none.
func lostMoreThanWitnesses(f *facts) bool {
	return f.LossPercent >= episode.UnmistakablePercent && !f.witnessesStarved()
}

// joinedAFault reports whether several witnesses had lost the stream since before the viewer took it up.
func (f *facts) joinedAFault() bool {
	return f.forestalled() && f.fates(f.From, anywhere)[window.Already] >= episode.Several
}

// onlyViewerOnSendersRelay: one viewer on the sender's own relay was hit, and nobody else on it shows whether it worked.
func onlyViewerOnSendersRelay(f *facts) bool {
	return sendersRelayNamed(f) && senderAtSameRelay(f) && f.peers().spared == 0 && f.servedOn(f.Link.Relay) == 0
}

// hitTogether reports whether at least so many lost a sender from the same second on, and in a crowd more than have trouble of their own.
func (f *facts) hitTogether(from string, least int) bool {
	fates := f.fates(from, anywhere)
	together := votes{fates[window.Together], fates[window.Clean]}
	return together.hit >= least && together.atLeast(privatePercent)
}

func othersHitTogether(f *facts) bool { return f.hitTogether(f.From, 1) }

// senderHitTogether: the sender, who is no witness of their own stream, lost another from the same second on as the viewer did.
func senderHitTogether(f *facts) bool {
	return f.anyOther(func(from string) bool { return f.concurrent(from) != nil && f.frozeTogether(from, by(f.From)).hit > 0 })
}

// severalLostAnotherSender: as those on one relay do when it fails, and its own senders with it.
func severalLostAnotherSender(f *facts) bool {
	return f.anyOther(func(from string) bool { return f.hitTogether(from, 2) })
}

// neighbourLostAsMuch: another sender on the relay lost many packets in the same seconds.
func neighbourLostAsMuch(f *facts) bool {
	return senderLostHeavily(f) && slices.ContainsFunc(f.neighbours(), func(from string) bool {
		return 2*f.statsOf(from).LossPercent >= f.sender.LossPercent && f.sameFault(from, f.countWithOwn(from, anywhere))
	})
}

// severalPeersDelayed: the round trips of more of the sampled viewers rose than have trouble of their own.
func severalPeersDelayed(f *facts) bool {
	delays := f.peerDelays()
	return delays.hit > 1 && delays.atLeast(settledHitPercent)
}

// witnessesOnlyGrazed: none of them lost picture or speech for long. A vague clock spreads a stray loss over many seconds.
func witnessesOnlyGrazed(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	return fates[window.Grazed] > 0 && fates[window.Together]+fates[window.Later]+fates[window.Already] == 0
}

// lostForLongerThanPeers: a vague clock makes any witness of a part of the episode seem to have shared it, but leaves its length alone.
func lostForLongerThanPeers(f *facts) bool { return f.allPeers(f.Outlasts) }

// senderSentThePicture: it sent as much picture as usual, with no sign of strain, and less of it arrived.
func senderSentThePicture(f *facts) truth {
	s := &f.sender
	faltered := s.FramesFell || s.Dipped[report.Video] || s.Cut || s.Throttled || s.LimitedByCPU || s.Queued()
	missing := f.Dark[report.Video] || f.Dark[report.Screen] || f.Short[report.Video] || f.FramesMissing || f.witnessesStarved()
	return given(s.Reported && f.senderCountsPackets(), !faltered && missing)
}

// othersGotNoPictureEither: a viewer who got packets and no frame at all fared like the others. If those got frames, the viewer had a fault of their own too.
func othersGotNoPictureEither(f *facts) truth {
	if blamesEncoder(f) && packetsGaveNoPicture(f) && !pictureNeverLeft(f) || pictureOutlastedSendersTrouble(f) {
		return no // the frames were made
	}
	if f.Lossy && senderLostHeavily(f) && !senderRecoveredEarly(f) {
		return yes // so heavy a loss may leave no frame of a small picture
	}
	return given(true, !f.Undecoded || !f.allPeers(func(p *episode.PeerLink) bool {
		return shareOf(p.Reports(), f.CoreSpan(), func(r *account.Placed) bool {
			return slices.ContainsFunc(r.Received, func(t report.Received) bool { return t.From == f.From && t.FramesDecoded.Int() > 0 })
		}) >= wholePercent
	}))
}

// unplayedLongerThanOthersLost: the viewer's packets came and gave no picture well after the sender's loss was over, and many others had theirs back.
func unplayedLongerThanOthersLost(f *facts) bool {
	fates := f.fates(f.From, anywhere)
	lesser := votes{fates[window.Clean] + fates[window.Partly], fates[window.Later] + fates[window.Already] + fates[window.Together]}
	unplayed := f.Viewer != nil && f.Dropped && !f.FramesMissing && !f.Outage
	outlasted := f.CoreSpan().Length() >= 2*episode.LongMs && senderRecoveredEarly(f)
	return unplayed && outlasted && lesser.hit >= episode.Several && lesser.atLeast(spilloverPercent)
}
