package cluster_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/launch"
)

// cuttingProxy answers as HTTP/1.0 does, where only the connection's end ends a body. It sends as much of each body as keep says.
func cuttingProxy(t *testing.T, upstream string, keep func(body []byte) int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(conn net.Conn) {
		defer conn.Close()
		in, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		out, _ := http.NewRequestWithContext(t.Context(), in.Method, upstream+in.RequestURI, nil)
		out.Header.Set("Authorization", in.Header.Get("Authorization"))
		if response, err := http.DefaultClient.Do(out); err == nil {
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			_, _ = io.WriteString(conn, "HTTP/1.0 "+response.Status+"\r\n\r\n"+string(body[:keep(body)]))
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go relay(conn)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestABodyThatIsCutOffBehindAProxyIsNoticed(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1})
	r, dir := c.openRoom("7731", 3), t.TempDir()
	r.sendAll(roomSeconds)
	whole := cuttingProxy(t, c.Nodes[0].URL, func(body []byte) int { return len(body) })
	lineEnd := func(body []byte) int { return strings.LastIndexByte(string(body[:len(body)/2]), '\n') + 1 }
	cut := cuttingProxy(t, c.Nodes[0].URL, func(body []byte) int { return lineEnd(body) + 30 })
	cutAtALinesEnd := cuttingProxy(t, c.Nodes[0].URL, lineEnd)

	backup, keys := filepath.Join(dir, "backup.zip"), filepath.Join(c.Dir, "keys.json")
	_, stderr, code := run(t, nil, "backup", backup, "--url", cut, "--keys", keys)
	if left, _ := os.ReadDir(dir); code == 0 || len(left) > 0 || !strings.Contains(stderr, "cut short") {
		t.Errorf("a backup that was cut off exits with %d, and leaves %v: %s", code, left, stderr)
	}
	mustRun(t, "backup", backup, "--url", whole, "--keys", keys)

	tickets, export := filepath.Join(dir, "tickets.jsonl"), filepath.Join(dir, "export.jsonl")
	check(t, os.WriteFile(tickets, []byte(`{"text":"`+r.ticket()+`"}`), 0o600))
	for url, want := range map[string]error{whole: nil, cut: recording.ErrCutShort, cutAtALinesEnd: recording.ErrCutShort} {
		body, err := c.at(url).Export(t.Context(), r.id, clock.Always)
		check(t, err)
		text, err := io.ReadAll(body)
		check(t, errors.Join(body.Close(), os.WriteFile(export, text, 0o600)))
		_, stderr, code := run(t, nil, "diagnose", export, "--tickets", tickets)
		if !errors.Is(err, want) || (code == 0) != (url != cut) || strings.Contains(stderr, "cut off") != (want != nil) {
			t.Errorf("the download gave %v, want %v; diagnose exits with %d: %s", err, want, code, stderr)
		}
	}
}
