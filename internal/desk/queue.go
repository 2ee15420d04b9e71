package desk

import (
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	// memory is how far the floor stays behind the newest ticket, for one that a sweep missed and whose webhook is slow.
	memory = time.Hour
	// rememberedPerOpen bounds all entries by the limit on open ones. It matters only if sweeps fail for a long time.
	rememberedPerOpen = 10

	formatVersion = 1
	headerKey     = "header"
	ticketPrefix  = "ticket/"
)

var errFull = errors.New("the queue is full")

// entry is one ticket's state. The exported fields are on disk.
type entry struct {
	Created time.Time `json:"created"`
	// Updated is the time of the latest change that is known of.
	Updated time.Time `json:"updated,omitzero"`
	// Floor is the queue's, if the ticket was made before that and came in for a change. What it held by then has been dealt with.
	Floor time.Time `json:"floor,omitzero"`
	// Told has the references of the notes that it has got.
	Told []string `json:"told,omitempty"`
	// Doubt says that one more note was sent, and may have been written.
	Doubt bool `json:"doubt,omitzero"`
	Done  bool `json:"done,omitzero"`
	// Listens says that a further message of its chat could change what is judged, and Judged how many its final answer has read.
	Listens bool `json:"listens,omitzero"`
	Judged  int  `json:"judged,omitzero"`

	id string
	// due is when to work on it, and settled when the note in doubt can no longer be under way.
	due, settled time.Time
	// overdue is its question, if the step that has it has found that provisional after it should have been final.
	overdue *verdict.Reading
	// waits counts the steps since its last note, and lengthens the pauses between them.
	waits int
	// admitted is when this process learnt of it.
	admitted time.Time
}

func (e *entry) latest() time.Time { return later(e.Created, e.Updated) }

// heedsChanges reports whether a change to the ticket could bring it a note.
func (e *entry) heedsChanges() bool { return len(e.Told) == 0 || e.Listens && len(e.Told) < maxNotes }

// header is the state of the whole queue.
type header struct {
	Version int    `json:"version"`
	Account string `json:"account"`
	// Floor is the time before which tickets are forgotten, and so must be ignored.
	Floor time.Time `json:"floor"`
	// Swept and Last are the sweeps' Mark. Swept is never before Floor.
	Swept time.Time `json:"swept"`
	Last  string    `json:"last,omitzero"`
	// OwnClock says that the queue is so new that its times are still this machine's. Otherwise they are the vendor's.
	OwnClock bool `json:"own_clock,omitzero"`
}

// queue keeps entries in a Pebble store. An open entry is either waiting, or belongs to the step that took it.
type queue struct {
	db    *pebble.DB
	limit int
	// changed is signalled when an entry begins to wait.
	changed chan struct{}

	mu      sync.Mutex
	header  header
	known   map[string]remembered
	open    int
	waiting byDue
}

// remembered is what the queue knows of a ticket, even while a step has its entry.
type remembered struct {
	latest             time.Time
	done, noted, heeds bool
	// stirred says that it has changed since a step last took it.
	stirred bool
}

