package runtimetune

import (
	"context"
	"os"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugeFrom is the size from which huge pages pay. Below it they would only pad an idle process.
	hugeFrom  = 128 << 20
	hugeEvery = time.Second
	// Converting pages copies them. It gets one part in collapseShare of the cores, as the heap grows fastest in an overload.
	collapseShare = 32
	collapseStep  = 8 << 20
)

// KeepHugePages backs the heap with huge pages as it grows, until ctx ends. Each report touches the state of
// a session that has been idle for a second, so with small pages it also misses the TLB, which is dear in a VM.
//
// Many systems give huge pages only on request, and Go makes none. One that never gives them is respected, as is GODEBUG=disablethp=1.
func KeepHugePages(ctx context.Context) {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || !strings.Contains(string(mode), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	keepHuge(ctx, time.Tick(hugeEvery))
}

// keepHuge looks at the heap at each tick, until ctx ends or the heap nears the memory limit.
func keepHuge(ctx context.Context, tick <-chan time.Time) {
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	// small is the part of the heap that was in use before it had the advice.
	var advised, small span
	var allowed time.Duration
	for size := uint64(hugeFrom); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		metrics.Read(mapped)
		// Linux fills the holes again that Go has given back in advised memory, and Go's limit does not count them.
		if nearsLimit := mapped[0].Value.Uint64() > mapped[1].Value.Uint64()/4*3; nearsLimit {
			advise(advised, unix.MADV_NOHUGEPAGE)
			return
		}
		if mapped[0].Value.Uint64() > size {
			size = mapped[0].Value.Uint64()
			maps, _ := os.ReadFile("/proc/self/maps")                                 // without it there is no heap to find
			heap := writableAround(string(maps), uintptr(unsafe.Pointer(&mapped[0]))) //nolint:gosec // only the address is used
			small.to = heap.to
			if advised.from != heap.from || advised.to > heap.to {
				small.from = heap.from
			}
			advised = heap
			advise(small, unix.MADV_HUGEPAGE)
		}
		// Time that is overspent is made up for. It is by the clock, so a process that must wait for a core converts next to nothing.
		began := time.Now()
		allowed = min(allowed, 0) + hugeEvery*time.Duration(Cores())/collapseShare
		small = collapse(small, allowed)
		allowed -= time.Since(began)
	}
}

// collapse converts pages that are in use already, for about as long as it may, and returns what is left.
func collapse(s span, allowed time.Duration) span {
	for began := time.Now(); s.from < s.to && time.Since(began) < min(allowed, hugeEvery); {
		next := min(s.to, (s.from/collapseStep+1)*collapseStep)
		advise(span{s.from, next}, unix.MADV_COLLAPSE)
		s.from = next
	}
	return s
}

// advise may fail, which costs only speed.
func advise(s span, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.from, s.to-s.from, advice)
}
