package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"example.com/freezeframe/internal/server/auth"
)

// signInAndLoseTheProcess returns a server that has taken the place of one which reached nobody, a copy of a sign-in's cookie,
// and the cookie that the browser has kept.
func signInAndLoseTheProcess(t *testing.T, signsOut bool) (b *rig, copied, kept string) {
	b = newRig(t)
	successor := New(b.Config)
	cutOff := &forgetful{fake: b.cluster}
	b.Rooms = cutOff
	answer := b.want(http.StatusOK, "POST /auth/session", "", `{"key": "`+b.as(auth.Agent)+`"}`)
	copied, _, _ = strings.Cut(answer.Header().Get("Set-Cookie"), ";")
	cutOff.down.Store(true)
	if signsOut {
		answer = b.want(http.StatusOK, "DELETE /auth/session", "", "", "Cookie", copied)
	}
	set := answer.Header().Values("Set-Cookie")
	kept, _, _ = strings.Cut(set[len(set)-1], ";")
	b.Server = successor
	b.SignIn = auth.NewConsole(b.Keys, false)
	return b, copied, kept
}

func TestTheBrowserFinishesASignOutThatEveryProcessHasLost(t *testing.T) {
	b, copied, kept := signInAndLoseTheProcess(t, true)
	b.want(http.StatusUnauthorized, "GET /v1/relays", "", "", "Cookie", kept)
	if got := b.want(http.StatusOK, "GET /auth/session", "", "", "Cookie", kept); !strings.Contains(got.Header().Get("Set-Cookie"), "Max-Age=0") {
		t.Error("the browser keeps a sign-out that has been recorded")
	}
	b.want(http.StatusUnauthorized, "GET /v1/relays", "", "", "Cookie", copied)
}

// The two histories are twins: the successor has the same state and gets the same request. So the copy of the cookie works in both,
// but only until the sign-out is recorded. See journal/bugs/sign-out-in-an-outage.md.
func TestACopiedCookieWorksOnlyUntilASignOutInAnOutageIsRecorded(t *testing.T) {
	for signsOut, afterwards := range map[bool]int{false: http.StatusOK, true: http.StatusUnauthorized} {
		b, copied, kept := signInAndLoseTheProcess(t, signsOut)
		b.want(http.StatusOK, "GET /v1/relays", "", "", "Cookie", copied)
		b.want(http.StatusOK, "GET /auth/session", "", "", "Cookie", kept)
		b.want(afterwards, "GET /v1/relays", "", "", "Cookie", copied)
	}
}
