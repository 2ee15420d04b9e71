package ticketparse

import (
	"slices"
	"strings"
)

// A chat has the words of several writers, and any of their names may be that of somebody in the room.

// longestSpeaker is the most words of a speaker's label.
const longestSpeaker = 4

// turn is a speaker's label, and what they say up to the next one or the end of a line.
type turn struct {
	label extent
	end   int
}

// turns returns the message's turns. A line of a form whose label we do not know passes for one.
func (m *message) turns() (turns []turn) {
	for i := 0; i < len(m.tokens); i++ {
		opens := m.tokens[i].pause >= stop || m.token(i-1).used || m.oneLine && m.tokens[i].labels && capital(m.tokens[i].text) && m.tokens[i].is(speaker, person)
		if !opens || m.tokens[i].used {
			continue
		}
		if label := m.speakerAt(i); label.end > i {
			if last := len(turns) - 1; last >= 0 {
				turns[last].end = min(turns[last].end, i)
			}
			said := label.end
			for m.token(said).used {
				said++
			}
			turns, i = append(turns, turn{label, m.lineEnd(said)}), label.end-1
		}
	}
	return turns
}

// lineEnd returns the end of the line that has the token at i.
func (m *message) lineEnd(i int) int {
	for i++; m.token(i).pause != newLine; {
		i++
	}
	return min(i, len(m.tokens))
}

// speakerAt returns the label that begins at a token: "Ingrid:", "Tom (Support):", "[Tom]", "Tom -", "Tom replied:", or a line of its own
// such as "Visitor" or "Tom 09:01".
func (m *message) speakerAt(first int) extent {
	for i := first; i < min(first+longestSpeaker, len(m.tokens)); i++ {
		t, follows := &m.tokens[i], m.token(i+1)
		isRole := t.is(speaker, person) || t.labels && m.token(first-1).used && t.is(relation)
		if !isRole && !t.is(title) && !m.nameLike(i, i > first) || i > first && t.pause >= stop {
			break
		}
		opensLine, goesOn := m.tokens[first].pause == newLine, follows.pause < newLine
		parted := opensLine && goesOn && (follows.pause == dash || strings.ContainsRune(">]", follows.opener))
		stamped := follows.used && goesOn && anyClock.MatchString(follows.text) && m.lineEnd(i) <= i+3 && m.lineEnd(i) < len(m.tokens)
		heads := opensLine && !t.signature && (stamped || i == first && isRole && !goesOn)
		if verb := m.next(i + 1); verb.labels && verb.is(answer, says, errand) {
			return extent{first, i + 2}
		}
		if t.labels || follows.opener == ':' || parted || heads {
			return extent{first, i + 1}
		}
	}
	return extent{}
}

// spokenByOthers returns a test of whether the name at a token is a speaker's label in a chat, or stands outside the turns of whoever tells of the trouble.
func (m *message) spokenByOthers() func(i int, s standing) bool {
	turns := m.turns()
	if len(turns) == 0 {
		return func(int, standing) bool { return false }
	}
	turnAt := func(i int) int {
		return slices.IndexFunc(turns, func(t turn) bool { return t.label.first <= i && i < t.end })
	}
	speakerOf := func(t turn) string { return keyOf(m.quote(t.label)) }
	telling := turnAt(slices.IndexFunc(m.tokens, plainTrouble))
	if troubled := m.troubled(); len(troubled) == 1 {
		telling = turnAt(troubled[0].first)
	}
	several := slices.ContainsFunc(turns, func(t turn) bool { return speakerOf(t) != speakerOf(turns[0]) })
	// One label that we do not know is a form's: "Symptom: it froze".
	if telling >= 0 && !several && !m.hasKind(turns[telling].label, speaker, person) {
		telling = -1
	}
	return func(i int, s standing) bool {
		at := turnAt(i)
		switch {
		// "Anna Kowalska: it froze" is a note, if nobody else speaks.
		case at >= 0 && i < turns[at].label.end:
			return several
		// "Customer: Anna Kowalska" is a form's field.
		case telling < 0, m.prev(i).is(label):
			return false
		}
		// Whom a speaker only talks of is not that speaker.
		return at < 0 || s >= inProse || speakerOf(turns[at]) != speakerOf(turns[telling])
	}
}

// creditsSaying reports whether the name at a token is that of a saying's author, as in a signature's motto.
// A mark sets it off from some words that have nothing of a ticket, and that are in quotation marks or begin a line.
func (m *message) creditsSaying(i int) bool {
	t := &m.tokens[i]
	if !strings.ContainsRune(`-–—~(`, t.opener) && !quotes(t.opener) && t.opener != '”' && t.opener != '’' {
		return false
	}
	for j := i - 1; j > max(0, i-longestClause); j-- {
		word := &m.tokens[j]
		switch quoted := quotes(word.opener) && (word.pause >= stop || m.oneLine); {
		case word.used, plainTrouble(*word):
			return false
		case quoted:
			return i-j > 1
		case m.mayOpenLine(j):
			return i-j > 1 && (!m.mayOpenLine(i) || t.pause == stop && t.opener == '(') && !m.hasKind(extent{j, i}, signOff, writer, plea, label, intro)
		}
	}
	return false
}

// standsApart reports whether nothing ties a name to the complaint, as nothing does that of a speaker, however a chat marks them.
// A name that the writer gives as theirs, or that a form labels, is tied.
func (m *message) standsApart(name extent, s standing) bool {
	if s <= signed || m.prev(name.first).is(label, from) {
		return false
	}
	told := slices.IndexFunc(m.tokens, func(t token) bool { return t.used || plainTrouble(t) })
	for i := name.end; i < min(len(m.tokens), name.end+longestClause); i++ {
		t := &m.tokens[i]
		// A room's id follows, and may have any words and marks, as "Hello World" has.
		if t.is(roomLabel) {
			break
		}
		greets := t.is(greeting) && !t.used && !t.is(dayPart, alsoName)
		offersHelp := i < told && t.asks && m.hasKind(m.sentenceOf(extent{i, i + 1}), writer)
		if greets || offersHelp {
			return true
		}
	}
	// "Tom is typing" and "Tom joined the chat" are a chat's notices, unless a pronoun takes them up.
	notice := s == inProse && m.next(name.end).is(copula, joined) && m.sentenceOf(name).end <= told
	return notice && m.find(third) == nil
}

// unmarkedSpeakers returns the first words of the names that are another party's, wherever in the text they stand.
func (m *message) unmarkedSpeakers() map[string]bool {
	speakers, opened, spoiled := map[string]bool{}, map[string]int{}, map[string]bool{}
	for i := range m.tokens {
		word := m.tokens[i].text
		// "Your chat with Ingrid Holm" was written to the customer.
		if strings.HasSuffix(" "+m.prev(i).key, " with") && m.phraseHas(i-1, "your") {
			speakers[word] = true
		}
		// In a text that has lost its lines, a speaker's name and surname stand just before a sentence's first word each time.
		follows := m.next(i + 2)
		opened[word]++
		spoiled[word] = spoiled[word] || !m.oneLine || !m.cased || !properCase(follows.text) || follows.labels
	}
	for word, times := range opened {
		speakers[word] = speakers[word] || times > 1 && !spoiled[word]
	}
	return speakers
}

// phraseHas reports whether a word is among the few that lead up to the token at i.
func (m *message) phraseHas(i int, key string) bool {
	const longestLead = 3
	first := m.phraseStart(i, func(*token) bool { return true })
	return slices.ContainsFunc(m.tokens[max(first, i-longestLead):i], func(t token) bool { return t.key == key })
}
