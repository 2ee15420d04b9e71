// Package regions_test runs whole nodes in three regions, on simulated time. Work takes none of that,
// so a ticket's wait is exactly its round trips and the product's own pauses, on any machine.
package regions_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/httpapi"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

const ms = time.Millisecond

var nodeNames = []string{"a1:1", "b1:1", "c1:1", "a2:1", "b2:1", "c2:1"}

// The edge in region e has no node near it.
const nearEdge, farEdge = "a-edge", "e-edge"

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

type cluster struct {
	t         *testing.T
	ctx       context.Context
	net       *network
	processes map[string]*node.Node
	apis      map[string]*httpapi.Server
	agentKey  string
	// tags are those of the sessions that hold registers.
	tags report.Tags
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func found(t *testing.T, roundTrips map[string]time.Duration) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	c := &cluster{t: t, ctx: ctx, net: &network{roundTrips: roundTrips, listeners: map[string]*listener{}}, processes: map[string]*node.Node{}, apis: map[string]*httpapi.Server{}}
	dir, names := t.TempDir(), append([]string{nearEdge, farEdge}, nodeNames...)
	started := make([]*node.Node, len(names))
	t.Cleanup(func() {
		cancel()
		var closing errgroup.Group
		for _, n := range started {
			if n != nil {
				closing.Go(n.Close)
			}
		}
		c.check(closing.Wait())
	})
	founder, configs := node.NewFounder(filepath.Join(dir, "a1")), map[string]node.Config{}
	for _, name := range names {
		config := node.Config{Peers: nodeNames, Secrets: []string{"a secret for tests only"}, Dial: c.net.dialer(name), Shards: 6, LaneSize: 4, Lateness: 10 * time.Second}
		config.Dir, config.Address, config.Zone, config.Listener = filepath.Join(dir, name[:2]), name, name[:1], c.net.listen(name)
		if name == nodeNames[0] {
			config.Founder = founder
		}
		configs[name] = config
	}
	var starting errgroup.Group
	for i, name := range names {
		start := node.Start
		if name == nearEdge || name == farEdge {
			start = node.Connect
		}
		starting.Go(func() (err error) {
			started[i], err = start(ctx, configs[name])
			return err
		})
	}
	starting.Go(func() error {
		for {
			if _, err := founder.Found(ctx, "", nil); !apierr.Is(err, apierr.Unavailable) || !sleep.For(ctx, 100*ms) {
				return err
			}
		}
	})
	c.check(starting.Wait())
	file := auth.NewFile(time.Now())
	keys := auth.NewKeys(file)
	c.agentKey = file.Secret(auth.Agent)
	for i, n := range started {
		c.eventually(names[i]+" is ready", func() bool { return n.Ready() == nil && n.ClockTrusted() })
		c.processes[names[i]] = n
		c.apis[names[i]] = httpapi.New(httpapi.Config{
			Rooms: n.Rooms(), Judges: n.Router, Cluster: n.Route, Ready: n.Ready, Keys: keys, SignIn: auth.NewConsole(keys, false), Page: http.NotFoundHandler(),
			Audit: audit.New(io.Discard), TicketWait: httpapi.DefaultTicketWait, Now: time.Now,
		})
		n.TakeTickets(c.apis[names[i]].HearForwarded)
	}
	return c
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(250 * ms) {
		if time.Since(began) > 2*time.Minute {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// terms returns the sum of the groups' terms, which each election raises.
func (c *cluster) terms() (sum uint64) {
	latest := map[uint32]uint64{}
	for _, name := range nodeNames {
		health, err := rpc.Ask[dispatch.Health](c.ctx, c.processes[name].Peers, name, dispatch.MethodPoll, dispatch.Poll{})
		c.check(err)
		for _, state := range health.Copies {
			latest[state.Group] = max(latest[state.Group], state.Term)
		}
	}
	for _, term := range latest {
		sum += term
	}
	return sum
}

// call is a room of 70 s in which the first person speaks. For 8 s the others lose a third of the packets, and only other rooms can say why.
type call struct {
	id     string
	opened int64
	people int
}

func (m call) person(i int) string { return fmt.Sprint(m.id, "-u", i) }

func (m call) reports(person int) (all []report.Report) {
	const seconds = 70
	for seq := range seconds {
		end, lost := m.opened+int64(seq+1)*1000, 0
		if seq >= 40 && seq < 48 {
			lost = 18
		}
		r := report.Report{
			Seq: int64(seq), T: end, Relay: "fra-3", RTT: report.N(30 + seq/3%2), Last: report.FlagIf(seq == seconds-1),
			Clock: []report.Exchange{{Sent: end - 500, Server: end - 490, Received: end - 480}},
		}
		if person == 0 {
			r.Sent = []report.Sent{{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: report.N(0), Kbps: report.N(32)}}
		} else {
			r.Received = []report.Received{{
				Track: "mic", From: m.person(0), Kind: report.Audio, Packets: report.N(50 - lost), Lost: report.N(lost),
				ConcealedMs: report.N(20 * lost), SilentConcealedMs: report.N(0),
			}}
		}
		all = append(all, r)
	}
	return all
}

// hold saves some calls that took place ten minutes ago, the first of them in three lanes, and waits until their verdicts are final.
func (c *cluster) hold(count int) (calls []call) {
	edge := c.processes[nearEdge]
	batcher := ingest.New(edge.Route, ingest.Options{AwaitOwners: edge.Router.AwaitOwners})
	defer batcher.Close()
	var saving errgroup.Group
	addresses := make([][]command.Address, count)
	for i := range count {
		m := call{id: fmt.Sprint("call", i), opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 2}
		if i == 0 {
			m.people = 12
		}
		calls = append(calls, m)
		saving.Go(func() (err error) {
			var sessions []report.Session
			for p := range m.people {
				sessions = append(sessions, report.Session{ID: fmt.Sprint("s", p), Participant: m.person(p), Name: fmt.Sprint("Guest ", p), Role: report.Speaker, JoinedAt: m.opened, Tags: c.tags})
			}
			addresses[i], err = edge.Router.Registrar.Register(c.ctx, m.id, sessions)
			return err
		})
	}
	c.check(saving.Wait())
	for i, m := range calls {
		for p, at := range addresses[i] {
			saving.Go(func() error {
				_, _, err := ingesttest.Save(c.ctx, batcher, at, m.reports(p))
				return err
			})
		}
	}
	c.check(saving.Wait())
	for _, m := range calls {
		c.eventually("a verdict is final", func() bool {
			got := c.ask("c1:1", m.ticket(1, -1))
			if got.Status == "" {
				c.t.Fatalf("a ticket is refused with no fault: %+v", got)
			}
			return got.Status == "final"
		})
	}
	return calls
}

// ticket returns a path. Each variant is a question of its own, and so has a first final.
func (m call) ticket(person, variant int) string {
	return fmt.Sprintf("/v1/rooms/%s/verdict?participant=%s&from=%d&to=%d", m.id, m.person(person), m.opened+30_000+int64(variant), m.opened+60_000)
}

// freeText returns the path of a ticket that names no room.
func (m call) freeText(person int) string {
	text := "It froze around " + time.UnixMilli(m.opened+40_000).UTC().Format("15:04")
	return "/v1/verdict?" + url.Values{"q": {text}, "tz": {"UTC"}, "participant": {m.person(person)}}.Encode()
}

type answer struct {
	Status, Side, Digest string
	Error                struct{ Code, Message string }
	took                 time.Duration
}

func (c *cluster) ask(at, path string) (a answer) {
	request, w, began := httptest.NewRequestWithContext(c.ctx, http.MethodGet, path, nil), httptest.NewRecorder(), time.Now()
	request.Header.Set("Authorization", "Bearer "+c.agentKey)
	c.apis[at].ServeHTTP(w, request)
	if err := json.Unmarshal(w.Body.Bytes(), &a); err != nil {
		c.t.Error(err)
	}
	a.took = time.Since(began)
	c.t.Logf("%s at %s: %+v, after %v", path, at, a, a.took)
	return a
}
