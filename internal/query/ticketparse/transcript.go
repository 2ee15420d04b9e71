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
		if m.tokens[i].pause < stop && !m.token(i-1).used || m.tokens[i].used {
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

// speakerAt returns the label that begins at a token: "Ingrid:", "Tom (Support):", "[Tom]", "Tom -", or a line of its own
// such as "Visitor" or "Tom 09:01".
func (m *message) speakerAt(first int) extent {
	for i := first; i < min(first+longestSpeaker, len(m.tokens)); i++ {
		t, follows := &m.tokens[i], m.token(i+1)
		isRole := t.is(speaker, person)
		if !isRole && !m.nameLike(i, i > first) || i > first && t.pause >= stop {
			break
		}
		opensLine, goesOn := m.tokens[first].pause == newLine, follows.pause < newLine
		parted := opensLine && goesOn && (follows.pause == dash || strings.ContainsRune(">]", follows.opener))
		stamped := follows.used && goesOn && anyClock.MatchString(follows.text) && m.lineEnd(i) <= i+3 && m.lineEnd(i) < len(m.tokens)
		heads := opensLine && !t.signature && (stamped || i == first && isRole && !goesOn)
		if t.labels || follows.opener == ':' || parted || heads {
			return extent{first, i + 1}
		}
	}
	return extent{}
}

// spokenByOthers returns a test of whether the name at a token is a speaker's label in a chat, or stands outside the turns of whoever tells of the trouble.
func (m *message) spokenByOthers() func(i int) bool {
	turns := m.turns()
	if len(turns) == 0 {
		return func(int) bool { return false }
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
	return func(i int) bool {
		at := turnAt(i)
		switch {
		// "Anna Kowalska: it froze" is a note, if nobody else speaks.
		case at >= 0 && i < turns[at].label.end:
			return several
		// "Customer: Anna Kowalska" is a form's field.
		case telling < 0, m.prev(i).is(label):
			return false
		}
		return at < 0 || speakerOf(turns[at]) != speakerOf(turns[telling])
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
		switch quoted := quotes(word.opener) && word.pause >= stop; {
		case word.used, plainTrouble(*word):
			return false
		case quoted:
			return i-j > 1
		case word.pause == newLine:
			return i-j > 1 && t.pause != newLine && !m.hasKind(extent{j, i}, signOff, writer, plea, label, intro)
		}
	}
	return false
}

// joinsIn reports whether the message opens as "Me too" does. What follows is then somebody else's, however it is quoted.
func (m *message) joinsIn() bool {
	if len(m.tokens) == 0 {
		return false
	}
	opening := m.sentenceOf(extent{0, 1})
	return m.hasKind(opening, too) && opening.end <= longestSpeaker
}
