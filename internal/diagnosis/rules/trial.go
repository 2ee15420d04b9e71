package rules

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// trial judges one strand. It walks down the tree from the sender, and stops at
// the smallest part that explains who was hit and who was spared.
type trial struct {
	*strand
	answer   *window.ProbeAnswer
	bySender map[string][]window.Outcome
	// others lists every other sender that the room had then, the viewer included.
	others []string
	// all is every strand of the ticket.
	all     []*strand
	sources map[string]*source
	sender  testimony
	// ownTicket says that the sender asked. outlasts says that the episode goes on past what may be read.
	ownTicket, outlasts bool
	testimonies         map[string]testimony
	// self is the viewer's account of their own sending.
	self testimony
}

// ruling is what a trial found.
type ruling struct {
	verdict.Blame
	rule     rule
	suspects []verdict.Blame
}

func (q *inquiry) newTrial(s *strand, h *hearing) *trial {
	t := &trial{
		strand: s, answer: h.answer, all: q.strands, sources: q.sources, bySender: map[string][]window.Outcome{},
		ownTicket: s.from == q.person, outlasts: s.span.To >= q.reads.To-window.Reach-lullMs,
	}
	for _, o := range h.answer.Outcomes {
		t.bySender[o.From] = append(t.bySender[o.From], o)
	}
	t.others = append(slices.Collect(maps.Keys(t.bySender)), s.intact...)
	for _, twin := range h.strands {
		t.others = append(t.others, twin.from)
	}
	slices.Sort(t.others)
	t.others = slices.DeleteFunc(slices.Compact(t.others), func(from string) bool { return from == s.from })
	t.testimonies = map[string]testimony{}
	t.sender = t.testimonyOf(s.from)
	if s.viewer != nil {
		t.self = t.testimonyOf(s.viewer.Session.Participant)
	}
	return t
}

func (t *trial) testimonyOf(from string) testimony {
	if said, known := t.testimonies[from]; known {
		return said
	}
	span := t.coreSpan()
	if t.viewer == nil {
		span = t.span
	}
	if t.coarse {
		span = span.Cover(t.reported())
	}
	blur := max(0, t.errMs-vagueErrMs/2)
	said := t.sources[from].testify(span, blur, t.outage, t.cut, t.midway)
	if t.coarse {
		// The loss may lie anywhere in a long report, so only an account of all of it clears the sender.
		said.complete = said.complete && t.sources[from].hears(span) && t.sources[from].hears(clock.Span{From: span.To - longMs, To: span.To})
	}
	// Loss is a share of the packets sent while it lasted, however vaguely that is placed.
	said.lossPercent = min(100, said.lossPercent*(span.Length()+2*blur)/max(1, t.coreSpan().Length()))
	t.testimonies[from] = said
	return said
}

func (t *trial) blameSender(cause verdict.Cause, r rule) ruling {
	return ruling{Blame: verdict.Blame{Side: verdict.Sender, Cause: cause, Culprit: t.from}, rule: r}
}

func blameRelay(relay string, r rule) ruling {
	return ruling{Blame: verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: relay}, rule: r}
}

func (t *trial) blameViewer(cause verdict.Cause, r rule) ruling {
	blame := verdict.Blame{Side: verdict.Viewer, Cause: cause}
	if t.viewer != nil {
		blame.Culprit = t.viewer.Session.Participant
	}
	return ruling{Blame: blame, rule: r}
}

// undecided names the sides that fit equally well. The relay that it means is the viewer's, unless the sender is a suspect.
func (t *trial) undecided(r rule, sides ...verdict.Side) ruling {
	found := ruling{Blame: verdict.Blame{Side: verdict.Inconclusive}, rule: r}
	for _, side := range sides {
		suspect := blameRelay(t.link.relay, r)
		switch {
		case side == verdict.Sender:
			suspect = t.blameSender(verdict.Uplink, r)
		case side == verdict.Viewer:
			suspect = t.blameViewer(verdict.Downlink, r)
		case sides[0] == verdict.Sender && t.sender.relay != "" && t.poll(t.from, beside(t.link.relay)).most():
			suspect = blameRelay(t.sender.relay, r)
		}
		found.suspects = append(found.suspects, suspect.Blame)
	}
	return found
}

