//go:build !unix

package peer

import "syscall"

func writeNow(syscall.RawConn, []byte) int { return 0 }
