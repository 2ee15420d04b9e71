package ticketparse

import (
	"slices"
	"strings"
)

// A text may have a second voice that nothing marks: a few words around somebody else's complaint, or a name that is the reader's.
// People agree and thank in any words, so the tests here know the plain forms of a mail, and doubt the rest.

// longestAgreement is the most tokens of a remark that is doubted for being none of the plain forms. A longer one tells a story of its own.
const longestAgreement = 8

// pastedFrom returns the token from which the text may be pasted in, by somebody who only adds "Me too" above or below it.
// If nothing suggests that, it is the end.
func (m *message) pastedFrom() int {
	told := slices.IndexFunc(m.tokens, func(t token) bool { return t.used })
	if told < 0 {
		told = len(m.tokens) - 1
	}
	if told < 0 {
		return 0
	}
	// The opening is what stands between the greeting and the line of the room and the time.
	var opening extent
	if m.hasSubject && m.lineEnd(0) <= told {
		opening.first = m.lineEnd(0)
	}
	if greets := m.clauseAt(opening.first); m.tokens[opening.first].is(greeting) && greets.end <= told {
		opening.first = greets.end
	}
	for opening.end = told; m.tokens[opening.end].pause != newLine && opening.end > opening.first; {
		opening.end--
	}
	firstSentence := extent{opening.first, m.sentenceOf(extent{opening.first, opening.first + 1}).end}
	lastSentence := m.sentenceOf(extent{len(m.tokens) - 1, len(m.tokens)})
	apart := m.tokens[opening.end].paragraph
	switch {
	case opening.end == 0 && apart: // an emoji or an arrow
		return 0
	case m.agrees(firstSentence), lastSentence.first > told && m.tokens[lastSentence.first].paragraph && m.agrees(lastSentence):
		return 0
	case opening.first == opening.end:
	case apart && (m.agrees(opening) || m.pointsDown(opening)):
		return 0
	case m.isOddOpening(opening):
		return opening.end
	}
	return len(m.tokens)
}

// agrees reports whether some words have one such as "too", in any language, and point to nothing of their own by a room or a time.
func (m *message) agrees(e extent) bool {
	words := m.tokens[e.first:e.end]
	saysToo := func(t token) bool { return t.text == "+1" || inAnyLanguage(t.key, too) && t.key != "both" }
	at := slices.IndexFunc(words, saysToo)
	// On one line, the next voice may begin with nothing but its capital.
	short := len(words) <= longestSpeaker || at < longestSpeaker && m.oneLine && properCase(m.token(e.first+at+1).text)
	placed := slices.ContainsFunc(words, func(t token) bool { return t.used })
	return at >= 0 && (short || !placed && !has(words, again, plea, intro) && m.token(e.end).pause == newLine)
}

// pointsDown reports whether the writer speaks of themselves and of what follows as two things: "I saw the freeze described below".
func (m *message) pointsDown(e extent) bool {
	refers := m.firstWord(e, func(i int) bool { return strings.HasSuffix(m.tokens[i].key, "below") || m.tokens[i].key == "described" })
	return refers != "" && m.hasKind(e, writer, suffers)
}

// isOddOpening reports whether a few words are none of those that a mail opens with: a greeting, a heading, a name, or words to the reader.
func (m *message) isOddOpening(e extent) bool {
	words := m.tokens[e.first:e.end]
	some := func(holds func(t token) bool) bool { return slices.ContainsFunc(words, holds) }
	greets := has(words, greeting, dayPart) || m.token(e.end).opener == ',' || words[0].opener == '('
	// No heading has an "I".
	heads := !has(words, writer) && has(words, reference, label) || has(words, trouble, media, event, roomLabel, fails) || some(func(t token) bool { return t.labels || headings[t.key] })
	names := some(func(t token) bool { return strings.Contains(t.text, "@") || hasDigit(t.text) && t.chunk[0] != '+' }) ||
		slices.ContainsFunc(words[1:], func(t token) bool { return t.unknown() && capital(t.text) }) || has(words, here) && words[0].unknown()
	toReader := has(words, errand, signOff, retracts, filed) || some(func(t token) bool { return strings.Contains(" "+t.key, " you") })
	return len(words) <= longestAgreement && !greets && !heads && !names && !toReader
}

// headings are the words of a heading that tell of no trouble.
var headings = map[string]bool{"urgent": true, "help": true, "complaint": true, "form": true, "feedback": true, "transcript": true, "question": true, "please": true}

// mayBeReader reports whether a first name after the complaint is not set as a signature is. That stands by itself, or right after
// the sign-off or the complaint. In "Thanks for your help, Ingrid" it is part of a sentence, and as likely to be the agent's.
func (m *message) mayBeReader(name extent) bool {
	t, sentence := &m.tokens[name.first], m.sentenceOf(name)
	if name.end > name.first+1 || hasDigit(t.text) || strings.Contains(t.text, "@") {
		return false
	}
	lead := m.phraseStart(name.first, func(t *token) bool { return t.is(title) })
	setOff := m.tokens[lead].pause >= stop || strings.ContainsRune("-–—/~(", m.tokens[lead].opener)
	endsComplaint := slices.ContainsFunc(m.tokens[sentence.first:lead], func(t token) bool { return t.used && hasDigit(t.text) || t.is(trouble) })
	afterSignOff := m.token(lead - 1).is(signOff)
	follows := m.token(name.end)
	goesOn := name.end < sentence.end && small(follows.text) && !follows.is(from, of, footer, here) && !follows.used && follows.meaning != nil
	exclaims := afterSignOff && !setOff && (follows.opener == '!' || name.end == len(m.tokens) && m.exclaims)
	return !setOff && !afterSignOff && !endsComplaint || goesOn || exclaims
}
