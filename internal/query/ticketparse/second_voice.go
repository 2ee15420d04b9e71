package ticketparse

import (
	"slices"
	"strings"
	"unicode"
)

// A text may have a second voice that nothing marks: a few words around somebody else's complaint, or a name that is the reader's.
// People open a mail in any words, but a remark on another's must point to it. They thank in any words, but sign in few ways.

// longestAgreement is the most tokens of a remark on another's complaint. A longer one tells a story of its own.
const longestAgreement = 12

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
	case opening.end == 0 && apart && m.points:
		return 0
	case m.agrees(firstSentence), lastSentence.first > told && m.tokens[lastSentence.first].paragraph && m.agrees(lastSentence) && !m.addsToOwn(lastSentence):
		return 0
	case opening.first == opening.end:
	case apart && (m.agrees(opening) || m.pointsDown(opening)):
		return 0
	case m.assents(opening):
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

// addsToOwn reports whether a closing "too" adds to the writer's own complaint: "PS: last week too", "Audio too".
func (m *message) addsToOwn(e extent) bool {
	compares := m.firstWord(e, func(i int) bool { return m.tokens[i].key == "same" }) != ""
	return m.tokens[e.first].is(postscript) || m.hasKind(e, media) && !m.hasKind(e, writer, suffers, here) && !compares
}

// pointers are the signs that agree with a text, or point to it.
const pointers = "^+>↑↓→⬆⬇⤵➕☝👆👇👉👍💯✅✔🙋✋"

// opensWithPointer reports whether a text has one before its first word.
func opensWithPointer(text string) bool {
	word := strings.IndexFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	return word > 0 && strings.ContainsAny(text[:word], pointers)
}

var (
	// assentWords take up what somebody else has said: words for "too" and "the same", verbs that stand for another's, and those of joining in.
	assentWords = phraseSet(`seconded, seconding, second this, second that, agree, agreed, confirm, confirmed, confirming, echo this, echoing, vouch, ditto, idem, dito, likewise,
		so did, so do, so was, so have, so am, so has, so could, nor, neither, as did, as was, did that, that too, me three, me as well, mine, also me, identical, similar, similarly, plus one, plus 1, x2, two of us, same, not just, not alone, not the only,
		count me, add me, add my, include me, put me, sign me, join the club, another one, one more, she said, he said, they said, she says, he says, like her, like him, her words, his words, below, above,
		genauso, ebenso, ebenfalls, gleichfalls, bei mir, mir auch, ich auch, gleiche, gleiches, dasselbe, selbe, bestätigen, bestätige, schließe mich, unten,
		pareil, même, de même, moi aussi, non plus, confirme, ci-dessous, yo también, mí también, tampoco, mismo, misma, igual, confirmo, me sumo, me uno, abajo,
		anch'io, anche io, anche a me, anche per me, anche da me, stesso, stessa, neanche, confermo, também, mesmo, mesma, ook, zelfde, hetzelfde, też, również, samo, ten sam,
		samma, samme, också, også, sama, myös, taky, také, nálam is, én is, bende de, ben de, aynı, aynısı, тоже, также, то же, та же, подтверждаю, аналогично, теж, επίσης, la fel, juga`)
	// assentLines do so only if they are all that is said.
	assentLines = phraseSet(`this, that, this one, yes, yep, yup, yeah, exactly, indeed, true, correct, me, and me, ja, genau, stimmt, oui, sí, exacto`)
)

func phraseSet(list string) (phrases []string) {
	for phrase := range strings.SplitSeq(list, ",") {
		phrases = append(phrases, keyOf(strings.TrimSpace(phrase)))
	}
	return phrases
}

// assents reports whether a few words take up somebody else's.
func (m *message) assents(e extent) bool {
	var keys []string
	for _, t := range m.tokens[e.first:e.end] {
		keys = append(keys, t.key)
	}
	said := strings.TrimSpace(strings.Join(keys, " "))
	hasWord := slices.ContainsFunc(assentWords, func(phrase string) bool { return strings.Contains(" "+said+" ", " "+phrase+" ") })
	votes := strings.HasPrefix(m.tokens[e.first].chunk, "+") && len(said) <= len("+1000")
	return len(keys) <= longestAgreement && hasWord || votes || slices.Contains(assentLines, said)
}

// addresses are the words by which a clause speaks to its reader.
var addresses = []string{"you", "du", "dir", "dich", "ihnen", "tu", "te", "vous", "usted"}

// speaksToReader reports whether some words have a "you".
func (m *message) speaksToReader(e extent) bool {
	return slices.ContainsFunc(m.tokens[e.first:e.end], func(t token) bool {
		return slices.ContainsFunc(strings.Fields(t.key), func(word string) bool { return slices.Contains(addresses, word) })
	})
}

// opensToReader reports whether a first name opens the text, and the next clause speaks to somebody: "Ingrid, as you asked".
func (m *message) opensToReader(name extent) bool {
	if name.first > 0 || name.end > 1 || m.token(1).opener != ',' || m.token(1).used || hasDigit(m.tokens[0].text) {
		return false
	}
	return m.speaksToReader(m.clauseAt(1))
}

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
	thanked := afterSignOff && m.tokens[lead].pause == space && m.speaksToReader(extent{lead - 1, lead})
	return !setOff && !afterSignOff && !endsComplaint || goesOn || exclaims || thanked
}
