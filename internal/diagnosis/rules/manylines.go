package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// While a provider fails, both ends of a stream are often among its victims. The marks of a fault at one end are then no doubt
// about a fault at the other, as they are when faults are rare. It is fair to name an end whose own fault is proven.

// amongManyLines is for an episode that is left undecided between the two ends, while the relays on its way are acquitted.
var amongManyLines = table{{nil, []row{
	{"both-lines-lost", all{fromOwnReports, blamesUplink, senderLostPackets, viewersLineLostMore}, blame(viewersDownlink), ruleWidespread},
	{"senders-line-capped-among-many", all{blamesUplink, senderLostPackets, capShows, severalHit, nobodyGotItWhole, not(packetsGaveNoPicture), not(unplayedLongerThanOthersLost)}, blame(sendersUplink), ruleUplink},
	{"senders-line-held-among-many", all{tooManyForChanceLostIt, sendersLineStoodStill, not(fewViewersWereCutOff)}, blame(sendersUplink), ruleHeldAtSender},
}}}

// manyLinesFailed: a relay on the way is acquitted, as people on the others were hit in the same way.
func manyLinesFailed(f *facts) bool { return troubleWasWidespread(f) || sendersRelayAcquitted(f) }

func (f *facts) isUnacquittedRelay(b verdict.Blame) bool {
	return b.Side == verdict.Relay && !f.acquitted(b)
}

// viewersLineLostMore: the viewer lost more than the sender did, and their own line shows a fault too.
func viewersLineLostMore(f *facts) bool {
	return lostMoreOnTheWayDown(f) && viewersOwnWayFailed(f) || heardLessThanPeers(f)
}

// tooManyForChanceLostIt: nobody got the stream whole, and a provider seldom has all of so many viewers.
func tooManyForChanceLostIt(f *facts) bool {
	return nobodyGotItWhole(f) && f.audience().hit > episode.Several && f.audience().atLeast(wholePercent)
}

// fewViewersWereCutOff: the viewers' own lines are seen to have failed, and they are few enough for a provider to have them all.
func fewViewersWereCutOff(f *facts) bool {
	return f.audience().hit < settlingWitnesses && viewersWereCutOff(f)
}

// sendersLineStoodStill: the sender's speech came late and was not lost, and they heard nothing or waited in a queue meanwhile.
func sendersLineStoodStill(f *facts) bool {
	waited := f.hearing(f.From) == no || senderQueued(f) || senderMayHaveStalled(f)
	return f.Speech && !f.Undecoded && !oneTrackIntact(f) && caughtUp(f) && waited
}

// lostMoreOnTheWayDown: the sender lost packets, and clearly more than those went missing, for a viewer who got nobody whole.
// A fault of uploads alone adds nothing on the way down. But a cap spoils more than its sender counts, so beside one only an outage tells.
func lostMoreOnTheWayDown(f *facts) bool {
	morePackets := f.LossPercent >= f.sender.LossPercent+strayLossPercent && !capShows(f)
	return senderLostPackets(f) && !gotOtherSenders(f) && (morePackets || f.Outage && lostTwiceTheSender(f))
}

// bothLinesWorked: the sender lost nothing and reached somebody whole, and the viewer got another sender whole, with no sign of trouble of their own.
func bothLinesWorked(f *facts) bool {
	return f.Viewer != nil && f.severe() && gotOtherSenders(f) && !viewersOwnWayFailed(f) && senderClean(f) && !nobodyGotItWhole(f)
}

// roomAcquits reports whether the room is its own control. It is if people were singled out from the same second on, on a relay and on
// two others. What is lost before a relay is lost to all its viewers alike, so no one relay's fault does that, and two seldom fail together.
func (f *facts) roomAcquits(relay string) bool {
	s := f.relationTo(f.From).outcomes
	if s == nil || relay == "" || !f.Speech || momentary(f) || !senderClean(f) || viewersClockStrays(f) {
		return false
	}
	var here bool
	var elsewhere int
	for outcomes := range s.byRelay {
		there := f.frozeTogether(f.From, on(outcomes[0].Relay))
		singledOut := there.spared >= episode.Several && !there.atLeast(100-2*privatePercent) && f.moreThanPrivate(f.From, outcomes[0].Relay, relay)
		switch {
		case !singledOut || outcomes[0].Relay == "" || !f.keptStepBeyondChance(outcomes):
		case outcomes[0].Relay == relay:
			here = true
		default:
			elsewhere++
		}
	}
	return here && elsewhere > 1
}
