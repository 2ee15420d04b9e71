package node_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
)

// One node of three is given a mistyped --archive as the archive is added. The operator corrects it, and later erases some rooms.
func TestAMistypedArchiveOnOneNodeLosesNoRoom(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{SealEvery: 200 * time.Millisecond})
	c.down()
	dir := t.TempDir() + "/archive"
	archive, mistyped := "file://"+dir, dir[:len(dir)-1]
	for i := range c.configs {
		c.configs[i].Archive, c.configs[i].KeepLocal = archive, time.Second
	}
	c.configs[2].Archive = "file://" + mistyped
	c.up()
	right := &cluster{configs: c.configs[:2]}

	var shows []*show
	var sends []func(part int)
	const parts = 3
	for seed := range uint64(16) {
		s := simulate(60+seed, 4, 2*time.Minute, time.Hour)
		addresses, batches := c.register(s), s.batches(rand.New(rand.NewPCG(seed, 1)))
		shows = append(shows, s)
		sends = append(sends, func(part int) { c.post(addresses, batches[part*len(batches)/parts:(part+1)*len(batches)/parts]) })
	}
	for part := range parts {
		for _, send := range sends {
			send(part)
		}
		check(t, c.backUpBy(c.nodes[0].Router.Backups.ThinBackup, io.Discard)) // which has it sealed
		c.eventually("the blocks have left the disks of the nodes that are right", func() bool { return right.segmentBytes() == 0 })
	}
	want := map[string][]string{}
	for _, s := range shows {
		want[s.room] = must(c.export(s.room))
	}
	if packs, _ := filepath.Glob(mistyped + "/*/*/*.pack"); len(packs) > 0 || c.segmentBytes() == 0 {
		t.Errorf("the node with the mistyped archive has written %d packs there, and kept %d bytes", len(packs), c.segmentBytes())
	}

	c.down()
	c.configs[2].Archive = archive
	c.up()
	doomed, kept := shows[:8], shows[8:]
	lost := func() (rooms []string) {
		for _, s := range kept {
			if lines, err := c.export(s.room); err != nil || !slices.Equal(lines, want[s.room]) {
				rooms = append(rooms, fmt.Sprint(s.room, ": ", err))
			}
		}
		return rooms
	}
	if rooms := lost(); len(rooms) > 0 {
		t.Errorf("before any erasure, these fail: %v", rooms)
	}
	c.archived()
	stored := nonZeroBytes(dir)
	for _, s := range doomed {
		check(t, c.nodes[0].Router.Erasures.EraseRoom(c.ctx, s.room))
	}
	c.eventually("the rooms have left the archive", func() bool { return nonZeroBytes(dir) < stored*3/4 })
	c.down()
	c.up()
	if rooms := lost(); len(rooms) > 0 {
		t.Errorf("%d of the %d rooms that were not erased cannot be read from any copy, such as %s", len(rooms), len(kept), rooms[0])
	}
}
