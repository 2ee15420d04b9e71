package name

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"strings"
)

// Index leads from the parts of names to the entries that bear them. Entries are numbered from 0 as they are added.
//
// It holds each distinct name once. A search judges names and not people, so a thousand namesakes cost it as much as one.
type Index struct {
	// parts has each distinct part, and namesWith the names that it is in.
	parts     []string
	namesWith [][]Use
	letters   []uint64 // by part, as lettersOf
	byText    map[string]Part

	names  []spelling
	spelt  []Part
	byHash map[uint64]Name
	// earlier leads from an entry to the one before it with the same name, plus one.
	earlier []uint32
}

// Name is the number of one of an Index's distinct names.
type Name uint32

// Part is the number of one of their distinct parts.
type Part uint32

// spelling has where a name's parts are in Index.spelt, and its newest entry plus one.
type spelling struct{ from, to, newest uint32 }

// seed keeps anybody from choosing names whose hashes collide.
var seed = maphash.MakeSeed()

// Len is the number of entries.
func (x *Index) Len() int { return len(x.earlier) }

// Add makes the next entry. It keeps no reference to the text.
func (x *Index) Add(text string) {
	hash := maphash.String(seed, text)
	name, known := x.byHash[hash]
	if !known {
		name = x.addName(hash, Parts(text))
	}
	x.earlier = append(x.earlier, x.names[name].newest)
	x.names[name].newest = uint32(len(x.earlier))
}

func (x *Index) addName(hash uint64, texts []string) Name {
	if x.byHash == nil {
		x.byHash, x.byText = map[uint64]Name{}, map[string]Part{}
	}
	name, from := Name(len(x.names)), len(x.spelt)
	for i, text := range texts {
		part, known := x.byText[text]
		if !known {
			part, text = Part(len(x.parts)), strings.Clone(text)
			x.byText[text], x.parts, x.namesWith = part, append(x.parts, text), append(x.namesWith, nil)
			x.letters = append(x.letters, lettersOf(text))
		}
		if !slices.Contains(x.spelt[from:], part) {
			x.namesWith[part] = append(x.namesWith[part], useOf(name, texts, i))
		}
		x.spelt = append(x.spelt, part)
	}
	x.byHash[hash], x.names = name, append(x.names, spelling{from: uint32(from), to: uint32(len(x.spelt))})
	return name
}

// Texts returns the text of every Part. The caller must not change this list, nor those that With and PartsOf return.
func (x *Index) Texts() []string { return x.parts }

// With returns the names that have a part, in order.
func (x *Index) With(text string) []Use {
	if part, known := x.byText[text]; known {
		return x.namesWith[part]
	}
	return nil
}

// PartsOf returns the parts of a name.
func (x *Index) PartsOf(name Name) []Part { return x.spelt[x.names[name].from:x.names[name].to] }

// Bearers yields the entries with a name, newest first.
func (x *Index) Bearers(name Name) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for next := x.names[name].newest; next != 0; next = x.earlier[next-1] {
			if !yield(next - 1) {
				return
			}
		}
	}
}

// Around yields the parts that are a typed one, or are Near it.
func (x *Index) Around(typed string) iter.Seq[string] {
	return func(yield func(string) bool) {
		own := lettersOf(typed)
		for part, letters := range x.letters {
			// A short form has no letter that the long one lacks, and a slip adds or drops at most one.
			added, dropped := bits.OnesCount64(letters&^own), bits.OnesCount64(own&^letters)
			if min(added, dropped) > 0 && max(added, dropped) > mostSlips {
				continue
			}
			if text := x.parts[part]; (text == typed || Near(typed, text)) && !yield(text) {
				return
			}
		}
	}
}

// lettersOf has a bit for each letter of a part. Some letters share one.
func lettersOf(part string) (letters uint64) {
	for _, r := range part {
		letters |= 1 << (r % 64)
	}
	return letters
}
