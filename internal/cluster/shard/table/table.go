// Package table is a shard's keys and values as they will be once all that is applied has been sealed.
//
// Applying a command writes nothing to disk, as the log has the command already. Its edits wait in memory, in two
// layers over the store: those of the checkpoint that is being written, and the fresh ones since. A read takes the
// newest layer that has the key. A layer is dropped only once the store has it, so no read depends on when a replica seals.
package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
)

// Key returns a prefix and a number, such as a lane's id. Such keys sort by the number.
func Key(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// NumberIn returns the number of a key that starts with a Key.
func NumberIn(key, prefix string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(prefix):])) }

// Edits is values by key. Nil deletes the key.
type Edits = map[string][]byte

// Layer is edits by their keys' first byte. A burst of joins makes a million, and a search for another kind must not go through them.
type Layer map[byte]Edits

// Table is one shard's. Unless a method says otherwise, its caller holds the lock, so that several edits appear as one.
type Table struct {
	sync.Locker
	store          *history.Store
	fresh, sealing Layer
	// cached, once known, is the stored value of cachedKey.
	cachedKey string
	cached    *[]byte
	rare      map[byte]rareKeys // see SeldomHas
}

// New returns a table that is guarded by a lock of its owner's. It reads cachedKey from the store only once for each edit of it,
// so it goes on giving a value that a checkpoint has removed by itself.
func New(store *history.Store, lock sync.Locker, cachedKey string) *Table {
	return &Table{Locker: lock, store: store, cachedKey: cachedKey}
}

// Stored returns a table of what has been sealed, for one goroutine to read.
func Stored(store *history.Store) *Table { return New(store, new(sync.Mutex), "") }

// Cut hands the fresh edits to a checkpoint. The one before must have ended with Sealed.
func (t *Table) Cut() Layer {
	t.sealing, t.fresh = t.fresh, nil
	return t.sealing
}

// Sealed says that the store has the edits of the last Cut.
func (t *Table) Sealed() { t.sealing = nil }

// Put stores a value as CBOR.
func (t *Table) Put(key string, v any) { t.Set(key, cborenc.Marshal(v)) }

// Delete removes a key.
func (t *Table) Delete(key string) { t.Set(key, nil) }

// Set stores bytes as they are. Nil deletes the key.
func (t *Table) Set(key string, value []byte) {
	if t.fresh == nil {
		t.fresh = Layer{}
	}
	if t.fresh[key[0]] == nil {
		t.fresh[key[0]] = Edits{}
	}
	t.fresh[key[0]][key] = value
	t.noteRare(key)
	if key == t.cachedKey {
		t.cached = nil
	}
}

// Edited returns a key's value if it has an unsealed edit.
func (t *Table) Edited(key string) (value []byte, edited bool) {
	value, edited = t.fresh[key[0]][key]
	if !edited {
		value, edited = t.sealing[key[0]][key]
	}
	return value, edited
}

// Get decodes a value that Put has stored.
func (t *Table) Get(key string, into any) (found bool, err error) {
	value, edited := t.Edited(key)
	if !edited {
		value, err = t.stored(key)
	}
	if err != nil || value == nil {
		return false, err
	}
	if err := cborenc.Unmarshal(value, into); err != nil {
		return false, fmt.Errorf("%w: key %q: %w", history.ErrDamaged, key, err)
	}
	return true, nil
}

// stored is for a key that has no unsealed edit.
func (t *Table) stored(key string) ([]byte, error) {
	if may, err := t.mayBeStored(key); !may {
		return nil, err
	}
	if key != t.cachedKey {
		return t.store.Get([]byte(key))
	}
	if t.cached == nil {
		value, err := t.store.Get([]byte(key))
		if err != nil {
			return nil, err
		}
		t.cached = &value
	}
	return *t.cached, nil
}

// Unsealed yields the edits whose keys start with prefix. Of two with one key, the later one stands.
func (t *Table) Unsealed(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, l := range []Layer{t.sealing, t.fresh} {
			for key, value := range l[prefix[0]] {
				if strings.HasPrefix(key, prefix) && !yield(key, value) {
					return
				}
			}
		}
	}
}

// Under returns the keys that start with prefix, and their values.
func (t *Table) Under(prefix string) (Edits, error) {
	found := Edits{}
	err := t.store.Scan([]byte(prefix), func(key, value []byte) error {
		found[string(key)] = append([]byte(nil), value...)
		return nil
	})
	maps.Insert(found, t.Unsealed(prefix))
	maps.DeleteFunc(found, func(_ string, value []byte) bool { return value == nil })
	return found, err
}

// EachFrom visits in order the values under a prefix, from a key on, while visit asks for more.
func EachFrom[V any](t *Table, prefix, from string, visit func(key string, value *V) (more bool)) (err error) {
	edited := Edits{}
	for key, value := range t.Unsealed(prefix) {
		if key >= from {
			edited[key] = value
		}
	}
	keys, more := slices.Sorted(maps.Keys(edited)), true
	take := func(key string, encoded []byte) {
		if encoded == nil || !more {
			return
		}
		var value V
		if bad := cborenc.Unmarshal(encoded, &value); bad != nil {
			err = fmt.Errorf("%w: key %q: %w", history.ErrDamaged, key, bad)
		}
		more = err == nil && visit(key, &value)
	}
	failed := t.store.ScanFrom([]byte(prefix), []byte(from), func(key, value []byte) bool {
		for ; len(keys) > 0 && keys[0] < string(key); keys = keys[1:] {
			take(keys[0], edited[keys[0]])
		}
		if _, replaced := edited[string(key)]; !replaced {
			take(string(key), value)
		}
		return more
	})
	if failed != nil {
		return failed
	}
	for _, key := range keys {
		take(key, edited[key])
	}
	return err
}

// Search is for a search that is too long to hold the lock throughout, so the caller must not hold it.
// It visits, from a key on, the unsealed values and then,
// in order and while visit asks for more, the stored ones. It may visit a key twice, or one that has been deleted.
func (t *Table) Search(ctx context.Context, prefix, from string, visit func(key string, value []byte) (more bool)) error {
	unsealed := Edits{}
	t.Lock()
	for key, value := range t.Unsealed(prefix) {
		if value != nil && key >= from {
			unsealed[key] = value
		}
	}
	t.Unlock()
	for key, value := range unsealed {
		visit(key, value)
	}
	return cmp.Or(t.store.ScanFrom([]byte(prefix), []byte(from), func(key, value []byte) bool {
		return ctx.Err() == nil && visit(string(key), value)
	}), ctx.Err())
}

// Locking is a table whose methods each take the lock by themselves.
type Locking struct{ Table *Table }

// Get is as in Table.
func (l Locking) Get(key string, into any) (bool, error) {
	l.Table.Lock()
	defer l.Table.Unlock()
	return l.Table.Get(key, into)
}

// Put is as in Table.
func (l Locking) Put(key string, value any) {
	l.Table.Lock()
	defer l.Table.Unlock()
	l.Table.Put(key, value)
}

// Delete is as in Table.
func (l Locking) Delete(key string) {
	l.Table.Lock()
	defer l.Table.Unlock()
	l.Table.Delete(key)
}

// Under is as in Table.
func (l Locking) Under(prefix string) (Edits, error) {
	l.Table.Lock()
	defer l.Table.Unlock()
	return l.Table.Under(prefix)
}
