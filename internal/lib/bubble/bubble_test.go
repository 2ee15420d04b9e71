package bubble_test

import (
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

// Under the race detector, in a plain synctest bubble, this ends the process.
func TestManyGoroutinesMayRunTimersThatAreDue(t *testing.T) {
	bubble.Test(t, func(*testing.T) {
		var all sync.WaitGroup
		for range 64 {
			all.Go(func() {
				for range 500 {
					due := time.After(time.Second)
					time.Sleep(2 * time.Second)
					<-due
				}
			})
		}
		all.Wait()
	})
}
