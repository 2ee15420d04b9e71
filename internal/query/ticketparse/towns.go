package ticketparse

import (
	"regexp"
	"slices"
	"strings"
)

// postcode is one of those that cannot be taken for another number: the American, the British and the Canadian.
var postcode = regexp.MustCompile(`(?i)^(?:[A-Z]{2} \d{5}(?:-\d{4})?|[A-Z]{1,2}\d[A-Z\d]? \d[A-Z][A-Z\d])$`)

// unknownTown returns words that stand where an address has its town: below the person's name, as a field of its own or before a postcode.
// No list holds every town, so a firm's name is taken for one too, but for the words that only a firm has. known is the message once its names and room are marked.
func (m *message) unknownTown(known *message, p *Person, o *option, signs []sign) string {
	own, signed := strings.Fields(keyOf(p.Name)), false
	// A word of the writer's domain is their firm.
	firm := slices.Clone(own)
	for _, s := range signs {
		if strings.ContainsAny(s.typed, "@.") {
			firm = append(firm, strings.Fields(keyOf(s.typed[strings.LastIndex(s.typed, "@")+1:]))...)
		}
	}
	oneLine := !slices.ContainsFunc(m.tokens[1:], func(t token) bool { return t.pause == newLine })
	for i := range m.tokens {
		t, follows := &m.tokens[i], m.next(i+1)
		if slices.Contains(own, t.key) {
			signed = i >= o.end
			continue
		}
		// The first line of a signature is a name, in whatever form.
		signed = signed || t.signature && t.pause == newLine && m.token(i-1).signature
		from := t.pause == space && m.prev(i).is(in) && (signed || t.signature || m.prev(i-1).is(signOff))
		signed = signed && !t.is(trouble, postscript)
		if signed && (!m.cased || !small(t.text)) && postcode.MatchString(t.text+" "+follows.text) {
			return t.text + " " + follows.text
		}
		runsOn := oneLine && slices.Contains(own, m.prev(i).key)
		if town := m.townFrom(i, firm); town != "" && !known.tokens[i].room && (signed && (t.pause > colon || runsOn) || from) {
			return town
		}
		// "Reading" is a town, though "read" is an everyday word.
		plain := everyday(t.key) && (!signed || !strings.HasSuffix(t.key, "ing") || everydayWords()[t.key])
		if !t.unknown() || plain || slices.Contains(firm, t.key) || known.tokens[i].room || m.cased && small(t.text) || len(t.key) < 3 || strings.ContainsAny(t.text, "./") || t.labels {
			continue
		}
		compass := slices.Contains([]string{"north", "south", "east", "west"}, m.prev(i).key)
		field := (t.pause > space && t.pause != colon || compass || runsOn || oneLine && i == len(m.tokens)-1) && (follows.text == "" || hasDigit(follows.text) && !isNumber(follows.text))
		// A writer gives a name first, so "Whitby here" after the complaint is more likely a town.
		closes := i >= o.end && t.pause >= stop && follows.is(here) && m.next(i+2).text == ""
		if (closes || signed && field || from || signed && m.inFirmName(i) || m.locatesWriter(i)) && !ofWork(t) || m.locatesWork(i) {
			return t.text
		}
	}
	return ""
}

// inTownName are the small words that a town's name may have.
var inTownName = []string{"upon", "on", "under", "by", "de", "del", "do", "da", "la", "le", "sur", "am", "an", "der"}

// townFrom returns the field of several words that starts at token i, if it may be a town or a street. own has the words of the writer's name and firm.
func (m *message) townFrom(i int, own []string) string {
	end, strange := i, false
	for ; end == i || m.next(end).text != ""; end++ {
		switch t := &m.tokens[end]; {
		case end == i+longestNounPhrase, t.labels, slices.Contains(own, t.key), ofWork(t), strings.ContainsAny(t.text, "@/"):
			return ""
		case isNumber(t.text), end > i && slices.Contains(inTownName, t.key):
		case t.is(grammar, trouble, footer), m.cased && small(t.text):
			return ""
		default:
			strange = strange || t.unknown() && len(t.key) > 2 && !everyday(t.key) || t.owns
		}
	}
	if !strange || end == i+1 {
		return ""
	}
	return m.quote(extent{i, end})
}

// locatesWork reports whether the word at token i says where somebody works: "the Tulsa office", "our Sioux Falls team", "University of Tulsa".
func (m *message) locatesWork(i int) bool {
	follows, lead := m.next(i+1), m.prev(i)
	if follows.unknown() && (!m.cased || capital(follows.text)) {
		follows = m.next(i + 2)
	}
	ours := lead.key == "our" && (!m.cased || capital(m.tokens[i].text)) && slices.Contains([]string{"team", "branch", "site", "campus", "staff"}, follows.key)
	return ours && !ofWork(&m.tokens[i]) || slices.Contains([]string{"office", "firm", "company", "based"}, m.next(i+1).key) || lead.is(of) && m.prev(i-1).key == "university"
}

// inFirmName reports whether a word for a firm follows the word at token i in its field: "Tulsa Dental Ltd".
func (m *message) inFirmName(i int) bool {
	for j := i + 1; j < i+longestNounPhrase && m.next(j).text != ""; j++ {
		if ofWork(&m.tokens[j]) {
			return true
		}
	}
	return false
}

// locatesWriter reports whether the words before token i say where somebody is: "I live near Tulsa", "we work out of Tulsa".
func (m *message) locatesWriter(i int) bool {
	lead, before := m.prev(i), m.prev(i-1)
	switch lead.key {
	case "near", "outside", "visiting", "downtown":
		return true
	case "of":
		return slices.Contains([]string{"out", "outside", "north", "south", "east", "west"}, before.key)
	}
	return lead.key == "out of"
}

// ofWork reports whether a word shows a line of a signature to be a job or a firm.
func ofWork(t *token) bool { return workWords()[t.key] || workWords()[strings.TrimSuffix(t.key, "s")] }
