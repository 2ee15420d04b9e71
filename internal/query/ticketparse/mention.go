package ticketparse

import (
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/freezeframe/internal/lane/name"
	"example.com/freezeframe/internal/lane/roster"
)

// Mention is the words of a ticket that may name a person. It travels to each lane of the room.
type Mention []Word

// maxWords lets a set of a mention's words be the bits of one number.
const maxWords = 64

// Word is one word of a Mention.
type Word struct {
	_     struct{} `cbor:",toarray"`
	Typed string
	Parts []string // as name.Parts
	// Filler may be part of a name, as in "Guest 12", but finds nobody by itself.
	Filler bool
	// Attached says that only a space parts it from the word before.
	Attached bool
	// Speaks and Owns are never set. They keep their places, as release 1.0.0's lanes read a Word as an array of six.
	Speaks, Owns bool
}

// String returns the words that are not filler.
func (m Mention) String() string { return m.quote(m.meaningful()) }

func (m Mention) meaningful() (words uint64) {
	for i := range m {
		if !m[i].Filler {
			words |= 1 << i
		}
	}
	return words
}

// IsWholeName reports whether a fit is by somebody's whole name, and leaves no word of the mention that could be another's.
func (m Mention) IsWholeName(f Fit) bool {
	return f.Whole && !f.ID && f.Words&m.meaningful() == m.meaningful()
}

func (m Mention) quote(words uint64) string {
	var phrases []string
	for i := range m {
		switch {
		case words>>i&1 == 0:
		case i > 0 && words>>(i-1)&1 != 0 && m[i].Attached:
			phrases[len(phrases)-1] += " " + m[i].Typed
		default:
			phrases = append(phrases, m[i].Typed)
		}
	}
	return strings.Join(phrases, ", ")
}

// Fit says how well a Mention fits one session. The zero value is not at all.
type Fit struct {
	_ struct{} `cbor:",toarray"`
	// Words has a bit for each word that the session's name or participant id accounts for.
	Words uint64
	// ID says that one of them is the participant id, and Whole that they are the whole name.
	ID, Whole bool
}

// Full reports whether the fit is by an id, by the whole name, or by more than one word of it.
func (f Fit) Full() bool { return f.ID || f.Whole || bits.OnesCount64(f.Words) > 1 }

// Rank is higher for a better fit.
func (f Fit) Rank() int {
	rank := 4 * bits.OnesCount64(f.Words)
	if f.ID {
		rank += 2
	}
	if f.Whole {
		rank++
	}
	return rank
}

// FitOf says how the mention fits one person, by their id too.
func (m Mention) FitOf(participant, called string) Fit {
	return m.fit(name.Parts(called), m.wordsOfID(participant))
}

// wordsOfID returns the words that are a participant's id.
func (m Mention) wordsOfID(participant string) (words uint64) {
	for i := range m {
		if !m[i].Filler && slices.Contains(m[i].ids(), participant) {
			words |= 1 << i
		}
	}
	return words
}

// Terms returns the participant ids and the parts of names by which the mention can find somebody.
func (m Mention) Terms() (ids, parts []string) {
	for _, w := range m {
		if !w.Filler {
			ids, parts = append(ids, w.ids()...), append(parts, w.Parts...)
		}
	}
	return ids, slices.DeleteFunc(parts, isInitial)
}

// ids returns the participant ids that the word may be. Phones put a capital on "u-4411".
func (w *Word) ids() []string {
	if lower := strings.ToLower(w.Typed); hasDigit(lower) && lower != w.Typed {
		return []string{w.Typed, lower}
	}
	return []string{w.Typed}
}

func isInitial(part string) bool {
	r, size := utf8.DecodeRuneInString(part)
	return size == len(part) && unicode.IsLower(r)
}

func (m Mention) fit(parts []string, id uint64) (best Fit) {
	parts = parts[:min(len(parts), 64)]
	for start := range m {
		if fit := m.fitFrom(start, parts, id); bits.OnesCount64(fit.Words) > bits.OnesCount64(best.Words) {
			best = fit
		}
	}
	best.Words, best.ID = best.Words|id, id != 0
	return best
}

// fitFrom fits the name to the longest run of words from start, in any order of its parts.
func (m Mention) fitFrom(start int, parts []string, id uint64) Fit {
	var used uint64
	end, anchored, shortened := start, false, false
	for ; end < len(m); end++ {
		w := &m[end]
		// Only beside a whole part does "K." or "Kow" stand for Kowalska.
		mayShorten := !w.Filler && (end > start && w.Attached || end+1 < len(m) && m[end+1].Attached)
		now, whole, ok := claim(w.Parts, parts, used, mayShorten)
		if !ok || w.Filler && end > start && !w.Attached {
			break
		}
		used = now
		anchored = anchored || !w.Filler && whole > 0
		shortened = shortened || whole < len(w.Parts)
	}
	if !anchored {
		return Fit{}
	}
	whole := bits.OnesCount64(used) == len(parts) && !shortened
	// "Anna Smith" is not Anna Kowalska. But beside a full name, another word is taken for prose.
	if !whole || len(parts) == 1 {
		if start > 0 && m[start].Attached && id>>(start-1)&1 == 0 && m[start-1].namesWith(&m[start], parts) ||
			end < len(m) && m[end].Attached && id>>end&1 == 0 && m[end].namesWith(&m[end-1], parts) {
			return Fit{}
		}
	}
	return Fit{Words: (1<<(end-start) - 1) << start, Whole: whole}
}

// namesWith reports whether w seems to be part of the same name as its neighbour.
func (w *Word) namesWith(neighbour *Word, parts []string) bool {
	if isNumber(w.Typed) {
		return slices.ContainsFunc(parts, hasDigit)
	}
	return !w.Filler && len(w.Parts) > 0 && (!small(w.Typed) || !capital(neighbour.Typed) || hasDigit(w.Typed))
}

// claim gives each typed part an unused part of the name, and counts those that were typed in full.
func claim(typed, parts []string, used uint64, mayShorten bool) (nowUsed uint64, whole int, ok bool) {
	for _, t := range typed {
		found := -1
		for i, part := range parts {
			if used>>i&1 != 0 {
				continue
			}
			if part == t {
				found = i
				whole++
				break
			}
			if found < 0 && (mayShorten || len(typed) > 1 && isInitial(t)) && strings.HasPrefix(part, t) && !hasDigit(t) {
				found = i
			}
		}
		if found < 0 {
			return 0, 0, false
		}
		used |= 1 << found
	}
	return used, whole, len(typed) > 0
}

// Suggest visits the sessions whose name or participant id comes near the mention. A higher score is nearer.
func (m Mention) Suggest(r *roster.Roster, visit func(slot uint32, score int)) {
	const nearScore, equalScore, enough = 2, 3, 8
	names := r.Names()
	scores := map[uint32]int{}
	m = slices.DeleteFunc(slices.Clone(m), func(w Word) bool { return w.Filler })
	for _, w := range m[:min(len(m), enough)] {
		if hasDigit(w.Typed) {
			for slot := range uint32(r.Len()) {
				if name.Near(w.Typed, r.Participant(slot)) {
					scores[slot] += nearScore
				}
			}
		}
		for _, typed := range slices.DeleteFunc(slices.Clone(w.Parts[:min(len(w.Parts), enough)]), isInitial) {
			for part := range names.Around(typed) {
				score := equalScore
				if part != typed {
					score = nearScore
				}
				for _, use := range names.With(part) {
					for slot := range names.Bearers(use.Name) {
						scores[slot] += score
					}
				}
			}
		}
	}
	for slot, score := range scores {
		visit(slot, score)
	}
}
