package ticketparse

import (
	"slices"
	"strings"
)

// unbound returns a word that keeps a time from being the trouble's, or "" if it is bound to it. It is bound if its clause
// tells of the trouble and of nothing else, or if it tells of nothing and nothing else stands between it and the trouble or the room.
func (m *message) unbound(o *option) string {
	if word := m.unanchored(o.moment); word != "" {
		return word
	}
	own := m.clauseOf(o.extent)
	if m.troubleIn(own) >= 0 {
		return m.strayInTrouble(own, o)
	}
	next, link := m.clauseAt(own.end), m.token(own.end)
	sameSentence := link.sentence == m.tokens[o.first].sentence
	leads, when := sameSentence && m.troubleIn(next) >= 0, sameSentence && link.is(meanwhile) && !link.is(while)
	fineUntil := m.hasKind(own, well) && m.hasKind(extent{max(own.first, o.first-2), o.first}, to)
	switch {
	// "I was on the mat at 20:14 when it froze"
	case leads && when && !m.writes(own) && (!o.quarter() || !m.hasKind(own, event, starts)):
		return m.touching(o)
	// "Fine until 20:14, then it froze"
	case fineUntil && (leads || when && !m.hasKind(m.all(), trouble) && !m.hasKind(next, aside, writer)):
		return m.touching(o)
	// "It was 20:40 when I got back"
	case when && !m.hasRoom(own) && !m.onlyNews(next) && o.shifted == 0:
		return m.quote(next)
	}
	if word := m.strayInBare(own, o); word != "" {
		if m.mustBeTrouble(own, o) {
			return m.touching(o)
		}
		return word
	}
	if leads && m.fronts(own, o) {
		return m.strayInTrouble(extent{own.first, next.end}, o)
	}
	if word := m.setsScene(own, o); word != "" {
		return word
	}
	return m.between(own, o)
}

// quarter reports whether it is a time at which things are planned.
func (o *moment) quarter() bool {
	return o.clock != nil && (o.clock.minute+o.clock.early)%15 == 0 && o.shift == 0
}

// exact reports whether it is a time that somebody has read off a clock.
func (o *moment) exact() bool {
	return o.clock != nil && (o.clock.minute+o.clock.early)%5 != 0 && o.shift == 0
}

// telling is how a clause tells of the trouble.
type telling struct {
	// told is the word for the trouble.
	told int
	// finite marks "it froze", which no other verb can follow, and definite "the freeze", of which anything may be said.
	finite, definite bool
	// labelled says that a colon stands between it and the time, and sole that no later clause tells of a freeze.
	labelled, sole bool
}

// telling returns how a clause tells of the trouble, and the part of it that can bear on the time.
func (m *message) telling(c extent, o *option) (telling, extent) {
	told := m.troubleIn(c)
	// "A different problem: frozen video at 20:14"
	for i := told + 1; i < o.first; i++ {
		if m.tokens[i].pause == colon {
			told = max(told, m.troubleIn(extent{i, c.end}))
		}
	}
	// What comes before "that" or a colon only leads up to it, and what follows both the trouble and the time only says where or how.
	for i := c.first; i < min(told, o.first) && !m.tokens[i].is(denies); i++ {
		if m.tokens[i].is(embeds) && !m.next(i+1).is(event, dayPart) || m.tokens[i].is(says) && m.frames(i) || m.token(i+1).pause == colon {
			c.first = i + 1
		}
	}
	c.end = min(c.end, max(told+2, o.end))
	verb, lead, labelled := m.tokens[told].is(freezes), m.prev(told), m.hasColon(told, o.first)
	return telling{
		told:     told,
		finite:   !labelled && (verb || lead.is(media) && !m.next(told+1).is(media)),
		definite: lead.key == "the" || m.prev(told-1).key == "the" && lead.is(manner) && !lead.is(media) && !verb,
		labelled: labelled,
		sole:     !m.hasKind(extent{c.end, len(m.tokens)}, freezes),
	}, c
}

