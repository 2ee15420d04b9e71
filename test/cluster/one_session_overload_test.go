package cluster_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

// A client that lies holds a watermark for no longer than the allowance.
func TestOneSessionsLargePostsDoNotPauseTheAllowance(t *testing.T) {
	const lateness = 3 * time.Second
	c := start(t, launch.Config{Nodes: 1, NodeFlags: []string{"--lateness=" + lateness.String(), "--shards=1"}})
	joined := time.Now().Add(-time.Minute).UnixMilli()
	register := func(room string) string {
		return insist(t, func(ctx context.Context) ([]string, error) {
			return c.Register(ctx, room, []report.Session{{ID: "s", Participant: "u", JoinedAt: joined}})
		})[0]
	}
	token := register("the-liars-room")

	// 31 KB on the wire, and within the limit on a body.
	var body bytes.Buffer
	zipper := gzip.NewWriter(&body)
	_, _ = io.WriteString(zipper, `{"reports": []}`+strings.Repeat(" ", 31<<20))
	check(t, zipper.Close())
	burst := func(ctx context.Context) {
		var posts sync.WaitGroup
		for range 16 {
			posts.Go(func() {
				r, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.Nodes[0].URL+"/v1/reports", bytes.NewReader(body.Bytes()))
				r.Header.Set("Authorization", "Bearer "+token)
				r.Header.Set("Content-Encoding", "gzip")
				if answer, err := http.DefaultClient.Do(r); err == nil {
					answer.Body.Close()
				}
			})
		}
		posts.Wait()
	}
	ctx, stop := context.WithCancel(t.Context())
	var liar sync.WaitGroup
	defer liar.Wait()
	defer stop()
	burst(ctx)
	liar.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			burst(ctx)
		}
	})

	// Somebody else's app has crashed, in another room.
	register("another-room")
	var v *verdict.Verdict
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		v = insist(t, func(ctx context.Context) (*verdict.Verdict, error) {
			return c.Verdict(ctx, "another-room", "u", clock.Span{From: joined, To: joined + 20_000}, apiclient.Options{})
		})
		if v.Status == verdict.Final {
			return
		}
	}
	t.Errorf("after forty allowances, another room's verdict is still %s", v.Status)
}

// A runaway client does not starve other rooms.
func TestOneSessionsStalledPostsDoNotRefuseEveryLargeBody(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1})
	token := insist(t, func(ctx context.Context) ([]string, error) {
		return c.Register(ctx, "the-runaways-room", []report.Session{{ID: "s", Participant: "u"}})
	})[0]
	for range 4 {
		body, upload := io.Pipe()
		defer upload.Close()
		go func() {
			r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Nodes[0].URL+"/v1/reports", body)
			r.Header.Set("Authorization", "Bearer "+token)
			r.Header.Set("Content-Encoding", "gzip")
			if answer, err := http.DefaultClient.Do(r); err == nil {
				answer.Body.Close()
			}
		}()
		zipper := gzip.NewWriter(upload)
		_, _ = io.WriteString(zipper, strings.Repeat(" ", 32<<20-1024))
		_ = zipper.Flush()
	}
	time.Sleep(3 * time.Second) // if the node has not read them by then, the test is only less strict
	sessions := make([]report.Session, 3000)
	for i := range sessions {
		sessions[i] = report.Session{ID: fmt.Sprint("s-", i), Participant: person(i)}
	}
	for {
		switch _, err := c.Register(t.Context(), "keynote", sessions); {
		case err == nil:
			return
		case !apierr.Is(err, apierr.Unavailable): // a slow machine may time out
			t.Fatalf("registering 3,000 sessions at an idle node: %v", err)
		}
	}
}
