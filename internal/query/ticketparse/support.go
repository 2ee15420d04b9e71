package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
)

// The readers find the likeliest reading. It is given only if the text supports it: the clauses that it rests on must have a known shape,
// and each other word that could bear on it must be accounted for. So a wording that nobody foresaw leads to a question.
// The other support files have the rules for the time, its qualifiers, the day and the person. Most return the word that stands in the way.

// unsupported returns why a ticket that reads as one span must be asked back all the same, and the times to offer.
// A doubt about the day, the zone or another time counts only if the person's stays leave a second answer open.
func (r *Reading) unsupported(p *Person, t *Times, stays []clock.Span, read Span) (why string, offers []Span) {
	m, o := t.source.knowing(r.names(p, t.source.cased), r.rooms(p, read)), &t.options[0]
	anyDay := sync.OnceValue(func() []Span { return t.offers(stays, true) })
	for i := range t.options {
		if word := cmp.Or(m.unbound(&t.options[i]), m.movesTime(&t.options[i]), m.untranslated()); word != "" {
			offers = t.offers(stays, false)
			if m.otherOccasion(o) != "" {
				for _, s := range anyDay() {
					offers = addSpan(offers, s)
				}
			}
			return fmt.Sprintf("%q may not be the time of the trouble, because of %q", t.options[i].typed, word), offers
		}
	}
	for i := range t.asides {
		if other := &t.asides[i]; !m.explains(other.moment, o) && len(t.elsewhere(other, stays, read)) > 0 {
			return fmt.Sprintf("The ticket gives two times, %q and %q", o.typed, other.typed), t.offers(stays, false)
		}
	}
	if why, offers := t.otherZone(m, p, r.rosterNames(p), stays, read); why != "" {
		return why, offers
	}
	if meeting := t.source.find(event); meeting != nil && o.round() && o.lasts == 0 && o.shift == 0 && slices.ContainsFunc(merge(stays), func(s clock.Span) bool {
		return read.Overlaps(clock.Span{From: s.From - punctual, To: s.From + punctual})
	}) {
		return fmt.Sprintf("%q may be when the %s began", o.typed, meeting.text), t.offers(stays, false)
	}
	if word := m.otherRoom(o, r.Room == ""); word != "" {
		return fmt.Sprintf("The ticket may be about another room, because of %q", word), t.offers(stays, false)
	}
	if d := m.otherToday(o, calendarDay(t.written), stays); d != nil {
		return fmt.Sprintf("The ticket may count its days from %q", m.quote(d.extent)), anyDay()
	}
	if word := cmp.Or(m.movesDay(o), m.resent(o), m.dayInName(o, p)); word != "" {
		return fmt.Sprintf("%q may change the day", word), anyDay()
	}
	if word := m.otherOccasion(o); word != "" && len(anyDay()) > 1 {
		return fmt.Sprintf("%s was in the room at that time on several days, and %q may point to another", p.label(), word), anyDay()
	}
	return "", nil
}

// elsewhere returns what an option can mean, other than the time that was read.
func (t *Times) elsewhere(o *option, stays []clock.Span, read Span) []Span {
	spans, _ := t.spans(o, stays, false)
	return slices.DeleteFunc(spans, func(s Span) bool { return s.Overlaps(read.Span) })
}

// rosterNames returns the words of the person's name and id, and those that fit somebody in the room.
func (r *Reading) rosterNames(p *Person) []string {
	words := p.Fit.Words
	for _, other := range p.company {
		words |= other.Fit.Words
	}
	return strings.Fields(keyOf(p.Name + " " + p.Participant + " " + r.Mention.quote(words)))
}

// names returns the words that are taken for somebody's name or id.
func (r *Reading) names(p *Person, cased bool) []string {
	names := r.rosterNames(p)
	for _, phrase := range r.phrases {
		switch place := slices.ContainsFunc(phrase.words, func(w Word) bool { return places()[keyOf(w.Typed)] != "" }) || gazetteer()[keyOf(phrase.String())] != nil; {
		case phrase.standing <= signed, phrase.standing == trailing && phrase.offset == 0, phrase.standing == declared:
		case phrase.prose, phrase.sited:
			continue
		// If the agent has chosen the person, the roster was not searched.
		case phrase.cleared && cased && !place && !allCapitals(phrase.String()), p.Fit.Words == 0 && phrase.standing < bystander:
		default:
			continue
		}
		// A signature that has lost its line breaks runs on into the town. Any word of a name in the roster is there already.
		for i, w := range phrase.words {
			if !w.Filler && (i < 2 || places()[keyOf(w.Typed)] == "") {
				names = append(names, w.Typed)
			}
		}
	}
	return strings.Fields(keyOf(strings.Join(names, " ")))
}

