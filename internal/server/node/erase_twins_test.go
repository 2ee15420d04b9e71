package node_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The backend has given up before the erasure, but its proxy delivers the request afterwards, and waits for the answer.
// A room that is loaded again would look the same, had it not to say so. See journal/bugs/paused-gateway-revives-erased.md.
func TestARegistrationThatAProxyDeliversAfterItsCallerHasGoneBringsNothingBack(t *testing.T) {
	t.Parallel()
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
		_, err := c.nodes[0].Router.Registrar.Register(caller.On(c.ctx, fromProxy), "weekly", []report.Session{held})
		return err
	}))
	c.expectWithout("weekly", held.Participant)
}

// Only its fingerprint parts it from a new session that is registered as it ends. See journal/bugs/restore-forgets-erased-sessions.md.
func TestALeftAtAfterARestoreStoresNoSessionOfALargeErasedRoom(t *testing.T) {
	t.Parallel()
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
	twin := report.Session{ID: "new", Participant: "u-new", Name: "Grace Next", JoinedAt: ahead.JoinedAt, LeftAt: ahead.LeftAt}
	c.send("large", twin, sessions[1], sessions[1100])
	if text := c.text("large"); !strings.Contains(text, twin.Name) || strings.Count(text, `"participant"`) != 1 {
		t.Errorf("after a new session and two renewals, the room has %s", text)
	}
}

// crowdAhead is how far ahead the last sessions of a large room are registered.
const crowdAhead = time.Hour

// afterACrowdsErasure restores a backup from before a large room was made, with the room's erasure as release 4.0.0 logged it.
func afterACrowdsErasure(t *testing.T, sessions ...report.Session) *cluster {
	source := start(t, 1, node.Config{})
	backup := source.backupFile()
	for i := range 1100 {
		sessions = append(sessions, report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i), JoinedAt: time.Now().Add(crowdAhead).UnixMilli()})
	}
	source.send("large", sessions...)
	logged := source.eraseAndLog("large", "")
	logged.Sessions = tombstone.Crowd(must(source.nodes[0].Router.Erasures.ErasedSessions(source.ctx, "large", "")))
	source.down()
	return restore(t, backup, (&erasure.Owed{Erasures: []erasure.Erasure{logged}}).Encode(), 1, node.Config{})
}

// The log has only the room's latest joined_at, which is the same whether the session was erased or is new. See journal/erased-data-returns.md.
func TestALargeRoomsErasureThatRelease4LoggedKeepsTheNameOutAndLosesNoNewSession(t *testing.T) {
	t.Parallel()
	session := annaAhead("ahead", crowdAhead/2)
	closed := session
	closed.LeftAt = session.JoinedAt + 1000
	for history, erased := range map[string][]report.Session{"erased": {session}, "new": nil} {
		c := afterACrowdsErasure(t, erased...)
		c.send("large", closed)
		if text := c.text("large"); strings.Contains(text, session.Name) || !strings.Contains(text, session.Participant) {
			t.Errorf("if the session is %s, the room has %s", history, text)
		}
	}
}

func TestALeftAtAfterARestoreStoresNoSessionOfALargeRoomThatRelease4Erased(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "the erased session is stored again") {
		return
	}
	session := annaAhead("ahead", crowdAhead/2)
	c := afterACrowdsErasure(t, session)
	session.LeftAt = session.JoinedAt + 1000
	c.send("large", session)
	if text := c.text("large"); strings.Contains(text, session.Participant) {
		t.Errorf("the erased session is stored again: %s", text)
	}
}

