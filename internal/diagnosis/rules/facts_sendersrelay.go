package rules

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts about the relay that the sender is attached to. The sender's own reports cannot give them:
// packets lost in the relay and on the way to it look the same from there.

func sendersRelayNamed(f *facts) bool { return f.sender.Relay != "" }

// sendersRelayServedOthers: its own viewers got some other sender well.
func sendersRelayServedOthers(f *facts) bool { return f.serves(f.sender.Relay) }

// sendersRelayLetOthersOut: another sender on it reached other relays well.
func sendersRelayLetOthersOut(f *facts) bool {
	return slices.ContainsFunc(f.neighbours(), func(from string) bool { return f.countWithOwn(from, beside(f.sender.Relay)).cleared() })
}

// sparedOnSendersRelay: its own viewers got this very sender well.
func sparedOnSendersRelay(f *facts) bool { return f.count(f.From, on(f.sender.Relay)).cleared() }

// neighbourGotThrough: another sender on it reached the viewer's relay well.
func neighbourGotThrough(f *facts) bool {
	if f.sender.Relay == "" || f.sender.SentUnknown && f.sender.Relay == f.Link.Relay {
		return f.serves(f.Link.Relay)
	}
	return slices.ContainsFunc(f.neighbours(), func(from string) bool { return f.countWithOwn(from, on(f.Link.Relay)).cleared() })
}

// sendersRelayWorked: there is a sign that it worked during the episode.
func sendersRelayWorked(f *facts) bool { return f.signOfWork() != noSign }

// onlySenderStoppedReporting: its reports are missing, while the others on its relay who were hit did report, and could reach it.
// Reports do not pass through the relay, so a relay's fault does not hold up one person's. A bad uplink does, from its first second.
func onlySenderStoppedReporting(f *facts) bool {
	return onlySenderMayHaveStopped(f) && senderStoppedWithIt(f)
}

// onlySenderMayHaveStopped allows for the healthy reports that a sender still held when it was cut off.
func onlySenderMayHaveStopped(f *facts) bool {
	return senderAwaited(f) && (senderStoppedWithIt(f) || senderStoppedWhileGathering(f)) && !othersAwaited(f) && f.count(f.From, on(f.sender.Relay)).hit > 0 && (!f.Outage || roundTripsCannotTell(f))
}

// sign is what shows that the sender's relay worked.
type sign uint8

const (
	noSign sign = iota
	// relayUnnamed is no sign, but then no relay can be suspected either.
	relayUnnamed
	otherStreams
	sparedViewers
	otherRooms
	heardBySender
	answeredPeers
	peersNotDelayed
	someOtherRooms
	nothingAdded
)

func (f *facts) signOfWork() sign {
	switch {
	case sendersRelayServedOthers(f), sendersRelayNamed(f) && (sendersRelayLetOthersOut(f) || senderAtSameRelay(f) && gotOthersAsWitnessesDid(f)):
		return otherStreams
	case restsOnTwoFaults(f):
		return otherStreams
	case senderUnplaced(f):
		return noSign
	case !sendersRelayNamed(f):
		return relayUnnamed
	case f.fates(f.From, on(f.sender.Relay))[window.Clean] >= episode.Several:
		return sparedViewers
	case f.otherRoomsClear(f.sender.Relay):
		return otherRooms
	case nothingCame(f) && f.sender.HeardRelay && !mostSpeechGotThrough(f):
		return heardBySender
	case lostOnTheWayOutToo(f):
		return noSign // Checks are sent again, so a relay that drops packets may still answer enough of them.
	case nothingCame(f) && peersAnswered(f) && !answerMayBeAtEdge(f) && !mostSpeechGotThrough(f):
		return answeredPeers
	case (!f.Outage || f.LossFirst) && f.sender.Queued() && fewPeersDelayed(f):
		return peersNotDelayed
	case (!f.Outage || !nothingCame(f) || peersGotSome(f)) && (senderLostHeavily(f) || senderAwaited(f) && f.severe()) && !f.sender.Queued() && peersCheckedAsUsual(f):
		return answeredPeers
	case senderReported(f) && senderLostPackets(f) && !capShows(f) && !senderLostOthers(f) && f.someRoomsFine(f.sender.Relay):
		return someOtherRooms
	case f.sender.LossPercent > comparableLossPercent && f.CoreSpan().Length() >= steadyChecksMs && peersTimedAsUsual(f):
		return answeredPeers
	case wayOutLostNothing(f):
		return nothingAdded
	}
	return noSign
}

