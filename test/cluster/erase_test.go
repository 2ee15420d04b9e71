package cluster_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/storage/backup"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

func (r *room) register(sessions ...report.Session) error {
	return r.patiently(func() error { return errorOf(r.Register(r.t.Context(), r.id, sessions)) })
}

// reload stores a session of an erased room again, as the manual says.
func (r *room) reload(session report.Session) {
	r.t.Helper()
	post := func(reload int64) int64 {
		body, err := json.Marshal(map[string]any{"sessions": []report.Session{session}, "reload": reload})
		check(r.t, err)
		request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, r.Nodes[0].URL+apiclient.RoomPath(r.id)+"/sessions", bytes.NewReader(body))
		check(r.t, err)
		request.Header.Set("Authorization", "Bearer "+r.BackendKey)
		response, err := http.DefaultClient.Do(request)
		check(r.t, err)
		defer response.Body.Close()
		var answer struct {
			ErasedAt int64 `json:"erased_at"`
		}
		check(r.t, json.UnmarshalRead(response.Body, &answer))
		return answer.ErasedAt
	}
	eventually(r.t, "a registration names the erasure, and its reload is taken", func() error {
		if erasedAt := post(0); erasedAt == 0 || post(erasedAt) != 0 {
			return fmt.Errorf("the first answer has %d", erasedAt)
		}
		return nil
	})
}

func TestAReusedSessionIDIsRefused(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, NodeFlags: []string{"--lane-size=2"}})
	r := c.openRoom("7731", 4)
	r.sendAll(roomSeconds)
	before := r.recording()
	for _, first := range []report.Session{{ID: "s-1", Participant: person(1)}, {ID: "s-3", Participant: person(3)}} {
		later, other, same := first, first, first
		later.JoinedAt, later.LeftAt, other.Participant, same.JoinedAt = r.opened+1, r.opened+2, "u-9", r.opened
		check(t, refusedAs(apierr.Conflict, r.register(later)))
		check(t, refusedAs(apierr.Conflict, r.register(other)))
		check(t, r.register(first))
		check(t, r.register(same, first))
	}
	check(t, refusedAs(apierr.Conflict, r.register(
		report.Session{ID: "new", Participant: "u", JoinedAt: r.opened}, report.Session{ID: "new", Participant: "u", JoinedAt: r.opened + 1})))
	if after := r.recording(); strings.Count(after, "\n") != strings.Count(before, "\n") || strings.Contains(after, "left_at") {
		t.Error("a refused registration has changed the room")
	}
}

func TestWhatIsErasedDoesNotComeBackWithLeftAt(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, NodeFlags: []string{"--lane-size=2"}})
	r, ctx := c.openRoom("7731", 2), t.Context()
	leaving := report.Session{ID: "s-1", Participant: person(anna), Name: "Anna Kowalska", JoinedAt: r.opened, LeftAt: r.opened + 9000}
	device := leaving
	device.ID = "tablet" // its first registration was lost, and it goes to a second lane

	if _, stderr, code := run(t, nil, "erase", "name", r.id, "Anna", "--data", c.Dir); code == 0 || !strings.Contains(stderr, "nothing was erased") {
		t.Errorf("erasing an unknown id exits with %d: %s", code, stderr)
	}
	check(t, refusedAs(apierr.UnknownParticipant, c.patiently(func() error { return c.EraseName(ctx, r.id, "u-9") })))
	check(t, c.patiently(func() error { return c.EraseName(ctx, r.id, person(anna)) }))
	check(t, c.patiently(func() error { return c.EraseName(ctx, r.id, person(anna)) }))
	check(t, r.register(leaving, device))
	if text := r.recording(); strings.Contains(text, "Kowalska") || !strings.Contains(text, "tablet") {
		t.Errorf("after the name's erasure: %s", text)
	}

	check(t, refusedAs(apierr.UnknownRoom, c.patiently(func() error { return c.EraseRoom(ctx, "never") })))
	check(t, c.patiently(func() error { return c.EraseRoom(ctx, r.id) }))
	check(t, c.patiently(func() error { return c.EraseRoom(ctx, r.id) }))
	check(t, r.register(leaving))
	check(t, refusedAs(apierr.UnknownRoom, errorOf(c.Export(ctx, r.id, clock.Always))))

	check(t, r.register(report.Session{ID: "next", Participant: "u-7", Name: "Grace Next"}))
	check(t, r.register(leaving))
	if text := r.recording(); strings.Contains(text, "Kowalska") || !strings.Contains(text, "Grace Next") {
		t.Errorf("once the id is in use again: %s", text)
	}
}

// restoredWith starts a cluster of one node from a backup, with the erasures in some audit logs.
func restoredWith(t *testing.T, backupPath string, logs ...string) *cluster {
	from, err := backup.Open(backupPath)
	check(t, err)
	defer from.Close()
	owed, err := erasure.ReadLogs(logs, &from.Manifest)
	check(t, err)
	return resume(t, launch.Config{Binary: binary(), Dir: t.TempDir(), Nodes: 1, Restore: apiclient.Restore{Backup: backupPath, Erasures: owed.Encode()}})
}

func (c *cluster) auditLog(node int) string {
	return filepath.Join(c.Dir, "logs", fmt.Sprintf("node%d.audit.jsonl", node))
}

