package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

func background(t *testing.T, dir string, env []string, argv ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	})
	return cmd
}

// up runs the command in home, with a relative directory, and waits for the cluster.
func up(t *testing.T, home string, env []string) (*exec.Cmd, *cluster) {
	t.Helper()
	dir := filepath.Join(home, "data")
	cmd := background(t, home, env, binary(), "up", "--nodes", "3", "--data", "data", "--port", "0")
	c := &cluster{Cluster: &launch.Cluster{Dir: dir}, t: t}
	t.Cleanup(func() { showLogsOnFailure(t, dir) })
	eventually(t, "the cluster", func() error {
		m, err := launch.ReadManifest(dir)
		if err != nil {
			return err
		}
		c.Manifest = *m
		c.Client, err = m.Client()
		return errors.Join(err, c.allReady())
	})
	return cmd, c
}

func (c *cluster) allReady() (err error) {
	for _, url := range c.NodeURLs() {
		err = errors.Join(err, c.Ready(c.t.Context(), url))
	}
	return err
}

func gone(pid int) error {
	if syscall.Kill(pid, 0) == nil {
		return fmt.Errorf("process %d is still there", pid)
	}
	return nil
}

func TestUp(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	env := []string{"HOME=" + home, "XDG_CACHE_HOME=" + home, "TZ=UTC"}
	first, c := up(t, home, append(env, "FREEZEFRAME_LATENESS=1h"))
	check(t, errorOf(c.at(c.Nodes[0].URL).Time(t.Context())))
	r := c.openRoom("7731", 4)
	r.sendAll(roomSeconds)
	final := r.final()

	// ask finds the cluster by itself.
	if stdout, stderr, code := run(t, env, "ask", r.ticket()); code != 0 || !strings.Contains(stdout, "Anna Kowalska") {
		t.Errorf("ask: exit %d: %s%s", code, stdout, stderr)
	}
	var asked verdict.Verdict
	if err := json.Unmarshal([]byte(mustRun(t, "ask", "--json", "--tz", "UTC", "--data", c.Dir, r.ticket())), &asked); err != nil || asked.Blame != final.Blame {
		t.Errorf("ask --json: %+v, %v", asked.Blame, err)
	}
	if _, stderr, code := run(t, env, "ask", strings.Replace(r.ticket(), "Anna", "Guest", 1)); code != 1 || !strings.Contains(stderr, `--participant "u-2"`) {
		t.Errorf("an ambiguous ask: exit %d: %s", code, stderr)
	}

	// A node's command brings it back from any directory, without the environment, and without its disk.
	lost := c.Nodes[1]
	if !slices.Contains(lost.Command, "--lateness=1h0m0s") || lost.Dir != filepath.Join(c.Dir, "node1") {
		t.Errorf("node 1 is %+v", lost)
	}
	check(t, syscall.Kill(lost.PID, syscall.SIGKILL))
	eventually(t, "the node to end", func() error { return gone(lost.PID) })
	if stdout, _, code := run(t, env, "status"); code != 1 || !strings.Contains(stdout, lost.Peer) {
		t.Errorf("status with a node dead: exit %d: %s", code, stdout)
	}
	check(t, os.RemoveAll(lost.Dir))
	returned := background(t, t.TempDir(), nil, lost.Command...)
	eventually(t, "the node to return", c.allReady)
	if v := r.verdictAt(c.at(lost.URL)); v.Digest != final.Digest || v.Status != verdict.Final {
		t.Errorf("the returned node says %s: %s", v.Status, v.Sentence)
	}
	check(t, errors.Join(returned.Process.Signal(syscall.SIGTERM), returned.Wait()))

	check(t, errors.Join(first.Process.Signal(syscall.SIGINT), first.Wait()))
	check(t, errors.Join(gone(c.Nodes[0].PID), gone(c.Nodes[2].PID)))
	if _, stderr, code := run(t, env, "ask", r.ticket()); code != 1 || !strings.Contains(stderr, "no local cluster") {
		t.Errorf("ask with no cluster: exit %d: %s", code, stderr)
	}

	_, r.cluster = up(t, home, env)
	if ack := r.send(anna, 0, 10); r.AgentKey != c.AgentKey || ack.Duplicate != 10 || r.final().Digest != final.Digest {
		t.Errorf("a second up must bring back the keys, tokens and data; the ack was %+v", ack)
	}
}

func TestCommandLineMistakes(t *testing.T) {
	t.Parallel()
	keys := filepath.Join(t.TempDir(), "keys.json")
	mustRun(t, "keys", "init", "--keys", keys)
	for _, test := range []struct {
		args string
		code int
		says string
	}{
		{"frobnicate", 2, "unknown command"},
		{"up --nodes many", 2, "--nodes"},
		{"up --nodes 0", 2, "1 to 300 nodes"},
		{"up --lateness 0s", 2, "--lateness"},
		{"up --origins app.example.com", 2, "--origins"},
		{"node --data d", 2, "no default secrets"},
		{"node --data d --keys " + keys + " --listen :0", 2, "not loopback"},
		{"node --data d --keys " + keys + " --peer-address 0.0.0.0:7700", 2, "can dial"},
		{"node --data d --keys absent.json", 1, "absent.json"},
		{"node --data d --keys " + keys + " --oidc-issuer https://id.example --oidc-client-id c --public-url https://f.example", 1, "to let in"},
		{"edge --keys " + keys, 2, "peers"},
		{"keys init --keys " + keys, 1, "exists already"},
		{"keys remove signing first --keys " + keys, 1, "must be a signing key"},
		{"backup " + keys + " --url http://127.0.0.1:1 --keys " + keys, 1, "not a backup"},
		{"status --url a.internal:7400 --keys " + keys, 2, "must start with https://"},
		{"ask", 2, "--help"},
	} {
		if stdout, stderr, code := run(t, nil, strings.Fields(test.args)...); code != test.code || stdout != "" || !strings.Contains(stderr, test.says) {
			t.Errorf("%s: exit %d, want %d: %s%s", test.args, code, test.code, stdout, stderr)
		}
	}
}
