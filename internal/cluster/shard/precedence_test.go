package shard_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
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

func TestAQuestionThatWaitsLongForApplyLetsGoOfItsPlace(t *testing.T) {
	s := open(vfs.NewMem(), time.Hour)
	defer s.Close()
	at := places(s)[0].Address
	paused := make(chan struct{})
	pauses := shard.Unpaused
	pauses.Apply = func(wait func() error) error {
		select {
		case paused <- struct{}{}:
		default:
		}
		return wait()
	}
	var others sync.WaitGroup
	defer others.Wait()
	err := s.HoldLane(at.Lane, func() {
		others.Go(func() { must(s.Apply(2, reports(at, spoken(start, 0, false, 0)))) })
		for !s.GivesWay(at.Lane) {
			time.Sleep(time.Millisecond)
		}
		others.Go(func() { must(0, s.AskEach(t.Context(), lane, []*shard.Sum{{Question: new(scan.Question)}}, pauses)) })
		select {
		case <-paused:
		case <-time.After(time.Minute):
			t.Error("the question has kept its place")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
