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
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	var advised span
	for tick, size := time.Tick(hugeEvery), uint64(hugeFrom); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if metrics.Read(mapped); mapped[0].Value.Uint64() <= size {
			continue
		}
		size = mapped[0].Value.Uint64()
		maps, _ := os.ReadFile("/proc/self/maps")                                 // without it there is no heap to find
		heap := writableAround(string(maps), uintptr(unsafe.Pointer(&mapped[0]))) //nolint:gosec // only the address is used
		if advised.from == heap.from && advised.to <= heap.to {
			adviseHuge(span{advised.to, heap.to})
		} else {
			adviseHuge(heap)
		}
		advised = heap
	}
}

// adviseHuge also converts the pages that are in use already. Failure costs only speed.
func adviseHuge(s span) {
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.from, s.to-s.from, advice)
	}
}
