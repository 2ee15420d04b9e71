package ticketparse

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A reading assumes what its text was not seen to say: the latest day, the ticket's own zone, and that the time and the room are the trouble's.
// An assumption is in doubt if two things hold. The person's stays offer a rival, and a word that nothing accounts for stands
// where that part would be said. That goes by the word's place and not by its meaning, so it needs no list of wordings.

// doubtAssumptions notes the first such doubt of the day, the zone or the time.
func (l *listing) doubtAssumptions(o *option) {
	doubt := func(word, format string) {
		if word != "" {
			l.doubt = cmp.Or(l.doubt, fmt.Sprintf(format, word))
		}
	}
	if o.clock == nil {
		return
	}
	if word := l.text.mayGiveDay(o); word != "" && len(l.otherDays(o)) > 0 {
		doubt(word, "The ticket fits several days, and %q may say which")
	}
	if word := l.mayGiveZone(o); word != "" {
		l.guess(l.inZones(o, everyZone), "%q may be in another time zone", word)
	}
	if word := cmp.Or(l.text.mayOwnTime(o), l.text.standsWithTime(o)); word != "" {
		l.untied = true
		doubt(word, "The time may be that of something else than the trouble, because of %q")
	}
}

// firstWord returns the first of some tokens that passes a test, or "".
func (m *message) firstWord(e extent, test func(i int) bool) string {
	for i := e.first; i < e.end; i++ {
		if test(i) {
			return m.tokens[i].text
		}
	}
	return ""
}

// mayGiveDay returns such a word in a ticket with no day: beside the time, or in a clause that says when something was.
func (m *message) mayGiveDay(o *option) string {
	if len(o.days) > 0 {
		return ""
	}
	unexplained := func(i int) bool { return !m.ofPlainComplaint(i, true) && !m.measures(i) && !m.tokens[i].is(figure) }
	// In another language, a short word before the time is often a weekday's.
	lead := m.phraseStart(o.first, func(t *token) bool { return t.is(at) }) - 1
	t, mayBeForeign := m.token(lead), m.foreign || !m.namesTrouble
	unread := t.text != "" && !t.used && !t.is(trouble, media, at, greeting)
	setOff, shortOrStrange := t.dotted || t.pause >= comma, len(t.text) <= 3 || t.unknown()
	if mayBeForeign && unread && setOff && shortOrStrange {
		return t.text
	}
	if word := m.firstWord(extent{o.end, m.clauseOf(o.extent).end}, unexplained); word != "" && o.shifted == 0 {
		return word
	}
	for c := m.clauseAt(0); c.first < c.end; c = m.clauseAt(c.end) {
		opening := &m.tokens[c.first]
		dates := opening.key == "when" && m.hasKind(c, writer) || (opening.key == "it" || opening.key == "that") && m.next(c.first+1).key == "was" && m.hasKind(c, dayPart, event, meanwhile)
		if word := m.firstWord(c, unexplained); (dates || m.hasKind(c, ago) && c.first == m.clauseOf(o.extent).end) && word != "" && m.troubleIn(c) < 0 && !opening.signature {
			return word
		}
	}
	return ""
}

// measures reports whether the token at i is part of a length of time, of less than a day.
func (m *message) measures(i int) bool {
	brief := func(t *token) bool { return t.is(length) || t.is(unit) && t.meaning[unit] < 86400 }
	return brief(&m.tokens[i]) || brief(m.next(i+1))
}

// mayGiveZone returns words for a zone that were not read as one. If nothing places the writer, it also returns a phone number or a line of an address.
func (l *listing) mayGiveZone(o *option) string {
	m := l.text
	// "12:14 Mountain View time"
	after := extent{o.end, min(o.end+longestNounPhrase, m.sentenceOf(o.extent).end)}
	for i := after.first + 1; i < after.end; i++ {
		if t, lead := &m.tokens[i], m.prev(i); t.key == "time" && m.cased && properCase(lead.text) && properCase(m.prev(i-1).text) && (!lead.zone || !m.prev(i-1).used) {
			return m.quote(extent{i - 2, i + 1})
		}
	}
	placed := slices.ContainsFunc(l.signs, func(s sign) bool { return s.zones != nil && !m.token(s.word).room && !m.token(s.word).name })
	// Whoever writes in another language than English is most likely where the help desk is.
	if !o.ownZone || placed || m.foreign {
		return ""
	}
	return m.firstWord(m.all(), func(i int) bool { return m.beginsPhoneNumber(i) || m.beginsAddress(i) })
}

