// Package flatmap is a hash map whose memory can be asked for ahead of a look-up.
//
// A look-up in a large built-in map waits for memory two or three times in a row, and no caller can start that early.
// Here a key's place follows from its hash alone, so the waits of many look-ups overlap. Keys are never removed one by one.
package flatmap

import (
	"hash/maphash"
	"math/bits"

	"example.com/freezeframe/internal/lib/prefetch"
)

// Hash is what a caller makes of a key. Equal keys must have the same. It differs between processes, so it must not be stored.
type Hash uint64

// seed keeps clients from choosing keys that all want one place.
var (
	seed = maphash.MakeSeed()
	salt = maphash.String(seed, "salt")
)

// HashOf returns the hash of a text.
func HashOf(text string) Hash { return Hash(maphash.String(seed, text)) }

// With returns the hash of a key that has one more number.
func (h Hash) With(number uint64) Hash {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(h)^number^salt, odd)
	return Hash(high ^ low)
}

// Map holds values by key. The zero value is empty.
type Map[K comparable, V any] struct {
	// slots is a power of two long, and at most half full. A key is in the first free one from its hash on.
	slots []slot[K, V]
	len   int
}

type slot[K comparable, V any] struct {
	hash  Hash // has the bit taken, unless the slot is free
	key   K
	value V
}

const (
	taken      = 1 << 63
	leastSlots = 8
)

// Len counts the keys.
func (m *Map[K, V]) Len() int { return m.len }

// Clear removes all keys, and keeps as much memory as they needed.
func (m *Map[K, V]) Clear() {
	if 8*m.len < len(m.slots) {
		m.slots = nil
	}
	clear(m.slots)
	m.len = 0
}

// Fetch asks for the memory that Value will need.
func (m *Map[K, V]) Fetch(hash Hash) {
	if len(m.slots) > 0 {
		prefetch.Of(&m.slots[int(hash)&(len(m.slots)-1)]).Fetch()
	}
}

// Value returns where a key's value is until the next call. A key that is not there is added, with a zero value.
func (m *Map[K, V]) Value(hash Hash, key *K) (value *V, added bool) {
	if 2*m.len >= len(m.slots) {
		m.grow()
	}
	hash |= taken
	for at := int(hash); ; at++ {
		switch s := &m.slots[at&(len(m.slots)-1)]; {
		case s.hash == hash && s.key == *key:
			return &s.value, false
		case s.hash == 0:
			s.hash, s.key = hash, *key
			m.len++
			return &s.value, true
		}
	}
}

func (m *Map[K, V]) grow() {
	old := m.slots
	m.slots, m.len = make([]slot[K, V], max(leastSlots, 2*len(old))), 0
	for i := range old {
		if s := &old[i]; s.hash != 0 {
			value, _ := m.Value(s.hash, &s.key)
			*value = s.value
		}
	}
}
