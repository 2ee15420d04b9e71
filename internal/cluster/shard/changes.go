package shard

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/votes"
)

// changesInPulse bounds the work of a review, when an overload has made every room late.
const changesInPulse = 32

// PendingChange is a change, and its note on the shard where it happened.
type PendingChange struct {
	incident.Change
	Note votes.Change
	// Moot says that it is of a room which has been erased since.
	Moot bool
}

// pendingChanges lists relays' first, and then the oldest.
func (s *Shard) pendingChanges() (pending []PendingChange, err error) {
	notes := s.votes.Changes()
	slices.SortFunc(notes, func(a, b votes.Change) int {
		return cmp.Or(cmp.Compare(min(a.Source.Lane, 1), min(b.Source.Lane, 1)), cmp.Compare(a.Serial, b.Serial))
	})
	for _, note := range notes[:min(len(notes), changesInPulse)] {
		c := PendingChange{Change: incident.Change{Subject: incident.Subject{Relay: note.Source.Relay}, Span: note.Span}, Note: note}
		if note.Source.Lane != 0 {
			var found bool
			if c.Room, found, err = s.roomOfLane(note.Source.Lane); err != nil {
				return nil, err
			}
			c.Moot = !found
		}
		pending = append(pending, c)
	}
	return pending, nil
}

// takeChanges has the incidents that a review's changes bear on judged again.
func (s *Shard) takeChanges(c *command.Review) error {
	for _, note := range c.Forwarded {
		s.votes.Forwarded(note)
	}
	for _, change := range c.Changed {
		if err := s.reopenCases(change); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) reopenCases(change incident.Change) error {
	reopen := func(key votes.TroubleKey, i *incident.Incident) {
		// One that lasts is provisional, and is judged again in any case.
		if i.End == 0 || !change.Reach().Overlaps(i.Span()) {
			return
		}
		// Its start may move into another slice.
		for slice, last := incident.SlicesNear(i.Start/1000, i.End/1000); slice <= last; slice++ {
			key.Slice = slice
			s.votes.Reopen(key)
		}
	}
	if change.Subject != (incident.Subject{}) {
		_, lane, err := s.casesOf(change.Subject)
		if err != nil {
			return err
		}
		return s.eachOfSubject(change.Subject, change.Reach().To, func(i *incident.Incident) bool {
			reopen(votes.TroubleKey{Lane: lane, Relay: change.Relay}, i)
			return i.Start >= change.Reach().From-longMs
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range []list{{verdict.Relay, false}, {verdict.Relay, true}} {
		err := eachFrom(&s.table, l.prefix(), l.prefix(), func(_ string, listed *listedIncident) bool {
			reopen(votes.TroubleKey{Relay: listed.Incident.Culprit}, &listed.Incident)
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}
