package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts about reports that are missing. A bad link holds reports up, but so does a service that is behind,
// for anybody and for any time. So that somebody is missing is no evidence against them.

// awaits reports whether a sender has a session, and its account of the episode has not come.
func (f *facts) awaits(from string) bool {
	said := f.statsOf(from)
	return said.Session != nil && !said.Reported && !said.SentUnknown
}

func senderAwaited(f *facts) bool { return f.awaits(f.From) }

// senderUnplaced: the room's reports name relays, and none of the sender's has come to name theirs.
func senderUnplaced(f *facts) bool {
	return senderAwaited(f) && f.sender.Relay == "" && f.Link.Relay != ""
}

// senderStoppedWithIt: the sender's reports go on until the episode begins. A backlog seldom ends just there.
func senderStoppedWithIt(f *facts) bool {
	return f.search.Senders[f.From].ReportedOn(clock.Instant(f.Span.From - stoppedWithinMs))
}

// accountStopsBeforeWitnesses: the episode began with trouble of the viewer's own, and the sender's reports stop before the witnesses' began.
// A loss shows in an account's first seconds, so that is all that is asked of it as a rule. These are not the shared fault's first seconds.
func accountStopsBeforeWitnesses(f *facts) bool {
	from := f.search.Senders[f.From]
	if !f.sender.Complete {
		return false
	}
	if _, known := f.group.Onset(); known {
		toldBy := min(f.sharedFrom()+lingersMs, f.CoreSpan().To+stoppedWithinMs)
		return f.sharedFrom() > f.Span.From && !from.ReportedOn(clock.Instant(toldBy))
	}
	fates := f.fates(f.From, anywhere)
	mostHitLater := fates[window.Later] > fates[window.Together]+fates[window.Already]+fates[window.Clean]
	return mostHitLater && !from.ReportedOn(f.CoreSpan())
}

// sharedFrom is when the episode began or, if that was clearly later, when the witnesses' trouble did.
func (f *facts) sharedFrom() int64 {
	if onset, known := f.group.Onset(); known && onset > f.CoreSpan().From+report.DefaultDur {
		return onset
	}
	return f.Span.From
}

// othersAwaited: the reports of another sender than this one stop short of the episode too.
func othersAwaited(f *facts) bool {
	return f.anyOther(func(from string) bool { return from != f.viewer && f.awaits(from) })
}

// senderMayHaveStopped: switching the camera off or on, or leaving, would leave the same marks, and only the sender's reports would say so.
func senderMayHaveStopped(f *facts) bool {
	switch {
	case f.Lossy:
		return false
	case oneTrackStopped(f):
		return true
	case !f.Speech:
		return f.Outage || f.Dark[report.Video] || f.Dark[report.Screen] || !lostForLong(f)
	}
	return f.Outage && (f.Cut || f.Span.Length() < episode.LullMs/2) && !senderStoppedWithIt(f)
}

// queueUnwitnessed: all that convicts the viewer's link is its queue. An overloaded relay has one too, and reports that would tell are to come.
func queueUnwitnessed(f *facts) bool {
	if f.found.rule != ruleQueue || f.Link.Relay == "" || senderOnSameRelay(f) {
		return false
	}
	ownAwaited := f.Viewer != nil && len(episode.MissingFrom(f.search.Accounts, f.search.Span, f.search.Reads)) > 0
	return (unfinished(f) || ownAwaited || senderAwaited(f) || othersAwaited(f)) && !otherRoomsClearViewersRelay(f)
}

// heedGaps takes the blame back if the person's missing reports would most likely show a worse episode than the one that is judged.
func (q *evaluation) heedGaps(f *finding) error {
	if f.Culprit == "" {
		return nil
	}
	var blamedSender string
	if f.Side == verdict.Sender && f.facts.Viewer != nil {
		blamedSender = f.Culprit
	}
	worse, err := q.WorseUnreported(f.span, blamedSender, f.cost(q.Span), f.facts.turnout(f.facts.Link.Relay).Compared)
	if worse {
		f.result = result{Blame: verdict.Blame{Side: verdict.Inconclusive}, branch: "worse-unreported", rule: ruleWorseUnreported, suspects: []verdict.Blame{f.Blame}}
	}
	return err
}

