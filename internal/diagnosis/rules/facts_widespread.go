package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Facts about a fault that many people's lines share, such as their provider's. It acquits the relays, and leaves the two ends
// of a stream, both of which it may have struck. That everybody lost a sender then says little. And a round trip passes a line
// both ways, so a sender whose downlink fails waits for answers and hears nothing, while all that they send arrives.

// lostAfterAnAcquittedRelay: the stream got through the sender's relay, as somebody got it whole, or the viewers miss packets that the sender did not lose.
func lostAfterAnAcquittedRelay(f *facts) bool {
	switch {
	case !troubleWasWidespread(f) && !sendersRelayAcquitted(f), !senderClean(f):
		return false
	case f.Speech && !nobodyGotItWhole(f) && !momentary(f):
		return true
	case f.Viewer != nil:
		// What the viewer's line lost may be the lesser part, beside what the sender's held up for everybody.
		heldUp := 2*f.LossPercent < f.HarmPercent && severalHit(f) && senderStalled(f) && !viewersOwnWayFailed(f)
		return f.Lossy && !heldUp
	}
	return f.mostOfSample(func(p *episode.PeerLink) bool {
		_, percent := f.lossAt(p, report.Audio, report.Video, report.Screen)
		return percent >= episode.PathLossPercent
	})
}

// viewersWereCutOff: the viewer, or most of the sampled audience, got no answer from their relay meanwhile. Nothing that a sender suffers causes that.
func viewersWereCutOff(f *facts) bool {
	unanswered := func(a episode.Answers) bool { return !answered(a) && a.Due >= 1000 }
	if f.Viewer != nil {
		return unanswered(f.ViewersAnswers())
	}
	return f.mostOfSample(func(p *episode.PeerLink) bool { return unanswered(p.Answers) })
}

// mostOfSample reports whether half or more of those who were sampled on the viewers' relay pass a test.
func (f *facts) mostOfSample(test func(*episode.PeerLink) bool) bool {
	sample := f.peerLinks(f.Link.Relay)
	all := len(sample)
	passed := len(slices.DeleteFunc(sample, func(p episode.PeerLink) bool { return !test(&p) }))
	return passed > 0 && 2*passed >= all
}

// sendersLineMayHaveHeldIt: nobody got the stream whole, the viewer counts none of it as lost, and nothing shows that the sender's line moved.
func sendersLineMayHaveHeldIt(f *facts) bool {
	fewGotIt := atMostHalfGotItWhole(f) && f.fates(f.From, anywhere)[window.Clean] < episode.Several
	return !f.Lossy && fewGotIt && (sendersLineMoved(f) != yes || f.sender.Queued())
}

// sendersRelayAcquitted: what the sender's reports show is their own line's doing.
func sendersRelayAcquitted(f *facts) bool { return f.acquitted(sendersRelay(f)) }

// acquittalProvesLittle: the sender's relay is acquitted, and yet it spared nobody for a while, or somebody got the stream whole.
// An acquittal shows that a provider failed, and not that the relay worked. If both failed, the relay books its loss to all its senders.
func acquittalProvesLittle(f *facts) bool {
	if !sendersRelayAcquitted(f) {
		return false
	}
	rooms := f.further.rooms[f.subject(f.sender.Relay)]
	return rooms != nil && rooms.OutrightMs > 0 || !nobodyGotItWhole(f)
}

// bothEndsQueuedOnTheWayDown: the sender waited in a queue and sent as before, while they lost others and the viewer waited too.
func bothEndsQueuedOnTheWayDown(f *facts) bool {
	return f.found.branch == branchUplinkQueue && !senderBackedOff(f) && senderLostOthers(f) && viewerQueued(f)
}

// bothEndsHeldUp: two people lost each other, and nobody else shows whose line stood still.
func bothEndsHeldUp(f *facts) bool {
	return f.Viewer != nil && !severalHit(f) && !gotOtherSenders(f) && f.hearing(f.viewer) != yes && f.count(f.viewer, anywhere).most()
}

// sendersPictureLeftAsUsual: only the picture was lost, and the sender sent it as before. A line that stands still holds up speech too.
func sendersPictureLeftAsUsual(f *facts) bool {
	return f.sender.PictureUntouched && episode.Several*f.lostOf(report.Audio) < f.WorstMs
}

// tooManyLostItForTheirOwnLines: more lost the stream than one provider has by chance, or some of them got another sender well.
func tooManyLostItForTheirOwnLines(f *facts) bool {
	return f.audience().hit >= settlingWitnesses || severalHit(f) && (sendersRelayServedOthers(f) || viewersRelayServedOthers(f))
}

// bothEndsHeardNothing: the viewer's own line was out, and the sender only halved its frames, as a browser does when its line is out too.
func bothEndsHeardNothing(f *facts) bool {
	return troubleWasWidespread(f) && blackout(f) && viewersOwnWayFailed(f) && framesOnlyHalved(f) && senderHeardNothing(f)
}

// mayOnlyBeDeaf reports whether all that accuses a sender is that they heard nothing, while many lines failed. A fault of their downlink alone does that too.
func (f *facts) mayOnlyBeDeaf() bool { return restsOnStall(f) && sendersRelayAcquitted(f) }
