package httpapi

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/auth"
)

func TestEveryRouteIsDescribed(t *testing.T) {
	spec, err := description()
	if err != nil {
		t.Fatal(err)
	}
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	described, served := map[string]string{}, map[string]string{}
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			described[method+" "+path] = operation.OperationID
		}
	}
	for _, e := range newRig(t).endpoints() {
		served[e.method+" "+e.path] = e.name
	}
	if diff := cmp.Diff(described, served); diff != "" {
		t.Errorf("-described +served:\n%s", diff)
	}
}

// The description says who may use each route, and the server must agree for every credential.
func TestEachCredentialOpensOnlyItsRoutes(t *testing.T) {
	b := newRig(t)
	spec, _ := description()
	cookie := b.want(http.StatusOK, "POST /auth/session", "", `{"key": "`+b.as(auth.Agent)+`"}`).Header().Get("Set-Cookie")
	valid := map[string]string{
		"backendKey": b.as(auth.Backend), "agentKey": b.as(auth.Agent), "operatorKey": b.as(auth.Operator),
		"monitorKey": b.as(auth.Monitor), "sessionToken": b.register("7731", "u-1", "Anna"),
	}
	invalid := []string{
		"", "guess", b.as(auth.Signing), b.as(auth.Cluster), b.as(auth.Agent) + "x",
		b.Keys.Token(command.Address{}, "u-1", b.Now().Add(-26*time.Hour)),
	}
	for _, e := range b.endpoints() {
		security := spec.Paths.Value(e.path).GetOperation(e.method).Security
		if security == nil {
			security = &spec.Security
		}
		var allowed []string
		for _, way := range *security {
			allowed = slices.AppendSeq(allowed, maps.Keys(way))
		}
		if len(allowed) == 0 {
			if strings.HasPrefix(e.path, "/v1/") && e.path != "/v1/time" {
				t.Errorf("%s is public", e.path)
			}
			continue
		}
		line := e.method + " " + strings.NewReplacer("{profile}", "goroutine", "{", "", "}", "").Replace(e.path)
		for _, secret := range invalid {
			b.want(http.StatusUnauthorized, line, secret, "{}")
		}
		for name, secret := range valid {
			if got := b.do(line, secret, "{}"); got.Code == http.StatusUnauthorized || (got.Code != http.StatusForbidden) != slices.Contains(allowed, name) {
				t.Errorf("%s with %s: got %d, and it is for %v", line, name, got.Code, allowed)
			}
		}
		if got := b.do(line, "", "{}", "Cookie", cookie); (got.Code != http.StatusUnauthorized) != slices.Contains(allowed, "console") {
			t.Errorf("%s signed in: got %d, and it is for %v", line, got.Code, allowed)
		}
	}
}

func TestConsoleSignIn(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	if got := b.want(http.StatusOK, "GET /auth/session", "", ""); got.json["signed_in"] != false || got.json["examples"] != nil {
		t.Errorf("before signing in: %v", got.json)
	}
	b.want(http.StatusUnauthorized, "POST /auth/session", "", `{"key": "guess"}`)
	b.want(http.StatusForbidden, "POST /auth/session", "", `{"key": "`+b.as(auth.Backend)+`"}`)
	b.want(http.StatusNotFound, "GET /auth/login", "", "")

	code := `{"code": "` + b.want(http.StatusOK, "POST /v1/sign-in-codes", b.as(auth.Agent), "").json["code"].(string) + `"}`
	b.want(http.StatusForbidden, "POST /auth/session", "", code, "Sec-Fetch-Site", "cross-site")
	cookie := b.want(http.StatusOK, "POST /auth/session", "", code).Header().Get("Set-Cookie")
	b.want(http.StatusUnauthorized, "POST /auth/session", "", code)
	if got := b.want(http.StatusOK, "GET /auth/session", "", "", "Cookie", cookie); got.json["name"] != "key:first" || got.json["examples"] == nil {
		t.Errorf("signed in: %v", got.json)
	}

	issue := "POST /v1/rooms/7731/issued?participant=u-1&" + span
	b.want(http.StatusForbidden, issue, "", "", "Cookie", cookie, "Sec-Fetch-Site", "same-site")
	b.want(http.StatusOK, issue, "", "", "Cookie", cookie, "Sec-Fetch-Site", "same-origin")
	if gone := b.want(http.StatusOK, "DELETE /auth/session", "", "").Result().Cookies()[0]; gone.MaxAge >= 0 {
		t.Errorf("signing out left %+v", gone)
	}
}

