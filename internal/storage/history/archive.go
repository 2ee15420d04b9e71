package history

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/storage/objectstore"
)

const (
	// chunkBytes of a pack are read at a time. That is an hour of a small room, and a third of a full lane's block.
	chunkBytes      = 256 << 10
	chunkCacheBytes = 128 << 20
	indexCacheBytes = 16 << 20
	// cacheLife, in ms, outlasts an agent's pause between two looks at a room.
	cacheLife = 120_000
	// maxReads bounds a node's requests for tickets, and readWithin each one, with its wait for a turn.
	maxReads   = 256
	readWithin = 5 * time.Second
	// stalledWait is how long a reader waits while requests are timing out. Another copy may have the blocks on its disk.
	stalledWait = 100 * time.Millisecond
)

// ErrArchive means that blocks are only in the archive, and could not be read from it. This copy is not at fault.
var ErrArchive = errors.New("the archive did not give the blocks")

// Archive is the object store that a node's stores share, with what was last read from it.
type Archive struct {
	// Location is its URL. A shard that has no pack yet may start again at another. Set it before the first round.
	Location string
	// Predecessor is the cluster that this one was restored from, or 0. It must be set before the first round.
	Predecessor uint64
	// BackedUp is when the backup was taken, in Unix ms.
	BackedUp int64
	// Origin is that of its line of restores, or 0 if it was not restored. SameLine compares two origins.
	Origin   uint64
	SameLine func(a, b uint64) bool
	// Shards is how many the cluster had when the node started, and so at least those of its backup. It may be 0 for unknown.
	Shards uint32
	// ReadOnly limits the rounds to looking whether the archive has the packs that the store needs.
	ReadOnly bool
	// Committed, if set, returns an index up to which a shard's log has all that it had committed before the call.
	Committed func(ctx context.Context, shard uint32) (uint64, error)

	objects   objectstore.Store
	keepLocal time.Duration
	copies    Copies

	chunks  *ttlcache.Cache[place, []byte]
	indexes *ttlcache.Cache[place, []stored]
	reading singleflight.Group
	turns   *semaphore.Weighted
	// stalled says that a request has timed out, and that none has been answered since.
	stalled atomic.Bool
}

// place is an offset in an object.
type place struct {
	key    string
	offset int64
}

// NewArchive returns an archive whose blocks also stay on the disks for keepLocal.
func NewArchive(objects objectstore.Store, keepLocal time.Duration) *Archive {
	return &Archive{
		objects: objects, keepLocal: keepLocal, turns: semaphore.NewWeighted(maxReads),
		chunks: ttlcache.New[place, []byte](chunkCacheBytes), indexes: ttlcache.New[place, []stored](indexCacheBytes),
	}
}

// Age tells the time, and frees what has not been read of late.
func (a *Archive) Age(now int64) {
	if a != nil {
		a.chunks.Age(now, cacheLife)
		a.indexes.Age(now, cacheLife)
	}
}

