package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

var errCommitOver = errors.New("the commit was already finished or aborted")

// Commit gathers changes in memory, and Finish stores them as one. It is for one goroutine.
type Commit struct {
	store  *Store // nil once the commit is over
	index  uint64
	batch  batch
	values []change // in the order in which they were made
	// dropped has, for each lane, the time after which its parts of packs are spared.
	dropped map[uint64]int64
}

// NewCommit starts the commit of the state at a log index. The index must be
// above that of the last commit, or equal to it if no blocks are added.
func (s *Store) NewCommit(index uint64) *Commit {
	return &Commit{store: s, index: index, dropped: map[uint64]int64{}}
}

// Expect makes room for so many blocks, of so many bytes in all.
func (c *Commit) Expect(blocks, bytes int) {
	c.batch.blocks = slices.Grow(c.batch.blocks, blocks)
	c.batch.paged = slices.Grow(c.batch.paged, pagedBytes(bytes)+blocks*pagedBytes(1))
}

// AddBlock adds a lane's block of so many reports, whose corrected ends lie in ends. Lanes must ascend. It copies the block.
func (c *Commit) AddBlock(lane uint64, ends clock.Span, reports int, block Coded) error {
	if n := len(c.batch.blocks); n > 0 && lane <= c.batch.blocks[n-1].Lane {
		return fmt.Errorf("lane %d is added after lane %d", lane, c.batch.blocks[n-1].Lane)
	}
	if ends.Empty() || ends != ends.Intersect(clock.Always) {
		return fmt.Errorf("the block of lane %d has the empty or impossible span %v", lane, ends)
	}
	if err := block.Check(); err != nil {
		return fmt.Errorf("lane %d: %w", lane, err)
	}
	b := stored{Block: Block{Index: c.index, Lane: lane, Ends: ends, Reports: reports}, rowBytes: int(block.rowBytes())}
	b.summaryBytes = len(block.content()) - b.rowBytes
	c.batch.add(b, block.content())
	return nil
}

// Put sets a key. It copies both arguments. The last Put or Delete of a key stands.
func (c *Commit) Put(key, value []byte) {
	c.values = append(c.values, change{string(valueKey(key)), append([]byte{}, value...)})
}

// Delete removes a key.
func (c *Commit) Delete(key []byte) { c.values = append(c.values, change{key: string(valueKey(key))}) }

// DropLane removes the lane's blocks of all earlier commits. Their bytes stay on the disk until Purge.
func (c *Commit) DropLane(lane uint64) { c.dropped[lane] = spareNone }

// Abort discards the commit. It does nothing after Finish has succeeded.
func (c *Commit) Abort() { *c = Commit{} }

// Finish makes the commit durable and visible. If it fails, nothing has changed,
// and it may be called again or the commit aborted.
func (c *Commit) Finish() error {
	if c.store == nil {
		return errCommitOver
	}
	s := c.store
	err := s.change(func() error {
		if last := s.Index(); c.index < last || c.index == last && len(c.batch.blocks) > 0 {
			return fmt.Errorf("it does not follow commit %d", last)
		}
		return c.write()
	})
	if err != nil {
		return fmt.Errorf("commit history at index %d: %w", c.index, err)
	}
	c.Abort()
	return nil
}

func (c *Commit) write() error {
	s, e, changed := c.store, make(edit, len(c.values)+len(c.batch.blocks)), map[uint64]segment{}
	for _, v := range c.values {
		e[v.key] = v.value
	}
	if len(c.batch.blocks) > 0 {
		if seg, ok := s.segments[s.active]; !ok || seg.size >= segmentBytes || s.appends >= segmentAppends {
			s.active, s.appends = s.nextSegment, 0
		}
		seg, err := s.write(s.active, &c.batch, e)
		if err != nil {
			return err
		}
		changed[s.active] = seg
		s.appends++
	}
	for _, lane := range slices.Sorted(maps.Keys(c.dropped)) {
		if err := s.drop(lane, droppedLane{c.index, clock.Always.From, c.dropped[lane]}, e, changed); err != nil {
			return err
		}
	}
	if err := s.apply(e, c.index, changed); err != nil {
		return err
	}
	s.moveMark()
	s.abandonCatchUp()
	return nil
}

// drop removes a lane's blocks from the segments, and has the archiver overwrite those in packs.
func (s *Store) drop(lane uint64, d droppedLane, e edit, changed map[uint64]segment) error {
	key, all := numberKey(droppedPrefix, lane), s.packs.Load()
	value, err := s.catalog.get(key)
	if err == nil && value != nil {
		var earlier droppedLane
		earlier, err = parseDroppedLane(value)
		d.until, d.sparedFrom = earlier.until, max(d.sparedFrom, earlier.sparedFrom)
	}
	err = errors.Join(err, s.catalog.eachBlockOf(lane, func(b stored) error {
		s.forget(&b, e, changed)
		d.until = max(d.until, b.Ends.To)
		return nil
	}))
	err = errors.Join(err, s.catalog.eachExtent(numberKey(extentPrefix, lane), func(x extent) error {
		e[string(x.key())] = nil
		if p, known := all.byID[x.pack]; known {
			x.state, d.until = d.stateOf(&x), max(d.until, p.due)
			e[string(x.key())] = x.value()
		}
		return nil
	}))
	if d.until > s.expired.Load() || value != nil {
		e[string(key)] = d.value()
	}
	return err
}
