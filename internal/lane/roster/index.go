package roster

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lane/name"
)

// index is the ways into a roster. Most lanes never get a ticket, so the first reader of each brings it up to date.
type index struct {
	indexing          sync.Mutex
	ids, participants table
	hashes            [][2]uint64
	byID              []uint32
	first             first
	stage             stage
	panel             *Panel
	names             *name.Index
}

// table finds the slots that have a text, by open addressing.
type table struct {
	// cells holds a slot plus one in its low bits, and high bits of its text's hash above them.
	cells []uint32
	count int
	// earlier leads from a slot to the one before it with the same text. Few have one.
	earlier map[uint32]uint32
	// searches counts the texts that were sought without it.
	searches int
}

// searchesBeforeTable cost about as much as building a table does, and are what one ticket needs.
const searchesBeforeTable = 6

// worthBuilding counts a search, and reports whether there have been enough.
func (t *table) worthBuilding() bool {
	t.searches++
	return t.cells != nil || t.searches > searchesBeforeTable
}

// seed keeps a backend from choosing ids that collide. No result depends on it.
var seed = maphash.MakeSeed()

// cell returns the cell that has the newest slot with a text, or should get it, and the bits that go above the slot.
func (t *table) cell(text string, textOf func(slot uint32) string) (cell *uint32, mark uint32) {
	hash, mask := maphash.String(seed, text), uint32(len(t.cells)-1)
	mark = uint32(hash>>32) &^ mask
	for at := uint32(hash) & mask; ; at = (at + 1) & mask {
		if found := t.cells[at]; found == 0 || found&^mask == mark && textOf(found&mask-1) == text {
			return &t.cells[at], mark
		}
	}
}

// newest returns the last slot with a text, of a roster of so many.
func (t *table) newest(text string, slots int, textOf func(slot uint32) string) (slot uint32, found bool) {
	if 3*slots >= 2*len(t.cells) {
		*t = table{cells: make([]uint32, 1<<bits.Len(uint(2*slots+1)))}
	}
	mask := uint32(len(t.cells) - 1)
	for ; t.count < slots; t.count++ {
		cell, mark := t.cell(textOf(uint32(t.count)), textOf)
		if *cell != 0 {
			if t.earlier == nil {
				t.earlier = map[uint32]uint32{}
			}
			t.earlier[uint32(t.count)] = *cell&mask - 1
		}
		*cell = mark | uint32(t.count+1)
	}
	cell, _ := t.cell(text, textOf)
	return *cell&mask - 1, *cell != 0
}

// Slot finds a session by its id.
func (r *Roster) Slot(session string) (slot uint32, known bool) {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	if !r.ids.worthBuilding() {
		for slot := r.Len() - 1; slot >= 0; slot-- {
			if r.ID(uint32(slot)) == session {
				return uint32(slot), true
			}
		}
		return 0, false
	}
	slot, known = r.ids.newest(session, r.Len(), r.ID)
	if !known {
		return 0, false
	}
	return slot, true
}

// Of returns the slots of a participant's sessions, in order.
func (r *Roster) Of(participant string) (slots []uint32) {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	if !r.participants.worthBuilding() {
		for slot := range uint32(r.Len()) {
			if r.Participant(slot) == participant {
				slots = append(slots, slot)
			}
		}
		return slots
	}
	for slot, more := r.participants.newest(participant, r.Len(), r.Participant); more; slot, more = r.participants.earlier[slot] {
		slots = append(slots, slot)
	}
	slices.Reverse(slots)
	return slots
}

// Hashes returns Hash of each slot's session. The caller must not change it.
func (r *Roster) Hashes() [][2]uint64 {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	r.hashes = slices.Grow(r.hashes, r.Len()-len(r.hashes))
	for slot := len(r.hashes); slot < r.Len(); slot++ {
		r.hashes = append(r.hashes, r.Hash(uint32(slot)))
	}
	return r.hashes
}

// ByID returns every slot, in order of session id. The caller must not change it.
func (r *Roster) ByID() []uint32 {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	indexed := len(r.byID)
	if indexed == r.Len() {
		return r.byID
	}
	// In a live room a few join between any two tickets, so they are merged in: sorting all again would cost each ticket.
	fresh := r.sortedFrom(uint32(indexed))
	r.byID = append(r.byID, fresh...)
	for i, slot := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(r.byID[:indexed], slot, r.compareIDs)
		copy(r.byID[at+i+1:], r.byID[at:indexed])
		r.byID[at+i], indexed = slot, at
	}
	return r.byID
}

// compareIDs puts vacant slots, whose ids are all empty, in their own order.
func (r *Roster) compareIDs(a, b uint32) int {
	return cmp.Or(strings.Compare(r.ID(a), r.ID(b)), cmp.Compare(a, b))
}

// sortedFrom returns the slots from first on, in order of session id. It sorts numbers, each the first bytes
// in which the ids differ and a slot, and compares ids only where those bytes are the same.
func (r *Roster) sortedFrom(first uint32) []uint32 {
	end, shared := uint32(r.Len()), r.ID(first)
	for slot := first; slot < end; slot++ {
		for id := r.ID(slot); !strings.HasPrefix(id, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	keys, slotMask := make([]uint64, 0, end-first), uint64(1)<<bits.Len32(end)-1
	for slot := first; slot < end; slot++ {
		var key uint64
		id := r.ID(slot)[len(shared):]
		for i := range min(len(id), 8) {
			key |= uint64(id[i]) << (56 - 8*i)
		}
		keys = append(keys, key&^slotMask|uint64(slot))
	}
	slices.Sort(keys)
	sorted, tied := make([]uint32, len(keys)), 0
	for i, key := range keys {
		sorted[i] = uint32(key & slotMask)
		if i+1 < len(keys) && keys[i+1]^key <= slotMask {
			continue
		}
		if tied < i {
			slices.SortFunc(sorted[tied:i+1], r.compareIDs)
		}
		tied = i + 1
	}
	return sorted
}

// Names returns an index of the names, whose entries are the slots. The caller must not change it.
func (r *Roster) Names() *name.Index {
	r.indexing.Lock()
	defer r.indexing.Unlock()
	if r.names == nil {
		r.names = new(name.Index)
	}
	for slot := r.names.Len(); slot < r.Len(); slot++ {
		r.names.Add(r.Session(uint32(slot)).Name)
	}
	return r.names
}
