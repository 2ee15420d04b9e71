// Package history keeps one shard replica's sealed state in one directory:
// immutable blocks of reports, and a small key-value store beside them.
// docs/formats/history.md describes the files.
//
// Blocks are appended to segment files. Everything else, and where each block
// lies, is in the catalog, a Pebble database. With an Archive, an Archiver later
// moves them to packs in an object store. The invariants:
//
//   - A change takes effect by one atomic edit of the catalog.
//   - Bytes are synced to a segment before the catalog names them, and a segment
//     is removed only after the catalog has stopped naming it.
//   - A change that failed is not seen by any read, and is undone before the
//     next one. After a crash it may be there, but then whole.
package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/internal/storage/column"
)

const (
	// formatVersion covers the directory, the catalog's records, segments and snapshots.
	formatVersion = 1
	// archiveVersion is that of a directory or snapshot that refers to packs.
	archiveVersion = 2
	// wholeVersion is that of a snapshot that has the blocks of its packs.
	wholeVersion = 3
)

var (
	// ErrDamaged means that stored bytes are missing or fail their checksum.
	ErrDamaged = errors.New("the history is damaged")
	// ErrVersion means that another release wrote the store or snapshot in a format that this one cannot read.
	ErrVersion = errors.New("the history has an unknown format version")
	// ErrGone means that a block expired or was dropped after Blocks listed it.
	ErrGone = errors.New("the block is no longer stored")
	// ErrClosed is the error of every call after Close.
	ErrClosed = errors.New("the history is closed")
)

type (
	// Record is one report to be stored.
	Record = column.Record
	// Series is one session's part of a block.
	Series = column.Series
	// Entry is one report that was read.
	Entry = column.Entry
	// Source gives parts of a summary.
	Source = column.Source
)

// Options are the settings of a store. The zero value is right for a node.
type Options struct {
	FS     vfs.FS       // the real disk if nil
	Cache  *Cache       // one that the whole process shares if nil
	Logger *slog.Logger // slog.Default if nil
	// Archive, if it is not nil, has the packs of the shard with the number Shard.
	Archive *Archive
	Shard   uint32
	// Stopping, if it is not nil, ends the purge with which a CatchUp finishes. The next one resumes.
	Stopping context.Context
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Cache == nil {
		o.Cache = processCache()
	}
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
	return o
}

// Store is safe for concurrent use. Reads may be nested, and never wait for a
// commit. They do wait at the end of a Purge, as a rule for some milliseconds.
type Store struct {
	fs      vfs.FS
	dir     string // of the current generation
	catalog *catalog
	// notesDir is where damage is noted: dir, or that of the store that this is a frozen view of.
	notesDir string

	archive     *Archive
	shard       uint32
	packs       atomic.Pointer[packs]
	waiting     context.Context
	stopWaiting context.CancelFunc

	index        atomic.Uint64
	expired      atomic.Int64
	now          atomic.Int64 // 0 until NoteTime
	segmentBytes atomic.Int64
	listings     atomic.Pointer[listings]

	purging sync.Mutex

	// writing is held for each change, and guards the rest.
	writing     sync.Mutex
	closed      bool
	segments    map[uint64]segment
	active      uint64 // the segment that commits append to; 0 if none
	appends     int    // to the active segment
	nextSegment uint64
	snapshots   uint64 // taken so far, to name their directories
	mark        string
	state       string // as the last edit left it, or "" if that is not known
	movingOn    bool   // no catch-up's files are left
}

// Open opens the store in dir, and creates it if there is none.
func Open(dir string, opt Options) (*Store, error) {
	opt = opt.withDefaults()
	current, err := currentGeneration(opt.FS, dir)
	if err != nil {
		return nil, fmt.Errorf("open history in %s: %w", dir, err)
	}
	s, err := openGeneration(current, opt, false)
	if err != nil {
		return nil, fmt.Errorf("open history in %s: %w", dir, err)
	}
	return s, nil
}

