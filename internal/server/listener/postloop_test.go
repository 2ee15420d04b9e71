package listener

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/wire"
)

// describe answers with what it was asked, and who read the request. It leaves the body of a post with the field Refuse unread.
func describe(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Refuse") != "" {
		http.Error(w, "refused", http.StatusTooManyRequests)
		return
	}
	_, looped := w.(*postAnswer)
	body, err := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %.20q %v loop=%v", r.Method, r.URL.Path, body, err, looped)
}

func rawPost(fields, body string) string {
	return fmt.Sprintf("%sHost: a\r\n%sContent-Length: %d\r\n\r\n%s", postLine, fields, len(body), body)
}

func (c *client) wantBody(want string) {
	c.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	c.check(err)
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !strings.HasPrefix(string(got), want) {
		c.Fatalf("got %q and %v, want %q", got, err, want)
	}
}

func described(body string, looped bool) string {
	return fmt.Sprintf("POST %s %.20q <nil> loop=%v", postPath, body, looped)
}

func (r *rig) looping() *client {
	c := r.connect()
	for _, looped := range []bool{false, true} {
		c.raw([]byte(rawPost("", "a")))
		c.wantBody(described("a", looped))
	}
	return c
}

func TestRequestsAreAnsweredInOrderWhoeverReadsThem(t *testing.T) {
	inner := "GET /inner HTTP/1.1\r\nHost: a\r\n\r\n"
	large := strings.Repeat("x", plainBodyBytes+1)
	exchanges := [][2]string{
		{rawPost("", inner), described(inner, true)},
		{rawPost("Refuse: 1\r\n", inner+strings.Repeat(" ", 9000)), "refused"},
		{rawPost("connection: Keep-Alive\r\n", "b") + "\r\n", described("b", true)},
		{"GET /other HTTP/1.1\r\nHost: a\r\n\r\n", "GET /other"},
		{rawPost("", "c"), described("c", false)},
		{rawPost("", "d"), described("d", true)},
		{postLine + "Host: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\ne\r\n0\r\n\r\n", described("e", false)},
		{rawPost("", "f"), described("f", true)},
		{rawPost("", "g"), described("g", true)},
		{rawPost("Cookie: "+strings.Repeat("k", 5000)+"\r\n", "h"), described("h", true)},
		{rawPost("", "i"), described("i", true)},
		{rawPost("", large), described(large, false)},
		{rawPost("", "j"), described("j", true)},
		{strings.ReplaceAll(rawPost("", "k"), "a\r\n", "a\n"), described("k", true)},
	}
	everyWay(t, Config{Handler: http.HandlerFunc(describe)}, defaults, func(r *rig) {
		c := r.looping()
		for _, e := range exchanges {
			c.raw([]byte(e[0]))
			c.wantBody(e[1])
		}
		c = r.looping()
		var pipelined []byte
		for _, e := range exchanges {
			pipelined = append(pipelined, e[0]...)
		}
		c.raw(pipelined)
		for _, e := range exchanges {
			c.wantBody(e[1])
		}
	})
}

func TestALoopsConnectionCanBecomeAStream(t *testing.T) {
	everyWay(t, Config{Handler: http.HandlerFunc(describe)}, defaults, func(r *rig) {
		c := r.looping()
		if status, _ := c.get(wire.Path, upgradeHeaders); status != http.StatusSwitchingProtocols {
			r.Fatalf("status %d", status)
		}
		c.send(message(hello("1")))
		c.want(wire.Welcome)
	})
}

func TestShutdownLetsALoopsPostFinish(t *testing.T) {
	began, finish := make(chan struct{}), make(chan struct{})
	r := start(t, Config{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Slow") != "" {
			close(began)
			<-finish
		}
		describe(w, r)
	})}, defaults, true)
	idle, busy := r.looping(), r.looping()
	busy.raw([]byte(rawPost("Slow: 1\r\n", "last")))
	<-began
	ended := make(chan error)
	go func() { ended <- r.Shutdown(context.Background()) }()
	if _, err := idle.reader.ReadByte(); err != io.EOF {
		t.Errorf("an idle connection got %v", err)
	}
	select {
	case err := <-ended:
		t.Fatalf("Shutdown did not wait: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	close(finish)
	busy.wantBody(described("last", true))
	r.check(<-ended)
}

// FuzzPlainHead holds that net/http reads whatever the loop takes in the same way.
func FuzzPlainHead(f *testing.F) {
	for _, fields := range []string{
		"", "authorization:  Bearer x \r\n", "Content-Length: 2\r\n", "Transfer-Encoding: chunked\r\n", "A: b\r\n c\r\n", "A : b\r\n", "A: b\nC: d\r\n",
		"Connection: close\r\n", "Expect: 100-continue\r\n", "Pragma: no-cache\r\n", "Host: b\r\n",
	} {
		f.Add([]byte(rawPost(fields, "x")))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		end := bytes.Index(text, endOfHead)
		if end < 0 {
			return
		}
		head, got := text[:end+len(endOfHead)], &http.Request{Method: http.MethodPost, RequestURI: postPath, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}}
		if !readPlainHead(head, got) {
			return
		}
		in := bufio.NewReader(bytes.NewReader(head))
		want, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		if got.Header["Cache-Control"] == nil {
			delete(want.Header, "Cache-Control") // net/http makes one from Pragma
		}
		if in.Buffered() > 0 || !isPlainPost(want) || want.Close || want.ContentLength != got.ContentLength || want.Host != got.Host || !cmp.Equal(want.Header, got.Header) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
