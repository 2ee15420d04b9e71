//go:build unix

package rpc

import "syscall"

// writeNow returns how much of p the kernel took without waiting. An error shows again in the write that follows.
func writeNow(raw syscall.RawConn, p []byte) (n int) {
	_ = raw.Write(func(fd uintptr) bool {
		n, _ = syscall.Write(int(fd), p)
		return true
	})
	return max(n, 0)
}
