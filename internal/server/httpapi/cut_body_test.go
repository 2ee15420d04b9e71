package httpapi

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Clients end their session at "invalid", so only a body that arrived whole may be called that.
func TestABodyThatIsCutShortIsToBeSentAgain(t *testing.T) {
	b := newRig(t)
	token := b.register("7731", "u-1", "Anna")
	server := httptest.NewServer(b.Server)
	defer server.Close()
	plain := fmt.Sprintf(`{"reports": [{"seq": 0, "t": %d}]}`, opened)
	var buffer bytes.Buffer
	packer := gzip.NewWriter(&buffer)
	_, _ = io.WriteString(packer, plain)
	_ = packer.Close()
	packed := buffer.String()
	sized := func(body string, sent int) string {
		return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body[:sent])
	}
	const gzipped, chunked = "Content-Encoding: gzip\r\n", "Transfer-Encoding: chunked\r\n\r\n"
	for name, test := range map[string]struct {
		rest string
		want int
	}{
		"nothing of it":             {sized(plain, 0), http.StatusServiceUnavailable},
		"a part":                    {sized(plain, 20), http.StatusServiceUnavailable},
		"within a chunk":            {chunked + "ff\r\n" + plain, http.StatusServiceUnavailable},
		"between chunks":            {chunked + "2\r\n{\"\r\n", http.StatusServiceUnavailable},
		"within gzip's header":      {gzipped + sized(packed, 4), http.StatusServiceUnavailable},
		"within gzip's data":        {gzipped + sized(packed, 20), http.StatusServiceUnavailable},
		"all of it":                 {gzipped + sized(packed, len(packed)), http.StatusOK},
		"all of some broken JSON":   {sized(plain[:20], 20), http.StatusBadRequest},
		"all of some broken gzip":   {gzipped + sized(packed[:20], 20), http.StatusBadRequest},
		"all of what is never gzip": {gzipped + sized(plain, len(plain)), http.StatusBadRequest},
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(conn, "POST /v1/reports HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n%s", token, test.rest)
		if test.want != http.StatusOK {
			_ = conn.(*net.TCPConn).CloseWrite()
		}
		got, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(name, err)
		}
		text, _ := io.ReadAll(got.Body)
		_, _ = got.Body.Close(), conn.Close()
		if again := test.want == http.StatusServiceUnavailable; got.StatusCode != test.want || again && (got.Header.Get("Retry-After") == "" || !strings.Contains(string(text), `"unavailable"`)) {
			t.Errorf("%s: got %d %s, want %d", name, got.StatusCode, text, test.want)
		}
	}
}
