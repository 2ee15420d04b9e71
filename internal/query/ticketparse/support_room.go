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
	if troubled && !m.hasKind(c, denies) && !slices.ContainsFunc(m.tokens[c.end:], plainTrouble) {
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
			!within && w.is(event) && (lead.is(ordinal) || lead.key == "other" || lead.key == "another" || lead.key == "the" && m.prev(i-1).key == "to"):
			a.told = w.text
		}
	}
	return a
}

// onlyThere reports whether the token at i may stand in a clause that tells of no more than being in a room.
func (m *message) onlyThere(i int) bool {
	switch t, follows := &m.tokens[i], m.next(i+1); {
	case t.is(occasion, well), t.key == "another", t.key == "instead", t.is(says) && !t.is(loses) && follows.room, t.key == "from" && follows.room && m.personal(m.clauseAt(i)):
		return false
	case t.is(to), t.key == "went": // "I went to room 7731" may come after the trouble.
		return !slices.ContainsFunc(m.tokens[:i], plainTrouble)
	default:
		return m.frames(i) || t.is(joined, attends, event, plea, during, presenter, figure) || follows.is(event) || t.is(starts) && !m.personal(m.clauseAt(i)) || m.nominal(i) && !t.is(manner)
	}
}
