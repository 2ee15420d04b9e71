package ticketparse

import (
	"encoding/binary"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/name"
)

// Namesakes is the sessions whose names no word of a mention tells apart, and how the mention fits them.
type Namesakes struct {
	Fit     Fit
	Entries []uint32
}

// Find returns the entries of an index whose names the mention fits.
func (m Mention) Find(index *name.Index) []Namesakes {
	s := sorting{mention: m, index: index, places: map[string]int{}}
	var typed []name.Beginning
	for i := range m {
		for _, part := range m[i].Parts {
			typed = append(typed, name.BeginningOf(part))
		}
	}
	// Nearly every name has only the one part that was typed, and then its shape decides how it fits.
	var several []name.Name
	for _, part := range m.leads(index) {
		uses, shapes := index.With(part), []uint32(nil)
		var places []int
		for i := range uses {
			use := &uses[i]
			if use.MayHave(typed) {
				several = append(several, use.Name)
				continue
			}
			known := slices.Index(shapes, use.Shape)
			if known < 0 {
				known, shapes, places = len(shapes), append(shapes, use.Shape), append(places, s.placeOf(use.Name))
			}
			s.add(places[known], use.Name)
		}
	}
	slices.Sort(several)
	for _, called := range slices.Compact(several) {
		s.add(s.placeOf(called), called)
	}
	return s.fitting
}

// leads returns, each once, the parts by which the names that may fit are found.
func (m Mention) leads(index *name.Index) (leads []string) {
	for i := range m {
		// A name that fits has every part of the word, so the rarest one finds it.
		rarest, fewest := "", 0
		for _, part := range m[i].Parts {
			if names := len(index.With(part)); names > 0 && !isInitial(part) && (fewest == 0 || names < fewest) {
				rarest, fewest = part, names
			}
		}
		if !m[i].Filler && fewest > 0 && !slices.Contains(leads, rarest) {
			leads = append(leads, rarest)
		}
	}
	return leads
}

// sorting sorts names by how a mention fits them.
type sorting struct {
	mention Mention
	index   *name.Index
	fitting []Namesakes
	// places has, for each pattern of a name, its place in fitting or else unfit.
	places  map[string]int
	pattern []byte
}

const unfit = -1

func (s *sorting) placeOf(called name.Name) int {
	texts := s.index.Texts()
	s.pattern = s.mention.appendPattern(s.pattern[:0], s.index.PartsOf(called), texts)
	if place, judged := s.places[string(s.pattern)]; judged {
		return place
	}
	var parts []string
	for _, part := range s.index.PartsOf(called) {
		parts = append(parts, texts[part])
	}
	place := unfit
	if fit := s.mention.fit(parts, 0); fit.Words != 0 {
		place, s.fitting = len(s.fitting), append(s.fitting, Namesakes{Fit: fit})
	}
	s.places[string(s.pattern)] = place
	return place
}

func (s *sorting) add(place int, called name.Name) {
	if place == unfit {
		return
	}
	entries := &s.fitting[place].Entries
	for entry := range s.index.Bearers(called) {
		*entries = append(*entries, entry)
	}
}

// appendPattern appends all of a name that a fit can depend on. Of a part that no typed word begins, that is only whether it has a digit.
func (m Mention) appendPattern(pattern []byte, parts []name.Part, texts []string) []byte {
	const other, numbered, typed = 0, 1, 2
	for _, part := range parts {
		switch text := texts[part]; {
		case m.begins(text):
			pattern = binary.AppendUvarint(pattern, typed+uint64(part))
		case hasDigit(text):
			pattern = append(pattern, numbered)
		default:
			pattern = append(pattern, other)
		}
	}
	return pattern
}

func (m Mention) begins(part string) bool {
	for i := range m {
		for _, typed := range m[i].Parts {
			if strings.HasPrefix(part, typed) {
				return true
			}
		}
	}
	return false
}
