package episode

import (
	"sync"

	"example.com/freezeframe/internal/lib/slab"
)

// memory holds the samples of the person's viewings, and the losses that they are suspected of. Those are a third of all that a ticket would allocate.
type memory struct {
	samples   slab.Slab[sample]
	suspected []Loss
}

// mostKeptSamples bounds a memory that is used again, to about 2 MB.
const mostKeptSamples = 8 << 10

var memories = sync.Pool{New: func() any { return new(memory) }}

// Release lets a later search use this one's memory. Its episodes must not be used afterwards, but copies of their losses may.
func (q *Search) Release() {
	if m := q.memory; m != nil && m.samples.Reset()+cap(m.suspected) <= mostKeptSamples {
		memories.Put(m)
	}
	q.memory = nil
}
