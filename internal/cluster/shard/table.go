package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/history"
)

// The first byte of a key says what it holds. See docs/formats/shard.md.
const (
	countersKey     = "c"
	namePrefix      = "n" // a lane's name: its id
	headPrefix      = "h" // a lane's id: its head
	statePrefix     = "s" // a lane's id: its lane.State
	departedPrefix  = "d" // a lane's id and a page's number: the records of its departed sessions
	overflowPrefix  = "o" // the same: its overflow
	rosterPrefix    = "r" // the same: the records of its roster
	tombstonePrefix = "x" // a hash of a room's id: when it was erased
	notePrefix      = "t" // a home lane's id and a note's key: the note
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

// table is the store's keys as they will be once all that is applied has been sealed.
type table struct {
	store          *history.Store
	fresh, sealing edits
}

func (t *table) put(key string, v any) { t.set(key, cborenc.Marshal(v)) }

func (t *table) delete(key string) { t.set(key, nil) }

func (t *table) set(key string, value []byte) {
	if t.fresh == nil {
		t.fresh = edits{}
	}
	t.fresh[key] = value
}

func (t *table) get(key string, into any) (found bool, err error) {
	value, edited := t.fresh[key]
	if !edited {
		value, edited = t.sealing[key]
	}
	if !edited {
		value, err = t.store.Get([]byte(key))
	}
	if err != nil || value == nil {
		return false, err
	}
	if err := cborenc.Unmarshal(value, into); err != nil {
		return false, fmt.Errorf("%w: key %q: %w", history.ErrDamaged, key, err)
	}
	return true, nil
}

// under returns the keys that start with prefix, and their values.
func (t *table) under(prefix string) (edits, error) {
	found := edits{}
	err := t.store.Scan([]byte(prefix), func(key, value []byte) error {
		found[string(key)] = append([]byte(nil), value...)
		return nil
	})
	for _, layer := range []edits{t.sealing, t.fresh} {
		for key, value := range layer {
			if strings.HasPrefix(key, prefix) {
				found[key] = value
			}
		}
	}
	maps.DeleteFunc(found, func(_ string, value []byte) bool { return value == nil })
	return found, err
}

func laneOfKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }
