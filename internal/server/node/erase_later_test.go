package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/report"
)

// justAfter returns a joined_at that is later than an erasure.
func justAfter(made erasure.Erasure) int64 { return max(made.At, time.Now().UnixMilli()) + 1 }

func closing(s report.Session, reason string, withJoinedAt bool) report.Session {
	s.LeftAt, s.LeftReason = time.Now().Add(time.Minute).UnixMilli(), reason
	if !withJoinedAt {
		s.JoinedAt = 0
	}
	return s
}

func TestAStayThatNoErasureConcernsKeepsItsLeftReason(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for i, scene := range []struct {
			erased                         string
			sameID, nameless, withJoinedAt bool
		}{
			{erased: "room"}, {erased: "room", sameID: true}, {erased: "room", nameless: true},
			{erased: "name"}, {erased: "name", nameless: true}, {erased: "person"}, {erased: "person", nameless: true},
			{erased: "loaded", sameID: true}, {erased: "loaded", sameID: true, withJoinedAt: true},
		} {
			room := fmt.Sprint("room", i)
			earlier := report.Session{ID: "earlier", Participant: fmt.Sprint("u-", i), Name: "Anna", JoinedAt: time.Now().Add(-time.Minute).UnixMilli()}
			c.send(room, firstToJoin, earlier)
			request := map[string]erasure.Request{"name": {Room: room, Participant: earlier.Participant}, "person": {Participant: earlier.Participant}}[scene.erased]
			if request.Participant == "" {
				request.Room = room
			}
			stay, after := earlier, justAfter(c.eraseAndLog(request.Room, request.Participant))
			if scene.erased != "loaded" {
				stay.JoinedAt = after
			}
			if !scene.sameID {
				stay.ID = "later"
			}
			if scene.nameless {
				stay.Name = ""
			}
			c.load(room, report.Session{ID: "next", Participant: "u-next"}, stay)
			c.send(room, closing(stay, "kicked", scene.withJoinedAt))
			if !scene.sameID {
				c.send(room, closing(earlier, "Kowalska", scene.withJoinedAt))
			}
			if text := c.text(room); !strings.Contains(text, "kicked") || strings.Contains(text, "Kowalska") {
				t.Errorf("%+v: the room has %s", scene, text)
			}
		}
	})
}

func TestARepeatOfAnErasedSessionIsNoConflictWithTheNextMeetingsOfThatId(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		for i, scene := range []struct {
			next                        string
			withJoinedAt, leftByErasure bool
		}{{next: "u-2", withJoinedAt: true}, {next: "u-2"}, {next: "u-1", withJoinedAt: true}, {next: "u-1", leftByErasure: true}} {
			room, erased := fmt.Sprint("room", i), annaIn("s-1")
			erased.JoinedAt = time.Now().Add(-time.Minute).UnixMilli()
			repeat := closing(erased, "Kowalska", scene.withJoinedAt)
			if scene.leftByErasure {
				repeat.LeftAt = erased.JoinedAt + 1000
			}
			c.send(room, firstToJoin, erased)
			after := justAfter(c.eraseAndLog(room, ""))
			c.send(room, report.Session{ID: "s-0", Participant: "u-0"}, report.Session{ID: "s-1", Participant: scene.next, Name: "Boris", JoinedAt: after})
			erasedAt := c.sendAs(0, room, repeat, report.Session{ID: "s-2", Participant: "u-3", Name: "Chen"})
			text := c.text(room)
			newcomersStand := strings.Contains(text, "Boris") && strings.Contains(text, "Chen") && !strings.Contains(text, "left_at")
			if erasedAt == 0 || !newcomersStand || strings.Contains(text, "Kowalska") {
				t.Errorf("%+v: erased_at is %d, and the room has %s", scene, erasedAt, text)
			}
		}
	})
}

// issueOn stores a note that quotes whatever names some people have.
func (c *cluster) issueOn(room string, people ...string) {
	c.t.Helper()
	check(c.t, c.asTold(func() error {
		ctx, router := fanout.WithSources(c.ctx), c.nodes[0].Router
		opened, err := router.Open(ctx, room)
		if err == nil {
			_, err = opened.Ask(ctx, &scan.Question{People: people})
		}
		if err != nil {
			return err
		}
		return router.PutNote(ctx, room, "issued/1", []byte("{}"))
	}))
}

func TestARepeatTakesOnlyTheNotesThatCanHaveTheErasedName(t *testing.T) {
	withEachLayout(t, func(t *testing.T, c *cluster) {
		c.send("earlier", firstToJoin, annaIn("a"))
		c.send("before", firstToJoin)
		c.issueOn("before", firstToJoin.Participant)
		made := c.eraseAndLog("", "u-1")
		c.eventually("the shards' time has passed the erasure", func() bool { return time.Now().UnixMilli() > made.At+1500 })
		nameless, named, past := annaIn("a"), annaIn("a"), annaIn("a")
		nameless.Name, past.JoinedAt = "", made.At-1000
		rooms := map[string]report.Session{"before": nameless, "nameless": nameless, "named": named, "past": past}
		for room, anna := range rooms {
			c.send(room, firstToJoin, anna)
			c.issueOn(room, "u-1", firstToJoin.Participant)
		}
		c.repeat(made)
		for room := range rooms {
			if len(must(c.nodes[0].Router.Notes(c.ctx, room, "issued/1"))) != 1 {
				t.Errorf("the repeat has taken the note of the room %q", room)
			}
		}
		c.send("nameless", closing(nameless, "kicked", false))
		if text := c.text("nameless"); !strings.Contains(text, "kicked") {
			t.Errorf("after the repeat, the later session gets no left_reason: %s", text)
		}

		// This erasure was lost, and the name has been served and quoted since.
		undone := erasure.Erasure{At: time.Now().UnixMilli(), Room: "undone", Participant: "u-2"}
		c.send("undone", firstToJoin, report.Session{ID: "b", Participant: "u-2", Name: "Boris", JoinedAt: undone.At - 1000})
		undone.At -= 500
		undone.Hashes.Room, undone.Hashes.Participant = eraser.HashOf(undone.Room), eraser.HashOf(undone.Participant)
		c.issueOn("undone", "u-2")
		c.repeat(undone)
		if left := must(c.nodes[0].Router.Notes(c.ctx, "undone", "issued/1")); len(left) > 0 {
			t.Error("a note with the name that had come back is still there")
		}
	})
}
