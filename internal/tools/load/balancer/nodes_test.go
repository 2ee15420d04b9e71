package balancer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
)

func TestLostNodesLeaveTheTurnAndComeBack(t *testing.T) {
	var lost atomic.Bool
	var urls []string
	for i := range 5 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if i < 3 && lost.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(w, `{"ready": true, "server": 1}`)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	nodes := NewNodes(apiclient.Config{URLs: urls})
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	changes := make(chan []string)
	watching.Go(func() {
		nodes.Watch(ctx, time.Millisecond, func(inTurn []string) {
			select {
			case changes <- inTurn:
			case <-ctx.Done():
			}
		})
	})
	await := func(want []string) {
		for got := []string(nil); !slices.Equal(got, want); {
			select {
			case got = <-changes:
			case <-ctx.Done():
				t.Fatalf("%v are in turn, not %v", got, want)
			}
		}
	}
	lost.Store(true)
	await(urls[3:])
	// Without the balancer, the first call would try just the three that are lost.
	for range urls {
		if _, err := nodes.Client().Time(ctx); err != nil {
			t.Fatal(err)
		}
	}
	lost.Store(false)
	await(urls)
}

func TestASingleCallTriesOneNodeAndEachInTurn(t *testing.T) {
	var calls [3]atomic.Int64
	var urls []string
	for i := range calls {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			calls[i].Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	nodes := NewNodes(apiclient.Config{URLs: urls})
	defer nodes.Close()
	for range 2 * len(urls) {
		if _, err := nodes.Single().Time(t.Context()); err == nil {
			t.Error("a refusal was hidden")
		}
	}
	for i := range calls {
		if got := calls[i].Load(); got != 2 {
			t.Errorf("node %d got %d calls", i, got)
		}
	}
}
