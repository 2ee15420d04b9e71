package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/freezeframe/internal/tools/launch"
)

func TestACopiedCookieEndsWithItsSignOut(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3})
	// session returns the answer's body, and its cookie.
	session := func(node int, method, cookie string) (text, set string) {
		eventually(t, "an answer", func() error {
			r, err := http.NewRequestWithContext(t.Context(), method, c.Nodes[node].URL+"/auth/session", strings.NewReader(`{"key": "`+c.AgentKey+`"}`))
			check(t, err)
			r.Header.Set("Cookie", cookie)
			answer, err := http.DefaultClient.Do(r)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			if text, set = string(body), answer.Header.Get("Set-Cookie"); answer.StatusCode != http.StatusOK {
				return fmt.Errorf("%s", text)
			}
			return err
		})
		return text, set
	}
	_, ended := session(0, http.MethodPost, "")
	_, colleagues := session(0, http.MethodPost, "")
	eventually(t, "the sign-out to be recorded", func() error {
		if got, _ := session(1, http.MethodDelete, ended); strings.Contains(got, `"revocation_owed":true`) {
			return fmt.Errorf("%s", got)
		}
		return nil
	})
	for _, when := range []string{"at once", "after a crash of every node"} {
		for node := range 3 {
			for cookie, want := range map[string]string{ended: `"signed_in":false`, colleagues: `"signed_in":true`} {
				if got, _ := session(node, http.MethodGet, cookie); !strings.Contains(got, want) {
					t.Fatalf("%s, node %d: got %s, want %s", when, node, got, want)
				}
			}
		}
		for node := range 3 {
			c.Kill(node)
		}
		c.restart(0, 1, 2)
	}
}
