package rules

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// facts judges one episode. It walks down the tree from the sender, and stops at
// the smallest part that explains who was hit and who was spared.
type facts struct {
	*episode.Episode
	answer   *window.ProbeAnswer
	bySender map[string][]window.Outcome
	// others lists every other sender that the room had then, the viewer included.
	others []string
	// all is every episode of the ticket.
	all     []*episode.Episode
	senders map[string]*episode.Sender
	sender  episode.SenderStats
	// ownTicket says that the sender asked. outlasts says that the episode goes on past what may be read.
	ownTicket, outlasts bool
	stats               map[string]episode.SenderStats
	// self is the viewer's account of their own sending.
	self episode.SenderStats
}

// result is what a trial found.
type result struct {
	verdict.Blame
	rule     rule
	suspects []verdict.Blame
}

func (q *evaluation) factsOf(s *episode.Episode, h *episode.Group) *facts {
	t := &facts{
		Episode: s, answer: h.Answer, all: q.Episodes, senders: q.Senders, bySender: map[string][]window.Outcome{},
		ownTicket: s.From == q.Person, outlasts: s.Span.To >= q.Reads.To-window.Reach-episode.LullMs,
	}
	for _, o := range h.Answer.Outcomes {
		t.bySender[o.From] = append(t.bySender[o.From], o)
	}
	t.others = append(slices.Collect(maps.Keys(t.bySender)), s.Intact...)
	for _, twin := range h.Episodes {
		t.others = append(t.others, twin.From)
	}
	slices.Sort(t.others)
	t.others = slices.DeleteFunc(slices.Compact(t.others), func(from string) bool { return from == s.From })
	t.stats = map[string]episode.SenderStats{}
	t.sender = t.statsOf(s.From)
	if s.Viewer != nil {
		t.self = t.statsOf(s.Viewer.Session.Participant)
	}
	return t
}

func (t *facts) statsOf(from string) episode.SenderStats {
	if said, known := t.stats[from]; known {
		return said
	}
	span := t.CoreSpan()
	if t.Viewer == nil {
		span = t.Span
	}
	if t.Coarse {
		span = span.Cover(t.Reported())
	}
	blur := max(0, t.ErrMs-episode.VagueErrMs/2)
	said := t.senders[from].Stats(span, blur, t.Outage, t.Cut, t.Midway)
	if t.Coarse {
		// The loss may lie anywhere in a long report, so only an account of all of it clears the sender.
		said.Complete = said.Complete && t.senders[from].ReportedOn(span) && t.senders[from].ReportedOn(clock.Span{From: span.To - episode.LongMs, To: span.To})
	}
	// Loss is a share of the packets sent while it lasted, however vaguely that is placed.
	said.LossPercent = min(100, said.LossPercent*(span.Length()+2*blur)/max(1, t.CoreSpan().Length()))
	t.stats[from] = said
	return said
}

func (t *facts) blameSender(cause verdict.Cause, r rule) result {
	return result{Blame: verdict.Blame{Side: verdict.Sender, Cause: cause, Culprit: t.From}, rule: r}
}

func blameRelay(relay string, r rule) result {
	return result{Blame: verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: relay}, rule: r}
}

func (t *facts) blameViewer(cause verdict.Cause, r rule) result {
	blame := verdict.Blame{Side: verdict.Viewer, Cause: cause}
	if t.Viewer != nil {
		blame.Culprit = t.Viewer.Session.Participant
	}
	return result{Blame: blame, rule: r}
}

// undecided names the sides that fit equally well. The relay that it means is the viewer's, unless the sender is a suspect.
func (t *facts) undecided(r rule, sides ...verdict.Side) result {
	found := result{Blame: verdict.Blame{Side: verdict.Inconclusive}, rule: r}
	for _, side := range sides {
		suspect := blameRelay(t.Link.Relay, r)
		switch {
		case side == verdict.Sender:
			suspect = t.blameSender(verdict.Uplink, r)
		case side == verdict.Viewer:
			suspect = t.blameViewer(verdict.Downlink, r)
		case sides[0] == verdict.Sender && t.sender.Relay != "" && t.count(t.From, beside(t.Link.Relay)).most():
			suspect = blameRelay(t.sender.Relay, r)
		}
		found.suspects = append(found.suspects, suspect.Blame)
	}
	return found
}

