package client

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/ingest/ingesttest"
)

func TestASiteThatAsksForAnHoursWaitKeepsTheClientFromNoOther(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.Header().Set("Retry-After", "3600")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer down.Close()
	var shards ingesttest.Shards
	var once sync.Once
	// It refuses its first client, so that this meets the other site wherever it begins.
	up, _ := serve(t, &shards, func() (err error) {
		once.Do(func() { err = http.ErrServerClosed })
		return err
	})
	c, err := New(Options{URLs: []string{down.URL, up}, Token: token})
	check(t, err)
	send(t, c, 3)
	closeAndCompare(t, c, &shards, 0)
	if asked.Load() > 1 {
		t.Errorf("the site that is down was asked %d times", asked.Load())
	}
}
