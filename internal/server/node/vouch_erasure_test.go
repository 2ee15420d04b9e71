package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// Only the audit logs still have the erasure.
func TestAnErasureOutlivesTheDisksOfBothCopiesThatMadeIt(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	c.loseBothCopiesOfAnErasure()
	c.expectErasedOnceItAnswers()
}

// What is left of this cluster is just what would be left of one that had made no erasure. So it asks for what has come out of the pipes.
func TestAnErasureOutlivesBothCopiesWhoseAuditLogsArePipes(t *testing.T) {
	t.Parallel()
	c := startWithPipes(t)
	c.loseBothCopiesOfAnErasure()
	c.expectWaitForLogs()
	c.down()
	c.up()
	c.expectWaitForLogs()

	settle := func(logs ...string) error {
		return c.asTold(func() error { return c.nodes[0].Eraser.SettleVouches(c.ctx, must(erasure.ReadStatements(logs))) })
	}
	if err := settle(c.auditLogs[2]); !apierr.Is(err, apierr.Conflict) {
		t.Fatalf("the log of the node that had missed the erasure gives %v", err)
	}
	check(t, settle(c.auditLogs[1:]...))
	c.expectErasedOnceItAnswers()
}

// No node can tell the others of the vouch, so only the shards' logs still know that they are withheld.
func TestNothingErasedIsServedByNodesWhoseNotesOfAVouchAreDamaged(t *testing.T) {
	t.Parallel()
	c := startWithPipes(t)
	c.loseBothCopiesOfAnErasure()
	c.expectWaitForLogs()
	c.down()
	for _, config := range c.configs {
		check(t, os.WriteFile(filepath.Join(config.Dir, "vouched"), []byte("damaged"), 0o600))
	}
	c.up()
	c.expectWaitForLogs()
	c.eventually("the logs end the wait", func() bool {
		_ = c.nodes[0].Eraser.SettleVouches(c.ctx, must(erasure.ReadStatements(c.auditLogs))) // it may not have heard of each shard yet
		ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
		defer cancel()
		return apierr.Is(c.nodes[0].Router.Export(ctx, "7731", clock.Always, io.Discard), apierr.UnknownRoom)
	})
}

func TestAnOperatorCanSayThatTheLogsAreLostToo(t *testing.T) {
	t.Parallel()
	c := startWithPipes(t)
	c.loseBothCopiesOfAnErasure()
	c.expectWaitForLogs()
	check(t, c.nodes[1].Eraser.SettleVouches(c.ctx, nil))
	c.eventually("the room is served", func() bool {
		_, err := c.export("7731")
		return err == nil
	})
}

// The emptied node hears no majority, and its peers then come back with all that it had.
func TestAVouchThatWasNotNeededWithholdsNothing(t *testing.T) {
	t.Parallel()
	c := startWithPipes(t)
	c.send("7731", annaIn("a"))
	check(t, c.nodes[1].Close())
	c.send("7732", annaIn("a")) // so that the third node is sure to have both rooms
	check(t, c.nodes[0].Close())
	check(t, os.RemoveAll(c.configs[0].Dir))
	// The third node is restarted, as the emptied one would otherwise go on by the anchor that it holds.
	check(t, c.nodes[2].Close())
	for _, i := range []int{2, 0} {
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
	}
	// The emptied one now knows its place. After another restart it has heard nobody.
	check(t, c.nodes[2].Close())
	check(t, c.nodes[0].Close())
	c.nodes[0] = must(node.Start(c.ctx, c.configs[0]))
	c.eventually("the vouch is refused", func() bool {
		_, err := c.nodes[0].Route.AcceptLoss(c.ctx, c.configs[0].Address)
		return apierr.Is(err, apierr.Conflict)
	})
	for i := 1; i < 3; i++ {
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
	}
	c.eventually("the room is served", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		return c.nodes[1].Router.Export(ctx, "7732", clock.Always, io.Discard) == nil
	})
}

// The log is that of a node which was away during a mistaken vouch. Neither the list nor the room's shard has the erasure.
func TestANodeThatReturnsRepeatsTheErasuresThatOnlyItsLogHas(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	c.send("7731", annaIn("a"))
	erased := audit.Entry{Action: "erased", Cluster: c.nodes[0].Route.Cluster(), Erasure: 1, From: time.Now().UnixMilli() + 1, Room: "7731", RoomHash: eraser.HashOf("7731").String()}
	c.down()
	check(t, c.configs[0].Audit.Keep(c.ctx, []audit.Entry{erased}))
	c.up()
	c.eventually("the room is erased", func() bool {
		_, err := c.export("7731")
		return apierr.Is(err, apierr.UnknownRoom)
	})
}