func (t *facts) judge() result {
	audience := t.countWithOwn(t.From, anywhere)
	if t.slowDecoder() && (audience.hit < episode.Several || !audience.most()) {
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
func (t *facts) hurtByUnseenUplink() bool {
	unseen := t.CountsLoss && !t.Lossy && !t.Outage && !t.Speech || t.Uncounted && t.CoreSpan().Length() <= unseenOutageMs
	return t.Viewer != nil && unseen && !t.Link.Queued() && t.sender.LossPercent >= episode.SeverePercent
}

// heldUpAtSource reports whether the stream came late but whole, while packets queued on the sender's link and not on the viewer's.
// Witnesses who book no freeze show nothing of that.
func (t *facts) heldUpAtSource(audience votes) bool {
	return t.Viewer != nil && t.Jittery && !t.Lossy && !t.Outage && t.sender.Queued() && t.Link.UsualRTT > 0 && !t.Link.Queued() &&
		!t.lostOthers() && (t.Uncounted || audience.most())
}

// ownedUp reports whether the sender lost about as much as the viewer did, and the viewer lost nobody else.
// No viewer gets what never reached the relay, so the few who claim to have been fine are not believed.
func (t *facts) ownedUp() bool {
	fates := t.fates(t.From, anywhere)
	return t.Viewer != nil && t.sender.LossPercent >= max(episode.SeverePercent, t.HarmPercent/2) && !t.lostOthers() && !t.Link.Queued() &&
		t.ErrMs <= episode.VagueErrMs && !t.Coarse && fates[window.Clean] < episode.Several && fates[window.Partly] == 0
}

// severe reports whether the fault was too heavy for anyone behind it to be spared.
// A picture that stops because the encoder does is not, as browsers differ in what they make of it.
func (t *facts) severe() bool {
	return t.Episode.Severe() && (t.Speech || t.Lossy || !t.sender.FramesCollapsed)
}

// slowDecoder reports whether the picture reached the viewer's device and got no further.
func (t *facts) slowDecoder() bool {
	// A starved app answers late, so its round trip rises as if packets were queued.
	if t.Link.TimerLate && t.CountsLoss && !t.Lossy && !t.Dark[report.Audio] {
		return true
	}
	slight := t.Lagging && !t.Speech && t.LossPercent < 2*episode.PathLossPercent
	if t.Viewer == nil || t.Lossy && !slight || t.Outage || t.Speech && t.Short[report.Audio] || t.Link.Queued() {
		return false
	}
	if t.Lagging {
		return true
	}
	// Without a count of frames that arrived, the packets must vouch for them.
	return t.CountsLoss && !t.Coarse && !t.SomeLoss && !t.FramesMissing && !t.Jittery && !t.Short[report.Video] && !t.Short[report.Screen] &&
		t.sender.Reported && !t.sender.FramesFell && !t.sender.LimitedByCPU && !t.sender.Queued() && !t.sender.LossExplains(0) &&
		!t.count(t.From, anywhere).most() && !t.count(t.From, on(t.Link.Relay)).most()
}

// slowEncoder reports whether the frames were never made, whatever the witnesses' browsers made of that.
func (t *facts) slowEncoder(audience votes) bool {
	s := &t.sender
	// Browsers with no freeze counter seem spared, so it need not be most.
	if s.FramesFell && !s.LossExplains(0) && !s.Queued() && !s.LimitedByBandwidth && audience.atLeast(confirmedPercent) && t.crowdFed() && (s.LimitedByCPU || !t.Speech || t.Lossy) {
		return true
	}
	if t.Lossy || s.LossExplains(0) {
		return false
	}
	// Witnesses who book no freeze say nothing of frames that the sender never made.
	unmade := s.FramesCollapsed && (s.LimitedByCPU || (t.Uncounted || audience.hit > 1) && !t.Speech && !s.Queued() && !s.LimitedByBandwidth) || s.LimitedByCPU && s.FramesFell && t.Uncounted
	return s.FramesCollapsed && s.TimerLate && !t.Dark[report.Audio] || unmade && !t.Lagging && !t.inTransit()
}

// reachesAll reports whether the fault lies above the point where the sender's stream fans out.
func (t *facts) reachesAll(audience votes) bool {
	here, elsewhere := t.countWithOwn(t.From, on(t.Link.Relay)), t.count(t.From, beside(t.Link.Relay))
	confirmed := t.sender.LossExplains(t.HarmPercent) && (audience.hit > 1 || !t.severe() && t.sender.LossPercent >= episode.SeverePercent)
	if confirmed && audience.atLeast(confirmedPercent) {
		return !elsewhere.any() || elsewhere.atLeast(confirmedPercent)
	}
	// A mild fault shows only in browsers that count freezes. The same share on other relays clears this one.
	if t.Viewer != nil && !t.severe() && elsewhere.hit >= episode.Several && elsewhere.atLeast(confirmedPercent) && here.atLeast(confirmedPercent) {
		return true
	}
	return audience.most() && (!elsewhere.any() || here.most() && elsewhere.most())
}

// inTransit reports whether packets that the sender sent did not arrive, or came late.
func (t *facts) inTransit() bool {
	if t.Viewer == nil {
		return t.Outage || t.Speech && !t.sender.TimerLate && !t.sender.CountsLoss || t.starved() && (t.Speech || !t.sender.FramesCollapsed)
	}
	// An encoder that is short of frames does not make speech stutter.
	if t.Speech && !t.CountsLoss && !t.sender.TimerLate {
		return true
	}
	if t.Lossy || t.Jittery && !t.sender.FramesFell || t.Short[report.Audio] && (t.Outage || !t.sender.Dipped[report.Audio]) {
		return true
	}
	for _, kind := range []report.Kind{report.Video, report.Screen} {
		if t.sender.Reported && (t.Dark[kind] && !t.sender.Stopped[kind] && !t.sender.FramesCollapsed || t.Short[kind] && !t.sender.Dipped[kind] && !t.sender.FramesCollapsed) {
			return true
		}
	}
	return false
}

// atSource decides between a sender and their relay, when all who took the stream lost it.
// It declines if the witnesses are all on one relay and the sender's account clears the sender.
func (t *facts) atSource(audience votes) (result, bool) {
	s := &t.sender
	if r, failed := t.homeFailed(); failed {
		return blameRelay(s.Relay, r), true
	}
	switch {
	case s.LossExplains(t.HarmPercent):
		return t.blameSender(verdict.Uplink, ruleUplink), true
	case s.LimitedByCPU && (s.FramesCollapsed && !t.Lossy || s.FramesFell && !t.inTransit()):
		return t.blameSender(verdict.Device, ruleEncoder), true
	case s.Queued() && (!t.Link.Queued() || t.Link.Relay != s.Relay && audience.hit > 1), s.LimitedByBandwidth && s.FramesFell && !t.inTransit():
		return t.blameSender(verdict.Uplink, ruleUplink), true
	case (s.FramesFell || s.LimitedByCPU && audience.hit > 1 || s.Stopped[report.Video]) && !t.inTransit():
		return t.blameSender(verdict.Device, ruleEncoder), true
	case t.Doubtful:
		return t.undecided(ruleMaybeOff, verdict.Sender), true
	case audience.hit > 1 && s.Reported && !t.inTransit() && (t.CountsLoss || t.Viewer == nil):
		return t.undecided(ruleNoTrace, verdict.Sender, verdict.Relay), true
	case audience.hit > 1 && t.count(t.From, beside(t.Link.Relay)).any() && t.Link.Relay != "":
		return t.acrossRelays(), true
	}
	return t.onOneRelay(audience)
}

// acrossRelays decides for a fault that reached several relays, and that the sender does not own up to.
func (t *facts) acrossRelays() result {
	s := &t.sender
	switch {
	case s.Relay != "" && t.count(t.From, on(s.Relay)).cleared():
		return blameRelay(s.Relay, ruleSenderRelay)
	case s.Clean(t.HarmPercent) && t.hiddenUplinkTrouble():
		return t.blameSender(verdict.Uplink, ruleUplink)
	case s.Clean(t.HarmPercent) && s.Relay != "" && !t.neighbourGotThrough():
		return blameRelay(s.Relay, ruleSenderRelay)
	case s.Clean(t.HarmPercent):
		return t.undecided(ruleDenied, verdict.Sender, verdict.Relay)
	case !s.Reported && !s.SentUnknown && t.ownTicket && !t.serves(s.Relay) && !t.letsOut(),
		t.Outage && s.CountsLoss && s.Steady(t.CoreSpan()) && !t.outlasts:
		// Their uplink is likelier than their relay, but their next reports will tell.
		return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Relay)
	case !t.inTransit() && !t.Outage && t.CountsLoss:
		return t.blameSender(verdict.Device, ruleAllRelays)
	}
	return t.blameSender(verdict.Uplink, ruleAllRelays)
}

// hiddenUplinkTrouble reports whether a sender who counts no loss backed off, for a reason that can only be their uplink.
func (t *facts) hiddenUplinkTrouble() bool {
	if !t.sender.BackedOff && !t.sender.Throttled {
		return false
	}
	if t.Outage {
		// A relay that goes silent makes its senders back off too.
		return t.serves(t.sender.Relay)
	}
	// Some relays count loss only after repair, which hides video's but not audio's.
	return !t.sender.HasVoice || t.sender.LimitedByBandwidth
}

// onOneRelay decides for a fault whose witnesses are all on the viewer's relay, or who has none.
func (t *facts) onOneRelay(audience votes) (result, bool) {
	s := &t.sender
	clean := s.Clean(t.HarmPercent)
	switch {
	// Senders whom the viewer alone lost say nothing of one whom everybody did.
	case t.lostOthers() && (audience.hit < episode.Several || !t.serves(t.Link.Relay)), t.Link.Queued() && audience.hit == 1:
		return result{}, false
	case clean && (audience.hit > 1 || s.Throttled && !t.Outage) && t.hiddenUplinkTrouble(), !s.CountsLoss && s.BackedOff && (!t.Outage || t.serves(s.Relay)):
		return t.blameSender(verdict.Uplink, ruleUplink), true
	// Not every sender backs off under loss, so its steady bitrate is no ground to blame a relay on.
	case clean, !s.CountsLoss && s.Steady(t.CoreSpan()) && (audience.hit == 1 || t.Outage):
		return result{}, false
	case audience.hit > 1 && (t.Link.Relay == "" || t.neighbourGotThrough()) && t.whole(audience):
		return t.blameSender(verdict.Uplink, ruleOneSender), true
	case audience.hit > 1 && !t.whole(audience):
		return result{}, false
	case audience.hit > 1 || len(t.Intact) > 0:
		return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Relay), true
	}
	return t.undecided(ruleSenderUnheard, verdict.Sender, verdict.Viewer), true
}

