package history_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReadOnlyRoundTellsWhatTheArchiveLacksAndChangesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*shelf) error{
		"whole":          nil,
		"unmounted":      func(s *shelf) error { return os.RemoveAll(filepath.Join(s.dir, "0000000000000001")) },
		"a pack is gone": func(s *shelf) error { return os.Remove(s.packs()[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			archive, _, trial, want := restoredBeside(t)
			if spoil != nil {
				must(t, spoil(archive))
			}
			archive.readOnly = true
			trial.restart()
			before := files(t, vfs.Default, archive.dir)
			fill(t, trial.Store, want, 3)
			if _, err := trial.round(true); (err != nil) != (spoil != nil) {
				t.Errorf("the first round gives %v", err)
			}
			// What has expired is not missed.
			must(t, trial.Expire(epoch))
			if status, err := trial.round(true); err != nil || status.Missing > 0 {
				t.Errorf("after the expiry, a round gives %+v, %v", status, err)
			}
			must(t, archive.pass(48, trial))
			if !maps.EqualFunc(before, files(t, vfs.Default, archive.dir), slices.Equal) {
				t.Error("the archive has changed")
			}
		})
	}
}
