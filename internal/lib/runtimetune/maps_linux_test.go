package runtimetune

import "testing"

func TestTheHeapIsTheWritableRunAroundAnAddress(t *testing.T) {
	const maps = `1000-2000 rw-p 01780000 fe:00 9986575    /bin/freezeframe
2000-3000 rw-p 00000000 00:00 0
4000-5000 ---p 00000000 00:00 0
5000-6000 rw-p 00000000 00:00 0
6000-8000 rw-p 00000000 00:00 0
8000-9000 rw-p 00000000 00:00 0
9000-a000 ---p 00000000 00:00 0
a000-b000 rw-p 00000000 00:00 0
`
	heap := span{0x5000, 0x9000}
	for address, want := range map[uintptr]span{0x1800: {}, 0x2000: {0x2000, 0x3000}, 0x4800: {}, 0x5000: heap, 0x7000: heap, 0x8fff: heap, 0x9000: {}} {
		if got := writableAround(maps, address); got != want {
			t.Errorf("around %x: got %x, want %x", address, got, want)
		}
	}
}
