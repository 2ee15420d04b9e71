package window

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/diagnosis/symptom"
)

// dossiers holds what a lane's sets say of a few neighbouring sessions during a ruler's time.
// A lane is gone through in such batches, so that all of this stays in the processor's nearest cache.
type dossiers struct {
	// first is the slot of files[0].
	first, tracks uint32
	files         []file
	// signs is, for each file and track, when it had each kind of sign. Written lists the entries that may not be zero.
	signs   []Ticks
	written []uint32
	others  []sighting
}

const (
	batchSessions = 64
	// batchCells bounds a batch's sessions times tracks, where a room has very many of those.
	batchCells = 4096
)

type file struct {
	sighting
	// marked has the bits of the senders on whose tracks the session has a sign.
	marked uint64
}

// sighting is when a session had one view. Next leads to its other sightings, by index plus one.
type sighting struct {
	ticks      Ticks
	view, next uint32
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

var kindOfSign = func() (kinds [1 << traitBits]uint8) {
	for t := range traits(len(kinds)) {
		switch sign := t.sign(); {
		case sign == symptom.Light:
			kinds[t] = lightSign
		case sign == symptom.Quiet && t&vague != 0:
			kinds[t] = vagueQuietSign
		case sign == symptom.Quiet:
			kinds[t] = sharpQuietSign
		case t&vague != 0:
			kinds[t] = vagueSign
		default:
			kinds[t] = sharpSign
		}
		if t&starved != 0 {
			kinds[t]++
		}
	}
	return kinds
}()

// Their signs are all zero.
var spareDossiers = sync.Pool{New: func() any { return new(dossiers) }}

func newDossiers(tracks int) *dossiers {
	d, sessions := spareDossiers.Get().(*dossiers), max(1, min(batchSessions, batchCells/max(1, tracks)))
	d.tracks = uint32(tracks)
	d.files = slices.Grow(d.files[:0], sessions)[:sessions]
	d.signs = slices.Grow(d.signs[:0], sessions*tracks*signKinds)[:sessions*tracks*signKinds]
	return d
}

func (d *dossiers) release() {
	d.begin(0)
	spareDossiers.Put(d)
}

// begin empties the dossiers for the batch that starts at a slot.
func (d *dossiers) begin(first uint32) {
	for _, at := range d.written {
		d.signs[at] = 0
	}
	clear(d.files)
	d.first, d.written, d.others = first, d.written[:0], d.others[:0]
}

func (d *dossiers) mark(session uint32, t *track, mark traits, ticks Ticks) {
	if t == nil {
		return
	}
	at := (session*d.tracks+t.index)*signKinds + uint32(kindOfSign[mark%(1<<traitBits)])
	d.signs[at] |= ticks
	d.files[session].marked |= senderBit(t.sender)
	d.written = append(d.written, at)
}

// sight adds ticks to the file's first sighting, unless that is of another view.
func (f *file) sight(view uint32, ticks Ticks) (added bool) {
	if f.view != view && f.view != 0 {
		return false
	}
	f.view, f.ticks = view, f.ticks|ticks
	return true
}
