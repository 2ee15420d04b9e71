package ticketparse

import (
	"iter"
	"slices"
)

// all returns the whole message.
func (m *message) all() extent { return extent{0, len(m.tokens)} }

// clauseAt returns the clause of the token at i, or an empty one if there is no such token.
func (m *message) clauseAt(i int) extent {
	if i < 0 || i >= len(m.tokens) {
		return extent{}
	}
	return m.clauseOf(extent{i, i + 1})
}

// clauses yields the message's clauses in order.
func (m *message) clauses() iter.Seq[extent] {
	return func(yield func(extent) bool) {
		for c := m.clauseAt(0); c.first < c.end && yield(c); c = m.clauseAt(c.end) {
		}
	}
}

// clauseOf returns the clauses that an extent lies in.
func (m *message) clauseOf(e extent) extent {
	for m.token(e.first-1).clause == m.tokens[e.first].clause {
		e.first--
	}
	for m.token(e.end).clause == m.tokens[e.end-1].clause {
		e.end++
	}
	return e
}

// hasKind reports whether some tokens have a word of the kinds that is nobody's name.
func (m *message) hasKind(e extent, kinds ...kind) bool {
	for i := e.first; i < e.end; i++ {
		if t := &m.tokens[i]; t.is(kinds...) && !t.name {
			return true
		}
	}
	return false
}

func (m *message) hasRoom(e extent) bool {
	return slices.ContainsFunc(m.tokens[e.first:e.end], func(t token) bool { return t.room })
}

// hasColon reports whether a colon stands between the tokens at first and last.
func (m *message) hasColon(first, last int) bool {
	for i := first + 1; i <= last; i++ {
		if m.token(i).pause == colon {
			return true
		}
	}
	return false
}

// negated reports whether some tokens have a word such as "not".
func (m *message) negated(e extent) bool {
	return slices.ContainsFunc(m.tokens[e.first:e.end], func(t token) bool { return t.is(denies) && !t.is(well) })
}

// longestNounPhrase is the most words that may stand before a noun and belong to it.
const longestNounPhrase = 6

// phraseStart returns where the words begin that lead up to the token at i, and that all belong to it.
func (m *message) phraseStart(i int, belongs func(*token) bool) int {
	first := i
	for first > i-longestNounPhrase && m.prev(first).text != "" && belongs(m.prev(first)) {
		first--
	}
	return first
}

// plainTrouble reports whether a word tells of a trouble whatever it is said of.
func plainTrouble(t token) bool { return t.is(trouble) && !t.is(halts, happens) && !t.name }

// troubleIn returns the word by which a clause tells of the trouble, or -1.
func (m *message) troubleIn(c extent) int {
	for i := c.first; i < c.end; i++ {
		switch t := &m.tokens[i]; {
		case plainTrouble(*t), t.is(fails) && m.hasKind(c, perceives, media), m.failsToJoin(i):
			return i
		case !t.is(halts):
		case m.hasKind(c, media), t.is(trouble) && m.hasRoom(c):
			return i
		// After "it kept freezing", "it stopped" is the end of the trouble.
		case !m.namesTrouble && (t.is(trouble) || m.prev(i).key == "it" && m.next(i+1).is(at)):
			return i
		}
	}
	return -1
}

// frames reports whether the token at i is one of the words that stand with a time and tell of nothing.
func (m *message) frames(i int) bool {
	switch t := &m.tokens[i]; {
	case t.used, t.is(frame, copula, determiner, article, writer, on, of, in, from, timeWord, dayPart, present, happens, conjunction),
		t.is(roomLabel, idLabel, reference, label, title, intro, here, greeting, signOff, footer):
		return true
	case t.is(at):
		return !t.is(to) && t.key != "since" && t.key != "by"
	case t.is(recent):
		return m.next(i + 1).used
	default:
		return t.is(says, reports) && !t.is(errand, loses, perceives) && t.key != "noticed"
	}
}

func every(e extent, holds func(i int) bool) bool {
	for i := e.first; i < e.end; i++ {
		if !holds(i) {
			return false
		}
	}
	return true
}

// bare reports whether a clause tells of nothing.
func (m *message) bare(c extent) bool { return every(c, m.frames) }

// corrects reports whether the words before the token at i, in its sentence, take something back.
func (m *message) corrects(i int) bool {
	for j := i; j > i-longestClause && m.token(j).sentence == m.tokens[i].sentence; j-- {
		if m.tokens[j].is(correction, retracts) {
			return true
		}
	}
	return false
}

// sentenceOf returns the sentence in which an extent begins.
func (m *message) sentenceOf(e extent) extent {
	sentence := m.tokens[e.first].sentence
	for m.token(e.first-1).sentence == sentence {
		e.first--
	}
	for m.token(e.end).sentence == sentence {
		e.end++
	}
	return e
}