// othersMoved counts the viewers who left the sender's relay for another.
func (f *facts) othersMoved() int {
	moved := f.turnout(f.sender.Relay).Moved
	if f.Link.Relay == f.sender.Relay && f.Link.Moved {
		moved++
	}
	return moved
}

// severalMoved: more than one person left it. One who changes networks comes back through another relay too.
func severalMoved(f *facts) bool {
	return f.othersMoved() > 1 || f.othersMoved() > 0 && (f.sender.Moved || f.sender.RejoinedElsewhere) ||
		slices.ContainsFunc(f.neighbours(), func(from string) bool { return f.statsOf(from).Moved })
}

// sendersRelayAbandoned: its sessions fled from it.
func sendersRelayAbandoned(f *facts) bool {
	home := f.sender.Relay
	turnout, moved := f.turnout(home), f.othersMoved()
	switch {
	case home == "":
		return false
	case f.sender.Moved || f.sender.RejoinedElsewhere && turnout.Affected > 0:
		return f.Outage && turnout.Stayed == 0 && !f.serves(home) || moved > turnout.Stayed
	}
	return moved > 1 && moved > turnout.Stayed
}

// sendersRelayFailedItsViewers: those on it also lost a sender whom other relays got well, or who lost nothing.
func sendersRelayFailedItsViewers(f *facts) bool {
	return f.anyOther(func(from string) bool {
		if f.failedLater(from) {
			return false
		}
		here, elsewhere := f.countWithOwn(from, on(f.sender.Relay)), f.countWithOwn(from, beside(f.sender.Relay))
		if elsewhere.cleared() {
			here.hit += f.silent(from, on(f.sender.Relay))
		}
		if senderFailedBothWays(f) && f.servedOn(f.sender.Relay) >= episode.Several {
			// A sender whose own line failed both ways lost everybody, and so is no witness against a relay that served the others.
			here.hit -= f.count(from, by(f.From)).hit
		}
		return here.hit > 1 && f.whole(f, here) && (elsewhere.cleared() || !elsewhere.any() && f.cleanAccount(from))
	})
}

// failedLater reports whether a crowd on the sender's relay lost another sender only well after this one, which makes that a second fault.
func (f *facts) failedLater(from string) bool {
	fates := f.fates(from, on(f.sender.Relay))
	// Fewer will do if the relay was serving them a third sender well.
	many := fates[window.Later] >= crowd || sendersRelayServedOthers(f)
	return many && fates[window.Later] > 4*(fates[window.Together]+fates[window.Already]) && !f.overtaken()
}

// cleanAccount reports whether another sender's own reports rule their uplink out. A line that stood still counts no loss either.
func (f *facts) cleanAccount(from string) bool {
	said := f.statsOf(from)
	return said.Clean(f.HarmPercent) && (f.hearing(from) != no || !cameLate(f) || f.bothEndsDeaf())
}

// sendersRelayFailedItsSenders: all its senders, two or more, were lost at the same time.
func sendersRelayFailedItsSenders(f *facts) bool {
	// A check that waited out an outage gives one long round trip, wherever it waited.
	ownQueue := f.sender.Queued() && !f.Link.Queued() && !f.Outage
	cutOffAlone := sendersRelayServedOthers(f) && senderLostOthers(f)
	if ownQueue || cutOffAlone {
		return false
	}
	lost := 0
	for _, from := range f.neighbours() {
		// The sender can only clear the relay: if their own link failed both ways, they lost everyone.
		switch audience := f.countWithOwn(from, without(f.From)); {
		case audience.cleared(), f.gotFurther(from), audience.hit <= 1 && f.count(from, by(f.From)).cleared():
			return false
		case audience.any() && f.whole(f, audience) && f.sameFault(from, audience),
			!audience.any() && from == f.viewer && viewerLostOwnPackets(f) && senderLostPackets(f):
			lost++
		}
	}
	return lost > 0
}

