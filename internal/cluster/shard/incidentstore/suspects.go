package incidentstore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/votes"
)

const (
	// MostOverdue is how many troubles Suspects lists whose time the lateness allowance has passed, and mostEarly how many of the others.
	MostOverdue, mostEarly = 256, 48
	// readAfterSlice, in ms, is what a case reads after its slice, as a rule.
	readAfterSlice = 30_000 + incident.LullMs
)

// Suspect is a case that should be judged.
type Suspect struct {
	_       struct{} `cbor:",toarray"`
	Case    incident.Case
	Trouble command.Settled
	Weight  int
	// Overdue says that no live session holds its time open any more.
	Overdue bool
}

// lot orders the troubles of one weight. It is the same on every copy, and changes with each tick, so that all of them get their turn.
func lot(t *votes.Trouble, now int64) uint64 {
	return rand.NewPCG(uint64(t.Reports()), uint64(now)).Uint64()
}

// rankedTrouble has what orders a trouble, worked out once, as a shard sorts thousands in every round.
type rankedTrouble struct {
	*votes.Trouble
	weight int
	lot    uint64
}

func weightiestFirst(troubles []votes.Trouble, now int64) []rankedTrouble {
	ranked := make([]rankedTrouble, len(troubles))
	for i := range troubles {
		t := &troubles[i]
		ranked[i] = rankedTrouble{t, t.Weight(), lot(t, now)}
	}
	slices.SortFunc(ranked, func(a, b rankedTrouble) int {
		if a.weight != b.weight {
			return cmp.Compare(b.weight, a.weight)
		}
		return cmp.Compare(a.lot, b.lot)
	})
	return ranked
}

// Suspects lists the weightiest cases that wait to be judged, and those of them that have a provisional incident.
func (s *Store) Suspects() (suspects []Suspect, pinned []incident.Case, _ error) {
	logTime := s.shard.LogTime()
	places := map[bool]int{true: MostOverdue, false: mostEarly}
	for _, t := range weightiestFirst(s.votes.Troubles(), logTime.Now) {
		c := incident.Case{Subject: incident.Subject{Relay: t.Key.Relay}, Slice: t.Key.Slice}
		if c.Span().From > logTime.Now+votes.FarFuture {
			continue // its note is about to be dropped, and an incident of it would never end
		}
		overdue := c.Span().To+readAfterSlice <= logTime.Overdue
		places[overdue]--
		if places[overdue] < 0 {
			continue
		}
		if c.Relay == "" {
			// That of an erased room has no subject, and is settled at once.
			room, _, err := s.shard.RoomOf(t.Key.Lane)
			if err != nil {
				return nil, nil, err
			}
			c.Room = room
		}
		if t.Pinned {
			pinned = append(pinned, c)
		}
		suspects = append(suspects, Suspect{Case: c, Trouble: command.Settled{Key: t.Key, Reports: t.Reports()}, Weight: t.Weight(), Overdue: overdue})
	}
	return suspects, pinned, nil
}
