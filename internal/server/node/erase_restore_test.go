package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/storage/backup"
	"example.com/freezeframe/report"
)

// newAuditLog returns that of the cluster's next node.
func (c *cluster) newAuditLog() *audit.Log {
	path := filepath.Join(c.t.TempDir(), "audit.jsonl")
	c.auditLogs = append(c.auditLogs, path)
	return must(audit.Open(path))
}

// owedTo reads audit logs as init does.
func owedTo(backupPath string, logs ...string) ([]byte, error) {
	from := must(backup.Open(backupPath))
	defer from.Close()
	owed, err := erasure.ReadLogs(logs, &from.Manifest)
	if err != nil {
		return nil, err
	}
	return owed.Encode(), nil
}

// restored returns a cluster of one node, from a backup of c and its audit logs.
func (c *cluster) restored(backupPath string, config node.Config) *cluster {
	return restore(c.t, backupPath, must(owedTo(backupPath, c.auditLogs...)), 1, config)
}

// eraseAndLog makes an erasure as an operator's request does, whether or not it finds anything.
func (c *cluster) eraseAndLog(room, participant string) (made erasure.Erasure) {
	c.t.Helper()
	c.eventually("the erasure is logged", func() bool {
		made, _ = c.nodes[0].Eraser.Erase(c.ctx, erasure.Request{Room: room, Participant: participant})
		return made.Number != 0
	})
	return made
}

func (c *cluster) repeat(erasures ...erasure.Erasure) {
	c.t.Helper()
	c.eventually("the erasures are repeated", func() bool {
		return c.nodes[0].Eraser.Repeat(c.ctx, (&erasure.Owed{Erasures: erasures}).Encode()) == nil
	})
}

// text returns a room's recording, which is empty if the room is unknown.
func (c *cluster) text(room string) string {
	c.t.Helper()
	lines, err := c.export(room)
	if !apierr.Is(err, apierr.UnknownRoom) {
		check(c.t, err)
	}
	return strings.Join(lines, "")
}

// The three kinds of erasure, of what is in the room "weekly".
var kindsOfErasure = map[string]erasure.Request{
	"a room": {Room: "weekly"}, "a name": {Room: "weekly", Participant: "u-1"}, "a person": {Participant: "u-1"},
}

func withEachKind(t *testing.T, test func(*testing.T, erasure.Request)) {
	t.Parallel()
	for name, r := range kindsOfErasure {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, r)
		})
	}
}

func TestARestoreTakesTheSessionsThatWereRegisteredAhead(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		config := node.Config{LaneSize: 1}
		source, later := start(t, 1, config), time.Now().Add(30*time.Minute).UnixMilli()
		ahead := []report.Session{{ID: "home", Participant: "u-1", Name: "Anna Kowalska", JoinedAt: later}, {ID: "further", Participant: "u-1", Name: "Anna Kowalska", JoinedAt: later}}
		must(source.nodes[0].Router.Registrar.Register(source.ctx, "weekly", ahead))
		check(t, source.nodes[0].Router.PutNote(source.ctx, "weekly", "issued/1", []byte("Anna Kowalska")))
		backup := source.backupFile()
		source.eraseAndLog(r.Room, r.Participant)

		c := source.restored(backup, config)
		notes, _ := c.nodes[0].Router.Notes(c.ctx, "weekly", "")
		if left := c.text("weekly"); strings.Contains(left, "Anna") || (left == "") != (r.Participant == "") || len(notes) > 0 {
			t.Errorf("the restore leaves %d notes and %s", len(notes), left)
		}
		ahead[0].LeftAt, ahead[1].LeftAt = later+1000, later+1000
		must(c.nodes[0].Router.Registrar.Register(c.ctx, "weekly", ahead))
		if left := c.text("weekly"); strings.Contains(left, "Anna") {
			t.Errorf("the backend's left_at has brought back %s", left)
		}
	})
}

// The backend closes a session that the backup lacks, in a room that it has or lacks too.
func TestARepeatedErasureHoldsForWhatCameAfterTheBackup(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		config := node.Config{LaneSize: 1}
		source := start(t, 1, config)
		lacksTheRoom := source.backupFile()
		must(source.nodes[0].Router.Registrar.Register(source.ctx, "weekly", []report.Session{{ID: "a", Participant: "u-2"}}))
		hasTheRoom := source.backupFile()
		anna := report.Session{ID: "b", Participant: "u-1", Name: "Anna Kowalska", JoinedAt: time.Now().UnixMilli()}
		must(source.nodes[0].Router.Registrar.Register(source.ctx, "weekly", []report.Session{anna}))
		at := source.eraseAndLog(r.Room, r.Participant).At
		anna.LeftAt = at + 2000
		next := report.Session{ID: "next", Participant: "u-1", Name: "Anna Anew", JoinedAt: at + 1000, LeftAt: at + 2000}
		for _, backup := range []string{lacksTheRoom, hasTheRoom} {
			c := source.restored(backup, config)
			must(c.nodes[0].Router.Registrar.Register(c.ctx, "weekly", []report.Session{next, anna}))
			if left := c.text("weekly"); strings.Contains(left, "Kowalska") || !strings.Contains(left, "Anew") {
				t.Errorf("the room has %s", left)
			}
			c.down()
		}
	})
}

