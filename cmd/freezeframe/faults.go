//go:build faults

package main

import "example.com/freezeframe/test/faults/hook"

// The build tag lets the fault harness skew a process's clock and cut its links; it has no gain to measure.
// It is off, as a release must not have such hooks. Only the harness turns it on. See journal/fault-harness.md.
func init() { wallClock, dialPeer = hook.Install() }
