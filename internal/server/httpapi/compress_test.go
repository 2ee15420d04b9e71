package httpapi

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestLargeAnswersAreCompressedForThoseWhoAcceptIt(t *testing.T) {
	for _, c := range []struct {
		accepted string
		size     int
		want     bool
	}{
		{"gzip, deflate, br, zstd", compressFrom, true},
		{"br;q=1.0, GZIP; q=0.05", compressFrom, true},
		{"gzip", compressFrom / 2, false},
		{"", compressFrom, false},
		{"gzip;q=0, br", compressFrom, false},
		{"gzip;q=0.000", compressFrom, false},
		{"x-gzip2", compressFrom, false},
	} {
		r, w, text := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder(), strings.Repeat("x", c.size)
		r.Header.Set("Accept-Encoding", c.accepted)
		err := writeLarge(w, &call{Request: r}, text)
		var body io.Reader = w.Body
		compressed := w.Header().Get("Content-Encoding") == "gzip"
		if err == nil && compressed {
			body, err = gzip.NewReader(body)
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(body); err != nil || compressed != c.want || string(got) != `"`+text+"\"\n" {
			t.Errorf("%+v: %d bytes, compressed: %v, %v", c, len(got), compressed, err)
		}
	}
}
