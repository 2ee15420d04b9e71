package incident

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
)

// A relay that fails its people one at a time shows only over three slices, which are the periods of a relayvote.Chronic.
// So its incident is dated in whole slices, and opens a minute or more after its start.
//
// To convict a relay takes several tests, and one of them fails by chance now and then, as it must in a slice that has only begun.
// So a fault that has been convicted goes on for as long as its trouble does. journal/chronic-incidents.md has the numbers.

// ChronicMs is how far before and after a slice the votes are read, to see whether it belongs to a chronic fault.
const ChronicMs = (relayvote.ChronicSeconds - relayvote.PeriodSeconds) * 1000

const (
	// LastingMs is for how long after a convicted stretch its trouble alone carries a fault on.
	LastingMs = 5 * SliceMs
	// A fault goes on while a minute has one part in lastingRatio of its trouble. Half a minute of a small relay may have none by chance.
	lastingRatio = 3
	// A stretch's last slice has none of its fault if it has under one part in calmRatio. A crowd is Restless at any time.
	calmRatio = 6
)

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

// ChronicIn returns the chronic stretches of whole slices within a span, the earliest first. Each has been heard to its end.
func ChronicIn(span clock.Span, votes *relayvote.Table) (found []*relayvote.Chronic) {
	bouts := relayvote.BoutsOf(votes.Rooms)
	for from := span.From; from+SliceMs+ChronicMs <= min(span.To, votes.Seconds.Span().To); from += SliceMs {
		stretch := relayvote.SecondsOver(clock.Span{From: from, To: from + SliceMs + ChronicMs})
		if c := bouts.Chronic(stretch); c != nil && !c.Uneven {
			found = append(found, c)
		}
	}
	return found
}

// EndedBefore reports whether the trouble of a stretch that ends with a slice was over before that slice.
func EndedBefore(c Case, votes *relayvote.Table, chronic *relayvote.Chronic) bool {
	slice := relayvote.SecondsOver(c.Span())
	return chronic.Seconds.Next == slice.Next && calmRatio*relayvote.Level(votes.Rooms, slice) < relayvote.Level(votes.Rooms, chronic.Seconds)
}

// MayLast reports whether a slice and the one before it have enough trouble for a chronic fault to go on in it.
func MayLast(c Case, votes *relayvote.Table) bool {
	near := relayvote.SecondsOver(c.Span().Widen(SliceMs, 0)).Intersect(votes.Seconds)
	return mayBeChronic(votes) && lastingRatio*relayvote.Level(votes.Rooms, near) >= relayvote.ChronicLevel
}

// Lasts reports whether trouble of some relayvote.Level goes on in a slice. It goes by the minute from the slice's start, or else by the last that has been heard.
func Lasts(c Case, votes *relayvote.Table, level int64) bool {
	until := min(c.Step(1).Span().To, votes.Seconds.Span().To)
	minute := relayvote.SecondsOver(clock.Span{From: until - 2*SliceMs, To: until})
	return until > c.Span().From && lastingRatio*relayvote.Level(votes.Rooms, minute) >= max(level, relayvote.ChronicLevel)
}

// InTurnBeside reports whether the time beside a slice's parts has as much trouble as a chronic fault. They may then be that fault's bad moments.
func (parts Parts) InTurnBeside(c Case, votes *relayvote.Table) bool {
	var taken clock.Span
	for i := range parts {
		taken = taken.Cover(parts[i].Span().Widen(LullMs, LullMs))
	}
	// The slice's votes are read for two lulls beyond it.
	after := relayvote.SecondsOver(clock.Span{From: taken.To, To: c.Span().To + 2*LullMs})
	before := relayvote.SecondsOver(clock.Span{From: c.Span().From, To: taken.From})
	troubled := func(rest relayvote.Seconds) bool {
		return rest.Len()*1000 >= 2*LullMs && relayvote.Level(votes.Rooms, rest) >= relayvote.ChronicLevel
	}
	return troubled(after) || troubled(before)
}

// ChronicPart returns the part that a chronic stretch is of a relay's slice, as far as its votes have been read.
func ChronicPart(c Case, votes *relayvote.Table, chronic *relayvote.Chronic) Incident {
	part := relayPart(c, c.Span().Intersect(votes.Seconds.Span()), chronic.Result)
	part.how = lostInTurn
	return part
}