// openGeneration, with salvage, also opens a store that has lost segment files.
func openGeneration(dir string, opt Options, salvage bool) (*Store, error) {
	s := &Store{fs: opt.FS, dir: dir, notesDir: dir, archive: opt.Archive, shard: opt.Shard, segments: map[uint64]segment{}, nextSegment: 1}
	s.waiting, s.stopWaiting = context.WithCancel(context.Background())
	s.packs.Store(&packs{byID: map[uint64]pack{}})
	s.expired.Store(clock.Always.From)
	s.listings.Store(new(listings))
	if err := makeDir(s.fs, dir); err != nil {
		return nil, err
	}
	reached, marked, err := s.readMark()
	if err != nil {
		return nil, err
	}
	s.catalog, err = openCatalog(s.fs.PathJoin(dir, catalogDir), opt, false)
	if err != nil {
		return nil, err
	}
	err = s.load()
	if err == nil && s.Index() < reached {
		err = fmt.Errorf("%w: the catalog ends at commit %d, but %d was made", ErrDamaged, s.Index(), reached)
	}
	if err == nil && salvage {
		err = s.fillInMissing()
	}
	if err == nil {
		err = s.removeStrays(true)
	}
	if err == nil && !s.catalog.engine.created.Load() {
		err = s.catalog.use(s.catalog.settle)
	}
	if err == nil && !marked {
		err = s.createMark()
	}
	if err != nil {
		s.catalog.close()
		return nil, err
	}
	return s, nil
}

func (s *Store) load() error {
	state, err := s.catalog.get(stateKey)
	if err != nil || state == nil {
		return err
	}
	f := varint.NewReader(state)
	s.index.Store(f.Uint())
	s.expired.Store(f.Int())
	if err := end(f); err != nil {
		return err
	}
	all, err := s.catalog.loadPacks()
	if err != nil {
		return err
	}
	s.packs.Store(all)
	return s.catalog.scan([]byte{segmentPrefix}, func(key, value []byte) error {
		id, seg, err := parseSegment(key, value)
		s.segments[id] = seg
		s.segmentBytes.Add(seg.size)
		s.nextSegment = id + 1
		return err
	})
}

// StopWaiting makes Purge, Expire, Verify and every read of the archive fail soon and from now on, so that Close need not wait for one.
func (s *Store) StopWaiting() { s.stopWaiting() }

func (s *Store) stopping() error {
	if s.waiting.Err() != nil {
		return ErrClosed
	}
	return nil
}

// Close waits for calls that are under way. An open snapshot stream goes on working.
func (s *Store) Close() error {
	s.stopWaiting()
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.catalog.close()
	s.listings.Store(new(listings))
	return nil
}

// Index is the log index of the last commit, and 0 if there was none.
func (s *Store) Index() uint64 { return s.index.Load() }

// Get returns a key's value, which is nil only if the key is absent.
func (s *Store) Get(key []byte) ([]byte, error) { return s.catalog.get(valueKey(key)) }

// Scan visits the keys that start with prefix, in order, as of one commit. The bytes are valid only during the visit.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return s.catalog.scan(valueKey(prefix), func(key, value []byte) error { return visit(key[1:], value) })
}

// DiskBytes is the size of the store's files.
func (s *Store) DiskBytes() int64 { return s.segmentBytes.Load() + s.catalog.diskBytes() }

// change runs one change of the store.
func (s *Store) change(do func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return ErrClosed
	}
	attempt := func() error {
		if err := s.catalog.repair(); err != nil {
			return err
		}
		return do()
	}
	// An earlier failure in the background may halt the catalog just after the repair.
	if err := attempt(); !errors.Is(err, errHalted) {
		return err
	}
	return attempt()
}

// apply makes the edit, with the given segments as they now stand. One of size 0 is forgotten.
func (s *Store) apply(e edit, index uint64, changed map[uint64]segment) error {
	// Without the state, the edits of a restore do not overlap, so Pebble need not compact them.
	state := string(stateValue(index, s.expired.Load()))
	if state != s.state || len(e) == 0 {
		e[string(stateKey)] = []byte(state)
	}
	for id, seg := range changed {
		e[string(segmentKey(id))] = seg.value()
	}
	err := s.catalog.apply(e)
	s.state = ""
	if err == nil {
		s.state = state
		s.packs.Store(s.packs.Load().after(e))
	}
	s.listings.Store(new(listings))
	if err != nil {
		return err
	}
	for id, seg := range changed {
		s.segmentBytes.Add(seg.size - s.segments[id].size)
		s.segments[id], s.nextSegment = seg, max(s.nextSegment, id+1)
		if seg.size == 0 {
			delete(s.segments, id)
		}
	}
	s.index.Store(index)
	return nil
}

// damagedIfMissing is for files that the catalog names.
func damagedIfMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