func (t *trial) judge() ruling {
	audience := t.pollWithOwn(t.from, anywhere)
	if t.slowDecoder() && (audience.hit < several || !audience.most()) {
		return t.blameViewer(verdict.Device, ruleDecoder)
	}
	if t.slowEncoder(audience) {
		return t.blameSender(verdict.Device, ruleEncoder)
	}
	if t.reachesAll(audience) {
		if found, ok := t.atSource(audience); ok {
			return found
		}
	}
	if t.hurtByUnseenUplink() || t.ownedUp() || t.heldUpAtSource(audience) {
		return t.blameSender(verdict.Uplink, ruleUplink)
	}
	return t.downstream()
}

// hurtByUnseenUplink reports whether the viewer froze with nothing wrong on their own way, while the sender lost heavily.
// The relay's repairs hide that loss from all viewers, so those with no freeze counter seem spared. So they do in a short outage.
func (t *trial) hurtByUnseenUplink() bool {
	unseen := t.countsLoss && !t.lossy && !t.outage && !t.speech || t.unbooked && t.coreSpan().Length() <= unseenOutageMs
	return t.viewer != nil && unseen && !t.link.queued() && t.sender.lossPercent >= severePercent
}

// heldUpAtSource reports whether the stream came late but whole, while packets queued on the sender's link and not on the viewer's.
// Witnesses who book no freeze show nothing of that.
func (t *trial) heldUpAtSource(audience votes) bool {
	return t.viewer != nil && t.jittery && !t.lossy && !t.outage && t.sender.queued() && t.link.usualRTT > 0 && !t.link.queued() &&
		!t.lostOthers() && (t.unbooked || audience.most())
}

// ownedUp reports whether the sender lost about as much as the viewer did, and the viewer lost nobody else.
// No viewer gets what never reached the relay, so the few who claim to have been fine are not believed.
func (t *trial) ownedUp() bool {
	fates := t.fates(t.from, anywhere)
	return t.viewer != nil && t.sender.lossPercent >= max(severePercent, t.harmPercent/2) && !t.lostOthers() && !t.link.queued() &&
		t.errMs <= vagueErrMs && !t.coarse && fates[window.Clean] < several && fates[window.Partly] == 0
}

// severe reports whether the fault was too heavy for anyone behind it to be spared.
// A picture that stops because the encoder does is not, as browsers differ in what they make of it.
func (t *trial) severe() bool {
	return t.strand.severe() && (t.speech || t.lossy || !t.sender.collapsed)
}

// slowDecoder reports whether the picture reached the viewer's device and got no further.
func (t *trial) slowDecoder() bool {
	// A starved app answers late, so its round trip rises as if packets were queued.
	if t.link.starved && t.countsLoss && !t.lossy && !t.dark[report.Audio] {
		return true
	}
	slight := t.lagging && !t.speech && t.lossPercent < 2*pathLossPercent
	if t.viewer == nil || t.lossy && !slight || t.outage || t.speech && t.short[report.Audio] || t.link.queued() {
		return false
	}
	if t.lagging {
		return true
	}
	// Without a count of frames that arrived, the packets must vouch for them.
	return t.countsLoss && !t.coarse && !t.grazed && !t.unfed && !t.jittery && !t.short[report.Video] && !t.short[report.Screen] &&
		t.sender.heard && !t.sender.faltered && !t.sender.cpu && !t.sender.queued() && !t.sender.lostEnough(0) &&
		!t.poll(t.from, anywhere).most() && !t.poll(t.from, on(t.link.relay)).most()
}

// slowEncoder reports whether the frames were never made, whatever the witnesses' browsers made of that.
func (t *trial) slowEncoder(audience votes) bool {
	s := &t.sender
	// Browsers with no freeze counter seem spared, so it need not be most.
	if s.faltered && !s.lostEnough(0) && !s.queued() && !s.bandwidth && audience.atLeast(confirmedPercent) && t.crowdFed() && (s.cpu || !t.speech || t.lossy) {
		return true
	}
	if t.lossy || s.lostEnough(0) {
		return false
	}
	// Witnesses who book no freeze say nothing of frames that the sender never made.
	unmade := s.collapsed && (s.cpu || (t.unbooked || audience.hit > 1) && !t.speech && !s.queued() && !s.bandwidth) || s.cpu && s.faltered && t.unbooked
	return s.collapsed && s.starved && !t.dark[report.Audio] || unmade && !t.lagging && !t.inTransit()
}

