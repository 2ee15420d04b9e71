package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// finding is one fault: the episodes, of the same time, that have one culprit.
type finding struct {
	result
	// facts and group are those of its costliest episode.
	facts    *facts
	group    *episode.Group
	episodes []*episode.Episode
	span     clock.Span
	// sign is, if an uplink is blamed, what shows that its relay worked.
	sign sign
	// capped says that the sender's own reports show a cap, which is blamed on the uplink with no such sign.
	capped bool
	// strangersRefused says that the viewer never connected, and nor did people on other networks.
	strangersRefused bool
	// turnouts counts those compared, once the witnesses have been called.
	turnouts []window.Turnout
}

// cost is what one person lost: an audience's episodes on several relays do not add up.
func (f *finding) cost(span clock.Span) int64 {
	var own int64
	byRelay := map[string]int64{}
	var audience int64
	for _, s := range f.episodes {
		if s.Viewer != nil {
			own += s.Cost(span)
			continue
		}
		byRelay[s.Link.Relay] += s.Cost(span)
		audience = max(audience, byRelay[s.Link.Relay])
	}
	return max(own, audience)
}

// costliestEpisode is the most that it cost of any one sender.
func (f *finding) costliestEpisode(span clock.Span) (ms int64) {
	for _, s := range f.episodes {
		ms = max(ms, s.Cost(span))
	}
	return ms
}

// hasMarksOfTwo reports whether it is undecided because two faults may have run into each other.
func (f *finding) hasMarksOfTwo() bool {
	return f.rule == ruleContested || f.rule == ruleOwnLinkToo || f.rule.name == ruleOtherMarks.name || f.branch == branchEitherEnd
}

