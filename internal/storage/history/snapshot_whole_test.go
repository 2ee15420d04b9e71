package history_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/freezeframe/internal/storage/history"
)

// backUp takes a whole snapshot. meanwhile runs between its cut and its first byte.
func (r *replica) backUp(meanwhile func()) ([]byte, error) {
	_, stream, err := r.WholeSnapshot(r.t.Context(), r.shelf.now, func() int64 { return r.shelf.outlived })
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	if meanwhile != nil {
		meanwhile()
	}
	return io.ReadAll(stream)
}

// restoreWhole returns cluster 2 as it is restored from a backup, and how many parts that has lost.
func (s *shelf) restoreWhole(from *replica, meanwhile func()) (r *replica, lost uint64) {
	from.t.Helper()
	backup, err := from.backUp(meanwhile)
	must(from.t, err)
	lost, err = history.Lost(bytes.NewReader(backup))
	r = s.replica(from.t)
	must(r.t, errors.Join(err, r.Close(), options(r.disk).Restore(dir, bytes.NewReader(backup))))
	r.cluster = 2
	r.open()
	return r, lost
}

// spread returns a cluster with blocks that are only in the archive, in both places, and only on its disk.
func spread(t *testing.T) (archive *shelf, old *replica, want contents) {
	archive = newShelf(t)
	old = archive.replica(t)
	want = grow(t, old.Store, empty(), 20)
	must(t, archive.pass(8, old))
	want = grow(t, old.Store, want, 10)
	must(t, archive.pass(2, old))
	return archive, old, grow(t, old.Store, want, 5)
}

func TestABackupOutlivesTheOldClustersRetention(t *testing.T) {
	archive, old, want := spread(t)
	heir, lost := archive.restoreWhole(old, nil)
	must(t, errors.Join(old.Expire(epoch), archive.pass(2, old)))
	expect(t, heir.Store, want)
	if lost > 0 || len(archive.packs()) > 0 {
		t.Fatalf("%d parts are lost, and the archive has %v", lost, archive.packs())
	}
	must(t, archive.pass(16, heir))
	heir.restart()
	expect(t, heir.Store, want)
	if heir.segmentBytes() > 0 {
		t.Error("the restored cluster does not use the archive")
	}
	again, _ := newShelf(t).restoreWhole(heir, nil)
	expect(t, again.Store, want)
}

func TestABackupRestoresBesideAnotherArchive(t *testing.T) {
	_, old, want := spread(t)
	other := newShelf(t)
	heir, _ := other.restoreWhole(old, nil)
	c := begin(heir.Store, want)
	c.drop(0)
	want = c.finish(t)
	must(t, errors.Join(other.pass(8, heir), heir.Expire(stretch(25).To), other.pass(8, heir)))
	want.expire(stretch(25).To)
	status, err := heir.round(true)
	expect(t, heir.Store, want)
	if err != nil || status.Unerased+status.Missing+heir.segmentBytes() > 0 {
		t.Errorf("got %+v, %v, and %d bytes on the disk", status, err, heir.segmentBytes())
	}
}

func TestErasureAndRetentionReachThePacksThatABackupHasCopied(t *testing.T) {
	archive := newShelf(t)
	old := archive.replica(t)
	c := begin(old.Store, fill(t, old.Store, empty(), 10))
	c.add(t, 77, stretch(11), "to be erased")
	want := c.finish(t)
	must(t, archive.pass(8, old))
	inherited := archive.packs()
	heir, _ := archive.restoreWhole(old, nil)
	must(t, archive.pass(8, heir))
	if held := archive.holders(t, "to be erased"); len(held) != 2 {
		t.Fatalf("the lane is in %v", held)
	}
	c = begin(heir.Store, want)
	c.drop(77)
	want = c.finish(t)
	must(t, archive.pass(2, heir))
	if !slices.Equal(archive.holders(t, "to be erased"), inherited) {
		t.Errorf("before the hand-over, the lane is in %v", archive.holders(t, "to be erased"))
	}
	must(t, errors.Join(archive.handOver(t, 2), archive.pass(2, heir)))
	expect(t, heir.Store, want)
	if len(archive.holders(t, "to be erased")) > 0 {
		t.Errorf("after it, the lane is in %v", archive.holders(t, "to be erased"))
	}
	must(t, errors.Join(heir.Expire(epoch), archive.pass(2, heir)))
	if len(archive.packs()) > 0 {
		t.Errorf("%v outlives the retention", archive.packs())
	}
}

func TestABackupHasNoErasedLane(t *testing.T) {
	archive := newShelf(t)
	old := archive.replica(t)
	c := begin(old.Store, fill(t, old.Store, empty(), 10))
	c.add(t, 77, stretch(11), "to be erased")
	want := c.finish(t)
	must(t, archive.pass(8, old))
	c = begin(old.Store, want)
	c.drop(77)
	c.finish(t)
	if backup, err := old.backUp(nil); err != nil || bytes.Contains(backup, []byte("to be erased")) || len(archive.holders(t, "to be erased")) == 0 {
		t.Errorf("the backup has a lane that the archive has yet to overwrite, or %v", err)
	}
}

