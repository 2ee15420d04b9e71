//go:build conformance

// Package conformance_test holds a client in any language to the sampler's vectors and to the rules of delivery.
// It runs the client through a small program, the driver, which docs/porting.md describes.
//
// No test depends on the machine's speed. Each waits until something has happened, or checks that it did not happen too early.
// "At once" is shown by a pace so slow that a report which waited for it would come after the test has given up.
package conformance_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var driverCommand = flag.String("driver", "", "the driver's `command`, which is split at spaces and run in the repository's root")

const (
	root = "../.."
	// patience only keeps a broken client from hanging the tests.
	patience = 90 * time.Second
	// roomy is a bound on a client's memory that no test reaches.
	roomy = 1 << 20
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

// command prepares a program, which is killed with its children when the test ends.
func command(t *testing.T, argv ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr, cmd.WaitDelay = root, t.Output(), &syscall.SysProcAttr{Setpgid: true}, patience
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

func driverWith(t *testing.T, args ...string) *exec.Cmd {
	if strings.TrimSpace(*driverCommand) == "" {
		t.Fatal("name the client's driver with -driver: see docs/porting.md")
	}
	return command(t, append(strings.Fields(*driverCommand), args...)...)
}

// driver is a client that is delivering.
type driver struct {
	t     *testing.T
	input io.WriteCloser
	kill  func()
	mu    sync.Mutex
	lines []string
}

func deliver(t *testing.T, maxBytes int, token string, urls []string, env ...string) *driver {
	cmd := driverWith(t, append([]string{"deliver", fmt.Sprint(maxBytes), token}, urls...)...)
	cmd.Env = append(cmd.Environ(), env...)
	input, err := cmd.StdinPipe()
	check(t, err)
	output, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	d := &driver{t: t, input: input}
	var reading sync.WaitGroup
	reading.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			t.Log("the driver says:", lines.Text())
			d.mu.Lock()
			d.lines = append(d.lines, lines.Text())
			d.mu.Unlock()
		}
	})
	d.kill = sync.OnceFunc(func() {
		_ = cmd.Cancel()
		_ = cmd.Wait()
		reading.Wait()
	})
	t.Cleanup(d.kill)
	return d
}

func (d *driver) do(command string) {
	d.t.Helper()
	_, err := fmt.Fprintln(d.input, command)
	check(d.t, err)
}

// said returns the lines so far that begin with some words.
func (d *driver) said(prefix string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.lines), func(line string) bool { return !strings.HasPrefix(line, prefix) })
}

func (d *driver) await(prefix string) string {
	d.t.Helper()
	eventually(d.t, fmt.Sprintf("the driver to say %q", prefix), func() bool { return len(d.said(prefix)) > 0 })
	return d.said(prefix)[0]
}

type counts struct{ made, saved, dropped int64 }

func (d *driver) close() (c counts) {
	d.t.Helper()
	check(d.t, d.input.Close())
	_, err := fmt.Sscanf(d.await("closed"), "closed %d %d %d", &c.made, &c.saved, &c.dropped)
	check(d.t, err)
	return c
}
