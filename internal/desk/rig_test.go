package desk_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/desk"
	"example.com/freezeframe/internal/desk/desktest"
	"example.com/freezeframe/internal/desk/intercom"
	"example.com/freezeframe/internal/desk/vendorapi"
	"example.com/freezeframe/internal/desk/zendesk"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

const (
	console    = "https://console.example"
	webhookURL = "http://desk.example/webhook"
)

var anna = desktest.Customer{Name: "Anna Kowalska", ExternalID: "u-4411", Zone: "Eastern Time (US & Canada)"}

var complaint = desktest.Ticket{Customer: anna, Subject: "Frozen video", Body: "It froze at 20:14."}

// rig is a desk between a stand-in and a scripted cluster, on simulated time and a disk that loses what was not synced.
type rig struct {
	*desktest.StandIn
	t      *testing.T
	vendor string
	// These are set before start.
	limit, callsPerMinute int
	judge                 func(apiclient.Ticket) (*verdict.Verdict, error)
	// hold answers an exact ticket that asks to wait.
	hold func(context.Context, time.Duration) (*verdict.Verdict, error)
	// network stands between the desk and the vendor. serve passes a request on.
	network func(r *http.Request, serve func() *http.Response) (*http.Response, error)
	// crashAt is the step at which the power is cut. A step is a write or a sync of the disk, or either end of a call.
	crashAt int

	mu    sync.Mutex
	disk  *vfs.MemFS
	life  *life
	steps int
	asked []apiclient.Ticket
}

// life is one run of the process. Once it is dead, nothing that it does has any effect.
type life struct {
	handler http.Handler
	dead    bool
	stop    func()
}

func forEachVendor(t *testing.T, test func(*rig)) {
	for _, vendor := range []string{"zendesk", "intercom"} {
		t.Run(vendor, func(t *testing.T) { withRig(t, vendor, test) })
	}
}

func withRig(t *testing.T, vendor string, test func(*rig)) {
	bubble.Test(t, func(t *testing.T) {
		r := &rig{t: t, vendor: vendor, limit: 100_000, callsPerMinute: 200, StandIn: desktest.Zendesk(), disk: vfs.NewCrashableMem()}
		if vendor == "intercom" {
			r.StandIn, r.callsPerMinute = desktest.Intercom(), 9000
		}
		r.judge = func(apiclient.Ticket) (*verdict.Verdict, error) { return found(verdict.Viewer, verdict.Final), nil }
		r.network = func(_ *http.Request, serve func() *http.Response) (*http.Response, error) { return serve(), nil }
		defer r.stop()
		test(r)
	})
}

// sized gives the smaller size to short runs, which are those with the race detector.
func sized(full, short int) int {
	if testing.Short() {
		return short
	}
	return full
}

func found(side verdict.Side, status verdict.Status) *verdict.Verdict {
	return &verdict.Verdict{
		Sentence: "It was the " + string(side) + ".", Blame: verdict.Blame{Side: side}, Status: status, Digest: time.Now().String(),
		Reading: &verdict.Reading{Text: "Anna, room 7731", Room: "7731", Participant: "u-4411", From: 60_000, To: 120_000, Zone: "America/New_York"},
	}
}

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

type cluster struct {
	ask  func(apiclient.Ticket) (*verdict.Verdict, error)
	hold func(context.Context, time.Duration) (*verdict.Verdict, error)
}

func (c cluster) AskTicket(_ context.Context, t apiclient.Ticket) (*verdict.Verdict, error) {
	return c.ask(t)
}

func (c cluster) Verdict(ctx context.Context, _, _ string, _ clock.Span, opt apiclient.Options) (*verdict.Verdict, error) {
	if c.hold == nil {
		return nil, &apiclient.Error{Status: http.StatusNotFound, Refusal: apierr.New(apierr.NotFound, "the test has no exact tickets")}
	}
	return c.hold(ctx, opt.Wait)
}

func serve(handler http.Handler, r *http.Request) *http.Response {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, r)
	return recorder.Result()
}

var errDead = errors.New("the process is dead")

// step counts one, and reports whether the process is alive after it.
func (r *rig) step(l *life) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !l.dead {
		r.steps++
		if r.steps == r.crashAt {
			r.cutPower(l)
		}
	}
	return !l.dead
}

