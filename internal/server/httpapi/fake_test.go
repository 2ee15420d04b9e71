package httpapi

import (
	"cmp"
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/report"
)

// fake is a cluster in memory, with the real query service's data behind it. The hooks are set before a request.
type fake struct {
	*offline.Rooms
	onOpen     func(context.Context) error
	onExport   func(io.Writer) error
	distrusted bool
	// roundTrip is that to the other regions.
	roundTrip time.Duration
	// noWrites and noNotes make PutNote and Notes fail.
	noWrites, noNotes atomic.Bool
	// onAnswer, if set, may change each answer of a room. Questions and additions then take turns.
	onAnswer func(*scan.Question, *scan.Answer) error

	mu       sync.Mutex
	sessions [][2]string // room and session, by slot
	saved    int
	patient  []bool // of each post
	notes    map[question][]byte
	changes  []string
	signOuts sync.Map
}

func newFake() *fake {
	return &fake{
		Rooms: offline.New(offline.Options{}), notes: map[question][]byte{},
		onOpen: func(context.Context) error { return nil }, onExport: func(io.Writer) error { return nil },
	}
}

func (f *fake) Open(ctx context.Context, room string) (query.Room, error) {
	if err := f.onOpen(ctx); err != nil {
		return nil, err
	}
	if f.onAnswer == nil {
		return f.Rooms.Open(ctx, room)
	}
	return liveRoom{f, room}, nil
}

type liveRoom struct {
	*fake
	id string
}

func (r liveRoom) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	room, err := r.Rooms.Open(ctx, r.id)
	if err != nil {
		return nil, err
	}
	answer, err := room.Ask(ctx, q)
	if err != nil {
		return nil, err
	}
	return answer, r.onAnswer(q, answer)
}

func (f *fake) Register(_ context.Context, room string, sessions []report.Session) (addresses []command.Address, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range sessions {
		addresses = append(addresses, command.Address{Slot: uint32(len(f.sessions))})
		f.sessions = append(f.sessions, [2]string{room, sessions[i].ID})
		if err := f.AddSession(room, &sessions[i]); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

func (f *fake) Save(ctx context.Context, at command.Address, post *ingest.Post) (saved, duplicate int, err error) {
	var shards ingesttest.Shards
	batcher := ingest.New(&shards, ingest.Options{})
	defer batcher.Close()
	if _, _, err := batcher.Save(ctx, at, post); err != nil {
		return 0, 0, err
	}
	reports, _ := shards.Saved(at)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.patient = append(f.patient, post.Patient)
	for i := range reports {
		if err := f.AddReport(f.sessions[at.Slot][0], f.sessions[at.Slot][1], &reports[i]); err != nil {
			return 0, 0, err
		}
	}
	f.saved += len(reports)
	return len(reports), 0, nil
}

func (f *fake) PutNote(_ context.Context, room, key string, value []byte) error {
	if f.noWrites.Load() {
		return apierr.New(apierr.Unavailable, "the shard has no leader")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.notes[question{room, key}] == nil {
		f.notes[question{room, key}] = value
	}
	return nil
}

func (f *fake) KeepNote(ctx context.Context, room, key string, value, gist []byte) ([]fanout.Note, error) {
	if err := cmp.Or(f.PutNote(ctx, room, key, value), f.PutNote(ctx, room, key+command.Nameless, gist)); err != nil {
		return nil, err
	}
	time.Sleep(2 * f.roundTrip)
	return f.Notes(ctx, room, key)
}

func (f *fake) AsOfNow(ctx context.Context) context.Context {
	time.Sleep(f.roundTrip)
	return ctx
}

func (f *fake) Notes(_ context.Context, room, prefix string) (notes []fanout.Note, _ error) {
	if f.noNotes.Load() {
		return nil, apierr.New(apierr.Unavailable, "the shard is out of reach")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for q, value := range f.notes {
		if q.room == room && strings.HasPrefix(q.key, prefix) {
			notes = append(notes, fanout.Note{Key: q.key, Value: value})
		}
	}
	return notes, nil
}

func (f *fake) note(change string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.changes = append(f.changes, change)
	return nil
}

func (f *fake) NoteOverload(command.Address) { _ = f.note("overload") }

func (f *fake) Erase(_ context.Context, r erasure.Request) (erasure.Erasure, error) {
	return erasure.Erasure{Number: 1, Room: r.Room, Participant: r.Participant}, f.note(strings.TrimSpace("erase " + r.Room + " " + r.Participant))
}

func (f *fake) Change(_ context.Context, c placement.Change) error {
	return f.note(string(c.Action) + " " + c.Addr + c.Heir)
}

func (f *fake) AcceptLoss(_ context.Context, addr string, _ ...string) ([]uint32, error) {
	return nil, f.note("accept the loss of " + addr)
}

func (f *fake) Vouch(_ context.Context, addr string, _ ...string) ([]uint32, error) {
	return nil, f.note("vouch " + addr)
}

func (f *fake) Export(_ context.Context, _ string, _ clock.Span, w io.Writer) error {
	return f.onExport(w)
}
func (f *fake) ThinBackup(_ context.Context, w io.Writer) error { return f.onExport(w) }

func (f *fake) Backup(_ context.Context, w io.Writer) error { return f.onExport(w) }
func (f *fake) ClockTrusted() bool                          { return !f.distrusted }
func (f *fake) Nodes() []dispatch.Node {
	return []dispatch.Node{{ID: 1, Addr: "a:7700", State: placement.Active}}
}

func (f *fake) Status(context.Context) (*dispatch.Status, error) {
	return &dispatch.Status{Nodes: []dispatch.NodeStatus{{Node: f.Nodes()[0]}}, Shards: []dispatch.ShardStatus{{}}}, nil
}

func (f *fake) SignOut(_ context.Context, id string, until time.Time) error {
	f.signOuts.Store(id, until)
	return nil
}

func (f *fake) SignedOut(_ context.Context, id string) (bool, error) {
	_, ended := f.signOuts.Load(id)
	return ended, nil
}
