// Package listener is the public port. It holds clients' WebSockets, checks what they
// send and hands it to ingest, and passes every other request to an http.Handler.
//
// A link is the protocol of one connection, with no I/O. A carrier moves its bytes.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/wire"
)

// Config is what a Server needs. Batcher, Handler, Session and Now are required.
type Config struct {
	Batcher *ingest.Batcher
	// Handler serves all but the report stream.
	Handler http.Handler
	// Session checks a token. Its error is shown to the client, as Unauthorized unless it is an *apierr.Error.
	Session func(token string) (at command.Address, expires time.Time, err error)
	// KeysEra, if set, changes when the tokens of open streams must be checked again.
	KeysEra func() uint64
	// Now is the time to give to clients, in Unix ms. None is given unless it is trusted.
	Now func() (ms int64, trusted bool)
	// Ready says why this process cannot reach the cluster. New streams are then sent elsewhere.
	Ready func() error
	// TooSlow, if set, says whether to send one new stream elsewhere, as this process is short of CPU.
	TooSlow func() bool
	// CutOff says that most nodes do not answer this process, so that a shard out of reach is likely its own fault.
	CutOff func() bool
	// SharedCut, if set, says that the other gateways have lost the nodes too, so that clients have nowhere better to go.
	SharedCut func() bool
	// Edge says that this process is no node.
	Edge bool

	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// TicketSecret, if all gateways share it, lets a client resume its TLS session at any of them.
	TicketSecret []byte
	// Origins are the pages, beside this server's own, that may open a stream. "*" allows all.
	Origins []string
	// Pace is how many seconds of healthy reports a client in a quiet room may put in one message. The default is 1.
	Pace int
	// Allowance, if set, gives the lateness allowance, which bounds the pace.
	Allowance func() time.Duration
	// Sleepers, if set, quickens the pace in the rooms that are awake.
	Sleepers *waking.Sleepers
	// MaxConnections bounds the streams. By default it follows from the open-file limit.
	MaxConnections int

	// Tests set these.
	timeouts timeouts
	carrier  func(*Server) carrier
}

// Server serves the public port.
type Server struct {
	config      Config
	http        *http.Server
	carrier     carrier
	batchPoller *batchPoller
	returns     *returns
	started     time.Time

	streams   atomic.Int64 // WebSocket connections
	postLoops atomic.Int64
	channels  atomic.Int64
	buffered  atomic.Int64 // bytes of unfinished messages
	layouts   *layoutBudget
	// turnedAway and overloaded are when a client was last refused so.
	turnedAway, overloaded moment
	leavers                *rate.Limiter
	// heard is when a client last sent a frame or a post. briskChannels counts those whose next message is due within the pace.
	heard         moment
	briskChannels atomic.Int64

	draining context.Context // ends when Shutdown starts
	drain    context.CancelFunc
	closed   context.Context // ends when Shutdown waits no longer
	close    context.CancelFunc
}

// New returns a Server.
func New(config Config) *Server {
	config.Pace, config.Sleepers = max(config.Pace, 1), cmp.Or(config.Sleepers, waking.NewSleepers())
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections())
	config.timeouts = cmp.Or(config.timeouts, defaultTimeouts)
	if config.CutOff == nil {
		config.CutOff = func() bool { return false }
	}
	if config.KeysEra == nil {
		config.KeysEra = func() uint64 { return 0 }
	}
	s := &Server{config: config, started: time.Now(), layouts: newLayoutBudget(), leavers: rate.NewLimiter(leaversPerSecond, leaversBurst)}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.closed, s.close = context.WithCancel(context.Background())
	s.returns = &returns{conns: make(chan net.Conn), closed: make(chan struct{})}
	if config.carrier == nil {
		config.carrier = newCarrier
	}
	s.carrier, s.batchPoller = config.carrier(s), newBatchPoller(config.timeouts.hello/4)
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.serveHTTP),
		ConnContext:       withSocket,
		ConnState:         s.noteState,
		ReadHeaderTimeout: config.timeouts.hello,
		// These hold for what no route answers, such as the console's page, a redirect or OPTIONS *. Routes set their own.
		ReadTimeout:    bodyHellos * config.timeouts.hello,
		WriteTimeout:   2 * bodyHellos * config.timeouts.hello,
		IdleTimeout:    config.timeouts.keepAlive(),
		MaxHeaderBytes: maxHeaderBytes,
		// What net/http logs is failed handshakes, which any stranger can cause.
		ErrorLog:  slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		Protocols: new(http.Protocols),
	}
	s.http.Protocols.SetHTTP1(true)
	return s
}

