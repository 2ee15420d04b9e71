package rules

// A sender whose own account is missing may have been the cause of what the room saw. Each part below says,
// for one kind of accusation, when the room leaves that open. A fact may ask for further evidence, so none is read before it is needed.

// clearedWithoutAccount is whether the room clears a sender whose own account is missing. It can never accuse them.
func clearedWithoutAccount(f *facts) truth {
	s := missingSender{ownWay: viewersOwnWayFailed(f), lostOthers: lostOtherSenders(f)}
	return given(!s.open(f), true)
}

// missingSender has the two signs that speak most for such a sender: their fault neither fails a viewer's own way nor takes other senders.
type missingSender struct{ ownWay, lostOthers bool }

func (s missingSender) open(f *facts) bool {
	switch {
	case restsOnOtherRooms(f):
		return s.openBesideOtherRooms(f)
	case blamesBelowSender(f) && !s.lostOthers && (justBegun(f) || nobodyGotItWhole(f) && !viewerQueued(f)), blamesOneStream(f) && unfinished(f):
		return true
	case !senderAwaited(f):
		return false
	case blamesRelay(f):
		return s.openBesideRelay(f)
	}
	return s.openBesideViewer(f)
}

// openBesideOtherRooms: other rooms convict a relay, and the sender may still have had a fault of their own meanwhile.
func (s missingSender) openBesideOtherRooms(f *facts) bool {
	mayBeOnlySender := func() bool { return unfinished(f) || onlySenderMayHaveStopped(f) }
	fits := !someRoomsSpared(f) && (sendersLostTogether(f) || !mayBeOnlySender())
	switch {
	case everybodyHit(f) && !s.lostOthers && !fits:
		return true
	case !senderAwaited(f):
		return false
	// The failure spared some rooms, and nothing places the sender on that relay.
	case ownTicket(f), senderUnplaced(f) && nobodyGotItWhole(f) && someRoomsSpared(f):
		return true
	case s.lostOthers:
		return false
	case blamesSendersRelay(f):
		return !blamedRelayFitsClosely(f)
	}
	return !s.ownWay && nobodyGotItWhole(f) && fewHit(f)
}

// openBesideRelay: only this room accuses a relay, and the sender's fault would have looked the same.
func (s missingSender) openBesideRelay(f *facts) bool {
	mayBeAtSource := nobodyGotItWhole(f) && (senderUnplaced(f) || !s.lostOthers)
	tooFewToTell := func() bool { return (senderUnplaced(f) || justBegun(f) && !s.lostOthers) && fewHit(f) }
	onOneRelay := func() bool { return !senderAtSameRelay(f) && seenOnOneRelayOnly(f) && !lostBlamelessSender(f) }
	unwitnessed := mayBeAtSource || tooFewToTell() || onOneRelay()
	onHealthyRelay := blamesSendersRelay(f) && everybodyHit(f) && !s.lostOthers && blamedRelayServedOtherRooms(f)
	if onHealthyRelay || ownTicket(f) || restsOnSendersLost(f) {
		return true
	}
	return onlyPictureFroze(f) && !s.lostOthers || unwitnessed && !s.ownWay
}

// openBesideViewer: no relay is accused, and nothing shows that the stream left the sender whole.
func (s missingSender) openBesideViewer(f *facts) bool {
	switch {
	case !viewerQueued(f) && nobodyGotItWhole(f) && !lostBlamelessSender(f), !s.ownWay && (gotOtherSenders(f) || hasPeers(f) && noPeerGotItWhole(f)):
		return true
	case s.lostOthers:
		return false
	}
	unscathed := !s.ownWay && (littleLostOnTheWay(f) || onlyPictureFroze(f))
	sharesQueue := viewerQueued(f) && !hasPeers(f) && (senderAtSameRelay(f) || senderUnplaced(f))
	return unscathed || sharesQueue || !lostForLong(f) && (maybeSwitchedOff(f) || besideDoubtfulSilence(f))
}
