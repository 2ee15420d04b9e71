package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// edit maps keys to their new values. A nil value deletes the key.
type edit map[string][]byte

// change is one key of an edit.
type change struct {
	key   string
	value []byte
}

// catalog is a Pebble database whose failures are errors that can be retried.
//
// An edit is written as a table and ingested. That needs no write-ahead log,
// whose failures Pebble cannot survive and whose recycled files would keep
// erased bytes, and no memtable, so an idle catalog is small.
type catalog struct {
	dir string
	opt Options

	// undo takes back an edit that failed, but may have reached the disk. The store's write lock guards it.
	undo edit

	// This is not a RWMutex because a reader's visit may read again.
	mu      sync.Mutex
	changed sync.Cond
	users   int
	swap    bool
	engine  *engine
	absent  error // why engine is nil
	scans   scans
}

func openCatalog(dir string, opt Options, readOnly bool) (c *catalog, err error) {
	c = &catalog{dir: dir, opt: opt}
	c.changed.L = &c.mu
	c.engine, err = openEngine(dir, opt, readOnly)
	return c, err
}

func (c *catalog) use(do func(*engine) error) error {
	c.mu.Lock()
	for c.swap {
		c.changed.Wait()
	}
	if c.engine == nil && !errors.Is(c.absent, ErrClosed) {
		c.engine = c.openForReads()
	}
	e, absent := c.engine, c.absent
	c.users++
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.users--
		if c.users == 0 {
			c.changed.Broadcast()
		}
	}()
	if e == nil {
		return absent
	}
	return classify(do(e))
}

// openForReads keeps history readable while the disk is too full to reopen it.
// It returns nil if even that fails, or if a read would see an edit that failed.
func (c *catalog) openForReads() *engine {
	e, err := openEngine(c.dir, c.opt, true)
	if err != nil {
		return nil
	}
	for key, before := range c.undo {
		if now, err := e.get([]byte(key)); err != nil || !bytes.Equal(now, before) || (now == nil) != (before == nil) {
			e.close()
			return nil
		}
	}
	e.halted.Store(true)
	return e
}

// replace closes the engine, and installs the next. It fails with errScanning, and does nothing, if scans outlast its patience.
func (c *catalog) replace(patience time.Duration, next func() (*engine, error)) (err error) {
	c.mu.Lock()
	if !c.barScans(patience) {
		c.mu.Unlock()
		return errScanning
	}
	// The other uses are brief, and none is within another.
	for c.swap = true; c.users > 0; {
		c.changed.Wait()
	}
	old := c.engine
	c.mu.Unlock()
	var e *engine
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.engine, c.absent, c.swap = e, cmp.Or(err, errHalted), false
		c.changed.Broadcast()
	}()
	if old != nil {
		old.close()
	}
	e, err = next()
	return err
}

func (c *catalog) close() {
	_ = c.betweenScans(func(patience time.Duration) error {
		return c.replace(patience, func() (*engine, error) { return nil, ErrClosed })
	})
}

// reopen also waits until Pebble has removed its obsolete files.
func (c *catalog) reopen(patience time.Duration) error {
	return c.replace(patience, func() (*engine, error) {
		e, err := openEngine(c.dir, c.opt, false)
		if err != nil {
			return nil, err
		}
		if err := c.settle(e); err != nil {
			e.close()
			return nil, classify(err)
		}
		return e, nil
	})
}

// settle makes the first edit after an opening, which is the undo if there is
// one. Only then does Pebble write a manifest of its own: until that, the last
// edit may not be synced, and a checkpoint comes out empty.
func (c *catalog) settle(e *engine) error {
	changes := c.undo
	if changes == nil {
		state, err := e.get(stateKey)
		if err != nil {
			return err
		}
		changes = edit{string(stateKey): state}
	}
	if err := c.stage(e, changes); err != nil {
		return err
	}
	if err := c.ingest(e); err != nil {
		return err
	}
	c.undo = nil
	return nil
}

// repair makes the catalog fit for an edit after a failure.
func (c *catalog) repair() error {
	var halted bool
	err := c.use(func(e *engine) error {
		halted = e.halted.Load() || e.spent.Load()
		return e.damage()
	})
	if errors.Is(err, ErrDamaged) {
		return err
	}
	if err != nil || halted || c.undo != nil {
		return c.betweenScans(c.reopen)
	}
	return nil
}

func (c *catalog) apply(changes edit) error {
	return c.use(func(e *engine) error {
		if err := c.stage(e, changes); err != nil {
			return err
		}
		err := c.ingest(e)
		if err == nil {
			return nil
		}
		// Pebble still serves the state before the edit.
		undo := make(edit, len(changes))
		for key := range changes {
			before, unread := e.get([]byte(key))
			if unread != nil {
				e.noteDamage(fmt.Errorf("an edit failed (%w) and cannot be undone: %w", err, unread))
				return e.damage()
			}
			undo[key] = before
		}
		c.undo = undo
		return err
	})
}

func (c *catalog) stagedPath() string { return c.opt.FS.PathJoin(c.dir, "edit") }

// stagedInATurn is the bytes that take about a millisecond to stage. A large seal's take a hundred, and whatever
// waits for a core, such as a ticket, would otherwise get one only after ten.
const stagedInATurn = 64 << 10

func (c *catalog) stage(e *engine, changes edit) error {
	// Create unlinks the last edit rather than overwriting it, which matters as Pebble links to it.
	f, err := c.opt.FS.Create(c.stagedPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), e.tableOptions)
	sorted := make([]change, 0, len(changes))
	for key, value := range changes {
		sorted = append(sorted, change{key, value})
	}
	slices.SortFunc(sorted, func(a, b change) int { return strings.Compare(a.key, b.key) })
	written := 0
	for _, c := range sorted {
		if written += len(c.key) + len(c.value); written >= stagedInATurn {
			written = 0
			runtime.Gosched()
		}
		if c.value == nil {
			err = w.Delete([]byte(c.key))
		} else {
			err = w.Set([]byte(c.key), c.value)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, w.Close())
}

func (c *catalog) ingest(e *engine) error {
	return e.db.Ingest(context.Background(), []string{c.stagedPath()})
}

func (c *catalog) get(key []byte) (value []byte, err error) {
	err = c.use(func(e *engine) error {
		value, err = e.get(key)
		return err
	})
	return value, err
}

// iterate gives walk an iterator over the keys that start with prefix.
func (c *catalog) iterate(prefix []byte, walk func(*pebble.Iterator) error) error {
	return c.useAtLength(func(e *engine) error {
		it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: after(prefix)})
		if err != nil {
			return err
		}
		// A seek clears the iterator's error, so walk must stop at the first failure.
		err = walk(it)
		if failed := it.Close(); failed != nil {
			return failed
		}
		return err
	})
}

func (c *catalog) scan(prefix []byte, visit func(key, value []byte) error) error {
	return c.iterate(prefix, func(it *pebble.Iterator) error { return each(it, visit) })
}

func each(it *pebble.Iterator, visit func(key, value []byte) error) error {
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err == nil {
			err = visit(it.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// after is the least key above all that start with prefix, and nil if there is none.
func after(prefix []byte) []byte {
	for end := bytes.Clone(prefix); len(end) > 0; end = end[:len(end)-1] {
		end[len(end)-1]++
		if end[len(end)-1] != 0 {
			return end
		}
	}
	return nil
}

func (c *catalog) diskBytes() (size int64) {
	_ = c.use(func(e *engine) error {
		size = int64(e.db.Metrics().DiskSpaceUsage())
		return nil
	})
	return size
}
