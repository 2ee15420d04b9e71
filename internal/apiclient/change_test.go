package apiclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/lib/apierr"
)

func TestAChangeNamesTheMapThatItFollows(t *testing.T) {
	var version atomic.Int64
	version.Store(6) // the node is behind at first
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.RequestURI() {
		case "/v1/status":
			fmt.Fprintf(w, `{"nodes": [], "map_version": %d}`, version.Add(1))
		case "/v1/settings?lane_size=9&map_version=7":
			refusing(http.StatusConflict, apierr.Conflict)(w, r)
		case "/v1/settings?lane_size=9&map_version=8":
			_, _ = io.WriteString(w, `{"done": true}`)
		default:
			refusing(http.StatusBadRequest, apierr.Invalid)(w, r)
		}
	}))
	defer server.Close()
	if err := New(Config{URLs: []string{server.URL}}).Change(t.Context(), "/v1/settings", url.Values{"lane_size": {"9"}}); err != nil {
		t.Error(err)
	}
}
