package node_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// A vouch has made the cluster forget a room, or one of its lanes, which only a copy that was set aside still has.
func TestAnErasureThatFindsNothingReachesWhatIsSetAside(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v1/rooms/lost", "/v1/rooms/lost/participants/u-1/name", "/v1/rooms/7731/participants/u-9/name", "/v1/people/u-9/name"} {
		c := start(t, 1, node.Config{})
		must(c.nodes[0].Router.Registrar.Register(c.ctx, "7731", []report.Session{annaIn("a")}))
		c.staysOfAnna() // which waits for the index
		aside := filepath.Join(c.configs[0].Dir, "aside")
		for shard := range c.configs[0].Shards {
			check(t, os.MkdirAll(filepath.Join(aside, fmt.Sprint(shard, "-0-1"), "machine"), 0o700))
		}
		d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
		if status, body := c.erasure(d, path); status != http.StatusNotFound {
			t.Fatalf("%s gives %d %s", path, status, body)
		}
		c.eventually("no copy is set aside after "+path, func() bool { return len(must(os.ReadDir(aside))) == 0 })
		c.down()
	}
}

func TestALaneThatNoRoomListsGoesWithoutTheNextMeeting(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{LaneSize: 1})
	router, erasedAt := c.nodes[0].Router, time.Now().Add(-time.Minute).UnixMilli()
	must(router.Registrar.Register(c.ctx, "7731", []report.Session{{ID: "host", Participant: "u-2"}, {ID: "next", Participant: "u-1", Name: "Anna Anew"}}))
	old := annaIn("b")
	old.JoinedAt = erasedAt - 1000
	register := &command.Register{Lane: command.LaneName{Room: "7731", Home: 99, Number: 1}, Sessions: []report.Session{old}, Now: time.Now().UnixMilli()}
	must(c.nodes[0].Route.Propose(c.ctx, 1, command.Encode(command.KindRegister, register)))

	check(t, c.erase("7731", "u-1", erasedAt))
	if stays := c.staysOfAnna(); strings.Contains(stays, "Kowalska") || !strings.Contains(stays, "Anew") {
		t.Errorf("after the name's erasure the search gives %s", stays)
	}
	check(t, c.erase("7731", "", erasedAt))
	if stays := c.staysOfAnna(); strings.Count(stays, "7731") != 1 || len(must(c.export("7731"))) != 2 {
		t.Errorf("after the room's erasure the search gives %s", stays)
	}
}
