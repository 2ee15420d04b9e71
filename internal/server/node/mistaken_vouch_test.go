package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// After a power cut, one node is empty and one stays away. The operator vouches for both that run, and is told to start the third.
func TestAPlainVouchThatIsRefusedForALossWithholdsNothing(t *testing.T) {
	t.Parallel()
	const emptied, absent, whole = 0, 1, 2
	c := startWithPipes(t)
	c.send("7731", annaIn("a"))
	check(t, c.nodes[absent].Close())
	check(t, c.nodes[emptied].Close())
	check(t, c.nodes[whole].Close())
	check(t, os.RemoveAll(c.configs[emptied].Dir))
	for _, i := range []int{whole, emptied} {
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
	}
	route := c.nodes[whole].Route
	c.eventually("the emptied node refuses", func() bool {
		_, err := route.Vouch(c.ctx, c.configs[emptied].Address)
		return apierr.Is(err, apierr.Conflict)
	})
	c.eventually("the other takes the vouch", func() bool {
		_, err := route.Vouch(c.ctx, c.configs[whole].Address, c.configs[absent].Address)
		return err == nil
	})
	c.nodes[absent] = must(node.Start(c.ctx, c.configs[absent]))
	c.eventually("the room is served", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		return c.nodes[whole].Router.Export(ctx, "7731", clock.Always, io.Discard) == nil
	})
}

// afterAFalseVouch erases a room and a name with two nodes, and vouches for an earlier snapshot of one while the other is away.
func afterAFalseVouch(t *testing.T) (_ *cluster, bringBack func()) {
	const rolledBack, absent, behind = 0, 1, 2
	c := startWithPipes(t)
	restart := func(nodes ...int) {
		for _, i := range nodes {
			c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
		}
	}
	stop := func(nodes ...int) {
		for _, i := range nodes {
			check(t, c.nodes[i].Close())
		}
	}
	// With one node down, the rooms are certain to be in the snapshot.
	stop(absent)
	c.send("erased-room", annaIn("a"))
	c.send("named-room", annaIn("a"))
	stop(rolledBack)
	dir, snapshot := c.configs[rolledBack].Dir, filepath.Join(t.TempDir(), "snapshot")
	check(t, os.CopyFS(snapshot, os.DirFS(dir)))
	restart(rolledBack, absent)
	c.eventually("all are ready", func() bool { return errors.Join(c.nodes[0].Ready(), c.nodes[1].Ready(), c.nodes[2].Ready()) == nil })
	stop(behind)
	check(t, c.eraseAsOperator("erased-room", ""))
	check(t, c.eraseAsOperator("named-room", annaIn("a").Participant))
	stop(rolledBack, absent)
	for _, receipt := range must(filepath.Glob(filepath.Join(dir, "erasures", "*"))) {
		if bytes.Contains(must(os.ReadFile(receipt)), []byte("-room")) {
			t.Errorf("%s has a room's id", receipt)
		}
	}

	check(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(snapshot))))
	restart(rolledBack, behind)
	c.eventually("the vouches bring the cluster back", func() bool {
		for _, i := range []int{rolledBack, behind} {
			_, _ = c.nodes[behind].Route.Vouch(c.ctx, c.configs[i].Address, c.configs[absent].Address) // it is given again until both are ready
		}
		return c.nodes[rolledBack].Ready() == nil && c.nodes[behind].Ready() == nil
	})
	c.eventually("the shards serve", func() bool {
		_, err := c.nodes[rolledBack].Router.Stays(c.ctx, &scan.StaysQuestion{Participant: "nobody", Span: clock.Always, Limit: 1})
		return err == nil
	})
	return c, func() { restart(absent) }
}

// The two nodes that run have just what they would have if the snapshot were current, and nothing had been erased.
// A true vouch must then restore service. See journal/erased-data-returns.md.
func TestNothingErasedIsServedBeforeTheNodeThatAFalseVouchLeftOutReturns(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "the erased room is served") {
		return
	}
	c, bringBack := afterAFalseVouch(t)
	defer bringBack()
	if text := c.text("erased-room"); text != "" {
		t.Errorf("the erased room is served: %s", text)
	}
}

