package shard_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
)

func TestARepeatSparesLaterNotesUnlessOneHasTheName(t *testing.T) {
	const gist = "earlier" + command.Nameless
	for quoted, want := range map[string][]string{"u-2": {gist, "later"}, "u-1": {gist}} {
		d := newGuarded(t)
		d.do(command.KindSettings, &command.Settings{ClusterVersion: placement.LatestClusterVersion})
		d.assignAnna("first", d.now)
		put := func(key, participant string, basis *command.Basis) {
			d.result(command.KindNote, &command.Note{Room: largeRoom.Room, Key: key, Value: []byte("text"), Quotes: []string{participant}, Basis: basis})
		}
		put("earlier", "u-2", nil)
		put(gist, "u-2", nil)
		erasedAt := d.now
		d.now += 1000
		d.tick()
		put("later", quoted, nil)
		read := new(new(must(d.Room(largeRoom.Room))).Basis())
		d.do(command.KindErase, &command.Erase{Lane: largeRoom, Participant: "u-1", Begin: true, Repeats: erasedAt})
		d.do(command.KindErase, &command.Erase{Lane: largeRoom, Participant: "u-1", End: true, Repeats: erasedAt, Now: erasedAt})
		put("on its way", "u-1", read)
		if got := d.noteKeys(); !slices.Equal(got, want) {
			t.Errorf("if the later note quotes %s, the room keeps %q", quoted, got)
		}
	}
}
