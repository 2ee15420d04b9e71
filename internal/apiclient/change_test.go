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

func TestARemovalThatAnEarlierCopyHasMadeSucceeds(t *testing.T) {
	const with, without = `{"nodes": [{"addr": "a"}, {"addr": "b"}], "map_version": %d}`, `{"nodes": [{"addr": "a"}], "map_version": %d}`
	for name, c := range map[string]struct {
		before, after string
		done          bool
	}{
		"the node has left":            {fmt.Sprintf(with, 7), fmt.Sprintf(without, 9), true},
		"it was never a member":        {fmt.Sprintf(without, 7), fmt.Sprintf(without, 9), false},
		"it is still a member":         {fmt.Sprintf(with, 7), fmt.Sprintf(with, 9), false},
		"some have not heard it joins": {fmt.Sprintf(with, 7), fmt.Sprintf(without, 6), false},
	} {
		var posted atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodPost:
				posted.Store(true)
				refusing(http.StatusNotFound, apierr.NotFound)(w, r)
			case posted.Load():
				_, _ = io.WriteString(w, c.after)
			default:
				_, _ = io.WriteString(w, c.before)
			}
		}))
		err := New(Config{URLs: []string{server.URL}}).Dismiss(t.Context(), "b", "/v1/nodes/b/remove", url.Values{})
		if c.done && err != nil || !c.done && !apierr.Is(err, apierr.NotFound) {
			t.Errorf("%s: the removal gave %v", name, err)
		}
		server.Close()
	}
}
