//go:build manual

// The manual's commands need bash, curl and jq, and "go test ./..." needs only Go. So CI runs this with -tags manual.

package cluster_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/desk/desktest"
	"example.com/freezeframe/internal/tools/launch"
)

func commandsOn(t *testing.T, page string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	check(t, err)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runScript returns the output of commands that have freezeframe on their PATH.
func runScript(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	shell.Dir, shell.Stderr, shell.SysProcAttr = dir, t.Output(), &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	shell.Env = slices.Concat(os.Environ(), env, []string{"PATH=" + filepath.Dir(binary()) + ":" + os.Getenv("PATH")})
	output, err := shell.Output()
	t.Logf("%s", output)
	check(t, err)
	return string(output)
}

// persistently repeats each command that a busy cluster may refuse, until the script's time is up.
const persistently = `curl() { until command curl "$@"; do sleep 1; done; }
freezeframe() { until command freezeframe "$@"; do sleep 1; done; }
`

func expectAll(t *testing.T, output string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(output, part) {
			t.Errorf("the output lacks %s", part)
		}
	}
}

// The pages on incidents and events take their variables from this one.
func TestTheCommandsOfTheAPIPageLeadToAVerdict(t *testing.T) {
	c, dir := start(t, launch.Config{Nodes: 1}), t.TempDir()
	check(t, os.Symlink(c.Dir, filepath.Join(dir, "data")))
	script := persistently + commandsOn(t, "api.md")[0] + commandsOn(t, "incidents.md")[0] + commandsOn(t, "events.md")[0]
	expectAll(t, runScript(t, dir, script), `"side":"inconclusive"`, "(provisional: ", `"incidents":[]`, `"watched_ms":0`)
}

func TestTheCommandsOfTheTicketsPageLeadToVerdicts(t *testing.T) {
	c, dir := start(t, launch.Config{Nodes: 1}), t.TempDir()
	yesterday := time.Now().Truncate(24 * time.Hour).Add(-24 * time.Hour)
	r := c.openRoomAt("7731", 5, yesterday.Add(20*time.Hour+14*time.Minute).UnixMilli())
	r.sendAll(roomSeconds)
	want := strings.TrimSuffix(r.final().Sentence, ".")
	config, err := c.ClientConfig()
	check(t, err)
	env := []string{"TZ=UTC", "FREEZEFRAME_URL=" + config.URLs[0], "FREEZEFRAME_KEY=" + config.AgentKey}
	blocks := commandsOn(t, "tickets.md")
	expectAll(t, runScript(t, dir, persistently+blocks[0], env...), want)

	check(t, os.WriteFile(filepath.Join(dir, "open.csv"), []byte("Requester,Description\nAnna Kowalska,My video froze at 20:14 UTC in room 7731\n"), 0o600))
	expectAll(t, runScript(t, dir, persistently+blocks[1]+"cat open.verdicts.csv", env...), want, "verdict_problem")
}

func TestTheCommandsOfTheZendeskPageLeadToAVerdict(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1})
	r := c.openRoom("7731", 5)
	r.sendAll(roomSeconds)
	want, h := r.final(), c.openDesk("zendesk", nil)
	config, err := c.ClientConfig()
	check(t, err)
	// The first block sets what this test gives in the environment.
	blocks := commandsOn(t, "desk.md")
	note := runScript(t, t.TempDir(), `trap 'kill $!; wait $!' EXIT`+"\n"+blocks[1]+blocks[2], "ZENDESK="+h.api, "CLIENT_ID="+desktest.ClientID,
		"ZENDESK_CLIENT_SECRET="+desktest.ClientSecret, "FREEZEFRAME="+config.URLs[0], "FREEZEFRAME_KEY="+config.AgentKey,
		"LISTEN="+h.listen, "WEBHOOK=http://"+h.listen+"/webhook", "PARTICIPANT="+person(anna), "WHEN="+r.frozeAt(time.UTC))
	if !strings.Contains(note, strings.ReplaceAll(want.Sentence, "'", "&#39;")) || !strings.Contains(note, config.URLs[0]+"/#complaint=freeze&amp;from=") {
		t.Errorf("the note lacks a link, or %q", want.Sentence)
	}
}
