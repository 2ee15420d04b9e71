package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/window"
)

// Facts about the viewer's relay. Peers are the others on it who took in the same sender, and bystanders those who took in others.

func noRelayNamed(f *facts) bool { return f.Link.Relay == "" }

func viewersRelayServedOthers(f *facts) bool { return f.serves(f.Link.Relay) }

func senderOnSameRelay(f *facts) bool { return f.sender.Relay == f.Link.Relay && f.sender.Reported }

func senderOnOtherRelay(f *facts) bool { return f.sender.Relay != f.Link.Relay && f.sender.Relay != "" }

// peers counts the others on the viewer's relay. A viewer who lost everyone can be compared on any
// sender, which brings in this sender as a witness, and escapes a sender with a fault of their own.
func (f *facts) peers() votes {
	here := on(f.Link.Relay)
	peers := f.count(f.From, here)
	if f.Viewer == nil || len(f.Intact) > 0 {
		return peers
	}
	for _, from := range f.others {
		if f.concurrent(from) == nil {
			continue
		}
		other := f.count(from, here)
		if f.fates(from, here)[window.Clean] > peers.spared || !peers.any() && other.any() && f.blameless(from) {
			peers = other
		}
	}
	return peers
}

// blameless reports whether another sender is cleared, by viewers on other relays or by their own account.
func (f *facts) blameless(from string) bool {
	return f.count(from, beside(f.Link.Relay)).cleared() || f.cleanAccount(from)
}

func hasPeers(f *facts) bool { return f.peers().any() }

// onRelay is the peers and the viewer.
func (f *facts) onRelay() votes { return f.peers().plus(f.own(f, f.From)) }

// wholeRelayHit: all on the relay were hit, two or more. Where that is in doubt, only clean witnesses count as spared.
func wholeRelayHit(f *facts) bool {
	all := f.onRelay()
	clean := votes{all.hit, min(all.spared, f.fates(f.From, on(f.Link.Relay))[window.Clean])}
	return all.hit > 1 && (f.whole(f, all) || f.Viewer != nil && inDoubt(all) && f.whole(f, clean))
}

// inDoubt reports whether a relay that spared some by luck is as likely as a link that so many of its viewers share.
func inDoubt(all votes) bool {
	return all.hit >= episode.Several && all.atLeast(doubtPercent) || all.hit >= crowd && all.most()
}

// muchOfRelayHit: too many were hit for an office, and too few for the relay.
func muchOfRelayHit(f *facts) bool {
	peers := f.peers()
	return inDoubt(f.onRelay()) || peers.hit >= multitude && peers.atLeast(episode.SpikePercent)
}

// missingPeersCouldConvict: so many on the relay stopped reporting that, had they been hit, the spared would be the lucky few.
// Those who struggle are the last to report.
func missingPeersCouldConvict(f *facts) bool {
	all := f.onRelay()
	if all.hit < 2 && all.spared >= settlingWitnesses || f.settles(f.Link.Relay) || f.otherRoomsClear(f.Link.Relay) {
		return false
	}
	compared := max(all.hit+all.spared, f.turnout(f.Link.Relay).Compared+1)
	missing := f.viewersBefore(f.Link.Relay).Here - compared
	return missing > 1 && inDoubt(all.plus(votes{hit: missing}))
}

// neighboursHit: more peers were hit with the viewer than have private trouble anyway.
func neighboursHit(f *facts) bool {
	peers, elsewhere := f.peers(), f.elsewhere()
	background := privatePercent + 2*stat.Percent(elsewhere.hit, elsewhere.hit+elsewhere.spared)
	// A panel has hardly anybody of one office, and three of its few dozen on a relay are often in trouble by chance.
	byChance := f.onPanel() && peers.hit < crowd
	return f.turnout(f.Link.Relay).Affected > 0 && peers.atLeast(background) && !byChance
}

// onlyViewerLostOneSender: a bad downlink spares no stream, though a thin one can starve the fattest alone, and a blip may miss one by luck.
func onlyViewerLostOneSender(f *facts) bool {
	return gotOtherSenders(f) && !hasPeers(f) && f.severe() && !viewerQueued(f) && (f.Speech || f.Outage) && !blipWithoutQueue(f)
}

// viewersFled: most of those who were hit moved to another relay.
func viewersFled(f *facts) bool {
	turnout := f.turnout(f.Link.Relay)
	return turnout.Moved > turnout.Stayed
}

// lostSendersOfOneRelay: nobody on the sender's relay got through, and that is more than this sender, or it lost streams too.
func lostSendersOfOneRelay(f *facts) bool {
	home := f.sender.Relay
	lostBack := func(from string) bool { return f.count(from, on(home)).most() }
	return home != "" && home != f.Link.Relay && !neighbourGotThrough(f) && (len(f.neighbours()) > 0 || f.anyOther(lostBack))
}

func (f *facts) bystanders() (all votes) {
	for _, from := range f.others {
		if v := f.count(from, on(f.Link.Relay)); v.cleared() || v.any() && f.blameless(from) {
			all = all.plus(v)
		}
	}
	return all
}

func hasBystanders(f *facts) bool { return f.bystanders().any() }

func bystandersHit(f *facts) bool { return f.whole(f, f.bystanders()) }

// viewersOwnStreamLostBeyondRelay: what the viewer sent reached their relay and no other. If the sender's relay
// lost some third sender too, that points at the other end.
func viewersOwnStreamLostBeyondRelay(f *facts) bool {
	lostThere := func(from string) bool { return from != f.viewer && f.count(from, on(f.sender.Relay)).most() }
	return f.Viewer != nil && f.cleanAccount(f.viewer) && f.count(f.viewer, beside(f.Link.Relay)).most() && !f.anyOther(lostThere)
}

// mayShareQueue: the sender is on the same relay and waited too, so the queue may be the relay's.
func mayShareQueue(f *facts) bool { return f.sender.Relay == f.Link.Relay && f.sender.Queued() }

// viewersPeersDelayed: the round trips of most on the viewer's relay rose, which nothing on the sender's side causes.
func viewersPeersDelayed(f *facts) bool {
	delays := f.delaysOn(f.Link.Relay)
	return delays.hit > 1 && delays.most()
}

// strangersLossCoincides: in a tenth of the relay's other rooms, somebody had the same kind of loss from the same second to the same second.
// A relay that fails a few of its people leaves no more than that. Two people's own troubles fit so well only if they are brief.
func strangersLossCoincides(f *facts) bool {
	const tellingMs = 5000
	rooms := f.otherRoomsOn(f.Link.Relay)
	if rooms == nil || f.CoreSpan().Length() < tellingMs {
		return false
	}
	alike := rooms.Coincide - rooms.DarkCoincide
	if blackout(f) {
		alike = rooms.DarkCoincide
	}
	if 2*alike < rooms.WithBouts {
		return false // where many rooms have trouble now and then, some of it fits by chance
	}
	// A provider that has few people anywhere leaves the same, and then on the other relays too.
	return votes{alike, rooms.Rooms - alike}.atLeast(alikePercent) && !f.askedControl(f.Link.Relay).OthersHit()
}

// askedControl is control, which it has the next round read if that has not been done.
func (f *facts) askedControl(relay string) relayvote.Control {
	e, key := f.further, f.subject(relay)
	if _, known := e.controls[key]; !known && e.everyRelay != nil {
		f.waits.controls, e.wantedControls = true, want(e.wantedControls, key)
	}
	return f.control(relay)
}