// strayInTrouble returns a word of the trouble's clause that may take the time from it.
func (m *message) strayInTrouble(c extent, o *option) string {
	how, c := m.telling(c, o)
	if t := m.next(o.end); o.end > how.told && (t.unknown() && !everyday(t.key) || t.is(into)) {
		return t.text
	}
	// An adjunct says where, on what or with whom it happened: "during the breathing exercise".
	adjunct := false
	for i := c.first; i < c.end; i++ {
		t := &m.tokens[i]
		adjunct = adjunct && i != how.told && i != o.first
		switch {
		case t.used:
		case m.diverts(i, how, o):
			return t.text
		case t.is(during):
			adjunct = !o.quarter() || i < min(how.told, o.first) || i > max(how.told, o.first)
		case m.goesWithTrouble(i, how, o):
		case adjunct && !t.is(aside, denies) && (m.touching(o) != t.text || m.prev(i).is(determiner) && i < o.first):
		default:
			return t.text
		}
	}
	return ""
}

// diverts reports whether a listed word, at token i of the trouble's clause, stands where it gives the time to something else.
func (m *message) diverts(i int, how telling, o *option) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	switch {
	// "The lag stopped", and "it stopped freezing"
	case t.is(halts):
		return lead.is(trouble) && !lead.is(halts) || t.is(trouble) && follows.is(trouble) && strings.HasSuffix(follows.key, "ing")
	// "I reported the freeze at 20:50", and "she called at 20:50 about a freeze"
	case t.is(reports) && t.is(errand) && (lead.is(writer) || follows.is(determiner) && !follows.is(third) || i < o.first && o.first < how.told):
		return true
	// "At 20:50 I said that it froze"
	case t.is(says, reports) && !t.is(loses, fails), t.key == "told":
		return i > o.first && i < how.told && lead.text != ""
	// "It froze with 19:20 left"
	case t.is(during, previous):
		return i == o.first-1 && i > how.told && follows.text != ""
	// "Video froze. Time of call: 20:47"
	case t.is(event):
		return how.labelled && i > how.told && i < o.first
	}
	return t.key == "no" && i == how.told-1
}

// goesWithTrouble reports whether the token at i, in the trouble's clause, leaves the time with the trouble.
func (m *message) goesWithTrouble(i int, how telling, o *option) bool {
	t, told := &m.tokens[i], how.told
	switch {
	case i > told && i >= o.end, t.key == "since" && !o.round(), m.prev(i).is(halts) && strings.HasSuffix(t.key, "ing"):
	// "It lagged like crazy at 20:14"
	case how.finite && i > told && !o.round() && !t.is(grammar, position, aside, event) && (i < o.first-1 || t.meaning != nil):
	// "It froze for him", which the rules for the person weigh.
	case how.finite && i == told+1 && t.is(forOther) && strings.HasPrefix(t.key, "for "):
	case t.is(denies), t.key == "never", t.is(grammar) && strings.HasSuffix(t.key, "nt") && !t.is(fails):
		return false
	// Whatever froze, and whoever met with a freeze.
	case i < told && told < o.first && how.sole && !how.definite && !t.is(third):
	case m.frames(i), m.modifies(i, o), t.is(trouble, plea, media, event, starts, figure), i == told-1 && t.is(manner) && !t.is(grammar):
	case !how.definite && (t.is(manner, halts, fails, suffers, perceives, loses, says, reports, repeated) || t.is(others, relation) && i > told):
	case o.shifted != 0 && i >= o.end && t.is(joined, starts, aside):
	// "The freeze came at 20:14"
	case t.key == "came" && i == told+1 && m.clauseAt(i).first == told-1 && m.next(i+1).is(at) && i+2 == o.first:
	default:
		// A noun or an adjective cannot take the time, unless things begin at such a time.
		subject := i < told && i >= max(o.end, told-3) && m.tokens[told].is(freezes)
		return m.nominal(i) && (how.sole || i > told) && (subject || !o.round() && i != o.first-1 && !how.labelled)
	}
	return true
}

