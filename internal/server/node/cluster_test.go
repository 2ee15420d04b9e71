package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/report"
)

// patience bounds waits that only a bug makes long.
const patience = 2 * time.Minute

// cluster is real nodes in this process.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	configs []node.Config
	nodes   []*node.Node
	// auditLogs are the paths of the nodes' audit logs.
	auditLogs []string
	restoreAs placement.Purpose
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// freeAddress returns an address that no other test is given, even while its node is down.
func freeAddress(t *testing.T) string {
	address, release, err := launch.Reserve(netip.MustParseAddrPort("127.0.0.1:0"))
	check(t, err)
	t.Cleanup(release)
	return address.String()
}

// start founds an empty cluster.
func start(t *testing.T, size int, config node.Config) *cluster {
	return restore(t, "", nil, size, config)
}

// restore founds a cluster from the backup at a path.
func restore(t *testing.T, backup string, erasures []byte, size int, config node.Config) *cluster {
	c := plan(t, size, config)
	check(t, c.found(backup, erasures))
	return c
}

// plan returns a cluster whose nodes are empty, and have not been started.
func plan(t *testing.T, size int, config node.Config) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx}
	for range size {
		config.Peers = append(config.Peers, freeAddress(t))
	}
	config.Secrets, config.Shards = []string{"a secret for tests only"}, 4
	dir := t.TempDir()
	for i := range size {
		config.Dir, config.Address = filepath.Join(dir, fmt.Sprint(i)), config.Peers[i]
		config.Audit = c.newAuditLog()
		c.configs = append(c.configs, config)
	}
	t.Cleanup(c.down)
	return c
}

// found starts the nodes, and founds a cluster of them as init does. If that is refused, it stops them.
func (c *cluster) found(backup string, erasures []byte) error {
	var from func() (io.Reader, []byte, error)
	if backup != "" {
		from = func() (io.Reader, []byte, error) {
			content, err := os.ReadFile(backup)
			return bytes.NewReader(content), erasures, err
		}
	}
	founder := node.NewFounder(c.configs[0].Dir)
	c.configs[0].Founder = founder
	defer func() { c.configs[0].Founder = nil }()
	return c.upWith(func(ctx context.Context) error {
		for {
			_, err := founder.Found(ctx, c.restoreAs, from)
			if !apierr.Is(err, apierr.Unavailable) || !sleep.For(ctx, 10*time.Millisecond) {
				return err
			}
		}
	})
}

func (c *cluster) up() { check(c.t, c.upWith(func(context.Context) error { return nil })) }

// upWith starts the nodes, runs meanwhile, and waits until they are ready.
func (c *cluster) upWith(meanwhile func(context.Context) error) error {
	c.nodes = make([]*node.Node, len(c.configs))
	group, ctx := errgroup.WithContext(c.ctx)
	for i, config := range c.configs {
		group.Go(func() (err error) {
			c.nodes[i], err = node.Start(ctx, config)
			return err
		})
	}
	group.Go(func() error { return meanwhile(ctx) })
	if err := group.Wait(); err != nil {
		c.down()
		return err
	}
	for _, n := range c.nodes {
		c.eventually("the nodes are ready", func() bool { return n.Ready() == nil && n.ClockTrusted() })
	}
	return nil
}

func (c *cluster) backupFile() string {
	var backup bytes.Buffer
	check(c.t, c.backUp(0, &backup))
	path := filepath.Join(c.t.TempDir(), "backup.zip")
	check(c.t, os.WriteFile(path, backup.Bytes(), 0o600))
	return path
}

func (c *cluster) down() {
	var group errgroup.Group
	for _, n := range c.nodes {
		if n != nil { // or its start failed
			group.Go(n.Close)
		}
	}
	c.nodes = nil
	check(c.t, group.Wait())
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) service(i int) *query.Service {
	return query.New(patientVotes{c.nodes[i].Router}, time.Now)
}

// erase erases a name, or else the room. With a time it is a repeat.
func (c *cluster) erase(room, participant string, repeats int64) error {
	return c.inTurn(func() error {
		switch router := c.nodes[0].Router; {
		case repeats != 0:
			return router.Erasures.EraseAgain(c.ctx, room, participant, repeats)
		case participant != "":
			return router.Erasures.EraseName(c.ctx, room, participant)
		default:
			return router.Erasures.EraseRoom(c.ctx, room)
		}
	})
}

// export returns a room's recording as sorted lines.
func (c *cluster) export(room string) ([]string, error) {
	recording, err := c.recording(room, clock.Always)
	return slices.Sorted(strings.Lines(recording.String())), err
}

func (c *cluster) recording(room string, ends clock.Span) (*bytes.Buffer, error) {
	var text bytes.Buffer
	return &text, c.despiteStalls(func() error {
		text.Reset()
		return c.nodes[0].Router.Export(c.ctx, room, ends, &text)
	})
}

// show is a simulated room that ended a while ago.
type show struct {
	mix      *mix.Mix
	room     string
	span     clock.Span
	sessions []report.Session
	reports  [][]report.Report // by session
}

func simulate(seed uint64, seats int, length, ago time.Duration) *show {
	from := time.Now().Add(-ago - length).UnixMilli()
	m := must(mix.New(mix.Config{Seed: seed, Start: from, Length: length, Seats: seats, Keynote: seats, Prefix: fmt.Sprint(seed, "-")}))
	s := &show{mix: m, room: m.Room(0).ID, span: clock.Span{From: from, To: from + length.Milliseconds()}}
	for seat := range seats {
		for nth := 0; m.Stream(seat, nth) != nil; nth++ {
			stream := m.Stream(seat, nth)
			var reports []report.Report
			for _, more := stream.Peek(); more; _, more = stream.Peek() {
				reports = append(reports, report.Report{})
				stream.Next(&reports[len(reports)-1])
			}
			session := stream.Person.Session
			session.LeftAt = stream.Person.Leaves
			s.sessions, s.reports = append(s.sessions, session), append(s.reports, reports)
		}
	}
	return s
}

type batch struct {
	session int
	reports []report.Report
}

// batches cuts the show's reports up at random, repeats some, and shuffles them all.
func (s *show) batches(rng *rand.Rand) (all []batch) {
	for session, reports := range s.reports {
		for len(reports) > 0 {
			size := min(len(reports), 1+rng.IntN(40))
			all = append(all, batch{session, reports[:size]})
			if rng.IntN(10) == 0 {
				all = append(all, batch{session, reports[:min(len(reports), size+3)]})
			}
			reports = reports[size:]
		}
	}
	rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (c *cluster) register(s *show) []command.Address {
	return must(c.nodes[0].Router.Registrar.Register(c.ctx, s.room, s.sessions))
}

func (c *cluster) post(addresses []command.Address, batches []batch) {
	batcher := c.batcher(len(c.nodes) - 1)
	defer batcher.Close()
	c.postAt(batcher, addresses, batches)
}

func (c *cluster) postAt(batcher *ingest.Batcher, addresses []command.Address, batches []batch) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, b := range batches {
		group.Go(func() error {
			for {
				// After a stall, late reports are refused until their votes' owners have been told. A client sends them again.
				_, _, err := ingesttest.Save(c.ctx, batcher, addresses[b.session], b.reports)
				if err == nil || !strings.Contains(err.Error(), "has late reports") || !sleep.For(c.ctx, 100*time.Millisecond) {
					return err
				}
			}
		})
	}
	check(c.t, group.Wait())
}

func (c *cluster) play(s *show) { c.post(c.register(s), s.batches(rand.New(rand.NewPCG(1, 1)))) }
