package ticketparse

import (
	"slices"
	"strings"
)

// Aside is what a ticket has beside a room that it does not tie to the trouble. It matters only if the person was in another room too.
type Aside struct {
	// told is a word by which the room is spoken of for another reason, and nouns may be words of another room's id.
	told  string
	nouns []string
}

// Matters reports whether the person's other rooms need looking up.
func (a Aside) Matters() bool { return a.told != "" || len(a.nouns) > 0 }

// Favours returns a word by which the trouble may have been in another room, or "".
func (a Aside) Favours(room string) string {
	for word := range strings.FieldsSeq(keyOf(room)) {
		if slices.Contains(a.nouns, word) {
			return word
		}
	}
	return a.told
}

// Beside returns the Aside of a reading's room. A room is tied to the trouble by standing in its clause, or in one that tells only of being there.
func (t *Ticket) Beside(r *Reading) (a Aside) {
	if r.named.in == nil || t.roomGiven {
		return a
	}
	m := r.named.in.knowing(nil, strings.Fields(keyOf(r.Room)))
	c := m.clauseOf(r.named.extent)
	troubled := m.troubleIn(c) >= 0
	if a.told = m.leadsOn(r.named.extent); troubled && !m.hasKind(c, denies) && !slices.ContainsFunc(m.tokens[c.end:], plainTrouble) {
		return a
	}
	for i := range m.tokens {
		w, lead := &m.tokens[i], m.prev(i)
		if w.used {
			continue
		}
		if (w.meaning == nil || w.is(event)) && (lead.is(determiner, in, to) || m.prev(i-1).is(determiner) || m.next(i+1).is(trouble)) {
			a.nouns = append(a.nouns, w.key)
		}
		switch within := i >= c.first && i < c.end; {
		case a.told != "":
		// "I left room 7731", and "room 7731 was fine"
		case within && !troubled && !m.onlyThere(i),
			// "Room 7731, that's a mistake"
			w.is(mistaken, correction, outdated) && i >= c.first && w.sentence == m.tokens[c.first].sentence,
			// "The other call", and "I went to the keynote"
			!within && w.is(event) && (lead.is(ordinal) || lead.key == "other" || lead.key == "another" || lead.key == "the" && m.prev(i-1).key == "to"),
			!within && !troubled && m.furtherMeeting(i, c):
			a.told = w.text
		}
	}
	return a
}

// leadsOn returns a word by which the room is only the way to the one with the trouble, or runs beside it, wherever the trouble is told.
func (m *message) leadsOn(room extent) string {
	first := m.phraseStart(room.first, func(t *token) bool { return t.is(roomLabel, determiner) })
	// "The call next to room 7731", and "the meeting that I joined from room 7731"
	if lead, before := m.prev(first), m.prev(first-1); lead.key == "to" && before.key == "next" || lead.key == "from" && before.is(joined) {
		return before.text + " " + lead.text
	}
	for i := range m.tokens {
		t := &m.tokens[i]
		if !t.used && slices.Contains([]string{"breakout", "breakouts", "latter", "parallel", "simultaneously"}, t.key) || t.key == "one" && m.prev(i).is(ordinal, previous) && m.next(i+1).is(freezes) {
			return t.text
		}
	}
	return ""
}

// furtherMeeting reports whether the token at i, outside the room's clause, speaks of a meeting that may not be the room's.
// "The call" takes up the room again, but "the staff call" and "a call" bring in a new one.
func (m *message) furtherMeeting(i int, room extent) bool {
	t := &m.tokens[i]
	// "Then I joined the update", and "I followed a link"
	if i >= room.end && (t.is(joined) && m.next(i+1).is(determiner, article) && !m.next(i+2).is(roomLabel, event) || t.key == "link" && m.prev(i).is(article)) {
		return true
	}
	if !t.is(event) || i < room.first || m.bare(room) && !m.hasKind(room, writer, while) {
		return false
	}
	first := m.phraseStart(i, func(t *token) bool {
		return !t.used && (t.meaning == nil || t.is(filler, frame, others, manner) && !t.is(grammar))
	})
	lead := m.prev(first)
	return lead.is(article) && !m.prev(first-1).is(copula) || first < i && (lead.is(determiner) || lead.key == "own")
}

// onlyThere reports whether the token at i may stand in a clause that tells of no more than being in a room.
func (m *message) onlyThere(i int) bool {
	switch t, follows := &m.tokens[i], m.next(i+1); {
	case t.is(instance) && follows.is(copula): // "The latest was in room 7731"
		return true
	case t.is(occasion, well), t.key == "another", t.key == "instead", t.is(says) && !t.is(loses) && follows.room, t.key == "from" && follows.room && m.personal(m.clauseAt(i)):
		return false
	case t.is(to), t.key == "went": // "I went to room 7731" may come after the trouble.
		return !slices.ContainsFunc(m.tokens[:i], plainTrouble)
	default:
		return m.frames(i) || t.is(joined, attends, event, plea, during, presenter, figure, stage) || follows.is(event) || t.is(starts) && !m.personal(m.clauseAt(i)) || m.nominal(i) && !t.is(manner)
	}
}
