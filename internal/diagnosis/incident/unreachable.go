package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// A relay that nobody can connect to has rooms that are dark from their first report on. So has one whose rooms are muted,
// and the votes do not tell the two apart. They only nominate rooms, whose own reports then say whether anybody connected.

// leastUnserved people, in leastUnservedRooms and two thirds of a relay's, are more than firewalls keep out.
const leastUnserved, leastUnservedRooms = 7, 3

// Unserved returns the stretch of a relay's slice in which many of its rooms had never been served, or nil.
// Its jury is the smallest of those rooms, which are the cheapest to read.
func Unserved(c Case, votes *relayvote.Table) *Partial {
	never := slices.DeleteFunc(slices.Clone(votes.Rooms), func(room relayvote.Tally) bool {
		return slices.ContainsFunc(room.Counts, func(c relayvote.Counts) bool { return c[relayvote.Fine] > 0 })
	})
	if len(never) < leastUnservedRooms {
		return nil
	}
	slice := relayvote.SecondsOver(c.Span()).Intersect(votes.Seconds)
	during := relayvote.Seconds{First: slice.Next}
	for second := slice.First; second < slice.Next; second++ {
		one := relayvote.Seconds{First: second, Next: second + 1}
		rooms, people := relayvote.Present(never, one)
		if all, _ := relayvote.Present(votes.Rooms, one); rooms >= leastUnservedRooms && people >= leastUnserved && 3*rooms >= 2*all {
			during = relayvote.Seconds{First: min(during.First, second), Next: one.Next}
		}
	}
	if during.Len() == 0 {
		return nil
	}
	var r relayvote.Result
	r.Rooms, r.Compared = relayvote.Present(votes.Rooms, during)
	r.RoomsHit, r.Affected = relayvote.Present(never, during)
	p := &Partial{Part: relayPart(c, during.Span(), r)}
	p.Part.how = unableToConnect

	never = relayvote.AppendWithin(nil, during, never...)
	slices.SortStableFunc(never, func(a, b relayvote.Tally) int { return a.Total()/len(a.Counts) - b.Total()/len(b.Counts) })
	for _, room := range never[:juryRooms] {
		p.Jury = append(p.Jury, room.Room)
	}
	return p
}
