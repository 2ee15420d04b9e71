package window

import (
	"iter"
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
)

// batch holds what a lane's sets say of a few neighbouring sessions during a ruler's time.
// A lane is gone through in such batches, so that all of this stays in the processor's nearest cache.
type batch struct {
	// first is the slot of rows[0].
	first, tracks uint32
	rows          []row
	// signs is, for each row and track, when it had each kind of sign. Written lists the entries that may not be zero.
	signs   []Ticks
	written []uint32
	others  []presence
}

const (
	batchSessions = 64
	// batchCells bounds a batch's sessions times tracks, where a room has very many of those.
	batchCells = 4096
)

type row struct {
	presence
	// marked has the bits of the senders on whose tracks the session has a sign.
	marked uint64
}

// presence is when a session had one view. Next leads to its other presences, by index plus one.
type presence struct {
	ticks Ticks
	view
	next uint32
}

// The kinds of sign that a probe tells apart. Each has a second, one higher, for when packets were missing.
const (
	lightSign = 2 * iota
	vagueSign
	sharpSign
	vagueQuietSign
	sharpQuietSign
	signKinds
)

var kindOfSign = func() (kinds [1 << summary.TraitBits]uint8) {
	for t := range summary.Traits(len(kinds)) {
		switch sign := t.Sign(); {
		case sign == symptom.Light:
			kinds[t] = lightSign
		case sign == symptom.Quiet && t&summary.Vague != 0:
			kinds[t] = vagueQuietSign
		case sign == symptom.Quiet:
			kinds[t] = sharpQuietSign
		case t&summary.Vague != 0:
			kinds[t] = vagueSign
		default:
			kinds[t] = sharpSign
		}
		if t&summary.Starved != 0 {
			kinds[t]++
		}
	}
	return kinds
}()

// Their signs are all zero.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func newBatch(tracks int) *batch {
	d, sessions := spareBatches.Get().(*batch), max(1, min(batchSessions, batchCells/max(1, tracks)))
	d.tracks = uint32(tracks)
	d.rows = slices.Grow(d.rows[:0], sessions)[:sessions]
	d.signs = slices.Grow(d.signs[:0], sessions*tracks*signKinds)[:sessions*tracks*signKinds]
	return d
}

func (d *batch) release() {
	d.begin(0, 0)
	spareBatches.Put(d)
}

// begin empties so many rows, and has them start at a slot.
func (d *batch) begin(first, sessions uint32) {
	for _, at := range d.written {
		d.signs[at] = 0
	}
	clear(d.rows[:sessions])
	d.first, d.written, d.others = first, d.written[:0], d.others[:0]
}

// signsOf returns a row's signs on a track, by kind.
func (d *batch) signsOf(session uint32, t track) *[signKinds]Ticks {
	return (*[signKinds]Ticks)(d.signs[(session*d.tracks+t.index())*signKinds:])
}

// mark adds ticks to one of a row's signsOf.
func (d *batch) mark(session uint32, t track, kind uint8, ticks Ticks) {
	at := (session*d.tracks+t.index())*signKinds + uint32(kind)
	d.signs[at] |= ticks
	d.rows[session].marked |= t.senderBit()
	d.written = append(d.written, at)
}

// attend adds ticks to the time for which a row had a view.
func (d *batch) attend(session uint32, v view, ticks Ticks) {
	f := &d.rows[session]
	added := f.addPresence(v, ticks)
	if !added {
		d.others = append(d.others, presence{ticks, v, f.next})
		f.next = uint32(len(d.others))
	}
}

// presences yields all of a row's presences. A view may have several.
func (d *batch) presences(session uint32) iter.Seq[presence] {
	return func(yield func(presence) bool) {
		p := d.rows[session].presence
		for p.subscription != 0 && yield(p) && p.next != 0 {
			p = d.others[p.next-1]
		}
	}
}

// addPresence adds ticks to the row's first presence, unless that is of another view.
func (f *row) addPresence(v view, ticks Ticks) (added bool) {
	if f.view != v && f.subscription != 0 {
		return false
	}
	f.view, f.ticks = v, f.ticks|ticks
	return true
}
