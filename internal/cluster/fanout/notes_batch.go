package fanout

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// A process sends one shard up to batchesPerSecond entries of notes, after a burst of batchBurst. Each has an fsync of its own.
	batchesPerSecond, batchBurst = 40, 8
	// batchBytes of notes close a batch.
	batchBytes = 256 << 10
)

// noteBatches lets the notes of a storm's tickets share their shard's entries. A lone note goes at once.
type noteBatches struct {
	// commit puts an entry in a shard's log, and returns its mark.
	commit func(shard uint32, entry []byte) (uint64, error)

	mu    sync.Mutex
	open  map[uint32]*noteBatch
	paces map[uint32]*rate.Limiter
}

type noteBatch struct {
	notes []*command.Note
	bytes int
	// mark and err are set before done is closed.
	done chan struct{}
	mark uint64
	err  error
}

func newNoteBatches(commit func(uint32, []byte) (uint64, error)) *noteBatches {
	return &noteBatches{commit: commit, open: map[uint32]*noteBatch{}, paces: map[uint32]*rate.Limiter{}}
}

// put returns the mark of a committed entry that has all of some notes. If ctx ends first, they may still be stored.
func (n *noteBatches) put(ctx context.Context, shard uint32, notes ...*command.Note) (mark uint64, _ error) {
	b := n.add(shard, notes)
	select {
	case <-b.done:
		return b.mark, b.err
	case <-ctx.Done():
		return 0, apierr.New(apierr.Unavailable, "shard %d did not commit a note in time", shard)
	}
}

func (n *noteBatches) add(shard uint32, notes []*command.Note) *noteBatch {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.paces[shard] == nil {
		n.paces[shard] = rate.NewLimiter(batchesPerSecond, batchBurst)
	}
	b := n.open[shard]
	if b == nil || b.bytes >= batchBytes {
		b = &noteBatch{done: make(chan struct{})}
		n.open[shard] = b
		time.AfterFunc(n.paces[shard].Reserve().Delay(), func() { n.send(shard, b) })
	}
	for _, note := range notes {
		b.notes, b.bytes = append(b.notes, note), b.bytes+len(note.Room)+len(note.Key)+len(note.Value)
		for _, participant := range note.Quotes {
			b.bytes += len(participant)
		}
	}
	return b
}

func (n *noteBatches) send(shard uint32, b *noteBatch) {
	n.mu.Lock()
	if n.open[shard] == b {
		delete(n.open, shard)
	}
	n.mu.Unlock()
	b.mark, b.err = n.commit(shard, command.Encode(command.KindNotes, b.notes))
	close(b.done)
}
