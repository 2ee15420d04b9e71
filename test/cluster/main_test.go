// Package cluster_test tests the built binary, as real processes on loopback.
package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/launch/launchtest"
)

// patience only keeps a broken build from hanging the tests. Nothing here measures speed.
const patience = 2 * time.Minute

// binary builds the program when the first test needs it.
var binary func() string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "freezeframe-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = sync.OnceValue(func() string {
		path, err := launchtest.Build(context.Background(), dir)
		if err != nil {
			panic(err)
		}
		return path
	})
	m.Run()
}

type cluster struct {
	*launch.Cluster
	*apiclient.Client
	t testing.TB
}

func start(t *testing.T, config launch.Config) *cluster {
	t.Parallel()
	config.Binary, config.Dir = binary(), t.TempDir()
	return resume(t, config)
}

// resume starts a cluster in config.Dir, whatever is there.
func resume(t testing.TB, config launch.Config) *cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if config.OnExit == nil {
		// A signal leaves nothing in a process's own log.
		config.OnExit = func(name string, err error) { noteExit(config.Dir, name, err) }
	}
	running, err := launch.Start(ctx, config)
	check(t, err)
	t.Cleanup(func() {
		running.Stop()
		showLogsOnFailure(t, config.Dir)
	})
	client, err := running.Client()
	check(t, err)
	return &cluster{running, client, t}
}

func noteExit(dir, name string, cause error) {
	note := fmt.Appendf(nil, "%s last ended at %s: %v\n", name, time.Now().Format(time.StampMilli), cause)
	_ = os.WriteFile(filepath.Join(dir, "logs", name+"-exit.log"), note, 0o600) // it only explains a failure
}

func showLogsOnFailure(t testing.TB, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, path := range logs {
		if text, _ := os.ReadFile(path); t.Failed() {
			t.Logf("%s ends:\n%s", path, text[max(0, len(text)-3000):])
		}
	}
}

// at returns a client of one process alone.
func (c *cluster) at(url string) *apiclient.Client {
	config, err := c.ClientConfig()
	check(c.t, err)
	config.URLs = []string{url}
	return apiclient.New(config)
}

// halt ends every process but keeps the ports, so that no other test comes to listen where a restore or a restart looks for the cluster.
func (c *cluster) halt() {
	for i := len(c.Nodes) + len(c.Edges) - 1; i >= 0; i-- {
		c.Terminate(i)
	}
}

func (c *cluster) restart(processes ...int) {
	c.t.Helper()
	for _, i := range processes {
		check(c.t, c.Restart(i))
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	check(c.t, c.WaitReady(ctx))
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

// insist repeats a call while it is refused for now, as any client must. Any other error fails the test.
func insist[T any](t testing.TB, call func(context.Context) (T, error)) (result T) {
	t.Helper()
	eventually(t, "an answer", func() (err error) {
		result, err = call(t.Context())
		if err != nil && !apiclient.Temporary(err) {
			t.Fatal(err)
		}
		return err
	})
	return result
}

// run runs the binary, and returns what it printed and its exit code.
func run(t testing.TB, env []string, args ...string) (stdout, stderr string, code int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := exec.CommandContext(ctx, binary(), args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = t.TempDir(), append(os.Environ(), env...), &out, &errs
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		check(t, err)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func mustRun(t testing.TB, args ...string) string {
	t.Helper()
	stdout, stderr, code := run(t, nil, args...)
	if code != 0 {
		t.Fatalf("%v: exit %d: %s", args, code, stderr)
	}
	return stdout
}
