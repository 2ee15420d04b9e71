package relayvote

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
)

const (
	// A relay has failed in a second if, without one of the rooms that were hit, so many percent of the rest still were.
	// So no single room convicts it, be that a keynote that lost its host or a client that names a relay which it is not on.
	convictPercent = 66
	// It is healthy if clearRooms were fine, and no more than one room and so many percent of all were hit.
	// Some room always has trouble of its own.
	clearPercent = 20
	clearRooms   = 2
	// togetherSeconds is how far apart two rooms can go dark from one cause. Their reports' intervals differ.
	togetherSeconds = 1
)

// Vote is what one room says of a relay in one second.
type Vote uint8

// The votes.
const (
	Abstains Vote = iota
	WasFine
	WasHit
)

// Standing is what the votes make of a relay.
type Standing uint8

// The standings.
const (
	// Undecided: too few rooms voted, or they disagree.
	Undecided Standing = iota
	Healthy
	Failed
)

// Result is one second's votes.
type Result struct {
	_ struct{} `cbor:",toarray"`
	// Rooms voted, and RoomsHit of them were hit.
	Rooms, RoomsHit int
	// Compared counts those rooms' reports, and Affected the ones that were hit or, in a room that was hit, dark.
	Compared, Affected int
}

// Add adds the votes of other rooms.
func (r *Result) Add(o Result) {
	r.Rooms, r.RoomsHit, r.Compared, r.Affected = r.Rooms+o.Rooms, r.RoomsHit+o.RoomsHit, r.Compared+o.Compared, r.Affected+o.Affected
}

// Worst returns the result with most rooms hit, and of those the one with most rooms. There must be one.
func Worst(results []Result) Result {
	return slices.MaxFunc(results, func(a, b Result) int { return cmp.Or(a.RoomsHit-b.RoomsHit, a.Rooms-b.Rooms) })
}

// CountRoughly adds one room to the results of the same seconds, with no look at any other.
// All darkness counts as a hit, so a relay that Count convicts seldom looks better here.
func CountRoughly(results []Result, room []Counts) {
	for i, c := range room {
		switch {
		case c == Counts{}:
		case troubled(c):
			results[i].Add(Result{Rooms: 1, RoomsHit: 1, Compared: c.Total(), Affected: affected(c, WasHit)})
		default:
			results[i].Add(Result{Rooms: 1, Compared: c.Total(), Affected: affected(c, WasFine)})
		}
	}
}

// Standing applies the thresholds.
func (r Result) Standing() Standing {
	switch fine := r.Rooms - r.RoomsHit; {
	case r.RoomsHit > 1 && 100*(r.RoomsHit-1) >= convictPercent*(r.Rooms-1):
		return Failed
	case fine >= clearRooms && 100*(r.RoomsHit-1) <= clearPercent*r.Rooms:
		return Healthy
	}
	return Undecided
}

// Table is every room's vote on one relay in each of some seconds.
type Table struct {
	Seconds Seconds
	// Rooms is in order of id. Votes has a row for each, and Results an item for each second.
	Rooms   []Tally
	Votes   [][]Vote
	Results []Result
}

// Count turns tallies into votes.
//
// A room was hit in a second if half of its reports or more were hit or dark. A room in which everyone is muted is dark too,
// so darkness counts only if it began, within the given seconds, together with another room's trouble.
func Count(tallies []Tally, seconds Seconds) *Table {
	t := &Table{Seconds: seconds, Rooms: Sum(tallies, seconds), Results: make([]Result, seconds.Len())}
	onsets := make([]int, seconds.Len())
	for _, room := range t.Rooms {
		eachSecond(room.Counts, func(i, onset int) {
			if i == onset {
				onsets[i]++
			}
		})
	}
	together := func(onset int) bool {
		rooms := 0
		for _, n := range onsets[max(0, onset-togetherSeconds):min(len(onsets), onset+togetherSeconds+1)] {
			rooms += n
		}
		return rooms > 1
	}
	for _, room := range t.Rooms {
		votes := make([]Vote, seconds.Len())
		eachSecond(room.Counts, func(i, onset int) {
			c, r := room.Counts[i], &t.Results[i]
			switch {
			case !troubled(c):
				votes[i] = WasFine
			case c[Hit] > 0 && c[Hit] >= c[Fine] || onset >= 0 && together(onset):
				votes[i] = WasHit
				r.RoomsHit++
			default:
				return
			}
			r.Rooms, r.Compared, r.Affected = r.Rooms+1, r.Compared+c.Total(), r.Affected+affected(c, votes[i])
		})
		t.Votes = append(t.Votes, votes)
	}
	return t
}

