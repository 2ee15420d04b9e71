package shard

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

// Apply never comes back to end the term, as on a node where it waits for a core.
func TestAQuestionGivesWayOnlyForTheTimeThatApplyHasEarned(t *testing.T) {
	for held, want := range map[time.Duration]time.Duration{
		10 * time.Millisecond: (1 + precedencePerWait) * 10 * time.Millisecond,
		time.Second:           briefGivingWay + longestGivingWay,
	} {
		bubble.Test(t, func(t *testing.T) {
			var lock laneLock
			first := &term{ended: make(chan struct{}), began: time.Now()}
			first.beginWait()
			lock.applyFirst.Store(first)
			defer time.AfterFunc(held, first.endWait).Stop()
			if err := lock.giveWay(unpaused); err != nil || time.Since(first.began) != want {
				t.Errorf("after Apply waited for %v, a question waited for %v: %v", held, time.Since(first.began), err)
			}
		})
	}
}
