package runtimetune

import (
	"fmt"
	"strings"
)

// span is a range of addresses.
type span struct{ from, to uintptr }

// writableAround returns the unbroken run of private, writable memory that holds
// an address, given the text of /proc/self/maps. It is empty if there is none.
func writableAround(maps string, address uintptr) span {
	var run span
	for line := range strings.Lines(maps) {
		var s span
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &s.from, &s.to); err != nil {
			continue
		}
		switch {
		case s.from == run.to:
			run.to = s.to
		case s.from <= address:
			run = s
		}
	}
	if address >= run.to {
		return span{}
	}
	return run
}