func (c *cluster) expectUnknown(room string) {
	c.t.Helper()
	check(c.t, refusedAs(apierr.UnknownRoom, c.patiently(func() error { return errorOf(c.Export(c.t.Context(), room, clock.Always)) })))
}

func TestErasuresAreRepeatedAfterARestore(t *testing.T) {
	c := start(t, launch.Config{Nodes: 2})
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.zip")
	opened := c.openRoom("reused", 2)
	check(t, c.patiently(func() error { return c.EraseRoom(ctx, "reused") }))
	opened.reload(report.Session{ID: fmt.Sprint("s-", anna), Participant: person(anna), Name: "Anna Kowalska", JoinedAt: opened.opened})
	reused, named, gone := c.openRoomAt("reused", 2, opened.opened), c.openRoom("named", 2), c.openRoom("gone", 2)
	check(t, named.register(report.Session{ID: "left", Participant: "u-left", Name: "Lena Before"}))
	mustRun(t, "backup", file, "--data", c.Dir)
	c.openRoom("later", 2)
	check(t, c.patiently(func() error { return c.ErasePerson(ctx, "u-left") }))
	check(t, c.patiently(func() error { return c.EraseName(ctx, named.id, person(anna)) }))
	check(t, c.patiently(func() error { return c.EraseRoom(ctx, gone.id) }))
	check(t, c.patiently(func() error { return c.EraseRoom(ctx, "later") }))
	check(t, refusedAs(apierr.UnknownParticipant, c.patiently(func() error { return c.ErasePerson(ctx, "Anna Kowalska") })))
	c.halt()
	for node := range 2 {
		if log, err := os.ReadFile(c.auditLog(node)); err != nil || strings.Contains(string(log), "Kowalska") {
			t.Errorf("node %d has logged %s, %v", node, log, err)
		}
	}
	expectErased := func(restored *cluster) {
		t.Helper()
		reused.cluster, named.cluster = restored, restored
		if text := named.recording(); strings.Contains(text, "Kowalska") || strings.Contains(text, "Lena") || !strings.Contains(reused.recording(), "Kowalska") {
			t.Errorf("the wrong names were erased: %s", text)
		}
		restored.expectUnknown(gone.id)
	}
	restored := restoredWith(t, file, c.auditLog(0), c.auditLog(1))
	expectErased(restored)

	// The ids are used again, and that goes into the next backup.
	anew := report.Session{ID: "anew", Participant: person(anna), Name: "Anna Anew"}
	rooms := []*room{named, restored.openRoom(gone.id, 2), restored.openRoom("later", 2), reused}
	for _, r := range rooms {
		check(t, r.register(anew, report.Session{ID: "back", Participant: "u-left", Name: "Lena After"}))
	}
	next := filepath.Join(t.TempDir(), "next.zip")
	mustRun(t, "backup", next, "--data", restored.Dir)
	check(t, refusedAs(apierr.UnknownRoom, restored.patiently(func() error { return restored.EraseRoom(ctx, "unknown") })))
	restored.halt()
	again := restoredWith(t, next, c.auditLog(0), c.auditLog(1), restored.auditLog(0))
	for _, r := range rooms {
		r.cluster = again
		if text := r.recording(); !strings.Contains(text, "Anna Anew") || !strings.Contains(text, "Lena After") || strings.Contains(text, "Lena Before") {
			t.Errorf("after a second restore, room %s has: %s", r.id, text)
		}
	}
	again.halt()

	// The restored cluster's log will do for the first backup too.
	expectErased(restoredWith(t, file, restored.auditLog(0)))
}

// The cluster is lost, and with it the audit log of the node that served the erasure.
func TestAnErasureOutlastsTheLogOfTheNodeThatServedIt(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3})
	r, file := c.openRoom("7731", 2), filepath.Join(t.TempDir(), "backup.zip")
	mustRun(t, "backup", file, "--data", c.Dir)
	check(t, c.patiently(func() error { return c.at(c.Nodes[0].URL).ErasePerson(t.Context(), person(anna)) }))
	for node := range c.Nodes {
		eventually(t, "every node has logged the erasure", func() error {
			if log, _ := os.ReadFile(c.auditLog(node)); !strings.Contains(string(log), `"action":"erasures_logged","erasure":`) {
				return os.ErrNotExist
			}
			return nil
		})
	}
	c.halt()
	check(t, os.Remove(c.auditLog(0)))
	for node := range c.Nodes {
		check(t, os.RemoveAll(c.Nodes[node].Dir))
		check(t, c.Restart(node))
	}
	if err := c.initAt(0, "--restore", file, "--erasures", c.auditLog(1)); !strings.Contains(fmt.Sprint(err), "too few") {
		t.Fatalf("with one log of three, init gives %v", err)
	}
	eventually(t, "the restore", func() error { return c.initAt(0, "--restore", file, "--erasures", c.auditLog(1)+","+c.auditLog(2)) })
	if text := r.recording(); strings.Contains(text, "Kowalska") || !strings.Contains(text, `"name"`) {
		t.Errorf("the room has %s", text)
	}
}

// patiently repeats a call that a stalled machine has timed out, as its caller would, and returns the first other outcome.
func (c *cluster) patiently(call func() error) (outcome error) {
	c.t.Helper()
	eventually(c.t, "an outcome", func() error {
		outcome = call()
		if outcome != nil && apiclient.Temporary(outcome) {
			return outcome
		}
		return nil
	})
	return outcome
}
