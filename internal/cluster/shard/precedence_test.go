package shard_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard/command"
)

func TestQuestionsDoNotComeBetweenTheReportsOfAnEntry(t *testing.T) {
	const askers, parts = 4, 1000
	s := open(vfs.NewMem(), time.Hour)
	defer s.Close()
	at := places(s)[0].Address
	entry := command.NewReports(nil)
	for seq := range parts {
		entry = append(entry, reports(at, spoken(start, seq, false, 0))[len(command.NewReports(nil)):]...)
	}

	var answered atomic.Int64
	var done atomic.Bool
	var asking sync.WaitGroup
	for range askers {
		asking.Go(func() {
			for !done.Load() {
				if err := s.HoldLane(at.Lane, func() { answered.Add(1); time.Sleep(time.Millisecond) }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer asking.Wait()
	defer done.Store(true)
	awaitMore := func() {
		for enough := answered.Load() + askers; answered.Load() < enough; {
			time.Sleep(time.Millisecond)
		}
	}

	awaitMore()
	before := answered.Load()
	must(s.Apply(2, entry))
	// With no precedence, every asker gets in after each report.
	if between := answered.Load() - before; between >= parts/2 {
		t.Errorf("%d questions were answered during an entry of %d reports", between, parts)
	}
	awaitMore()
}
