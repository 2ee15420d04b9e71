package rules

import (
	"fmt"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/window"
)

// figures lists the numbers behind a finding, as far as the reports have them.
func (f *finding) figures() (figures []verdict.Figure) {
	t := f.facts
	add := func(known bool, name, label string, value int64, unit string) {
		if known {
			figures = append(figures, verdict.Figure{Name: name, Label: label, Value: value, Unit: unit})
		}
	}
	here, elsewhere := t.count(t.From, on(t.Link.Relay)), t.count(t.From, beside(t.Link.Relay))
	own, s := t.Viewer != nil, &t.sender
	add(true, "lost_ms", "Lost of the worst track", t.WorstMs, "ms")
	add(own && t.CountsLoss, "viewer_loss_percent", "Packets that this person counted as lost", t.LossPercent, "%")
	add(t.Link.UsualRTT > 0, "viewer_usual_rtt_ms", "This person's usual round trip", t.Link.UsualRTT, "ms")
	add(t.Link.UsualRTT > 0, "viewer_rtt_ms", "This person's longest round trip then", t.Link.RTT, "ms")
	add(true, "relay_hit", "Others on the same relay who were hit", int64(here.hit), "")
	add(true, "relay_spared", "Others on the same relay who were spared", int64(here.spared), "")
	add(elsewhere.any(), "elsewhere_hit", "Viewers on other relays who were hit", int64(elsewhere.hit), "")
	add(elsewhere.any(), "elsewhere_spared", "Viewers on other relays who were spared", int64(elsewhere.spared), "")
	add(s.CountsLoss, "sender_lost_packets", "Packets lost on the sender's uplink", s.Lost, "")
	add(s.CountsLoss, "sender_loss_percent", "Share of the sender's worst track", s.LossPercent, "%")
	add(s.RTT > 0, "sender_usual_rtt_ms", "The sender's usual round trip", s.UsualRTT, "ms")
	add(s.RTT > 0, "sender_rtt_ms", "The sender's longest round trip then", s.RTT, "ms")
	add(s.UsualFPS > 0, "sender_usual_fps", "Frames that the sender usually encodes", s.UsualFPS, "fps")
	add(s.UsualFPS > 0, "sender_fps", "Frames that the sender encoded then", s.FPS, "fps")
	if rooms := f.otherRooms(); rooms != nil {
		add(true, "other_rooms", "Other rooms on the relay that were compared", int64(rooms.Rooms), "")
		add(true, "other_rooms_hit", "Those of them that were hit", int64(rooms.RoomsHit), "")
	}
	add(own, "clock_error_ms", "How far this person's times may be off", t.ErrMs, "ms")
	return figures
}

func (f *finding) suspected(side verdict.Side) bool {
	return slices.ContainsFunc(f.suspects, func(b verdict.Blame) bool { return b.Side == side })
}

// A party that is not to blame for an episode may have had a fault of its own in the same seconds. It is then not called cleared.

func (f *finding) hasAnotherFault(side verdict.Side) bool {
	t := f.facts
	return side == verdict.Sender && t.senderShowsAFault() && !f.explainsSendersLoss() ||
		side == verdict.Relay && slices.ContainsFunc([]string{t.Link.Relay, t.sender.Relay}, t.relaysWithAFault())
}

// explainsSendersLoss reports whether the finding accounts for what the sender's own reports and audience show.
func (f *finding) explainsSendersLoss() bool {
	return f.Side == verdict.Relay && f.Culprit == f.facts.sender.Relay || f.facts.relaysLoss
}

// senderShowsAFault reports whether the sender lost many packets at any time in the episode, or had lesser trouble and few got the stream whole.
func (f *facts) senderShowsAFault() bool {
	s := &f.sender
	whole := f.StatsOf(f.search.Senders[f.From], f.Span)
	return whole.Lost >= tellingPackets || (s.LossExplains(0) || s.Queued() || s.FramesCollapsed) && f.watched() && atMostHalfGotItWhole(f)
}

// relaysWithAFault returns a test of whether those of a relay's other rooms that were read had trouble,
// or most of its viewers in this room lost a sender whom most of the others got whole.
func (f *facts) relaysWithAFault() func(relay string) bool {
	faulty := map[string]bool{}
	for _, from := range append([]string{f.From}, f.others...) {
		f.outcomes.addConfining(faulty, from, f.discountOf(from))
	}
	// A fault that this episode spans may have been the relay's, unless the sender's reports own up to it.
	if len(f.HitMeanwhile) > 0 && !f.senderShowsAFault() {
		for _, relay := range f.HitMeanwhile {
			faulty[relay] = true
		}
	}
	return func(relay string) bool {
		rooms := f.further.rooms[f.subject(relay)]
		return faulty[relay] || rooms != nil && (rooms.FailedMs > 0 || rooms.SinglesOut || f.troubled(relay))
	}
}

// ruledOut says why it was not each side that is neither blamed nor suspected.
func (f *finding) ruledOut() (reasons []verdict.RuledOut) {
	for _, c := range []struct {
		side   verdict.Side
		reason string
	}{{verdict.Sender, f.notSender()}, {verdict.Relay, f.notRelay()}, {verdict.Viewer, f.notViewer()}} {
		if c.side != f.Side && !f.suspected(c.side) && c.reason != "" && !f.hasAnotherFault(c.side) {
			reasons = append(reasons, verdict.RuledOut{Side: c.side, Reason: c.reason})
		}
	}
	return reasons
}

func (f *finding) notSender() string {
	t := f.facts
	switch others := t.count(t.From, anywhere); {
	case f.rule == ruleDecoder, f.rule == ruleManyDecoders:
		return "The sender's packets reached this person's device."
	case others.spared > 0 && !others.atLeast(wholePercent):
		return fmt.Sprintf("%s of %s other viewers got the same sender well at that time.", number(others.spared), number(others.hit+others.spared))
	case f.rule == ruleChronicInward:
		return "The senders of the relay's other rooms were lost in the same way at other moments, and those on other relays were not."
	case t.sender.Clean(t.HarmPercent):
		return "The sender's own reports show no loss on the way to their relay."
	case t.relaysLoss:
		return "The sender lost only what a brief failure of their relay accounts for, and the interruption was longer."
	case f.rule == ruleRelayRooms:
		return "Other rooms on the relay, with other senders, were hit at the same time."
	case f.rule == ruleRelayOverloaded, f.rule == ruleRelayStopped, f.rule == ruleRelayLossy:
		return "The round trips of the others on the relay suffered too, which one sender's uplink does not cause."
	case f.rule == ruleRelayDied:
		return "Sessions had to leave the relay, which one sender's trouble does not cause."
	case len(t.others) > 0:
		return "Other senders were lost at the same time."
	}
	return "The sender's own reports show nothing wrong."
}

func (f *finding) notRelay() string {
	t := f.facts
	switch peers := t.peers(); {
	case f.rule == ruleDecoder, f.rule == ruleManyDecoders:
		return "The relay delivered the packets."
	case f.Side == verdict.Viewer && peers.spared > 0:
		return fmt.Sprintf("%s of %s others on the same relay were fine at that time.", number(peers.spared), number(peers.hit+peers.spared))
	case f.Side == verdict.Viewer && t.relaysLoss:
		return "The sender's relay failed briefly then, but its other rooms were back long before this person was."
	case f.rule == ruleRoomsServed:
		return "The other rooms on the same relay were fine at that time."
	case f.Side == verdict.Viewer && t.Link.Queued():
		return "The round trip rose, as it does when packets queue on a person's own link."
	case f.Side == verdict.Viewer:
		return "The same relay kept serving the others."
	case f.Side != verdict.Sender:
		return ""
	case f.rule == ruleSource:
		return "The sender's own reports show that there was nothing to send."
	case f.rule == ruleEncoder:
		return "The frames were missing before they left the sender."
	case f.relayUnproven():
		return "Unlikely, but not ruled out: no other stream showed that the sender's relay was working, and its failure as a whole would look the same."
	case f.sign == otherStreams:
		return "The sender's relay carried other senders well at that time."
	case f.sign == sparedViewers:
		return "Some viewers on the sender's relay were spared, so it was working."
	case f.sign == otherRooms:
		return "The other rooms on the sender's relay were fine at that time."
	case f.sign == someOtherRooms:
		return "The sender's relay went on serving other rooms at that time."
	case f.sign == nothingAdded:
		return "The viewers on the sender's relay lost no more than the sender did, so it added no loss."
	case f.sign == heardBySender:
		return "The sender went on hearing from their relay."
	case f.sign == answeredPeers:
		return "The sender's relay went on answering the others on it: their round trips kept changing."
	case f.sign == peersNotDelayed:
		return "Only the sender's round trip rose, and not those of the others on the same relay."
	case t.elsewhere().most():
		return "Viewers on different relays were hit together."
	}
	return "The sender's own reports show the trouble on the way to the relay."
}

