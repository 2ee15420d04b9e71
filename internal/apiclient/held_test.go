package apiclient

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
)

// holdingNodes hold a ticket until finalAt, or for its wait. The node "a" is paused from pausedAt on.
type holdingNodes struct {
	began             time.Time
	pausedAt, finalAt time.Duration
}

func (n *holdingNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	wait, _ := strconv.Atoi(r.URL.Query().Get("wait"))
	sleep.For(r.Context(), min(time.Duration(wait)*time.Millisecond, n.finalAt-time.Since(n.began)))
	if r.URL.Host == "a" && time.Since(n.began) >= n.pausedAt {
		<-r.Context().Done()
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"side": "none"}`))}, nil
}

func TestAHeldTicketLeavesAPausedNodeAndKeepsToItsWait(t *testing.T) {
	const s, never = time.Second, time.Hour
	for name, c := range map[string]struct{ pausedAt, finalAt, least, most time.Duration }{
		"a final, behind a paused node":  {0, 0, 0, 2 * s},
		"no final, behind a paused node": {0, never, 20 * s, 20 * s},
		"the node is paused meanwhile":   {5 * s, 6 * s, 6 * s, 8 * s},
		"no node is paused":              {never, never, 20 * s, 20 * s},
	} {
		bubble.Test(t, func(t *testing.T) {
			client := New(Config{URLs: []string{"http://a", "http://b"}})
			nodes := &holdingNodes{time.Now(), c.pausedAt, c.finalAt}
			client.http.Transport = nodes
			_, err := client.Ask(t.Context(), "Anna, room 7731", "UTC", Options{Wait: 20 * s})
			if took := time.Since(nodes.began); err != nil || took < c.least || took > c.most {
				t.Errorf("%s: %v after %s", name, err, took)
			}
		})
	}
}
