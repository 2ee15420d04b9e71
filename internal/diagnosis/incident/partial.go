package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// A relay has failed in part if a third of its rooms, and so many or more, are hit for so many seconds on end.
// Fewer have trouble of their own at the same time by chance, and so do more for a moment.
const leastPartRooms, leastPartSeconds = 4, 4

// failsInPart reports whether a second could belong to a failure that spares too many rooms for their votes to convict the relay.
// As there, one room is left out.
func failsInPart(r relayvote.Result) bool {
	return !failsWholly(r) && r.RoomsHit >= leastPartRooms && 3*(r.RoomsHit-1) >= r.Rooms-1
}

// partialFailures returns the runs of seconds in which a relay had failed in part.
func partialFailures(votes *relayvote.Table) (runs []relayvote.Seconds) {
	length := int64(0)
	for i, r := range votes.Results {
		if length++; !failsInPart(r) {
			length = 0
		}
		switch next := votes.Seconds.First + int64(i) + 1; {
		case length == leastPartSeconds:
			runs = append(runs, relayvote.Seconds{First: next - length, Next: next})
		case length > leastPartSeconds:
			runs[len(runs)-1].Next = next
		}
	}
	return runs
}

// juryRooms are asked whose fault a partial failure was.
const juryRooms = 3

// Partial is a stretch of a slice in which many of a relay's rooms were hit, and many were not.
// The votes look the same if those rooms' senders are on another relay that failed, so the rooms' own reports must tell.
type Partial struct {
	Part Incident
	// Jury has the rooms in which most were hit.
	Jury []relayvote.RoomID
}

// Partials returns those of a relay's slice.
func Partials(c Case, votes *relayvote.Table) (all []Partial) {
	for _, run := range partialFailures(votes) {
		if run = run.Intersect(relayvote.SecondsOver(c.Span())); run.Len() == 0 {
			continue
		}
		turnout := votes.Turnout(run, failsInPart)
		var rooms []int
		hit := make([]int, len(votes.Rooms))
		for r, vote := range turnout.Voted {
			if vote != relayvote.WasHit {
				continue
			}
			rooms = append(rooms, r)
			for _, counts := range votes.Rooms[r].Within(run).Counts {
				hit[r] += counts.Total() - int(counts[relayvote.Fine])
			}
		}
		slices.SortStableFunc(rooms, func(a, b int) int { return hit[b] - hit[a] })
		p := Partial{Part: relayPart(c, run.Span(), votes.Headcount(run, failsInPart))}
		for _, r := range rooms[:min(len(rooms), juryRooms)] {
			p.Jury = append(p.Jury, votes.Rooms[r].Room)
		}
		all = append(all, p)
	}
	return all
}

// Judged returns the part that a partial failure is, given the shared episodes of its jury.
// It is only a sequel unless more of them blame the relay than another.
func (p *Partial) Judged(jury [][]verdict.Shared) Incident {
	blames := func(episodes []verdict.Shared, own bool) bool {
		return slices.ContainsFunc(episodes, func(e verdict.Shared) bool {
			return e.Side == verdict.Relay && (e.Culprit == p.Part.Culprit) == own && p.Part.Span().Overlaps(clock.Span{From: e.Start, To: e.End})
		})
	}
	lead := 0
	for _, episodes := range jury {
		if blames(episodes, true) {
			lead++
		} else if blames(episodes, false) {
			lead--
		}
	}
	if lead > 0 {
		return p.Part
	}
	return p.Part.AsSequel()
}
