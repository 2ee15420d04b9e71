// Package stack spares a short-lived goroutine the repeated doubling of its stack.
package stack

// Grow makes room for deep calls: 16 KiB, the most that the runtime keeps at hand.
// A stack is copied frame by frame, so that is cheapest as a goroutine begins.
//
//go:noinline
func Grow() {
	var frame [10 << 10]byte
	use(&frame)
}

//go:noinline
func use(*[10 << 10]byte) {}
