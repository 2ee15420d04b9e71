package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/window"
)

// homeFailed reports whether the sender's own relay failed. The sender cannot tell:
// packets lost in the relay and on the way to it look the same from there.
func (t *facts) homeFailed() (rule, bool) {
	home := t.sender.Relay
	switch {
	case home == "":
		return rule{}, false
	case t.abandoned(home):
		return ruleRelayDied, true
	case t.letsOut():
		return rule{}, false
	case t.failedItsViewers(home), t.failedItsSenders(home), t.delayedBoth(home):
		if !t.count(t.From, beside(home)).any() && t.Link.Relay == home {
			return ruleRelay, true
		}
		return ruleSenderRelay, true
	}
	return rule{}, false
}

// letsOut reports whether another sender on the same relay reached other relays well.
func (t *facts) letsOut() bool {
	return slices.ContainsFunc(t.neighbours(), func(from string) bool { return t.countWithOwn(from, beside(t.sender.Relay)).cleared() })
}

// abandoned reports whether the relay's sessions fled from it.
func (t *facts) abandoned(home string) bool {
	turnout := t.turnout(home)
	moved := turnout.Moved
	if t.Viewer != nil && t.Link.Relay == home && t.Link.Moved {
		moved++
	}
	if t.sender.Moved || t.sender.RejoinedElsewhere && turnout.Affected > 0 {
		return t.Outage && turnout.Stayed == 0 && !t.serves(home) || moved > turnout.Stayed
	}
	return moved > 1 && moved > turnout.Stayed
}

// failedItsViewers reports whether those on the relay also lost a sender whom other relays got well.
func (t *facts) failedItsViewers(home string) bool {
	return slices.ContainsFunc(t.others, func(from string) bool {
		here := t.countWithOwn(from, on(home))
		elsewhere := t.countWithOwn(from, beside(home))
		if elsewhere.cleared() {
			here.hit += t.silent(from, on(home))
		}
		return here.hit > 1 && t.whole(here) && (elsewhere.cleared() || !elsewhere.any() && t.vouchesFor(from))
	})
}

// delayedBoth reports whether the sender and the viewer, on links of their own, waited equally long for the relay.
func (t *facts) delayedBoth(home string) bool {
	mine, theirs := t.Link.Rtt-t.Link.UsualRTT, t.sender.Rtt-t.sender.UsualRTT
	return t.Link.Relay == home && t.Link.Queued() && t.sender.Queued() && !t.Link.TimerLate &&
		stat.Percent(stat.Distance(mine, theirs), max(mine, theirs)) <= sameDelayPercent && t.count(t.From, on(home)).most()
}

// vouchesFor reports whether another sender's own account rules their uplink out.
func (t *facts) vouchesFor(from string) bool {
	said := t.statsOf(from)
	return said.Clean(t.HarmPercent)
}

// failedItsSenders reports whether all the relay's senders, two or more, were lost at the same time.
func (t *facts) failedItsSenders(home string) bool {
	ownLink := t.sender.Queued() && !t.Link.Queued() || t.serves(home) && slices.ContainsFunc(t.others, func(from string) bool {
		return t.count(from, func(o *window.Outcome) bool { return o.By == t.From }).most()
	})
	if ownLink {
		return false
	}
	lost := 0
	for _, from := range t.neighbours() {
		// The sender is no witness here: if their own link failed both ways, they lost everyone.
		audience := t.countWithOwn(from, without(t.From, anywhere))
		switch {
		case audience.cleared():
			return false
		case audience.any() && t.whole(audience) && t.sameFault(from, audience):
			lost++
		case !audience.any() && t.Viewer != nil && from == t.Viewer.Session.Participant:
			if t.self.LossExplains(t.HarmPercent) && t.sender.LossExplains(t.HarmPercent) {
				lost++
			}
		}
	}
	return lost > 0
}

// sameFault reports whether another sender was lost just when this one was, and not only to one viewer's own trouble.
func (t *facts) sameFault(from string, audience votes) bool {
	said := t.statsOf(from)
	ownsUp := said.LossExplains(t.HarmPercent)
	if audience.hit == 1 && !ownsUp {
		return false
	}
	twin := t.concurrent(from)
	if twin == nil {
		fates := t.fates(from, anywhere)
		return fates[window.Together] > fates[window.Already]+fates[window.Later]
	}
	if said.Clean(t.HarmPercent) && t.sender.Clean(t.HarmPercent) {
		return true
	}
	return stat.Distance(twin.Span.From, t.Span.From) <= sameStartMs && stat.Distance(twin.CoreSpan().To, t.CoreSpan().To) <= sameEndMs
}
