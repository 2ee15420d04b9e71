package history_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"testing"
)

// Makes the fixture. Off, as the old one is what shows that stored data still opens; turn it on for a new format version.
// No gain was measured, and the journal has no entry.
var writeFixture = flag.Bool("write-fixture", false, "write testdata/archive anew, which only a new format version calls for")

// The fixture is a snapshot of version 2, and the archive with the pack of version 1 that it refers to.
func TestTheFirstArchiveFormatOpens(t *testing.T) {
	const fixture = "testdata/archive"
	made := newShelf(t)
	writer := made.replica(t)
	want := fill(t, writer.Store, empty(), 3)
	must(t, made.pass(2, writer))
	want = fill(t, writer.Store, want, 1)
	if *writeFixture {
		must(t, errors.Join(os.RemoveAll(fixture), os.CopyFS(fixture, os.DirFS(made.dir)), os.WriteFile(fixture+"/snapshot", snapshot(t, writer.Store), 0o600)))
	}

	archive := newShelf(t)
	reader := archive.replica(t)
	stream, err := os.ReadFile(fixture + "/snapshot")
	must(t, errors.Join(err, os.CopyFS(archive.dir, os.DirFS(fixture)), reader.Close(), options(reader.disk).Restore(dir, bytes.NewReader(stream))))
	reader.open()
	expect(t, reader.Store, want)
}
