package account

import (
	"sync"

	"example.com/freezeframe/internal/lib/slab"
	"example.com/freezeframe/report"
)

// mostKeptTracks bounds a Memory that is used again, to about 4 MB. It holds a keynote's ticket on half an hour.
const mostKeptTracks = 24 << 10

// Memory holds the reports that one question unpacks, and then those of the next. They are over a third of all that a
// ticket would allocate. It is safe for concurrent use. A nil one takes each report's memory from the heap.
type Memory struct {
	mu       sync.Mutex
	reports  slab.Slab[Placed]
	sent     slab.Slab[report.Sent]
	received slab.Slab[report.Received]
}

var memories = sync.Pool{New: func() any { return new(Memory) }}

// NewMemory returns a memory, which should be released.
func NewMemory() *Memory { return memories.Get().(*Memory) }

// Release ends the life of all the reports that were unpacked into it. Their strings stay valid.
func (m *Memory) Release() {
	if m.reports.Reset()+m.sent.Reset()+m.received.Reset() <= mostKeptTracks {
		memories.Put(m)
	}
}

// take returns room for so many of each, which may hold anything.
func (m *Memory) take(reports, sent, received int) ([]Placed, []report.Sent, []report.Received) {
	if m == nil || reports+sent+received > mostKeptTracks {
		return make([]Placed, reports), make([]report.Sent, sent), make([]report.Received, received)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reports.Take(reports), m.sent.Take(sent), m.received.Take(received)
}
