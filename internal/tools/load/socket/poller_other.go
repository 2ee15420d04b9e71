//go:build !linux

package socket

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// system is poll(2), whose cost grows with the connections. It serves for small runs.
type system struct{ fds []unix.PollFd }

func (s *system) open() error { return nil }

func (s *system) add(fd int) error {
	s.fds = append(s.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (s *system) remove(fd int) {
	s.fds = slices.DeleteFunc(s.fds, func(p unix.PollFd) bool { return int(p.Fd) == fd })
}

func (s *system) poll(visit func(fd int)) error {
	polled := slices.Clone(s.fds)
	if _, err := unix.Poll(polled, 0); err != nil && !errors.Is(err, unix.EINTR) {
		return os.NewSyscallError("poll", err)
	}
	for _, p := range polled {
		if p.Revents != 0 {
			visit(int(p.Fd))
		}
	}
	return nil
}

func (s *system) close() {}
