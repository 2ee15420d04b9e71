package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
)

// An episode at the time that was read speaks for the reading. The lack of one does not, so "no episode" needs more of the
// text: it must leave no other day, zone or time open that the person was there for. The tests here are coarse, as they
// cost nothing to a ticket whose reading has an episode, and a ticket in the plain form never comes to them.

// leftOpen returns why a reading that has no episode may not be the one that is meant, or "".
func (l *listing) leftOpen(o *option) string {
	because := func(word, format string) string {
		if word == "" {
			return ""
		}
		return fmt.Sprintf(format, word)
	}
	return cmp.Or(
		because(l.openTime(o), "The time may not be that of the trouble, because of %q"),
		because(l.openDay(o), "The ticket fits several days, and %q may point to another"),
		because(l.openZone(o), "%q may be in another time zone"),
	)
}

// openTime returns a word by which the time is not tied to the trouble.
func (l *listing) openTime(o *option) string {
	m := l.text
	if word := m.resent(); word != "" && o.relative {
		return word
	}
	// A time that is counted from one of several may be counted from the wrong one.
	anchors := 0
	for _, other := range m.moments {
		if o.shift != 0 && other.clock != nil && other.shift == 0 && other.first < o.first {
			if anchors++; anchors > 1 {
				return m.quote(other.extent)
			}
		}
	}
	c, sentence := m.clauseOf(o.extent), m.sentenceOf(o.extent)
	told := m.troubleIn(c)
	switch {
	case m.tokens[c.first].is(then) && m.hasKind(extent{sentence.first, c.first}, freezes) && told < 0:
		// "It froze, and then my laptop died at 21:10"
		return m.firstWord(c, func(i int) bool { return m.tokens[i].is(halts) && m.prev(i).is(suffers) })
	case told < 0:
		// "In the recording, at 19:20, it froze". One part of the meeting only says the time again: "near the end, at 19:20".
		return m.firstWord(sentence, func(i int) bool {
			t := &m.tokens[i]
			return t.is(position) && !t.used && !t.is(later) && (!t.is(stage) || m.hasKind(extent{sentence.first, i}, stage))
		})
	}
	// "The 3pm class froze, as did the talk at 19:20"
	for _, other := range m.moments {
		if other != o.moment && other != o.anchor && other.first < told && other.first >= c.first && m.hasKind(extent{told, max(told, o.first)}, excepts) {
			return m.quote(other.extent)
		}
	}
	return ""
}

// resent returns a word by which the text was first written at another time.
func (m *message) resent() string {
	return m.firstWord(m.all(), func(i int) bool {
		t := &m.tokens[i]
		sentThis := t.is(errand) && m.prev(i).is(writer) && (m.next(i+1).key == "this" || m.next(i+1).key == "you" && m.next(i+2).key == "this")
		return t.is(resends) || sentThis && m.pastTense(i)
	})
}

// openDay returns a word by which the trouble may have been on another of the person's days.
func (l *listing) openDay(o *option) string {
	m := l.text
	if o.clock == nil || len(l.otherDays(o)) == 0 {
		return ""
	}
	if !slices.ContainsFunc(o.days, (*day).isDate) && m.resent() != "" {
		return m.resent()
	}
	// A day from a sentence that tells of neither the trouble nor the room is that of whatever it does tell of.
	for _, d := range o.days {
		sentence := m.sentenceOf(d.extent)
		apart := sentence != m.sentenceOf(o.extent) && !m.hasRoom(sentence) && !m.hasKind(sentence, trouble)
		ownMatter := func(i int) bool {
			return m.tokens[i].unknown() && !everyday(m.tokens[i].key) || m.tokens[i].is(before, well)
		}
		if word := m.firstWord(sentence, ownMatter); apart && word != "" {
			return word
		}
	}
	// A further day whose clause points back to the trouble may be the writer's own: "I only got it on Saturday".
	for _, d := range m.days {
		c := m.clauseOf(d.extent)
		pointsBack := m.hasKind(c, suffers) || m.hasKind(c, writer) && m.prev(m.phraseStart(d.first, func(t *token) bool { return t.is(on) })).key == "it"
		if pointsBack && !slices.Contains(o.days, d) && !m.hasKind(c, well) && len(l.onDay(o, d)) > 0 {
			return m.quote(d.extent)
		}
	}
	// "In session #2"
	return m.firstWord(m.all(), func(i int) bool {
		t := &m.tokens[i]
		return len(o.days) == 0 && m.prev(i).is(event) && len(t.key) == 1 && isNumber(t.key) && !t.room
	})
}

// openZone returns a sign of where the writer is, if none surely puts them in the zone that was read, and they were there at that time in another.
func (l *listing) openZone(o *option) string {
	m := l.text
	if o.clock == nil || !o.ownZone || m.foreign || len(m.hints) > 0 {
		return ""
	}
	open := m.firstWord(m.all(), func(i int) bool { return m.beginsPhoneNumber(i) || m.beginsAddress(i) || m.endsSignature(i) })
	local := func(z Zone) bool { return l.isLocal(o, z) }
	afar := func(z Zone) bool { return !local(z) }
	for _, s := range l.signs {
		switch word := m.token(s.word); {
		case word.room, word.name:
		// A place in the prose may be only a topic.
		case s.word >= 0 && !m.belowName(s.word) && !word.signature:
		case s.zones != nil && !slices.ContainsFunc(s.zones, afar):
			return ""
		// What is surely abroad has a reading of its own.
		case m.isSure(s) && !slices.ContainsFunc(s.zones, local):
			return ""
		default:
			open = cmp.Or(open, s.typed)
		}
	}
	if open == "" || !slices.ContainsFunc(l.inZones(o, everyZone), func(s Span) bool { return !l.isStated(s) }) {
		return ""
	}
	return open
}

// isSure reports whether a sign's zones are known. Those of a small town are not, as it may have namesakes, nor are a large country's.
func (m *message) isSure(s sign) bool {
	if s.word < 0 {
		return s.zones != nil
	}
	zone, _ := m.placeFrom(s.word)
	return zone != ""
}

// endsSignature reports whether the token at i is a proper name that closes the mail after the writer's: "Katherine Doyle | Whitby".
func (m *message) endsSignature(i int) bool {
	t := &m.tokens[i]
	afterName := t.opener == '|' && m.token(i-1).name && i == len(m.tokens)-1
	return afterName && t.unknown() && !everyday(t.key) && !ofWork(t)
}