func (r *rig) cutPower(l *life) { l.dead, r.disk = true, r.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (r *rig) config(l *life) desk.Config {
	api := vendorapi.Config{URL: "https://" + r.vendor + ".example", CallsPerMinute: r.callsPerMinute, Transport: transport(func(request *http.Request) (*http.Response, error) {
		if !r.step(l) {
			return nil, errDead
		}
		response, err := r.network(request, func() *http.Response { return serve(r.StandIn, request) })
		if !r.step(l) {
			return nil, errDead
		}
		return response, err
	})}
	config := desk.Config{Console: console, Zone: "Europe/Berlin", Dir: "queue", Limit: r.limit, Log: slog.New(slog.DiscardHandler)}
	config.Vendor = zendesk.New(zendesk.Config{Config: api, ClientID: desktest.ClientID, ClientSecret: desktest.ClientSecret, WebhookSecret: desktest.WebhookSecret})
	if r.vendor == "intercom" {
		config.Vendor = intercom.New(intercom.Config{Config: api, AccessToken: desktest.AccessToken, ClientSecret: desktest.ClientSecret, AdminID: desktest.AdminID})
	}
	config.Cluster = cluster{hold: r.hold, ask: func(t apiclient.Ticket) (*verdict.Verdict, error) {
		r.step(l)
		r.mu.Lock()
		r.asked = append(r.asked, t)
		r.mu.Unlock()
		return r.judge(t)
	}}
	config.FS = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.step(l)
		}
		return nil
	}))
	return config
}

func (r *rig) start() {
	r.t.Helper()
	l := &life{}
	d, err := desk.Open(r.config(l))
	if err != nil {
		r.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { d.Run(ctx) })
	l.handler, l.stop = d.Handler(), func() {
		cancel()
		running.Wait()
		if err := d.Close(); err != nil {
			r.t.Error(err)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.life = l
}

// stop cuts the power, unless that has happened.
func (r *rig) stop() {
	r.mu.Lock()
	l := r.life
	if l != nil && !l.dead {
		r.cutPower(l)
	}
	r.life = nil
	r.mu.Unlock()
	if l != nil {
		l.stop()
	}
}

func (r *rig) alive() *life {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life == nil || r.life.dead {
		return nil
	}
	return r.life
}

// pass lets time pass, and starts the process again within 10 s of a crash.
func (r *rig) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(min(10*time.Second, time.Until(end))) {
		for r.alive() == nil {
			r.stop()
			r.start()
		}
	}
}

// client reaches the desk.
func (r *rig) client() *http.Client {
	return &http.Client{Transport: transport(func(request *http.Request) (*http.Response, error) {
		l := r.alive()
		if l == nil {
			return nil, errDead
		}
		response := serve(l.handler, request)
		if !r.step(l) {
			return nil, errDead
		}
		return response, nil
	})}
}

func (r *rig) deliver(id int) bool { return r.Deliver(r.t.Context(), r.client(), webhookURL, id) }

// submit makes a ticket whose webhook must be taken.
func (r *rig) submit(t desktest.Ticket) int {
	r.t.Helper()
	id := r.File(t)
	if !r.deliver(id) {
		r.t.Fatalf("the webhook of ticket %d was refused", id)
	}
	return id
}

// isWrite and isList tell the calls that write notes, and those of the sweep.
func isWrite(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/update_many") || strings.HasSuffix(r.URL.Path, "/reply")
}

func isList(r *http.Request) bool {
	return r.URL.Path == "/api/v2/tickets" || r.URL.Path == "/conversations/search"
}

func status(code int) *http.Response {
	return &http.Response{StatusCode: code, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("<html>"))}
}

// withoutSweeps leaves webhooks as the only way in, so that sweeps hide no fault of theirs.
func (r *rig) withoutSweeps() {
	r.network = func(request *http.Request, serve func() *http.Response) (*http.Response, error) {
		if isList(request) {
			return status(http.StatusInternalServerError), nil
		}
		return serve(), nil
	}
}

// expect checks that a ticket has one private note for each text, and no other comment.
func (r *rig) expect(id int, texts ...string) {
	r.t.Helper()
	comments := r.Ticket(id).Comments
	if len(comments) != len(texts) {
		r.t.Fatalf("ticket %d has %d comments, not %d: %v", id, len(comments), len(texts), comments)
	}
	for i, c := range comments {
		if c.Public || !strings.Contains(c.HTML, texts[i]) {
			r.t.Fatalf("comment %d of ticket %d is not a private note with %q: %+v", i, id, texts[i], c)
		}
	}
}

func (r *rig) expectMetric(line string) {
	r.t.Helper()
	response := serve(r.alive().handler, httptest.NewRequestWithContext(r.t.Context(), http.MethodGet, "/metrics", nil))
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), "\n"+line+"\n") {
		r.t.Fatalf("the metrics lack %q:\n%s", line, text)
	}
}

func (r *rig) questions() []apiclient.Ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.asked
}
