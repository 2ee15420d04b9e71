package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// asTold repeats a call for as long as its refusal asks for that, as a backend and the erase command do.
func (c *cluster) asTold(call func() error) (err error) {
	c.t.Helper()
	c.eventually("a call has an outcome", func() bool {
		err = call()
		return !apierr.Is(err, apierr.Unavailable) && !apierr.Is(err, apierr.Overloaded)
	})
	return err
}

func (c *cluster) send(room string, sessions ...report.Session) {
	c.t.Helper()
	check(c.t, c.asTold(func() error {
		_, err := c.nodes[0].Router.Registrar.Register(c.ctx, room, sessions)
		return err
	}))
}

func (c *cluster) eraseAsOperator(room, participant string) error {
	c.t.Helper()
	return c.asTold(func() error {
		_, err := c.nodes[0].Eraser.Erase(c.ctx, erasure.Request{Room: room, Participant: participant})
		return err
	})
}

func (c *cluster) expectWithout(room, erased string) {
	c.t.Helper()
	if text := c.text(room); strings.Contains(text, erased) {
		c.t.Errorf("room %s has %.600s", room, text)
	}
}

// withEachLayout has all but a room's first session in further lanes, and then all in its home lane.
func withEachLayout(t *testing.T, test func(*testing.T, *cluster)) {
	t.Parallel()
	for _, laneSize := range []int{1, 100} {
		t.Run(fmt.Sprint("lanes of ", laneSize), func(t *testing.T) { test(t, start(t, 1, node.Config{LaneSize: laneSize})) })
	}
}

var firstToJoin = report.Session{ID: "host", Participant: "u-host", Name: "Ben Okri"}

func TestNoRenewalBringsBackAnErasedName(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for _, room := range []string{"gone", "reused", "everywhere"} {
			c.send(room, firstToJoin, annaIn("a"))
			check(t, c.eraseAsOperator(room, ""))
			if room == "reused" {
				c.send(room, firstToJoin)
			}
			if room == "everywhere" {
				c.eraseAndLog("", "u-1")
			} else {
				check(t, c.eraseAsOperator(room, "u-1"))
			}
			c.send(room, annaIn("a"))
			c.expectWithout(room, "Kowalska")
		}

		var many []report.Session
		for i := range 33 {
			many = append(many, annaIn(fmt.Sprint("s", i)))
		}
		c.send("many", many...)
		check(t, c.eraseAsOperator("many", "u-1"))
		check(t, c.eraseAsOperator("many", ""))
		c.send("many", many...)
		c.expectWithout("many", "Kowalska")
	})
}

func TestErasingANameTakesTheLeftReasonForGood(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		ben := firstToJoin
		ben.LeftReason = "kicked"
		// Her session has no name, so only the reason has anything to erase.
		anna := report.Session{ID: "a", Participant: "u-1", Remark: report.Remark{LeftReason: "Kowalska was removed"}}
		c.send("weekly", ben, anna)
		if !c.onDisk("Kowalska") {
			t.Fatal("the reason was not stored")
		}
		check(t, c.eraseAsOperator("weekly", "u-1"))
		c.expectWithout("weekly", "Kowalska")
		for _, leftAt := range []int64{0, time.Now().UnixMilli()} {
			anna.LeftAt = leftAt
			c.send("weekly", anna)
			c.expectWithout("weekly", "Kowalska")
		}

		// A new stay is not covered, until she is erased again.
		anna.ID, anna.LeftAt = "b", 0
		c.send("weekly", anna)
		if text := c.text("weekly"); !strings.Contains(text, "Kowalska") {
			t.Errorf("the new stay has lost its reason: %s", text)
		}
		check(t, c.eraseAsOperator("", "u-1"))
		if text := c.text("weekly"); strings.Contains(text, "Kowalska") || !strings.Contains(text, ben.LeftReason) {
			t.Errorf("the room has %s", text)
		}
		c.eventually("the reason has left the disks", func() bool { return !c.onDisk("Kowalska") })
	})
}

