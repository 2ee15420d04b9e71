package shard

import (
	"context"
	"math"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/votes"
)

func TestASealEndsWhenItsScheduleDoesUnlessItIsSlower(t *testing.T) {
	const sessions, over = 10_000, 15 * time.Second
	for work, want := range map[time.Duration]time.Duration{time.Second: over, 6 * time.Second: over, 20 * time.Second: 20 * time.Second} {
		var elapsed time.Duration
		schedule := spreading{over: over}
		for coded := range sessions {
			elapsed += work / sessions
			elapsed += schedule.restAt(float64(coded+1)/sessions, elapsed)
		}
		if elapsed > want || elapsed < want-leastRest {
			t.Errorf("%v of work took %v, want %v", work, elapsed, want)
		}
	}
}

func TestASealTakesNoRestThatAnybodyWouldWaitFor(t *testing.T) {
	const bytes = 1000
	s := &Shard{opt: Options{SealEvery: time.Second, Budget: NewBudget(math.MaxInt64)}}
	s.sealer.unsealed.Store(bytes + testQuarter/4)
	if early, late := s.mayRest(bytes, 0), s.mayRest(bytes, 0.5); early || !late {
		t.Errorf("with its head start used up, it rests at its start: %t, and halfway: %t", early, late)
	}
	s.sealer.busy.Store(true)
	s.counters.Freezes = []command.Freeze{{Until: 1}}
	s.votes.Book = votes.NewBook()
	if err := s.checkpointIfDue(1); err != nil || s.mayRest(bytes, 0.5) {
		t.Errorf("it rests during a backup, and the tick gave %v", err)
	}
	s.sealer.awaited.Store(false)
	s.closing = t.Context()
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.Flush(gone, 1); err == nil || s.mayRest(bytes, 0.5) {
		t.Errorf("it rests during a flush, which gave %v", err)
	}
}
