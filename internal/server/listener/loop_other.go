//go:build !linux

package listener

import (
	"net"
	"time"
)

func newCarrier(*Server) carrier { return newGoroutines() }

// dozer does nothing on this system.
type dozer struct{}

func newDozer(time.Duration) *dozer        { return nil }
func (*dozer) wrap(conn net.Conn) net.Conn { return conn }
func (*dozer) close()                      {}
