package history_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/storage/history"
)

func postings(t *testing.T, disk vfs.FS, count int) *history.Store {
	s := open(t, disk)
	c := s.NewCommit(1)
	for i := range count {
		c.Put(fmt.Append(nil, "posting", i), nil)
	}
	must(t, c.Finish())
	return s
}

// A purge reopens the catalog, which needs a moment with no reader. These readers leave none by themselves, and read again as they scan.
func TestReadersThatOverlapDoNotStopCommits(t *testing.T) {
	s := postings(t, vfs.NewMem(), 10)
	var stop atomic.Bool
	var running, reading sync.WaitGroup
	defer running.Wait()
	defer stop.Store(true)
	for range 8 {
		reading.Add(1)
		begun := sync.OnceFunc(reading.Done)
		running.Go(func() {
			for !stop.Load() {
				err := s.Scan([]byte("posting"), func(key, _ []byte) error {
					begun()
					time.Sleep(time.Millisecond)
					_, err := s.Get(key)
					return err
				})
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	reading.Wait()
	must(t, ends(t, "a purge beside readers", s.Purge))
	must(t, ends(t, "a commit beside readers", s.NewCommit(2).Finish))
}

func TestALongScanHoldsUpOnlyThePurge(t *testing.T) {
	s := postings(t, vfs.NewMem(), 1)
	scan := func() error { return s.Scan(nil, func(_, _ []byte) error { return nil }) }
	purged := make(chan error, 1)
	must(t, s.Scan(nil, func(_, _ []byte) error {
		go func() { purged <- s.Purge() }()
		for index := range uint64(50) {
			time.Sleep(5 * time.Millisecond)
			must(t, ends(t, "a commit or a scan behind a purge", func() error { return errors.Join(s.NewCommit(2+index).Finish(), scan()) }))
		}
		return nil
	}))
	must(t, ends(t, "the purge", func() error { return <-purged }))
}
