package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/storage/history"
)

// overflow is the sessions that a home lane has given to further lanes, LaneSize to each, in order.
//
// It keeps only hashes of their ids. Were two the same, the second session would
// get the first one's lane, on every replica and for good, which does no harm.
type overflow struct {
	places map[uint64]uint32 // in the list
	trail  lane.Trail
}

const idHashBytes = 8

func idHash(session string) uint64 {
	sum := sha256.Sum256([]byte(session))
	return binary.LittleEndian.Uint64(sum[:])
}

func (o *overflow) place(session string) (place int, known bool) {
	if len(o.places) == 0 {
		return 0, false
	}
	found, known := o.places[idHash(session)]
	return int(found), known
}

func (o *overflow) add(hash uint64, place int) {
	if o.places == nil {
		o.places = map[uint64]uint32{}
	}
	o.places[hash] = uint32(place)
	o.trail.Append(binary.LittleEndian.AppendUint64(nil, hash))
}

// loadOverflow reads a home lane's overflow when a registration first needs it, so that no ticket waits for that.
func (s *Shard) loadOverflow(home *held) error {
	count := home.head.Overflow - home.head.Forgotten
	want := count * idHashBytes
	if home.overflow.trail.Len() == want {
		return nil
	}
	hashes, err := s.getPages(overflowPrefix, home.id, want)
	if err != nil {
		return err
	} else if len(hashes) != want {
		return fmt.Errorf("%w: lane %d lacks sessions of its further lanes", history.ErrDamaged, home.id)
	}
	home.overflow = overflow{places: make(map[uint64]uint32, count), trail: lane.TrailAfter(want)}
	for place := range count {
		home.overflow.places[binary.LittleEndian.Uint64(hashes[place*idHashBytes:])] = uint32(home.head.Forgotten + place)
	}
	return nil
}
