package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// The room is older than the retention. Ben's session has not expired, so erasing his name would find the link by that.
func TestASweepSparesTheLinkOfSomebodyElseWhoHadNoEpisode(t *testing.T) {
	d := newDirectory(t, vfs.NewMem(), "/shard")
	d.upgrade()
	d.keeps = 10 * oneDay
	for _, days := range []int64{0, 9, 5} {
		d.now += days * oneDay
		d.tick()
		d.register(largeRoom.Room, report.Session{ID: "staying", Participant: "u-2", Name: "Ben"})
	}
	link := func(key string, from int64, compared int) {
		value := fmt.Appendf(nil, `{"name":"Ben","asked":{"from":%d,"to":%d},"side":"none","compared":%d}`, from, from+1, compared)
		d.do(command.KindNote, &command.Note{Room: largeRoom.Room, Key: key, Value: value})
	}
	link("shared/recent", d.now, 1)
	link("shared/outlived", start, 1)
	link("shared/absent", d.now, 0)
	d.do(command.KindSettings, &command.Settings{ClusterVersion: shard.GuardVersion})

	homes := must(d.Leftovers(t.Context(), &shard.LeftoversQuestion{Participant: "u-1"})).Homes
	d.do(command.KindSweep, &command.Sweep{Homes: homes, Participant: "u-1"})
	var left []string
	for _, note := range must(d.Notes(largeRoom.Room, "")) {
		left = append(left, note.Key+" "+string(note.Value))
	}
	// Nothing says whose the name is in two of them, so that goes.
	if want := []string{
		fmt.Sprintf(`shared/absent {"asked":{"from":%d,"to":%d},"compared":0,"side":"none"}`, d.now, d.now+1),
		fmt.Sprintf(`shared/outlived {"asked":{"from":%d,"to":%d},"compared":1,"side":"none"}`, start, start+1),
		fmt.Sprintf(`shared/recent {"name":"Ben","asked":{"from":%d,"to":%d},"side":"none","compared":1}`, d.now, d.now+1),
	}; !slices.Equal(left, want) {
		t.Errorf("the sweep leaves %s", left)
	}
}