func TestNoLeftAtBringsBackASessionOfAnErasedRoom(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for _, joinsIn := range []time.Duration{-time.Minute, 2 * time.Hour} {
			room, anna := joinsIn.String(), annaIn("erased")
			anna.JoinedAt = time.Now().Add(joinsIn).UnixMilli()
			c.send(room, firstToJoin, anna)
			check(t, c.eraseAsOperator(room, ""))
			anna.LeftAt = anna.JoinedAt + 1000
			next := report.Session{ID: "next", Participant: "u-next", Name: "Grace Next"}
			for _, sessions := range [][]report.Session{{anna}, {anna, next}, {anna}} {
				c.send(room, sessions...)
				c.expectWithout(room, `"erased"`)
			}
			if text := c.text(room); !strings.Contains(text, next.Name) {
				t.Errorf("the next meeting has %s", text)
			}
		}
	})
}

func TestARepeatByHashesHoldsForWhatCameAfterTheBackup(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		source := start(t, 1, node.Config{})
		lacksTheRoom := source.backupFile()
		source.send("weekly", firstToJoin)
		hasTheRoom := source.backupFile()
		anna := annaIn("erased")
		anna.JoinedAt = time.Now().UnixMilli()
		source.send("weekly", anna)
		made := source.eraseAndLog(r.Room, r.Participant)
		source.down()
		made.Room, made.Participant, anna.LeftAt = "", "", made.At+1000
		for _, backup := range []string{lacksTheRoom, hasTheRoom} {
			c := restore(t, backup, (&erasure.Owed{Erasures: []erasure.Erasure{made}}).Encode(), 1, node.Config{})
			c.send("weekly", anna, report.Session{ID: "next", Participant: "u-1", Name: "Anna Anew"})
			if left := c.text("weekly"); strings.Contains(left, "Kowalska") || !strings.Contains(left, "Anew") || strings.Contains(left, `"erased"`) != (r.Participant != "") {
				t.Errorf("the room has %s", left)
			}
			c.down()
		}
	})
}

func TestErasingANameInARoomThatIsGoneRevivesNothingAndLogsNoName(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{Retention: 5 * time.Second, Lateness: time.Second})
	c.send("erased", firstToJoin, annaIn("a"))
	c.send("expired", firstToJoin, annaIn("a"))
	check(t, c.eraseAsOperator("erased", ""))
	c.eventually("the room has expired", func() bool { return c.text("expired") == "" })
	for _, room := range []string{"erased", "expired"} {
		if err := c.eraseAsOperator(room, "Anna Kowalska"); !apierr.Is(err, apierr.UnknownParticipant) {
			t.Errorf("in the %s room, a name in place of the id gives %v", room, err)
		}
		check(t, c.eraseAsOperator(room, "u-1"))
		if lines, err := c.export(room); !apierr.Is(err, apierr.UnknownRoom) {
			t.Errorf("the %s room gives %q, %v", room, lines, err)
		}
	}
	if log := string(must(os.ReadFile(c.auditLogs[0]))); strings.Contains(log, "Kowalska") {
		t.Errorf("the audit log has %s", log)
	}
}

func TestARestoreKnowsTheErasedSessionsThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	for name, room := range map[string]string{"in one room": "weekly", "in every room": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stays []report.Session
			for i := range 250 {
				stays = append(stays, annaIn(fmt.Sprint("a", i)))
			}
			stays[0].JoinedAt = time.Now().Add(3 * time.Hour).UnixMilli()
			source := start(t, 1, node.Config{})
			backup := source.backupFile()
			source.send("weekly", stays...)
			check(t, source.eraseAsOperator(room, "u-1"))
			source.down()
			c := source.restored(backup, node.Config{})
			c.send("weekly", stays...)
			c.expectWithout("weekly", "Kowalska")
		})
	}
}