func TestABackupGivesNoPartOfWhatTheArchiveLacks(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*testing.T, *shelf, *replica, contents)
		lost      bool
	}{
		"expired": {func(t *testing.T, archive *shelf, old *replica, _ contents) {
			archive.outlived = epoch
			must(t, errors.Join(old.Expire(epoch), archive.pass(2, old)))
		}, false},
		"expired by a shorter retention": {func(t *testing.T, archive *shelf, old *replica, _ contents) {
			must(t, errors.Join(old.Expire(epoch), archive.pass(2, old)))
		}, true},
		"erased": {func(t *testing.T, archive *shelf, old *replica, want contents) {
			c := begin(old.Store, want)
			c.drop(0)
			c.finish(t)
			must(t, archive.pass(2, old))
		}, false},
		"gone": {func(t *testing.T, archive *shelf, _ *replica, _ contents) { must(t, os.Remove(archive.packs()[0])) }, true},
		"cut short": {func(t *testing.T, archive *shelf, _ *replica, _ contents) {
			must(t, os.Truncate(archive.packs()[0], 300))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			archive, old, _, want := restoredBeside(t)
			heir, lost := archive.restoreWhole(old, func() { test.meanwhile(t, archive, old, want) })
			if _, err := readAll(heir.Store); !errors.Is(err, history.ErrArchive) || lost > 0 != test.lost {
				t.Errorf("%d parts are lost, and reading gives %v", lost, err)
			}
			must(t, archive.pass(8, heir))
			// Each later backup says the same, also one of a cluster that was restored twice.
			for range 2 {
				heir, lost = archive.restoreWhole(heir, nil)
				if lost > 0 != test.lost {
					t.Errorf("the restored cluster's backup has lost %d parts", lost)
				}
			}
		})
	}
}

func TestABackupFailsWhileTheArchiveIsAway(t *testing.T) {
	archive, old, want := spread(t)
	folder := filepath.Join(archive.dir, "0000000000000001")
	for name, away := range map[string]func(){
		"down":      func() { archive.failWhen(func() bool { return true }) },
		"unmounted": func() { must(t, os.Rename(folder, folder+".away")) },
	} {
		for _, when := range []string{"midway", "at the start"} {
			old.restart()
			if _, err := old.backUp(map[string]func(){"midway": away}[when]); !errors.Is(err, history.ErrArchive) {
				t.Errorf("%s %s, the backup gives %v", name, when, err)
			}
		}
		archive.failWhen(func() bool { return false })
		_ = os.Rename(folder+".away", folder)
	}
	requests := 0
	heir, _ := archive.restoreWhole(old, func() { archive.failWhen(func() bool { requests++; return requests == 1 }) })
	expect(t, heir.Store, want)
}

// Within --keep-local, the other copies have what a rebuilt one finds damaged.
func TestABackupWaitsForAPackThatCanBeMended(t *testing.T) {
	archive := newShelf(t)
	archive.now = stretch(11).To
	leader := archive.replica(t)
	want := fill(t, leader.Store, empty(), 10)
	must(t, archive.pass(2, leader))
	rebuilt := archive.restore(leader, 1)
	must(t, os.Truncate(archive.packs()[0], 300))
	if _, err := rebuilt.backUp(nil); !errors.Is(err, history.ErrArchive) {
		t.Errorf("the backup gives %v", err)
	}
	heir, _ := archive.restoreWhole(leader, nil)
	expect(t, heir.Store, want)
}

// A ticket finds an extent by the catalog, and so reads what lies behind a damaged head or index.
func TestABackupHasWhatLiesBehindTheDamageInAPack(t *testing.T) {
	const firstIndex = 38
	for at, wantLost := range map[int]uint64{3: 0, firstIndex - 4: 0, firstIndex: 1} {
		archive := newShelf(t)
		old := archive.replica(t)
		want := fill(t, old.Store, empty(), 10)
		must(t, archive.pass(8, old))
		pack, err := os.ReadFile(archive.packs()[0])
		pack[at] ^= 0xff
		must(t, errors.Join(err, os.WriteFile(archive.packs()[0], pack, 0o600)))
		heir, lost := newShelf(t).restoreWhole(old, nil)
		if lost != wantLost {
			t.Errorf("with byte %d changed, %d parts are lost", at, lost)
		}
		c := begin(heir.Store, want)
		for lane := range wantLost {
			c.drop(lane)
		}
		expect(t, heir.Store, c.finish(t))
	}
}

// A pack that is written again has zeros in place of an erased lane's index.
func TestARebuiltCopyReadsAMendedPackPastAnErasedLane(t *testing.T) {
	archive := newShelf(t)
	archive.now = stretch(11).To
	leader := archive.replica(t)
	c := begin(leader.Store, fill(t, leader.Store, empty(), 10))
	must(t, archive.pass(2, leader))
	c.drop(0)
	want := c.finish(t)
	must(t, archive.pass(1, leader))
	rebuilt := archive.restore(leader, 1)
	must(t, os.Remove(archive.packs()[0]))
	for _, r := range []*replica{rebuilt, leader} {
		_, _ = r.round(r == leader) // both tell of the damage
	}
	heir, lost := newShelf(t).restoreWhole(rebuilt, nil)
	expect(t, heir.Store, want)
	if lost > 0 {
		t.Errorf("%d parts are lost", lost)
	}
	_, _ = rebuilt.round(false)
	archive.failWhen(func() bool { return true })
	rebuilt.restart()
	expect(t, rebuilt.Store, want)
}
