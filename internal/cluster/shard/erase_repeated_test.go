package shard_test

import (
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// The first attempt breaks off after the home lane. The second must still reach the resting lane to which the name is on its way.
func TestEachAttemptAtARepeatedErasureIsToldWhereSessionsAreJoining(t *testing.T) {
	s := newSeries(t, 100*time.Hour)
	s.rig.meet(keynote, "a", 2, "u-0", "u-1", "u-2")
	s.settle()
	home := s.shardOf(keynote, 0)
	home.do(command.KindAssign, &command.Assign{Room: keynote, Sessions: []report.Session{{ID: "held-up", Participant: "u-7", Name: "Anna"}}, Now: s.now})
	for attempt := range 2 {
		begun := home.do(command.KindErase, &command.Erase{Lane: command.LaneName{Room: keynote}, Participant: "u-7", Begin: true, Repeats: s.now + 1})
		if !slices.Equal(begun.Joining, []int{1}) {
			t.Errorf("attempt %d is told of the lanes %v", attempt+1, begun.Joining)
		}
	}
}
