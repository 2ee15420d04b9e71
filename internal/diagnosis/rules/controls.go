package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/report"
)

// A relay that did not fail outright is accused only with a control: how people on other relays fared in the same seconds.
// That costs a reading of every relay, so it is asked for last, and only about a relay that is blamed or suspected.

// askControls asks for the control of each relay that a result accuses, unless the room or the relay's own votes leave no doubt.
func (f *facts) askControls(r result) {
	e := f.further
	for _, b := range append([]verdict.Blame{r.Blame}, r.suspects...) {
		key := f.subject(b.Culprit)
		if _, known := e.controls[key]; known || b.Side != verdict.Relay || b.Culprit == "" || e.everyRelay == nil {
			continue
		}
		if f.leavesDoubt(b.Culprit, r) {
			f.waits.controls, e.wantedControls = true, want(e.wantedControls, key)
		}
	}
	key := f.subject(f.Link.Relay)
	if _, known := e.controls[key]; !known && e.everyRelay != nil && (f.audienceMayBeACohort(r) || f.deviceMayBeOneOfMany(r)) {
		f.waits.controls, e.wantedControls = true, want(e.wantedControls, key)
	}
}

// leavesDoubt reports whether this room or the relay's others show what a provider's fault would leave too.
func (f *facts) leavesDoubt(relay string, r result) bool {
	// Viewers are no witnesses of why a few senders were lost, however many those are.
	if f.restsOnAFewSenders(relay, r) && needsControl(f.roomsOn(relay)) {
		return true
	}
	asked := r.Side == verdict.Relay || f.further.rooms[f.subject(relay)] != nil
	return asked && needsControl(f.otherRoomsOn(relay)) || f.cohortFits(relay, r)
}

// restsOnAFewSenders reports whether all that speaks against a relay is that some of its senders were lost together, as those of one provider are.
func (f *facts) restsOnAFewSenders(relay string, r result) bool {
	return relay == f.sender.Relay && (r.branch == branchSendersLost || r.rule == ruleSeveralSenders)
}

// audienceMayBeACohort reports whether a sender who asks is in doubt only because some of their viewers were hit.
// If those viewers shared a fault with people in other rooms, it is no episode of the sender's. No cohort has all of a large audience by chance.
func (f *facts) audienceMayBeACohort(r result) bool {
	if r.Side != verdict.Inconclusive || f.Viewer != nil || !ownTicket(f) || f.Link.Relay == "" || f.sender.Session == nil {
		return false
	}
	audience := f.audience()
	some := audience.spared > 0 && !audience.atLeast(wholePercent) || audience.hit <= episode.Several
	if !senderClean(f) || senderMadeFewerFrames(f) || !some {
		return false
	}
	return f.mayShareWithStrangers(f.sender.Session)
}

// deviceMayBeOneOfMany reports whether a viewer's packets gave no picture, and the room does not show why. A browser's release does that in many rooms at once.
func (f *facts) deviceMayBeOneOfMany(r result) bool {
	return r.Side == verdict.Inconclusive && f.Link.Relay != "" && packetsGaveNoPicture(f) && lostForLong(f) && f.mayShareWithStrangers(&f.Viewer.Session)
}

// mayShareWithStrangers reports whether a control is worth reading for a session. Without tags, the relay's other rooms must show
// some trouble first, so that a room which has its relays to itself depends on no other.
func (f *facts) mayShareWithStrangers(s *report.Session) bool {
	if s.Tags != "" || troubleWasWidespread(f) {
		return true
	}
	rooms := f.roomsOn(f.Link.Relay)
	return rooms != nil && rooms.Stirred()
}

// sendersLineWorked: the sender lost nothing, and something came whole along their line, one way or the other. So they are not among a provider's victims.
func sendersLineWorked(f *facts) bool {
	return senderClean(f) && !senderFailedBothWays(f) && (senderReceivedWell(f) || severalGotItWhole(f))
}

// cohortFits reports whether this room's marks on a relay are those of a provider too, however few of the relay's other rooms were hit.
func (f *facts) cohortFits(relay string, r result) bool {
	if r.branch == branchMuchOfRelay {
		return f.Viewer.Session.Tags != ""
	}
	if manyLinesFailed(f) {
		return true // The other relay on the way had a fault that was everywhere.
	}
	// A provider that fails both ways takes a room's senders along with its viewers.
	rooms := f.further.rooms[f.subject(relay)]
	return r.Side == verdict.Relay && rooms != nil && rooms.Rooms > 0 && !rooms.Outright() && relay == f.sender.Relay && senderLostOthers(f)
}

// needsControl reports whether a relay's other rooms show what a provider would leave. If it has none, or they show no more than chance does,
// the verdict stays independent of every other relay.
func needsControl(rooms *relayvote.Finding) bool {
	if rooms == nil || rooms.Outright() {
		return false
	}
	return rooms.SinglesOut || manyRoomsHit(rooms)
}

func manyRoomsHit(rooms *relayvote.Finding) bool {
	return stat.Percent(max(rooms.RoomsHit, rooms.Alike, rooms.InStep), rooms.Rooms) >= alikePercent
}