// reachesAll reports whether the fault lies above the point where the sender's stream fans out.
func (t *trial) reachesAll(audience votes) bool {
	here, elsewhere := t.pollWithOwn(t.from, on(t.link.relay)), t.poll(t.from, beside(t.link.relay))
	confirmed := t.sender.lostEnough(t.harmPercent) && (audience.hit > 1 || !t.severe() && t.sender.lossPercent >= severePercent)
	if confirmed && audience.atLeast(confirmedPercent) {
		return !elsewhere.any() || elsewhere.atLeast(confirmedPercent)
	}
	// A mild fault shows only in browsers that count freezes. The same share on other relays clears this one.
	if t.viewer != nil && !t.severe() && elsewhere.hit >= several && elsewhere.atLeast(confirmedPercent) && here.atLeast(confirmedPercent) {
		return true
	}
	return audience.most() && (!elsewhere.any() || here.most() && elsewhere.most())
}

// inTransit reports whether packets that the sender sent did not arrive, or came late.
func (t *trial) inTransit() bool {
	if t.viewer == nil {
		return t.outage || t.speech && !t.sender.starved && !t.sender.countsLoss || t.starved() && (t.speech || !t.sender.collapsed)
	}
	// An encoder that is short of frames does not make speech stutter.
	if t.speech && !t.countsLoss && !t.sender.starved {
		return true
	}
	if t.lossy || t.jittery && !t.sender.faltered || t.short[report.Audio] && (t.outage || !t.sender.dipped[report.Audio]) {
		return true
	}
	for _, kind := range []report.Kind{report.Video, report.Screen} {
		if t.sender.heard && (t.dark[kind] && !t.sender.stopped[kind] && !t.sender.collapsed || t.short[kind] && !t.sender.dipped[kind] && !t.sender.collapsed) {
			return true
		}
	}
	return false
}

// atSource decides between a sender and their relay, when all who took the stream lost it.
// It declines if the witnesses are all on one relay and the sender's account clears the sender.
func (t *trial) atSource(audience votes) (ruling, bool) {
	s := &t.sender
	if r, failed := t.homeFailed(); failed {
		return blameRelay(s.relay, r), true
	}
	switch {
	case s.lostEnough(t.harmPercent):
		return t.blameSender(verdict.Uplink, ruleUplink), true
	case s.cpu && (s.collapsed && !t.lossy || s.faltered && !t.inTransit()):
		return t.blameSender(verdict.Device, ruleEncoder), true
	case s.queued() && (!t.link.queued() || t.link.relay != s.relay && audience.hit > 1), s.bandwidth && s.faltered && !t.inTransit():
		return t.blameSender(verdict.Uplink, ruleUplink), true
	case (s.faltered || s.cpu && audience.hit > 1 || s.stopped[report.Video]) && !t.inTransit():
		return t.blameSender(verdict.Device, ruleEncoder), true
	case t.doubtful:
		return t.undecided(ruleMaybeOff, verdict.Sender), true
	case audience.hit > 1 && s.heard && !t.inTransit() && (t.countsLoss || t.viewer == nil):
		return t.undecided(ruleNoTrace, verdict.Sender, verdict.Relay), true
	case audience.hit > 1 && t.poll(t.from, beside(t.link.relay)).any() && t.link.relay != "":
		return t.acrossRelays(), true
	}
	return t.onOneRelay(audience)
}

