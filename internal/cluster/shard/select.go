package shard

import (
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/people"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
)

var errEveryone = apierr.New(apierr.TooLarge, "this room's id has had too many sessions to list; search for a person, or export the room")

// LanesFor picks, of a room's lanes on this shard from a number on, those that a question must be put to. The absent ones
// are among them. It answers for the others itself. The room must have Runs, and the caller must not change the numbers.
func (s *Shard) LanesFor(id string, room *command.Room, from int, q *scan.Question) (numbers []int, others *scan.Answer, err error) {
	return s.lanesFor(id, room, from, q, searchedSessions)
}

// searchedSessions is how many sessions of a vast room's resting lanes a search for a name reads, over all shards.
// It is what a room of default lanes holds just before it is vast.
const searchedSessions = 4 << 20

func (s *Shard) lanesFor(id string, room *command.Room, from int, q *scan.Question, searched int) (numbers []int, others *scan.Answer, err error) {
	if from == 0 && room.ShardOf(0) == s.id {
		numbers = []int{0}
	}
	if room.Lanes <= 1 {
		return numbers, new(scan.Answer), nil
	}
	if q.Everyone && q.AtMost == 0 && room.Vast() && q.Time().Empty() {
		return nil, nil, errEveryone
	}
	// The time is read first. A lane that stirs after the list is made has at least the watermark of that time.
	v := view{shard: s, logTime: s.LogTime().InRoom(id)}
	list, err := s.listLanes(id, room, max(1, from))
	if err != nil {
		return nil, nil, err
	}
	further, others := list.notResting, new(scan.Answer)
	if len(list.resting) > 0 {
		picked, err := s.concerned(list, q, searched)
		if err != nil {
			return nil, nil, err
		}
		rest := scan.Rest{Lanes: len(list.resting) - len(picked.numbers), Extent: list.total.Extent, Unended: picked.earlier}
		further, others = append(picked.numbers, further...), rest.Answer(q, watermark.Hold{Frontier: list.total.Frontier}.Limit(v.logTime), v.Now())
		others.Narrowed = picked.narrowed
	}
	if q.FindsInPanel() {
		further = slices.DeleteFunc(slices.Clone(further), func(number int) bool { return !room.MayHavePanel(number) })
	}
	if q.OnlyFinds() && len(further) > 0 {
		further, err = s.findIn(id, room, further, q, others)
	}
	return append(numbers, further...), others, err
}

// selection is the resting lanes that a question must be put to.
type selection struct {
	numbers []int
	// earlier has the unended sessions of the lanes that were over by the question's time.
	earlier  scan.Unended
	narrowed scan.Narrowing
}

// concerned picks among the resting lanes. A search of a vast room reads about so many sessions at most, besides its focus.
func (s *Shard) concerned(list *laneList, q *scan.Question, searched int) (picked selection, err error) {
	switch span := q.Time(); {
	case !span.Empty():
		picked.numbers, picked.earlier = list.during(span)
	case q.Everyone || q.Suggest != nil || q.Find != nil:
		picked.numbers, _ = list.during(clock.Span{From: q.FindSince, To: clock.Always.To})
		share := searched / len(list.room.Shards(1))
		if list.room.Vast() && q.Focus != nil && list.sessionsIn(picked.numbers) > share {
			return s.inFocus(list, q, share)
		}
	default:
		picked.numbers, err = s.withPeople(list, q.People)
	}
	return picked, err
}

// sessionsIn counts the sessions of some resting lanes.
func (l *laneList) sessionsIn(numbers []int) (sessions int) {
	numbers = slices.Sorted(slices.Values(numbers))
	for _, lane := range l.resting {
		if _, among := slices.BinarySearch(numbers, lane.number); among {
			sessions += lane.Sessions
		}
	}
	return sessions
}

// focusMargin, in ms, reaches the sessions whose reports had stopped a little before the ticket's time.
const focusMargin = 10 * 60_000

// inFocus picks the lanes of the times that a ticket may mean. A Find of all times also gets those that the index of people points to.
func (s *Shard) inFocus(list *laneList, q *scan.Question, sessions int) (picked selection, err error) {
	if q.Find != nil && q.FindSince == 0 {
		picked, err = s.withNames(list, q, sessions)
	} else if q.Everyone {
		picked.narrowed = scan.ToFocus
	}
	for _, span := range q.Focus {
		during, _ := list.during(span.Widen(focusMargin, 0))
		picked.numbers = append(picked.numbers, during...)
	}
	slices.Sort(picked.numbers)
	picked.numbers = slices.Compact(picked.numbers)
	return picked, err
}

// withNames picks the lanes that have one of a Find's ids, and those in which a name has one of its words.
// If these hold more than so many sessions, a name needs two of the words. If they still do, no name is sought.
func (s *Shard) withNames(list *laneList, q *scan.Question, sessions int) (selection, error) {
	ids, parts := q.Find.Terms()
	withID, err := s.withPeople(list, ids)
	if err != nil {
		return selection{}, err
	}
	for i, narrowed := range []scan.Narrowing{scan.NotNarrowed, scan.ToFullNames} {
		named, err := s.withTerms(list, parts, i+1)
		if err != nil || list.sessionsIn(named) <= sessions {
			return selection{numbers: append(withID, named...), narrowed: narrowed}, err
		}
	}
	return selection{numbers: withID, narrowed: scan.ToFocus}, nil
}

func (s *Shard) withPeople(list *laneList, participants []string) ([]int, error) {
	return s.withTerms(list, people.IDTerms(participants), 1)
}

// withTerms picks the resting lanes in which a session may have at least so many of some terms of the people index.
func (s *Shard) withTerms(list *laneList, terms []string, least int) (numbers []int, err error) {
	if len(terms) == 0 || len(list.resting) == 0 {
		return nil, nil
	}
	// Only the stored postings are read, so a lane that has come to rest since the last checkpoint is always picked.
	stored, indexed := s.Durable(), s.people.Complete()
	found, err := readValue(s, func() (map[uint64]bool, error) { return s.people.SealedLanesWith(terms, least) })
	for _, lane := range list.resting {
		if found[lane.ID] || lane.Index > stored || !indexed {
			numbers = append(numbers, lane.number)
		}
	}
	return numbers, err
}

// ErasureQuestion names a room, and the participant whose name is erased in it, if any.
type ErasureQuestion struct {
	ID, Participant string
	Room            command.Room
	// Joining is as in the result of the erasure's first command.
	Joining []int
}

// LanesToErase lists the further lanes on this shard that an erasure must reach. A name's spares the resting lanes
// that do not have the participant, and that nobody is joining. A room's spares those that an earlier attempt has removed, so that repeats get further.
func (s *Shard) LanesToErase(q *ErasureQuestion) (numbers []int, err error) {
	list, err := s.listLanes(q.ID, &q.Room, 1)
	if err != nil {
		return nil, err
	}
	if q.Participant != "" {
		numbers, err = s.withPeople(list, []string{q.Participant})
		joining := slices.DeleteFunc(slices.Clone(q.Joining), func(number int) bool { return q.Room.ShardOf(number) != s.id })
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(numbers, list.notResting, joining)))), err
	}
	for _, lane := range list.resting {
		numbers = append(numbers, lane.number)
	}
	err = s.read(func() error {
		for _, number := range list.notResting {
			buried, err := s.buried(q.Room.Lane(q.ID, number))
			if err != nil {
				return err
			}
			if !buried {
				numbers = append(numbers, number)
			}
		}
		return nil
	})
	return numbers, err
}
