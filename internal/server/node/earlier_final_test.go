package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/httpapi"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// slowNotes holds notes up, as an election does.
type slowNotes struct {
	node.Rooms
	// meanwhile runs before the next note is sent.
	meanwhile func()
}

func (s *slowNotes) KeepNote(ctx context.Context, room, key string, value, gist []byte) ([]fanout.Note, error) {
	if run := s.meanwhile; run != nil {
		s.meanwhile = nil
		run()
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), patience) // however long that took
		defer cancel()
	}
	return s.Router.KeepNote(ctx, room, key, value, gist)
}

// finalRig has a room with a final verdict that blames Guest 0. revise saves a late session, and returns the ticket's body.
func finalRig(t *testing.T) (c *cluster, rooms *slowNotes, ask, revise func() string) {
	c = start(t, 1, node.Config{Lateness: time.Second})
	m := call{id: "room", relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 5, hit: true, uplink: true}
	speaker := m.sessions()[:1]
	speaker[0].Role = report.Speaker // a host is not named
	must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, speaker))
	c.hold(m)
	c.finalOn(m)
	file := auth.NewFile(time.Now())
	keys := auth.NewKeys(file)
	rooms = &slowNotes{Rooms: c.nodes[0].Rooms()}
	api := httpapi.New(httpapi.Config{
		Rooms: rooms, Cluster: c.nodes[0].Route, Ready: c.nodes[0].Ready, Keys: keys, SignIn: auth.NewConsole(keys, false), Page: http.NotFoundHandler(),
		Audit: must(audit.Open(filepath.Join(t.TempDir(), "audit"))), TicketWait: 2 * time.Second, Now: time.Now,
	})
	ask = func() string {
		r := httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/rooms/room/verdict?participant=u-1&from=%d&to=%d", m.span().From, m.span().To), nil)
		r.Header.Set("Authorization", "Bearer "+file.Secret(auth.Agent))
		var w *httptest.ResponseRecorder
		err := c.despiteStalls(func() error {
			w = httptest.NewRecorder()
			api.ServeHTTP(w, r)
			return refusalForNow(w.Code, w.Body.String())
		})
		if err != nil || w.Code != http.StatusOK {
			t.Fatal(w.Code, w.Body)
		}
		return w.Body.String()
	}
	return c, rooms, ask, func() string {
		time.Sleep(time.Second)
		m.people++
		addresses := must(rooms.Register(c.ctx, m.id, m.sessions()[5:]))
		c.post(addresses, []batch{{0, m.reports(5, 0, callSeconds)}})
		body := ask()
		if !strings.Contains(body, `"status":"revised"`) {
			t.Fatal(body)
		}
		return body
	}
}

func TestAnErasedNameDoesNotComeBackAsAnEarlierFinal(t *testing.T) {
	t.Parallel()
	c, rooms, ask, revise := finalRig(t)
	rooms.meanwhile = func() { check(t, rooms.Erasures.EraseName(c.ctx, "room", "u-0")) }
	if !strings.Contains(ask(), "Guest 0") {
		t.Fatal("the verdict does not name the speaker")
	}
	if rooms.meanwhile != nil {
		t.Fatal("no final was stored")
	}
	if body := revise(); strings.Contains(body, "Guest 0") {
		t.Errorf("the erased name is served: %s", body[strings.Index(body, `"earlier"`):])
	}
}

func TestAFinalThatFollowsAnErasureIsShownWhenItIsOverturned(t *testing.T) {
	t.Parallel()
	c, rooms, ask, revise := finalRig(t)
	ask()
	time.Sleep(time.Second)
	check(t, rooms.Erasures.EraseName(c.ctx, "room", "u-4"))
	if body := ask(); !strings.Contains(body, `"status":"final"`) {
		t.Fatal(body)
	}
	if !strings.Contains(revise(), `"earlier"`) {
		t.Error("the revised verdict does not show the final that was given after the erasure")
	}
}
