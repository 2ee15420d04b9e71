package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// EventType says what happened to an incident.
type EventType string

// The types.
const (
	Opened    EventType = "incident.opened"
	Ended     EventType = "incident.ended"
	Withdrawn EventType = "incident.withdrawn"
)

// Event is what a webhook is told.
type Event struct {
	// ID is the same in every attempt to deliver it.
	ID       string
	Type     EventType
	At       int64
	Incident Incident
}

// Record is an incident as it is kept.
type Record struct {
	Incident
	// Announced says that a webhook has been, or is being, told of it.
	Announced bool `cbor:",omitempty"`
}

// Audience says which incidents a webhook is told of. The zero value is none.
type Audience struct {
	// LeastRoom is the fewest viewers in a room for whose sender's fault it is told. Of a relay's or a cohort's, it always is.
	LeastRoom int
}

// Hears reports whether it is told of an incident.
func (a Audience) Hears(i *Incident) bool {
	return a.LeastRoom > 0 && (i.Room == "" || max(i.Compared, i.Viewers) >= a.LeastRoom)
}

// Replace returns the records that a case has after a new judgement, and the events that this gives, without their ids and times.
func Replace(before []Record, judged []Incident, audience Audience) (records []Record, events []Event) {
	for _, old := range before {
		if old.Announced && !slices.ContainsFunc(judged, func(i Incident) bool { return i.ID == old.ID }) {
			events = append(events, Event{Type: Withdrawn, Incident: old.Incident})
		}
	}
	for _, i := range judged {
		var old Record
		if at := slices.IndexFunc(before, func(r Record) bool { return r.ID == i.ID }); at >= 0 {
			old = before[at]
		}
		// Late reports can lead a judgement on to evidence that is still open, and nothing after a final is provisional.
		if i.Status == verdict.Provisional && (old.Status == verdict.Final || old.Status == verdict.Revised) {
			i.Status = verdict.Revised
		}
		now := Record{Incident: i, Announced: old.Announced || audience.Hears(&i)}
		if records = append(records, now); !now.Announced {
			continue
		}
		wasOpen := old.Announced && old.End == 0
		if !old.Announced || !wasOpen && i.End == 0 {
			events, wasOpen = append(events, Event{Type: Opened, Incident: i}), true
		}
		if wasOpen && i.End != 0 {
			events = append(events, Event{Type: Ended, Incident: i})
		}
	}
	return records, events
}

// MarkRevised returns a judgement in which each incident is revised that differs from what was final of its fault.
// A judgement knows only of late evidence, and not that other rules have judged the same reports before.
func MarkRevised(before []Record, judged []Incident) []Incident {
	marked := slices.Clone(judged)
	for n := range marked {
		i := &marked[n]
		revises := func(old Record) bool {
			sameFault := old.ID == i.ID || old.blamesSame(i) && old.Span().Overlaps(i.Span())
			return sameFault && (old.Status == verdict.Revised || old.Status == verdict.Final && !old.findsSame(i))
		}
		if slices.ContainsFunc(before, revises) {
			i.Status = verdict.Revised
		}
	}
	return marked
}

// findsSame reports whether two incidents have the same blame, times and counts. Their words may differ.
func (i *Incident) findsSame(o *Incident) bool {
	return i.Blame == o.Blame && i.Span() == o.Span() && [...]int{i.Rooms, i.Affected, i.Compared} == [...]int{o.Rooms, o.Affected, o.Compared}
}

// Resumed returns the events for announced incidents that had ended, and now end a lull or more later. Reports that were only slow do that.
func Resumed(before []Record, judged []Incident) (events []Event) {
	for _, i := range judged {
		if slices.ContainsFunc(before, func(old Record) bool {
			return old.ID == i.ID && old.Announced && old.End != 0 && i.End >= old.End+LullMs
		}) {
			events = append(events, Event{Type: Opened, Incident: i}, Event{Type: Ended, Incident: i})
		}
	}
	return events
}

// WithUndecided adds, to what could be judged of a case, the rest of what it had. Those are neither withdrawn nor ever final.
func WithUndecided(judged []Incident, before []Record) []Incident {
	for _, old := range before {
		i := old.Incident
		if !slices.ContainsFunc(judged, func(o Incident) bool { return o.ID == i.ID || o.blamesSame(&i) && o.Span().Overlaps(i.Span()) }) {
			i.Status, i.End, i.Through = verdict.Provisional, max(i.End, i.Through, i.Start+1), 0
			judged = append(judged, i)
		}
	}
	return judged
}

// Retract returns the events that take the place of an erased room's undelivered ones, which are in order.
// They withdraw each incident that a webhook may take to be open, and say nothing of the room.
// An event is listed for a while after it was delivered, so any of them may have been heard.
func Retract(records []Record, undelivered []Event) (events []Event) {
	seen := map[string]bool{}
	note := func(i *Incident, open bool) {
		if open && !seen[i.ID] {
			bare := Incident{ID: i.ID, Blame: verdict.Blame{Side: i.Side}, Start: i.Start, Status: verdict.Revised, Sentence: "Its room has been erased."}
			events = append(events, Event{Type: Withdrawn, Incident: bare})
		}
		seen[i.ID] = true
	}
	for _, e := range undelivered {
		note(&e.Incident, true)
	}
	for _, r := range records {
		note(&r.Incident, r.Announced && r.End == 0)
	}
	return events
}
