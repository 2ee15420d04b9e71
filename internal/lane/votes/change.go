package votes

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Source is a lane, or else a relay. The zero value is every relay.
type Source struct {
	_     struct{} `cbor:",toarray"`
	Lane  uint64
	Relay string
	// period is set only in the key of an exact note.
	period int64
}

// Change is a note that evidence has changed behind a watermark, so that incidents which were final may be out of date.
// It stays until the shard that keeps those incidents has been told.
type Change struct {
	_      struct{} `cbor:",toarray"`
	Source Source
	Span   clock.Span
	// Serial is that of the latest change that the note covers. No two of a book have the same.
	Serial uint64
}

func (b *Book) noteChange(source Source, span clock.Span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.serial++
	place := placeOf(source, span)
	if _, noted := b.changes[place]; !noted {
		b.grown += changeBytes
	}
	b.changes[place] = Change{Source: source, Span: b.changes[place].Span.Cover(span), Serial: b.serial}
}

// extend adds to a run of changes, after ending it if it is for another note.
func (b *Book) extend(run *Change, source Source, span clock.Span) {
	if placeOf(run.Source, run.Span) != placeOf(source, span) {
		b.endRun(run)
	}
	run.Source, run.Span = source, run.Span.Cover(span)
}

func (b *Book) endRun(run *Change) {
	if !run.Span.Empty() {
		b.noteChange(run.Source, run.Span)
		*run = Change{}
	}
}

// Late notes a report that was saved behind its lane's watermark, as of the next Flush.
func (v Voter) Late(end int64) {
	if v.book != nil {
		v.book.extend(&v.book.lateLane, Source{Lane: v.lane}, clock.Span{From: end, To: end + 1})
	}
}

// Erased notes that a lane's votes no longer count. Where and when it cast them is known only to history.
func (b *Book) Erased() { b.noteChange(Source{}, clock.Always) }

// Changes returns the notes, in no order.
func (b *Book) Changes() []Change {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Values(b.changes))
}

// Forwarded forgets a note, unless more has changed since.
func (b *Book) Forwarded(c Change) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place := placeOf(c.Source, c.Span); b.changes[place] == c {
		delete(b.changes, place)
	}
}
