package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/webhook"
	"example.com/freezeframe/internal/tools/launch"
)

// receiver is a webhook that refuses every post until it is opened.
type receiver struct {
	*httptest.Server
	mu      sync.Mutex
	open    bool
	refused []string // ids
	posts   []post
}

type post struct {
	header http.Header
	body   []byte
	webhook.Payload
}

func newReceiver(t *testing.T) *receiver {
	r := new(receiver)
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		p := post{header: request.Header}
		p.body, _ = io.ReadAll(request.Body)
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case json.Unmarshal(p.body, &p.Payload) != nil:
			w.WriteHeader(http.StatusBadRequest)
		case r.open:
			r.posts = append(r.posts, p)
		default:
			r.refused = append(r.refused, p.header.Get(standard.HeaderWebhookID))
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) await(t *testing.T, what string, done func() bool) {
	t.Helper()
	eventually(t, what, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !done() {
			return fmt.Errorf("it has refused %d posts and taken %d", len(r.refused), len(r.posts))
		}
		return nil
	})
}

func (r *receiver) has(event incident.EventType) bool {
	return slices.ContainsFunc(r.posts, func(p post) bool { return p.Type == event })
}

// incidents reads every page, one incident at a time.
func (c *cluster) incidents(filter url.Values) (all []incident.Incident) {
	c.t.Helper()
	for filter.Set("limit", "1"); ; {
		var page struct {
			Incidents []incident.Incident `json:"incidents"`
			Next      string              `json:"next"`
		}
		insist(c.t, func(ctx context.Context) (any, error) { return nil, c.Get(ctx, "/v1/incidents", filter, &page) })
		all = append(all, page.Incidents...)
		if page.Next == "" {
			return all
		}
		filter.Set("next", page.Next)
	}
}

// monitorNode returns the node that has the series of a relay.
func (c *cluster) monitorNode(series string) (found int) {
	c.t.Helper()
	eventually(c.t, series, func() error {
		for i, node := range c.Nodes {
			if text, _ := c.Metrics(c.t.Context(), node.URL); strings.Contains(string(text), series) {
				found = i
				return nil
			}
		}
		return errors.New("no node has it")
	})
	return found
}

func TestPastIncidentsAreThoseOfDiagnose(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, NodeFlags: []string{"--lane-size=4"}})
	c.Kill(2)
	opened := time.Now().Add(-10 * time.Minute).UnixMilli()
	webinar := c.openMeeting(meeting{id: "webinar", relay: "iad-1", opened: opened + 20_000, hit: true, uplink: true}, 7)
	meetings := []*meeting{webinar, c.openMeeting(meeting{id: "on-its-own-relay", relay: "sin-1", opened: opened + 45_000, hit: true}, 6)}
	for i := range 3 {
		meetings = append(meetings,
			c.openMeeting(meeting{id: fmt.Sprint("hit-", i), relay: "fra-3", opened: opened, hit: true}, 2+2*i),
			c.openMeeting(meeting{id: fmt.Sprint("fine-", i), relay: "iad-1", opened: opened + 20_000}, 2))
	}
	var recording strings.Builder
	for _, m := range meetings {
		m.sendAll()
		recording.WriteString((&room{cluster: c, id: m.id}).recording())
	}
	want := diagnoseIncidents(t, recording.String())
	gists := []string{"relay sin-1: 1 rooms, 5 of 5, final", "sender u-0: 1 rooms, 6 of 6, final", "relay fra-3: 3 rooms, 9 of 9, final"}
	if !slices.Equal(gistsOf(want), gists) || want[1].Room != webinar.id {
		t.Fatalf("diagnose lists %+v", want)
	}
	eventually(t, "the same incidents on the cluster", func() error {
		if got := c.incidents(url.Values{}); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("it has %+v", got)
		}
		return nil
	})
	for i, m := range []*meeting{meetings[1], webinar, meetings[2]} {
		eventually(t, "a verdict that names its incident", func() error {
			if v := m.await(verdict.Final); v.Incident != want[i].ID {
				return fmt.Errorf("%q names %q", v.Sentence, v.Incident)
			}
			return nil
		})
		var got incident.Incident
		insist(t, func(ctx context.Context) (any, error) { return nil, c.Get(ctx, "/v1/incidents/"+want[i].ID, nil, &got) })
		if got != want[i] {
			t.Errorf("by its id the incident is %+v, want %+v", got, want[i])
		}
	}
	during := url.Values{"from": {fmt.Sprint(want[2].End - 1)}, "to": {fmt.Sprint(want[1].Start)}}
	for i, filter := range []url.Values{{"relay": {"sin-1"}}, {"room": {"webinar"}}, during} {
		if got := c.incidents(filter); len(got) != 1 || got[0] != want[i] {
			t.Errorf("%v gives %+v", filter, got)
		}
	}

	var timeline query.RelayTimeline
	during.Set("from", fmt.Sprint(opened))
	insist(t, func(ctx context.Context) (any, error) {
		return nil, c.Get(ctx, "/v1/relays/fra-3/timeline", during, &timeline)
	})
	if len(timeline.Rows) != 3 || timeline.Rows[0].Room != "hit-2" || strings.Count(timeline.Rows[0].Steps, "x") != lossSeconds || !slices.Contains(timeline.Failed, true) {
		t.Errorf("the relay's timeline is %+v", timeline)
	}

	insist(t, func(ctx context.Context) (any, error) { return nil, c.EraseRoom(ctx, webinar.id) })
	if got := c.incidents(url.Values{"side": {"sender"}}); len(got) != 0 {
		t.Errorf("an erased room still has %+v", got)
	}
}