// nationalNumber is a phone number with no calling code, which could be of any country.
var nationalNumber = regexp.MustCompile(`^\d{1,5}(?:[ /-]?\d{2,8}){1,4}(?:$| )`)

func (m *message) beginsPhoneNumber(i int) bool {
	const fewestDigits = 9
	t, lead := &m.tokens[i], m.token(i-1)
	if t.room || t.name || t.piece || !hasDigit(t.text) || hasDigit(m.prev(i).text) {
		return false
	}
	digits := phoneMarks.Replace(nationalNumber.FindString(m.quote(extent{i, min(i+8, len(m.tokens))})))
	labelled := phoneLabel.MatchString(m.token(i-2).key + " " + lead.key)
	return len(digits) >= fewestDigits && (labelled || !t.used && (t.pause == newLine && m.belowName(i) || digits[0] == '0' && !lead.name && !lead.is(reference, roomLabel, idLabel)))
}

// beginsAddress reports whether the token at i opens a short field below the writer's name, with a proper name that is no firm's or job's.
func (m *message) beginsAddress(i int) bool {
	if t := &m.tokens[i]; t.used || t.pause < comma || !m.belowName(i) {
		return false
	}
	rest := m.tokens[i:min(len(m.tokens), i+2*longestNounPhrase)]
	upTo := func(least pause) []token {
		if end := slices.IndexFunc(rest[1:], func(t token) bool { return t.pause >= least }); end >= 0 {
			return rest[:end+1]
		}
		return rest
	}
	prose := func(t token) bool {
		return t.used || t.labels || small(t.text) || t.is(footer, title, signOff, greeting) || strings.ContainsAny(t.text, ". ")
	}
	field := upTo(comma)
	// Everyday words can be a place too, as Reading is, if they have a line to themselves.
	alone := field[0].pause == newLine && len(field) == len(upTo(newLine))
	proper := func(t token) bool {
		return !hasDigit(t.text) && len(t.text) >= shortestTown && (alone || t.unknown() && !everyday(t.key))
	}
	return len(field) <= longestNounPhrase && !slices.ContainsFunc(field, prose) &&
		!slices.ContainsFunc(upTo(newLine), func(t token) bool { return ofWork(&t) }) &&
		slices.ContainsFunc(field, proper)
}

// belowName reports whether the token at i stands in the lines after one that begins with a name of the person's, and closes the mail.
func (m *message) belowName(i int) bool {
	const longestSignature = 30
	below := false
	for j := i; j > max(0, i-longestSignature); j-- {
		t := &m.tokens[j]
		if below && t.pause == newLine && t.name {
			return len(m.tokens)-j <= 2*longestSignature && m.hasKind(extent{0, j}, trouble) && !m.hasKind(extent{j, len(m.tokens)}, trouble)
		}
		below = below || t.pause == newLine
	}
	return false
}

// mayOwnTime returns a word for something else that stands nearer to the time than the trouble does, as a time is that of what is nearest.
func (m *message) mayOwnTime(o *option) string {
	if o.shifted != 0 || !m.namesTrouble {
		return ""
	}
	c := m.clauseOf(o.extent)
	told := m.troubleIn(c)
	nearest := m.phraseStart(o.first, func(t *token) bool { return t.is(at) && !t.used }) - 1
	t, lead := m.prev(nearest+1), m.prev(nearest)
	frozeEarlier := m.hasKind(extent{m.sentenceOf(c).first, max(0, nearest)}, freezes)
	switch {
	case t.text == "", t.used:
	// "At minute 19:45", and "with 19:20 left"
	case nearest == o.first-1 && (t.is(unit) && lead.is(at) || t.key == "with"):
		return t.text
	// "It froze, and then I stopped at 21:10". A call that drops is the trouble itself.
	case frozeEarlier && t.is(halts) && !lead.is(media, event, conjunction, then) && !lead.is(suffers) && lead.key != "it" && lead.text != "" && !lead.used:
		return t.text
	case (frozeEarlier || told >= 0 && told < nearest) && !t.is(trouble, media, dayPart) && !m.measures(nearest) && m.setsAgainstTrouble(nearest):
		return t.text
	}
	// "At 20:47 I wrote in the chat that it froze"
	for i := o.end + 1; i < m.sentenceOf(c).end && !plainTrouble(m.tokens[i]) && m.tokens[m.sentenceOf(c).first].is(at); i++ {
		if (m.tokens[i].is(errand, says, reports) || m.pastTense(i)) && m.prev(i).is(writer) && m.tokens[i].key != "noticed" && !m.tokens[i].is(loses, perceives) && (told < 0 || told > i) {
			return m.tokens[i].text
		}
	}
	return ""
}