func openQueue(config Config) (*queue, error) {
	if err := durable.MakeDir(config.FS, config.Dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(config.Dir, &pebble.Options{FS: config.FS, Logger: storeLog{config.Log}})
	if err != nil {
		return nil, fmt.Errorf("opening the queue in %s, which only one process can use: %w", config.Dir, err)
	}
	q := &queue{db: db, limit: config.Limit, changed: make(chan struct{}, 1), known: map[string]remembered{}, waiting: byDue{places: map[string]int{}}}
	if err := q.load(config.Vendor.Account()); err != nil {
		return nil, errors.Join(fmt.Errorf("the queue in %s: %w", config.Dir, err), db.Close())
	}
	return q, nil
}

func (q *queue) load(account string) error {
	// A new queue begins now, as the tickets before it may have had their notes from another.
	now := time.Now()
	q.header = header{Version: formatVersion, Account: account, Floor: now.Truncate(time.Second), Swept: now.Truncate(time.Second), OwnClock: true}
	all, err := q.db.NewIter(nil)
	if err != nil {
		return err
	}
	for all.First(); all.Valid() && err == nil; all.Next() {
		id, isTicket := strings.CutPrefix(string(all.Key()), ticketPrefix)
		if !isTicket {
			q.header = header{}
			err = json.Unmarshal(all.Value(), &q.header)
			continue
		}
		e := &entry{id: id, admitted: now, due: now, settled: now.Add(settleTime)}
		err = json.Unmarshal(all.Value(), e)
		q.admit(e)
	}
	err = errors.Join(err, all.Close())
	if err != nil {
		return err
	}
	if q.header.Version != formatVersion {
		return fmt.Errorf("it has format %d, which a later release wrote", q.header.Version)
	}
	if q.header.Account != account {
		return fmt.Errorf("it belongs to %s, so give %s a directory of its own", q.header.Account, account)
	}
	return errors.Join(write(q.db, headerKey, q.header), q.sync())
}

func (q *queue) admit(e *entry) {
	q.known[e.id] = remembered{latest: e.latest(), done: e.Done, noted: len(e.Told) > 0, heeds: e.heedsChanges()}
	if !e.Done {
		q.open++
		q.wait(e)
	}
}

func (q *queue) wait(e *entry) {
	heap.Push(&q.waiting, e)
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func write(to pebble.Writer, key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return to.Set([]byte(key), data, pebble.NoSync)
}

// sync makes all earlier writes durable. It is called without the lock, so that many callers share one fsync.
func (q *queue) sync() error { return q.db.LogData(nil, pebble.Sync) }

// route is how the desk has heard of a ticket.
type route int

const (
	byWebhook route = iota
	bySweep
)

// add takes in a ticket that is new, or whose change could bring it a note. It is durable after sync, which a repeat must wait for too.
func (q *queue) add(a Arrival, heard route) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	r, known := q.known[a.ID]
	// Two messages can have the same second, so a webhook that may tell of one always counts.
	changed := a.Updated.After(r.latest) || heard == byWebhook && !a.Updated.IsZero()
	switch {
	case known && !changed, !known && a.latest().Before(q.header.Floor):
		return nil
	case known && (!r.heeds || !r.done):
		q.stir(a)
		return nil
	case r.noted:
		// It has had its place, and most such changes are only its own note, so it must not stop a sweep.
	// Finished tickets never keep out those of a sweep, as they can be forgotten only once its mark has passed them.
	case q.open >= q.limit, heard == byWebhook && len(q.known) >= q.limit*rememberedPerOpen:
		return errFull
	}
	now := time.Now()
	e := &entry{id: a.ID, Created: a.Created, admitted: now, due: now}
	if known {
		if err := q.read(e); err != nil {
			return err
		}
	} else if a.Created.Before(q.header.Floor) {
		e.Floor = q.header.Floor
	}
	e.Updated, e.Done = later(a.Updated, r.latest), false
	if err := write(q.db, ticketPrefix+e.id, e); err != nil {
		return err
	}
	q.admit(e)
	return nil
}

// read fills in what is stored of an entry.
func (q *queue) read(e *entry) error {
	stored, closer, err := q.db.Get([]byte(ticketPrefix + e.id))
	if err != nil {
		return err
	}
	return errors.Join(json.Unmarshal(stored, e), closer.Close())
}

// stir notes a change to a known ticket. If that is waiting for its first note, it is due at once.
func (q *queue) stir(a Arrival) {
	r := q.known[a.ID]
	place, waits := q.waiting.places[a.ID]
	r.latest, r.stirred = later(r.latest, a.Updated), !waits
	q.known[a.ID] = r
	if waits && !r.noted {
		e := heap.Remove(&q.waiting, place).(*entry)
		e.due = time.Now()
		q.wait(e)
	}
}

// take hands out up to n entries that are due, and says how long it is until the next one is.
func (q *queue) take(n int) (due []*entry, untilNext time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.waiting.Len() > 0 {
		untilNext = time.Until(q.waiting.entries[0].due)
		if untilNext > 0 || len(due) == n {
			return due, untilNext
		}
		due = append(due, heap.Pop(&q.waiting).(*entry))
	}
	return due, longestPause
}

// save makes the state of entries that were taken durable.
func (q *queue) save(entries []*entry) error {
	for _, e := range entries {
		if err := write(q.db, ticketPrefix+e.id, e); err != nil {
			return err
		}
	}
	return q.sync()
}

// release takes entries back, and writes them. They are durable after sync.
func (q *queue) release(entries []*entry) (err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, e := range entries {
		r := q.known[e.id]
		// The step may have read the ticket just before the complaint was added to it.
		if r.stirred && e.heedsChanges() {
			e.Done, e.due = false, time.Now()
		}
		e.Updated = later(e.Updated, r.latest)
		err = errors.Join(err, write(q.db, ticketPrefix+e.id, e))
		q.open--
		q.admit(e)
	}
	return err
}

func (q *queue) openTickets() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.open
}

