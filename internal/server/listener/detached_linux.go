package listener

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// detached is a socket that Go's poller no longer watches, as crypto/tls sees it.
// Reads come from what the loop has received, and nothing ever blocks.
type detached struct {
	fd     int
	unread []byte
}

// errDrained is temporary, which makes crypto/tls keep a half-read record and stay usable.
var errDrained error = os.ErrDeadlineExceeded

// detach moves the socket to a descriptor of its own. Otherwise each message would also wake Go's poller.
func (s *socket) detach() error {
	fd, err := duplicate(s.Conn)
	if err != nil {
		return err
	}
	watched := s.Conn
	s.Conn = &detached{fd: fd}
	return watched.Close()
}

func duplicate(conn net.Conn) (fd int, err error) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.New("the listener's connections have no descriptor")
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}

func detachedOf(c *conn) *detached { return c.socket.Conn.(*detached) }

// call skips the scheduler's hand-over, which a call that cannot block does not need.
func call(trap uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags|unix.MSG_DONTWAIT, 0, 0) //nolint:gosec // the buffer of a system call
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (d *detached) Read(b []byte) (int, error) {
	if len(d.unread) == 0 {
		return 0, errDrained
	}
	n := copy(b, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

func (d *detached) Write(b []byte) (int, error) { return send(d.fd, b) }

func send(fd int, b []byte) (int, error) {
	n, err := call(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
	if err == nil && n < len(b) {
		err = io.ErrShortWrite
	}
	return n, err
}

// Nothing asks for the addresses any more, and keeping them would take a tenth of a connection's memory.
func (d *detached) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (d *detached) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func (d *detached) SetDeadline(time.Time) error      { return nil }
func (d *detached) SetReadDeadline(time.Time) error  { return nil }
func (d *detached) SetWriteDeadline(time.Time) error { return nil }
func (d *detached) CloseWrite() error                { return unix.Shutdown(d.fd, unix.SHUT_WR) }
func (d *detached) Close() error                     { return unix.Close(d.fd) }
