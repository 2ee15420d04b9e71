package ticketparse

import (
	"slices"
	"strings"
	"time"
)

// movesTime returns a word for a time or a place, anywhere in the message, that nothing has accounted for.
// A correction or a qualifier in any wording needs one.
func (m *message) movesTime(o *option) string {
	firm, local := m.troubleIn(m.clauseOf(o.extent)) >= 0, o.ownZone && !o.relative && len(m.hints) == 0
	for i := range m.tokens {
		t := &m.tokens[i]
		if t.used {
			continue
		}
		if d, ok := m.durationAt(i); ok && d.length > 0 && d.length < 24*time.Hour {
			return m.quote(extent{i, d.end})
		}
		switch {
		case t.is(clockTalk), m.ofClock(i, o), t.is(position, later) && m.repositions(i, o, firm):
		// "At 20:47, not the time of the freeze"
		case t.is(trouble) && m.prev(i).key == "the" && i > o.end && t.sentence == m.tokens[o.first].sentence && m.negated(extent{m.clauseAt(i).first, i}):
		// "The outage was at 20:14, but mine came after"
		case t.key == "mine" && i >= o.end && t.clause != m.tokens[o.first].clause && !m.hasKind(m.clauseAt(i), well, too, trouble, denies, plea):
		// "At 8, then it froze", and "kept freezing at 8"
		case t.is(then) && !firm && i > o.first && o.quarter() && m.hasKind(m.clauseAt(i), trouble):
		case t.is(repeated) && o.round() && o.lasts == 0 && (!firm || o.clock.minute == 0):
		case local && (t.is(zoneTalk) || o.instant == 0 && m.mayBePlace(i, o)):
		default:
			continue
		}
		return t.text
	}
	return ""
}

// untranslated returns an unknown word of a message that tells of its trouble in one of the further languages.
// Their words for a correction, a qualifier or another person are not listed, so any word may be one.
func (m *message) untranslated() string {
	further := languages()[len(languages())-1]
	if !slices.ContainsFunc(m.tokens, func(t token) bool { return plainTrouble(t) && (&token{meaning: further[t.key]}).is(trouble) }) {
		return ""
	}
	for i := range m.tokens {
		if t := &m.tokens[i]; t.unknown() || t.signature && t.meaning == nil && small(t.text) && !strings.ContainsAny(t.text, "@.") {
			return t.text
		}
	}
	return ""
}

// ofClock reports whether the token at i is a number or a unit that may be part of a time: "more like ten past", "at minute 20".
func (m *message) ofClock(i int, o *option) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	switch size := t.meaning[unit]; {
	case digital.MatchString(t.text):
		return true
	case size >= 60 && size <= 3600:
		return len(t.text) > 1 && !m.lasting(i)
	case t.is(fraction):
		return !follows.is(of, determiner, article)
	case t.is(count) && t.key != "one", isNumber(t.text) && len(t.text) <= 4 && (number(t.text) < 60 || lead.is(at)):
		return !follows.is(event, unit) && (t.sentence == m.tokens[o.first].sentence || lead.is(at) && lead.key != "since" || follows.is(past, to) || m.corrects(i))
	}
	return false
}

// repositions reports whether a word such as "later" or "end", at token i, is said of the trouble or of its time.
// firm says that the time stands in the trouble's clause.
func (m *message) repositions(i int, o *option, firm bool) bool {
	t, here, c := &m.tokens[i], &m.tokens[o.first], m.clauseAt(i)
	sameSentence, earlier := t.sentence == here.sentence, i < o.first
	switch {
	// "At the end, 20:56"
	case sameSentence && earlier && (o.exact() || t.is(stage) && m.prev(o.first).key == "at" && m.tokens[o.first-1].pause == comma && !o.round()):
		return false
	// "12:15 before the end" is a length.
	case i == o.end+2 && m.next(o.end).is(before) && !m.prev(o.first).is(at) && !here.is(at):
		return true
	// "At 19:20 in the recording"
	case t.clause == here.clause && !t.is(later, manner) && !m.prev(i-1).is(before, to, at, in):
		return true
	case t.clause != here.clause && m.hasKind(c, trouble, halts), !firm && sameSentence && earlier:
		return true
	// "I restarted afterwards", and "five to nine, just before the end"
	case m.hasKind(c, writer, aside, errand), m.prev(i).is(just), m.prev(i-1).is(before, to):
		return false
	}
	return !firm || sameSentence || !earlier && t.is(later)
}

// measureEnd returns the end of a quantity at token i that is no time and no day, or i: "for 20 seconds", "3 times", "Chrome 131", "slide 12".
func (m *message) measureEnd(i int) int {
	if d, ok := m.durationAt(i); ok {
		brief := d.length != 0 && d.length <= margin && (!d.vague || d.length < time.Minute)
		if brief || m.lasting(i) || m.next(d.end).is(trouble, event) {
			return d.end
		}
		return i
	}
	if t := &m.tokens[i]; !hasDigit(t.text) && !t.is(count) {
		return i
	}
	end := m.chunkEnd(i)
	if m.next(end).is(unit) && m.lasting(i) {
		return end + 1
	}
	if m.measured(extent{i, end}) || m.counts(extent{i, end}) {
		return end
	}
	return i
}

