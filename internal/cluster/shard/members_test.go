package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/command"
	"example.com/freezeframe/internal/core/survey"
	"example.com/freezeframe/report"
)

// A roster is stored in pages, of which a checkpoint writes only the last. An erased name makes it shorter.
func TestARosterOutlivesGrowingAndShrinking(t *testing.T) {
	const name = "Zq7#xW"
	disk := vfs.NewMem()
	s, index, sessions := open(disk, time.Millisecond), uint64(0), 0
	apply := func(entry []byte) {
		index++
		must(s.Apply(index, entry))
		for goal := index; s.Durable() < goal; time.Sleep(time.Millisecond) {
			index++
			must(s.Apply(index, tick(start+int64(index))))
		}
	}
	join := func(participant, name string) {
		assign := command.Assign{Room: lane.Room, Now: start, LaneSize: 2000}
		for range 400 {
			sessions++
			assign.Sessions = append(assign.Sessions, report.Session{ID: fmt.Sprint(sessions), Participant: participant, Name: name})
		}
		apply(command.Encode(command.KindAssign, &assign))
	}
	restart := func() {
		must(0, s.Close())
		s = open(disk, time.Millisecond)
		index = s.Durable()
	}
	join("stays", "Anna")
	join("goes", strings.Repeat(name, 20))
	restart()
	join("goes", strings.Repeat(name, 20))
	apply(command.Encode(command.KindErase, &command.Erase{Lane: lane, Participant: "goes"}))
	join("stays", "Anna")
	restart()
	names := map[string]int{}
	for _, m := range must(s.Ask(lane, &survey.Question{People: []string{"stays", "goes"}})).People {
		names[m.Participant+" "+m.Name]++
	}
	if must(0, s.Close()); names["stays Anna"] != 800 || names["goes "] != 800 {
		t.Errorf("the roster has %v, want 800 sessions of Anna and 800 with no name", names)
	}
}
