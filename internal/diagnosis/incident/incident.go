// Package incident defines the shared faults that are judged without a ticket.
//
// Time is cut into slices, and an incident belongs to the slice in which it starts. The incidents
// of one room or relay in one slice, a Case, are a function of the reports, whoever works them out and when.
package incident

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// All in ms.
const (
	SliceMs = 30_000
	// LullMs without trouble ends an incident. So no two of one culprit start in the same 5 s, which their ids name.
	LullMs = 5000
	// LongestMs is where an incident is cut off.
	LongestMs = 128 * SliceMs
)

// LeastHit sessions of a room make its fault an incident.
const LeastHit = 3

// leastRoomSeconds of failure make a relay's. Two or three rooms have a bad second together by chance, and nobody should be woken for that.
const leastRoomSeconds = 4

// Incident is one shared fault, as the API gives it.
type Incident struct {
	ID string `json:"id"`
	verdict.Blame
	// Room is set for a sender's.
	Room  string `json:"room,omitzero"`
	Start int64  `json:"start"`
	// End is absent while it lasts.
	End      int64          `json:"end,omitzero"`
	Rooms    int            `json:"rooms"`
	Affected int            `json:"affected"`
	Compared int            `json:"compared"`
	Status   verdict.Status `json:"status"`
	Sentence string         `json:"sentence"`
	// Through is how far one that lasts was seen to go, when it was last judged.
	Through int64 `json:"-" cbor:"through,omitempty"`
}

// Span is the incident's time, which has no end while it lasts.
func (i *Incident) Span() clock.Span {
	return clock.Span{From: i.Start, To: cmp.Or(i.End, clock.Always.To)}
}

// Newest orders incidents as they are listed.
func Newest(a, b Incident) int { return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(a.ID, b.ID)) }

