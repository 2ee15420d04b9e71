package launch

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// stopGrace is how long a process has to finish its requests. Killing it after that loses nothing acknowledged.
const stopGrace = 8 * time.Second

type child struct {
	cmd  *exec.Cmd
	done chan struct{}
}

func startChild(argv, env []string, logPath string, onExit func(error)) (*child, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = endWithParent()
	c := &child{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux ties a child to the thread that started it, so that thread must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			onExit(cmd.Wait())
			close(c.done)
		}
	}()
	return c, <-started
}

func (c *child) pid() int { return c.cmd.Process.Pid }

func (c *child) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// failed reports whether the process gave up, rather than being told to end.
func (c *child) failed() bool { return c.ended() && c.cmd.ProcessState.ExitCode() > 0 }

// signal says how the process has ended, if it has.
func (c *child) signal(signal syscall.Signal) error {
	err := c.cmd.Process.Signal(signal)
	if err != nil && c.ended() {
		return fmt.Errorf("%w (%v)", err, c.cmd.ProcessState)
	}
	return err
}

func (c *child) kill() {
	_ = c.signal(syscall.SIGKILL) // fails only if it has ended already
	<-c.done
}

func (c *child) terminate() {
	_ = c.signal(syscall.SIGTERM)
	_ = c.signal(syscall.SIGCONT) // a paused process handles no signal
	select {
	case <-c.done:
	case <-time.After(stopGrace):
		c.kill()
	}
}

func lastLine(path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
	if n := len(lines); n > 1 && bytes.HasSuffix(lines[n-1], []byte("for usage.")) {
		lines = lines[:n-1]
	}
	return string(lines[len(lines)-1])
}
