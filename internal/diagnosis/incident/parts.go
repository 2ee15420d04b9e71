package incident

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// leastRoomSeconds of failure make a relay's. Two or three rooms have a bad second together by chance, and nobody should be woken for that.
const leastRoomSeconds = 4

// mostLoneRooms are too few to convict a relay by their votes, as a rule.
const mostLoneRooms = 2

// Parts are stretches of faults. They have no ids or sentences yet.
// One with no Rooms is a sequel: a loss that its own slice blames on nobody. It can only carry on a fault that lasts up to its start.
type Parts []Incident

// AsSequel returns a part that is not shown to be its culprit's doing.
func (i *Incident) AsSequel() Incident {
	return Incident{Blame: i.Blame, Tag: i.Tag, Value: i.Value, Start: i.Start, End: i.End}
}

// RelayParts returns what the votes of all its rooms show of a relay's slice.
func RelayParts(c Case, votes *relayvote.Table) (parts Parts) {
	for _, failure := range votes.Failures(LullMs/1000 - 1) {
		span := failure.Span()
		if !c.Span().Overlaps(span) {
			continue
		}
		if t := votes.Turnout(failure, failsWholly); t.RoomsHit*failure.Len() >= leastRoomSeconds {
			parts = append(parts, relayPart(c, span, votes.Headcount(failure, failsWholly)))
		}
	}
	return parts.within(c)
}

func failsWholly(r relayvote.Result) bool { return r.Standing() == relayvote.Failed }

func relayPart(c Case, span clock.Span, r relayvote.Result) Incident {
	return Incident{
		Blame: verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: c.Relay},
		Start: span.From, End: span.To, Rooms: r.RoomsHit, Affected: r.Affected, Compared: r.Compared,
	}
}

// DarkBefore reports whether seconds before a table's could convict the relay in a span.
// A room's darkness counts only if it began together with another's, and the table does not show how all of it began.
func DarkBefore(span clock.Span, votes *relayvote.Table) bool {
	// An onset in the first seconds may have had its fellow just before them.
	const edgeSeconds = 2
	near := relayvote.SecondsOver(span).Intersect(votes.Seconds)
	results := slices.Clone(votes.Results)
	for r, room := range votes.Rooms {
		for i, vote := range votes.Votes[r] {
			if vote == relayvote.WasFine && i >= edgeSeconds {
				break
			}
			if vote == relayvote.Abstains && room.Counts[i].Total() > 0 {
				results[i].Add(relayvote.Result{Rooms: 1, RoomsHit: 1})
			}
		}
	}
	for second := near.First; second < near.Next; second++ {
		could, is := results[second-votes.Seconds.First], votes.Results[second-votes.Seconds.First]
		if !failsWholly(is) && (failsWholly(could) || failsInPart(could) && !failsInPart(is)) {
			return true
		}
	}
	return false
}

// LoneRooms returns the rooms in which several were hit near a relay's slice, while the relay had too few rooms to be judged by their votes.
// Such a room's own reports must tell, as for a relay that serves only a keynote.
func LoneRooms(c Case, votes *relayvote.Table) (lone []relayvote.RoomID) {
	near := relayvote.SecondsOver(c.Span().Widen(0, LullMs)).Intersect(votes.Seconds)
	for second := near.First; second < near.Next; second++ {
		i := second - votes.Seconds.First
		if votes.Results[i].Rooms > mostLoneRooms {
			continue
		}
		present := slices.DeleteFunc(slices.Clone(votes.Rooms), func(t relayvote.Tally) bool { return t.Counts[i].Total() == 0 })
		for _, room := range present {
			c := room.Counts[i]
			if len(present) <= mostLoneRooms && c.Total()-int(c[relayvote.Fine]) >= max(LeastHit, int(c[relayvote.Fine])) && !slices.Contains(lone, room.Room) {
				lone = append(lone, room.Room)
			}
		}
	}
	return lone
}

// WhenAlone returns, for each of a table's rooms, a span that covers the seconds in which it was one of too few.
func WhenAlone(votes *relayvote.Table) []clock.Span {
	present, alone := make([]int, votes.Seconds.Len()), make([]clock.Span, len(votes.Rooms))
	for _, room := range votes.Rooms {
		for i, c := range room.Counts {
			present[i] += min(1, c.Total())
		}
	}
	for r, room := range votes.Rooms {
		for i, c := range room.Counts {
			if second := votes.Seconds.First + int64(i); c.Total() > 0 && present[i] <= mostLoneRooms {
				alone[r] = alone[r].Cover(relayvote.Seconds{First: second, Next: second + 1}.Span())
			}
		}
	}
	return alone
}

