package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
)

// Facts about two faults in the same seconds. The room sees them as one episode, with the marks of both.
// Other rooms had only the relay's, so they say when that one was, and which marks it accounts for.

// failedMeanwhile reports whether other rooms show a relay failing in some of the episode, whether or not that explains it.
func (f *facts) failedMeanwhile(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && rooms.FailedMs > 0 && rooms.Rooms >= episode.Several
}

// seenFailing is failedMeanwhile, by the other rooms that have been read.
func (f *facts) seenFailing(relay string) bool {
	return f.further.rooms[f.subject(relay)] != nil && f.failedMeanwhile(relay)
}

func sendersRelayFailedMeanwhile(f *facts) bool { return f.failedMeanwhile(f.sender.Relay) }

func viewersRelayFailedMeanwhile(f *facts) bool { return f.failedMeanwhile(f.Link.Relay) }

// lossWasRelays reports whether a failure of the sender's relay, which does not explain the episode,
// accounts for all that the sender lost, while the viewers lost clearly more.
func (f *facts) lossWasRelays() bool {
	// This asks nothing: a row about the sender's relay has, if its other rooms matter.
	rooms := f.further.rooms[f.subject(f.sender.Relay)]
	if !f.seenFailing(f.sender.Relay) || f.convicts(f.sender.Relay) || f.sender.Queued() {
		return false
	}
	return 3*f.sender.LossPercent <= 2*f.HarmPercent && f.relayAccountsForLoss(rooms)
}

func (f *facts) relayAccountsForLoss(rooms *relayvote.Finding) bool {
	return f.sender.LossPercent <= stat.Percent(rooms.FailedMs+sameStartMs, f.CoreSpan().Length())
}

// senderLostLittle: the sender's loss, if any, is under half of the viewer's.
func senderLostLittle(f *facts) bool {
	return !senderLostPackets(f) || senderOnOtherRelay(f) && 2*f.sender.LossPercent < f.HarmPercent && f.failedAsAWhole(f.Link.Relay)
}

// queueMayBeRelays: the sender's round trip rose while its relay was in trouble, which delays its clients too.
// If other rooms date that trouble and it does not fit, the sender's own loss still convicts the uplink.
func queueMayBeRelays(f *facts) bool {
	switch {
	case !f.sender.Queued():
		return false
	case sendersRelayFailedMeanwhile(f):
		return !senderLostPackets(f)
	}
	return sendersRelayTroubled(f) && !sendersRelayWorked(f)
}