// sendersLostTogether: everybody lost several of its senders from the same second on, whether or not it let others out.
// That is part of the relay, or one link that they share.
func sendersLostTogether(f *facts) bool {
	lost := 1
	for _, from := range f.neighbours() {
		fates := f.fates(from, anywhere)
		if together := fates[window.Together]; together > 1 && together > 2*(fates[window.Clean]+fates[window.Partly]+fates[window.Already]) && !f.gotFurther(from) {
			lost++
		}
	}
	return lost >= episode.Several
}

// gotFurther reports whether another sender on the relay reached viewers who lost this one, on that relay or beyond it.
// However many others lost it, they then did so to another fault.
func (f *facts) gotFurther(from string) bool {
	return slices.ContainsFunc([]filter{on(f.sender.Relay), beside(f.sender.Relay)}, func(there filter) bool {
		got := f.countWithOwn(from, there)
		return got.hit == 0 && got.spared > 1 && f.countWithOwn(f.From, there).most()
	})
}

// onlyWayOutFailed: the relay failed all of its own viewers, and passed other senders on whole. So it lost nothing on the way in.
func onlyWayOutFailed(f *facts) bool {
	return f.servedOn(f.sender.Relay) == 0 && sendersRelayLetOthersOut(f)
}

// sameFault reports whether another sender was lost just when this one was, and not only to one viewer's own trouble.
func (f *facts) sameFault(from string, audience votes) bool {
	said, other := f.statsOf(from), f.concurrent(from)
	home := on(f.sender.Relay)
	onlyThisLostPackets := other == nil && said.Clean(0) && senderLostHeavily(f)
	switch {
	case audience.hit == 1 && !said.LossExplains(f.HarmPercent):
		return false
	case onlyThisLostPackets && !f.Outage:
		return false // A relay that drops so much of one sender's packets drops some of the other's too.
	case onlyThisLostPackets && f.countWithOwn(f.From, home).most() && !f.countWithOwn(from, home).most():
		return false // The other reached the relay whole, and was lost only beyond it. This one was lost on it too.
	case other == nil:
		fates := f.fates(from, anywhere)
		return fates[window.Together] > fates[window.Already]+fates[window.Later]
	case said.Clean(f.HarmPercent) && senderClean(f):
		return true
	}
	return stat.Distance(other.Span.From, f.Span.From) <= sameStartMs && stat.Distance(other.CoreSpan().To, f.CoreSpan().To) <= sameEndMs
}

// neighbours lists the other senders on the sender's relay.
func (f *facts) neighbours() []string {
	if f.onSendersRelay == nil {
		f.onSendersRelay = f.findNeighbours()
	}
	return f.onSendersRelay
}

func (f *facts) findNeighbours() []string {
	senders := make([]string, 0, len(f.group.Answer.Sources))
	add := func(from string) {
		if from != f.From && !slices.Contains(senders, from) {
			senders = append(senders, from)
		}
	}
	for _, source := range f.group.Answer.Sources {
		if source.Relay == f.sender.Relay && source.Participant != f.From {
			senders = append(senders, source.Participant)
		}
	}
	// Others' reports show who sends, even if their own do not.
	for _, from := range f.others {
		if f.search.Senders[from].ReportedOn(f.Span) {
			continue
		}
		if said := f.statsOf(from); !said.Reported && said.Relay == f.sender.Relay && said.Relay != "" {
			add(from)
		}
	}
	if f.self.Reported && f.Link.Relay == f.sender.Relay {
		add(f.viewer)
	}
	return senders
}

// Facts from the round trips of the others on it.

// peerLinks returns the sampled sessions on a relay, but for the sender's own.
func (f *facts) peerLinks(relay string) []episode.PeerLink {
	return slices.DeleteFunc(slices.Clone(f.peersOn(relay)), func(p episode.PeerLink) bool {
		return p.Session.Participant == f.From || !p.Timed
	})
}

// peerDelays counts as hit the peers on the sender's relay whose round trip rose.
func (f *facts) peerDelays() votes { return f.delaysOn(f.sender.Relay) }

