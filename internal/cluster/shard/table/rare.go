package table

import "github.com/cespare/xxhash/v2"

// Some kinds of key are asked for with every command, and are hardly ever there. The store would search each of its files to say so.
// For those kinds the table knows every key that the store may have, and asks it for no other.

// mostRareKeys bounds the memory of one kind. With more, it is read like any other until the shard is next opened.
const mostRareKeys = 1 << 15

// rareKeys has a hash of each key of a kind that has had a value. It is nil until the first read.
type rareKeys map[uint64]struct{}

// SeldomHas names such kinds, by their keys' first byte. Only edits of this table may add such keys to the store.
func (t *Table) SeldomHas(kinds string) {
	t.rare = map[byte]rareKeys{}
	for _, kind := range []byte(kinds) {
		t.rare[kind] = nil
	}
}

// mayBeStored is false only for a key that the store does not have.
func (t *Table) mayBeStored(key string) (bool, error) {
	if known, rare := t.rare[key[0]]; rare && known == nil {
		if err := t.listRare(key[:1]); err != nil {
			return false, err
		}
	}
	known, rare := t.rare[key[0]]
	if !rare {
		return true, nil
	}
	_, found := known[xxhash.Sum64String(key)]
	return found, nil
}

// listRare takes the unsealed keys too, as the store will have them later.
func (t *Table) listRare(kind string) error {
	known := rareKeys{}
	err := t.store.ScanFrom([]byte(kind), []byte(kind), func(key, _ []byte) bool {
		known[xxhash.Sum64(key)] = struct{}{}
		return len(known) <= mostRareKeys
	})
	if err != nil {
		return err
	}
	for key := range t.Unsealed(kind) {
		known[xxhash.Sum64String(key)] = struct{}{}
	}
	t.keepRare(kind[0], known)
	return nil
}

// noteRare takes a key that is being edited.
func (t *Table) noteRare(key string) {
	if known := t.rare[key[0]]; known != nil {
		known[xxhash.Sum64String(key)] = struct{}{}
		t.keepRare(key[0], known)
	}
}

func (t *Table) keepRare(kind byte, known rareKeys) {
	if len(known) > mostRareKeys {
		delete(t.rare, kind)
	} else {
		t.rare[kind] = known
	}
}
