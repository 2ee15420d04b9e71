// Package incident defines the shared faults that are judged without a ticket.
//
// Time is cut into slices. Each is judged by itself and always in the same way, which gives the parts of faults that lie in it.
// An incident is a run of parts with no lull, and belongs to the slice in which it starts. So the incidents of one room or relay
// in one slice, a Case, are a function of the reports, and no two cases can both claim a fault or both leave it to the other.
package incident

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// All in ms.
const (
	SliceMs = 30_000
	// LullMs without trouble ends an incident. So no two of one culprit start in the same 5 s, which their ids name.
	LullMs = 5000
	// LongestMs is where an incident is cut off.
	LongestMs = 256 * SliceMs
)

// LeastHit sessions of a room make its fault an incident.
const LeastHit = 3

// Incident is one shared fault, as the API gives it.
type Incident struct {
	ID string `json:"id"`
	verdict.Blame
	// Tag and Value name a cohort, in place of a culprit. Lost is what most of its members lost, in words.
	Tag   string `json:"tag,omitzero"`
	Value string `json:"value,omitzero"`
	Lost  string `json:"lost,omitzero"`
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
	// Estimated says that the counts are scaled up from a panel's, as they may be while it lasts.
	Estimated bool `json:"estimated,omitzero" cbor:"estimated,omitempty"`
	// Through is how far one that lasts was seen to go, when it was last judged.
	Through int64 `json:"-" cbor:"through,omitempty"`
	// Viewers is how many were in the room, if that was counted for the webhook.
	Viewers int `json:"-" cbor:"viewers,omitempty"`
	// how is what a part's people suffered on their relay, if they did not lose their streams together. It goes into the sentence.
	how string
}

// Span is the incident's time, which has no end while it lasts.
func (i *Incident) Span() clock.Span {
	return clock.Span{From: i.Start, To: cmp.Or(i.End, clock.Always.To)}
}

// blamesSame reports whether two have the same culprit or cohort.
func (i *Incident) blamesSame(o *Incident) bool {
	return i.Side == o.Side && i.Culprit == o.Culprit && i.Tag == o.Tag && i.Value == o.Value
}

// Newest orders incidents as they are listed.
func Newest(a, b Incident) int { return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(a.ID, b.ID)) }

// What the people on a relay suffered.
const (
	lostTogether    = "lost audio or video together"
	lostInTurn      = "lost audio or video again and again, at moments of their own"
	unableToConnect = "could not connect to it"
)

// describe gives a sentence, and an id that outlasts a small change of the start, as more reports come.
// A sender is named by id, so that erasing a name need not reach incidents.
func (i *Incident) describe() {
	switch i.Side {
	case verdict.Cohort:
		i.Sentence = i.cohortSentence()
	case verdict.Relay:
		i.Sentence = fmt.Sprintf("Relay %s: %d of %d viewers in %s %s.", i.Culprit, i.Affected, i.Compared, rooms(i.Rooms), cmp.Or(i.how, lostTogether))
		i.how = ""
	default:
		i.Sentence = fmt.Sprintf("Sender %s's %s in room %s: %d of %d viewers lost that sender's audio or video together.", i.Culprit, i.Cause, i.Room, i.Affected, i.Compared)
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", i.Side, cmp.Or(i.Culprit, i.Tag), cmp.Or(i.Room, i.Value)))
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

// Subject is a room, a relay, or Cohorts.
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

// Step returns the subject's case so many slices later.
func (c Case) Step(slices int64) Case { return Case{c.Subject, c.Slice + slices} }

// SlicesNear returns the first and last slice in which an incident can have started that caused trouble from one second to another.
func SlicesNear(from, to int64) (first, last int64) {
	const earlierSeconds = 8 // light loss may build up to it, and reports straddle its start
	return max(0, from-earlierSeconds) * 1000 / SliceMs, (to + 1) * 1000 / SliceMs
}

func rooms(n int) string {
	if n == 1 {
		return "1 room"
	}
	return fmt.Sprint(n, " rooms")
}

// Behind returns the id of the incident that blames the same culprit as a verdict at the same time, if there is one.
func Behind(v *verdict.Verdict, incidents []Incident) string {
	var id string
	var most int64
	for _, i := range incidents {
		shared := i.sharedWith(v)
		if i.Side == v.Side && i.Culprit == v.Culprit && shared > most {
			id, most = i.ID, shared
		}
	}
	return id
}

// sharedWith returns how many ms of a verdict's episode lie in the incident.
func (i *Incident) sharedWith(v *verdict.Verdict) int64 {
	known := i.Span()
	if i.End == 0 {
		// It may have ended since it was judged. Only trouble that follows within a lull is sure to belong to it.
		known.To = max(i.Through, i.Start) + LullMs - 1000
	}
	// A relay's incident is dated in whole seconds, and a picture freezes a moment after its cause.
	return known.Widen(1000, 1000).Intersect(clock.Span{From: v.Start, To: v.End}).Length()
}
