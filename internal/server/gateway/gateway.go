// Package gateway runs the public side of a process: one port with the report
// stream, the HTTP API and the console. A node and an edge have the same gateway.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/hub"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/console"
	"example.com/freezeframe/internal/server/geoip"
	"example.com/freezeframe/internal/server/httpapi"
	"example.com/freezeframe/internal/server/listener"
	"example.com/freezeframe/internal/server/node"
)

// drainLimit is how long requests may take to finish at shutdown. Only exports need more.
const drainLimit = 5 * time.Second

// answerLimit is the same for a process that has just joined. It is short, as a connection that sends nothing takes all of it.
const answerLimit = time.Second

// Join brings the process into the cluster, as a node or an edge. It may wait for other nodes.
type Join func(ctx context.Context, secrets []string, log *audit.Log) (*node.Node, error)

// gateway is what can be prepared, and so found wrong, before the cluster is joined.
type gateway struct {
	Config
	api     httpapi.Config
	tls     *tls.Config
	secrets []string
	// ticketSecret seals TLS sessions. It is the one secret that nodes and edges both have.
	ticketSecret string
}

// Run serves until ctx ends, and then shuts down in an order that fails no client.
func Run(ctx context.Context, config Config, join Join) error {
	f, err := prepare(config)
	if err != nil {
		return err
	}
	defer f.api.Audit.Drain(time.Second)
	// The wait for the cluster can be long, and a key that is removed meanwhile must neither found it nor be served after it.
	defer f.api.Keys.Follow(f.KeysFile)()
	// Until it has joined, the process answers on its port only to say so, and to take an init.
	socket, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	address := socket.Addr().String()
	stopWaiting := f.serveWaiting(socket, time.Now())
	member, err := join(ctx, f.secrets, f.api.Audit)
	stopWaiting()
	switch {
	case err != nil && errors.Is(ctx.Err(), context.Canceled):
		slog.Info("stopped before joining the cluster", "error", err)
		return nil
	case err != nil:
		return err
	}
	socket, err = net.Listen("tcp", address)
	if err == nil {
		err = f.serve(ctx, socket, member)
	}
	return errors.Join(err, member.Close())
}

func prepare(config Config) (*gateway, error) {
	file, err := auth.ReadFile(config.KeysFile)
	if err != nil {
		return nil, err
	}
	if err := config.checkKeys(file); err != nil {
		return nil, err
	}
	keys := auth.NewKeys(file)
	keys.TokenLife, config.Origins = config.TokenLife, asBrowsersSend(config.Origins)
	f := &gateway{Config: config, secrets: file.Secrets(auth.Cluster), api: httpapi.Config{
		Keys: keys, Edge: config.Edge, SignIn: auth.NewConsole(keys, config.https()), Page: console.Handler(),
		Origins: config.Origins, TicketWait: config.TicketWait, Version: config.Version, Now: config.Now,
	}}
	if len(config.GeoIPFiles) > 0 {
		f.api.GeoIP, err = geoip.Open(config.GeoIPFiles...)
		if err != nil {
			return nil, err
		}
	}
	f.ticketSecret, err = rpc.EdgeSecret(f.secrets[0])
	if err != nil {
		return nil, err
	}
	f.tls, err = config.tls()
	if err != nil {
		return nil, err
	}
	f.api.OIDC, err = config.oidc(f.api.SignIn)
	if err != nil {
		return nil, err
	}
	f.api.Examples, err = config.examples()
	if err != nil {
		return nil, err
	}
	f.api.Audit, err = audit.Open(config.AuditLog)
	if err != nil {
		return nil, err
	}
	f.api.Audit.Spare = config.SpareLog
	return f, nil
}

func (f *gateway) serveWaiting(socket net.Listener, since time.Time) (stop func()) {
	cut := &cut{gateway: nameAt(socket.Addr()), contact: joining{edge: f.Edge, since: since}}
	server := &http.Server{
		Handler: cut.tell(httpapi.Waiting(f.api, f.Founder)), ReadTimeout: drainLimit, WriteTimeout: drainLimit,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false)
	if f.tls != nil {
		socket = tls.NewListener(socket, f.tls)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(socket) })
	return func() {
		// The init that has ended the wait may still be writing its answer.
		drain, cancel := context.WithTimeout(context.Background(), answerLimit)
		defer cancel()
		_ = server.Shutdown(drain)
		_ = server.Close()
		serving.Wait()
	}
}

// nameAt returns the name of the gateway that listens at an address of this machine.
func nameAt(address net.Addr) string {
	host, _ := os.Hostname() // the address alone is the same on every machine that listens on all interfaces
	return host + "/" + address.String()
}