// strayInBare returns a word by which a clause with no trouble tells of something.
func (m *message) strayInBare(c extent, o *option) string {
	// "For your records it was room 7731" only leads up to the room.
	if room := slices.IndexFunc(m.tokens[c.first:c.end], func(t token) bool { return t.room }); room > 0 {
		lead := extent{c.first, c.first + room}
		if m.token(lead.end).pause == colon || lead.end <= o.first && !m.personal(lead) && !m.hasKind(lead, aside, starts, media, denies) {
			c.first = lead.end
		}
	}
	earlier := c.end <= o.first
	for i := c.first; i < c.end; i++ {
		t := &m.tokens[i]
		switch {
		case m.frames(i), t.is(event), m.modifies(i, o):
		case t.is(plea) && !m.hasKind(c, trouble, errand), t.is(media, suffers) && !m.hasKind(c, copula):
		case earlier && m.hasColon(i, c.end-1) && !t.is(aside, starts): // a heading
		// What comes after the time, or in another clause, tells of something only with a verb.
		case m.nominal(i) && !m.personal(c) && (i > o.end || i == o.end && t.pause > space || earlier && (!o.quarter() || c.end == c.first+1)):
		case o.shifted != 0 && i >= o.end && t.is(joined, starts, aside):
		default:
			return t.text
		}
	}
	return ""
}

// mustBeTrouble reports whether the time's clause tells of the trouble in words that we do not know.
// A ticket is about a trouble. So if it names none, that is the one thing that it tells of.
func (m *message) mustBeTrouble(own extent, o *option) bool {
	switch {
	case m.onlyNews(own), m.picksInstance(own, o):
		return true
	case !o.exact():
		return false
	case !m.verbless(own):
		return m.nothingElse(own, trouble) && !m.personal(own) && !m.deed(o.moment)
	}
	// "It kept pausing, the longest at 20:39"
	goesOn := m.troubleIn(m.clauseAt(own.first-1)) >= 0 && m.hasKind(own, starts, manner) && !m.personal(own) && !m.hasKind(own, copula, event)
	return goesOn || m.nothingElse(own, trouble)
}

// picksInstance reports whether a clause only dates one occurrence of the trouble that the clause before it tells of: "it kept freezing, worst at 20:15".
func (m *message) picksInstance(own extent, o *option) bool {
	before := m.clauseAt(own.first - 1)
	if m.troubleIn(before) < 0 || m.hasKind(before, denies, aside) || m.hasKind(own, writer) {
		return false
	}
	// A meeting starts too, so a start is the trouble's only if none has been spoken of.
	earlier, opens := extent{0, own.first}, &m.tokens[own.first]
	goesOn := (opens.key == "it" || opens.key == "starting" && opens.pause < stop) && !m.hasKind(earlier, event) && !m.hasRoom(earlier)
	picks := func(t *token) bool { return t.is(instance) || t.is(starts) && !o.quarter() && goesOn }
	return slices.ContainsFunc(m.tokens[own.first:o.first], func(t token) bool { return picks(&t) }) &&
		every(own, func(i int) bool { return m.frames(i) || picks(&m.tokens[i]) || m.tokens[i].key == "one" })
}

// fronts reports whether a time that stands alone belongs to the clause after it: "and at 20:14, the video froze".
func (m *message) fronts(own extent, o *option) bool {
	previous := m.clauseAt(own.first - 1)
	if o.shifted != 0 || m.hasRoom(own) || m.hasRoom(previous) || m.token(own.end).is(conjunction) {
		return o.shifted != 0
	}
	return m.tokens[own.first].is(conjunction) || !o.quarter() && !m.personal(previous) && !m.hasKind(previous, aside)
}

// setsScene returns a word by which a time that stands alone is that of the meeting or of the joining.
func (m *message) setsScene(own extent, o *option) string {
	for _, t := range m.tokens[own.first:own.end] {
		switch {
		case t.used:
		// "The class was at 8", "Time of call: 20:47", and "I was there at 7:30"
		case t.is(event) && !m.hasRoom(own) && (o.quarter() || m.hasColon(own.first, o.first)),
			t.is(writer, dayPart) && !t.is(frame) && m.hasKind(own, copula) && o.quarter():
			return t.text
		}
	}
	// It may answer "When did you join?"
	for i := own.first - 1; i >= max(0, own.first-longestClause) && m.tokens[i].sentence >= m.tokens[o.first].sentence-1; i-- {
		if t, c := &m.tokens[i], m.clauseAt(i); t.is(joined, starts, aside) && !t.is(well) && m.hasKind(c, meanwhile, timeWord) && m.troubleIn(c) < 0 {
			return t.text
		}
	}
	return ""
}