func TestARestoreKnowsTheSessionsOfAnErasedRoomThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	config := node.Config{LaneSize: 400}
	source := start(t, 1, config)
	backup := source.backupFile()
	open, ahead, ended := annaIn("open"), annaIn("ahead"), report.Session{ID: "ended", Participant: "u-2", Name: "Ewa Kowalska"}
	ahead.JoinedAt = time.Now().Add(time.Hour).UnixMilli()
	// The large room has more sessions than the logs list one by one.
	rooms := map[string]int{"small": 1, "large": 1100}
	for room, others := range rooms {
		sessions := []report.Session{open, ahead, ended}
		sessions[2].LeftAt = ahead.JoinedAt
		for i := range others {
			sessions = append(sessions, report.Session{ID: fmt.Sprint("s", i), Participant: fmt.Sprint("p", i)})
		}
		source.send(room, sessions...)
		check(t, source.eraseAsOperator(room, ""))
	}
	source.eraseAndLog("", ended.Participant)
	source.down()
	if size := must(os.Stat(source.auditLogs[0])).Size(); size > 20_000 {
		t.Errorf("the audit log has %d bytes", size)
	}

	c := source.restored(backup, config)
	ahead.LeftAt = ahead.JoinedAt + 1000
	for room := range rooms {
		c.send(room, open, ahead, ended, report.Session{ID: "next", Participant: "u-1", Name: "Anna Anew", JoinedAt: ahead.LeftAt})
		c.send(room, report.Session{ID: "undated", Participant: "u-3", Name: "Grace Next"})
		text := c.text(room)
		if strings.Contains(text, "Kowalska") || !strings.Contains(text, "Anew") || !strings.Contains(text, `"undated"`) || room == "small" && !strings.Contains(text, "Grace") {
			t.Errorf("the %s room has %s", room, text)
		}
	}
}

// sendAs registers with a reload, which may be 0, and returns the time of the erasure that has kept a session out.
func (c *cluster) sendAs(reload int64, room string, sessions ...report.Session) int64 {
	c.t.Helper()
	ctx, erased := fanout.WithErasureTime(fanout.WithReload(c.ctx, reload))
	check(c.t, c.asTold(func() error {
		_, err := c.nodes[0].Router.Registrar.Register(ctx, room, sessions)
		return err
	}))
	return erased.At()
}

// load registers sessions, also if they are an erased room's.
func (c *cluster) load(room string, sessions ...report.Session) {
	c.t.Helper()
	if erasedAt := c.sendAs(0, room, sessions...); erasedAt != 0 {
		c.sendAs(erasedAt, room, sessions...)
	}
}

func TestOnlyAReloadThatNamesTheErasureBringsBackASessionOfAnErasedRoom(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for room, joinedAt := range map[string]int64{"undated": 0, "dated": time.Now().Add(-time.Minute).UnixMilli(), "ahead": time.Now().Add(time.Hour).UnixMilli()} {
			anna, ended := annaIn("a"), firstToJoin
			anna.JoinedAt, ended.JoinedAt, ended.LeftAt = joinedAt, time.Now().Add(-time.Minute).UnixMilli(), time.Now().UnixMilli()
			c.send(room, ended, anna)
			check(t, c.eraseAsOperator(room, ""))
			ended.LeftAt = 0
			erasedAt := c.sendAs(0, room, ended, anna, report.Session{ID: "rejoined", Participant: anna.Participant, Name: "Anna Anew"})
			if text := c.text(room); strings.Count(text, `"participant"`) != 1 || !strings.Contains(text, "Anew") {
				t.Errorf("after a renewal, the room %s has %s", room, text)
			}
			if refused, text := c.sendAs(erasedAt, room, ended, anna), c.text(room); refused != 0 || !strings.Contains(text, anna.Name) || !strings.Contains(text, ended.Name) {
				t.Errorf("after a reload, the room %s has %s", room, text)
			}
			if c.sendAs(0, room, ended, anna) != 0 {
				t.Errorf("a renewal in the room %s is void after its reload", room)
			}

			// The reload comes once more, as a proxy has held it up.
			check(t, c.eraseAsOperator(room, ""))
			if later, text := c.sendAs(erasedAt, room, ended, anna), c.text(room); later <= erasedAt || text != "" {
				t.Errorf("after a second erasure, the room %s has %s", room, text)
			}
		}
	})
}
