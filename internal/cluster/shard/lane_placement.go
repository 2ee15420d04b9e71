package shard

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/report"
)

// Nothing moves when shards are added. A room stays on the shard that made it, and two rules send new load to the new shards.
//
// A shard makes no room that has a later home among placement.Homes. It never takes that back, so
// a room's home is the first of its list that has it or has no later one, and no two shards can both make it.
//
// A room that has a later home gives its next sessions a new lane there. Its load follows as people come and go.

// placedLane is a further lane that was opened after shards were added, or after a restore. It begins a command.Run.
type placedLane struct {
	_      struct{} `cbor:",toarray"`
	Number int
	// First is its first session's place in the overflow.
	First int
	Shard uint32
	// Latest is the room's latest home when it was opened.
	Latest uint32
}

// latestHome returns the shard on which a room would be made now, as far as the log has told.
func (s *Shard) latestHome(room string) uint32 {
	known := s.Settings()
	if known.RoomShards == 0 {
		return s.id
	}
	return max(s.id, slices.Max(placement.Homes(room, known.FoundingShards, known.RoomShards)))
}

// Location is a shard's answer to whether it is a room's home.
type Location int

// The answers.
const (
	// Later means that the room is not here, and never will be again.
	Later Location = iota
	// Vacant means that the room is not here, and would be made here unless an earlier home has it.
	Vacant
	// Here means that the shard has the room, or the record of an erasure in it.
	Here
)

func (s *Shard) locate(room string) (Location, error) {
	// The settings are read first: a room can be made only before they change.
	later := s.latestHome(room) > s.id
	home, err := s.byName(command.LaneName{Room: room})
	if home != nil || err != nil {
		return Here, err
	}
	switch claimed, err := s.tombstones().Claims(eraser.PlaceOf(command.LaneName{Room: room}, nil)); {
	case claimed || err != nil:
		return Here, err
	case later:
		return Later, nil
	}
	return Vacant, nil
}

// Locate says whether the shard is a room's home.
func (s *Shard) Locate(room string) (found Location, err error) {
	err = s.read(func() error {
		found, err = s.locate(room)
		if found == Later && err == nil && s.mayHaveLost(room) {
			return errUnheard
		}
		return err
	})
	return found, err
}

// passesOn reports whether a command on a room must go to a later home.
func (s *Shard) passesOn(room string) (bool, error) {
	if s.latestHome(room) == s.id {
		return false, nil
	}
	found, err := s.locate(room)
	return found == Later, err
}

// room describes the room of a home lane, under the lane's lock.
func (s *Shard) room(home *held) command.Room {
	room := command.Room{Home: s.homeID(home), Lanes: home.head.lanes(), Retired: home.head.Retired, Kept: home.head.Kept, Panel: home.head.Panel, Watermark: home.lane.Watermark(home.timeAt(s.LogTime())), NamesErased: home.head.NamesErased}
	if s.wasAdded() || len(home.head.Placed) > 0 {
		room.Runs = s.runs(&home.head)
	}
	return room
}

func (s *Shard) wasAdded() bool {
	founding := s.Settings().FoundingShards
	return founding != 0 && int(s.id) >= founding
}

// homeShardShift is where the Home of a room on an added shard has that shard.
const homeShardShift = 48

// homeID returns the Home of a home lane's room.
func (s *Shard) homeID(home *held) uint64 {
	if home.head.Home != 0 {
		return home.head.Home
	}
	if home.head.Regained != nil {
		return home.head.Regained.Home
	}
	if s.wasAdded() {
		// Lane ids are a shard's own, and a room of this name may have had its home on another.
		return home.id | uint64(s.id)<<homeShardShift
	}
	return home.id
}

func (s *Shard) runs(home *head) []command.Run {
	runs := []command.Run{{Shard: s.id, Among: s.Settings().FoundingShards}}
	for _, placed := range home.Placed {
		runs = append(runs, command.Run{First: placed.Number, Shard: placed.Shard, Among: home.Among[placed.Number]})
	}
	return runs
}

