package ticketparse

import (
	"slices"
	"strings"
	"unicode"

	"example.com/freezeframe/report"
)

// A participant id may have any marks, and only the roster can tell "user:4411" from a label and its value.
// So a word that the marks in it cut up is looked up as an id, and the ticket is read again if it is one.

// maxMarkedWords bounds those look-ups.
const maxMarkedWords = 4

// MarkedWords returns the words that may be ids, and that were not read whole. Those with a digit come first.
func (t *Ticket) MarkedWords() (words []string) {
	var withoutDigit []string
	for word := range strings.FieldsSeq(t.text) {
		word = strings.TrimRight(strings.TrimLeft(word, wrappers), wrappers+".:")
		switch {
		case !isCutUp(word), slices.Contains(words, word):
		case hasDigit(word):
			words = append(words, word)
		default:
			withoutDigit = append(withoutDigit, word)
		}
		if len(words) == maxMarkedWords {
			return words
		}
	}
	words = append(words, slices.Compact(withoutDigit)...)
	return words[:min(len(words), maxMarkedWords)]
}

// wrappers stand around a word, and are no part of it.
const wrappers = pauses + "'‘’`"

func isCutUp(word string) bool {
	isMark := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	hasMarks, hasMore := strings.ContainsFunc(word, isMark), strings.TrimFunc(word, isMark) != ""
	if !hasMarks || !hasMore || possessive.MatchString(word) || report.CheckID("participant", word) != nil {
		return false
	}
	// Whether a bar parts two words depends on what stands around them.
	tokens := tokenize(word)
	if len(tokens) == 0 || tokens[0].text == word && !strings.Contains(word, "|") {
		return false
	}
	// "8:10-8:25pm" and "Room:7731" are cut up as they should be.
	isTime := anyClock.MatchString(word) && hasDigit(tokens[0].text)
	return !isTime && !inAnyLanguage(tokens[0].key, roomLabel)
}

// WithIDs returns the ticket as it reads if some of its MarkedWords are participants' ids.
func (t *Ticket) WithIDs(ids []string) *Ticket { return parse(t.text, ids) }

// idAt returns the one of the ids that a text begins with, as a word of its own.
func idAt(text string, ids []string) string {
	for _, id := range ids {
		rest, found := strings.CutPrefix(text, id)
		if found && (rest == "" || strings.IndexFunc(strings.TrimLeft(rest, wrappers+".:")+" ", isBlank) == 0) {
			return id
		}
	}
	return ""
}