// expectIncidents waits until the cluster lists these, and they are what diagnose finds in the rooms but for their status.
func (c *cluster) expectIncidents(when string, rooms []*meeting, gists ...string) {
	c.t.Helper()
	var recording strings.Builder
	for _, m := range rooms {
		recording.WriteString((&room{cluster: c, id: m.id}).recording())
	}
	want := diagnoseIncidents(c.t, recording.String())
	eventually(c.t, "the incidents "+when, func() error {
		got := c.incidents(url.Values{})
		same := func(a, b incident.Incident) bool { a.Status = b.Status; return a == b }
		if !slices.Equal(gistsOf(got), gists) || !slices.EqualFunc(got, want, same) {
			return fmt.Errorf("the cluster has %+v, and diagnose %+v", got, want)
		}
		return nil
	})
}

func diagnoseIncidents(t testing.TB, recording string) (found []incident.Incident) {
	for line := range strings.Lines(mustRun(t, "diagnose", writeTemporary(t, recording), "--incidents")) {
		var i incident.Incident
		check(t, json.Unmarshal([]byte(line), &i))
		found = append(found, i)
	}
	return found
}

func gistsOf(incidents []incident.Incident) (gists []string) {
	for _, i := range incidents {
		gists = append(gists, fmt.Sprintf("%s %s: %d rooms, %d of %d, %s", i.Side, i.Culprit, i.Rooms, i.Affected, i.Compared, i.Status))
	}
	return gists
}