// acrossRelays decides for a fault that reached several relays, and that the sender does not own up to.
func (t *trial) acrossRelays() ruling {
	s := &t.sender
	switch {
	case s.relay != "" && t.poll(t.from, on(s.relay)).cleared():
		return blameRelay(s.relay, ruleSenderRelay)
	case s.clean(t.harmPercent) && t.hiddenUplinkTrouble():
		return t.blameSender(verdict.Uplink, ruleUplink)
	case s.clean(t.harmPercent) && s.relay != "" && !t.neighbourGotThrough():
		return blameRelay(s.relay, ruleSenderRelay)
	case s.clean(t.harmPercent):
		return t.undecided(ruleDenied, verdict.Sender, verdict.Relay)
	case !s.heard && !s.reticent && t.ownTicket && !t.serves(s.relay) && !t.letsOut(),
		t.outage && s.countsLoss && s.steady(t.coreSpan()) && !t.outlasts:
		// Their uplink is likelier than their relay, but their next reports will tell.
		return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Relay)
	case !t.inTransit() && !t.outage && t.countsLoss:
		return t.blameSender(verdict.Device, ruleAllRelays)
	}
	return t.blameSender(verdict.Uplink, ruleAllRelays)
}

// hiddenUplinkTrouble reports whether a sender who counts no loss backed off, for a reason that can only be their uplink.
func (t *trial) hiddenUplinkTrouble() bool {
	if !t.sender.backedOff && !t.sender.throttled {
		return false
	}
	if t.outage {
		// A relay that goes silent makes its senders back off too.
		return t.serves(t.sender.relay)
	}
	// Some relays count loss only after repair, which hides video's but not audio's.
	return !t.sender.hasVoice || t.sender.bandwidth
}

// onOneRelay decides for a fault whose witnesses are all on the viewer's relay, or who has none.
func (t *trial) onOneRelay(audience votes) (ruling, bool) {
	s := &t.sender
	clean := s.clean(t.harmPercent)
	switch {
	// Senders whom the viewer alone lost say nothing of one whom everybody did.
	case t.lostOthers() && (audience.hit < several || !t.serves(t.link.relay)), t.link.queued() && audience.hit == 1:
		return ruling{}, false
	case clean && (audience.hit > 1 || s.throttled && !t.outage) && t.hiddenUplinkTrouble(), !s.countsLoss && s.backedOff && (!t.outage || t.serves(s.relay)):
		return t.blameSender(verdict.Uplink, ruleUplink), true
	// Not every sender backs off under loss, so its steady bitrate is no ground to blame a relay on.
	case clean, !s.countsLoss && s.steady(t.coreSpan()) && (audience.hit == 1 || t.outage):
		return ruling{}, false
	case audience.hit > 1 && (t.link.relay == "" || t.neighbourGotThrough()) && t.whole(audience):
		return t.blameSender(verdict.Uplink, ruleOneSender), true
	case audience.hit > 1 && !t.whole(audience):
		return ruling{}, false
	case audience.hit > 1 || len(t.intact) > 0:
		return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Relay), true
	}
	return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Viewer), true
}

// lostOthers reports whether the viewer lost other senders too, and got none well.
func (t *trial) lostOthers() bool {
	return len(t.intact) == 0 && slices.ContainsFunc(t.others, func(from string) bool { return t.twin(from) != nil })
}

// serves reports whether a relay was delivering some other sender well.
func (t *trial) serves(relay string) bool {
	return slices.ContainsFunc(t.others, func(from string) bool { return t.pollWithOwn(from, on(relay)).cleared() })
}

// neighbours lists the other senders on the sender's relay.
func (t *trial) neighbours() (senders []string) {
	for _, source := range t.answer.Sources {
		if source.Relay == t.sender.relay && source.Participant != t.from && !slices.Contains(senders, source.Participant) {
			senders = append(senders, source.Participant)
		}
	}
	// Others' reports show who sends, even if their own do not.
	for _, from := range t.others {
		if said := t.testimonyOf(from); !said.heard && said.relay == t.sender.relay && said.relay != "" && !slices.Contains(senders, from) {
			senders = append(senders, from)
		}
	}
	if t.self.heard && t.link.relay == t.sender.relay {
		senders = append(senders, t.viewer.Session.Participant)
	}
	return senders
}

// neighbourGotThrough reports whether another sender on the sender's relay reached the viewer's relay well.
func (t *trial) neighbourGotThrough() bool {
	if t.sender.relay == "" || t.sender.reticent && t.sender.relay == t.link.relay {
		return t.serves(t.link.relay)
	}
	return slices.ContainsFunc(t.neighbours(), func(from string) bool { return t.pollWithOwn(from, on(t.link.relay)).cleared() })
}