// A backup that is taken between an erasure and its number has the erasure and the next meeting, and is owed the erasure all the same.
func TestARestoreSparesWhatBeganBeforeTheErasureWasNumbered(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		source := start(t, 1, node.Config{})
		source.hold(call{id: "weekly", relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 2})
		var made []erasure.Erasure
		eraser, list := *source.nodes[0].Eraser, *source.nodes[0].Eraser.List
		list.Numbers, eraser.List = heldBack{list.Numbers, &made}, &list
		source.eventually("the erasure is made", func() bool {
			_, _ = eraser.Erase(source.ctx, r)
			return len(made) > 0
		})
		next := []report.Session{{ID: "next", Participant: "u-1", Name: "Anew", JoinedAt: time.Now().UnixMilli() + 1000}}
		must(source.nodes[0].Router.Registrar.Register(source.ctx, "weekly", next))
		check(t, source.nodes[0].Router.PutNote(source.ctx, "weekly", "issued/1", []byte("Anew")))
		withIDs := made[0]
		withIDs.Room, withIDs.Participant = r.Room, r.Participant
		backup := source.backupFile()
		for _, e := range []erasure.Erasure{made[0], withIDs} {
			c := restore(t, backup, (&erasure.Owed{Erasures: []erasure.Erasure{e}}).Encode(), 1, node.Config{})
			notes := must(c.nodes[0].Router.Notes(c.ctx, "weekly", ""))
			if left := c.text("weekly"); !strings.Contains(left, "Anew") || strings.Contains(left, "Guest 1") || len(notes) != 1 {
				t.Errorf("the restore leaves %d notes and %.400q", len(notes), left)
			}
			c.down()
		}
	})
}

// A script erases a room's id, and at once loads a past meeting under it.
func TestARepeatSparesARoomThatWasMadeJustAfterAnErasureThatFoundNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	router, past := c.nodes[0].Router, []report.Session{{ID: "a", Participant: "u-1", JoinedAt: time.Now().Add(-time.Hour).UnixMilli()}}
	for i := range 8 {
		room, erasedBefore := fmt.Sprint("room-", i), i%2 == 0
		if erasedBefore {
			must(router.Registrar.Register(c.ctx, room, past))
			check(t, c.erase(room, "", 0))
			time.Sleep(5 * time.Millisecond)
		}
		made := c.eraseAndLog(room, "")
		c.load(room, past...)
		c.repeat(made)
		made.Room = room
		c.repeat(made)
		if lines, err := c.export(room); len(lines) != 1 {
			t.Errorf("after the repeat, %s has %q, %v", room, lines, err)
		}
	}
}

// What has expired since a backup is unknown to its erasure, and an unknown id may be a mistyped name.
func TestAnErasureThatFoundNothingIsRepeatedByItsHashes(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		source := start(t, 1, node.Config{})
		empty := source.backupFile()
		source.hold(call{id: "weekly", relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 3})
		backup := source.backupFile()
		backedUp := time.Now().UnixMilli()
		source.down() // or the next cluster would be a trial, whose erasures do not count
		later := restore(t, empty, nil, 1, node.Config{})
		later.eventually("its shards have left the backup's time", func() bool { return later.eraseAndLog(r.Room, r.Participant).At > backedUp })
		if log := string(must(os.ReadFile(later.auditLogs[0]))); strings.Contains(log, "weekly") || strings.Contains(log, "u-1") {
			t.Errorf("the audit log has %s", log)
		}
		left := later.restored(backup, node.Config{}).text("weekly")
		if strings.Contains(left, "Guest 1") || strings.Contains(left, "Guest 2") != (r.Participant != "") {
			t.Errorf("the restore leaves %.600s", left)
		}
	})
}

// slowRooms does something before a person's erasure reaches each of their rooms.
type slowRooms struct {
	erasure.Rooms
	before func(room string) error
}

func (s slowRooms) EraseBarredName(ctx context.Context, room, participant string, at int64) error {
	if err := s.before(room); err != nil {
		return err
	}
	return s.Rooms.EraseBarredName(ctx, room, participant, at)
}

