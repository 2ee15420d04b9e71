package node_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func TestTheWebhookHearsOfASenderWhomFewOfALargeRoomWatch(t *testing.T) {
	t.Parallel()
	var heard atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"compared":5,`) {
			heard.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	c := start(t, 1, node.Config{Lateness: time.Second, Webhook: receiver.URL, WebhookLeastRoom: 12})
	m := call{id: "hall", relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 13, hit: true, uplink: true}
	var all []batch
	for i := range m.people {
		reports := m.reports(i, 0, callSeconds)
		for j := 0; i > 5 && j < len(reports); j++ {
			reports[j].Received = []report.Received{{Track: "mic", From: "u-0", Kind: report.Audio, Paused: report.FlagIf(true)}}
		}
		all = append(all, batch{i, reports})
	}
	gone := report.Session{ID: "gone", Participant: "u-99", JoinedAt: m.opened, LeftAt: m.opened + 1000}
	c.post(must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, append(m.sessions(), gone))), all)
	c.eventually("the webhook hears of it", heard.Load)
	check(t, c.inTurn(func() error {
		viewers, err := query.Viewers(c.ctx, c.nodes[0].Router, &incident.Incident{Room: m.id, Start: m.opened + 40_000})
		if err == nil && viewers != 12 {
			t.Errorf("the room has %d viewers, without the sender and the one who had left", viewers)
		}
		return err
	}))
}
