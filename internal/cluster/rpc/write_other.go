//go:build !unix

package rpc

import "syscall"

func writeNow(syscall.RawConn, []byte) int { return 0 }
