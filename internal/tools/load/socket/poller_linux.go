package socket

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// system is a level-triggered epoll.
type system struct {
	fd     int
	events [4096]unix.EpollEvent
}

func (s *system) open() (err error) {
	s.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return os.NewSyscallError("epoll_create1", err)
}

func (s *system) add(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// remove does not leave it to close, because a process being forked may still share the descriptor.
func (s *system) remove(fd int) { _ = unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (s *system) poll(visit func(fd int)) error {
	n, err := unix.EpollWait(s.fd, s.events[:], 0)
	if err != nil && !errors.Is(err, unix.EINTR) {
		return os.NewSyscallError("epoll_wait", err)
	}
	for _, event := range s.events[:max(n, 0)] {
		visit(int(event.Fd))
	}
	return nil
}

func (s *system) close() { _ = unix.Close(s.fd) }
