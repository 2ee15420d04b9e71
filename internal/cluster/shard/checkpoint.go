package shard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/history"
)

const (
	// sealBytes of log make a replica seal early. At twice that, it stops applying until
	// the seal under way ends, and the log's bound on unapplied bytes refuses new reports.
	sealBytes = 192 << 20
	// expiryMargin, in ms, lets a ticket that began just before an expiry finish.
	expiryMargin = 15_000
	sweepEvery   = time.Hour
	retryEvery   = time.Second
)

// changes is what has happened since the last checkpoint.
type changes struct {
	lanes  []*held
	erased []uint64
	bytes  int
	due    bool
	purge  bool // something was erased, and must leave the disk soon
}

// checkpoint is the shard as of one log index, as far as it differs from the one before.
type checkpoint struct {
	index    uint64
	counters counters
	edits    edits
	lanes    []sealedLane
	erased   []uint64
	votes    *votes.Sealed
	loan     *loan // nil if another replica codes the blocks
}

type sealedLane struct {
	held     *held
	head     head
	state    *lane.Snapshot
	stretch  *lane.Stretch
	overflow lane.Tail
	block    history.Coded // nil if the stretch is empty
}

// sealer paces checkpoints. One is written at a time, beside Apply.
type sealer struct {
	lastCut, sweepDue time.Time
	loan              atomic.Pointer[loan] // of the last checkpoint, if this replica coded it
	wanted            atomic.Bool
	busy              atomic.Bool
	running           sync.WaitGroup
	durable           atomic.Uint64
	failed            atomic.Pointer[error]
	// unpurged says that erased bytes are still on disk, because the last purge failed.
	unpurged atomic.Bool
}

// onTime reports whether the log's time has reached the next seal. That is a function of the log,
// so a shard's replicas cut at the same index and can share their blocks.
func (s *Shard) onTime() bool {
	now, every, due := s.counters.Gauge.Tide.Now, max(1, s.opt.SealEvery.Milliseconds()), &s.counters.SealAt
	switch {
	case now == 0:
	case *due == 0 || *due > now+2*every:
		// The golden ratio spreads any set of shards evenly over the period, and with them the CPU that sealing takes.
		phase := int64(s.id * 2654435769 >> 22)
		*due = (now+every/4)/every*every + every*phase>>10
		if *due <= now+every/4 {
			*due += every
		}
	case now >= *due:
		*due += ((now-*due)/every + 1) * every
		return true
	}
	return false
}

// Durable is the log index up to which history holds everything.
func (s *Shard) Durable() uint64 { return s.sealer.durable.Load() }

// Snapshot streams the shard as of its last checkpoint.
func (s *Shard) Snapshot() (uint64, io.ReadCloser, error) { return s.store.Snapshot() }

// Flush returns once history holds everything up to a log index.
func (s *Shard) Flush(ctx context.Context, index uint64) error {
	for s.Durable() < index {
		s.sealer.wanted.Store(!s.sealer.busy.Load())
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		case <-s.closing.Done():
			return errClosed
		}
	}
	return nil
}

func (s *Shard) checkpointIfDue(index uint64) error {
	sealer := &s.sealer
	if s.changed.bytes > 2*sealBytes {
		sealer.running.Wait()
	}
	if err := sealer.failed.Load(); err != nil {
		return *err
	}
	// The log's time stands still while no clock is trusted.
	s.changed.due = s.onTime() || s.changed.due || time.Since(sealer.lastCut) > 2*s.opt.SealEvery
	early := s.changed.bytes > sealBytes || s.changed.purge || sealer.wanted.Load()
	if !early && !s.changed.due || sealer.busy.Load() {
		return nil
	}
	sealer.wanted.Store(false)
	sealer.busy.Store(true)
	sealer.lastCut = time.Now()
	c := s.cut(index)
	cutSeconds.Observe(time.Since(sealer.lastCut).Seconds())
	sealer.running.Go(func() {
		if err := s.writeUntilDone(c); err != nil {
			sealer.failed.Store(&err)
		}
		sealer.busy.Store(false)
	})
	return nil
}

// cut takes the checkpoint. Apply waits for it, so it copies and does not encode.
func (s *Shard) cut(index uint64) *checkpoint {
	c := &checkpoint{index: index, counters: s.counters, erased: s.changed.erased, votes: s.sealVotes(), loan: s.promise(index)}
	c.counters.Gauge, c.counters.Purge = s.counters.Gauge.Clone(), s.changed.purge || s.sealer.unpurged.Load()
	s.mu.Lock()
	s.evictIdle()
	c.edits, s.table.sealing, s.table.fresh = s.table.fresh, s.table.fresh, nil
	s.mu.Unlock()
	var lag int64
	for _, h := range s.changed.lanes {
		if h.erased {
			continue
		}
		h.mu.Lock()
		h.lane.Forget(c.counters.Gauge.Tide.Expired - expiryMargin)
		if h.sealing = h.lane.Seal(); h.unasked.Add(1) > unaskedSeals {
			h.lane.Shed()
		}
		h.mu.Unlock()
		sealed := sealedLane{held: h, head: h.head, state: h.lane.Snapshot(), stretch: h.sealing, overflow: h.overflow.trail.Seal()}
		if mark := h.lane.Watermark(c.counters.Gauge.Tide); mark > 0 {
			lag = max(lag, c.counters.Gauge.Tide.Now-mark)
		}
		h.dirty = false
		c.lanes = append(c.lanes, sealed)
	}
	watermarkLag.WithLabelValues(s.label()).Set(float64(lag) / 1000)
	s.changed = changes{}
	return c
}

// writeUntilDone outlasts a full disk. Until it is done, the log keeps what the checkpoint holds.
func (s *Shard) writeUntilDone(c *checkpoint) error {
	slices.SortFunc(c.lanes, func(a, b sealedLane) int { return cmp.Compare(a.held.id, b.held.id) })
	began := time.Now()
	if err := s.findBlocks(c); err != nil {
		return err
	}
	for {
		err := s.write(c)
		if err == nil {
			sealSeconds.Observe(time.Since(began).Seconds())
			break
		}
		if errors.Is(err, history.ErrDamaged) {
			return err
		}
		sealFailures.Inc()
		s.log.Error("cannot write history; trying again", "error", err)
		if !sleep.For(s.closing, retryEvery) {
			return errClosed
		}
	}
	for _, l := range c.lanes {
		reportsSealed.Add(float64(l.stretch.Reports()))
		l.held.mu.Lock()
		l.held.sealing, l.held.sealed = nil, c.index
		l.held.mu.Unlock()
	}
	s.mu.Lock()
	s.table.sealing = nil
	s.mu.Unlock()
	s.votes.Stored(c.index)
	s.sealer.durable.Store(c.index)
	s.tidy(c)
	return nil
}

func (s *Shard) tidy(c *checkpoint) {
	err := s.store.Expire(c.counters.Gauge.Tide.Expired - expiryMargin)
	if c.counters.Purge {
		failed := s.store.Purge()
		s.sealer.unpurged.Store(failed != nil)
		err = errors.Join(err, failed)
	}
	if err != nil {
		s.log.Error("cannot remove expired or erased history; the next seal tries again", "error", err)
	}
	if errors.Is(err, history.ErrDamaged) {
		go s.opt.Damaged(s.id, err)
	}
	historyBytes.WithLabelValues(s.label()).Set(float64(s.store.DiskBytes()))
}
