package shard

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
)

// The first byte of a key says what it holds. See docs/formats/shard.md.
const (
	countersKey    = "c"
	namePrefix     = "n" // a lane's name: its id
	headPrefix     = "h" // a lane's id: its head
	statePrefix    = "s" // a lane's id: its lane.State
	departedPrefix = "d" // a lane's id and a page's number: the records of its departed sessions
	overflowPrefix = "o" // the same: its overflow, in releases before 4.0.0
	rosterPrefix   = "r" // the same: the records of its roster
	notePrefix     = "t" // a home lane's id and a note's key: the note
)

func laneKey(prefix string, id uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), id))
}

func nameKey(name command.LaneName) string {
	key := binary.BigEndian.AppendUint32([]byte(laneKey(namePrefix, name.Home)), uint32(name.Number))
	return string(key) + name.Room
}

// edits is values by key. Nil deletes the key.
type edits map[string][]byte

// layer is edits by their keys' first byte. A burst of joins makes a million, and a search for another kind must not go through them.
type layer map[byte]edits

// table is the store's keys as they will be once all that is applied has been sealed.
type table struct {
	store          *history.Store
	fresh, sealing layer
	// latestErasure, once known, is the value of tombstone.LatestPersonKey, which each registration reads. A sweep may have removed it since, but only if it has expired.
	latestErasure *[]byte
}

func (t *table) put(key string, v any) { t.set(key, cborenc.Marshal(v)) }

func (t *table) delete(key string) { t.set(key, nil) }

func (t *table) set(key string, value []byte) {
	if t.fresh == nil {
		t.fresh = layer{}
	}
	if t.fresh[key[0]] == nil {
		t.fresh[key[0]] = edits{}
	}
	if t.fresh[key[0]][key] = value; key == tombstone.LatestPersonKey {
		t.latestErasure = nil
	}
}

// edited returns a key's value if it has an unsealed edit.
func (t *table) edited(key string) (value []byte, edited bool) {
	value, edited = t.fresh[key[0]][key]
	if !edited {
		value, edited = t.sealing[key[0]][key]
	}
	return value, edited
}

func (t *table) get(key string, into any) (found bool, err error) {
	value, edited := t.edited(key)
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
func (t *table) stored(key string) ([]byte, error) {
	if key != tombstone.LatestPersonKey {
		return t.store.Get([]byte(key))
	}
	if t.latestErasure == nil {
		value, err := t.store.Get([]byte(key))
		if err != nil {
			return nil, err
		}
		t.latestErasure = &value
	}
	return *t.latestErasure, nil
}

// unsealed yields the edits whose keys start with prefix. Of two with one key, the later one stands.
func (t *table) unsealed(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, l := range []layer{t.sealing, t.fresh} {
			for key, value := range l[prefix[0]] {
				if strings.HasPrefix(key, prefix) && !yield(key, value) {
					return
				}
			}
		}
	}
}

// under returns the keys that start with prefix, and their values.
func (t *table) under(prefix string) (edits, error) {
	found := edits{}
	err := t.store.Scan([]byte(prefix), func(key, value []byte) error {
		found[string(key)] = append([]byte(nil), value...)
		return nil
	})
	maps.Insert(found, t.unsealed(prefix))
	maps.DeleteFunc(found, func(_ string, value []byte) bool { return value == nil })
	return found, err
}

func laneOfKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }
