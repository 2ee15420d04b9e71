package rules

import (
	"slices"

	"example.com/freezeframe/internal/lane/window"
)

// homeFailed reports whether the sender's own relay failed. The sender cannot tell:
// packets lost in the relay and on the way to it look the same from there.
func (t *trial) homeFailed() (rule, bool) {
	home := t.sender.relay
	switch {
	case home == "":
		return rule{}, false
	case t.abandoned(home):
		return ruleRelayDied, true
	case t.letsOut():
		return rule{}, false
	case t.failedItsViewers(home), t.failedItsSenders(home), t.delayedBoth(home):
		if !t.poll(t.from, beside(home)).any() && t.link.relay == home {
			return ruleRelay, true
		}
		return ruleSenderRelay, true
	}
	return rule{}, false
}

// letsOut reports whether another sender on the same relay reached other relays well.
func (t *trial) letsOut() bool {
	return slices.ContainsFunc(t.neighbours(), func(from string) bool { return t.pollWithOwn(from, beside(t.sender.relay)).cleared() })
}

// abandoned reports whether the relay's sessions fled from it.
func (t *trial) abandoned(home string) bool {
	turnout := t.turnout(home)
	moved := turnout.Moved
	if t.viewer != nil && t.link.relay == home && t.link.moved {
		moved++
	}
	if t.sender.moved || t.sender.rejoinedElsewhere && turnout.Affected > 0 {
		return t.outage && turnout.Stayed == 0 && !t.serves(home) || moved > turnout.Stayed
	}
	return moved > 1 && moved > turnout.Stayed
}

// failedItsViewers reports whether those on the relay also lost a sender whom other relays got well.
func (t *trial) failedItsViewers(home string) bool {
	return slices.ContainsFunc(t.others, func(from string) bool {
		here := t.pollWithOwn(from, on(home))
		elsewhere := t.pollWithOwn(from, beside(home))
		if elsewhere.cleared() {
			here.hit += t.silent(from, on(home))
		}
		return here.hit > 1 && t.whole(here) && (elsewhere.cleared() || !elsewhere.any() && t.vouchesFor(from))
	})
}

// delayedBoth reports whether the sender and the viewer, on links of their own, waited equally long for the relay.
func (t *trial) delayedBoth(home string) bool {
	mine, theirs := t.link.rtt-t.link.usualRTT, t.sender.rtt-t.sender.usualRTT
	return t.link.relay == home && t.link.queued() && t.sender.queued() && !t.link.starved &&
		percent(distance(mine, theirs), max(mine, theirs)) <= sameDelayPercent && t.poll(t.from, on(home)).most()
}

// vouchesFor reports whether another sender's own account rules their uplink out.
func (t *trial) vouchesFor(from string) bool {
	said := t.testimonyOf(from)
	return said.clean(t.harmPercent)
}

// failedItsSenders reports whether all the relay's senders, two or more, were lost at the same time.
func (t *trial) failedItsSenders(home string) bool {
	ownLink := t.sender.queued() && !t.link.queued() || t.serves(home) && slices.ContainsFunc(t.others, func(from string) bool {
		return t.poll(from, func(o *window.Outcome) bool { return o.By == t.from }).most()
	})
	if ownLink {
		return false
	}
	lost := 0
	for _, from := range t.neighbours() {
		// The sender is no witness here: if their own link failed both ways, they lost everyone.
		audience := t.pollWithOwn(from, without(t.from, anywhere))
		switch {
		case audience.cleared():
			return false
		case audience.any() && t.whole(audience) && t.sameFault(from, audience):
			lost++
		case !audience.any() && t.viewer != nil && from == t.viewer.Session.Participant:
			if t.self.lostEnough(t.harmPercent) && t.sender.lostEnough(t.harmPercent) {
				lost++
			}
		}
	}
	return lost > 0
}

// sameFault reports whether another sender was lost just when this one was, and not only to one viewer's own trouble.
func (t *trial) sameFault(from string, audience votes) bool {
	said := t.testimonyOf(from)
	ownsUp := said.lostEnough(t.harmPercent)
	if audience.hit == 1 && !ownsUp {
		return false
	}
	twin := t.twin(from)
	if twin == nil {
		fates := t.fates(from, anywhere)
		return fates[window.Together] > fates[window.Already]+fates[window.Later]
	}
	if said.clean(t.harmPercent) && t.sender.clean(t.harmPercent) {
		return true
	}
	return distance(twin.span.From, t.span.From) <= sameStartMs && distance(twin.coreSpan().To, t.coreSpan().To) <= sameEndMs
}
