package shard

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/internal/storage/history"
)

// Coding blocks is nearly all of a seal's work, and replicas that cut at the same index have the
// same reports to code. So one codes them and the others fetch its bytes. No replica depends on that:
// it takes a block only if it was made from reports with the same sum as its own, and codes any other itself.

const (
	// fetchWithin is the most that a seal waits for a shipment. It is long, because a coder that is late is short of CPU,
	// and so are the others. The call to one that is dead or paused fails in seconds.
	fetchWithin = 2 * time.Minute
	// keptShipments are kept for a replica that is behind or away. They reach as far back as the log that is kept for it,
	// since one that must code its own blocks has three times the sealing to do while it catches up.
	keptShipments = 8
	// mostReportBytes bounds the guess at a shipment's size. A few reports take more each than many.
	mostReportBytes = 32
)

// Shipper is the way to a shard's other replicas. An empty coder stands for the leader.
type Shipper interface {
	// Codes reports whether coder is this replica, as far as is known.
	Codes(shard uint32, coder string) bool
	// FetchBlocks returns what the coder's Ship returns.
	FetchBlocks(ctx context.Context, shard uint32, coder string, index uint64) ([]byte, error)
	// ProposeCut puts a command.Cut in the log, with the leader as its coder.
	ProposeCut(ctx context.Context, shard uint32, since uint64) error
}

// shipment is the blocks of one checkpoint, for other replicas.
type shipment struct {
	index uint64
	ready chan struct{}
	taken int // times; guarded by shipments.mu
	// bytes is, for each block, its lane, the sum of its reports and the block; then a hash of all that.
	bytes []byte
}

const shipmentHashBytes = 8

// shipments are those that some replica has yet to take, oldest first.
type shipments struct {
	mu   sync.Mutex
	kept []*shipment
}

func (all *shipments) add(l *shipment) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.kept = append(all.kept, l)
	all.kept = slices.Delete(all.kept, 0, max(len(all.kept)-keptShipments, 0))
}

// take returns nil if there is no such shipment. The newest stays, since a new replica may come to need it.
func (all *shipments) take(index uint64) (found *shipment) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.kept, func(l *shipment) bool { return l.index == index }); i >= 0 {
		found = all.kept[i]
		found.taken++
	}
	all.kept = slices.DeleteFunc(all.kept, func(l *shipment) bool { return l.index < index && l.taken >= placement.Copies-1 })
	return found
}

// Ship returns the blocks of the checkpoint at a log index that this replica has applied, once they are coded.
func (s *Shard) Ship(ctx context.Context, index uint64) ([]byte, error) {
	if l := s.sealer.shipments.take(index); l != nil {
		select {
		case <-l.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if l.bytes != nil {
			return l.bytes, nil
		}
	}
	return nil, apierr.New(apierr.Unavailable, "this copy of shard %d is not coding a checkpoint at index %d", s.id, index)
}

// promise decides, at the cut, whether this replica codes the checkpoint for others.
func (s *Shard) promise(index uint64, coder string) (l *shipment) {
	if s.opt.Shipper == nil || s.opt.Shipper.Codes(s.id, coder) {
		l = &shipment{index: index, ready: make(chan struct{})}
		s.sealer.shipments.add(l)
	}
	return l
}

// shipped is a fetched block, and the sum of the reports that it was made from.
type lent struct {
	sum   uint64
	block history.Coded
}

// fetch returns the coder's blocks by lane, or none.
func (s *Shard) fetchBlocks(c *checkpoint) map[uint64]lent {
	ctx, cancel := context.WithTimeout(s.closing, min(fetchWithin, 10*s.opt.SealEvery))
	defer cancel()
	bytes, err := s.opt.Shipper.FetchBlocks(ctx, s.id, c.coder, c.index)
	if err != nil {
		s.log.Debug("cannot fetch the leader's blocks; coding them here", "error", err)
		return nil
	}
	end := len(bytes) - shipmentHashBytes
	if end < 0 || xxhash.Sum64(bytes[:end]) != binary.LittleEndian.Uint64(bytes[end:]) {
		s.log.Warn("borrowed blocks fail their checksum; coding them here")
		return nil
	}
	blocks := map[uint64]lent{}
	for in := varint.NewReader(bytes[:end]); in.More(); {
		id, l := in.Uint(), lent{in.Uint(), in.Bytes()}
		if l.block.Check() == nil {
			blocks[id] = l
		}
	}
	return blocks
}

// findBlocks gives each lane of the checkpoint that has reports its block, and keeps the promise of a shipment if it made one.
func (s *Shard) findBlocks(c *checkpoint) error {
	var fetched map[uint64]lent
	reports := 0
	for _, l := range c.lanes {
		reports += l.stretch.Reports()
	}
	var own []byte
	raiseCeiling := func(int) {}
	if c.shipment != nil {
		defer close(c.shipment.ready)
		raiseCeiling = s.paceByCoding(c.bytes, reports)
		defer s.sealer.ceiling.Store(0)
		own = make([]byte, 0, int(s.sealer.reportBytes*1.1*float64(reports)))
	} else if reports > 0 {
		fetched = s.fetchBlocks(c)
	}
	coder, coded, began := blockCoder{job: s.opt.Sealing.Start()}, 0, time.Now()
	defer func() { coder.job.Stop() }()
	coder.progress = func(more int) {
		raiseCeiling(more)
		coded += more
		done := float64(coded) / float64(reports)
		if rest := c.spread.restAt(done, time.Since(began)); rest > 0 && s.mayRest(c.bytes, done) {
			coder.job.Stop()
			sleep.For(s.closing, rest)
			c.spread.rested, coder.job = c.spread.rested+rest, s.opt.Sealing.Start()
		}
	}
	for i := range c.lanes {
		coder.job.Yield()
		l := &c.lanes[i]
		if l.stretch.Reports() == 0 {
			continue
		}
		sum := l.stretch.Sum()
		if theirs, found := fetched[l.held.id]; found && theirs.sum == sum {
			l.block = theirs.block
			reportsFetched.Add(float64(l.stretch.Reports()))
			continue
		}
		block, err := coder.code(l.stretch, l.head.Name.Number)
		if err != nil {
			return err
		}
		own = varint.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(own, l.held.id), sum), block)
		l.block = own[len(own)-len(block):]
	}
	if c.shipment != nil {
		s.sealer.reportBytes = min(float64(len(own))/float64(max(reports, 1)), mostReportBytes)
		c.shipment.bytes = binary.LittleEndian.AppendUint64(own, xxhash.Sum64(own))
	}
	return nil
}
