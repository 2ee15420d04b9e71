package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/report"
)

// seating gives the sessions of one room their lanes, and checks what must hold of each.
type seating struct {
	*testing.T
	*rig
	room     command.Room
	sessions int
	// seated counts the sessions of each lane, and shardOf has the shard that a lane was first said to be on.
	seated  map[int]int
	shardOf map[int]uint32
}

const seatingLaneSize, seatingShards = 20, 4

func newSeating(t *testing.T, version int) *seating {
	s := &seating{T: t, rig: newRigAt(version, seatingShards, seatingLaneSize, start, 20_000, shortRetention), seated: map[int]int{}, shardOf: map[int]uint32{}}
	t.Cleanup(s.close)
	return s
}

func (s *seating) home() *rigShard { return s.rig.shardOf("room", 0) }

func (s *seating) configure(version, shards int) {
	s.home().do(command.KindSettings, &command.Settings{
		ClusterVersion: version, MapVersion: uint64(version + shards), Lateness: 20_000, Retention: shortRetention,
		LaneSize: seatingLaneSize, FoundingShards: seatingShards, Shards: shards, RoomShards: shards,
	})
}

func (s *seating) join(sessions int, role report.Role) {
	s.Helper()
	for range sessions {
		s.sessions++
		one := report.Session{ID: fmt.Sprint("s-", s.sessions), Participant: "u", Role: role, JoinedAt: s.now}
		got := s.home().do(command.KindAssign, &command.Assign{Room: "room", Sessions: []report.Session{one}, Now: s.now, PanelFrom: 4 * seatingLaneSize})
		number, picked := got.Places[0].Number, panel.Has(one.ID, role)
		s.room = got.Room
		s.seated[number]++
		if !s.room.Has(number) || s.seated[number] > seatingLaneSize {
			s.Fatalf("session %d is number %d of lane %d, in %+v", s.sessions, s.seated[number], number, s.room)
		}
		if picked && !s.room.MayHavePanel(number) || !picked && slices.Contains(s.room.Panel, number) {
			s.Fatalf("session %d, picked: %v, is in lane %d, and the panel's are %v", s.sessions, picked, number, s.room.Panel)
		}
		if s.room.Runs == nil {
			s.room.Runs = []command.Run{{Shard: s.home().id, Among: seatingShards}}
		}
		for number := range s.room.Numbers(0) {
			if was, known := s.shardOf[number]; known && was != s.room.ShardOf(number) {
				s.Fatalf("lane %d has moved from shard %d, in %+v", number, was, s.room)
			}
			s.shardOf[number] = s.room.ShardOf(number)
		}
	}
}

// panelAtHome counts the panel's lanes on the home shard.
func (s *seating) panelAtHome() (lanes int) {
	for _, number := range s.room.Panel {
		if s.room.ShardOf(number) == s.home().id {
			lanes++
		}
	}
	return lanes
}

func TestAPanelIsSetApartOnlyOnceAllNodesKnowOfIt(t *testing.T) {
	t.Parallel()
	s := newSeating(t, placement.VersionOfRelease4)
	if s.join(110, report.Viewer); s.room.Panel != nil {
		t.Fatalf("a shard of release 4.0.0 would not have opened the lanes %v", s.room.Panel)
	}
	s.configure(placement.VersionOfRelease5, seatingShards)
	s.join(700, report.Viewer)
	s.home().WantSeal()
	s.runTo(s.now + 1000)
	s.home().WaitForSeal()
	s.restart(s.home())
	s.configure(placement.VersionOfRelease5, 2*seatingShards)
	s.join(1300, report.Viewer)
	if lanes := len(s.room.Panel); s.room.Panel[0] != 6 || lanes < 3 || s.panelAtHome() != lanes || s.room.Lanes > 2110/seatingLaneSize+2*lanes {
		t.Errorf("the panel has the lanes %v of %d, and %d of them at home", s.room.Panel, s.room.Lanes, s.panelAtHome())
	}
}

func TestARoomOfSpeakersDoesNotFallToItsHomeShard(t *testing.T) {
	t.Parallel()
	s := newSeating(t, placement.LatestClusterVersion)
	if s.join(40*seatingLaneSize, report.Speaker); s.panelAtHome() > 40/seatingShards {
		t.Errorf("%d of the lanes %v are at home", s.panelAtHome(), s.room.Panel)
	}
}

func TestAPanelGoesOnAfterItsLaneHasRetired(t *testing.T) {
	t.Parallel()
	s := newSeating(t, placement.LatestClusterVersion)
	s.join(60, report.Viewer)
	first := s.room.Panel[0]
	for range 3 {
		s.runTo(s.now + shortRetention)
		s.home().do(command.KindAssign, &command.Assign{Room: "room", Sessions: []report.Session{{ID: "s-1", Participant: "u"}}, Now: s.now})
	}
	s.home().do(command.KindExpire, &command.Expire{Lane: command.LaneName{Room: "room"}, Empty: []int{first}, Home: s.room.Home})
	if s.join(1, report.Host); s.room.Has(first) || len(s.room.Panel) != 2 {
		t.Errorf("lane %d was found empty, and the room is %+v", first, s.room)
	}
}
