package incidentstore

import (
	"fmt"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/varint"
)

// A room's incidents are on its home shard, and relays' and cohorts' on shard 0. Times in keys are inverted, so the newest come first.
const (
	casePrefix     = "J" // a subject and a slice: its storedCase
	incidentPrefix = "I" // a list, a start and an id: its listedIncident
	eventPrefix    = "W" // a log index and two numbers: an incident.Event that is still to be delivered
)

const (
	// briefMs is the longest incident in the lists of brief ones, so a search for those looks only so far before its span.
	briefMs = 120_000
	// longMs is the same for the others.
	longMs = incident.LongestMs + incident.SliceMs
	// expiredAtOnce bounds the work of one review.
	expiredAtOnce = 512
)

type storedCase struct {
	At      int64
	Records []incident.Record
}

type listedIncident struct {
	Case     []byte // its key
	Incident incident.Incident
}

// list is the incidents of one side that are brief, or else long or open.
type list struct {
	side verdict.Side
	long bool
}

var lists = [...]list{{verdict.Relay, false}, {verdict.Relay, true}, {verdict.Sender, false}, {verdict.Sender, true}, {verdict.Cohort, false}, {verdict.Cohort, true}}

func (l list) prefix() string { return fmt.Sprint(incidentPrefix, slices.Index(lists[:], l)) }

func newestFirst(prefix string, t int64) string { return table.Key(prefix, ^uint64(max(0, t))) }

func incidentKey(i *incident.Incident) string {
	return newestFirst(list{i.Side, i.Span().Length() > briefMs}.prefix(), i.Start) + i.ID
}

func casesOfLane(home uint64) string { return table.Key(casePrefix+"h", home) }

// casesOf returns the prefix of a subject's cases, or nothing for a room that the shard does not have, and a room's home lane.
func (s *Store) casesOf(subject incident.Subject) (prefix string, lane uint64, _ error) {
	if subject.Room == "" {
		return string(varint.AppendBytes([]byte(casePrefix+"r"), subject.Relay)), 0, nil
	}
	home, err := s.shard.HomeOf(subject.Room)
	if home == 0 {
		return "", 0, err
	}
	return casesOfLane(home), home, nil
}

// mayBeOfErasedRoom reports whether a judgement began before an earlier room of its id was erased.
func (s *Store) mayBeOfErasedRoom(judged *command.Judged) (bool, error) {
	if judged.Case.Room == "" {
		return false, nil
	}
	erasedAt, err := s.shard.RoomErasedAt(judged.Case.Room)
	return erasedAt != 0 && judged.At <= erasedAt, err
}

// storeCase takes the nth case of a review.
func (s *Store) storeCase(judged *command.Judged, nth int, audience incident.Audience, recent []recentChange, marksRevised bool) error {
	prefix, lane, err := s.casesOf(judged.Case.Subject)
	if prefix == "" {
		return err
	}
	note := votes.TroubleKey{Lane: lane, Relay: judged.Case.Relay, Slice: judged.Case.Slice}
	if stale, err := s.mayBeOfErasedRoom(judged); err != nil {
		return err
	} else if stale {
		s.votes.Reopen(note) // or else the monitor would settle it, if it was of the new room after all
		return nil
	}
	key := newestFirst(prefix, judged.Case.Slice)
	s.table.Lock()
	defer s.table.Unlock()
	var before storedCase
	found, err := s.table.Get(key, &before)
	if err != nil || before.At > judged.At {
		return err
	}
	s.votes.Pin(note, len(judged.Incidents) > 0 && !judged.Closed)
	switch {
	case judged.Closed:
		err = s.noteReader(note, judged, recent)
	case found:
		// It may be of the same tick as a closed judgement, whose note has been settled.
		s.votes.Reopen(note)
	}
	if judged.Partial {
		judged.Incidents = incident.WithUndecided(judged.Incidents, before.Records)
	}
	if marksRevised {
		judged.Incidents = incident.MarkRevised(before.Records, judged.Incidents)
	}
	records, events := incident.Replace(before.Records, judged.Incidents, audience)
	events = append(events, incident.Resumed(before.Records, judged.Incidents)...)
	for _, old := range before.Records {
		s.table.Delete(incidentKey(&old.Incident))
	}
	for _, now := range records {
		s.table.Put(incidentKey(&now.Incident), listedIncident{[]byte(key), now.Incident})
	}
	if len(records) > 0 {
		s.table.Put(key, storedCase{judged.At, records})
	} else if found {
		s.table.Delete(key)
	}
	s.queueEvents(events, nth, judged.At)
	return err
}
