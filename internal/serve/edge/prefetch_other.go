//go:build !amd64

package edge

func prefetch(_, _ uintptr) {}