func TestFinalIncidentsFollowLateReportsAndErasures(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, NodeFlags: []string{"--lane-size=4"}})
	opened := time.Now().Add(-10 * time.Minute).UnixMilli()
	open := func(id string, hit bool) *meeting {
		return c.openMeeting(meeting{id: id, relay: "fra-3", opened: opened, hit: hit}, 2)
	}
	webinar := c.openMeeting(meeting{id: "webinar", relay: "iad-1", opened: opened + 20_000, hit: true, uplink: true}, 7)
	rooms := []*meeting{webinar, open("a", true), open("b", true), open("c", true), open("d", true), open("e", true)}
	for _, m := range rooms {
		m.sendAll()
	}
	sender := "sender u-0: 1 rooms, 6 of 6, final"
	c.expectIncidents("at first", rooms, sender, "relay fra-3: 5 rooms, 5 of 5, final")

	rooms = append(rooms, open("healthy", false))
	rooms[6].sendAll()
	c.expectIncidents("after a healthy room came late", rooms, sender, "relay fra-3: 5 rooms, 5 of 6, revised")

	latecomer := c.openMeeting(meeting{id: webinar.id, relay: webinar.relay, opened: webinar.opened}, 8)
	latecomer.sendAll() // only the eighth's are new
	sender = "sender u-0: 1 rooms, 6 of 7, revised"
	c.Kill(2)
	insist(t, func(ctx context.Context) (any, error) { return nil, c.EraseRoom(ctx, "e") })
	rooms = slices.Delete(rooms, 5, 6)
	c.expectIncidents("after a healthy viewer came late and a room was erased", rooms, sender, "relay fra-3: 4 rooms, 4 of 5, revised")

	for _, m := range rooms[2:5] {
		insist(t, func(ctx context.Context) (any, error) { return nil, c.EraseRoom(ctx, m.id) })
	}
	c.expectIncidents("after all but one of the rooms that were hit are erased", slices.Delete(rooms, 2, 5), sender)
}

func TestAWebhookHearsOfAnIncidentThroughACrash(t *testing.T) {
	hook := newReceiver(t)
	c := start(t, launch.Config{Nodes: 3, NodeFlags: []string{"--webhook=" + hook.URL}})
	// The relay has been failing for a few seconds, and goes on until the test ends that.
	opened := time.Now().Add(-(lossAt + 3) * time.Second).UnixMilli()
	var meetings []*meeting
	for i := range 3 {
		meetings = append(meetings, c.openMeeting(meeting{id: fmt.Sprint("call-", i), relay: "fra-3", opened: opened, seconds: 3600, hit: true, lasting: true}, 2))
	}
	sent := 0
	live := func(what string, done func() bool) {
		t.Helper()
		hook.await(t, what, func() bool {
			hook.mu.Unlock()
			for now := int(time.Now().UnixMilli()-opened) / 1000; sent < now; sent = now {
				for _, m := range meetings {
					m.send(sent, now)
				}
			}
			hook.mu.Lock()
			return done()
		})
	}
	live("a first attempt", func() bool { return len(hook.refused) > 0 })
	// The calls report one after the other, so the incident may have opened on the first two.
	var open []incident.Incident
	live("the third call's part in it", func() bool {
		open = c.incidents(url.Values{"open": {"true"}})
		return len(open) != 1 || open[0].Rooms > 2
	})
	var relays query.RelayList
	insist(t, func(ctx context.Context) (any, error) { return nil, c.Get(ctx, "/v1/relays", nil, &relays) })
	if len(open) != 1 || open[0].Culprit != "fra-3" || open[0].Rooms != 3 || len(relays.Relays) != 1 || relays.Relays[0].RoomsHit != 3 {
		t.Fatalf("while it lasts the incidents are %+v, and the relays %+v", open, relays)
	}

	c.Kill(c.monitorNode(`freezeframe_relay_incident_open{relay="fra-3"} 1`))
	live("the event of its opening", func() bool { hook.open = true; return hook.has(incident.Opened) })
	for _, m := range meetings {
		m.hit = false
	}
	live("the event of its end", func() bool { return hook.has(incident.Ended) })

	hook.mu.Lock()
	defer hook.mu.Unlock()
	verifier, err := standard.NewWebhook(c.WebhookSecret)
	check(t, err)
	for _, p := range hook.posts {
		check(t, verifier.Verify(p.body, p.header))
		if p.Data.ID != open[0].ID {
			t.Errorf("a post is about %+v, and the incident is %s", p.Data, open[0].ID)
		}
	}
	first, last := hook.posts[0], hook.posts[len(hook.posts)-1]
	if id := first.header.Get(standard.HeaderWebhookID); first.Type != incident.Opened || id != hook.refused[0] || last.Data.End == 0 {
		t.Errorf("the first post is %s with the id %s, first tried as %s; the last is %s", first.body, id, hook.refused[0], last.body)
	}
}
