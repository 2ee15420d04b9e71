package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

var errTimeIsUp = apierr.New(apierr.Unavailable, "the time is up")

// onePageATry gives each try the time for one page of a room's sessions.
type onePageATry struct {
	erasure.Rooms
	pages *int
}

func (r onePageATry) UnlistedSessions(ctx context.Context, room string, after *command.Listed) (tombstone.Page, error) {
	if after != nil {
		return tombstone.Page{}, errTimeIsUp
	}
	page, err := r.Rooms.UnlistedSessions(ctx, room, after)
	if len(page.Sessions) > 0 {
		*r.pages++
	}
	return page, err
}

func TestEachTryAtErasingALargeRoomGoesOnFromTheLast(t *testing.T) {
	if testing.Short() {
		t.Skip("its 55,000 sessions take a minute under the race detector")
	}
	t.Parallel()
	source := start(t, 1, node.Config{})
	backup := source.backupFile()
	var samples []report.Session
	for first := 0; first <= tombstone.KeysInPage; first += 5000 {
		var sessions []report.Session
		for i := first; i < first+5000; i++ {
			sessions = append(sessions, report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i), Name: "Kowalska"})
		}
		source.send("keynote", sessions...)
		samples = append(samples, sessions[:50]...)
	}
	pages, toldToGoOn := 0, false
	e := *source.nodes[0].Eraser
	e.Rooms = onePageATry{e.Rooms, &pages}
	erase := func() {
		check(t, source.asTold(func() error {
			_, err := e.Erase(source.ctx, erasure.Request{Room: "keynote"})
			toldToGoOn = toldToGoOn || err != nil && apierr.From(err).Unfinished
			return err
		}))
	}
	erase()
	if pages < 2 || !toldToGoOn {
		t.Errorf("it took %d pages, and a try said that it had got further: %t", pages, toldToGoOn)
	}

	// Neither a repeat nor the id's next meeting logs those sessions again.
	logged := must(os.Stat(source.auditLogs[0])).Size()
	erase()
	next := report.Session{ID: "next", Participant: "u-next", Name: "Kowalska"}
	source.send("keynote", next)
	erase()
	if grown := must(os.Stat(source.auditLogs[0])).Size() - logged; grown > logged/20 {
		t.Errorf("the audit log had %d bytes, and has grown by %d", logged, grown)
	}
	source.down()

	c := source.restored(backup, node.Config{})
	c.send("keynote", append(samples, next, report.Session{ID: "new", Participant: "u-new", Name: "Grace"})...)
	if text := c.text("keynote"); strings.Contains(text, "Kowalska") || !strings.Contains(text, "Grace") {
		t.Errorf("after a restore the room has %.600s", text)
	}
}

// fewStepsATry breaks a try off once it has repeated so many erasures.
type fewStepsATry struct {
	erasure.Rooms
	left *atomic.Int32
}

var errBrokenOff = errors.New("the try is broken off")

func (r fewStepsATry) EraseAgain(ctx context.Context, room, participant string, at int64) error {
	if r.left.Add(-1) < 0 {
		return errBrokenOff
	}
	return r.Rooms.EraseAgain(ctx, room, participant, at)
}

func TestEachTryAtRepeatingTheLogsGoesOnFromTheLast(t *testing.T) {
	t.Parallel()
	const rooms, stepsATry = 15, 5
	c := start(t, 1, node.Config{})
	c.send("first", firstToJoin)
	c.eraseAndLog("first", "")
	logs := must(erasure.ReadStatements(c.auditLogs))
	for i := range rooms {
		room := fmt.Sprint("room", i)
		c.send(room, annaIn("a"))
		logs.Erased = append(logs.Erased, audit.Entry{
			Action: "erased", Cluster: c.nodes[0].Route.Cluster(), Erasure: uint64(2 + i), From: time.Now().UnixMilli() + 1,
			Room: room, Participant: "u-1", RoomHash: eraser.HashOf(room).String(), ParticipantHash: eraser.HashOf("u-1").String(),
		})
	}
	e, left := *c.nodes[0].Eraser, new(atomic.Int32)
	e.Rooms = fewStepsATry{e.Rooms, left}
	err := errBrokenOff
	for try := 0; try < rooms && errors.Is(err, errBrokenOff); try++ {
		left.Store(stepsATry)
		err = e.SettleVouches(c.ctx, logs)
	}
	check(t, err)
	for i := range rooms {
		c.expectWithout(fmt.Sprint("room", i), "Kowalska")
	}
}
