package node_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The backend has given up before the erasure, but its proxy delivers the request afterwards, and waits for the answer.
// To the cluster this is the twin of a room that is loaded again. See journal/bugs/paused-gateway-revives-erased.md.
func TestARegistrationThatAProxyDeliversAfterItsCallerHasGoneBringsNothingBack(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "room weekly has") {
		return
	}
	c := start(t, 1, node.Config{})
	held := annaIn("a")
	held.JoinedAt = time.Now().UnixMilli()
	c.send("weekly", firstToJoin)
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	proxy := must(net.Dial("tcp", port.Addr().String()))
	defer proxy.Close()
	fromProxy := must(port.Accept())
	defer fromProxy.Close()
	check(t, c.eraseAsOperator("weekly", ""))
	check(t, c.asTold(func() error {
		_, err := c.nodes[0].Router.Register(caller.On(c.ctx, fromProxy), "weekly", []report.Session{held})
		return err
	}))
	c.expectWithout("weekly", held.Participant)
}

// The logs sum that room up, so this is the twin of a new session that is registered only as it ends.
// See journal/bugs/restore-forgets-erased-sessions.md.
func TestALeftAtAfterARestoreStoresNoSessionOfALargeErasedRoom(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "the erased session is stored again") {
		return
	}
	source := start(t, 1, node.Config{})
	backup := source.backupFile()
	ahead := annaAhead("ahead", time.Hour)
	sessions := []report.Session{ahead}
	for i := range 1100 {
		sessions = append(sessions, report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i)})
	}
	source.send("large", sessions...)
	check(t, source.eraseAsOperator("large", ""))
	source.down()

	c := source.restored(backup, node.Config{})
	ahead.LeftAt = ahead.JoinedAt + 1000
	c.send("large", ahead)
	if text := c.text("large"); strings.Contains(text, ahead.Participant) {
		t.Errorf("the erased session is stored again: %s", text)
	}
}

// Such a release logged no sessions with an erasure, so this is the same twin. See journal/bugs/old-erasure-has-no-sessions.md.
func TestALeftAtAfterARestoreStoresNoNameThatAnEarlierReleaseErased(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "Anna Kowalska") {
		return
	}
	c := start(t, 1, node.Config{})
	c.send("weekly", firstToJoin)
	ahead := annaAhead("ahead", 10*time.Minute) // which the backup lacks
	hashes := eraser.Hashes{Room: eraser.HashOf("weekly"), Participant: eraser.HashOf(ahead.Participant)}
	c.repeat(erasure.Erasure{At: time.Now().UnixMilli(), Hashes: hashes, Room: "weekly", Participant: ahead.Participant})
	ahead.LeftAt = ahead.JoinedAt + 1000
	c.send("weekly", ahead)
	c.expectWithout("weekly", ahead.Name)
}
