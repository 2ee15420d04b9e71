package runtimetune

import (
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestAHeapThatNearsItsLimitAsksForNoHugePages(t *testing.T) {
	asks := func() bool {
		regions, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Fatal(err)
		}
		return regexp.MustCompile(`VmFlags:.* hg\b`).Match(regions)
	}
	heap := make([]byte, 2*hugeFrom)
	tick, ended := make(chan time.Time), make(chan struct{})
	go func() {
		defer close(ended)
		keepHuge(t.Context(), tick)
	}()
	// The second tick is taken only once the first has been dealt with.
	look := func() {
		for range 2 {
			select {
			case tick <- time.Time{}:
			case <-ended:
			}
		}
	}
	look()
	_, unsupported := os.Stat("/sys/kernel/mm/transparent_hugepage")
	if asks() != (unsupported == nil) {
		t.Errorf("far from its limit, it is %v that the heap asks for huge pages", asks())
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2*hugeFrom + hugeFrom/4))
	if look(); asks() {
		t.Error("near its limit, the heap still asks for huge pages")
	}
	runtime.KeepAlive(heap)
}