// audienceAwaited: a third of the sender's viewers have stopped reporting, on its relay or in all, or more of a crowd than come and go.
func audienceAwaited(f *facts) bool {
	peersCouldTell := f.Outage || f.sender.Queued() || f.sender.CountsChecks || f.Link.CountsChecks
	if senderReported(f) && (!peersCouldTell || f.count(f.From, on(f.sender.Relay)).hit >= episode.SampledPeers) {
		return false // their reports would add nothing
	}
	before := f.viewersBefore(f.sender.Relay)
	short := func(before int, among filter) bool {
		missing := before - f.reporting(among)
		return missing > 0 && 3*missing >= before || missing >= crowd && stat.Percent(missing, before) >= 2*privatePercent
	}
	return short(before.Here, on(f.sender.Relay)) || !f.search.Crowded && short(before.Anywhere, anywhere)
}

// relayMayYetShow: nothing shows that the sender's relay worked, and reports that could show its failure are to come, or hint at it.
func relayMayYetShow(f *facts) bool {
	if sendersRelayWorked(f) {
		return false
	}
	if f.sender.Queued() && (!senderStarved(f) && f.somePeerDelayed() || viewerQueued(f) && f.Link.Relay == f.sender.Relay) {
		return true
	}
	return unfinished(f) && !senderAwaited(f) && (f.Outage || !f.sender.Complete) || !senderReported(f) && senderLostPackets(f) ||
		othersAwaited(f) || audienceAwaited(f)
}

// fewSparedAmongAwaited: one or two spared witnesses, or no more than were hit, are all that clears the viewer's relay, in a room whose senders are behind too.
func fewSparedAmongAwaited(f *facts) bool {
	if f.found.rule != ruleAlone && f.found.rule != ruleOffice {
		return false
	}
	peers := f.peers()
	return (peers.spared < episode.Several || !peers.cleared()) && othersAwaited(f) && !otherRoomsClearViewersRelay(f)
}

// senderBeganWell: the sender's reports reach far enough into the episode to show a loss, and show none.
func senderBeganWell(f *facts) bool {
	s := &f.sender
	return !f.Outage && s.CountsLoss && !s.LossExplains(0) && !s.Queued() && f.search.Senders[f.From].ReportedOn(clock.Instant(f.sharedFrom()+f.ErrMs+stoppedWithinMs))
}

// otherSendersTroubled: the witnesses on some relay that lost this sender had trouble with another too.
func otherSendersTroubled(f *facts) bool {
	return f.anyOther(func(from string) bool {
		return slices.ContainsFunc([]string{f.Link.Relay, f.sender.Relay}, func(relay string) bool {
			fates := f.fates(from, on(relay))
			return fates[window.Partly]+fates[window.Later]+fates[window.Already]+fates[window.Together] > fates[window.Clean]
		})
	})
}

// lostBlamelessSender: the viewer also lost a sender who is cleared.
func lostBlamelessSender(f *facts) bool {
	return f.anyOther(func(from string) bool {
		return f.concurrent(from) != nil && (f.blameless(from) || f.count(from, anywhere).cleared())
	})
}

func (f *facts) mayYetConvict(relay string) bool {
	if !unfinished(f) && !senderAwaited(f) {
		return false
	}
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && alikeShare(rooms) >= alikePercent && (rooms.Alike > 1 || rooms.Rooms <= episode.Several)
}

func (f *facts) somePeerDelayed() bool {
	return slices.ContainsFunc(f.peerLinks(f.sender.Relay), func(p episode.PeerLink) bool { return !p.TimerLate && f.sharesDelay(&p) })
}

// reporting counts those who took in the lost sender and have reported on the episode.
func (f *facts) reporting(among filter) (n int) {
	for _, witnesses := range f.fates(f.From, among) {
		n += witnesses
	}
	if f.Viewer != nil && among.passes(f.Link.Relay, f.viewer) {
		n++
	}
	return n
}

// sparedMayBeAwaited: more of the sender's viewers have yet to report than come and go.
// A client sends trouble at once and gathers healthy reports for seconds, so those who are missing are likely to have been spared.
func sparedMayBeAwaited(f *facts) bool {
	before := f.viewersBefore(f.Link.Relay)
	short := func(before int, among filter) bool {
		missing := before - f.reporting(among)
		many := missing > 1 && stat.Percent(missing, before) >= 2*privatePercent
		return many && f.beyondChanceOnPanel(votes{missing, before - missing}, 2*privatePercent)
	}
	return short(before.Here, on(f.Link.Relay)) || !f.search.Crowded && short(before.Anywhere, anywhere)
}
