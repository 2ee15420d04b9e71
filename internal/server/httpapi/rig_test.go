package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
)

// opened is when the test's rooms open: 2027-01-04 20:12 UTC.
const opened = 1_799_093_520_000

var (
	span = fmt.Sprintf("from=%d&to=%d", opened, opened+60_000)

	description = sync.OnceValues(func() (*openapi3.T, error) { return openapi3.NewLoader().LoadFromData(openAPI) })
)

// rig is a Server on a fake cluster. It holds every answer, and every request that succeeds, against openapi.yaml.
type rig struct {
	*Server
	t       testing.TB
	cluster *fake
	keys    *auth.File
	log     bytes.Buffer
}

func newRig(t testing.TB) *rig {
	now := func() time.Time { return time.UnixMilli(opened).Add(time.Hour) }
	b := &rig{t: t, cluster: newFake(), keys: auth.NewFile(now())}
	keys := auth.NewKeys(b.keys)
	b.Server = New(Config{
		Rooms: b.cluster, Reports: b.cluster, Eraser: b.cluster, Cluster: b.cluster, Ready: func() error { return nil },
		Keys: keys, SignIn: auth.NewConsole(keys, false), Audit: audit.New(&b.log),
		Origins: []string{"https://app.example"}, Examples: []string{"Anna, room 7731"}, Now: now,
		Page: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "the page") }),
	})
	return b
}

type reply struct {
	*httptest.ResponseRecorder
	json map[string]any
}

func (r reply) error(field string) string {
	e, _ := r.json["error"].(map[string]any)
	text, _ := e[field].(string)
	return text
}

func (b *rig) as(role auth.Role) string { return b.keys.Secret(role) }

// do sends a request such as "GET /readyz", with headers as names and values in turn.
func (b *rig) do(line, secret, body string, headers ...string) reply {
	b.t.Helper()
	method, target, _ := strings.Cut(line, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	if secret != "" {
		r.Header.Set("Authorization", "Bearer "+secret)
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	got := reply{ResponseRecorder: httptest.NewRecorder()}
	b.ServeHTTP(got, r)
	_ = json.Unmarshal(got.Body.Bytes(), &got.json)
	r.Body = io.NopCloser(strings.NewReader(body))
	b.checkDescribed(r, got)
	return got
}

func (b *rig) want(status int, line, secret, body string, headers ...string) reply {
	b.t.Helper()
	got := b.do(line, secret, body, headers...)
	if got.Code != status {
		b.t.Fatalf("%.200s: got %d %.300s, want %d", line, got.Code, got.Body, status)
	}
	return got
}

func (b *rig) checkDescribed(r *http.Request, got reply) {
	b.t.Helper()
	spec, err := description()
	if err != nil {
		b.t.Fatal(err)
	}
	_, path, _ := strings.Cut(r.Pattern, " ")
	item := spec.Paths.Value(path)
	if item == nil || item.GetOperation(r.Method) == nil {
		return // TestEveryRouteIsDescribed checks that this is no route
	}
	in := &openapi3filter.RequestValidationInput{
		Request: r, PathParams: map[string]string{},
		Route:   &routers.Route{Spec: spec, Path: path, PathItem: item, Method: r.Method, Operation: item.GetOperation(r.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, ExcludeRequestBody: r.Header.Get("Content-Encoding") != ""},
	}
	for _, name := range []string{"room", "participant", "id", "node", "action", "profile"} {
		in.PathParams[name] = r.PathValue(name)
	}
	if err := openapi3filter.ValidateRequest(r.Context(), in); got.Code == http.StatusOK && err != nil {
		b.t.Errorf("%s took a request that is not as described: %.500v", r.Pattern, err)
	}
	out := &openapi3filter.ResponseValidationInput{RequestValidationInput: in, Status: got.Code, Header: got.Header(), Options: in.Options}
	if err := openapi3filter.ValidateResponse(r.Context(), out.SetBodyBytes(got.Body.Bytes())); err != nil {
		b.t.Errorf("%s gave an answer that is not as described: %.500v", r.Pattern, err)
	}
}

// register returns the token of a session whose participant has the same id.
func (b *rig) register(room, id, name string) string {
	b.t.Helper()
	body := fmt.Sprintf(`{"sessions": [{"session": %q, "participant": %q, "name": %q, "joined_at": %d}]}`, id, id, name, opened)
	got := b.want(http.StatusOK, "POST "+apiclient.RoomPath(room)+"/sessions", b.as(auth.Backend), body)
	return got.json["sessions"].([]any)[0].(map[string]any)["token"].(string)
}

// fillRoom gives room 7731 a minute in which the host sends nothing for five seconds.
func (b *rig) fillRoom() {
	b.t.Helper()
	for id, name := range map[string]string{"host": "Hal", "u-1": "Anna Kowalska", "u-2": "Anna Berg", "=1+1": "Bo", "u-4": "Cy"} {
		b.fillSession(id, name)
	}
}

func (b *rig) fillSession(id, name string) {
	b.t.Helper()
	var reports []string
	for seq := range 60 {
		t, packets, frames, frozen := opened+1000*(seq+1), 200, 30, 0
		if seq >= 30 && seq < 35 {
			packets, frames = 0, 0
		} else if seq == 35 {
			frozen = 5000
		}
		track := fmt.Sprintf(`"received": [{"track": "cam", "from": "host", "kind": "video", "packets": %d, "frames_decoded": %d, "freeze_ms": %d}]`, packets, frames, frozen)
		if id == "host" {
			track = fmt.Sprintf(`"sent": [{"track": "cam", "kind": "video", "packets": 200, "lost": %d, "frames": 30}]`, 200-packets)
		}
		reports = append(reports, fmt.Sprintf(`{"seq": %d, "t": %d, "clock": [{"sent": %[2]d, "server": %[2]d, "received": %[2]d}], "relay": "fra-3", %s}`, seq, t, track))
	}
	b.want(http.StatusOK, "POST /v1/reports", b.register("7731", id, name), `{"reports": [`+strings.Join(reports, ",")+`]}`)
}
