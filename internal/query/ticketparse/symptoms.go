package ticketparse

import (
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

// Symptom stands for a complaint in what WithSymptoms returns.
const Symptom = "symptom"

// WithSymptoms returns the words of a clause with Symptom for each phrase that complains of a call. It serves whoever must tell
// tickets on calls from a customer's other business, in which things are delayed, stuck and impossible to enter too. It leaves the complaints in but as they are.
func WithSymptoms(clause string, but ...verdict.Complaint) string {
	var m message
	m.setText(clause)
	words := make([]string, len(m.tokens))
	for i, t := range m.tokens {
		words[i] = t.chunk
		if t.piece {
			words[i] = ""
		} else if strings.Contains(t.text, " ") {
			words[i] = t.text
		}
	}
	for _, p := range m.phrasesIn(m.all()) {
		if m.isOfACall(p) && !slices.Contains(but, p.meaning) {
			clear(words[p.first:p.end])
			words[p.first] = Symptom
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func (m *message) isOfACall(p listedPhrase) bool {
	watched := m.isWatched(m.subjectOf(p.first))
	switch p.meaning {
	case noComplaint, ownMicrophone:
		return false
	case verdict.OfNoSound:
		awaitsNews := m.tokens[p.end-1].is(perceives) && (m.next(p.end).key == "about" || m.next(p.end).key == "back")
		return !awaitsNews
	case halt:
		return m.meaningInPlace(p) == verdict.OfFreeze
	case verdict.OfOther:
		// "It crackled" is one, and "volume" may be a licence's.
		verb := m.tokens[p.first].key
		return watched && (m.tokens[p.first].is(trouble) || strings.HasSuffix(verb, "ing"))
	case verdict.OfDelay, verdict.OfFailedJoin, verdict.OfBeingDropped:
		follows := m.next(p.end)
		hasObject := follows.is(determiner, article, from, of, to) || follows.key == "with" || follows.key == "in"
		return watched && (m.foreign || !hasObject || !m.namesOtherThing(p.end))
	}
	return true
}