// standsWithTime returns a word right beside a time whose clause does not tell of the trouble, if the time may be that word's.
func (m *message) standsWithTime(o *option) string {
	c := m.clauseOf(o.extent)
	if o.shifted != 0 || !m.namesTrouble || m.troubleIn(c) >= 0 || m.hasKind(c, media, happens, halts) && !m.hasKind(c, copula) {
		return ""
	}
	first := m.phraseStart(o.first, func(t *token) bool { return t.is(at, copula) && !t.used })
	switch lead, follows := m.prev(first), m.next(o.end); {
	// "Dinner was at 8"
	case lead.is(dayPart) && !lead.used && m.tokens[first].is(copula):
		return lead.text
	// "I wrote to you, first at 19:10"
	case lead.is(ordinal) && !lead.used && m.hasKind(m.clauseAt(c.first-1), errand):
		return lead.text
	// "First complaint 20:31"
	case m.prev(first-1).is(ordinal) && !m.prev(first-1).used && !lead.used && !lead.is(timeWord, perceives, says, instance, starts):
		return lead.text
	// "The 8pm group"
	case o.round() && o.end+1 == c.end && !follows.labels && !follows.is(grammar, denies) && o.lasts == 0 && !m.ofPlainComplaint(o.end, false):
		return follows.text
	}
	return ""
}

// relating has the prepositions that set one event against another. They are a closed class.
var relating = regexp.MustCompile(` (?:(?:ahead|because|instead|short|spite|result|account|advance) of|(?:due|owing|thanks|prior|previous|subsequent|compared|close) to|(?:apart|aside) from|except for|other than) \S+$`)

// setsAgainstTrouble reports whether the noun at i is another event, as in "ahead of the vote" or "due to the update".
// After a plain preposition it only says more of the trouble, as in "no sound from the teacher", unless it is who was told of it.
func (m *message) setsAgainstTrouble(i int) bool {
	if m.prev(i).is(determiner, article) && m.prev(i-1).is(to) && m.hasKind(extent{m.clauseAt(i).first, i}, says) {
		return true
	}
	return relating.MatchString(" " + keyOf(m.quote(extent{max(0, i-longestNounPhrase), i})))
}

// mayMoveRoom returns a word by which the room that the ticket names may not be the trouble's: one that its sentence does not account for.
func (l *listing) mayMoveRoom() string {
	m, named := l.text, l.split.named
	if named.in != l.source {
		return ""
	}
	c := m.clauseOf(named.extent)
	if word := m.setsRoomApart(c, m.clauseOf(l.options[0].extent)); word != "" {
		return word
	}
	if m.troubleIn(c) < 0 {
		sentence := m.sentenceOf(c)
		if m.hasKind(sentence, trouble) || !m.namesTrouble {
			return ""
		}
		return m.firstWord(extent{c.end, sentence.end}, func(i int) bool { return !m.ofPlainComplaint(i, true) && !m.measures(i) })
	}
	// "The call next to room 7731 froze"
	for i := c.first; i < named.first-2; i++ {
		if m.tokens[i].is(event, roomLabel) && m.prev(i).is(determiner) && m.troubleIn(extent{c.first, named.first}) < 0 {
			return m.firstWord(extent{i + 1, named.first}, func(i int) bool { return !m.frames(i) })
		}
	}
	return ""
}

// setsRoomApart returns a word by which a clause that names the room is about another meeting than the time's clause.
func (m *message) setsRoomApart(ofRoom, ofTime extent) string {
	if ofRoom == ofTime {
		return ""
	}
	// "Room 7731 never freezes", and "while I was also in room 7731"
	qualifies := func(i int) bool { return m.tokens[i].key == "never" || m.tokens[i].is(too) }
	// "I started in room 7731 and then went to the keynote"
	movesOn := func(i int) bool { return m.tokens[i].is(then) && (m.next(i+1).is(joined) || m.next(i+2).is(to)) }
	return cmp.Or(m.firstWord(ofRoom, qualifies), m.firstWord(extent{ofRoom.end, max(ofRoom.end, ofTime.first)}, movesOn))
}
