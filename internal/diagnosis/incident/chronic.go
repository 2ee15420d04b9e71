package incident

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
)

// A relay that fails its people one at a time shows only over three slices, which are the periods of a relayvote.Chronic.
// So its incident is dated in whole slices, and opens a minute or more after its start.

// ChronicMs is how far before and after a slice the votes are read, to see whether it belongs to a chronic fault.
const ChronicMs = (relayvote.ChronicSeconds - relayvote.PeriodSeconds) * 1000

// Restless reports whether a relay's slice could be part of a chronic fault.
func Restless(c Case, votes *relayvote.Table) bool {
	return mayBeChronic(votes) && relayvote.BoutsOf(votes.Rooms).Restless(relayvote.SecondsOver(c.Span()))
}

// leastInTurn people in one or two rooms can show that a relay fails them in turn.
const leastInTurn = 10

func mayBeChronic(votes *relayvote.Table) bool {
	rooms, people := relayvote.Present(votes.Rooms, votes.Seconds)
	return rooms >= relayvote.LeastChronicRooms || people >= leastInTurn
}

// BorneOut reports whether some rooms' own reports show that a chronic stretch's bouts fell on everybody, and not always on the same few.
// It then corrects the count of those who were hit.
func BorneOut(c *relayvote.Chronic, jury []episode.Turnover) bool {
	const leastPercent, mostPercent, nearlyPercent = 55, 66, 80
	var hit, all int
	for _, t := range jury {
		if !t.AtOnce {
			hit, all = hit+t.Hit, all+t.Hit+t.Spared
		}
	}
	percent := stat.Percent(hit, all)
	if c.RoomsHit < relayvote.LeastChronicRooms && (all < leastInTurn || percent < mostPercent) {
		return false
	}
	c.Affected = c.Compared * hit / max(1, all)
	return hit >= LeastHit && percent >= leastPercent && 100*percent >= nearlyPercent*c.DuePercent()
}

// ChronicOver returns the earliest chronic stretch of some seconds that takes in a relay's slice, or nil.
func ChronicOver(c Case, votes *relayvote.Table, within relayvote.Seconds) *relayvote.Chronic {
	bouts := relayvote.BoutsOf(votes.Rooms)
	for before := int64(ChronicMs); before >= 0; before -= SliceMs {
		stretch := relayvote.SecondsOver(c.Span().Widen(before, ChronicMs-before))
		if stretch.Next > within.Next {
			break
		}
		if found := bouts.Chronic(stretch); found != nil && !found.Uneven {
			return found
		}
	}
	return nil
}

// ChronicPart returns the part that a chronic stretch is of a relay's slice, as far as its votes have been read.
func ChronicPart(c Case, votes *relayvote.Table, chronic *relayvote.Chronic) Incident {
	part := relayPart(c, c.Span().Intersect(votes.Seconds.Span()), chronic.Result)
	part.how = lostInTurn
	return part
}