// rooms returns the words of the id of the room that the person was in.
func (r *Reading) rooms(p *Person, read Span) (words []string) {
	for _, s := range p.Stays {
		if r.Room != "" || s.Overlaps(read.Span) {
			id := keyOf(cmp.Or(r.Room, s.Room))
			words = append(append(words, strings.Fields(id)...), strings.ReplaceAll(id, " ", ""))
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// within reports whether a key has words, and each is one of those given.
func within(key string, words []string) bool {
	for part := range strings.FieldsSeq(key) {
		if !slices.Contains(words, part) {
			return false
		}
	}
	return key != ""
}

// knowing returns a copy of the message in which the names, the room and the harmless numbers are used too.
func (m *message) knowing(names, room []string) *message {
	known := *m
	known.tokens = slices.Clone(m.tokens)
	for i := range known.tokens {
		t := &known.tokens[i]
		mayBeName := t.meaning == nil || t.is(alsoName) || capital(t.text) && !t.is(grammar)
		t.room = within(t.key, room) || t.used && (t.is(roomLabel) || webAddress.MatchString(t.text))
		t.name = !t.used && !t.room && (mayBeName && within(t.key, names) || strings.Contains(t.text, "@") || honorific.MatchString(t.text))
		t.used = t.used || t.room || t.name || t.key == "" || t.signature
	}
	for i := range known.tokens {
		if !known.tokens[i].used {
			known.use(extent{i, known.measureEnd(i)})
		}
	}
	return &known
}

// inNamedRooms returns the people with only their stays in the rooms that the text spells, in any case or spacing. If it spells none, they keep all.
func (m *message) inNamedRooms(people []Person) []Person {
	spelt := map[string]bool{}
	for i := range m.tokens {
		run := ""
		for j := i; j < i+3 && !m.token(j).used && !m.token(j).signature && m.token(j).key != ""; j++ {
			run += strings.ReplaceAll(m.tokens[j].key, " ", "")
			spelt[run] = true
		}
	}
	people = slices.Clone(people)
	for i, p := range people {
		if named := slices.DeleteFunc(slices.Clone(p.Stays), func(s Stay) bool { return !spelt[strings.ReplaceAll(keyOf(s.Room), " ", "")] }); len(named) > 0 {
			people[i].Stays = named
		}
	}
	return people
}

// otherRoom returns a word that denies the room, or one that may name it in a ticket that was read as naming none.
func (m *message) otherRoom(o *option, unnamed bool) string {
	for i := range m.tokens {
		t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
		if t.room && !t.is(roomLabel) && (lead.key == "not" || lead.is(roomLabel, in) && m.prev(i-1).key == "not") {
			return "not " + t.text
		}
		// "It says room 7731, which is wrong"
		if after := m.clauseAt(i + 1); t.room && !m.token(i+1).room && m.token(i+1).sentence == t.sentence && m.troubleIn(after) < 0 &&
			m.hasKind(extent{i + 1, after.end}, mistaken) {
			return m.quote(after)
		}
		// "Like the people in room 7731", and "everyone talks about room 7731"
		if c := m.clauseAt(i); t.room && m.troubleIn(c) < 0 && c != m.clauseOf(o.extent) && m.hasKind(extent{c.first, i}, others, crowd) && !m.hasKind(c, writer, suffers) {
			return m.quote(c)
		}
		// "Room 7731 froze. So did my room."
		if !unnamed && t.is(roomLabel) && !t.used && lead.is(writer) && follows.text == "" && !m.token(i+1).room && m.hasRoom(m.clauseOf(o.extent)) && i > o.first {
			return m.quote(extent{i - 1, i + 1})
		}
		if lead.is(determiner) {
			lead = m.prev(i - 1)
		}
		field := t.pause > space && t.sentence == m.tokens[o.first].sentence && (capital(follows.text) || !m.cased && follows.unknown())
		if unnamed && t.unknown() && (capital(t.text) || !m.cased) && !t.owns && (field || follows.is(event) || lead.key == "in" || lead.key == "during") {
			return t.text
		}
	}
	return ""
}
