package shard_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/report"
)

// The bytes are a fixture: logs hold them.
func TestACompressedCommandOfVersion2IsRead(t *testing.T) {
	if body, err := command.Decompress(nil, []byte("\x0c\x0cabcd\x11\x04")); err != nil || string(body) != "abcdabcdabcd" {
		t.Errorf("got %q, %v", body, err)
	}
}

func FuzzCompressionChangesNothing(f *testing.F) {
	first := open(vfs.NewMem(), time.Hour)
	defer first.Close()
	f.Add(reports(places(first)[0].Address, &report.Report{T: start, RTT: report.N(40)})[2:])
	f.Add([]byte("\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, body []byte) {
		plain, compressed := open(vfs.NewMem(), time.Hour), open(vfs.NewMem(), time.Hour)
		defer func() { _, _ = plain.Close(), compressed.Close() }()
		places(plain)
		places(compressed)
		entry := append(command.NewReports(nil), body...)
		want, got := must(plain.Apply(2, entry)), must(compressed.Apply(2, command.Compress(nil, entry)))
		// The next command takes the memory of this one.
		must(compressed.Apply(3, command.Compress(nil, make([]byte, len(entry)))))
		if !bytes.Equal(got, want) || !slices.Equal(visible(compressed), visible(plain)) {
			t.Errorf("got %x and %v, want %x and %v", got, visible(compressed), want, visible(plain))
		}
		must(compressed.Apply(4, append([]byte{command.Version, byte(command.KindCompressedReports)}, body...)))
	})
}
