package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.com/freezeframe/internal/storage/history"
)

// overflow is the sessions that a home lane has given to further lanes, LaneSize to each, in order.
//
// It keeps only hashes of their ids. Were two the same, the second session would
// get the first one's lane, on every replica and for good, which does no harm.
type overflow struct {
	hashes []byte
	places map[uint64]uint32 // in hashes
	// stored is how much of hashes the checkpoints so far hold.
	stored int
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

func (o *overflow) add(hash uint64) {
	if o.places == nil {
		o.places = map[uint64]uint32{}
	}
	o.places[hash], o.hashes = uint32(len(o.hashes)/idHashBytes), binary.LittleEndian.AppendUint64(o.hashes, hash)
}

// cut returns the list for a checkpoint, and how much of it earlier ones hold.
func (o *overflow) cut() (list pagedList) {
	list, o.stored = pagedList{o.hashes, o.stored}, len(o.hashes)
	return list
}

// loadOverflow reads a home lane's overflow when a registration first needs it, so that no ticket waits for that.
func (s *Shard) loadOverflow(home *held) error {
	want := home.head.Overflow * idHashBytes
	if len(home.overflow.hashes) == want {
		return nil
	}
	hashes, err := s.getPages(overflowPrefix, home.id, want)
	if err != nil {
		return err
	} else if len(hashes) != want {
		return fmt.Errorf("%w: lane %d lacks sessions of its further lanes", history.ErrDamaged, home.id)
	}
	for home.overflow.stored = want; len(hashes) > 0; hashes = hashes[idHashBytes:] {
		home.overflow.add(binary.LittleEndian.Uint64(hashes))
	}
	return nil
}
