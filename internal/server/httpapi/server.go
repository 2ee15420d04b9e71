// Package httpapi serves Freezeframe's HTTP routes. It checks callers and their
// input, admits as much work as the process can do, and leaves the rest to the
// desk and the cluster. openapi.yaml describes every route.
package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/geoip"
	"example.com/freezeframe/report"
)

// Rooms is the cluster's data, wherever it lies.
type Rooms interface {
	query.Rooms
	Overview
	// AsOfNow lets all of a ticket's reads share one look at how new they must be.
	AsOfNow(ctx context.Context) context.Context
	Register(ctx context.Context, room string, sessions []report.Session) ([]command.Address, error)
	Export(ctx context.Context, room string, ends clock.Span, w io.Writer) error
	// PutNote keeps a small record with a room. The first write of a key stands. See fanout.WithSources.
	PutNote(ctx context.Context, room, key string, value []byte) error
	// KeepNote puts a note and its gist, and returns those that then stand.
	KeepNote(ctx context.Context, room, key string, value, gist []byte) ([]fanout.Note, error)
	Notes(ctx context.Context, room, prefix string) ([]fanout.Note, error)
	// SignOut ends a sign-in to the console, whose cookie is good until then at most.
	SignOut(ctx context.Context, id string, until time.Time) error
	SignedOut(ctx context.Context, id string) (bool, error)
	Backup(ctx context.Context, w io.Writer) error
	ThinBackup(ctx context.Context, w io.Writer) error
}

// Reports saves sessions' reports.
type Reports interface {
	Save(ctx context.Context, at command.Address, post *ingest.Post) (saved, duplicate int, err error)
	// NoteOverload keeps a refusal here from being held against the session.
	NoteOverload(at command.Address)
}

// Cluster is the state of this process and of the others.
type Cluster interface {
	ClockTrusted() bool
	Nodes() []dispatch.Node
	Status(ctx context.Context) (*dispatch.Status, error)
	Change(ctx context.Context, change placement.Change) error
	Vouch(ctx context.Context, addr string, stopped ...string) ([]uint32, error)
	AcceptLoss(ctx context.Context, addr string, stopped ...string) ([]uint32, error)
}

// Config is what a Server is made of.
type Config struct {
	Rooms   Rooms
	Reports Reports
	Eraser  Eraser
	Cluster Cluster
	// Edge refuses the operator's routes, whatever keys the process has.
	Edge bool
	// Judges, if set, hear the tickets on large or far rooms.
	Judges Judges
	// Ready says why this process should not be sent work, if it should not.
	Ready func() error
	// Stopping, if set, is closed as the process begins to shut down. The tickets that it holds are then answered.
	Stopping <-chan struct{}
	// Patient, if set, says whether the post with this context may wait for others.
	Patient func(context.Context) bool

	// Registering, if set, is told of each registration and its earliest joined_at, so that watermarks can wait for one that is slow or refused.
	Registering func(room string, joins watermark.Joins) (end func(refused bool))

	// GeoIP, if set, turns the addresses in registrations into tags.
	GeoIP *geoip.Database

	// Retention, if set, returns how long the cluster keeps data, or 0 if it has none.
	Retention func() time.Duration

	// Session, if set, checks a session's token in place of Keys.
	Session func(token string) (at command.Address, expires time.Time, err error)

	Keys   *auth.Keys
	SignIn *auth.Console
	OIDC   *auth.OIDC // nil if agents sign in by key only
	Audit  *audit.Log

	// Origins are the sites whose pages may send reports and ask the time.
	Origins []string
	// TicketWait is the longest that a ticket takes before it is refused. Zero is DefaultTicketWait.
	TicketWait time.Duration
	// Page serves every path outside the API: the console.
	Page http.Handler
	// Examples are tickets that the console offers an agent to try.
	Examples []string
	Version  string
	Now      func() time.Time
}

// Server is an http.Handler for all routes.
type Server struct {
	Config
	service *query.Service
	mux     *http.ServeMux
	gates   gates
	senders senders
	// Registrations have a budget of their own, so that no flood of reports keeps people from joining.
	bodies, rosters bodyBudget
	indexing        indexBudget
	unsent          unsent
	registered      registered
	memory          *query.Memory
	finals          *finals
	watches         *watches

	postRefusals, ticketRefusals *refusalPacer
}

// New returns a Server, which must be closed.
func New(config Config) *Server {
	config.TicketWait = cmp.Or(config.TicketWait, DefaultTicketWait)
	s := &Server{Config: config, service: query.New(config.Rooms, config.Now), gates: newGates(), finals: newFinals(config.Rooms)}
	s.postRefusals, s.ticketRefusals = newRefusalPacer(), newRefusalPacer()
	s.watches = newWatches(s.service, runtimetune.Cores())
	s.mux, s.memory = s.newMux(), query.NewMemory(query.DefaultMemory)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	hideSlashIDs(r.URL)
	s.mux.ServeHTTP(w, r)
}
