package shard

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/history"
)

// marksRevisedFrom is the cluster version from which a final incident is revised whenever a new judgement changes it.
const marksRevisedFrom = placement.VersionOfRelease6

// This file joins the shard to package incidentstore, which says how incidents come about.

// incidentsShard is the shard as that package sees it.
type incidentsShard struct{ *Shard }

func (s incidentsShard) HomeOf(room string) (uint64, error) {
	home, err := s.home(room)
	if apierr.Is(err, apierr.UnknownRoom) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return home.id, nil
}

func (s incidentsShard) RoomOf(lane uint64) (string, bool, error) {
	owner, err := s.ownerOf(lane)
	return owner.room, owner.found, err
}

func (s incidentsShard) RoomErasedAt(room string) (int64, error) {
	return s.tombstones().RoomErasedAt(room)
}

func (s *Shard) review(c *command.Review) (command.Result, error) {
	s.votes.Permit(c.Lease, c.Start, s.counters.Timekeeper.LogTime)
	if s.putsOffReviews() {
		return refused(apierr.Overloaded, "a backup is starting")
	}
	return command.Result{}, s.incidents.Review(c, !s.replaysBefore(marksRevisedFrom))
}

// Incidents returns the first page of those that the shard keeps.
func (s *Shard) Incidents(f *incident.Filter) (*[]incident.Incident, error) {
	found, err := readValue(s, func() ([]incident.Incident, error) { return s.incidents.Page(f) })
	return &found, err
}

// IncidentsDuring returns a subject's incidents that overlap a case's slice, or lie just beside it.
func (s *Shard) IncidentsDuring(c incident.Case) ([]incident.Incident, error) {
	return readValue(s, func() ([]incident.Incident, error) { return s.incidents.During(c) })
}

// PulseQuestion is what the cluster's monitor asks every shard.
type PulseQuestion struct {
	Seconds relayvote.Seconds
	// Work asks for the suspects, the events and the changes too.
	Work bool
	// Resting has, sorted, the incidents whose events are not wanted now.
	Resting []string `cbor:",omitempty"`
	// Packed asks for PackedRelays in place of Relays.
	Packed bool `cbor:",omitempty"`
}

// Pulse answers a PulseQuestion.
type Pulse struct {
	// Now is the time of the shard's last tick.
	Now int64
	// Relays has a result for each of the seconds.
	Relays       map[string][]relayvote.Result
	PackedRelays []byte `cbor:",omitempty"`
	Suspects     []incidentstore.Suspect
	// Pinned has those of them that have a provisional incident.
	Pinned []incident.Case `cbor:",omitempty"`
	// Events are those that no webhook has taken yet, oldest first.
	Events  []incidentstore.PendingEvent
	Changes []incidentstore.PendingChange
}

// Pulse says how the shard's rooms are faring.
func (s *Shard) Pulse(q *PulseQuestion) (*Pulse, error) {
	p := &Pulse{Now: s.LogTime().Now}
	return p, s.read(func() error {
		counted, err := s.readEveryRelay(q.Seconds, 0, s.localBlocks)
		if err != nil {
			return err
		}
		p.Relays = counted.Pulse()
		if q.Packed {
			p.Relays, p.PackedRelays = nil, packRelays(p.Relays)
		}
		if !q.Work {
			return nil
		}
		p.Suspects, p.Pinned, err = s.incidents.Suspects()
		if err == nil {
			p.Changes, err = s.incidents.PendingChanges()
		}
		if err == nil {
			p.Events, err = s.incidents.PendingEvents(q.Resting)
		}
		return err
	})
}

// readEveryRelay returns the votes in some seconds: of one lane, or with 0 of all.
func (s *Shard) readEveryRelay(seconds relayvote.Seconds, lane uint64, list listBlocks) (*votes.EveryRelay, error) {
	all := s.votes.ReadEveryRelay(seconds, lane)
	return all, s.eachVoteBlock(list, votes.LanesOfEveryRelay(seconds), seconds, all.Sealed, all.ReadBlock)
}

// localBlocks does not wait for the archive. What that alone holds of the last seconds came long ago, from clocks that were far ahead.
func (s *Shard) localBlocks(lane uint64, ends clock.Span) ([]history.Block, error) {
	blocks, err := s.store.Blocks(lane, ends)
	if unlisted, _ := errors.AsType[*history.NotListed](err); unlisted != nil {
		err = nil
	}
	return slices.DeleteFunc(blocks, func(b history.Block) bool { return b.Archived }), err
}

// VotesOf returns the evidence on relays that a lane which is gone was part of, during one of its notes.
// It may wait for the archive, so it is no part of a pulse.
func (s *Shard) VotesOf(note votes.Change) (changes []incident.Change, _ error) {
	// Only a note from before release 3.0.0 is longer.
	span := note.Span.Intersect(clock.Instant(note.Span.From).Widen(0, votes.PeriodMs))
	err := s.read(func() error {
		all, err := s.readEveryRelay(relayvote.SecondsOver(span), note.Source.Lane&^siftedOut, s.store.AllBlocks)
		for relay, counted := range all.Counted {
			change := incident.Change{Subject: incident.Subject{Relay: relay}}
			for _, c := range counted {
				change.Span = change.Span.Cover(c.Seconds().Span())
			}
			changes = append(changes, change)
		}
		return err
	})
	return changes, err
}

// extentOf covers the seconds in which a whole lane's reports have voted.
func extentOf(l *lane.Lane) clock.Span {
	// A report with no time exchange votes by its own clock, though its neighbours may place it elsewhere.
	const marginMs = 15 * 60_000
	span := reportedIn(l)
	if span.Empty() {
		return span
	}
	return span.Widen(marginMs, marginMs)
}