func troubled(c Counts) bool { return int(c[Hit])+int(c[Dark]) >= int(c[Fine]) }

func affected(c Counts, vote Vote) int {
	if vote == WasHit {
		return int(c[Hit]) + int(c[Dark])
	}
	return int(c[Hit])
}

// eachSecond visits the seconds in which a room votes. For a troubled one, onset is the second
// in which the room was first troubled after it was last fine. It is negative if the room is fine, or has not been.
//
// A room has no vote while only people who came later are in trouble, and all whom the relay was serving are still fine.
// They never connected, which one firewall does to many rooms at once. Package rules compares those with other newcomers.
func eachSecond(counts []Counts, visit func(i, onset int)) {
	onset, wasFine, served := -1, false, 0
	for i, c := range counts {
		switch {
		case c == Counts{}:
			continue
		case !troubled(c):
			onset, wasFine, served = -1, true, mostOf(counts[max(0, i-holdSeconds+1):i+1], fineIn)
		case served > 0 && fineIn(c) >= served:
			continue
		case wasFine:
			onset, wasFine = i, false
		}
		visit(i, onset)
	}
}

// Failures returns the runs of seconds in which the relay had failed. A lull of up to so many seconds does not end one.
func (t *Table) Failures(lull int64) (runs []Seconds) {
	for i, r := range t.Results {
		if r.Standing() != Failed {
			continue
		}
		second := t.Seconds.First + int64(i)
		if last := len(runs) - 1; last >= 0 && second-runs[last].Next <= lull {
			runs[last].Next = second + 1
		} else {
			runs = append(runs, Seconds{First: second, Next: second + 1})
		}
	}
	return runs
}

// Turnout is how rooms and their sessions fared over several seconds.
type Turnout struct {
	Result
	// Voted has each room's vote over all of them: WasHit if it was hit in half or more of those in which it voted.
	Voted []Vote
}

// Turnout sums up those of some seconds that count. A room's sessions are taken from its worst second, or if it was fine its fullest.
func (t *Table) Turnout(seconds Seconds, counts func(Result) bool) Turnout {
	return t.turnout(seconds, counts, slices.Max)
}

// Headcount is a Turnout whose sessions can be called people. Counts are of reports, and an uneven timer puts two of a
// session's in one second now and then, so a room's largest second is too many.
func (t *Table) Headcount(seconds Seconds, counts func(Result) bool) Result {
	return t.turnout(seconds, counts, lasting).Result
}

// lasting returns the largest count that held for three seconds running, or the median if that is more.
// The median alone would leave out those who gave up and left.
func lasting(counts []int64) int64 {
	const seconds = 3
	most := stat.Median(counts)
	for i := seconds; i <= len(counts); i++ {
		most = max(most, slices.Min(counts[i-seconds:i]))
	}
	return most
}

func (t *Table) turnout(seconds Seconds, counts func(Result) bool, pick func([]int64) int64) Turnout {
	out := Turnout{Voted: make([]Vote, len(t.Rooms))}
	var chosen []int
	for in := seconds.Intersect(t.Seconds); in.Len() > 0; in.First++ {
		if i := int(in.First - t.Seconds.First); counts(t.Results[i]) {
			chosen = append(chosen, i)
		}
	}
	var fine, hit, victims []int64
	for r, room := range t.Rooms {
		fine, hit, victims = fine[:0], hit[:0], victims[:0]
		for _, i := range chosen {
			switch c := room.Counts[i]; t.Votes[r][i] {
			case WasHit:
				hit, victims = append(hit, int64(c.Total())), append(victims, int64(affected(c, WasHit)))
			case WasFine:
				fine = append(fine, int64(c.Total()))
			case Abstains:
			}
		}
		switch {
		case len(hit) > 0 && len(hit) >= len(fine):
			out.Voted[r] = WasHit
			out.Add(Result{Rooms: 1, RoomsHit: 1, Compared: int(pick(hit)), Affected: int(pick(victims))})
		case len(fine) > 0:
			out.Voted[r] = WasFine
			out.Add(Result{Rooms: 1, Compared: int(pick(fine))})
		}
	}
	return out
}