// touching returns an unknown word that stands where a zone or a qualifier would: "20:14 finsk tid", "kwart voor 8".
func (m *message) touching(o *option) string {
	for _, t := range [...]*token{m.next(o.end), m.prev(o.first)} {
		if t.unknown() {
			return t.text
		}
	}
	return ""
}

// between returns a word that tells of something between a time that stands alone and the trouble or the room.
// It looks back through the time's sentence, then on through it, and then back through the rest.
func (m *message) between(own extent, o *option) string {
	if m.hasRoom(own) || m.hasRoom(m.clauseAt(own.first-1)) && !o.quarter() && !m.hasKind(m.all(), trouble, media, aside, errand, starts, perceives) {
		return ""
	}
	first, met, word := m.reach(o, own, -1, false)
	if met || word != "" {
		return word
	}
	// In a form, the label says what the time is of.
	if _, met, word = m.reach(o, own, +1, false); met || word != "" || m.hasColon(own.first, o.first) && m.tokens[own.first].pause >= stop {
		return word
	}
	_, _, word = m.reach(o, first, -1, true)
	return word
}

// reach goes from clause to clause, within the time's sentence unless far. It reports whether it met the trouble or the room, or else the word that stopped it.
func (m *message) reach(o *option, from extent, step int, far bool) (last extent, met bool, word string) {
	for last = from; ; {
		at := last.end
		if step < 0 {
			at = last.first - 1
		}
		beyond := m.token(at).sentence != m.tokens[o.first].sentence
		if m.token(at).text == "" || beyond && !far {
			return last, false, ""
		}
		if last = m.clauseAt(at); m.troubleIn(last) >= 0 && (beyond || !m.hasKind(last, aside) && !m.writes(last)) {
			return last, true, ""
		}
		if word = m.strayInBare(last, o); word != "" && !m.onlyNews(last) {
			return last, false, word
		}
		if word != "" || m.hasRoom(last) {
			return last, true, ""
		}
	}
}

// unanchored returns a word that keeps "20 minutes later" from counting from the time before it.
func (m *message) unanchored(o *moment) string {
	if o.anchor == nil || o.anchor.first > o.first {
		return ""
	}
	from, own := m.clauseOf(o.anchor.extent), m.clauseOf(o.extent)
	if o.ofStart || m.token(o.end-1).is(after, before, into) && m.next(o.end).text != "" {
		if !m.hasKind(from, starts, event, joined) {
			return m.quote(o.extent)
		}
		return ""
	}
	for i := from.end; i < own.first; i++ {
		if !m.frames(i) {
			return m.tokens[i].text
		}
	}
	return ""
}

// explains reports whether the text says what another time than the trouble's is of.
func (m *message) explains(other *moment, o *option) bool {
	c, lead := m.clauseOf(other.extent), m.prev(other.first)
	troubled := m.troubleIn(c) >= 0
	switch {
	case other == o.anchor, lead.key == "since" && !troubled:
		return true
	case other.role != roleAside && !m.deed(other), m.corrects(other.first) && lead.key != "not":
		return false
	// "The picture was not OK at 20:40"
	case m.hasKind(c, well) && m.hasKind(c, media) && m.negated(c):
		return false
	}
	// "The 7pm class froze at 20:14"
	if other.round() && m.next(other.end).is(event) && m.next(other.end+1).is(freezes) && m.next(other.end+2).is(at) && other.end < o.first {
		return every(extent{other.end + 2, o.first}, func(i int) bool { return m.next(i).is(at) })
	}
	near := extent{max(c.first, other.first-4), min(c.end, other.end+1)}
	return !troubled || c.first <= o.first && o.end <= c.end && m.hasKind(near, errand, starts, event, determiner, aside) && !m.next(other.end+1).is(trouble)
}