// startWithPipes gives three nodes audit logs that they cannot read back. A collector keeps them at c.auditLogs.
func startWithPipes(t *testing.T) *cluster {
	c := plan(t, 3, node.Config{})
	for i := range c.configs {
		collected := must(os.Create(c.auditLogs[i]))
		t.Cleanup(func() { _ = collected.Close() })
		c.configs[i].Audit = audit.New(collected)
	}
	check(t, c.found("", nil))
	return c
}

func (c *cluster) expectWaitForLogs() {
	c.eventually("status asks for the logs", func() bool {
		status, err := c.nodes[0].Route.Status(c.ctx)
		return err == nil && strings.Contains(fmt.Sprint(status.Nodes), "freezeframe erase repeat --erasures")
	})
	// A read goes on trying for as long as its caller waits.
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	var reading sync.WaitGroup
	for _, n := range c.nodes {
		for what, read := range map[string]func() error{
			"a search": func() error {
				_, err := n.Router.Stays(ctx, &scan.StaysQuestion{Participant: "u-1", Span: clock.Always, Limit: 10})
				return err
			},
			"a registration of the next meeting": func() error {
				_, err := n.Router.Registrar.Register(ctx, "7731", []report.Session{{ID: "next", Participant: "u-next"}})
				return err
			},
			"a relay's page": func() error {
				votes, err := n.Router.Votes(ctx, &query.VotesQuestion{Wants: []relayvote.Want{{Relay: "fra-1", Seconds: query.RecentSeconds(time.Now(), 60), Named: true}}})
				if err != nil {
					return err
				}
				return votes.Gap
			},
			"an export": func() error { return n.Router.Export(ctx, "7731", clock.Always, io.Discard) },
			"a backup":  func() error { return n.Router.Backups.Backup(ctx, io.Discard) },
		} {
			reading.Go(func() {
				if read() == nil {
					c.t.Errorf("%s is answered", what)
				}
			})
		}
	}
	reading.Wait()
}

// listLostErasure lists a room's erasure as if its shard had since lost it, and returns its time.
func (c *cluster) listLostErasure(room string, met func(at int64) []command.ErasedSession, idsTo *audit.Log) int64 {
	n, at := c.nodes[0], time.Now().UnixMilli()+1
	listed := command.ListedErasure{At: at, Room: eraser.HashOf(room).String(), Sessions: met(at)}
	number := must(n.Router.Erasures.ListErasures(c.ctx, &command.ListErasures{Erasures: []command.ListedErasure{listed}}))
	if idsTo != nil {
		check(c.t, idsTo.Keep(c.ctx, []audit.Entry{{Action: "erased", Cluster: n.Route.Cluster(), Erasure: number, From: at, Room: room, RoomHash: listed.Room}}))
	}
	c.eventually("the erasure's time has passed", func() bool { return time.Now().UnixMilli() > at })
	return at
}

func annaAhead(id string, by time.Duration) report.Session {
	s := annaIn(id)
	s.JoinedAt = time.Now().Add(by).UnixMilli()
	return s
}

// The list has four erasures that their rooms' shards have lost, and one that found nothing. The node's log has only the
// hashes of two. A later meeting has begun in two rooms, and the backend has renewed a token in another.
func TestANodeThatHasLostDataRepeatsTheListedErasures(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	log := c.newAuditLog()
	for room, idsTo := range map[string]*audit.Log{"erased": log, "reused": log, "hashed": nil, "hashed-reused": nil, "refused": nil} {
		ahead := annaAhead("ahead", 10*time.Minute)
		c.send(room, annaIn("a"), ahead)
		at := c.listLostErasure(room, func(at int64) []command.ErasedSession {
			if room == "refused" {
				return nil
			}
			return []command.ErasedSession{tombstone.Describe(room, &ahead, at)}
		}, idsTo)
		switch room {
		case "erased":
			c.send(room, ahead)
		case "reused", "hashed-reused":
			c.send(room, report.Session{ID: "next", Participant: "u-next", Name: "Grace Next", JoinedAt: at + 1})
		}
	}
	check(t, c.nodes[0].Eraser.Redo(c.ctx, must(erasure.ReadStatements(c.auditLogs)), true))
	if !strings.Contains(c.text("refused"), "Kowalska") {
		t.Error("an erasure that was refused has been made")
	}
	for _, rooms := range [][2]string{{"erased", "reused"}, {"hashed", "hashed-reused"}} {
		if erased, reused := c.text(rooms[0]), c.text(rooms[1]); erased != "" || strings.Contains(reused, "Kowalska") || !strings.Contains(reused, "Grace") {
			t.Errorf("the rooms %v have %q and %q", rooms, erased, reused)
		}
	}
}

