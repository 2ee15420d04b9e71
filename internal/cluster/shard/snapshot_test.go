package shard_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

func TestABackupThatMeetsDamageHasItRepaired(t *testing.T) {
	dir, told := t.TempDir(), make(chan error, 8)
	s := must(shard.Open(0, dir, shard.Options{
		SealEvery: time.Microsecond, Now: time.Now, Windows: shard.NewWindowCache(1 << 20), Damaged: func(_ uint32, err error) { told <- err },
	}))
	defer s.Close()
	exchange := []report.Exchange{{Sent: start + 960, Server: start + 980, Received: start + 1000}}
	must(s.Apply(2, reports(places(s)[0].Address, &report.Report{T: start + 1000, Clock: exchange})))
	// The report is sealed once the watermark has passed it.
	for index := uint64(3); s.Durable() < 60; index++ {
		must(s.Apply(index, tick(start+500*int64(index))))
		time.Sleep(time.Millisecond)
	}
	backUp := func() error {
		_, stream, err := s.Snapshot()
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		_, err = io.Copy(io.Discard, stream)
		return err
	}
	if err := backUp(); err != nil || len(told) > 0 {
		t.Fatalf("a whole copy gave %v, and %d repairs", err, len(told))
	}
	segments := must(filepath.Glob(filepath.Join(dir, "*", "segment-*")))
	if len(segments) == 0 {
		t.Fatal("nothing was sealed")
	}
	for _, segment := range segments {
		bytes := must(os.ReadFile(segment))
		bytes[len(bytes)/2] ^= 1
		if err := os.WriteFile(segment, bytes, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := backUp(); !apierr.Is(err, apierr.Unavailable) {
		t.Fatalf("a damaged copy gave %v", err)
	}
	if cause := <-told; !errors.Is(cause, history.ErrDamaged) {
		t.Errorf("the repair was told %v", cause)
	}
}