// relayUnproven reports whether the blame is on a sender's link, and nothing shows that their relay was free of the fault.
func (f *finding) relayUnproven() bool { return f.Cause == verdict.Uplink && f.sign == noSign }

func (f *finding) notViewer() string {
	t := f.facts
	switch others := t.count(t.From, anywhere); {
	case f.rule == ruleChronic:
		return "The others on the same relay had the same trouble at other moments, and those on other relays did not."
	case f.rule.name == ruleRefused.name:
		return othersRefusedToo
	case t.Viewer != nil && others.hit > 1:
		return number(others.hit) + " other viewers lost the same sender at the same time."
	case others.hit > 1:
		return number(others.hit) + " viewers were hit at the same time."
	case t.Viewer != nil && others.hit == 1:
		return "Another viewer lost the same sender at the same time."
	case len(t.Intact) > 0:
		return "This person got other senders well at that time."
	case f.Side == verdict.Sender:
		return "The sender's own reports show the trouble, before the stream reached any viewer."
	case f.Side == verdict.Relay:
		return "Others who depend on the same relay had trouble at the same time."
	}
	return ""
}

func (q *evaluation) picture(f *finding) *verdict.Picture {
	t, showsAFault := f.facts, f.facts.relaysWithAFault()
	state := func(side verdict.Side, id string) verdict.State {
		switch {
		case f.Side == side && f.Culprit == id:
			return verdict.Faulty
		case slices.ContainsFunc(f.suspects, func(b verdict.Blame) bool { return b.Side == side && b.Culprit == id }):
			return verdict.Suspect
		case side == verdict.Relay && (id == "" || id == t.sender.Relay && f.relayUnproven() || showsAFault(id)),
			side == verdict.Sender && t.senderShowsAFault() && !f.explainsSendersLoss():
			return verdict.Unknown
		}
		return verdict.Cleared
	}
	p := &verdict.Picture{Sender: verdict.Person{Participant: t.From, Relay: t.sender.Relay, State: state(verdict.Sender, t.From)}}
	if t.sender.Session != nil {
		p.Sender.Name = t.sender.Session.Name
	}
	if t.Viewer != nil {
		p.Viewer = &verdict.Person{Participant: q.Person, Name: q.name(), Relay: t.Link.Relay, State: state(verdict.Viewer, q.Person)}
	}
	turnouts := slices.Clip(f.turnouts)
	if home := t.sender.Relay; home != "" && !slices.ContainsFunc(turnouts, func(t window.Turnout) bool { return t.Relay == home }) {
		turnouts = append(turnouts, window.Turnout{Relay: home})
	}
	p.Relays = slices.Grow(p.Relays, len(turnouts))
	for _, r := range turnouts {
		p.Relays = append(p.Relays, verdict.RelayView{Relay: r.Relay, Affected: r.Affected, Compared: r.Compared, State: state(verdict.Relay, r.Relay)})
	}
	return p
}
