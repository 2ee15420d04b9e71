package node_test

import (
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
)

// Release 3.1.0 wrote these files. Each room had an earlier meeting of two sessions with five reports each, and all but
// "split" were erased after a backup. That backup was restored, four of the rooms had a later meeting of the same size,
// and "erase again" repeated only the first three erasures. Then came this backup, and the erasure of a name in "split".
const restoredByRelease3 = "testdata/restored-3.1.0/"

func TestWhatAnEarlierReleaseMadeOfARestoreKeepsItsMeaning(t *testing.T) {
	t.Parallel()
	backup := restoredByRelease3 + "backup.zip"
	c := replace(t, backup, must(owedTo(backup, restoredByRelease3+"audit.jsonl")), 1, node.Config{SealEvery: 200 * time.Millisecond})
	// These count lines, of sessions and of reports.
	type lines struct{ earlier, earlierNames, later int }
	for room, want := range map[string]lines{
		"sifted":    {later: 12},              // the later reports were moved to a new id in history
		"apart":     {later: 12},              // they had one already
		"succeeded": {later: 12},              // the room was given a new home lane
		"undone":    {earlier: 12, later: 12}, // the meetings cannot be parted any more
		"forgotten": {},
		"split":     {earlier: 16, earlierNames: 1}, // it has reports from before and after the restore, under two ids
	} {
		text := c.text(room)
		if got := (lines{strings.Count(text, `"session":"earlier-`), strings.Count(text, "Earlier Name"), strings.Count(text, `"session":"later-`)}); got != want {
			t.Errorf("%s has %+v", room, got)
		}
	}
	for _, track := range []string{"Qzvkxjwpf", "Qwjxkvzfp"} {
		if !c.onDisk(track) {
			t.Fatalf("the search cannot find %s on disk", track)
		}
	}
	c.eraseAndLog("split", "")
	c.eventually("the reports under both ids have left the disk", func() bool { return !c.onDisk("Qzvkxjwpf") && !c.onDisk("Qwjxkvzfp") })
}