func (f *finding) senders() []string {
	var senders []string
	for _, s := range f.episodes {
		senders = append(senders, s.From)
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// lostAlike is the episodes that the same people had. A person's own stream, which their audience lost meanwhile, is not among what they lost.
func (f *finding) lostAlike() []*episode.Episode {
	return slices.DeleteFunc(slices.Clone(f.episodes), func(s *episode.Episode) bool { return (s.Viewer == nil) != (f.facts.Viewer == nil) })
}

// sendersLost is those whom the same people lost.
func (f *finding) sendersLost() []string {
	alike := finding{episodes: f.lostAlike()}
	return alike.senders()
}

// compare puts the groups to the room, but for the probes that earlier ones asked.
// The first usually decides, so it lists its witnesses. In a small room all do, as that costs less than asking again.
func (q *evaluation) compare(groups, earlier []*episode.Group, witnesses int) error {
	for i, h := range groups {
		h.Probe = q.ProbeFor(h.Episodes[0], h.Episodes)
		if i == 0 || !q.Crowded {
			h.Probe.Witnesses = witnesses
		}
	}
	if q.Crowded && earlier == nil {
		q.askAhead(groups)
	}
	return q.Compare(groups, earlier, q.likelyPeers(groups))
}

// classify decides each episode of groups that were compared, and returns the findings, worst first.
func (q *evaluation) classify(groups []*episode.Group, draw tilt) ([]*finding, error) {
	var findings []*finding
	for _, g := range groups {
		outcomes := q.outcomesOf(g, draw)
		for _, e := range g.Episodes {
			if err := q.Late(); err != nil {
				return nil, err
			}
			findings = append(findings, &finding{facts: q.factsOf(e, g, outcomes), group: g, episodes: []*episode.Episode{e}, span: e.Span})
		}
	}
	if err := q.decideAll(findings); err != nil {
		return nil, err
	}
	if err := q.heedHearsay(findings); err != nil {
		return nil, err
	}
	if err := q.heedSurveys(findings); err != nil {
		return nil, err
	}
	q.Unwitnessed = q.Unwitnessed || slices.ContainsFunc(findings, (*finding).audienceUnheard)
	findings = slices.DeleteFunc(findings, func(f *finding) bool {
		// A long or vaguely placed report reaches into the span with trouble that the witnesses may place after it.
		f.date()
		return !q.concerns(f) || vaguelyPlaced(f.facts) && f.span.From >= q.Span.To
	})
	heedDeadDownlink(findings)
	findings = combine(findings)
	for _, f := range findings {
		if f.relayUnproven() && !f.capped {
			f.result = unprovenUplink.decide(f.facts)
		}
		if f.rule == ruleSenderUnheard {
			f.rule = f.facts.unheardInWords()
		}
	}
	judged := slices.Clone(findings)
	stat.SortByWeight(findings, func(f *finding) int64 {
		return episode.Weight(f.cost(q.Span)+q.overshadowed(f, judged), f.rule == ruleMaybeOff || f.rule == ruleUnsureSwitch || f.rule == ruleOnlyViewerHit)
	})
	if len(findings) > 0 {
		findings[0].heedRivals(findings[1:], q.Span)
	}
	return findings, nil
}

// heedRivals takes the blame back if a relay and another culprit cost about as much in the same seconds.
// What two faults lost together is put down to one of them, so that a small lead is not to be trusted.
// A relay that failed the viewer on every sender is in doubt for one sender's own fault only if that cost more, and was far longer.
func (f *finding) heedRivals(lesser []*finding, span clock.Span) {
	for _, o := range lesser {
		together := o.span.Widen(0, firstMomentMs).Overlaps(f.span) || o.span.Widen(firstMomentMs, 0).Overlaps(f.span)
		rivals := o.Side == verdict.Relay || f.Side == verdict.Relay && (o.Side == verdict.Viewer || o.cost(span) > f.cost(span) && o.span.Length() > 2*f.span.Length())
		if rivals && !f.bothHitCrowds(o) && f.Culprit != "" && o.Culprit != f.Culprit && together && 3*o.cost(span) >= 2*f.cost(span) {
			f.result = result{Blame: verdict.Blame{Side: verdict.Inconclusive}, branch: "two-at-once", rule: ruleTwoAtOnce, suspects: []verdict.Blame{f.Blame, o.Blame}}
		}
	}
}

// bothHitCrowds reports whether two faults were each shared by a multitude. Their witnesses then prove and date both, and neither hides the other.
func (f *finding) bothHitCrowds(other *finding) bool {
	shared := func(each *finding) bool {
		return (each.Side == verdict.Relay || each.Side == verdict.Sender) && each.facts.onRelay().hit >= beyondProvider
	}
	return shared(f) && shared(other)
}

// decide applies the tables, and notes what shows that a blamed sender's relay worked.
func (f *finding) decide() {
	if f.result, f.sign = f.facts.decide(), noSign; f.Cause == verdict.Uplink {
		f.sign, f.capped = f.facts.signOfWork(), capShows(f.facts)
	}
	f.strangersRefused = viewerNeverConnected(f.facts) && refusedOnSeveralNetworks(f.facts)
	if f.rule == ruleStalled && f.sign == noSign {
		f.sign = answeredPeers
	}
}

// overshadowed is what a fault of all the viewer's streams would have cost of senders who had a fault of their own then.
func (q *evaluation) overshadowed(f *finding, all []*finding) (ms int64) {
	if t := f.facts; t.Viewer == nil || len(t.Intact) > 0 || f.Side != verdict.Viewer && f.rule != ruleRelay && (f.rule != ruleRelayRooms || f.Culprit != t.Link.Relay) {
		return 0
	}
	for _, s := range q.Episodes {
		// What the viewer's own relay took is not theirs to add: that fault may be this one too.
		nearer := slices.ContainsFunc(all, func(o *finding) bool {
			return o.Side == verdict.Relay && o.Culprit == s.Link.Relay && slices.Contains(o.episodes, s)
		})
		if s.Viewer == f.facts.Viewer && !s.Doubtful && !nearer && !slices.Contains(f.senders(), s.From) {
			ms += min(s.Cost(f.span.Intersect(q.Span)), f.costliestEpisode(q.Span))
		}
	}
	for _, o := range all {
		if f.ranBeneath(o) {
			ms += min(o.cost(q.Span), f.cost(q.Span))
		}
	}
	return ms
}

// ranBeneath reports whether a fault of the viewer's link went on through an adjoining phase that is put down to the same sender's uplink.
// The viewer then waited in the same queue, or lost more than the sender did and no less than their own fault takes.
func (f *finding) ranBeneath(phase *finding) bool {
	own, then := f.facts, phase.facts
	if f.Cause != verdict.Downlink || phase.Cause != verdict.Uplink || then.Viewer != own.Viewer || !slices.Contains(f.senders(), then.From) {
		return false
	}
	if f.span.Intersect(phase.span).Length() >= firstMomentMs {
		return false
	}
	adjoins := f.span.Widen(firstMomentMs, firstMomentMs).Overlaps(phase.span)
	lostMore := then.HarmPercent >= max(own.HarmPercent, then.sender.LossPercent+strayLossPercent)
	// A hidden tile can part the two, and a queue that is older than the phase is in its usual round trip.
	queueStood := viewerQueued(own) && shareOf(own.Viewer.Reports, f.span.Cover(phase.span), queuedAbove(own.Link.UsualRTT)) >= wholePercent
	return queueStood || adjoins && (lostMore || viewerQueued(own) && viewerQueued(then))
}

// concerns reports whether a finding is an episode of the person.
// An audience's loss is the sender's episode only if their own uplink, device or relay caused it.
func (q *evaluation) concerns(f *finding) bool {
	t := f.facts
	if t.Viewer != nil {
		return !t.Hint || f.bearsOut()
	}
	audience := t.count(t.From, anywhere)
	witnessed := audience.hit > 0 || (t.watched() || t.InView) && (f.Blame == sendersDevice(t) || senderStarved(t))
	// Brief freezes with no packet missing, such as a crowd's waiting for one key frame, accuse nobody.
	traceless := !t.Speech && (f.Side == verdict.Relay && f.rule != ruleRelayRooms && !lostInTransit(t) || f.rule == ruleNoTrace && !lostForLong(t) && t.Span.Length() < 2*episode.LongMs && !pictureStopped(t))
	// The sender's trouble is judged in the part that several shared, and the rest is one viewer's.
	if t.Surrounds && blamesAnyDownlink(t) {
		return false
	}
	if traceless || !witnessed || f.Side != verdict.Sender && !restsOnOtherRooms(t) && mayBePause(t) && !senderResent(t) {
		return false
	}
	switch f.Side {
	case verdict.Relay:
		return f.Culprit == t.sender.Relay
	case verdict.Inconclusive:
		if f.rule == ruleNoTrace && nobodyGotItWhole(t) && senderMayHaveStalled(t) {
			return true // One line that stood still is likelier than all of the viewers' lines.
		}
		// A sender whose own line is accused may be among the victims, though they lost nothing.
		if troubleWasWidespread(t) && (t.audienceMayBeACohort(f.result) && (!senderQueued(t) && !blamesUplink(t) || !nobodyGotItWhole(t)) || f.rule == ruleEchoed && sendersLineWorked(t)) {
			return false
		}
		weighty := f.rule == ruleContested || f.rule == ruleBetweenRelays || f.rule == ruleOnlyViewerHit || f.rule == ruleTwoViewersHit || f.rule == ruleUnaligned && noPeerSpared(t)
		// The sender's own relay had far more bouts than the others, and only whether this was one of them is in doubt.
		weighty = weighty || f.rule == ruleChronicForSome && ownRelaysViewersAreTheAudience(t)
		// A doubt that waits only for reports to come must not pass for health.
		weighty = weighty || f.rule == ruleSparedGathering
		return f.suspected(verdict.Sender) || weighty && slices.Contains(f.suspects, sendersRelay(t))
	}
	return f.Side == verdict.Sender
}

// date takes a shared episode's start from the witnesses, if the viewer's own reports
// are too vague, or if trouble of their own came first.
func (f *finding) date() {
	t := f.facts
	onset, known := f.group.Onset()
	switch {
	case f.Side != verdict.Sender && f.Side != verdict.Relay && f.rule != ruleOffice && f.rule != ruleUplinkOrRelay:
	case !known:
		if middle, known := f.group.Middle(); known && t.ErrMs > episode.VagueErrMs && f.span.Length() < episode.ProbeMs {
			f.span = clock.Span{From: middle - f.span.Length()/2, To: middle + f.span.Length()/2}
		}
	case vaguelyPlaced(t):
		f.span = clock.Span{From: onset, To: onset + f.span.Length()}
	case t.overtaken() && f.span.Contains(onset):
		f.span.From = onset
	}
}

// combine joins the findings that are one fault. Sure findings absorb undecided ones that suspect the same culprit.
func combine(findings []*finding) (faults []*finding) {
	all := slices.Clone(findings)
	stat.SortByWeight(findings, func(f *finding) int64 { return f.precedence(all) })
	for _, f := range findings {
		i := slices.IndexFunc(faults, func(fault *finding) bool {
			return fault.span.Widen(episode.LullMs, episode.LullMs).Overlaps(f.span) && fault.covers(f)
		})
		if i < 0 {
			faults = append(faults, f)
			continue
		}
		fault := faults[i]
		if fault.yieldsTo(f) {
			fault.result, fault.facts, fault.group, fault.sign = f.result, f.facts, f.group, f.sign
		}
		fault.episodes = append(fault.episodes, f.episodes...)
		if fault.relayUnproven() && f.Cause == verdict.Uplink {
			fault.sign, fault.capped = f.sign, fault.capped || f.capped
		}
		// A viewer's own reports date an episode more exactly than an audience's seconds.
		if (f.facts.Viewer == nil) == (fault.facts.Viewer == nil) {
			fault.span = fault.span.Cover(f.span)
		}
	}
	return faults
}

// yieldsTo reports whether a fault takes the result of another episode that joins it. What other rooms show is true of a person's line
// or of a relay, whichever stream it is asked about. An episode that is dated a little differently may just miss it, so the costliest one decides.
func (f *finding) yieldsTo(other *finding) bool {
	accused, cost, own := other.facts.found, other.cost(clock.Always), f.costliestEpisode(clock.Always)
	switch {
	case f.Side == verdict.Inconclusive || f.Cause == verdict.Device:
		return false
	case other.Side != verdict.Inconclusive:
		// Of a line that failed both ways, the way that cost far more is named.
		return f.Cause == verdict.Downlink && other.Cause == verdict.Uplink && senderLostHeavily(other.facts) && cost > 2*own && other.sign != noSign
	case f.Side == verdict.Relay:
		return cost > own && (other.rule == ruleEchoed || f.rule != ruleRelayRooms && f.rule != ruleRelayDied && accused.Blame == f.Blame && (other.rule == ruleNoTrace || other.rule == ruleFewOnHealthyRelay))
	case f.facts.acquitted(rival(f.facts)):
		// A person's own reports date a fault more exactly than their audience's counts, which acquitted the relay.
		return ownTicket(f.facts) && accused.rule == ruleRelayRooms && accused.Blame == rival(f.facts) && viewerLostOwnPackets(other.facts)
	}
	return cost > own && (other.rule == ruleContested || other.branch == branchChronic || other.branch == branchChronicInward)
}

// precedence says which of a fault's findings speaks for it.
func (f *finding) precedence(all []*finding) int64 {
	switch own := f.facts.Viewer != nil; {
	case own && (f.Side == verdict.Relay || f.rule == ruleOneCall || f.rule == ruleHeldUp):
		return 4
	case f.Side == verdict.Inconclusive:
		return 0
	case own:
		return 2
	case f.speaksForBothWays(all):
		return 3
	}
	return 1
}

// speaksForBothWays reports whether an audience's loss names a fault of the sender's line that the sender suffered too.
// A line that failed both ways at once cost several viewers more than it cost its owner.
func (f *finding) speaksForBothWays(all []*finding) bool {
	severalHit := f.facts.count(f.facts.From, anywhere).hit > 1
	if f.Side != verdict.Sender || !severalHit || f.facts.mayOnlyBeDeaf() {
		return false
	}
	return !slices.ContainsFunc(all, f.followsFrom)
}

// followsFrom reports whether an audience's loss is the lesser part of a fault of the sender's own downlink.
// A browser that misses its relay's answers makes fewer frames, and after some seconds stops sending, though its uplink is whole.
// A line that fails both ways does so at once, and loses packets on the way up.
func (f *finding) followsFrom(own *finding) bool {
	downlink := verdict.Blame{Side: verdict.Viewer, Cause: verdict.Downlink, Culprit: f.Culprit}
	ofDownlink := own.facts.Viewer != nil && (own.Blame == downlink || slices.Contains(own.suspects, downlink))
	if f.facts.Viewer != nil || !ofDownlink || !own.span.Widen(0, episode.LullMs).Overlaps(f.span) {
		return false
	}
	if restsOnStall(f.facts) {
		return false // What was held up and came later had been sent.
	}
	lost, theirs := own.cost(clock.Always), f.cost(clock.Always)
	cameLater := own.span.From+lingersMs+own.facts.ErrMs < f.span.From
	return cameLater && lost > theirs || !senderLostPackets(f.facts) && lost > 2*theirs
}

func (f *finding) covers(other *finding) bool {
	switch {
	case f.Side == verdict.Relay && f.facts.Viewer != nil && ownTicket(other.facts) && other.Cause == verdict.Uplink:
		// The relay that failed this person as a viewer lost their packets too, unless it let others' out.
		return f.Culprit == other.facts.sender.Relay && episode.Alike(f.span, other.span) && !sendersRelayLetOthersOut(other.facts)
	case (f.rule == ruleOneCall || f.rule == ruleHeldUp) && ownTicket(other.facts) && other.Cause == verdict.Uplink:
		// Either of its suspects would have lost this person's packets too.
		return episode.Alike(f.span, other.span)
	case other.Side != verdict.Inconclusive:
		return f.Culprit == other.Culprit && (f.Side == verdict.Relay) == (other.Side == verdict.Relay)
	case f.Side == verdict.Inconclusive:
		sameRelay := f.rule == ruleSeveralSenders && f.facts.sender.Relay == other.facts.sender.Relay
		sameDoubt := f.facts.found.Side == verdict.Relay && f.facts.found.Blame == other.facts.found.Blame
		return sameDoubt || f.rule == other.rule && (sameRelay || slices.Equal(f.suspects, other.suspects))
	case f.Side == verdict.Relay && other.facts.control(f.Culprit).OthersHit() && other.span.From+lingersMs < f.span.From:
		// A relay that fails later does not settle what began on other relays too.
		return false
	case f.span.Intersect(other.span).Length() < firstMomentMs && other.cost(clock.Always) > 2*f.costliestEpisode(clock.Always):
		// A fault does not settle a far worse episode that only borders on it.
		return false
	case f.Side == verdict.Relay && other.rule == ruleSenderApart && 2*f.span.Intersect(other.span).Length() < other.span.Length():
		// A relay's failure does not settle a sender's loss that has other marks, and lies mostly beside it.
		return false
	case other.rule == ruleFewerFrames && f.Side != verdict.Sender:
		// No fault further on accounts for frames that were never made.
		return false
	case f.facts.Viewer == nil && other.facts.Viewer != nil && other.span.Length() > f.span.Length()+lingersMs && other.cost(clock.Always) > 2*f.cost(clock.Always):
		// What a person's audience lost for a moment does not settle what they lost themselves for far longer.
		return false
	case blackout(other.facts) && !f.facts.Outage && f.Side == verdict.Relay && other.cost(clock.Always) > f.costliestEpisode(clock.Always):
		// A relay's partial loss does not settle a costlier outage beside it.
		return false
	case f.followsFrom(other):
		// What a downlink's fault brought about does not make it the uplink's.
		return false
	case other.span.Length() > 2*(f.span.Length()+lingersMs), other.hasMarksOfTwo() &&
		(other.span.Length() > f.span.Length()+lingersMs || 2*other.cost(clock.Always) > 3*f.costliestEpisode(clock.Always)):
		// A blip does not settle a long episode beside it, nor any fault a longer or worse one that has the marks of two.
		return false
	}
	return slices.ContainsFunc(other.suspects, func(b verdict.Blame) bool { return b.Culprit == f.Culprit }) ||
		f.Side != verdict.Sender && f.facts.Viewer != nil && other.rule == ruleSenderUnheard
}

// bearsOut reports whether the room shows a fault where the viewer had only a hint of one.
// People who join together are slow to start together, so being hit alike is not enough.
func (f *finding) bearsOut() bool {
	t := f.facts
	if t.WorstMs > symptom.KeyFrameMs+episode.NoticeMs && crowdHit(t) {
		return true
	}
	switch f.Side {
	case verdict.Sender:
		return t.sender.LossExplains(t.HarmPercent) || t.sender.Queued() || f.rule == ruleEncoder && t.sender.LimitedByCPU || f.rule == ruleSource || t.joinedAFault()
	case verdict.Inconclusive:
		return (t.Undecoded || t.SiblingIntact || !t.CountsLoss && gotOtherSenders(t)) && t.WorstMs > symptom.KeyFrameMs+episode.NoticeMs || t.joinedAFault()
	case verdict.Relay:
		if f.rule == ruleRelayWithheld {
			return t.WorstMs > symptom.KeyFrameMs+episode.NoticeMs
		}
		elsewhere := t.count(t.From, beside(t.Link.Relay))
		confined := elsewhere.any() && !elsewhere.atLeast(2*privatePercent)
		return t.peers().hit >= episode.Several && (confined || t.sender.LossExplains(t.HarmPercent) || t.forestalled())
	}
	return false
}
