package apiclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// firstNodes counts, by node, how many of twelve calls at one time begin with it.
func firstNodes(c *Client, now time.Time) map[string]int {
	counts := map[string]int{}
	for range 12 {
		counts[c.nodes(now)[0]]++
	}
	return counts
}

func TestNoCallBeginsWithANodeThatHasJustHung(t *testing.T) {
	hangs := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer hangs.Close()
	answers := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"server": 7}`) }))
	defer answers.Close()
	client, began := New(Config{URLs: []string{hangs.URL, answers.URL}}), time.Now()
	if _, err := client.Time(t.Context()); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(map[string]int{answers.URL: 12}, firstNodes(client, began)); diff != "" {
		t.Error(diff)
	}
}

func TestASilentNodeGetsOneCallAtATimeUntilItAnswers(t *testing.T) {
	client, now := New(Config{URLs: []string{"a", "b", "c"}}), time.Unix(1000, 0)
	expect := func(when string, want map[string]int) {
		t.Helper()
		client.turn.Store(0)
		if diff := cmp.Diff(want, firstNodes(client, now)); diff != "" {
			t.Errorf("%s: %s", when, diff)
		}
	}
	client.health["a"].findSilent(0, now)
	expect("while it is passed over", map[string]int{"b": 6, "c": 6})
	now = now.Add(passOverFor)
	expect("after that", map[string]int{"a": 1, "b": 6, "c": 5})
	client.health["a"].noteAnswer()
	client.health["a"].findSilent(0, now)
	expect("once it has answered", map[string]int{"a": 4, "b": 4, "c": 4})

	for _, node := range client.health {
		node.findSilent(node.answered(), now)
	}
	if nodes := client.nodes(now); len(nodes) != maxTries {
		t.Errorf("with all silent, a call tries %v", nodes)
	}
}
