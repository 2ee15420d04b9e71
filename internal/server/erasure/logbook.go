package erasure

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/erasurelist"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
)

// The actions of a node's own entries in its audit log.
const (
	// erasedAction is one numbered erasure.
	erasedAction = "erased"
	// markAction says that the entries before it have the whole list, up to its number.
	markAction = "erasures_logged"
)

const (
	// catchUpEvery is for a node that was not told of an erasure, as when it was cut off.
	catchUpEvery = 5 * time.Second
	retryAfter   = 100 * time.Millisecond
	// quietTries pass without a warning, as shards may still be electing their leaders.
	quietTries = 20
	// catchUpWithin leaves time for the whole list.
	catchUpWithin = time.Minute
	// markEvery is how often a node that is asked nothing shows in its log that the cluster still runs.
	markEvery = 5 * time.Minute
)

// Logbook copies the list into one node's audit log.
//
// It remembers nothing on disk, and logs the whole list again at each start. So a mark never speaks for an earlier
// file, which may have been lost with a machine or a container.
type Logbook struct {
	list *List
	log  *audit.Log
	node string
	now  func() time.Time

	// turn holds the progress while nobody is writing. It is a lock that a caller can stop waiting for.
	turn chan progress
}

// progress is what a Logbook has written in one of its log's eras.
type progress struct {
	era    int64
	logged uint64
	// The last mark had this number and these nodes.
	marked uint64
	nodes  []string
	// It was written at this time, when the log had recorded so many entries.
	markedAt time.Time
	recorded int64
}

// NewLogbook returns that of the node with a peer address.
func NewLogbook(list *List, log *audit.Log, node string, now func() time.Time) *Logbook {
	b := &Logbook{list: list, log: log, node: node, now: now, turn: make(chan progress, 1)}
	b.turn <- progress{}
	return b
}

// Run keeps the log up to date until ctx ends.
func (b *Logbook) Run(ctx context.Context) {
	for failures := 0; ; {
		_, changed := b.list.Map()
		attempt, cancel := context.WithTimeout(ctx, catchUpWithin)
		err := b.catchUp(attempt, nil)
		cancel()
		pause := catchUpEvery
		if err == nil {
			failures = 0
		} else {
			failures++
			pause = min(time.Duration(failures)*retryAfter, pause)
		}
		if failures == quietTries {
			slog.Warn("cannot log the cluster's erasures, so a restore cannot count on this node's audit log", "node", b.node, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(pause):
		}
	}
}

// Take succeeds once the log has the whole list on disk, and the news with their ids.
func (b *Logbook) Take(ctx context.Context, news *News) error {
	if m, _ := b.list.Map(); m.Cluster != news.Cluster {
		return apierr.New(apierr.Unavailable, "node %s belongs to another cluster", b.node)
	}
	return b.catchUp(ctx, news.Erasures)
}

func (b *Logbook) catchUp(ctx context.Context, news []Erasure) error {
	m, _ := b.list.Map()
	var p progress
	select {
	case p = <-b.turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { b.turn <- p }()
	if era := b.log.Era(); era != p.era {
		p = progress{era: era}
	}
	stamp := audit.Entry{Who: b.node, Role: "node", Cluster: m.Cluster, Origin: m.Origin(), TokenOrigin: m.Lineage.TokenOrigin, Founded: m.Lineage.Founded, Outcome: "ok"}
	known := membersOf(m)
	// Those that were logged before their news came lack their ids.
	lines := slices.DeleteFunc(slices.Clone(news), func(e Erasure) bool { return e.Number > p.logged || !e.HasIDs() })
	for i := range lines {
		lines[i].Sessions = nil
	}
	for {
		page, err := b.list.Numbers.ErasuresAfter(ctx, p.logged)
		if err != nil {
			return err
		}
		if page.Last < p.logged {
			slog.Error("the cluster has lost erasures with a majority of its copies; unless a node says that it has repeated them, repeat the latest ones in this node's audit log", "after_number", page.Last)
			p = progress{era: p.era}
			continue
		}
		if lagsBehind(&page.Members, &known) {
			if err := b.list.add(ctx, nil); err != nil {
				return err
			}
			continue
		}
		logged := page.First - 1 + uint64(len(page.Erasures))
		stamp.Time = b.now().UTC()
		entries := erasedEntries(stamp, append(lines, withNews(&page, news)...))
		whole := logged == page.Last
		if whole && (p.marked != logged || !slices.Equal(p.nodes, page.Members.Nodes)) {
			entries = append(entries, markEntry(stamp, &page))
			p.markedAt, p.recorded = stamp.Time, b.log.Recorded()
		}
		if len(entries) > 0 {
			if err := b.log.Keep(ctx, entries); err != nil {
				return err
			}
		}
		p.logged, lines = logged, nil
		if era := b.log.Era(); era != p.era {
			p = progress{era: era}
			continue
		}
		if whole {
			p.marked, p.nodes = logged, page.Members.Nodes
			b.repeatMark(&p, markEntry(stamp, &page))
			return nil
		}
	}
}

// repeatMark shows that the cluster has run until now, by which a restore tells a rehearsal beside it from its replacement.
// The mark promises nothing new, so it need not wait for the disk.
func (b *Logbook) repeatMark(p *progress, mark audit.Entry) {
	if b.log.Recorded() > p.recorded || mark.Time.Sub(p.markedAt) >= markEvery {
		_ = b.log.Record(mark) // the log reports its own failures
		p.markedAt, p.recorded = mark.Time, b.log.Recorded()
	}
}

// lagsBehind reports whether the list's members must be brought up to date. Most versions of the map change none.
func lagsBehind(listed, known *command.Members) bool {
	return listed.Cluster != known.Cluster || known.MapVersion > listed.MapVersion && !slices.Equal(listed.Nodes, known.Nodes)
}

// withNews returns a page's erasures, with the ids of those that are in the news.
func withNews(page *erasurelist.Page, news []Erasure) []Erasure {
	erasures := make([]Erasure, len(page.Erasures))
	for i, listed := range page.Erasures {
		e := &erasures[i]
		e.Number, e.At, e.Sessions = page.First+uint64(i), listed.At, listed.Sessions
		e.Hashes, _ = parseHashes(listed.Room, listed.Participant)
		if at := slices.IndexFunc(news, func(told Erasure) bool { return told.Number == e.Number }); at >= 0 {
			*e = news[at]
		}
	}
	return erasures
}

func parseHashes(room, participant string) (hashes eraser.Hashes, ok bool) {
	var roomOK, participantOK bool
	hashes.Room, roomOK = eraser.ParseHash(room)
	hashes.Participant, participantOK = eraser.ParseHash(participant)
	return hashes, roomOK && participantOK && hashes != eraser.Hashes{}
}

func erasedEntries(stamp audit.Entry, erasures []Erasure) (entries []audit.Entry) {
	for _, e := range erasures {
		entry := stamp
		entry.Action, entry.Erasure, entry.From = erasedAction, e.Number, e.At
		entry.Room, entry.Participant = e.Room, e.Participant
		entry.RoomHash, entry.ParticipantHash = e.Hashes.Room.String(), e.Hashes.Participant.String()
		entry.Sessions = encodeSessions(e.Sessions)
		entries = append(entries, entry)
	}
	return entries
}

func markEntry(stamp audit.Entry, page *erasurelist.Page) audit.Entry {
	stamp.Action, stamp.Erasure = markAction, page.Last
	stamp.Nodes, stamp.MapVersion = page.Members.Nodes, page.Members.MapVersion
	return stamp
}
