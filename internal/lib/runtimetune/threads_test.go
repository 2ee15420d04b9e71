package runtimetune

import "testing"

func TestThreadsAreLeftBesideBackgroundWorkAndTheCollector(t *testing.T) {
	for background := 1; background <= 200; background++ {
		if threads := threadsFor(background); threads-threads/4-background < spareThreads {
			t.Errorf("%d threads leave too few beside %d that are busy", threads, background)
		}
	}
}
