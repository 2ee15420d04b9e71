package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Facts about a blame that the first table has found, and about its rivals.

func blamesUplink(f *facts) bool { return f.found.Cause == verdict.Uplink }

func blamesCustomersLink(f *facts) bool {
	return blamesUplink(f) || f.found.Cause == verdict.Downlink && f.Viewer != nil
}

func blamesRelay(f *facts) bool { return f.found.Side == verdict.Relay }

func restsOnOtherRooms(f *facts) bool { return f.found.rule == ruleRelayRooms }

// unfinished: the reports stop before the episode is seen to end, as they do while it goes on.
func unfinished(f *facts) bool { return f.Cut && f.Span.To < f.search.Span.To+episode.LullMs }

// troubled reports whether so many of a relay's other rooms were hit that it may be failing, whether or not that fits this episode.
func (f *facts) troubled(relay string) bool {
	rooms := f.otherRoomsOn(relay)
	return rooms != nil && (rooms.Standing == relayvote.Failed || rooms.RoomsHit >= episode.Several && hitShare(rooms) >= troubledPercent)
}

func sendersRelayTroubled(f *facts) bool { return f.troubled(f.sender.Relay) }

func viewersRelayTroubled(f *facts) bool {
	return (f.Viewer != nil || !severalHit(f)) && f.troubled(f.Link.Relay) && (f.found.Side == verdict.Viewer || !senderLostPackets(f))
}

func bothRelaysTroubled(f *facts) bool {
	return senderOnOtherRelay(f) && f.troubled(f.sender.Relay) && f.troubled(f.Link.Relay) &&
		stat.Distance(int64(hitShare(f.otherRoomsOn(f.sender.Relay))), int64(hitShare(f.otherRoomsOn(f.Link.Relay)))) < troubledPercent ||
		senderOnOtherRelay(f) && f.found.Culprit == f.Link.Relay && !f.troubled(f.Link.Relay) && f.troubled(f.sender.Relay)
}

// sendersRelayFailedSomeRooms: a few of its rooms suffered for the same seconds. One of its workers may have failed,
// or they lost another relay's senders. The sender took in nothing that would tell.
func sendersRelayFailedSomeRooms(f *facts) bool {
	return f.failedInPart(f.sender.Relay) && !f.senderReceivedWell() && !sendersRelayLetOthersOut(f)
}

// blamedRelayFitsClosely: most of its other rooms began to suffer in the same second as this one.
func blamedRelayFitsClosely(f *facts) bool {
	rooms := f.otherRoomsOn(f.found.Culprit)
	return 2*rooms.Alike > rooms.Rooms
}