// The cluster that made such an erasure still has each session's tombstone, so once it is upgraded its logs get their fingerprints.
func TestAnUpgradedClusterLogsTheSessionsOfALargeRoomThatRelease4Erased(t *testing.T) {
	t.Parallel()
	source := start(t, 3, node.Config{})
	backup := source.backupFile()
	ahead := annaAhead("ahead", crowdAhead/2)
	sessions := []report.Session{ahead}
	for i := range 1100 {
		sessions = append(sessions, report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i), JoinedAt: time.Now().Add(crowdAhead).UnixMilli()})
	}
	source.send("large", sessions...)
	source.eraseAsRelease4("large")
	source.down()
	source.up()
	source.eventually("the logs have the fingerprints", func() bool {
		encoded, _ := owedTo(backup, source.auditLogs...) // which fails until a majority has logged the list
		owed := must(erasure.DecodeOwed(encoded))
		const crowdAndFingerprints = 1 + 4
		return len(owed.Erasures) == 1 && len(owed.Erasures[0].Sessions) == crowdAndFingerprints
	})
	source.down()

	c := source.restored(backup, node.Config{})
	ahead.LeftAt = ahead.JoinedAt + 1000
	twin := report.Session{ID: "new", Participant: "u-new", JoinedAt: ahead.JoinedAt, LeftAt: ahead.LeftAt}
	c.send("large", ahead, twin)
	if text := c.text("large"); strings.Contains(text, ahead.Participant) || !strings.Contains(text, twin.Participant) {
		t.Errorf("after an erased session and a new one, the room has %s", text)
	}
}

// eraseAsRelease4 erases a large room, and lists its sessions as a crowd.
func (c *cluster) eraseAsRelease4(room string) {
	router := c.nodes[0].Router
	ctx, erased := fanout.WithErasureTime(c.ctx)
	check(c.t, c.asTold(func() error { return router.Erasures.EraseRoom(ctx, room) }))
	crowd := tombstone.Crowd(must(router.Erasures.ErasedSessions(c.ctx, room, "")))
	listed := must(router.Erasures.ErasuresAfter(c.ctx, 0))
	entry := command.ListedErasure{At: erased.At(), Room: eraser.HashOf(room).String(), Sessions: crowd}
	must(router.Erasures.ListErasures(c.ctx, &command.ListErasures{Members: listed.Members, Erasures: []command.ListedErasure{entry}}))
}

// A release before 4.0.0 logged no sessions with an erasure. So the backup, the logs and the request are the same whether the session was
// registered ahead and erased, or is a new one that is registered as it ends. See journal/bugs/old-erasure-has-no-sessions.md.
func TestAnErasureThatAnEarlierReleaseLoggedCannotTellASessionThatWasAheadFromANewOne(t *testing.T) {
	t.Parallel()
	session := annaAhead("ahead", 10*time.Minute)
	closed := session
	closed.LeftAt = session.JoinedAt + 1000
	for history, registeredAhead := range map[string]bool{"erased": true, "new": false} {
		source := start(t, 1, node.Config{})
		source.send("weekly", firstToJoin, annaIn("earlier"))
		backup := source.backupFile()
		if registeredAhead {
			source.send("weekly", session)
		}
		logged := source.eraseAndLog("weekly", session.Participant)
		source.down()

		logged.Sessions = nil
		c := restore(t, backup, (&erasure.Owed{Erasures: []erasure.Erasure{logged}}).Encode(), 1, node.Config{})
		c.expectWithout("weekly", session.Name)
		c.send("weekly", closed)
		if text := c.text("weekly"); strings.Count(text, session.Name) != 1 {
			t.Errorf("if the session is %s, the room has %s", history, text)
		}
	}
}

// No erasure has met the session, and it does not say that it had joined by then. So the request that a proxy has held up is,
// byte for byte, that of somebody who joins afterwards, and who must be recorded. See journal/bugs/paused-gateway-revives-erased.md.
func TestAFirstRegistrationAfterAnErasureIsNewUnlessItsJoinedAtIsFromBefore(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	for room, joinedAt := range map[string]int64{"undated": 0, "ahead": time.Now().Add(time.Hour).UnixMilli(), "dated": time.Now().UnixMilli()} {
		first := annaIn("a")
		first.JoinedAt = joinedAt
		c.send(room, firstToJoin)
		check(t, c.eraseAsOperator(room, ""))
		c.send(room, first)
		if text := c.text(room); strings.Contains(text, first.Name) != (room != "dated") {
			t.Errorf("the room %s has %q", room, text)
		}
	}
}
