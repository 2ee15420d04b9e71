package history_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/history"
)

// An archive is moved by copying it twice, so the new one has the packs that expired in between.
func TestAnExpiredPackThatComesBackIsDeleted(t *testing.T) {
	for _, all := range []bool{false, true} {
		archive, r, want := spread(t)
		first := archive.packs()[0]
		copied, err := os.ReadFile(first)
		until := stretch(22).To
		if all {
			until = epoch
		}
		must(t, errors.Join(err, r.Expire(until), archive.pass(2, r)))
		want.expire(until)
		left := archive.packs()
		if slices.Contains(left, first) {
			t.Fatal("the pack has not expired")
		}
		must(t, errors.Join(os.WriteFile(first, copied, 0o600), archive.pass(44, r)))
		expect(t, r.Store, want)
		if slices.Contains(archive.packs(), first) {
			t.Errorf("the archive has %v", archive.packs())
		}
	}
}

func TestADamagedPackThatComesBackIsDeletedAfterOneRetention(t *testing.T) {
	archive, r, _ := spread(t)
	first := archive.packs()[0]
	copied, err := os.ReadFile(first)
	must(t, errors.Join(err, r.Expire(epoch), archive.pass(2, r)))
	clear(copied[:len(copied)/2])
	must(t, errors.Join(os.WriteFile(first, copied, 0o600), archive.pass(44, r)))
	if !slices.Contains(archive.packs(), first) {
		t.Fatal("a pack of unknown age was deleted at once")
	}
	must(t, errors.Join(r.Expire(archive.now), archive.pass(44, r)))
	if slices.Contains(archive.packs(), first) {
		t.Error("it has outlasted the retention")
	}
}

// The catalog may have learnt its numbers from another archive.
func TestAForgottenNumberOfAPackThatHasNotExpiredIsLeftAlone(t *testing.T) {
	archive, r, _ := spread(t)
	packs := archive.packs()
	live, err := os.ReadFile(packs[len(packs)-1])
	must(t, errors.Join(err, r.Expire(stretch(22).To), archive.pass(2, r), os.WriteFile(packs[0], live, 0o600), archive.pass(44, r)))
	if !slices.Contains(archive.packs(), packs[0]) {
		t.Errorf("the archive has only %v", archive.packs())
	}
}

func TestAnExpiredPackThatComesBackInAnInheritedFolderIsDeleted(t *testing.T) {
	archive, old, _ := spread(t)
	first := archive.packs()[0]
	copied, err := os.ReadFile(first)
	heir := archive.restore(old, 2)
	must(t, errors.Join(err, archive.pass(8, heir)))
	_, err = history.HandOver(t.Context(), archive, 1, 2, 4, time.UnixMilli(archive.now))
	must(t, errors.Join(err, heir.Expire(stretch(22).To), archive.pass(2, heir)))
	left := archive.packs()
	if slices.Contains(left, first) {
		t.Fatal("the pack has not expired")
	}
	must(t, os.WriteFile(first, copied, 0o600))
	heir.restart()
	must(t, archive.pass(44, heir))
	if !slices.Equal(archive.packs(), left) {
		t.Errorf("the archive has %v, not %v", archive.packs(), left)
	}
}
