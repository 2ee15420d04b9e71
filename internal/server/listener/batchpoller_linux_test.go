package listener

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/wire"
)

// echo answers with the request's body, and tells in headers how its connection stood.
func echo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Rested", fmt.Sprint(Rested(r.Context())))
	w.Header().Set("Dozing", fmt.Sprint(socketOf(r.Context()).Conn.(*batchConn).awake() == nil))
	body, _ := io.ReadAll(r.Body)
	if string(body) == "wait" {
		<-r.Context().Done()
	}
	_, _ = w.Write(body)
}

func postOf(body string) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: reports.example\r\nContent-Length: %d\r\n\r\n%s", postPath, len(body), body)
}

func (c *client) wantEcho(body string, rested, batched bool) {
	c.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	c.check(err)
	got, err := io.ReadAll(response.Body)
	c.check(err)
	c.check(response.Body.Close())
	if string(got) != body || response.Header.Get("Rested") != fmt.Sprint(rested) || response.Header.Get("Dozing") != fmt.Sprint(batched) {
		c.Fatalf("got %d bytes and %v, want %d bytes, rested %v and dozing %v", len(got), response.Header, len(body), rested, batched)
	}
}

func (c *client) postRested(body string, rested, batched bool) {
	c.Helper()
	time.Sleep(restedAfter + 50*time.Millisecond)
	c.raw(postOf(body))
	c.wantEcho(body, rested, batched)
}

func (r *rig) batched() *client {
	r.Helper()
	c := r.connect()
	c.postRested("first", false, false)
	c.postRested("second", true, false)
	c.postRested("third", true, true)
	return c
}

func (r *rig) batchPollers() int {
	r.batchPoller.mu.Lock()
	defer r.batchPoller.mu.Unlock()
	return len(r.batchPoller.sockets)
}

func (c *client) wantHungUp() {
	c.Helper()
	if _, err := c.reader.ReadByte(); err == nil || strings.Contains(err.Error(), "timeout") {
		c.Fatalf("the connection is still open: %v", err)
	}
}

func TestABatchedConnectionIsAnyOther(t *testing.T) {
	for name, then := range map[string]func(c *client){
		"a post in pieces": func(c *client) {
			c.tcp.piece = 7
			c.postRested("in pieces", true, true)
		},
		"a post of several reads": func(c *client) { c.postRested(strings.Repeat("x", batchBytes), true, true) },
		"a large post wakes it": func(c *client) {
			c.postRested(strings.Repeat("x", 8<<20), true, false)
			c.postRested("small again", true, true)
		},
		"another route wakes it": func(c *client) {
			if _, header := c.get("/v1/time", ""); header.Get("Dozing") != "false" || header.Get("Rested") != "false" {
				c.Fatal(header)
			}
			c.postRested("first again", false, false)
		},
		"it becomes a stream": func(c *client) {
			if status, _ := c.get(wire.Path, upgradeHeaders); status != http.StatusSwitchingProtocols {
				c.Fatalf("status %d", status)
			}
		},
		"its client leaves": func(c *client) {
			c.check(c.tcp.Close())
			c.eventually("it is closed", func() bool { return c.batchPollers() == 0 })
		},
		"its client leaves during a request": func(c *client) {
			time.Sleep(restedAfter + 50*time.Millisecond)
			c.raw(postOf("wait"))
			c.check(c.tcp.Close())
			c.eventually("it is closed", func() bool { return c.batchPollers() == 0 })
		},
		"its client leaves during an upload": func(c *client) {
			time.Sleep(restedAfter + 50*time.Millisecond)
			post := postOf("cut short")
			c.raw(post[:len(post)-2])
			c.check(c.tcp.Close())
			c.eventually("it is closed", func() bool { return c.batchPollers() == 0 })
		},
		"the server shuts down": func(c *client) {
			c.check(c.Shutdown(context.Background()))
			c.wantHungUp()
		},
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/tls=", secure), func(t *testing.T) {
				t.Parallel()
				then(start(t, Config{Handler: http.HandlerFunc(echo)}, defaults, secure).batched())
			})
		}
	}
}

func TestAPostRightAfterAnAnswerIsNotRested(t *testing.T) {
	s := &socket{rhythm: rhythm{answered: time.Now().Add(time.Hour), rested: 5}}
	r, _ := http.NewRequestWithContext(withSocket(t.Context(), s), http.MethodPost, postPath, strings.NewReader("{}"))
	New(Config{Handler: http.NotFoundHandler()}).servePost(httptest.NewRecorder(), r)
	if s.rested != 0 {
		t.Errorf("%+v", s.rhythm)
	}
}

func TestABatchedConnectionTimesOut(t *testing.T) {
	t.Parallel()
	config := Config{Handler: http.HandlerFunc(echo), timeouts: never}
	config.timeouts.hello, config.timeouts.idle = 8*time.Second, 5*time.Second
	r := start(t, config, defaults, false)
	r.batched().wantHungUp()
	r.eventually("it is forgotten", func() bool { return r.batchPollers() == 0 })
}
