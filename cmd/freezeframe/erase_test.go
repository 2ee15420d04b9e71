package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestAnErasureIsRepeatedWhileTheClusterAsksForThat(t *testing.T) {
	var calls atomic.Int32
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_, _ = io.WriteString(w, `{"done": true}`)
	}))
	defer busy.Close()
	client := apiclient.New(apiclient.Config{URLs: []string{busy.URL}})
	if err := insist(t.Context(), func() error { return client.EraseName(t.Context(), "7731", "u-1") }); err != nil {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}

func TestAnErasureIsGivenUpInTheEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for retryAfter, want := range map[time.Duration]time.Duration{0: 0, time.Second: erasePatience} {
			began := time.Now()
			err := insist(t.Context(), func() error {
				return &apiclient.Error{RetryAfter: retryAfter, Refusal: apierr.New(apierr.Unavailable, "no")}
			})
			if took := time.Since(began); err == nil || took != want {
				t.Errorf("with Retry-After %v it gives %v after %v", retryAfter, err, took)
			}
		}
	})
}

// A node that has started while its peers are down gives no time, and refuses the erasure. Both work once the peers are back.
func TestARoomsErasureIsRepeatedThoughTheClusterGaveNoTimeAtFirst(t *testing.T) {
	var tries atomic.Int32
	var firstAt, since atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch now := time.Now().UnixMilli(); {
		case r.Method == http.MethodGet && tries.Load() > 0:
			fmt.Fprintf(w, `{"server": %d}`, now)
		case r.Method == http.MethodDelete && tries.Add(1) > 1:
			given, _ := strconv.ParseInt(r.FormValue("since"), 10, 64) // it stays 0 if it is missing
			since.Store(given)
			_, _ = io.WriteString(w, `{"done": true}`)
		default:
			firstAt.Store(now)
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer node.Close()
	if err := eraseRoom(t.Context(), apiclient.New(apiclient.Config{URLs: []string{node.URL}}), "7731"); err != nil {
		t.Fatalf("after %d tries: %v", tries.Load(), err)
	}
	// Both times are cut to whole milliseconds.
	if since.Load() == 0 || since.Load() > firstAt.Load()+1 {
		t.Errorf("the first try came at %d, and the second spares only a meeting that began after %d", firstAt.Load(), since.Load())
	}
}