// lanes is one more than the highest number that a lane of the room has been given.
func (h *head) lanes() int {
	if h.Overflow == 0 {
		return 1
	}
	return 1 + h.laneAt(h.Overflow-1)
}

// laneAt returns the lane of a place in the overflow.
func (h *head) laneAt(place int) int {
	for _, placed := range slices.Backward(h.Placed) {
		if placed.First <= place {
			return placed.Number + (place-placed.First)/h.LaneSize
		}
	}
	return 1 + place/h.LaneSize
}

// homeTakes reports whether the home lane itself would take so many more sessions.
func (s *Shard) homeTakes(home *held, sessions int) bool {
	return home.head.Overflow == 0 && home.lane.Len()+sessions <= home.head.LaneSize && s.latestHome(home.head.Name.Room) == s.id &&
		!s.partsFromRestored(&home.head, 0)
}

// number returns a session's lane, and chooses one for a new session. It never changes, so dedup stays within a lane.
func (s *Shard) number(a *assignment, c *command.Assign, session *report.Session, joinedAt int64) int {
	home := a.home
	if number, known := a.known(session.ID); known {
		return number
	}
	if s.homeTakes(home, 1) {
		return 0
	}
	number := s.panelLane(home, c, panel.Has(session.ID, session.Role))
	if number == 0 {
		s.openLaneIfDue(&home.head, joinedAt)
		number = home.head.laneAt(home.head.Overflow)
		home.head.Overflow++
	}
	a.add(session.ID, number)
	if !home.partOfRoom.Swap(true) {
		s.votes.lanesChanged.Add(1)
	}
	return number
}

// evenedRounds is how many lanes for each shard a room places one by one. Later ones go round the shards: most of a
// long-lived room's lanes are of past meetings, and evening those out would put all of today's on the added shards.
const evenedRounds = 2

// openLaneIfDue opens a lane for the next session if the last is full or was restored, or the room has a later home than it had then.
func (s *Shard) openLaneIfDue(home *head, joinedAt int64) {
	known := s.Settings()
	shards := max(known.RoomShards, int(s.id)+1)
	restored := s.partsFromRestored(home, joinedAt)
	if known.RoomShards == 0 || shards == known.FoundingShards && !restored && len(home.Placed) == 0 {
		return
	}
	lanes, full, openedFor := home.lanes(), home.Overflow%home.LaneSize == 0, s.id
	goesRound := false
	if n := len(home.Placed); n > 0 {
		last := home.Placed[n-1]
		full, openedFor, goesRound = (home.Overflow-last.First)%home.LaneSize == 0, last.Latest, home.Among[last.Number] == shards
		full = full || slices.Contains(home.Panel, last.Number)
	}
	latest := s.latestHome(home.Name.Room)
	if restored {
		s.closeRestored(home, joinedAt)
	} else if (!full || goesRound) && latest == openedFor {
		return
	}
	room, shard := command.Room{Lanes: lanes, Runs: s.runs(home)}, latest
	if lanes < evenedRounds*shards || s.replaysBefore(directoryFrom) {
		shard = leastUsed(&room, shards, latest)
	} else {
		among := map[int]int{lanes: shards}
		maps.Copy(among, home.Among)
		home.Among = among
	}
	// A checkpoint may share that map, and this list.
	home.Placed = append(slices.Clip(home.Placed), placedLane{Number: lanes, First: home.Overflow, Shard: shard, Latest: latest})
}

// leastUsed returns the first shard, from one on, that has the fewest of the lanes that a room has had.
func leastUsed(room *command.Room, shards int, from uint32) uint32 {
	held := make([]int, shards)
	for number := range room.Lanes {
		held[room.ShardOf(number)]++
	}
	held = slices.Concat(held[from:], held[:from])
	return uint32((int(from) + slices.Index(held, slices.Min(held))) % shards)
}
