package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

func TestReportsArePostedWhereAProxyBreaksTheSocket(t *testing.T) {
	for name, proxy := range map[string]http.HandlerFunc{
		"it drops the handshake":           func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"it answers with a server's error": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotImplemented) },
		"it hangs up at the first frame": func(w http.ResponseWriter, r *http.Request) {
			if conn, err := websocket.Accept(w, r, nil); err == nil {
				_, _, _ = conn.Read(r.Context())
				_ = conn.CloseNow()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var saved sync.Map
			routes := http.NewServeMux()
			routes.Handle(wire.Path, proxy)
			routes.HandleFunc("POST /v1/reports", func(w http.ResponseWriter, r *http.Request) {
				var post struct {
					Reports []report.Report `json:"reports"`
				}
				if err := json.UnmarshalRead(r.Body, &post); err != nil {
					t.Error(err)
				}
				for _, one := range post.Reports {
					saved.Store(one.Seq, true)
				}
				fmt.Fprintf(w, `{"saved": %d}`, len(post.Reports))
			})
			server := httptest.NewServer(routes)
			defer server.Close()
			c, err := New(Options{URLs: []string{server.URL}, Token: token})
			check(t, err)
			send(t, c, 5)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			check(t, c.Close(ctx))
			for seq := range int64(6) {
				if _, ok := saved.Load(seq); !ok {
					t.Errorf("report %d was not posted", seq)
				}
			}
		})
	}
}

// The proxy stands for a slow line: it drops any post that such a line would not carry in time.
func TestABacklogGetsThroughALineThatCarriesOnlySmallPosts(t *testing.T) {
	const reports, carried = 400, 6 << 10
	var timed atomic.Bool
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/reports", func(w http.ResponseWriter, r *http.Request) {
		var post struct {
			Reports []report.Report `json:"reports"`
		}
		if r.ContentLength > carried || json.UnmarshalRead(r.Body, &post) != nil {
			panic(http.ErrAbortHandler)
		}
		timed.CompareAndSwap(false, len(post.Reports) == 0)
		fmt.Fprintf(w, `{"saved": %d, "server": %d}`, len(post.Reports), time.Now().UnixMilli())
	})
	server := httptest.NewUnstartedServer(routes)
	defer server.Close()
	c, err := New(Options{URLs: []string{"http://" + server.Listener.Addr().String()}, Token: token})
	check(t, err)
	send(t, c, reports)
	server.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check(t, c.Close(ctx))
	if stats := c.Stats(); stats.Saved != reports+1 || !timed.Load() {
		t.Errorf("%+v, and the time was asked for: %v", stats, timed.Load())
	}
}

func TestPostsGrowOnALongLineAndSettleOnANarrowOne(t *testing.T) {
	for _, c := range []struct {
		roundTrip           time.Duration
		bytesASecond, least int
	}{{3 * time.Second, 1 << 30, mostPostBytes}, {3 * time.Second, 8000, 24_000}, {time.Millisecond, 1000, 6000}} {
		limit := firstPostBytes
		for range 8 {
			took := c.roundTrip + time.Duration(limit)*time.Second/time.Duration(c.bytesASecond)
			if limit = resized(limit, took); took > postPatience {
				t.Errorf("%+v: a post took %v", c, took)
			}
		}
		if limit < c.least {
			t.Errorf("%+v: the limit is %d", c, limit)
		}
	}
}
