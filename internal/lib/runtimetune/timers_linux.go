package runtimetune

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	usualSlack = 50 * time.Microsecond
	// timerSlack is how late the kernel may end a sleep. Go's own timers are no finer than this.
	timerSlack = time.Millisecond
)

// RelaxTimers lets the kernel end this process's sleeps a little late. Whenever a mostly idle Go process
// wakes, the runtime's monitor thread takes 20 µs naps until all is quiet again, and they cost an edge a sixth of its CPU.
//
// That thread is older than any of our code, and a thread can set only its own slack, so this starts the program
// again in place. Call it from an init function: only the first thread carries the signal for its parent's death.
// It returns if the slack is not the usual one, which includes the second time, or if anything fails.
func RelaxTimers() {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(slack) != usualSlack {
		return
	}
	self, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		if now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); now != slack { // or it would never end
			_ = syscall.Exec(self, os.Args, os.Environ()) //nolint:gosec // this very program
		}
	}
}
