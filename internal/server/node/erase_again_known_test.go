package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func TestARepeatedErasureOfARoomTakesTheNameOfASessionRegisteredAhead(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "the erased name is served again") {
		return
	}
	source := start(t, 1, node.Config{})
	ahead := report.Session{ID: "ahead", Participant: "u-1", Name: "Anna Kowalska", JoinedAt: time.Now().Add(30 * time.Minute).UnixMilli()}
	must(source.nodes[0].Router.Register(source.ctx, "weekly", []report.Session{ahead}))
	backup := source.backupFile()
	e := entryOf(source, "/v1/rooms/weekly", source.nodes[0].Router)

	restored := start(t, 1, node.Config{Restore: backup})
	check(t, restored.erase("weekly", "", e.From))
	lines, err := restored.export("weekly")
	if !apierr.Is(err, apierr.UnknownRoom) {
		check(t, err)
	}
	if left := strings.Join(lines, ""); strings.Contains(left, ahead.Name) {
		t.Errorf("the erased name is served again:\n%s", left)
	}
}

// slowRooms does something before a person's erasure reaches each of their rooms.
type slowRooms struct {
	*fanout.Router
	before func(room string) error
}

func (s slowRooms) EraseBarredName(ctx context.Context, room, participant string, at int64) error {
	if err := s.before(room); err != nil {
		return err
	}
	return s.Router.EraseBarredName(ctx, room, participant, at)
}

func TestARepeatSparesARoomThatAPersonJoinedDuringTheirErasure(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "the repeat took a name that the erasure had spared") {
		return
	}
	source := start(t, 1, node.Config{})
	router := source.nodes[0].Router
	must(router.Register(source.ctx, "weekly", []report.Session{{ID: "a", Participant: "u-1", Name: "Anna Kowalska"}}))
	backup := source.backupFile()
	var other string
	var next []report.Session
	e := entryOf(source, "/v1/people/u-1/name", slowRooms{router, func(room string) error {
		if room != "weekly" {
			return nil
		}
		// Each step gets a millisecond of its own, and each try a room of its own.
		time.Sleep(5 * time.Millisecond)
		defer time.Sleep(5 * time.Millisecond)
		now := time.Now().UnixMilli()
		other, next = fmt.Sprint("other-", now), []report.Session{{ID: "next", Participant: "u-1", Name: "Anna Anew", JoinedAt: now}}
		_, err := router.Register(source.ctx, other, next)
		return err
	}})
	named := func(c *cluster) bool { return strings.Contains(strings.Join(must(c.export(other)), ""), "Anew") }
	if !named(source) {
		t.Fatal("the erasure itself took the later name")
	}

	restored := start(t, 1, node.Config{Restore: backup})
	must(restored.nodes[0].Router.Register(restored.ctx, other, next))
	if !named(restored) {
		t.Fatal("the name is gone before the repeat")
	}
	entryOf(restored, fmt.Sprint("/v1/people/u-1/name?repeats=", e.From), restored.nodes[0].Router)
	if !named(restored) {
		t.Error("the repeat took a name that the erasure had spared")
	}
}
