package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func (c *cluster) staysOfAnna() string {
	var stays scan.Stays
	c.eventually("the index is ready", func() (ready bool) {
		var err error
		stays, err = c.service(0).Stays(c.ctx, scan.StaysQuestion{Participant: "u-1", Span: clock.Always})
		return err == nil
	})
	return fmt.Sprint(stays.List)
}

// withLeftoverLane has what release 2.0.0 could leave: a further lane of a room that has been erased.
func withLeftoverLane(t *testing.T) *cluster {
	c := start(t, 1, node.Config{})
	must(c.nodes[0].Router.Registrar.Register(c.ctx, "7731", []report.Session{annaIn("a")}))
	check(t, c.nodes[0].Router.Erasures.EraseRoom(c.ctx, "7731"))
	register := &command.Register{Lane: command.LaneName{Room: "7731", Home: 1, Number: 1}, Sessions: []report.Session{annaIn("b")}, Now: time.Now().UnixMilli() - 1000}
	must(c.nodes[0].Route.Propose(c.ctx, 1, command.Encode(command.KindRegister, register)))
	if !strings.Contains(c.staysOfAnna(), "Kowalska") {
		t.Fatal("the lane was not made")
	}
	return c
}

func TestErasingAPersonReachesALaneThatNoRoomLists(t *testing.T) {
	t.Parallel()
	c := withLeftoverLane(t)
	d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
	status, body := c.erasure(d, "/v1/people/u-1/name")
	if stays := c.staysOfAnna(); status != http.StatusOK || strings.Contains(stays, "Kowalska") {
		t.Errorf("the erasure gives %d %s, and leaves %s", status, body, stays)
	}
}

func TestErasingARoomAgainRemovesALaneThatNoRoomLists(t *testing.T) {
	t.Parallel()
	c := withLeftoverLane(t)
	check(t, c.nodes[0].Router.Erasures.EraseRoom(c.ctx, "7731"))
	if stays := c.staysOfAnna(); strings.Contains(stays, "7731") {
		t.Errorf("the search still gives %s", stays)
	}
}

// Such a note does not list whom it quotes, and the session that it names has expired.
func TestErasingANameReachesANoteOfRelease2(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	router := c.nodes[0].Router
	must(router.Registrar.Register(c.ctx, "7731", []report.Session{{ID: "staying", Participant: "u-2"}}))
	check(t, router.PutNote(c.ctx, "7731", "issued/1", []byte(`{"verdict":{"reading":{"participant":"u-1","name":"Anna Kowalska"}}}`)))
	if err := c.erase("7731", "u-1", 0); len(must(router.Notes(c.ctx, "7731", ""))) > 0 {
		t.Errorf("the erasure gives %v, and the note is still there", err)
	}
}

func TestAnAddedShardKnowsWhoWasErased(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	erasedAt := time.Now().UnixMilli()
	c.staysOfAnna() // which waits for the index
	must(c.nodes[0].Router.Erasures.BarName(c.ctx, "u-1", erasedAt))
	c.join(node.Config{})
	anna := annaIn("a")
	anna.JoinedAt, anna.LeftAt = erasedAt-1000, erasedAt+1000
	// The backend must not be able to store the name even in the shard's first moment.
	c.eventually("the added shards take rooms", func() bool {
		m, _ := c.nodes[0].Route.Map()
		return m.RoomShards() == 6
	})
	for i := range 4 {
		room := movingRoom(fmt.Sprint(i, "-"))
		c.send(room, anna)
		c.expectWithout(room, anna.Name)
	}
}