// The two meetings share a room or a lane, and the later one must not be lost.
func TestAMeetingThatAFalseVouchRevivedGoesThoughALaterOneHasJoinedIt(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		anna, next := annaIn("a"), report.Session{ID: "next", Participant: "u-next", Name: "Grace Next"}
		c.send("7731", firstToJoin, anna)
		at := c.listLostErasure("7731", func(at int64) []command.ErasedSession {
			return []command.ErasedSession{tombstone.Describe("7731", &firstToJoin, at), tombstone.Describe("7731", &anna, at)}
		}, nil)
		next.JoinedAt = at + 1
		c.send("7731", next)
		for range 2 {
			check(t, c.nodes[0].Eraser.Redo(c.ctx, new(erasure.Statements), true))
			c.send("7731", anna, next)
			if lines := must(c.export("7731")); len(lines) != 1 || !strings.Contains(lines[0], next.Name) {
				t.Fatalf("the room has %s", lines)
			}
		}
	})
}

// The registrations were lost with the erasure, and the backend has repeated them. Two later stays have the ids of erased ones.
func TestARepeatedErasureTakesTheSessionsThatItNamedThoughTheyWereRegisteredAgain(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for room, byFingerprints := range map[string]bool{"small": false, "large": true} {
			ahead, undated := annaAhead("ahead", 10*time.Minute), report.Session{ID: "undated", Participant: "u-1", Name: "Anna Kowalska"}
			again, another := report.Session{ID: "1", Participant: "u-2", Name: "Grace Again"}, report.Session{ID: "2", Participant: "u-3"}
			c.send(room, firstToJoin)
			at := c.listLostErasure(room, func(at int64) (met []command.ErasedSession) {
				for _, s := range []report.Session{firstToJoin, ahead, undated, again, another} {
					met = append(met, tombstone.Describe(room, &s, at))
				}
				if byFingerprints {
					return tombstone.FingerprintsOf(met).Entries()
				}
				return met
			}, nil)
			again.JoinedAt, another.Participant, another.Name = at+time.Minute.Milliseconds(), "u-4", "Grace Another"
			c.send(room, ahead, undated, again, another, report.Session{ID: "next", Participant: "u-1", Name: "Grace Next"})
			for range 2 {
				check(t, c.nodes[0].Eraser.Redo(c.ctx, new(erasure.Statements), true))
				c.send(room, ahead, undated)
				if lines := must(c.export(room)); len(lines) != 3 || strings.Count(strings.Join(lines, ""), "Grace") != 3 {
					t.Fatalf("the %s room has %s", room, lines)
				}
			}
		}
	})
}

// The backup is taken before the absent node returns, and has its lost erasure listed again.
func TestARestoreKeepsTheLaterMeetingOfARoomThatAFalseVouchHadRevived(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		anna, next := annaIn("a"), report.Session{ID: "next", Participant: "u-next", Name: "Grace Next"}
		c.send("7731", firstToJoin, anna)
		at := time.Now().UnixMilli() + 1
		next.JoinedAt = at + 1
		c.eventually("the later meeting is due", func() bool { return time.Now().UnixMilli() > next.JoinedAt })
		c.send("7731", next)
		backupPath := c.backupFile()
		met := []command.ErasedSession{tombstone.Describe("7731", &firstToJoin, at), tombstone.Describe("7731", &anna, at)}
		lost := command.ListedErasure{At: at, Room: eraser.HashOf("7731").String(), Sessions: met}
		must(c.nodes[0].Router.Erasures.ListErasures(c.ctx, &command.ListErasures{Erasures: []command.ListedErasure{lost}}))
		c.eraseAndLog("another", "") // which is logged after it
		if lines := must(c.restored(backupPath, node.Config{}).export("7731")); len(lines) != 1 || !strings.Contains(lines[0], next.Name) {
			t.Errorf("the restored room has %s", lines)
		}
	})
}

