package shard

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/scan"
)

// This file keeps, for each room that is asked about, a list of its further lanes on this shard and of their rests.
// The list is only in memory. It is read from the lanes' heads once, and setRest keeps it current.

// roomIndex has a *roomLanes under the name of a room's further lanes, less their number.
type roomIndex struct{ sync.Map }

// roomLanes is guarded by Shard.mu, but for its atomic fields.
type roomLanes struct {
	// rests has every lane that the room places on this shard and numbers below upTo. One that is not at rest, or absent, has nil.
	rests map[int]*rest
	upTo  int
	// listed is nil after a change.
	listed atomic.Pointer[laneList]
	// names is nil until a search needs it.
	names atomic.Pointer[roomNames]
	// idle counts the checkpoints since the last question.
	idle atomic.Int32
}

// of returns those of a further lane's room, or nil.
func (x *roomIndex) of(lane command.LaneName) *roomLanes {
	known, _ := x.Load(command.LaneName{Room: lane.Room, Home: lane.Home})
	lanes, _ := known.(*roomLanes)
	return lanes
}

// note runs under Shard.mu.
func (x *roomIndex) note(name command.LaneName, r *rest) {
	if lanes := x.of(name); lanes != nil {
		lanes.rests[name.Number] = r
		lanes.listed.Store(nil)
	}
}

// evictIdle runs under Shard.mu.
func (x *roomIndex) evictIdle() {
	for key, known := range x.Range {
		if lanes := known.(*roomLanes); lanes.idle.Add(1) > idleSeals {
			lanes.listed.Store(nil)
			x.Delete(key)
		}
	}
}

// laneList is a room's further lanes on one shard, from a number on. It never changes.
type laneList struct {
	from int
	room command.Room
	// notResting has, in order, those that are not at rest or are absent.
	notResting []int
	// resting is in order of their spans' ends, and total is their sum.
	resting []restingLane
	total   rest
}

type restingLane struct {
	*rest
	number int
	span   clock.Span // that it Concerns
	// before is the sum of the lanes before it in the list, and earliest is the least start of its span and the later ones'.
	before   scan.Unended
	earliest int64
}

func (l *laneList) lists(room *command.Room, from int) bool {
	return l.from == from && l.room.Lanes == room.Lanes && l.room.Retired == room.Retired && slices.Equal(l.room.Kept, room.Kept)
}

// listLanes returns the list as of some moment during the call.
func (s *Shard) listLanes(id string, room *command.Room, from int) (list *laneList, err error) {
	key, gone := command.LaneName{Room: id, Home: room.Home}, s.LogTime().Expired-tokenLife
	if lanes := s.rooms.of(key); lanes != nil {
		if lanes.idle.Load() != 0 {
			lanes.idle.Store(0)
		}
		if list := lanes.listed.Load(); list != nil && list.lists(room, from) && list.total.Active >= gone {
			return list, nil
		}
	}
	for list == nil && err == nil {
		err = s.read(func() error {
			s.mu.Lock()
			defer s.mu.Unlock()
			known, _ := s.rooms.LoadOrStore(key, &roomLanes{rests: map[int]*rest{}, upTo: 1})
			lanes := known.(*roomLanes)
			if done, err := s.readRests(lanes, id, room); !done {
				return err
			}
			list = lanes.list(room, from, gone)
			if from == 1 {
				lanes.listed.Store(list)
			}
			return nil
		})
	}
	return list, err
}

// headsAtOnce are read in about a millisecond, for which Apply may have to wait.
const headsAtOnce = 64

// readRests goes on through a room's lanes, under Shard.mu.
func (s *Shard) readRests(lanes *roomLanes, id string, room *command.Room) (done bool, err error) {
	read := 0
	for number := range room.Numbers(lanes.upTo) {
		if read == headsAtOnce {
			return false, nil
		}
		if room.ShardOf(number) == s.id {
			read++
			lanes.rests[number], err = s.restOf(room.Lane(id, number))
			if err != nil {
				return false, err
			}
		}
		lanes.upTo = number + 1
	}
	return true, nil
}

// restOf does not load the lane. It runs under Shard.mu.
func (s *Shard) restOf(name command.LaneName) (*rest, error) {
	var id uint64
	if found, err := s.table.Get(table.NameKey(name), &id); !found {
		return nil, err
	}
	if h := s.lanes[id]; h != nil {
		return h.head.Rest, nil
	}
	var stored head
	_, err := s.table.Get(laneKey(headPrefix, id), &stored)
	return stored.Rest, err
}

// list takes the lanes that last changed before a time for absent, as they have expired.
func (r *roomLanes) list(room *command.Room, from int, gone int64) *laneList {
	l := &laneList{from: from, room: *room, total: rest{Frontier: ledger.Settled, Active: clock.Always.To}}
	for _, number := range slices.Sorted(maps.Keys(r.rests)) {
		switch rest := r.rests[number]; {
		case number < from || !room.Has(number):
		case rest == nil || rest.Active < gone:
			l.notResting = append(l.notResting, number)
		default:
			l.resting = append(l.resting, restingLane{rest: rest, number: number, span: rest.Concerns()})
		}
	}
	slices.SortFunc(l.resting, func(a, b restingLane) int { return cmp.Compare(a.span.To, b.span.To) })
	sum, earliest := &l.total, clock.Always.To
	for i := range l.resting {
		one, back := &l.resting[i], &l.resting[len(l.resting)-1-i]
		one.before, sum.Unended = sum.Unended, sum.Plus(one.Unended)
		sum.Extent, sum.Frontier, sum.Active = sum.Extent.Cover(one.Extent), min(sum.Frontier, one.Frontier), min(sum.Active, one.Active)
		earliest = min(earliest, back.span.From)
		back.earliest = earliest
	}
	return l
}

// during returns the resting lanes in which something happened in a span, and the unended sessions of those that were over by then.
func (l *laneList) during(span clock.Span) (numbers []int, earlier scan.Unended) {
	first := sort.Search(len(l.resting), func(i int) bool { return l.resting[i].span.To > span.From })
	if first == len(l.resting) {
		return nil, l.total.Unended
	}
	for i := first; i < len(l.resting) && l.resting[i].earliest < span.To; i++ {
		if l.resting[i].span.Overlaps(span) {
			numbers = append(numbers, l.resting[i].number)
		}
	}
	return numbers, l.resting[first].before
}
