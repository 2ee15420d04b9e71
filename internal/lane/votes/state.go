package votes

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lane/watermark"
)

// State is a book, but for its pages, as plain values to store.
type State struct {
	Advanced, Pruned, Born, Lease, Overdue int64
	Expired                                int64 `cbor:",omitempty"`
	Rest                                   progress
	Relays                                 []relayState
	Debtors                                watermark.Debtors `cbor:",omitzero"`
	Troubles                               []Trouble
	Changes                                []Change               `cbor:",omitempty"`
	Serial                                 uint64                 `cbor:",omitempty"`
	Recount                                Recount                `cbor:",omitzero"`
	Deferred                               []Deferred             `cbor:",omitempty"`
	Wanted                                 []Wanted               `cbor:",omitempty"`
	Erased                                 map[uint64]int64       `cbor:",omitempty"`
	Notices                                notice.State           `cbor:",omitzero"`
	Pieces                                 map[uint64]ErasedPiece `cbor:",omitempty"`
	// Lanes and Deserted name the debtors in a state from before release 4.0.0.
	Lanes    []oldClaim                 `cbor:",omitempty"`
	Deserted map[uint64]cbor.RawMessage `cbor:",omitempty"`
}

type relayState struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Progress progress
}

// oldClaim is a lane and what it owed, which the lane itself can tell again.
type oldClaim struct {
	_                      struct{} `cbor:",toarray"`
	Lane                   uint64
	Claim, Changed, Relays cbor.RawMessage
}

// Sealed is a book at a checkpoint. It never changes.
type Sealed struct {
	State State
	pages map[string][]*page
	marks []cohort.Sheet
}

// Seal hands over the open pages. Readers still find them in memory until Stored, which must come before the next Seal.
func (b *Book) Seal() *Sealed {
	b.epoch++
	b.open.Clear()
	s := &Sealed{pages: map[string][]*page{}, State: State{
		Advanced: b.advanced, Pruned: b.pruned, Born: b.born, Lease: b.lease, Overdue: b.overdue, Expired: b.expired, Rest: b.rest, Debtors: b.debtors.Clone(),
		Notices: b.notices.State(),
	}}
	b.mu.Lock()
	for name, r := range b.relays {
		s.State.Relays = append(s.State.Relays, relayState{Name: name, Progress: r.progress})
		r.sealing, r.open = r.open, nil
		if len(r.sealing) > 0 {
			s.pages[name] = r.sealing
		}
	}
	b.sealing, b.opened = b.opened, nil
	s.marks = b.marks.Sheets()
	b.sealingMarks, b.marks = s.marks, cohort.Writers{}
	s.State.Recount, s.State.Deferred, s.State.Wanted = b.recount, b.deferred, b.wanted
	for _, t := range b.troubles {
		s.State.Troubles = append(s.State.Troubles, *t)
	}
	s.State.Changes, s.State.Serial = slices.Collect(maps.Values(b.changes)), b.serial
	s.State.Erased, s.State.Pieces = maps.Clone(b.erased), maps.Clone(b.pieces)
	b.mu.Unlock()
	return s
}

// Stored says that history holds all sealed pages, in blocks up to a log index. It may run beside changes.
func (b *Book) Stored(index uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sealed, b.sealing, b.sealingMarks = index, nil, nil
	for _, r := range b.everyRelay {
		r.sealing = nil
	}
}

// Restore returns the book that had a state, at a log index.
func Restore(s *State, index uint64) *Book {
	b := NewBook()
	b.advanced, b.pruned, b.born, b.lease, b.rest, b.sealed = s.Advanced, s.Pruned, s.Born, s.Lease, s.Rest, index
	b.overdue, b.expired, b.serial = s.Overdue, s.Expired, s.Serial
	b.recount, b.deferred, b.wanted = s.Recount, s.Deferred, s.Wanted
	maps.Copy(b.erased, s.Erased)
	maps.Copy(b.pieces, s.Pieces)
	b.debtors, b.notices = s.Debtors.Clone(), notice.Restore(s.Notices)
	for _, c := range s.Changes {
		b.changes[placeOf(c.Source, c.Span)] = c
	}
	for _, t := range s.Troubles {
		b.troubles[t.Key] = &t
	}
	for _, r := range s.Relays {
		b.relay(r.Name).progress = r.Progress
	}
	for _, claim := range s.Lanes {
		b.debtors.Changed(claim.Lane, s.Advanced, 0)
	}
	for lane := range s.Deserted {
		b.debtors.Changed(lane, s.Advanced, 0)
	}
	return b
}

// Reading is what a book holds in memory of a want.
type Reading struct {
	Counted []Counted
	// The rest is in the blocks of Lanes up to the log index Sealed.
	Sealed    uint64
	Watermark int64
	Started   bool
	// Born is where the watermarks begin if the shard was added, or 0 while no verdict depends on it.
	Born int64
}

// Read copies what is wanted.
func (b *Book) Read(want relayvote.Want) Reading {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.relays[want.Relay]
	if r == nil {
		r = &relay{progress: b.rest}
	}
	reading := Reading{Sealed: b.sealed, Watermark: r.Watermark, Started: r.Started != 0, Born: b.born}
	for _, p := range slices.Concat(r.sealing, r.open) {
		if t := p.tally().Within(want.Seconds); len(t.Counts) > 0 {
			t.Counts = slices.Clone(t.Counts)
			reading.Counted = append(reading.Counted, Counted{Lane: p.lane, Tally: t})
		}
	}
	return reading
}
