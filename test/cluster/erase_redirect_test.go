package cluster_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
)

// A sign-in proxy in front of the console gives every stranger its own page. No node hears of the command.
func TestAnErasureThatAProxyRedirectsDoesNotSucceed(t *testing.T) {
	t.Parallel()
	for name, turnAway := range map[string]http.HandlerFunc{
		"a redirect": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/sign-in", http.StatusFound) },
		"a page":     func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>Please sign in</html>") },
		"JSON":       func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"sign_in": "/sign-in"}`) },
		"nothing":    func(http.ResponseWriter, *http.Request) {},
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/sign-in" {
				turnAway(w, r)
				return
			}
			fmt.Fprint(w, "<html>Please sign in</html>")
		}))
		for _, args := range [][]string{
			{"erase", "room", "7731"},
			{"erase", "name", "7731", "u-4411"},
			{"erase", "person", "u-4411"},
			{"member", "drain", "a.internal:7700"},
			{"member", "vouch", "a.internal:7700"},
			{"settings", "--set-retention", "30d"},
			{"status"},
			{"backup", filepath.Join(t.TempDir(), "backup.zip")},
			{"ask", "Anna, room 7731, around 20:14"},
		} {
			_, said, code := run(t, []string{"FREEZEFRAME_KEY=an operator's key"}, append(args, "--url", proxy.URL)...)
			if code != 1 || args[0] != "backup" && !strings.Contains(said, "has not reached the cluster") {
				t.Errorf("%s, %v: exit %d, and %q", name, args, code, said)
			}
		}
		proxy.Close()
	}
}
