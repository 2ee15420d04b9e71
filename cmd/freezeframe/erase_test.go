package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/audit"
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
	if err := eraseAgain(t.Context(), client, []audit.Entry{{Room: "7731", Time: time.Now()}}, io.Discard); err != nil {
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

func TestARepeatThatKeepsFailingHoldsUpNoOther(t *testing.T) {
	var erased atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "7731") {
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"error": {"code": "unavailable", "message": "the archive does not answer"}}`)
			return
		}
		erased.Store(true)
		_, _ = io.WriteString(w, `{"done": true}`)
	}))
	defer node.Close()
	erasures := []audit.Entry{{Room: "7731", Time: time.Now()}, {Room: "8842", Participant: "u-1", Time: time.Now()}}
	err := eraseAgain(t.Context(), apiclient.New(apiclient.Config{URLs: []string{node.URL}}), erasures, io.Discard)
	if !erased.Load() || err == nil || !strings.Contains(err.Error(), "7731") {
		t.Errorf("that the name was erased is %v, and the command gives %v", erased.Load(), err)
	}
}