// chunk returns the chunk that starts at a place. Callers who want the same one share a request.
func (a *Archive) chunk(ctx context.Context, at place) ([]byte, error) {
	if chunk, _ := a.chunks.Get(at); chunk != nil {
		return chunk, nil
	}
	wait := readWithin
	if a.stalled.Load() {
		wait = stalledWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	select {
	case result := <-a.request(at):
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *Archive) request(at place) <-chan singleflight.Result {
	return a.reading.DoChan(fmt.Sprint(at), func() (any, error) { return a.fetch(at) })
}

func (a *Archive) fetch(at place) (_ []byte, err error) {
	defer panics.Panic("reading the archive", &err)
	ctx, cancel := context.WithTimeout(context.Background(), readWithin)
	defer cancel()
	defer time.AfterFunc(readWithin, func() { a.stalled.Store(true) }).Stop()
	if err := a.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.turns.Release(1)
	chunk, err := a.objects.GetRange(ctx, at.key, at.offset, chunkBytes)
	a.stalled.Store(ctx.Err() != nil)
	if err == nil {
		a.chunks.Put(at, chunk, cap(chunk))
	}
	return chunk, err
}

// packFile reads one pack through the cache.
type packFile struct {
	store *Store
	key   string
	read  []place
}

func shardFolder(cluster uint64, shard uint32) string {
	return fmt.Sprintf("%016x/shard-%d", cluster, shard)
}

func (s *Store) folder(cluster uint64) string { return shardFolder(cluster, s.shard) }

func (s *Store) packKey(cluster, id uint64) string {
	return fmt.Sprintf("%s/%012d%s", s.folder(cluster), id, packSuffix)
}

const packSuffix = ".pack"

func (s *Store) openPack(id uint64) (*packFile, error) {
	p, known := s.packs.Load().byID[id]
	switch {
	case !known:
		return nil, ErrGone
	case s.archive == nil:
		return nil, fmt.Errorf("%w: this node was started without --archive", ErrArchive)
	}
	return &packFile{store: s, key: s.packKey(p.cluster, id)}, nil
}

func (f *packFile) ReadAt(p []byte, offset int64) (int, error) {
	var reads errgroup.Group
	for end, start := offset+int64(len(p)), offset/chunkBytes*chunkBytes; start < end; start += chunkBytes {
		at, from, to := place{f.key, start}, max(offset, start), min(end, start+chunkBytes)
		f.read = append(f.read, at)
		reads.Go(func() (err error) {
			defer panics.Panic("reading a pack", &err)
			chunk, err := f.store.archive.chunk(f.store.waiting, at)
			if err == nil && int64(len(chunk)) < to-start {
				err = io.ErrUnexpectedEOF
			}
			if err == nil {
				copy(p[from-offset:], chunk[from-start:to-start])
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, f.failed(err)
	}
	return len(p), nil
}

// readAhead starts to fetch a part of the pack.
func (f *packFile) readAhead(offset, size int64) {
	a := f.store.archive
	for start := offset / chunkBytes * chunkBytes; start < offset+size; start += chunkBytes {
		at := place{f.key, start}
		if chunk, _ := a.chunks.Get(at); chunk == nil {
			a.request(at)
		}
	}
}

// failed forgets what was read, so that a fault that passes is not kept.
func (f *packFile) failed(cause error) error {
	for _, at := range f.read {
		f.store.archive.chunks.Put(at, nil, int(unsafe.Sizeof(at))+len(at.key))
	}
	return fmt.Errorf("%w: %s: %w", ErrArchive, f.key, cause)
}

// listed returns an extent's blocks if they are in memory.
func (s *Store) listed(x *extent) (blocks []stored, found bool) {
	if p, known := s.packs.Load().byID[x.pack]; known && s.archive != nil {
		return s.archive.indexes.Get(place{s.packKey(p.cluster, x.pack), x.offset})
	}
	return nil, false
}

// list returns an extent's blocks.
func (s *Store) list(x *extent) ([]stored, error) {
	if blocks, found := s.listed(x); found {
		return blocks, nil
	}
	file, err := s.openPack(x.pack)
	if err != nil {
		return nil, err
	}
	index := make([]byte, x.indexBytes)
	if _, err := file.ReadAt(index, x.offset); err != nil {
		return nil, err
	}
	_, blocks, err := parseIndex(index, x.pack, x.offset)
	if err != nil || crc32.Checksum(index, castagnoli) != x.sum {
		return nil, file.failed(errPack)
	}
	s.archive.indexes.Put(place{file.key, x.offset}, blocks, cap(blocks)*int(unsafe.Sizeof(stored{})))
	return blocks, nil
}

// NotListed is the error of Blocks if the archive must first be asked which blocks it has.
type NotListed struct {
	store   *Store
	extents []*extent
}

func (*NotListed) Error() string { return "the archive has not been asked for the lane's blocks" }

// listsAtOnce is all the extents of an hour of one lane, as a rule.
const listsAtOnce = 16

// Fetch asks it, so that Blocks can answer.
func (n *NotListed) Fetch() error {
	_, err := n.fetch()
	return err
}

func (n *NotListed) fetch() ([][]stored, error) {
	lists := make([][]stored, len(n.extents))
	var reads errgroup.Group
	reads.SetLimit(listsAtOnce)
	for i, x := range n.extents {
		reads.Go(func() (err error) {
			defer panics.Panic("listing a pack", &err)
			lists[i], err = n.store.list(x)
			return err
		})
	}
	return lists, reads.Wait()
}

// withArchived is withBlock for a block that is in no segment.
func (s *Store) withArchived(b Block, read func(*blockReader) error) error {
	l, err := s.listing(b.Lane)
	if err != nil {
		return err
	}
	for i := range l.remote {
		x := &l.remote[i]
		if x.ends.Cover(b.Ends) != x.ends {
			continue
		}
		blocks, err := s.list(x)
		if err != nil {
			return err
		}
		if at := slices.IndexFunc(blocks, func(listed stored) bool { return listed.Index == b.Index }); at >= 0 {
			file, err := s.openPack(x.pack)
			if err != nil {
				return err
			}
			return read(&blockReader{stored: blocks[at], file: file})
		}
	}
	return ErrGone
}
