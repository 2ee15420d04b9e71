package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// standIn is a cluster of one node that counts the changes that it is asked for.
type standIn struct {
	url, dir string
	changes  atomic.Int32
}

func newStandIn(t *testing.T, name string, trial bool) *standIn {
	c := &standIn{dir: t.TempDir()}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			c.changes.Add(1)
		}
		fmt.Fprintf(w, `{"done": true, "server": 1, "cluster": %q, "trial": %t, "nodes": []}`, name, trial)
	}))
	t.Cleanup(node.Close)
	c.url = node.URL
	if err := os.WriteFile(filepath.Join(c.dir, "cluster.json"), fmt.Appendf(nil, `{"nodes": [{"url": %q}]}`, c.url), 0o600); err != nil {
		t.Fatal(err)
	}
	return c
}

func execute(t *testing.T, args ...string) (code int, said string) {
	root, out := newRootCommand(), new(strings.Builder)
	root.SetArgs(args)
	root.SetOut(out)
	root.SetErr(out)
	return run(t.Context(), root), out.String()
}

func TestAChangeReachesOnlyTheClusterThatTheCommandLineNames(t *testing.T) {
	production, scratch := newStandIn(t, "aa01", false), newStandIn(t, "bb02", false)
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": {"code": "unauthorized"}}`, http.StatusUnauthorized)
	}))
	defer stranger.Close()
	t.Setenv("FREEZEFRAME_KEY", "key")
	cases := map[string]struct {
		url, data, keys string // in the environment
		flags           []string
		refused         bool
	}{
		"a directory beats the shell's URL and keys": {url: production.url, keys: "/no/keys.json", flags: []string{"--data", scratch.dir}},
		"a URL beats the shell's directory":          {data: production.dir, flags: []string{"--url", scratch.url}},
		"a URL beats the shell's URL":                {url: production.url, flags: []string{"--url", scratch.url}},
		"a node's directory in the shell":            {url: scratch.url, data: t.TempDir()},
		"two flags for one cluster":                  {flags: []string{"--url", scratch.url, "--data", scratch.dir}},
		"two flags for two clusters":                 {flags: []string{"--url", production.url, "--data", scratch.dir}, refused: true},
		"two variables for two clusters":             {url: production.url, data: scratch.dir, refused: true},
		"two URLs of two clusters":                   {flags: []string{"--url", production.url + "," + scratch.url}, refused: true},
		"a directory that is no cluster's":           {url: production.url, flags: []string{"--data", t.TempDir()}, refused: true},
		"two directories":                            {flags: []string{"--data", production.dir, "--data", scratch.dir}, refused: true},
		"a URL that refuses the key":                 {flags: []string{"--url", stranger.URL + "," + scratch.url}, refused: true},
		"an empty directory":                         {url: production.url, flags: []string{"--data", ""}, refused: true},
		"an empty URL":                               {data: production.dir, flags: []string{"--url", ""}, refused: true},
		"keys without a URL":                         {data: production.dir, flags: []string{"--keys", "keys.json"}, refused: true},
	}
	for name, c := range cases {
		t.Setenv("FREEZEFRAME_URL", c.url)
		t.Setenv("FREEZEFRAME_DATA", c.data)
		t.Setenv("FREEZEFRAME_KEYS", c.keys)
		for _, command := range []string{"erase room 7731", "erase person u-1", "erase name 7731 u-1", "settings --set-retention 2d --delete-older", "member vouch --accept-loss a"} {
			code, said := execute(t, append(strings.Fields(command), c.flags...)...)
			var wrong error
			if production.changes.Swap(0) > 0 {
				wrong = errors.New("production was changed")
			}
			if changed := scratch.changes.Swap(0) > 0; changed == c.refused || (code != 0) != c.refused {
				wrong = errors.Join(wrong, fmt.Errorf("the exit code is %d, and the other cluster was changed: %t", code, changed))
			}
			if !c.refused && !strings.Contains(said, "cluster bb02 at "+scratch.url) {
				wrong = errors.Join(wrong, errors.New("it does not say where"))
			}
			if wrong != nil {
				t.Errorf("%s, %s: %v\n%s", name, command, wrong, said)
			}
		}
	}
}

func TestATrialSaysSo(t *testing.T) {
	trial := newStandIn(t, "cc03", true)
	if code, said := execute(t, "erase", "person", "u-1", "--data", trial.dir); code != 0 || !strings.Contains(said, `"u-1"`) || !strings.Contains(said, "keeps this data") {
		t.Errorf("erase exits with %d:\n%s", code, said)
	}
	if _, said := execute(t, "status", "--data", trial.dir); !strings.Contains(said, "trial restore") {
		t.Errorf("status says:\n%s", said)
	}
}
