package listener

import (
	"encoding/binary"
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll is a set of sockets, and a bell with which another goroutine ends a wait.
type epoll struct{ set, bell int }

func newEpoll() (epoll, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, bellErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	e := epoll{set, bell}
	err := errors.Join(setErr, bellErr, e.watch(unix.EPOLL_CTL_ADD, bell))
	if err != nil {
		e.release()
	}
	return e, err
}

func (e epoll) release() { _, _ = unix.Close(e.set), unix.Close(e.bell) }

func (e epoll) ring() {
	_, _ = unix.Write(e.bell, binary.NativeEndian.AppendUint64(nil, 1)) // it fails only if rung 2^64 times
}

// watch asks for one event now if anything is waiting, and one whenever more comes.
// Without EPOLLET the kernel would look at each socket a second time, in the next round.
func (e epoll) watch(op, fd int) error {
	return unix.EpollCtl(e.set, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

// wait tries first without telling the scheduler, which would wake its monitor thread.
func (e epoll) wait(events []unix.EpollEvent, limit time.Duration) []unix.EpollEvent {
	ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0) //nolint:gosec // the buffer of a system call
	if errno == 0 && ready > 0 {
		return events[:ready]
	}
	n, err := unix.EpollWait(e.set, events, int(limit.Milliseconds()))
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(err) // only a wrong descriptor or buffer can cause it
	}
	return events[:max(n, 0)]
}
