//go:build !linux

package listener

import (
	"net"
	"time"
)

func newCarrier(*Server) carrier { return newGoroutines() }

// batch poller does nothing on this system.
type batchPoller struct{}

func newBatchPoller(time.Duration) *batchPoller  { return nil }
func (*batchPoller) wrap(conn net.Conn) net.Conn { return conn }
func (*batchPoller) close()                      {}
