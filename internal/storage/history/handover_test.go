package history_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/history"
)

// restoredBeside returns a cluster 1 whose blocks are only in the archive, and a cluster 2 that was restored from it.
func restoredBeside(t *testing.T) (archive *shelf, old, heir *replica, want contents) {
	archive = newShelf(t)
	old = archive.replica(t)
	want = fill(t, old.Store, empty(), 10)
	must(t, archive.pass(8, old))
	return archive, old, archive.restore(old, 2), want
}

// handOver gives away the folder of cluster 1.
func (s *shelf) handOver(t *testing.T, heir uint64) error {
	_, err := history.HandOver(t.Context(), s, 1, heir, 4, time.UnixMilli(s.now))
	return err
}

// The heir deletes the packs that it does not know, so one that the old cluster wrote now would be lost.
func TestAClusterThatComesBackAfterAHandOverKeepsItsBlocks(t *testing.T) {
	archive, old, heir, want := restoredBeside(t)
	must(t, errors.Join(archive.pass(2, heir), archive.handOver(t, 2)))
	want, before := fill(t, old.Store, want, 3), archive.packs()
	if err := archive.pass(12, old); err == nil || old.segmentBytes() == 0 || !slices.Equal(archive.packs(), before) {
		t.Errorf("the old cluster got %v, and has written %v", err, archive.packs())
	}
	must(t, errors.Join(archive.handOver(t, 1), archive.pass(12, old)))
	expect(t, old.Store, want)
	if old.segmentBytes() > 0 {
		t.Error("the folder was handed back, and is not used")
	}
}

// Its log's time stands still while a cluster is paused.
func TestAPausedClusterDeletesNothingAfterAHandOver(t *testing.T) {
	archive, old, heir, want := restoredBeside(t)
	paused := archive.now
	must(t, errors.Join(archive.pass(2, heir), archive.handOver(t, 2), old.Expire(stretch(20).To)))
	_, _ = old.archiver.Round(t.Context(), paused, true)
	expect(t, heir.Store, want)
}

func TestAHandOverIsRefusedWhileAnyCopyOfTheOwnerRuns(t *testing.T) {
	archive, old, heir, _ := restoredBeside(t)
	archive.quarter = minute
	for minutes := range 45 {
		archive.now += minute
		if _, err := old.round(false); err != nil || archive.handOver(t, 2) == nil {
			t.Fatalf("after %d minutes in which only a follower used the archive, it was handed over, or %v", minutes, err)
		}
	}
	must(t, errors.Join(archive.pass(23, heir), archive.handOver(t, 2), archive.pass(1, heir), archive.handOver(t, 2)))
	if err := archive.handOver(t, 3); err == nil || !strings.Contains(err.Error(), "was running") {
		t.Errorf("once the command was repeated, taking the folder from its heir gives %v", err)
	}
}

// docs/archive.md: a backup's archived reports last only as long as the old cluster's retention.
func TestABackupWhosePacksHaveExpiredGivesNoPartOfThem(t *testing.T) {
	archive, old, heir, want := restoredBeside(t)
	must(t, errors.Join(old.Expire(stretch(20).To), archive.pass(1, old)))
	if _, err := readAll(heir.Store); !errors.Is(err, history.ErrArchive) {
		t.Errorf("reading gives %v", err)
	}
	if status, _ := heir.round(true); status.Missing != 1 {
		t.Errorf("got %+v", status)
	}
	c := begin(heir.Store, want)
	c.add(t, 0, stretch(30), "new")
	want = c.finish(t)
	want.expire(stretch(20).To)
	must(t, errors.Join(heir.Expire(stretch(20).To), os.RemoveAll(filepath.Join(archive.dir, "0000000000000001")), archive.pass(8, heir)))
	expect(t, heir.Store, want)
	if heir.segmentBytes() > 0 {
		t.Error("the restored cluster does not use the archive")
	}
}

func TestAClusterThatWasRestoredTwiceErasesInBothFolders(t *testing.T) {
	archive, _, second, want := restoredBeside(t)
	c := begin(second.Store, want)
	c.add(t, 0, stretch(11), "of the second cluster")
	want = c.finish(t)
	must(t, archive.pass(8, second))
	third := archive.restore(second, 3)
	c = begin(third.Store, want)
	c.drop(0)
	want = c.finish(t)
	must(t, errors.Join(archive.pass(2, third), archive.handOver(t, 3)))
	if status, err := third.round(true); err != nil || status.Unerased != 1 || !slices.Equal(status.Inherited, []uint64{2}) {
		t.Errorf("with one folder handed over, got %+v, %v", status, err)
	}
	_, err := history.HandOver(t.Context(), archive, 2, 3, 4, time.UnixMilli(archive.now))
	if status, failed := third.round(true); errors.Join(err, failed) != nil || status.Unerased > 0 {
		t.Errorf("with both, got %+v, %v, %v", status, err, failed)
	}
	expect(t, third.Store, want)
}

func TestAHandOverWaitsTwentyMinutesFromTheOldClustersLastRound(t *testing.T) {
	for _, leads := range []bool{true, false} {
		for minutes := range 16 {
			archive := newShelf(t)
			old := archive.replica(t)
			fill(t, old.Store, empty(), 1)
			must(t, archive.pass(2, old))
			for range minutes {
				archive.now += time.Minute.Milliseconds()
				_, err := old.round(leads)
				must(t, err)
			}
			archive.now += (20*time.Minute - time.Second).Milliseconds()
			if archive.handOver(t, 2) == nil {
				t.Errorf("it is allowed too soon after a cluster that ran for %d minutes, leading: %t", minutes, leads)
			}
			archive.now += (3*time.Minute + time.Second).Milliseconds()
			must(t, archive.handOver(t, 2))
		}
	}
}