// RoomParts returns what a room's shared episodes show of its slice. They are those from LullMs before it to LullMs after it.
func RoomParts(c Case, episodes []verdict.Shared) (parts Parts) {
	for _, e := range episodes {
		part := Incident{Blame: e.Blame, Start: e.Start, End: e.End, Rooms: 1, Affected: e.Affected, Compared: e.Compared}
		if e.Side == verdict.Sender {
			part.Room = c.Room
		} else if e.ComparedThere > 0 {
			part.Affected, part.Compared = e.AffectedThere, e.ComparedThere
		}
		if part.Affected >= LeastHit && (e.Side == verdict.Sender || e.Side == verdict.Relay) {
			parts = append(parts, part)
		}
	}
	all := parts.joined()
	return slices.DeleteFunc(slices.Clone(all), all.shareACause).within(c)
}

// Sequels returns those of a room's slice, given its shared episodes and each sender's loss on each relay through its start.
// A sender or a relay has one until most of its losses that nobody is blamed for have ended.
func Sequels(c Case, losses, episodes []verdict.Shared) (parts Parts) {
	start, ends := c.Span().From, map[verdict.Blame][]int64{}
	for _, l := range losses {
		blamed := func(e verdict.Shared) bool {
			return e.Side != verdict.Inconclusive && e.Start <= start && start < e.End && slices.Contains(e.Senders, l.Senders[0])
		}
		if sender := (verdict.Blame{Side: verdict.Sender, Culprit: l.Senders[0]}); !slices.ContainsFunc(episodes, blamed) {
			ends[sender], ends[l.Blame] = append(ends[sender], l.End), append(ends[l.Blame], l.End)
		}
	}
	for blame, all := range ends {
		slices.Sort(all)
		parts = append(parts, Incident{Blame: blame, Start: start, End: all[(len(all)-1)/2]})
	}
	return parts.within(c)
}

// HaveSequelAt reports whether a sequel starts at a time, and may lead on to one of some incidents.
func (parts Parts) HaveSequelAt(start int64, incidents []Incident) bool {
	return slices.ContainsFunc(parts, func(p Incident) bool {
		return p.Rooms == 0 && p.Start == start && slices.ContainsFunc(incidents, func(i Incident) bool { return i.blamesSame(&p) })
	})
}

// shareACause reports whether so many senders were lost together with one that the cause is not each one's own.
func (parts Parts) shareACause(i Incident) bool {
	const many, togetherMs = 4, 2000
	senders := 0
	for _, o := range parts {
		if o.Side == verdict.Sender && max(o.Start-i.Start, i.Start-o.Start) <= togetherMs {
			senders++
		}
	}
	return i.Side == verdict.Sender && senders >= many
}

// within cuts the parts to a slice.
func (parts Parts) within(c Case) (cut Parts) {
	for _, p := range parts {
		if span := p.Span().Intersect(c.Span()); !span.Empty() {
			p.Start, p.End = span.From, span.To
			cut = append(cut, p)
		}
	}
	return cut
}

// joined makes one of each culprit's parts that no lull sets apart. It has the counts of the widest.
func (parts Parts) joined() (runs Parts) {
	for _, p := range slices.SortedStableFunc(slices.Values(parts), func(a, b Incident) int { return cmp.Compare(a.Start, b.Start) }) {
		at := slices.IndexFunc(runs, func(r Incident) bool { return r.blamesSame(&p) && p.Start < r.End+LullMs })
		if at < 0 && p.Rooms > 0 {
			runs = append(runs, p)
		}
		if at < 0 || p.Rooms == 0 && runs[at].End < p.Start {
			continue
		}
		run := &runs[at]
		if run.End = max(run.End, p.End); cmp.Or(p.Rooms-run.Rooms, p.Affected-run.Affected) > 0 {
			run.Blame, run.Rooms, run.Affected, run.Compared = p.Blame, p.Rooms, p.Affected, p.Compared
			run.how = p.how
		}
	}
	return runs
}

// Touch reports whether a part lies within a lull of the line between two slices, so that the slice beyond may have more of its fault.
func (parts Parts) Touch(line int64) bool {
	return slices.ContainsFunc(parts, func(p Incident) bool { return p.Start < line+LullMs && line < p.End+LullMs })
}

// Incidents returns those that start in a case's slice, and whether one that started earlier reaches into it.
// They are whole once the parts include those of every slice that they Touch.
func (parts Parts) Incidents(c Case) (incidents []Incident, continued bool) {
	for _, i := range parts.betweenRenewals(c).joined() {
		if c.Span().Contains(i.Start) {
			i.describe()
			incidents = append(incidents, i)
		} else {
			continued = continued || i.Span().Overlaps(c.Span())
		}
	}
	return incidents, continued
}
