package ticketparse

import (
	"slices"
	"strings"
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
		case plainTrouble(*t), t.is(fails) && m.hasKind(c, perceives, media):
			return i
		case !t.is(halts):
		case m.hasKind(c, media), t.is(trouble) && (m.hasRoom(c) || m.worsens(i)):
			return i
		// After "it kept freezing", "it stopped" is the end of the trouble.
		case !m.namesTrouble && (t.is(trouble) || m.prev(i).key == "it" && m.next(i+1).is(at)):
			return i
		}
	}
	return -1
}

// worsens reports whether the verb at token i goes on from a trouble of the picture or the sound: "the stream lagged and then died".
func (m *message) worsens(i int) bool {
	first := m.phraseStart(i, func(t *token) bool { return t.key == "and" || t.key == "then" })
	before := m.clauseAt(first - 1)
	return first < i && m.tokens[first].pause <= comma && (m.hasKind(before, media, event) || m.hasRoom(before)) && m.token(first-1).is(trouble) && !m.hasKind(before, denies)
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

// nominal reports whether the token at i is an English word that is no verb in the past tense, and none of the small words of grammar.
func (m *message) nominal(i int) bool {
	t, lead := &m.tokens[i], m.prev(i)
	switch {
	case m.foreign, hasDigit(t.text), t.is(irregular, grammar, aside, position, later, before, after, bound, denies, says, perceives):
		return false
	case strings.HasSuffix(t.key, "ed"): // "the shared screen"
		return lead.is(article) || lead.key == "the"
	}
	return !t.is(errand) || lead.is(determiner, article)
}

// modifies reports whether the token at i says which meeting or picture is meant: "the yoga class", "the teacher's video".
func (m *message) modifies(i int, o *option) bool {
	end := i
	for end < i+3 && (m.token(end).unknown() || m.token(end).is(presenter) && !m.token(end).is(grammar)) && (end == i || m.token(end).pause == space) {
		end++
	}
	lead := m.prev(i)
	introduced := lead.is(determiner, article) || lead.owns || lead.used && i != o.end || lead.unknown() || lead.text == ""
	return end > i && introduced && (m.next(end).is(event, media) || lead.is(article) && m.next(end).is(trouble) || m.token(end-1).is(presenter))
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

// verbless reports whether a clause tells of nothing that was done.
func (m *message) verbless(c extent) bool {
	return every(c, func(i int) bool { return m.frames(i) || m.nominal(i) || m.tokens[i].is(starts) })
}

// personal reports whether a clause may tell what somebody did.
func (m *message) personal(c extent) bool {
	return !every(c, func(i int) bool {
		t, follows := &m.tokens[i], m.token(i+1)
		somebody := t.name && !t.owns || t.is(writer, third) && !t.is(determiner, suffers) || t.is(suffers) && t.is(attends, joined)
		return !somebody || m.prev(i).is(forWord) || follows.pause != space || follows.name
	})
}

// writes reports whether a clause tells of the writer's errand: "I wrote to you".
func (m *message) writes(c extent) bool { return m.hasKind(c, errand) && m.hasKind(c, writer) }

// deed reports whether a time is that of something that the writer did: "I moved to the laptop at 19:15", "07:10 turned the camera on".
func (m *message) deed(o *moment) bool {
	c := m.clauseOf(o.extent)
	verb := c.first
	for verb < c.end && (m.token(verb).is(conjunction, daysAgo, weekday) || m.token(verb).key == "i" || m.token(verb).key == "we") {
		verb++
	}
	if m.token(verb).key == "my" {
		verb += 2
	}
	if m.token(verb).used {
		verb = o.end
	}
	t := m.token(verb)
	return verb < c.end && (t.is(irregular) || strings.HasSuffix(t.key, "ed")) && !t.is(halts, perceives) && !m.hasKind(c, again, too) && !m.hasKind(extent{c.first, verb}, media)
}

// onlyNews reports whether a clause is about the picture, the sound or the meeting, while no other speaks of them or of any trouble.
func (m *message) onlyNews(c extent) bool {
	return (m.hasKind(c, media) || (m.hasRoom(c) || m.hasKind(c, event, presenter)) && !m.personal(c)) && m.nothingElse(c, trouble, media, perceives)
}

// nothingElse reports whether a clause is no aside, and no other has a word of the kinds. "The video did not function" is no aside.
func (m *message) nothingElse(c extent, kinds ...kind) bool {
	return every(c, func(i int) bool {
		t := &m.tokens[i]
		return !t.is(aside, errand, starts, again, denies) || t.key == "not" && m.hasKind(c, media)
	}) && !m.hasKind(extent{0, c.first}, kinds...) && !m.hasKind(extent{c.end, len(m.tokens)}, kinds...)
}

// corrects reports whether the words before the token at i, in its sentence, take something back.
func (m *message) corrects(i int) bool {
	for j := i; j > i-longestClause && m.token(j).sentence == m.tokens[i].sentence; j-- {
		if m.tokens[j].is(correction, retracts) {
			return true
		}
	}
	return false
}
