package ticketparse

import "slices"

// fieldLabel returns the words that the name at token i answers, as in a form: "Teacher: NAME", "Witness - NAME", "Who saw it? NAME".
// It is empty if there are none.
func (m *message) fieldLabel(i int) extent {
	// "Also present: 1. NAME"
	if mark := m.token(i - 1); len(mark.text) == 1 && isNumber(mark.text) && m.token(i-2).labels {
		i--
	}
	t := &m.tokens[i]
	words := extent{i, i}
	for words.first > 0 && words.first > i-longestClause && (words.first == i || m.tokens[words.first].pause <= space || m.tokens[words.first].opener == '(') {
		words.first--
	}
	if words.first == i {
		return extent{}
	}
	head, last := &m.tokens[words.first], &m.tokens[i-1]
	parted := t.pause == dash || t.pause == newLine && t.opener != ',' || t.opener == '|' || t.opener == ')'
	shortLine := head.pause >= stop && !last.dotted && !last.asks && words.end-words.first <= longestNounPhrase
	switch {
	case t.pause == colon, last.labels:
	case t.pause >= stop && last.asks && head.is(whoWord) && !m.hasKind(words, writer):
		// Without a colon, the words may as well be a last remark, or a sign-off in any language.
	case parted && shortLine && m.namesRole(words):
	default:
		return extent{}
	}
	return words
}

// namesRole reports whether some words say what part a person had, and cannot be the writer's last remark.
func (m *message) namesRole(words extent) bool {
	role := m.tokens[words.first].is(whoWord) || m.tokens[words.end-1].key == "by" || m.hasKind(words, relation, presenter, office)
	return role && !m.hasKind(words, writer, signOff, trouble, retracts)
}

// labelsOther reports whether the name at token i is the value of a field that is not known to hold the complainant.
// A form can ask for anybody's name, so it is the labels of the complainant that are listed.
func (m *message) labelsOther(i int) bool {
	// "Witness: Lee, Tom"
	if m.tokens[i].opener == ',' && m.tokens[i].pause == comma && m.token(i-1).unknown() && m.token(i-1).pause == colon {
		i--
	}
	words := m.fieldLabel(i)
	if words.first == words.end {
		return false
	}
	// A heading is no label: "Video froze in room 7731: Anna", and "Escalated from tier 1: Anna".
	head, last := &m.tokens[words.first], &m.tokens[i-1]
	numbered := slices.ContainsFunc(m.tokens[words.first:words.end], func(t token) bool { return t.used || hasDigit(t.text) })
	if (numbered || m.troubleIn(words) >= 0) && !m.negated(words) && !head.is(whoWord) {
		return head.is(relation, presenter) || last.is(relation, presenter) || last.unknown() && !everyday(last.key) || len(last.text) == 1 && words.end == words.first+2
	}
	// "Contact" alone is the complainant, and "Account contact" need not be.
	if words.end > words.first+1 && last.is(office) {
		return true
	}
	return !every(words, func(j int) bool {
		t := &m.tokens[j]
		return t.used || !t.owns && t.is(label, contact, intro, signOff, trouble, ofComplainant) || t.is(whoWord, copula) && (words.end == words.first+1 || m.hasKind(words, label, trouble))
	})
}