// lostOthers reports whether the viewer lost other senders too, and got none well.
func (t *facts) lostOthers() bool {
	return len(t.Intact) == 0 && slices.ContainsFunc(t.others, func(from string) bool { return t.concurrent(from) != nil })
}

// serves reports whether a relay was delivering some other sender well.
func (t *facts) serves(relay string) bool {
	return slices.ContainsFunc(t.others, func(from string) bool { return t.countWithOwn(from, on(relay)).cleared() })
}

// neighbours lists the other senders on the sender's relay.
func (t *facts) neighbours() (senders []string) {
	for _, source := range t.answer.Sources {
		if source.Relay == t.sender.Relay && source.Participant != t.From && !slices.Contains(senders, source.Participant) {
			senders = append(senders, source.Participant)
		}
	}
	// Others' reports show who sends, even if their own do not.
	for _, from := range t.others {
		if said := t.statsOf(from); !said.Reported && said.Relay == t.sender.Relay && said.Relay != "" && !slices.Contains(senders, from) {
			senders = append(senders, from)
		}
	}
	if t.self.Reported && t.Link.Relay == t.sender.Relay {
		senders = append(senders, t.Viewer.Session.Participant)
	}
	return senders
}

// neighbourGotThrough reports whether another sender on the sender's relay reached the viewer's relay well.
func (t *facts) neighbourGotThrough() bool {
	if t.sender.Relay == "" || t.sender.SentUnknown && t.sender.Relay == t.Link.Relay {
		return t.serves(t.Link.Relay)
	}
	return slices.ContainsFunc(t.neighbours(), func(from string) bool { return t.countWithOwn(from, on(t.Link.Relay)).cleared() })
}