func (q *queue) mark() Mark {
	q.mu.Lock()
	defer q.mu.Unlock()
	return Mark{q.header.Swept, q.header.Last}
}

func (q *queue) onOwnClock() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.header.OwnClock
}

// moveToVendorsClock corrects the time at which a new queue began, given how far the vendor's clock is ahead of this machine's.
func (q *queue) moveToVendorsClock(ahead time.Duration) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	began := q.header.Floor.Add(ahead).Truncate(time.Second)
	q.header.Floor, q.header.Swept, q.header.OwnClock = began, began, false
	return write(q.db, headerKey, q.header)
}

// sweptUpTo records that all tickets before a mark have been added, and forgets finished ones that can no longer come again.
// The floor follows the tickets' own times, so that a wrong clock on this machine cannot raise it over tickets to come.
func (q *queue) sweptUpTo(mark Mark) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	h := q.header
	h.Swept, h.Last = mark.Time, mark.Last
	var newest time.Time
	for _, r := range q.known {
		newest = later(newest, r.latest)
	}
	floor := newest.Add(-memory)
	// A queue that is full of finished tickets takes no newer one, so it must forget them sooner.
	if len(q.known) >= q.limit*rememberedPerOpen {
		floor = newest.Add(time.Second)
	}
	if floor.After(h.Swept) {
		floor = h.Swept
	}
	h.Floor = later(h.Floor, floor)
	// The floor is written first, and a crash keeps writes in their order. So no ticket above the floor is ever forgotten.
	if err := write(q.db, headerKey, h); err != nil {
		return err
	}
	q.header = h
	for id, r := range q.known {
		if r.done && r.latest.Before(h.Floor) {
			if err := q.db.Delete([]byte(ticketPrefix+id), pebble.NoSync); err != nil {
				return err
			}
			delete(q.known, id)
		}
	}
	return nil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// byDue is a heap of entries, with the place of each by its id.
type byDue struct {
	entries []*entry
	places  map[string]int
}

func (h *byDue) Len() int           { return len(h.entries) }
func (h *byDue) Less(i, j int) bool { return h.entries[i].due.Before(h.entries[j].due) }

func (h *byDue) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.places[h.entries[i].id], h.places[h.entries[j].id] = i, j
}

func (h *byDue) Push(value any) {
	e := value.(*entry)
	h.places[e.id] = len(h.entries)
	h.entries = append(h.entries, e)
}

func (h *byDue) Pop() any {
	last := h.entries[len(h.entries)-1]
	h.entries = h.entries[:len(h.entries)-1]
	delete(h.places, last.id)
	return last
}

// storeLog takes Pebble's messages. Pebble cannot go on after a failed write to its log, and needs Fatalf not to return.
type storeLog struct{ log *slog.Logger }

func (l storeLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l storeLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l storeLog) Fatalf(format string, args ...any) {
	l.Errorf("the queue cannot be written: "+format, args...)
	os.Exit(1)
}
