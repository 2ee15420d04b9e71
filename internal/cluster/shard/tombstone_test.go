package shard_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

func TestARegistrationThatAnErasureOvertookDoesNothing(t *testing.T) {
	d := newDirectory(t, vfs.NewMem(), "/shard")
	d.upgrade()
	d.tick()
	anna := func(id string) report.Session { return report.Session{ID: id, Participant: "u-1", Name: "Anna"} }
	expect := func(want ...string) {
		t.Helper()
		got := d.find(scan.StaysQuestion{Participant: "u-1", Span: clock.Always})
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	late := func(room string) {
		d.do(command.KindAssign, &command.Assign{Room: room, Now: start + 1, LaneSize: 8192, Sessions: []report.Session{anna("late")}})
	}
	d.register("gone", anna("first"))
	d.register("named", anna("first"))
	d.now += 1000
	d.do(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "gone"}, Now: d.now})
	d.do(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "named"}, Participant: "u-1", Now: d.now})
	late("gone")
	late("named")
	expect("named/first")

	d.register("gone", anna("next"))
	late("gone")
	expect("gone/next", "named/first")
}

func TestAnOvertakenRegistrationBringsNoNameBackToAFurtherLane(t *testing.T) {
	d := newDirectory(t, vfs.NewMem(), "/shard")
	d.upgrade()
	d.tick()
	further := command.LaneName{Room: "large", Home: 9, Number: 1}
	register := func(id string, now int64) {
		d.do(command.KindRegister, &command.Register{Lane: further, Now: now, Sessions: []report.Session{{ID: id, Participant: "u-1", Name: "Anna"}}})
	}
	register("first", start)
	d.do(command.KindErase, &command.Erase{Lane: further, Participant: "u-1", Now: start + 1000})
	register("late", start+1)
	register("next", start+1000)
	if got := d.find(scan.StaysQuestion{Name: "Anna", Span: clock.Always}); !slices.Equal(got, []string{"large/next"}) {
		t.Errorf("the name is in %v", got)
	}
}
