package rules

import (
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
)

// One office can be most of a room's viewers on a relay. Their number then accuses the relay, but three things speak for it:
// the neighbours whom it went on serving, its other rooms, and the one network that all who were hit are on.

const branchMayBeAnOffice = "may-be-an-office"

// oneOffice is for a doubt between part of a relay and a network. It takes all three to name the network.
var oneOffice = table{{nil, []row{
	{"one-network-on-a-healthy-relay", all{fromOwnReports, neighboursGotItWhole, hitShareANetwork, otherRoomsClearViewersRelay}, blame(viewersDownlink), ruleOffice},
}}}

func blamedRelaySparedNeighbours(f *facts) bool {
	return f.found.Culprit == f.Link.Relay && neighboursGotItWhole(f)
}

// blamedRelaySparedOne: that may be luck or a false report, so it counts only beside both of the other two things.
func blamedRelaySparedOne(f *facts) bool {
	return f.found.Culprit == f.Link.Relay && f.severe() && f.fates(f.From, on(f.Link.Relay))[window.Clean] == 1
}

// neighboursGotItWhole: on the viewers' relay, more got the stream whole than are lucky or report falsely.
func neighboursGotItWhole(f *facts) bool {
	here := on(f.Link.Relay)
	whole := votes{f.fates(f.From, here)[window.Clean], f.countWithOwn(f.From, here).hit}
	return f.severe() && whole.hit > 1 && whole.atLeast(2*privatePercent)
}

// hitMayBeAnOffice: they share a network, or no tag says otherwise and the relay served its other rooms. An office that is cut off gets no answers either.
func hitMayBeAnOffice(f *facts) bool {
	if f.Outage && peersAnswered(f) {
		return false
	}
	shared := f.hitOnOneNetwork()
	return shared == yes || shared == unknown && blamedRelayServedOtherRooms(f)
}

func hitShareANetwork(f *facts) bool { return f.hitOnOneNetwork() == yes }

// hitOnOneNetwork is whether the sample of those who were hit on the viewers' relay has one value of that tag, but for a few with trouble of their own.
// A viewer who asks must have it too.
func (f *facts) hitOnOneNetwork() truth {
	people, tagged, most := map[string]int{}, 0, 0
	for _, p := range f.peerLinks(f.Link.Relay) {
		if network := p.Session.Tags.Get(cohort.NetworkTag); network != "" {
			people[network]++
			tagged, most = tagged+1, max(most, people[network])
		}
	}
	if f.Viewer != nil {
		most = people[f.Viewer.Session.Tags.Get(cohort.NetworkTag)]
	}
	return given(tagged > episode.Several, votes{most, tagged - most}.atLeast(wholePercent))
}

var ruleOneNetwork = rule{
	name:     rulePartOfRelay.name,
	sentence: "Inconclusive: either {suspects}, because {audience} were hit, but those are on one network, and {here} went on serving its other rooms.",
	missing:  rulePartOfRelay.missing,
}
