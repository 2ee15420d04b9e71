package cohort

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/flatmap"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// SheetSeconds is the time that one sheet is for. Sheets start at its multiples.
const SheetSeconds = 32

const sheetVersion = 1

var errSheet = errors.New("a sheet of cohorts' marks is malformed, or has an unknown version")

// Sheet holds marks of the same SheetSeconds, as they are stored. docs/formats/cohorts.md has the format.
// Its parts only grow, so a copy of the struct can be read while more marks are added.
type Sheet struct {
	First int64
	// relays and cohorts list each once. places has each lane and relay, and profiles each set of cohorts.
	relays, cohorts, places, profiles []byte
	// troubles and roll are the marks. They are kept apart as the first round of questions needs no roll.
	troubles, roll []byte
}

func (s *Sheet) parts() [6]*[]byte {
	return [...]*[]byte{&s.relays, &s.cohorts, &s.places, &s.profiles, &s.troubles, &s.roll}
}

// Seconds returns the time that the sheet is for.
func (s *Sheet) Seconds() relayvote.Seconds {
	return relayvote.Seconds{First: s.First, Next: s.First + SheetSeconds}
}

// Append appends the sheet's stored form.
func (s *Sheet) Append(dst []byte) []byte {
	dst = binary.AppendVarint(append(dst, sheetVersion), s.First)
	for _, part := range s.parts() {
		dst = varint.AppendBytes(dst, *part)
	}
	return dst
}

// ParseSheet reads what Append wrote. The sheet shares the bytes.
func ParseSheet(stored []byte) (Sheet, error) {
	in := varint.NewReader(stored)
	version := in.Uint()
	s := Sheet{First: in.Int()}
	for _, part := range s.parts() {
		*part = in.Bytes()
	}
	if version != sheetVersion || in.More() || in.Err() != nil {
		return Sheet{}, errSheet
	}
	return s, nil
}

// Writers adds marks to sheets, which it has by their first second.
type Writers map[int64]*writer

// Profile stands for all of a session's tags. It is never 0.
type Profile uint64

// Untagged is the profile of a session that has no tags.
const Untagged Profile = 1

// ProfileOf returns the profile of some tags.
func ProfileOf(tags report.Tags) Profile {
	if tags == "" {
		return Untagged
	}
	return max(Untagged+1, Profile(xxhash.Sum64String(string(tags))))
}

// Hashed is a mark whose maker has the hashes of its texts at hand. It needs no Tags.
type Hashed struct {
	Mark
	RelayHash flatmap.Hash
	Profile   Profile
}

func (m *Hashed) placeHash() flatmap.Hash   { return m.RelayHash.With(m.Lane) }
func (m *Hashed) profileHash() flatmap.Hash { return flatmap.Hash(0).With(uint64(m.Profile)) }

// Add takes a mark, and keeps nothing of it but its relay's name.
func (ws Writers) Add(m *Mark) {
	ws.AddHashed(&Hashed{*m, flatmap.HashOf(m.Relay), ProfileOf(m.Tags)}, func() report.Tags { return m.Tags })
}

// AddHashed is Add. It asks for the tags only if the mark is the first of its sheet to have them.
func (ws Writers) AddHashed(m *Hashed, tags func() report.Tags) {
	first := m.Second - m.Second%SheetSeconds
	w := ws[first]
	if w == nil {
		w = newWriter(first)
		ws[first] = w
	}
	w.add(m, tags)
}

// Fetch asks for the memory that AddHashed will need.
func (ws Writers) Fetch(m *Hashed) {
	if w := ws[m.Second-m.Second%SheetSeconds]; w != nil {
		w.placeNumbers.Fetch(m.placeHash())
		w.profileNumbers.Fetch(m.profileHash())
	}
}

// Sheets returns the sheets as they are now, in order of time.
func (ws Writers) Sheets() (sheets []Sheet) {
	for _, first := range slices.Sorted(maps.Keys(ws)) {
		sheets = append(sheets, ws[first].Sheet)
	}
	return sheets
}

type writer struct {
	Sheet
	relayNumbers  map[string]uint32
	cohortNumbers map[ID]uint32
	placeNumbers  flatmap.Map[placeKey, uint32]
	// profileNumbers is keyed by a hash, so that it keeps no roster alive and the garbage collector need not scan it.
	profileNumbers flatmap.Map[Profile, uint32]
}

type placeKey struct {
	place
	behind int64
}

func newWriter(first int64) *writer {
	return &writer{Sheet: Sheet{First: first}, relayNumbers: map[string]uint32{}, cohortNumbers: map[ID]uint32{}}
}

// numberOf numbers keys in the order in which they first come.
func numberOf[K comparable](numbers map[K]uint32, key K) (number uint64, added bool) {
	n, known := numbers[key]
	if !known {
		n = uint32(len(numbers))
		numbers[key] = n
	}
	return uint64(n), !known
}

// hashedNumberOf is numberOf for the keys that are too many to stay in the processor's cache.
func hashedNumberOf[K comparable](numbers *flatmap.Map[K, uint32], hash flatmap.Hash, key *K) (number uint64, added bool) {
	n, added := numbers.Value(hash, key)
	if added {
		*n = uint32(numbers.Len() - 1)
	}
	return uint64(*n), added
}