// control is Confined until it has been read, unless the room is so large that it is its own control.
func (f *facts) control(relay string) relayvote.Control {
	if remembered(f.acquittedInRoom, relay, f.roomAcquits) {
		return relayvote.Widespread
	}
	control := f.further.controls[f.subject(relay)]
	if control == relayvote.Widespread && relay == f.Link.Relay {
		return f.acquittalBesideNeighbours()
	}
	return control
}

// acquittalBesideNeighbours holds the acquittal of the viewer's relay against this room. The totals count any trouble, whichever stream it took,
// so other faults can make the other relays look as bad. They explain nothing if the viewer's neighbours lost a stream that those relays got well.
func (f *facts) acquittalBesideNeighbours() relayvote.Control {
	neighbours, elsewhere := f.frozeTogether(f.From, on(f.Link.Relay)), f.elsewhere()
	crowdHit := f.crowdFrozeTogether(f.From, f.Link.Relay)
	allHit := neighbours.hit >= episode.Several && neighbours.atLeast(wholePercent)
	calmElsewhere := elsewhere.spared >= episode.Several && !elsewhere.atLeast(2*privatePercent)
	switch {
	case crowdHit && allHit && calmElsewhere && elsewhere.spared >= clearingWitnesses:
		// A provider that filled the relay would have had a few of so many.
		return relayvote.Confined
	case calmElsewhere && (allHit || crowdHit && neighbours.most()), crowdHit && allHit && elsewhere.cleared():
		return relayvote.Echoed
	case allHit && elsewhere.hit == 0 && f.further.seldomHit[f.subject(f.Link.Relay)]:
		// The room has few witnesses on other relays. But a provider that has so few of this relay's people seldom has all of one room's.
		return relayvote.Echoed
	}
	return relayvote.Widespread
}

// acquitted reports whether a part is a relay whose people fared no worse than those on the others.
// What the room shows of it is then the work of their own lines, so it is neither accused nor anybody's rival.
func (f *facts) acquitted(b verdict.Blame) bool {
	return b.Side == verdict.Relay && f.control(b.Culprit) == relayvote.Widespread
}

// troubleWasWidespread: people on the other relays were hit as those on the viewer's were.
func troubleWasWidespread(f *facts) bool { return f.control(f.Link.Relay) == relayvote.Widespread }

// heedControls takes back a relay's blame that its control does not bear out, and says so of a downlink that many shared.
func (f *facts) heedControls(r result) result {
	r = f.nameSharedLine(r)
	switch {
	case r.Cause == verdict.Downlink && f.Viewer != nil && troubleWasWidespread(f):
		r.rule = ruleWidespread
	case r.Side == verdict.Relay && f.control(r.Culprit) == relayvote.Sole && f.failedAsAWhole(r.Culprit):
		// Where there is only one relay, it is far likelier to fail most of its rooms than a provider is to have half of each.
	case r.Side == verdict.Relay && bothLinesWorked(f):
		// No provider lies between two lines that worked.
	case r.Side == verdict.Relay && f.control(r.Culprit) != relayvote.Confined:
		f.found = r
		return uncontrolledRelay.decide(f)
	}
	return r
}

// nameSharedLine settles a doubt if what the people who were hit have in common is known.
func (f *facts) nameSharedLine(r result) result {
	var named result
	switch {
	case r.Side != verdict.Inconclusive:
	case manyLinesFailed(f) && !slices.ContainsFunc(r.suspects, f.isUnacquittedRelay):
		named = amongManyLines.decide(f)
	case r.branch == branchMayBeAnOffice, r.branch == branchMuchOfRelay:
		named = oneOffice.decide(f)
	}
	if named.branch == "" {
		return r
	}
	return named
}

var uncontrolledRelay = table{{nil, []row{
	{"no-control", all{blamedRelayHasNoControl}, either(blamed, rival), ruleNoControl},
	// A provider that has the sender may have the viewer too, and then takes the whole room.
	{branchEitherEnd, all{fromOwnReports, everybodyHit, not(gotOtherSenders)}, either(sendersUplink, blamed, viewersDownlink), ruleEchoed},
	{"other-relays-hit-too", nil, either(rival, blamed), ruleEchoed},
}}}

func blamedRelayHasNoControl(f *facts) bool {
	return !f.control(f.found.Culprit).OthersHit()
}

func (q *evaluation) fetchControls() error {
	e := &q.further
	if len(e.wantedControls) == 0 {
		return nil
	}
	answers, err := e.everyRelay.Compare(q.questionsOn(e.wantedControls)...)
	for i, control := range answers {
		key := e.wantedControls[i]
		switch rooms := e.rooms[key]; {
		case control != relayvote.Widespread || rooms == nil:
		case failedAudienceMeanwhile(key, rooms):
			control = relayvote.Echoed
		default:
			e.rooms[key], e.seldomHit[key] = rooms.Acquitted(), rooms.Rooms > 0 && !manyRoomsHit(rooms)
		}
		e.controls[key] = control
	}
	return err
}

// failedAudienceMeanwhile reports whether a relay failed outright for a part of an audience's episode. However much more their own
// lines cost the viewers, that part is an episode of the sender's.
func failedAudienceMeanwhile(key subject, rooms *relayvote.Finding) bool {
	rest := key.Group.Time().Length() - rooms.OutrightMs
	return key.Group.Episodes[0].Viewer == nil && rooms.OutrightMs >= lingersMs && rest > min(rooms.OutrightMs, 2*lingersMs)
}