func TestOnlyListedOriginsMaySendReports(t *testing.T) {
	b := newRig(t)
	allowed := func(line, origin string, headers ...string) bool {
		return b.do(line, "", "", append(headers, "Origin", origin)...).Header().Get("Access-Control-Allow-Origin") == origin
	}
	preflight := []string{"Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization,content-type"}
	if !allowed("OPTIONS /v1/reports", "https://app.example", preflight...) || !allowed("POST /v1/reports", "https://app.example") || !allowed("GET /v1/time", "https://app.example") {
		t.Error("the listed origin is refused")
	}
	if allowed("OPTIONS /v1/reports", "https://other.example", preflight...) || allowed("GET /v1/verdict", "https://app.example") {
		t.Error("another origin, or another route, is allowed")
	}
}

func TestAuditLogSaysWhoLookedUpWhom(t *testing.T) {
	b := newRig(t)
	b.fillRoom()
	b.want(http.StatusOK, "GET /v1/verdict?q=Kowalska,+room+7731,+around+20:12", b.as(auth.Agent), "")
	b.want(http.StatusNotFound, "GET /v1/rooms/7731/verdict?participant=Anna+Kowalska&"+span, b.as(auth.Agent), "")
	b.want(http.StatusNotFound, "GET /v1/rooms/Anna%20Kowalska/names", b.as(auth.Agent), "")
	b.want(http.StatusBadRequest, "GET /v1/rooms/Anna%20Kowalska/verdict?participant=Anna+Kowalska", b.as(auth.Agent), "")
	b.register("a\nb", "u-1", "Anna Kowalska")
	b.want(http.StatusOK, "GET /v1/rooms/a%0Ab/names", b.as(auth.Agent), "")
	b.want(http.StatusForbidden, "DELETE /v1/rooms/7731", b.as(auth.Agent), "")
	b.want(http.StatusUnauthorized, "GET /v1/verdict?q=x", "guess", "")
	const head = `{"v":1,"time":"2027-01-04T21:12:00Z","who":"key:first","role":"agent","address":"192.0.2.1:1234",`
	want := head + `"action":"ask","room":"7731","participant":"u-1","from":1799093400000,"to":1799093700000,"outcome":"ok"}` + "\n" +
		head + `"action":"verdict","room":"7731","from":1799093520000,"to":1799093580000,"outcome":"unknown_participant"}` + "\n" +
		head + `"action":"names","outcome":"unknown_room"}` + "\n" +
		head + `"action":"verdict","outcome":"invalid"}` + "\n" +
		head + `"action":"names","room":"a\nb","outcome":"ok"}` + "\n" +
		head + `"action":"erase_room","outcome":"forbidden"}` + "\n"
	b.Audit.Drain(time.Minute)
	if diff := cmp.Diff(want, b.log.String()); diff != "" {
		t.Error(diff)
	}
}

func TestTheCookieIsSecureBehindAProxyThatEndsTLS(t *testing.T) {
	b := newRig(t)
	for _, header := range [][]string{{"Origin", "https://support.example"}, {"X-Forwarded-Proto", "https"}, {"Origin", "http://127.0.0.1:7400"}} {
		got := b.want(http.StatusOK, "POST /auth/session", "", `{"key": "`+b.as(auth.Agent)+`"}`, append(header, "Sec-Fetch-Site", "same-origin")...)
		if cookie := got.Result().Cookies()[0]; cookie.Secure != strings.HasPrefix(header[1], "https") {
			t.Errorf("with %v, Secure is %v", header, cookie.Secure)
		}
	}
}

func TestABodyMayStartWithAByteOrderMark(t *testing.T) {
	b := newRig(t)
	r := httptest.NewRequest(http.MethodPost, "/v1/rooms/1/sessions", strings.NewReader("\ufeff"+`{"sessions": [{"session": "s", "participant": "u"}]}`))
	r.Header.Set("Authorization", "Bearer "+b.as(auth.Backend))
	got := httptest.NewRecorder()
	b.ServeHTTP(got, r)
	if got.Code != http.StatusOK {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}
