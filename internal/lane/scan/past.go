package scan

import "example.com/freezeframe/internal/lane/clock"

// reportedBeforeJoining returns the time of a lane's reports if all end before their sessions joined, and otherwise nothing.
// That is a past room which was registered without joined_at, and whose stays say nothing of when it was in use.
func reportedBeforeJoining(lane Lane) (reported clock.Span) {
	r := lane.Roster()
	for slot, ending := range lane.Endings() {
		if !r.Vacant(slot) && ending.To > r.Stay(slot).JoinedAt {
			return clock.Span{}
		}
	}
	for slot, ending := range lane.Endings() {
		if !r.Vacant(slot) && ending.To != 0 {
			reported = reported.Cover(lane.Ledger(slot).Extent())
		}
	}
	return reported
}
