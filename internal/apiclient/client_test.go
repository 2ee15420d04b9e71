package apiclient

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

func refusing(status int, code apierr.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, `{"error": {"code": "`+string(code)+`", "message": "why"}}`)
	}
}

func TestCallsOutliveAnyNodeThatDoesNotAnswer(t *testing.T) {
	answers := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"server": 7}`) }
	hangs := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	dies := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	busy, unknown := refusing(http.StatusTooManyRequests, apierr.Overloaded), refusing(http.StatusNotFound, apierr.UnknownRoom)
	for name, test := range map[string]struct {
		nodes []http.HandlerFunc
		want  apierr.Code
	}{
		"one hangs":                     {nodes: []http.HandlerFunc{hangs, answers}},
		"one is dead and one is busy":   {nodes: []http.HandlerFunc{dies, busy, answers}},
		"a lasting refusal is final":    {nodes: []http.HandlerFunc{unknown, hangs}, want: apierr.UnknownRoom},
		"a reason beats a dead silence": {nodes: []http.HandlerFunc{busy, dies}, want: apierr.Overloaded},
	} {
		t.Run(name, func(t *testing.T) {
			var config Config
			for _, node := range test.nodes {
				server := httptest.NewServer(node)
				defer server.Close()
				config.URLs = append(config.URLs, server.URL)
			}
			got, err := New(config).Time(t.Context())
			if test.want == "" {
				if got != 7 || err != nil {
					t.Errorf("got %d, %v", got, err)
				}
				return
			}
			e, _ := errors.AsType[*Error](err)
			if !apierr.Is(err, test.want) || e.RetryAfter != 2*time.Second || Temporary(err) != (test.want == apierr.Overloaded) {
				t.Errorf("got %#v", err)
			}
		})
	}
}

func TestAnOverloadedClusterGetsFewRepeats(t *testing.T) {
	const asked = 500
	var config Config
	var calls atomic.Int64
	for range maxTries {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			calls.Add(1)
			refusing(http.StatusTooManyRequests, apierr.Overloaded)(w, r)
		}))
		defer server.Close()
		config.URLs = append(config.URLs, server.URL)
	}
	client := New(config)
	for range asked {
		if _, err := client.Time(t.Context()); !apierr.Is(err, apierr.Overloaded) {
			t.Fatal(err)
		}
	}
	if calls.Load() > asked*5/4 {
		t.Errorf("%d questions took %d calls", asked, calls.Load())
	}
}
