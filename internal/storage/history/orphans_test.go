package history_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/history"
)

func TestThePacksOfAnEarlierRestoreGoWithTheirHandOver(t *testing.T) {
	archive := newShelf(t)
	live := archive.replica(t)
	fill(t, live.Store, empty(), 10)
	archive.predecessor = live.cluster
	first, second := archive.restore(live, 2), archive.restore(live, 3)
	must(t, archive.pass(8, first))
	stranded := archive.packs()
	must(t, archive.pass(8, second))
	_, err := history.HandOver(t.Context(), archive, 2, 3, 4, time.UnixMilli(archive.now))
	must(t, errors.Join(err, archive.pass(2, second)))
	for _, path := range archive.packs() {
		if path == stranded[0] {
			t.Errorf("no erasure can reach %s", path)
		}
	}
}

func TestThePacksOfAShardFromAfterTheBackupGoWithTheHandOver(t *testing.T) {
	archive := newShelf(t)
	var live [3]*replica
	for shard := range live {
		live[shard] = archive.replica(t)
		live[shard].shard = uint32(shard)
		live[shard].restart()
		fill(t, live[shard].Store, empty(), 10)
		must(t, archive.pass(8, live[shard]))
	}
	all := archive.packs()
	archive.shards = 2
	heir := archive.restore(live[0], 2)
	must(t, archive.pass(8, heir))
	if !slices.Equal(archive.packs(), all) {
		t.Fatalf("before the hand-over, %v became %v", all, archive.packs())
	}
	_, err := history.HandOver(t.Context(), archive, 1, 2, 4, time.UnixMilli(archive.now))
	must(t, errors.Join(err, archive.pass(2, heir)))
	want := slices.DeleteFunc(slices.Clone(all), func(path string) bool { return strings.Contains(path, "shard-2") })
	if !slices.Equal(archive.packs(), want) || len(want) == len(all) {
		t.Errorf("of %v, %v are left", all, archive.packs())
	}
}

// Two clusters share an archive, and the operator names the wrong one as the heir.
func TestAFolderThatIsHandedToAnUnrelatedClusterKeepsItsPacks(t *testing.T) {
	archive, _, _ := spread(t)
	all, unrelated := archive.packs(), archive.replica(t)
	unrelated.cluster = 9
	unrelated.restart()
	must(t, archive.pass(8, unrelated))
	_, err := history.HandOver(t.Context(), archive, 1, 9, 4, time.UnixMilli(archive.now))
	must(t, errors.Join(err, archive.pass(44, unrelated)))
	if !slices.Equal(archive.packs(), all) {
		t.Errorf("of %v, %v are left", all, archive.packs())
	}
	if _, err := history.HandOver(t.Context(), archive, 1, 2, 4, time.UnixMilli(archive.now)); err != nil {
		t.Errorf("the mistake cannot be corrected: %v", err)
	}
}

func TestThePacksFromAfterTheBackupAreCountedUntilTheHandOver(t *testing.T) {
	archive, old, _ := spread(t)
	heir, before := archive.restore(old, 2), len(archive.packs())
	must(t, archive.pass(2, old))
	written := len(archive.packs()) - before
	must(t, archive.pass(8, heir))
	if status, err := heir.round(true); status.Orphans != written || written == 0 {
		t.Errorf("of %d packs, %d are counted: %v", written, status.Orphans, err)
	}
	_, err := history.HandOver(t.Context(), archive, 1, 2, 4, time.UnixMilli(archive.now))
	must(t, err)
	if status, err := heir.round(true); status.Orphans != 0 || err != nil {
		t.Errorf("after the hand-over, %d are counted: %v", status.Orphans, err)
	}
}