// During their erasure a person joins a room that it has yet to reach, where it takes the name, and a new one, where it does not.
func TestARestoreTakesOfAPersonJustWhatTheirErasureTook(t *testing.T) {
	t.Parallel()
	source := start(t, 1, node.Config{})
	router := source.nodes[0].Router
	must(router.Registrar.Register(source.ctx, "weekly", []report.Session{{ID: "a", Participant: "u-1", Name: "Anna Kowalska"}}))
	var backup, other string
	eraser := *source.nodes[0].Eraser
	eraser.Rooms = slowRooms{router.Erasures, func(room string) error {
		if room != "weekly" {
			return nil
		}
		// Each step gets a millisecond of its own, and each try a room of its own.
		time.Sleep(5 * time.Millisecond)
		now := time.Now().UnixMilli()
		other = fmt.Sprint("other-", now)
		for room, name := range map[string]string{"weekly": "Anna Kowalska", other: "Anna Anew"} {
			if _, err := router.Registrar.Register(source.ctx, room, []report.Session{{ID: other, Participant: "u-1", Name: name, JoinedAt: now}}); err != nil {
				return err
			}
		}
		backup = source.backupFile()
		return nil
	}}
	source.eventually("the person is erased", func() bool {
		_, err := eraser.Erase(source.ctx, erasure.Request{Participant: "u-1"})
		return err == nil
	})
	for _, c := range []*cluster{source, source.restored(backup, node.Config{})} {
		if left := c.text("weekly") + c.text(other); strings.Contains(left, "Kowalska") || !strings.Contains(left, "Anew") {
			t.Errorf("the rooms have %s", left)
		}
	}
}

// The erasure has overwritten what the thin backup needs of the room.
func TestARestoreNeedsNoneOfAnErasedRoomsReports(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	config := node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + archive, KeepLocal: time.Second}
	source := start(t, 1, config)
	m := call{id: "weekly", relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 2}
	source.hold(m)
	source.archived()
	backup := filepath.Join(t.TempDir(), "backup.zip")
	file := must(os.Create(backup))
	check(t, errors.Join(source.backUpBy(source.nodes[0].Router.Backups.ThinBackup, file), file.Close()))
	stored := nonZeroBytes(archive)
	source.eraseAndLog(m.id, "")
	source.eventually("the room has left the archive", func() bool { return nonZeroBytes(archive) < stored })
	source.down()
	if left := source.restored(backup, config).text(m.id); left != "" {
		t.Errorf("the room has %.400s", left)
	}
}

// The nodes stop as soon as the cluster is founded, with most of the erasures still owed.
func TestARestoreThatIsCutShortServesNothingUntilItHasEnded(t *testing.T) {
	t.Parallel()
	source := start(t, 1, node.Config{})
	var owed erasure.Owed
	for i := range 100 {
		room := fmt.Sprint("room-", i)
		must(source.nodes[0].Router.Registrar.Register(source.ctx, room, []report.Session{annaIn("a")}))
		owed.Erasures = append(owed.Erasures, erasure.Erasure{Room: room, Hashes: eraser.Hashes{Room: eraser.HashOf(room)}, At: time.Now().UnixMilli() + 1})
	}
	content, c := must(os.ReadFile(source.backupFile())), plan(t, 3, node.Config{})
	founder, errStop := node.NewFounder(c.configs[0].Dir), errors.New("the nodes stop")
	c.configs[0].Founder = founder
	err := c.upWith(func(ctx context.Context) error {
		for {
			_, err := founder.Found(ctx, "", func() (io.Reader, []byte, error) { return bytes.NewReader(content), owed.Encode(), nil })
			if !apierr.Is(err, apierr.Unavailable) || !sleep.For(ctx, 10*time.Millisecond) {
				return cmp.Or(err, errStop)
			}
		}
	})
	if !errors.Is(err, errStop) {
		t.Fatal(err)
	}
	c.configs[0].Founder = nil
	c.up()
	for _, e := range owed.Erasures {
		if left := c.text(e.Room); left != "" {
			t.Fatalf("%s has %s", e.Room, left)
		}
	}
}

func TestAnErasureFailsThatTooFewNodesHaveLogged(t *testing.T) {
	t.Parallel()
	c := plan(t, 3, node.Config{})
	c.configs[1].Audit = audit.New(fullDisk{})
	check(t, c.found("", nil))
	d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
	c.send("weekly", annaIn("a"))
	paths := []string{"/v1/people/u-1/name", "/v1/rooms/weekly/participants/u-1/name", "/v1/rooms/weekly", "/v1/rooms/unknown"}
	c.eventually("two logs will do", func() bool {
		status, _ := c.erasure(d, paths[0])
		return status == http.StatusOK
	})
	check(t, c.nodes[2].Close())
	c.nodes[2] = nil
	for _, path := range paths {
		c.eventually(path+" is refused for the logs", func() bool {
			status, body := d.request(c.ctx, http.MethodDelete, path, d.keys.Secret(auth.Operator))
			if status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
				t.Fatalf("%s gives %d %s", path, status, body)
			}
			return strings.Contains(body, "only 1 of 3 nodes") && strings.Contains(body, "audit log")
		})
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// heldBack keeps erasures from their numbers, and notes them as the list would have had them.
type heldBack struct {
	erasure.Numbers
	made *[]erasure.Erasure
}

func (h heldBack) ListErasures(_ context.Context, c *command.ListErasures) (uint64, error) {
	for _, listed := range c.Erasures {
		e := erasure.Erasure{At: listed.At}
		e.Hashes.Room, _ = eraser.ParseHash(listed.Room)
		e.Hashes.Participant, _ = eraser.ParseHash(listed.Participant)
		*h.made = append(*h.made, e)
	}
	return 0, context.DeadlineExceeded
}
