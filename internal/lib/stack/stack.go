// Package stack spares a short-lived goroutine the repeated doubling of its stack.
package stack

// Grow makes room for deep calls. A stack is copied frame by frame, so that is cheapest as a goroutine begins.
//
//go:noinline
func Grow() {
	var frame [24 << 10]byte
	use(&frame)
}

//go:noinline
func use(*[24 << 10]byte) {}
