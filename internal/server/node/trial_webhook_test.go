package node_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
)

// The receiver refuses every post, so the backup has an event that is still due, and the cluster's further tries measure the time.
func TestATrialPostsNothingToTheWebhook(t *testing.T) {
	t.Parallel()
	posts := map[string]*atomic.Int64{"/cluster": {}, "/trial": {}}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		posts[r.URL.Path].Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(receiver.Close)
	c := start(t, 1, node.Config{Lateness: time.Second, Webhook: receiver.URL + "/cluster", WebhookLeastRoom: 3})
	m := call{id: "hall", relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 6, hit: true, uplink: true}
	var all []batch
	for i := range m.people {
		all = append(all, batch{i, m.reports(i, 0, callSeconds)})
	}
	c.post(must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions())), all)
	c.eventually("the cluster posts", func() bool { return posts["/cluster"].Load() > 0 })

	trial := plan(t, 1, node.Config{Webhook: receiver.URL + "/trial", WebhookLeastRoom: 3})
	check(t, trial.found(c.backupFile(), nil))
	before := posts["/cluster"].Load()
	c.eventually("the cluster posts twice more", func() bool { return posts["/cluster"].Load() >= before+2 })
	if n := posts["/trial"].Load(); n > 0 {
		t.Errorf("the trial has posted %d times", n)
	}
}