// A large room's sessions are logged as one crowd, which has only the latest of their joined_at.
func TestALostErasureOfALargeRoomTakesNobodyWhoWasRegisteredAheadForALaterMeeting(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	log := c.newAuditLog()
	for _, room := range []string{"erased", "reused"} {
		soon, last := annaAhead("soon", 5*time.Minute), annaAhead("last", 10*time.Minute)
		soon.Participant = "u-soon"
		c.send(room, annaIn("a"), soon, last)
		at := c.listLostErasure(room, func(at int64) []command.ErasedSession {
			return tombstone.Crowd([]command.ErasedSession{tombstone.Describe(room, &soon, at), tombstone.Describe(room, &last, at)})
		}, log)
		if room == "reused" {
			c.send(room, report.Session{ID: "next", Participant: "u-next", Name: "Grace Next", JoinedAt: at + 1})
		}
	}
	check(t, c.nodes[0].Eraser.Redo(c.ctx, must(erasure.ReadStatements(c.auditLogs)), true))
	if erased, reused := c.text("erased"), c.text("reused"); erased != "" || strings.Contains(reused, "Kowalska") || !strings.Contains(reused, "Grace") {
		t.Errorf("the rooms have %q and %q", erased, reused)
	}
}

// One of the node's audit files is a pipe, so its reading lasts until the test ends it.
func TestStatusSaysThatAVouchedNodeStillRepeatsErasures(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	c.down()
	slow := strings.TrimSuffix(c.auditLogs[0], ".jsonl") + time.Now().UTC().Format("-2006-01-02T15-04-05.000.jsonl")
	check(t, syscall.Mkfifo(slow, 0o600))
	pipe := must(os.OpenFile(slow, os.O_RDWR, 0))
	check(t, os.WriteFile(filepath.Join(c.configs[0].Dir, "vouched"), []byte("lost data"), 0o600))
	n := must(node.Start(c.ctx, c.configs[0]))
	c.nodes = []*node.Node{n}
	c.eventually("the node waits for the erasures alone", func() bool { return strings.Contains(fmt.Sprint(n.Ready()), "erasures") })
	if status := must(n.Route.Status(c.ctx)).Nodes[0]; status.Ready || !strings.Contains(status.Problem, "erasures") {
		t.Errorf("status says %+v", status)
	}
	check(t, errors.Join(os.Remove(slow), pipe.Close()))
	c.eventually("status says that the node is ready", func() bool { return must(n.Route.Status(c.ctx)).Nodes[0].Ready })
}

// loseBothCopiesOfAnErasure also has an agent ask for the room throughout the vouches.
func (c *cluster) loseBothCopiesOfAnErasure() {
	t := c.t
	// With one node down, the room is certain to be on the node that will keep its disk.
	check(t, c.nodes[1].Close())
	c.send("7731", annaIn("a"))
	c.nodes[1] = must(node.Start(c.ctx, c.configs[1]))
	c.hasRooms([]string{"7731"})
	check(t, c.nodes[2].Close())
	c.nodes = c.nodes[:2]
	check(t, c.eraseAsOperator("7731", ""))
	c.down()

	c.nodes = append(c.nodes, must(node.Start(c.ctx, c.configs[2])))
	for _, config := range c.configs[:2] {
		check(t, os.RemoveAll(config.Dir))
		c.nodes = append(c.nodes, must(node.Start(c.ctx, config)))
	}
	vouching, done := context.WithCancel(c.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer done()
	asking.Go(func() {
		for survivor := c.nodes[0]; sleep.For(vouching, time.Millisecond); {
			if survivor.Router.Export(vouching, "7731", clock.Always, io.Discard) == nil {
				t.Error("the erased room is served during the vouches")
				return
			}
		}
	})
	c.eventually("the vouches bring the cluster back", func() bool {
		for _, config := range c.configs {
			_, _ = c.nodes[0].Route.AcceptLoss(c.ctx, config.Address) // it is given again until the cluster is ready
		}
		return c.nodes[0].Ready() == nil && c.nodes[1].Ready() == nil && c.nodes[2].Ready() == nil
	})
}

func (c *cluster) expectErasedOnceItAnswers() {
	var lines []string
	var err error
	c.eventually("the cluster answers for the room", func() bool {
		lines, err = c.export("7731")
		return !apierr.Is(err, apierr.Unavailable)
	})
	if !apierr.Is(err, apierr.UnknownRoom) {
		c.t.Errorf("the erased room is served again: %s, %v", lines, err)
	}
}