func (w *writer) add(m *Hashed, tags func() report.Tags) {
	place, newPlace := hashedNumberOf(&w.placeNumbers, m.placeHash(), &placeKey{place{m.Lane, m.Relay}, m.Behind})
	if newPlace {
		w.listPlace(&m.Mark)
	}
	profile, newProfile := hashedNumberOf(&w.profileNumbers, m.profileHash(), &m.Profile)
	if newProfile {
		w.listProfile(tags())
	}
	appendMark := func(dst []byte) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(append(dst, byte(m.Second-w.First), byte(m.Flags)), place), profile)
	}
	if m.Flags&Roll != 0 {
		w.roll = appendMark(w.roll)
	}
	if m.Flags.Troubled() {
		w.troubles = binary.AppendUvarint(appendMark(w.troubles), uint64(m.Slot))
	}
}

func (w *writer) listPlace(m *Mark) {
	on, added := numberOf(w.relayNumbers, m.Relay)
	if added {
		w.relays = varint.AppendBytes(w.relays, m.Relay)
	}
	for _, field := range [...]uint64{m.Lane, on, uint64(m.Behind)} {
		w.places = binary.AppendUvarint(w.places, field)
	}
}

func (w *writer) listProfile(tags report.Tags) {
	for tag, value := range tags.All() {
		if value == "" {
			continue // the platform does not know it, and those people share nothing
		}
		id := IDOf(tag, value)
		number, added := numberOf(w.cohortNumbers, id)
		if added {
			w.cohorts = binary.LittleEndian.AppendUint64(w.cohorts, uint64(id))
		}
		w.profiles = binary.AppendUvarint(w.profiles, number+1)
	}
	w.profiles = append(w.profiles, 0)
}

// place is a lane's sessions on one relay.
type place struct {
	lane  uint64
	relay string
}

// index is what the numbers in a sheet's marks stand for.
type index struct {
	places  []place
	behind  []int64 // by place
	cohorts []ID
	// numbers has each profile's places in cohorts, and starts has where each profile's begin, and where the last one's end.
	numbers, starts []uint32
}

func (x *index) profileCount() int { return len(x.starts) - 1 }

func (x *index) numbersOf(profile uint64) []uint32 {
	return x.numbers[x.starts[profile]:x.starts[profile+1]]
}

func (x *index) cohortsOf(profile uint64) []ID {
	ids := make([]ID, len(x.numbersOf(profile)))
	for i, number := range x.numbersOf(profile) {
		ids[i] = x.cohorts[number]
	}
	return ids
}

func (x *index) has(profile uint64, id ID) bool {
	return slices.ContainsFunc(x.numbersOf(profile), func(number uint32) bool { return x.cohorts[number] == id })
}

func (s *Sheet) index() (x index, _ error) {
	var relays []string
	names, places, profiles := varint.NewReader(s.relays), varint.NewReader(s.places), varint.NewReader(s.profiles)
	for names.More() {
		relays = append(relays, string(names.Bytes()))
	}
	const leastPlaceBytes = 3
	x.places, x.behind = make([]place, 0, len(s.places)/leastPlaceBytes), make([]int64, 0, len(s.places)/leastPlaceBytes)
	for places.More() {
		lane, relay, behind := places.Uint(), places.Uint(), places.UpTo(Late)
		if relay >= uint64(len(relays)) {
			return x, errSheet
		}
		x.places, x.behind = append(x.places, place{lane, relays[relay]}), append(x.behind, behind)
	}
	for rest := s.cohorts; len(rest) >= 8; rest = rest[8:] {
		x.cohorts = append(x.cohorts, ID(binary.LittleEndian.Uint64(rest)))
	}
	x.numbers, x.starts = make([]uint32, 0, len(s.profiles)), []uint32{0}
	for profiles.More() {
		switch number := profiles.Uint(); {
		case number == 0:
			x.starts = append(x.starts, uint32(len(x.numbers)))
		case number > uint64(len(x.cohorts)):
			return x, errSheet
		default:
			x.numbers = append(x.numbers, uint32(number-1))
		}
	}
	if errors.Join(names.Err(), places.Err(), profiles.Err()) != nil {
		return x, errSheet
	}
	return x, nil
}

// entry is a mark as a sheet has it.
type entry struct {
	second         int64
	flags          Flags
	place, profile uint64
	slot           uint32
}

// each visits the marks in trouble, or else those of the roll.
func (s *Sheet) each(x *index, inTrouble bool, visit func(entry)) error {
	marks := s.roll
	if inTrouble {
		marks = s.troubles
	}
	for at := 0; at < len(marks); {
		if at+2 > len(marks) {
			return errSheet
		}
		e := entry{second: s.First + int64(marks[at]), flags: Flags(marks[at+1])}
		e.place, at = varint.At(marks, at+2)
		e.profile, at = varint.At(marks, at)
		if inTrouble {
			var slot uint64
			slot, at = varint.At(marks, at)
			e.slot = uint32(slot)
		}
		if at > len(marks) || e.place >= uint64(len(x.places)) || e.profile >= uint64(x.profileCount()) {
			return errSheet
		}
		visit(e)
	}
	return nil
}
