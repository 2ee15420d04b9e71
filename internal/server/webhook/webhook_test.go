package webhook

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/diagnosis/incident"
)

var event = &incident.Event{ID: "msg_1", Type: incident.Opened, Incident: incident.Incident{ID: "a", Sentence: `Relay "<fra>"`}}

func deliver(t *testing.T, url string) error {
	t.Helper()
	sender, err := New(url, []string{"old secret", "new secret"})
	if err != nil {
		t.Fatal(err)
	}
	return sender.Deliver(t.Context(), event, func() bool { return true })
}

func TestEitherSecretVerifiesAPostDuringARotation(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for secret, good := range map[string]bool{"old secret": true, "new secret": true, "another cluster's": false} {
			verifier, _ := standard.NewWebhook(Secret(secret, "http://"+r.Host))
			if err := verifier.Verify(body, r.Header); good != (err == nil) {
				t.Errorf("with %s: %v", secret, err)
			}
		}
		former, _ := standard.NewWebhook(Secret("new secret", "http://"+r.Host+"/former"))
		if former.Verify(body, r.Header) == nil {
			t.Error("the secret of another URL verifies the post")
		}
	}))
	defer receiver.Close()
	if err := deliver(t, receiver.URL); err != nil {
		t.Error(err)
	}
}

func TestFailuresFollowNoRedirectAndHideTheURL(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			t.Error("a redirect was followed")
		}
		if r.URL.Query().Has("break") {
			panic(http.ErrAbortHandler)
		}
		http.Redirect(w, r, "/moved", http.StatusFound)
	}))
	url := receiver.URL + "/hook?token=hunter2"
	if err := deliver(t, url); err == nil || !strings.Contains(err.Error(), "302") {
		t.Errorf("a redirect gives %v", err)
	}
	if err := deliver(t, url+"&break=1"); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("a broken connection gives %v", err)
	}
	receiver.Close()
	for _, bad := range []string{"alerts.example.com/hook", "ftp://example.com", "https://", "http://a b"} {
		if CheckURL(bad) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestAnAnswerCanPauseAllPosts(t *testing.T) {
	now := time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		status     int
		retryAfter string
		pause      time.Duration
	}{
		{500, "", 0}, {503, "", 0}, {503, "soon", 0}, {503, "-5", 0}, {503, "Mon, 04 Jan 2027 11:00:00 GMT", 0},
		{503, "120", 2 * time.Minute}, {429, "Mon, 04 Jan 2027 12:10:00 GMT", 10 * time.Minute}, {429, "99999999999999999999", 24 * time.Hour},
		{429, "", 5 * time.Second}, {502, "", 5 * time.Second}, {504, "1", 5 * time.Second}, {410, "", 24 * time.Hour},
	} {
		err := failureOf(&http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.retryAfter}}}, now)
		var pause time.Duration
		if throttled, is := errors.AsType[*monitor.ThrottledError](err); is {
			pause = throttled.Pause
		}
		if err == nil || pause != c.pause {
			t.Errorf("%+v: %v, with a pause of %v", c, err, pause)
		}
	}
}

func TestAnEventThatIsOutdatedOnceTheReceiverIsReachedIsNotSent(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 {
			t.Errorf("the receiver got %s", body)
		}
	}))
	defer receiver.Close()
	sender, err := New(receiver.URL, []string{"secret"})
	if err != nil {
		t.Fatal(err)
	}
	if sender.Deliver(t.Context(), event, func() bool { return false }) == nil {
		t.Error("it counts as delivered")
	}
}