// siftWithReports repeats the lost erasure of a meeting whose report is sealed, and returns a track that only that report has.
func (c *cluster) siftWithReports(laterReports bool) (track string) {
	const session = "Sxqzvkwjp"
	reportNow := func(s report.Session, track string) {
		addresses := must(c.nodes[0].Router.Registrar.Register(c.ctx, "7731", []report.Session{s}))
		now := time.Now().UnixMilli()
		c.post(addresses, []batch{{0, []report.Report{{
			T: now, Relay: "r", Clock: []report.Exchange{{Sent: now, Server: now, Received: now}},
			Sent: []report.Sent{{Track: track, Kind: report.Audio, Packets: report.N(50)}},
		}}}})
	}
	anna, track := annaIn(session), "Tqzvkxjwpf"
	c.send("7731", anna)
	reportNow(anna, track)
	check(c.t, c.eraseAsOperator("7731", anna.Participant))
	c.eventually("the report is sealed", func() bool { return !c.onDisk("Kowalska") && c.onDisk(track) })
	at := c.listLostErasure("7731", func(at int64) []command.ErasedSession {
		return []command.ErasedSession{tombstone.Describe("7731", &anna, at)}
	}, nil)
	next := report.Session{ID: "next", Participant: "u-next", JoinedAt: at + 1}
	if c.send("7731", next); laterReports {
		reportNow(next, "mic")
	}
	check(c.t, c.nodes[0].Eraser.Redo(c.ctx, new(erasure.Statements), true))
	c.eventually("the session has left the disk", func() bool { return !c.onDisk(session) })
	return track
}

func TestTheReportsOfAMeetingThatIsSiftedOutLeaveTheDisk(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{SealEvery: 200 * time.Millisecond})
	track := c.siftWithReports(false)
	c.eventually("the report has left the disk", func() bool { return !c.onDisk(track) })
}

// The lane has had no new id in history, as if an earlier vouch had given it its second. See journal/sifting-by-the-slot.md.
func TestTheReportsOfAMeetingThatIsSiftedOutOfALaneThatWasNotPartedLeaveTheDisk(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "is still on the disk") {
		return
	}
	c := start(t, 1, node.Config{SealEvery: 200 * time.Millisecond})
	track := c.siftWithReports(true)
	for range 10 { // one search can miss a file that is being moved
		if c.onDisk(track) {
			t.Fatal("the erased report is still on the disk")
		}
	}
}

func TestANodeThatAFalseVouchLeftOutRepeatsItsErasuresThoughItsLogIsAPipe(t *testing.T) {
	t.Parallel()
	c, bringBack := afterAFalseVouch(t)
	if text := c.text("erased-room"); text == "" {
		t.Fatal("the vouch has undone nothing")
	}
	bringBack()
	c.eventually("both erasures are repeated", func() bool {
		_, gone := c.export("erased-room")
		named, err := c.export("named-room") // which a repeat can break off
		return apierr.Is(gone, apierr.UnknownRoom) && err == nil && !strings.Contains(strings.Join(named, ""), "Kowalska")
	})
}

// The erasure is listed, but was made after the snapshot and over a day before the operator repeats the list.
func TestErasuresAreRepeatedBackToTheSnapshotOfAFalseVouch(t *testing.T) {
	t.Parallel()
	c, bringBack := afterAFalseVouch(t)
	defer bringBack()
	anna := annaIn("a")
	c.listLostErasure("erased-room", func(at int64) []command.ErasedSession {
		return []command.ErasedSession{tombstone.Describe("erased-room", &anna, at)}
	}, nil)
	later := *c.nodes[0].Eraser
	later.Now = func() time.Time { return time.Now().Add(72 * time.Hour) }
	check(t, c.asTold(func() error { return later.Redo(c.ctx, new(erasure.Statements), true) }))
	c.expectWithout("erased-room", anna.Participant)
}

// The vouch has rolled back the room's shard, and not the one with the list. The node that could tell is gone for good.
func TestAnOperatorCanRepeatTheListedErasuresAfterAFalseVouch(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	anna := annaIn("a")
	c.send("7731", anna)
	c.listLostErasure("7731", func(at int64) []command.ErasedSession {
		return []command.ErasedSession{tombstone.Describe("7731", &anna, at)}
	}, nil)
	c.eventually("the logs are taken", func() bool {
		return c.nodes[0].Eraser.SettleVouches(c.ctx, must(erasure.ReadStatements(c.auditLogs))) == nil
	})
	c.expectWithout("7731", anna.Participant)
}