// Serve takes connections from a plain TCP listener until Shutdown, and then returns nil.
func (s *Server) Serve(tcp net.Listener) error {
	listener := limitListener(tcp, s.config.MaxConnections, s.batchPoller)
	if s.config.TLS != nil {
		listener = tls.NewListener(listener, s.tlsConfig())
	}
	go s.http.Serve(s.returns) //nolint:errcheck // it ends only with Shutdown
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown acknowledges what each client has sent, sends it elsewhere, and lets
// HTTP requests finish. When ctx ends it closes what is left. Close the Batcher after it.
func (s *Server) Shutdown(ctx context.Context) error {
	s.drain()
	err := s.http.Shutdown(ctx)
	for s.streams.Load()+s.postLoops.Load() > 0 && err == nil {
		if !sleep.For(ctx, 10*time.Millisecond) {
			err = ctx.Err()
		}
	}
	s.close()
	s.carrier.close()
	defer s.batchPoller.close()
	return errors.Join(err, s.http.Close())
}

// TurnsAway reports whether the gateway has lately sent new clients elsewhere.
func (s *Server) TurnsAway() bool { return s.turnedAway.within(turnedAwayMemory) }

// sendsAway decides for one client whose shard is out of reach.
func (s *Server) sendsAway(c *channel, now time.Time) bool {
	since := c.stream.OutOfReachSince()
	waited, stranded := min(now.Sub(since), now.Sub(s.started)-time.Duration(c.link.born)*time.Second), s.config.timeouts.stranded
	switch {
	case s.cutOffNode():
		return true
	case s.config.SharedCut != nil && s.config.SharedCut(), since.IsZero():
		return false
	case !c.link.known && s.config.CutOff() && !c.link.canWaitUnknown():
		return true // its shard does not know that it is here, so its allowance is running out
	case waited < stranded:
		return false
	}
	return s.config.CutOff() || s.letsLeave(waited, now)
}

// sheds decides for one client that is refused for overload. A newcomer goes too, as a clock that has lapsed does not stand for it.
func (s *Server) sheds(c *channel, now time.Time) bool {
	since := c.stream.OverloadedSince()
	return !since.IsZero() && s.letsLeave(now.Sub(since), now)
}

// lagsBehindOthers reports whether it is time to shed clients, which takes a refusal.
func (s *Server) lagsBehindOthers(c *channel, now time.Time) bool {
	since := c.stream.OverloadedSince()
	return !since.IsZero() && now.Sub(since) >= s.config.timeouts.stranded
}

// letsLeave spreads the clients' moves over the time before the gateway lapses.
func (s *Server) letsLeave(waited time.Duration, now time.Time) bool {
	stranded := s.config.timeouts.stranded
	return waited >= stranded+leavingTakes || waited >= stranded && s.leavers.AllowN(now, 1)
}

// cutOffNode reports whether this is a node in a minority. An edge cannot tell as much from the nodes alone.
func (s *Server) cutOffNode() bool { return !s.config.Edge && s.config.CutOff() }

var (
	errDraining = apierr.New(apierr.Unavailable, "this server is shutting down")
	errFull     = apierr.New(apierr.Unavailable, "this server has all the connections that it can hold")
	errSlow     = apierr.New(apierr.Unavailable, "this server is slower than the others: connect again")
	errOrigin   = apierr.New(apierr.Forbidden, "this page's origin may not send reports: the operator must list it")
	errUpgrade  = apierr.New(apierr.Invalid, "%s is a WebSocket: send GET with Upgrade: websocket", wire.Path)
)

// servedWhenFull reports whether a refusal at the door would do more than delay the request. It would make a registration's
// sessions late, as only the route can check the key and have their room wait. And a process that fails /livez is killed.
func servedWhenFull(r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/sessions") || r.URL.Path == "/livez"
}

func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	from := socketOf(r.Context())
	post := r.Method == http.MethodPost && r.URL.Path == postPath
	if !post {
		from.forgetRhythm()
	}
	if r.URL.Path != wire.Path {
		from.tap.Store(nil)
	}
	switch {
	case from.excess && servedWhenFull(r):
		w.Header().Set("Connection", "close")
		s.config.Handler.ServeHTTP(w, r)
	case from.excess:
		s.turnAway(w, errFull)
	case post && !from.answered.IsZero() && isPlainPost(r): // the second in a row
		s.servePosts(w, r)
	case post:
		s.servePost(w, r)
	case r.URL.Path != wire.Path:
		s.config.Handler.ServeHTTP(w, r)
	case r.Method != http.MethodGet || !strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		refuseRequest(w, http.StatusBadRequest, errUpgrade)
	case !s.originAllowed(r):
		refuseRequest(w, http.StatusForbidden, errOrigin)
	default:
		if err := s.admit(); err != nil {
			s.turnAway(w, err)
			return
		}
		s.upgrade(w, r)
	}
}

// admit takes a place for a stream, which the carrier gives back with release.
func (s *Server) admit() *apierr.Error {
	if s.config.Ready != nil {
		if err := s.config.Ready(); err != nil {
			return apierr.New(apierr.Unavailable, "this server cannot reach the cluster: %v", err)
		}
	}
	if s.config.TooSlow != nil && s.config.TooSlow() {
		return errSlow
	}
	openStreams.Inc()
	switch n := s.streams.Add(1); {
	case n > int64(s.config.MaxConnections):
		s.release()
		return errFull
	case s.draining.Err() != nil:
		s.release()
		return errDraining
	}
	return nil
}

func (s *Server) release() {
	s.streams.Add(-1)
	openStreams.Dec()
}

func (s *Server) originAllowed(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	if origin == "" {
		return true // not a browser
	}
	if page, err := url.Parse(origin); err == nil && strings.EqualFold(page.Host, r.Host) {
		return true
	}
	return slices.ContainsFunc(s.config.Origins, func(allowed string) bool { return allowed == "*" || strings.EqualFold(allowed, origin) })
}

func (s *Server) turnAway(w http.ResponseWriter, why *apierr.Error) {
	s.turnedAway.mark()
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Connection", "close")
	refuseRequest(w, http.StatusServiceUnavailable, why)
}

func refuseRequest(w http.ResponseWriter, status int, why *apierr.Error) {
	refusedConnections.WithLabelValues(string(why.Code)).Inc()
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.MarshalWrite(w, map[string]any{"error": why}) // the client may have left
}

// moment is when something last happened.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) mark() { m.at.Store(new(time.Now())) }

// markOften is mark for a hot path. It writes at most ten times a second.
func (m *moment) markOften(now time.Time) {
	if at := m.at.Load(); at == nil || now.Sub(*at) > time.Second/10 {
		m.at.Store(new(now))
	}
}

func (m *moment) within(d time.Duration) bool {
	at := m.at.Load()
	return at != nil && time.Since(*at) < d
}
