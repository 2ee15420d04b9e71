package lane_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lib/cborenc"
)

// disk stores a lane as a shard's checkpoints do, each only when the next begins or it is read at a restart.
type disk struct {
	stored  lane.Stored
	writing *lane.Snapshot
}

func (d *disk) seal(l *lane.Lane) *lane.Stretch {
	d.finish()
	sealed := l.Seal()
	d.writing = l.Snapshot()
	return sealed
}

func (d *disk) finish() {
	if c := d.writing; c != nil {
		d.stored.Roster = slices.Concat(d.stored.Roster[:c.Roster.From], c.Roster.Bytes)
		d.stored.Departed = slices.Concat(d.stored.Departed[:c.Departed.From], c.Departed.Bytes)
	}
}

func (d *disk) read() lane.Stored {
	return lane.Stored{Roster: slices.Clone(d.stored.Roster), Departed: slices.Clone(d.stored.Departed)}
}

// restart returns the lane as of the last seal.
func (d *disk) restart(t testing.TB) *lane.Lane {
	t.Helper()
	var state lane.State
	if err := cborenc.Unmarshal(cborenc.Marshal(d.writing.State()), &state); err != nil {
		t.Fatal(err)
	}
	d.finish()
	l, err := lane.Restore(&state, d.read())
	if err != nil {
		t.Fatal(err)
	}
	return l
}