func (f *facts) delaysOn(relay string) (v votes) {
	// The sample is of those who were frozen at one instant. If few of those hit were, they had trouble of their own.
	hit := max(f.count(f.From, on(relay)).hit, f.fates(f.From, on(relay))[window.Grazed])
	if 2*len(f.peersOn(relay)) < min(episode.SampledPeers, hit) {
		return v
	}
	for _, p := range f.peerLinks(relay) {
		switch {
		case p.TimerLate || p.UsualRTT == 0:
		case f.sharesDelay(&p):
			v.hit++
		case !p.WaitedAlready():
			v.spared++
		}
	}
	return v
}

// sharesDelay reports whether a peer's round trip rose. If the sender waited in a queue on the same relay, it must have risen then, and by a good part as much.
// A busy machine answers a check late now and then, and a long episode holds many.
func (f *facts) sharesDelay(peer *episode.PeerLink) bool {
	s := &f.sender
	if peer.Relay != s.Relay || !s.Queued() {
		return peer.Delayed()
	}
	way := peer.Link
	if s.QueuedAt != 0 {
		way = peer.Around(clock.Instant(s.QueuedAt).Widen(longestCheckGapMs, longestCheckGapMs+sameStartMs))
	}
	return way.Delayed() && sameQueueShare*(way.RTT-way.UsualRTT) >= s.RTT-s.UsualRTT
}

// peersDelayed: the round trips of most others on the relay rose, which one sender's uplink cannot cause.
func peersDelayed(f *facts) bool {
	delays := f.peerDelays()
	return delays.most() && (delays.hit > 1 || f.sender.Queued())
}

// peersDelaysAreUsual: their round trips rose now and then before the episode too, and not far more often or further in it. Over a long one, that touches most of them.
func peersDelaysAreUsual(f *facts) bool {
	var during, before episode.Delays
	for _, p := range f.peerLinks(f.sender.Relay) {
		d, b := p.Delays()
		during, before = during.Plus(d), before.Plus(b)
	}
	return during.MostMs <= 2*before.MostMs && stat.Percent(during.Some, during.Of) < settledHitPercent && during.Some*before.Of < unusualDelayShare*before.Some*during.Of
}

// fewPeersDelayed: most others' round trips stayed as they were, and no more rose than of those with trouble of their own.
// A relay that only pauses now and then delays just the checks that fall in a pause.
func fewPeersDelayed(f *facts) bool {
	delays := f.peerDelays()
	return delays.cleared() && (delays.hit < 2 || !delays.atLeast(settledHitPercent))
}

// allPeersDelayed: several others' round trips rose, and nobody's stayed as it was.
func allPeersDelayed(f *facts) bool {
	delays := f.peerDelays()
	return delays.hit >= episode.Several && delays.spared == 0
}

// peerAnswers adds up how often the relay answered peers who got no media. Its Ms is the longest of theirs.
func (f *facts) peerAnswers() (all episode.Answers, peers int) {
	for _, p := range f.peerLinks(f.sender.Relay) {
		all, peers = episode.Answers{Seen: all.Seen + p.Seen, Due: all.Due + p.Due, Ms: max(all.Ms, p.Ms)}, peers+1
	}
	return all, peers
}

func answered(a episode.Answers) bool { return a.Seen > 0 && a.Seen*strayAnswerShare >= a.Due }

// answeredAsUsual reports whether many answers were due, and so many came that no large part of the relay had stopped.
func answeredAsUsual(a episode.Answers) bool {
	return a.Due >= 1000*convictingAnswers && stat.Percent(a.Seen, a.Due) >= usualAnswersPercent
}

// peersAnswered: their round trips went on changing while the stream was out.
func peersAnswered(f *facts) bool {
	all, _ := f.peerAnswers()
	return answered(all)
}

// answerMayBeAtEdge: only the sender's silence shows the outage, so it is roughly dated, and a single answer may lie just outside it.
func answerMayBeAtEdge(f *facts) bool {
	all, _ := f.peerAnswers()
	return (!f.Outage || f.Viewer == nil && !f.Speech) && !f.Dark[report.Video] && all.Seen < 1000*tellingAnswers
}

