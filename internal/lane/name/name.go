// Package name compares people's names as they are typed: in any script, case and accents.
package name

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// optional holds what people leave out when they type a name: apostrophes, accents, and
// Hebrew and Arabic vowel points. The marks of Indic scripts, Thai and kana spell other names, so they stay.
var optional = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: '\'', Hi: '\'', Stride: 1},
	{Lo: 0x02bb, Hi: 0x02bc, Stride: 1},
	{Lo: 0x0300, Hi: 0x036f, Stride: 1},
	{Lo: 0x0591, Hi: 0x05bd, Stride: 1},
	{Lo: 0x05c1, Hi: 0x05c2, Stride: 1},
	{Lo: 0x0640, Hi: 0x0640, Stride: 1},
	{Lo: 0x064b, Hi: 0x065f, Stride: 1},
	{Lo: 0x200c, Hi: 0x200f, Stride: 1},
	{Lo: 0x2018, Hi: 0x2019, Stride: 1},
	{Lo: 0xfe00, Hi: 0xfe0f, Stride: 1},
}, LatinOffset: 1}

// plainLetters spells the letters that Unicode does not split into a base and an accent.
var plainLetters = strings.NewReplacer("ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe", "þ", "th")

// Parts splits a name into its parts, each without case or accents.
// Chinese, Japanese and Korean names are written with or without a space, so there each character is a part.
func Parts(text string) []string {
	text = fold(text)
	var parts []string
	start := -1
	for i, r := range text {
		alone := r >= utf8.RuneSelf && unicode.In(r, unicode.Han, unicode.Hangul)
		inside := !alone && (unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r))
		if start >= 0 && !inside {
			parts, start = append(parts, text[start:i]), -1
		}
		if alone {
			parts = append(parts, string(r))
		} else if inside && start < 0 {
			start = i
		}
	}
	if start >= 0 {
		parts = append(parts, text[start:])
	}
	return parts
}

func fold(text string) string {
	// A keynote's first ticket folds every name in the room, and most need none of the tables.
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf || r == '\'' }) {
		return strings.ToLower(text)
	}
	text = strings.Map(func(r rune) rune {
		if unicode.Is(optional, r) {
			return -1
		}
		return r
	}, norm.NFKD.String(cases.Fold().String(norm.NFKD.String(text))))
	return norm.NFC.String(plainLetters.Replace(text))
}

// mostSlips is for parts of seven letters or more.
const mostSlips = 2

// Near reports whether two different parts may be one: a short form, or a slip of the hand or the ear.
func Near(a, b string) bool {
	x, y := []rune(a), []rune(b)
	if len(x) > len(y) {
		x, y, a, b = y, x, b, a
	}
	slips := 1 + len(y)/7
	switch {
	case len(y) < 3:
		return false
	case len(x) >= 3 && strings.HasPrefix(b, a):
		return true
	}
	return within(x, y, min(slips, mostSlips))
}

// within reports whether x becomes y by so many insertions, deletions, changes or swaps of neighbours.
func within(x, y []rune, slips int) bool {
	for len(x) > 0 && len(y) > 0 && x[0] == y[0] {
		x, y = x[1:], y[1:]
	}
	if len(x) == 0 || len(y) == 0 {
		return len(x)+len(y) <= slips
	}
	if slips == 0 || max(len(x)-len(y), len(y)-len(x)) > slips {
		return false
	}
	swapped := len(x) > 1 && len(y) > 1 && x[0] == y[1] && x[1] == y[0]
	return within(x[1:], y[1:], slips-1) || within(x[1:], y, slips-1) || within(x, y[1:], slips-1) ||
		swapped && within(x[2:], y[2:], slips-1)
}