func (f *gateway) serve(ctx context.Context, socket net.Listener, member *node.Node) error {
	name := nameAt(socket.Addr())
	nodes := member.Route.Addresses
	url := privateURL(socket.Addr(), f.tls != nil, nodes())
	link := hub.NewLink(member.Route, member.Peers)
	batcher := ingest.New(link, ingest.Options{
		Phase: link.Phase, WriteTrips: member.Route.WriteTrips, AwaitOwners: member.Router.AwaitOwners, LacksShard: member.Router.LacksShard, Gateway: announceID(name + " " + url),
	})
	defer batcher.Close()
	state := &health{member: member, joined: time.Now()}
	f.api.Rooms, f.api.Reports, f.api.Cluster, f.api.Ready = member.Rooms(), batcher, operated{member.Route, member}, state.ready
	f.api.Eraser, f.api.Judges, f.api.Stopping = member.Eraser, member.Router, ctx.Done()
	clock := clusterClock{f.Now, member.Route}
	f.api.Patient, f.api.Now = listener.Rested, clock.now
	f.api.Session = func(token string) (command.Address, time.Time, error) { return clock.session(f.api.Keys, token) }
	f.api.Retention = func() time.Duration {
		m, _ := member.Route.Map()
		return m.Settings.Retention
	}
	f.api.SignIn.Cluster = member.Route.Cluster()
	if m, _ := member.Route.Map(); m != nil {
		f.api.Keys.ServeCluster(m)
	}
	registrations := ingest.NewRegistrations(link)
	allowance := func() time.Duration {
		m, _ := member.Route.Map()
		return cmp.Or(m.Settings.Lateness, node.DefaultLateness)
	}
	// A registration at an edge is the first sign that clients will come through edges.
	var expectsClients atomic.Bool
	f.api.Registering = func(room string, joins watermark.Joins) func(bool) {
		expectsClients.Store(member.Watch == nil)
		return registrations.Begin(room, joins, clock.now().UnixMilli(), allowance())
	}
	routes := httpapi.New(f.api)
	member.TakeTickets(routes.HearForwarded)
	cut := &cut{gateway: name, contact: &state.contact}
	sleepers := waking.NewSleepers()
	newcomers := &slowDoor{slow: func() bool {
		others, _ := state.contact.Others()
		return slowerThanOthers(f.Speed.Speed(), others)
	}}
	port := listener.New(listener.Config{
		Batcher: batcher, Handler: cut.tell(routes), Ready: state.takesStreams, TooSlow: newcomers.turnsAway, CutOff: state.contact.CutOff, SharedCut: cut.shared, Edge: member.Watch == nil,
		TLS: f.tls, TicketSecret: []byte(f.ticketSecret),
		Session: f.api.Session, KeysEra: f.api.Keys.Era,
		Now:     func() (int64, bool) { return f.Now().UnixMilli(), member.Route.ClockTrusted() },
		Origins: f.Origins, Pace: f.Pace, Allowance: allowance, Sleepers: sleepers, MaxConnections: f.MaxConnections,
	})

	var background sync.WaitGroup
	defer background.Wait()
	open, leave := context.WithCancel(context.WithoutCancel(ctx))
	defer leave()
	beacon := wayin.Beacon{
		Gateway: name, URL: url, Watch: member.Watch, Caller: member.Peers, Contact: &state.contact, Nodes: nodes, Knock: knock,
		Health: func() wayin.Health {
			inUse, overloaded := batcher.Load()
			// An edge of the cluster that a restore has replaced is no way in, also while no client tries it.
			serves := !port.TurnsAway() && !state.contact.CutOff() && member.Route.Estranged() == nil
			expects := expectsClients.Swap(false)
			silence, silent := port.Silence()
			return wayin.Health{Serves: serves, InUse: inUse || expects || port.TurnsAway(), Overloaded: overloaded, SilentFor: silence.Milliseconds(), SilentStreams: silent, Speed: f.Speed.Speed().Median}
		},
	}
	background.Go(func() {
		beacon.Run(open)
		beacon.Leave(open)
	})
	// The shards are told how the clients fare until the last has been sent away.
	hasClients, emptied := context.WithCancel(context.WithoutCancel(ctx))
	defer emptied()
	background.Go(func() { batcher.Beat(hasClients, port.Shut) })
	background.Go(func() { registrations.Tell(hasClients) })
	background.Go(func() { sleepers.Run(open, member.Boards()) })
	background.Go(func() { cut.watch(open) })
	background.Go(func() { f.watchKeys(open, member, name) })
	background.Go(func() { routes.SettleSignOuts(open) })
	background.Go(func() { state.watch(open) })
	failed := make(chan error, 1)
	background.Go(func() { failed <- port.Serve(socket) })
	slog.Info("serving", "address", socket.Addr().String(), "tls", f.tls != nil, "version", f.Version)

	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
		slog.Info("shutting down")
		state.stopping.Store(true)
		time.Sleep(f.ShutdownDelay)
	}
	leave()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainLimit)
	defer cancel()
	if early := port.Shutdown(drain); early != nil {
		slog.Warn("some requests were cut short by the shutdown", "error", early)
	}
	return err
}
