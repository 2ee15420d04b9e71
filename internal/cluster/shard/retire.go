package shard

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"
)

// A room id in regular use gains lanes for ever, and each would cost every ticket. So its oldest further lanes retire once
// they are empty: the room stops listing them, and forgets their sessions' ids. Lane numbers are never given out again.

// assignedStep, in ms, is how exactly head.Assigned is kept.
const assignedStep = 1000

// noteAssigned records that a session is on its way to a further lane, which must then not retire for being empty.
func (h *head) noteAssigned(number int, now int64) {
	if now >= h.Assigned[number]+assignedStep {
		assigned := map[int]int64{} // a checkpoint may share the old one
		maps.Copy(assigned, h.Assigned)
		assigned[number], h.Assigned = now, assigned
	}
}

// mayRetire returns how far lanes can retire, of those up to a number that were found empty. The last lane never does.
func (h *head) mayRetire(upTo int, before int64) int {
	number := h.Retired
	for h.Overflow > 0 && number < min(upTo, h.laneAt(h.Overflow-1)-1) && h.Assigned[number+1]+assignedStep < before {
		number++
	}
	return number
}

// retire runs under the lock of a home lane whose overflow is loaded.
func (h *held) retire(upTo int) {
	head := &h.head
	head.Retired, head.Forgotten = upTo, sort.Search(head.Overflow, func(place int) bool { return head.laneAt(place) > upTo })
	head.Assigned = maps.Clone(head.Assigned)
	maps.DeleteFunc(head.Assigned, func(number int, _ int64) bool { return number <= upTo })

	hashes, places := make([]byte, (head.Overflow-head.Forgotten)*idHashBytes), map[uint64]uint32{}
	for hash, place := range h.overflow.places {
		if at := int(place) - head.Forgotten; at >= 0 {
			binary.LittleEndian.PutUint64(hashes[at*idHashBytes:], hash)
			places[hash] = place
		}
	}
	h.overflow.places = places
	h.overflow.trail.Replace(slices.Clip(hashes))
}
