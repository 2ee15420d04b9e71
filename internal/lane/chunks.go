package lane

import (
	"math/bits"
	"sync"
)

// spareChunks holds the chunks of stretches that history has taken over, by the logarithm of their size.
// They would otherwise be a third to a half of a node's garbage.
var spareChunks [offsetBits + 1]sync.Pool

func spareOf(size int) *sync.Pool {
	if size > mostChunkBytes || bits.OnesCount(uint(size)) != 1 {
		return nil
	}
	return &spareChunks[bits.TrailingZeros(uint(size))]
}

func newChunk(size int) []byte {
	if spare := spareOf(size); spare != nil {
		if chunk, ok := spare.Get().(*[]byte); ok {
			return *chunk
		}
	}
	return make([]byte, 0, size)
}

// Release gives a sealed stretch's memory to later ones, unless it has been Frozen. No reader may have the stretch or
// one of its rows any more. One that reads its reports all the same panics.
func (s *Stretch) Release() {
	if !s.frozen.Load() {
		for _, chunk := range append(s.arena.full, s.arena.tail) {
			if spare := spareOf(cap(chunk)); spare != nil {
				spare.Put(new(chunk[:0]))
			}
		}
	}
	s.arena = arena{}
}