// measured reports whether a number is marked as a price, a version, a speed or an item of a list.
func (m *message) measured(e extent) bool {
	t, follows := &m.tokens[e.first], m.next(e.end)
	// "19,90 €" has a decimal comma.
	if cents := m.token(e.end); cents.opener == ',' && !cents.used && isNumber(cents.text) && len(cents.text) == 2 {
		follows = m.next(e.end + 1)
	}
	return m.prev(e.first).is(figure) || m.prev(e.first-1).is(figure) || follows.is(figure) || follows.key == "up" || follows.key == "down" ||
		strings.ContainsAny(t.text+follows.text, "€$£%") || t.pause >= stop && len(t.text) == 1 && m.token(e.end).opener == ')'
}

// counts reports whether a number is an id, counts the noun that follows it, or numbers the one before.
func (m *message) counts(e extent) bool {
	t, lead, follows := &m.tokens[e.first], m.prev(e.first), m.next(e.end)
	touches := slices.ContainsFunc(m.moments, func(o *moment) bool {
		return o.end == e.first && t.pause <= space || o.first == e.end && follows.text != ""
	})
	switch {
	case touches && (!isNumber(t.text) || len(t.text) <= 2), e.end > e.first+1 && !isNumber(m.tokens[e.first+1].text):
		return false
	case digital.MatchString(t.text):
		_, valid := m.clockAt(e.first)
		return !valid || lead.is(forWord) || follows.is(unit)
	// "M2" and "55120" are ids, and "Jan2" and "at 2040" are not.
	case len(t.text) > 2 && hasDigit(t.text) && !strings.ContainsFunc(t.text, func(r rune) bool { return r > 'z' }):
		return !inAnyLanguage(strings.Trim(t.key, "0123456789 "), month, weekday) && (!isNumber(t.text) || len(t.text) > 4 || !lead.is(at) || lead.key == "since")
	case !isNumber(t.text) && !t.is(count):
		return len(t.text) <= 2
	case follows.is(of) && t.is(count):
		return !m.next(e.end + 2).is(event)
	}
	return !follows.used && follows.text != "" && !follows.is(grammar, frame, of, at, ish, fraction, count, position, later, recent, event, dayPart, unit) ||
		isNumber(t.text) && !lead.used && lead.text != "" && (lead.meaning == nil || lead.is(label, reference, media, shown) || t.pause == colon && !lead.is(at, on))
}

// lasting reports whether the length of time at token i says how long something took.
func (m *message) lasting(i int) bool {
	before := m.tokens[max(0, i-4):i]
	return slices.ContainsFunc(before, func(t token) bool { return t.is(forWord, lasts) && t.clause == m.tokens[i].clause }) && !has(before, denies)
}

// mayBePlace reports whether the token at i is a name that we do not know, where a place would stand.
func (m *message) mayBePlace(i int, o *option) bool {
	t, first := &m.tokens[i], m.placeStart(i)
	before := m.token(first - 1)
	if !t.unknown() || everyday(t.key) {
		return false
	}
	if zone, _ := m.placeFrom(i); zone != "" {
		return false
	}
	proper := capital(t.text) || !m.cased
	// "19:14 (Whitby)"
	if before.used && !before.room && !before.name && i >= o.end && t.sentence == m.tokens[o.first].sentence && (t.pause > space || first < i) {
		return m.tokens[first].opener == '(' || proper && m.next(i+1).text == ""
	}
	return m.standsAsPlace(i)
}

// placeStart returns where the name of a place with the word at token i begins, which may be at a common word: New Hampshire, Long Island.
func (m *message) placeStart(i int) int {
	lead := m.prev(i)
	common := m.cased && properCase(lead.text) && lead.pause < stop && (lead.is(filler, manner, well) || everyday(lead.key)) && !lead.is(grammar)
	if m.tokens[i].pause == space && !lead.used && (isRegion(lead) || lead.key == "long" || common) {
		return i - 1
	}
	return i
}

// followsTime reports whether the word at token i, or the place that it is part of, comes right after a time in its sentence.
func (m *message) followsTime(i int) bool {
	first := m.placeStart(i)
	return m.tokens[first].pause < stop && slices.ContainsFunc(m.moments, func(o *moment) bool { return o.end == first })
}

// standsAsPlace reports whether the word at token i follows one such as "in".
func (m *message) standsAsPlace(i int) bool {
	t, first := &m.tokens[i], m.placeStart(i)
	lead := m.prev(first)
	if lead.key == "the" || m.cased && small(lead.text) && lead.meaning == nil {
		lead = m.prev(first - 1)
	}
	proper := capital(t.text) || !m.cased
	locates := lead.is(in) && !lead.is(label) || m.cased && (lead.key == "to" || lead.key == "at") && !m.prev(first-1).is(errand, reports)
	return lead.is(livesIn) || locates && proper && !t.owns && !m.foreign && !m.next(i+1).is(event)
}