// describe gives a sentence, and an id that outlasts a small change of the start, as more reports come.
// A sender is named by id, so that erasing a name need not reach incidents.
func (i *Incident) describe() {
	if i.Side == verdict.Relay {
		i.Sentence = fmt.Sprintf("Relay %s: %d of %d viewers in %s lost audio or video together.", i.Culprit, i.Affected, i.Compared, rooms(i.Rooms))
	} else {
		i.Sentence = fmt.Sprintf("Sender %s's %s in room %s: %d of %d viewers lost that sender's audio or video together.", i.Culprit, i.Cause, i.Room, i.Affected, i.Compared)
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", i.Side, i.Culprit, i.Room))
	i.ID = fmt.Sprintf("%x-%x", i.Start/LullMs, sum[:8])
}

// StartOf returns the time in which the incident with an id starts. It is empty if that is no id.
func StartOf(id string) clock.Span {
	number, _, _ := strings.Cut(id, "-")
	n, err := strconv.ParseUint(number, 16, 40)
	if err != nil {
		return clock.Span{}
	}
	return clock.Span{From: int64(n) * LullMs, To: int64(n+1) * LullMs}
}

// Subject is a room, or else a relay.
type Subject struct {
	Room, Relay string `cbor:",omitempty"`
}

// Case is the incidents of a subject that start in a slice. Slices are counted from 1970.
type Case struct {
	Subject
	Slice int64
}

// Span is the slice's time.
func (c Case) Span() clock.Span {
	return clock.Span{From: c.Slice * SliceMs, To: (c.Slice + 1) * SliceMs}
}

// SlicesNear returns the first and last slice in which an incident can have started that caused trouble from one second to another.
func SlicesNear(from, to int64) (first, last int64) {
	const earlierSeconds = 8 // light loss may build up to it, and reports straddle its start
	return max(0, from-earlierSeconds) * 1000 / SliceMs, (to + 1) * 1000 / SliceMs
}

// Signs counts the reports near a slice that were harmed, broadly or not. Judging every slice of every room would cost more than saving them.
type Signs struct {
	_             struct{} `cbor:",toarray"`
	Narrow, Broad int
	// Sessions has the first few that were harmed. None is 0.
	Sessions [LeastHit]uint32
}

// Add counts a session's report. If it alone is enough, no other sessions need be harmed.
func (s *Signs) Add(session uint32, broad, alone bool) {
	if broad {
		s.Broad++
	} else {
		s.Narrow++
	}
	if free := slices.Index(s.Sessions[:], 0); alone {
		s.Sessions[LeastHit-1] = session + 1
	} else if free >= 0 && !slices.Contains(s.Sessions[:], session+1) {
		s.Sessions[free] = session + 1
	}
}

// Suspect reports whether the slice can hold a sender's incident. Broad harm counts, as two senders may fail together.
// No further report takes it back, or which incidents are found would depend on the order of the reports.
func (s *Signs) Suspect() bool { return s.Sessions[LeastHit-1] != 0 }

// OfRelay returns the incidents that the votes of all its rooms show of a relay's case.
func OfRelay(c Case, votes *relayvote.Table) (incidents []Incident) {
	for _, failure := range votes.Failures(LullMs/1000 - 1) {
		span := failure.Span()
		if !c.Span().Contains(span.From) {
			continue
		}
		t := votes.Turnout(failure, func(r relayvote.Result) bool { return r.Standing() == relayvote.Failed })
		if t.RoomsHit*failure.Len() < leastRoomSeconds {
			continue
		}
		i := Incident{
			Blame: verdict.Blame{Side: verdict.Relay, Cause: verdict.RelayFault, Culprit: c.Relay},
			Start: span.From, End: span.To, Rooms: t.RoomsHit, Affected: t.Affected, Compared: t.Compared,
		}
		i.describe()
		incidents = append(incidents, i)
	}
	return incidents
}

// LoneRooms returns the rooms in which several were hit near a relay's slice, while the relay had too few rooms to be judged by their votes.
// Such a room's own reports must tell, as for a relay that serves only a keynote.
func LoneRooms(c Case, votes *relayvote.Table) (lone []relayvote.RoomID) {
	const mostLoneRooms = 2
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

func rooms(n int) string {
	if n == 1 {
		return "1 room"
	}
	return fmt.Sprint(n, " rooms")
}

// OfRoom returns the incidents among a room's shared episodes, which are in order of time and begin LullMs before the case's slice.
func OfRoom(c Case, episodes []verdict.Shared) (incidents []Incident) {
	for _, e := range episodes {
		if e.Affected < LeastHit || e.Side != verdict.Sender && e.Side != verdict.Relay {
			continue
		}
		at := slices.IndexFunc(incidents, func(i Incident) bool { return i.Side == e.Side && i.Culprit == e.Culprit && e.Start < i.End+LullMs })
		if at < 0 {
			at, incidents = len(incidents), append(incidents, Incident{Start: e.Start, Rooms: 1})
		}
		i := &incidents[at]
		if i.End = max(i.End, e.End); e.Affected > i.Affected {
			i.Blame, i.Affected, i.Compared = e.Blame, e.Affected, e.Compared
		}
	}
	all := slices.Clone(incidents)
	incidents = slices.DeleteFunc(incidents, func(i Incident) bool { return !c.Span().Contains(i.Start) || i.oneOfMany(all) })
	for at := range incidents {
		i := &incidents[at]
		if i.Side == verdict.Sender {
			i.Room = c.Room
		}
		i.describe()
	}
	return incidents
}

// oneOfMany reports whether so many senders were lost at once that the cause is not each one's own.
func (i *Incident) oneOfMany(all []Incident) bool {
	const many, togetherMs = 4, 2000
	senders := 0
	for _, o := range all {
		if o.Side == verdict.Sender && max(o.Start-i.Start, i.Start-o.Start) <= togetherMs {
			senders++
		}
	}
	return i.Side == verdict.Sender && senders >= many
}

// Behind returns the id of the incident that blames the same culprit as a verdict at the same time, if there is one.
func Behind(v *verdict.Verdict, incidents []Incident) string {
	var id string
	var most int64
	for _, i := range incidents {
		known := i.Span()
		if i.End == 0 {
			// It may have ended since it was judged. Only trouble that follows within a lull is sure to belong to it.
			known.To = i.Through + LullMs - 1000
		}
		// A relay's incident is dated in whole seconds, and a picture freezes a moment after its cause.
		shared := known.Widen(1000, 1000).Intersect(clock.Span{From: v.Start, To: v.End}).Length()
		if i.Side == v.Side && i.Culprit == v.Culprit && shared > most {
			id, most = i.ID, shared
		}
	}
	return id
}
