//go:build !linux

package runtimetune

import "context"

// KeepHugePages does nothing on this system.
func KeepHugePages(context.Context) {}

// RelaxTimers does nothing on this system.
func RelaxTimers() {}

func allowedCores() int { return 0 }