// peersGotSome: what an audience's counts show as an outage left its sampled viewers some packets in every report, and so was heavy loss.
func peersGotSome(f *facts) bool {
	dark, peers := f.peerAnswers()
	return f.Viewer == nil && f.LossFirst && peers > 0 && dark.Ms == 0
}

// peersUnanswered: their round trips stood still for far longer than chance explains.
// One peer's may, as their own link could have failed with the sender's.
func peersUnanswered(f *facts) bool {
	all, peers := f.peerAnswers()
	if peers < 2 {
		return false
	}
	// The peer who was out for longest may have had a fault of their own, so the next one says for how long the relay was silent.
	byTime := slices.SortedFunc(slices.Values(f.peerLinks(f.sender.Relay)), func(a, b episode.PeerLink) int { return cmp.Compare(b.Ms, a.Ms) })
	all.Ms = byTime[1].Ms
	throughout := 2*(all.Ms+lingersMs) >= min(f.CoreSpan().Length(), episode.PeersMs)
	due := int64(convictingAnswers)
	if all.Ms < episode.LullMs {
		// In less than the time between two checks, even clockwork is a matter of chance.
		due = briefConvictingAnswers
	}
	if !slices.ContainsFunc(f.peerLinks(f.sender.Relay), func(p episode.PeerLink) bool { return p.CountsChecks }) && !f.peersWavered() {
		due = max(due, uncountedConvictingAnswers)
	}
	return !answered(all) && all.Due >= 1000*due && throughout
}

// peersWavered reports whether their round trips used to change at most checks, and so seldom stand still by chance.
func (f *facts) peersWavered() bool {
	var due, ms int64
	for _, p := range f.peerLinks(f.sender.Relay) {
		due, ms = due+p.Due, ms+p.Ms
	}
	return due*waveringMs >= 1000*ms
}

// roundTripsCannotTell: there are others on the relay who time it, but too few changes were due for their absence to mean anything.
func roundTripsCannotTell(f *facts) bool {
	all, peers := f.peerAnswers()
	return peers > 0 && all.Due < 1000*tellingAnswers
}

// peerChecks adds up the responses that the peers counted. A peer is hit if it got clearly fewer than were due.
func (f *facts) peerChecks() (all episode.Answers, short votes) {
	// The peers cost a round, and run much the same clients as these two.
	if !f.sender.CountsChecks && !f.Link.CountsChecks {
		return all, short
	}
	for _, p := range f.peerLinks(f.sender.Relay) {
		switch {
		case p.Checks.Due == 0:
			continue
		case p.Checks.Seen < p.Checks.Due:
			short.hit++
		default:
			short.spared++
		}
		all.Seen, all.Due = all.Seen+p.Checks.Seen, all.Due+p.Checks.Due
	}
	return all, short
}

// peersLostChecks: the relay left so many of the others' checks unanswered as chance does not explain. One sender's uplink loses none of them.
func peersLostChecks(f *facts) bool {
	all, short := f.peerChecks()
	lost := (all.Due - all.Seen) / 1000
	beyondChance := all.Due >= 1000*tellingChecks && lost*lost >= episode.Several*int64(short.hit+short.spared)
	if short.hit < episode.Several || !short.most() || stat.Percent(all.Seen, all.Due) > lossyChecksPercent || !beyondChance {
		return false
	}
	// If they had an outage and this is none, theirs is another fault.
	dark, _ := f.peerAnswers()
	return dark.Ms == 0 || f.Outage || senderLostNearlyAll(f)
}

// peersCheckedAsUsual: it answered nearly all of many checks, which a relay that lost as much as the sender did would not.
func peersCheckedAsUsual(f *facts) bool {
	all, _ := f.peerChecks()
	return all.Due >= 2*1000*tellingChecks && stat.Percent(all.Seen, all.Due) >= 100-privatePercent*2
}

// peersTimedAsUsual: their round trips changed nearly as often as before. A relay that loses most packets answers too few checks for that.
func peersTimedAsUsual(f *facts) bool {
	var all episode.Answers
	for _, p := range f.peerLinks(f.sender.Relay) {
		all.Seen, all.Due = all.Seen+p.Throughout.Seen, all.Due+p.Throughout.Due
	}
	return answeredAsUsual(all)
}
