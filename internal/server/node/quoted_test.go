package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// To an erasure, a person whose sessions have expired is one of whom the room has no session.
func TestErasingAPersonReachesANoteThatOutlivedTheirSession(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
	c.staysOfAnna() // which waits for the index
	for room, path := range map[string]string{"a": "/v1/people/of-a/name", "b": "/v1/rooms/b/participants/of-b/name"} {
		must(d.Router.Registrar.Register(c.ctx, room, []report.Session{{ID: "staying", Participant: "u-stays"}}))
		ctx := fanout.WithSources(c.ctx)
		must(c.service(0).Names(ctx, room))
		fanout.Quote(ctx, room, "of-"+room)
		check(t, d.Router.PutNote(ctx, room, "issued/1", []byte("Anna Kowalska")))
		for range 2 {
			status, body := c.erasure(d, path)
			if notes := must(d.Router.Notes(c.ctx, room, "")); status != http.StatusOK || len(notes) > 0 {
				t.Errorf("%s gives %d %s, and leaves %q", path, status, body, notes)
			}
		}
	}
}

func TestALinkIsFoundByEveryNameInIt(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{LaneSize: 2, Lateness: time.Second})
	d := c.desk(c.nodes[0], auth.NewFile(time.Now()))
	c.staysOfAnna() // which waits for the index
	for who := range 2 {
		m := call{id: fmt.Sprint("room-", who), relay: "fra-3", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 5, hit: true, uplink: true}
		speaker := m.sessions()[:1]
		speaker[0].Role, speaker[0].JoinedAt = report.Speaker, m.opened // a host is not named
		must(d.Router.Registrar.Register(c.ctx, m.id, speaker))
		c.hold(m)
		c.eventually("a verdict is issued", func() bool {
			path := fmt.Sprintf("/v1/rooms/%s/issued?participant=u-1&from=%d&to=%d", m.id, m.span().From, m.span().To)
			_, body := d.request(c.ctx, http.MethodPost, path, d.keys.Secret(auth.Agent))
			return strings.Contains(body, "Guest 0") && strings.Contains(body, "Guest 1")
		})
	}
	// BarName looks at no roster.
	for who := range 2 {
		room := fmt.Sprint("room-", who)
		if quoted := must(d.Router.Erasures.BarName(c.ctx, fmt.Sprint("u-", who), time.Now().UnixMilli()+1000)); !quoted || len(must(d.Router.Notes(c.ctx, room, "issued/"))) > 0 {
			t.Errorf("the issued verdict is not found by the name of u-%d", who)
		}
	}
}

func TestARepeatByHashReachesANoteThatOutlivedTheSession(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	router := c.nodes[0].Router
	c.staysOfAnna() // which waits for the index
	for room, quoted := range map[string]string{"a": "u-gone", "b": "u-gone", "c": "u-stays"} {
		must(router.Registrar.Register(c.ctx, room, []report.Session{{ID: "staying", Participant: "u-stays", Name: "Ben"}}))
		ctx := fanout.WithSources(c.ctx)
		must(c.service(0).Names(ctx, room))
		fanout.Quote(ctx, room, quoted)
		check(t, router.PutNote(ctx, room, "issued/1", []byte("Anna Kowalska")))
	}
	at := time.Now().UnixMilli() + 30_000
	for _, step := range []struct{ in, noted string }{{"a", "bc"}, {"", "c"}} {
		c.repeat(erasure.Erasure{At: at, Hashes: eraser.Hashes{Room: eraser.HashOf(step.in), Participant: eraser.HashOf("u-gone")}})
		for _, room := range []string{"a", "b", "c"} {
			notes, lines := must(router.Notes(c.ctx, room, "")), strings.Join(must(c.export(room)), "")
			if len(notes) != strings.Count(step.noted, room) || !strings.Contains(lines, "Ben") {
				t.Errorf("after the repeat in %q, room %s has the notes %q, and %s", step.in, room, notes, lines)
			}
		}
	}
}

// The list has only its hashes, and it met no session. So it looks like an erasure that found nothing.
func TestAfterAVouchAnErasureThatFoundOnlyNotesIsRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	router := c.nodes[0].Router
	c.staysOfAnna() // which waits for the index
	for _, room := range []string{"erased", "spared"} {
		c.send(room, report.Session{ID: "staying", Participant: "u-stays", Name: "Ben"})
		ctx := fanout.WithSources(c.ctx)
		must(c.service(0).Names(ctx, room))
		fanout.Quote(ctx, room, "u-gone")
		check(t, router.PutNote(ctx, room, "issued/1", []byte("Anna Kowalska")))
	}
	lost := command.ListedErasure{At: time.Now().UnixMilli() + 30_000, Room: eraser.HashOf("erased").String(), Participant: eraser.HashOf("u-gone").String()}
	must(router.Erasures.ListErasures(c.ctx, &command.ListErasures{Erasures: []command.ListedErasure{lost}}))
	check(t, c.nodes[0].Eraser.Redo(c.ctx, must(erasure.ReadStatements(c.auditLogs)), true))
	if erased, spared := must(router.Notes(c.ctx, "erased", "")), must(router.Notes(c.ctx, "spared", "")); len(erased) != 0 || len(spared) != 1 {
		t.Errorf("the rooms have the notes %q and %q", erased, spared)
	}
}
