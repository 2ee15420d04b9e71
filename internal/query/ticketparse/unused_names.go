package ticketparse

import (
	"cmp"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/name"
)

// A name in the text can fit somebody in the room by chance: a first name is shared, and a firm is called after its owner.
// No episode can show that up, as the other person may have had one too. So once the likeliest person is chosen, the
// functions here look for a name that the choice leaves unused. Any such name gets the ticket a question back.

// unusedName returns words that name somebody in the complainant's place, and that the person does not account for.
func (r *Split) unusedName(p *Person) string {
	// An id leaves no doubt, nor does the agent's own choice, which fits no words.
	if p.Fit.ID || p.Fit.Words == 0 {
		return ""
	}
	parts := name.Parts(p.Name)
	if p.Fit.Full() && len(parts) > 1 {
		return cmp.Or(r.earlierSigner(p, parts), r.longerName(p, parts))
	}
	found := cmp.Or(r.earlierSigner(p, parts), r.strangersName(p, parts))
	for _, m := range r.messages {
		found = cmp.Or(found, m.restOfName(parts))
	}
	return found
}

// restOfName returns a name that begins with one of the parts, and goes on with a word that is none: "Tom van Dijk", "Anna Price".
func (m *message) restOfName(parts []string) string {
	isOwn := func(t *token) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.HasPrefix(part, t.key) })
	}
	for i := range m.tokens {
		if t := &m.tokens[i]; !slices.Contains(parts, t.key) || t.owns || !m.nameLike(i, false) {
			continue
		}
		last := i + 1
		for last < i+longestNounPhrase && particle.MatchString(m.next(last).key) {
			last++
		}
		if !isOwn(m.next(last)) && m.mayEndName(extent{i, last + 1}) {
			return m.quote(extent{i, last + 1})
		}
	}
	return ""
}

// mayEndName reports whether the last of some words may be a surname. Any word may, whatever else it means, so that goes by how it is written.
func (m *message) mayEndName(e extent) bool {
	t, follows := m.token(e.end-1), m.next(e.end)
	first, _, _ := strings.Cut(t.text, " ")
	switch {
	case t.used && !m.nameLike(e.end-1, true), t.labels, hasDigit(t.text), strings.Contains(t.text, "@"), t.is(writer, suffers, footer):
		return false
	case e.end > e.first+2:
		return capital(first) || !m.cased
	case m.cased && properCase(m.tokens[e.first].text):
		return properCase(first)
	}
	// Where capitals tell nothing, the two words must stand by themselves.
	return (follows.text == "" || follows.is(says, reports, here)) && !t.is(trouble, here, again, reports, says, grammar)
}

// degree is letters after a name, such as PhD and CEng. No name ends in a capital, or begins with two.
var degree = regexp.MustCompile(`^(?:[A-Z][a-z]{1,4}[A-Z]|[A-Z]{2,}[a-z]{1,4}|Esq)$`)

// longerName returns a name that has the person's whole name in it, if the ticket has theirs nowhere by itself: "Tom Lee Studios".
func (r *Split) longerName(p *Person, parts []string) (longer string) {
	for i := range r.phrases {
		named := &r.phrases[i]
		fitting := named.fit(p, parts).Words >> named.offset
		if fitting == 0 {
			continue
		}
		// In a mail that has lost its line breaks, a job follows the writer's name, and a form's next label any other.
		m, next := r.source(), bits.Len64(fitting)
		labelled := m.hasColon(named.first, named.first+len(named.words)+1)
		// A line of a signature has nothing but a name, however it is written.
		ownLine := named.first > 0 && named.standing <= trailing && m.token(named.first).pause == newLine
		if !m.cased && !ownLine || labelled {
			return ""
		}
		// "Sekretariat Tom Lee"
		if first := bits.TrailingZeros64(named.words.meaningful()); first < bits.TrailingZeros64(fitting) && named.standing > introduced {
			longer = named.String()
			continue
		}
		if next == len(named.words) || named.words[next].Filler {
			return ""
		}
		if typed := named.words[next].Typed; strings.ContainsAny(typed, "'’") || m.cased && !ownLine && !properCase(typed) || degree.MatchString(typed) {
			return ""
		}
		if named.first > 0 && named.standing <= trailing && !ownLine && !m.allStrange(extent{named.first + bits.OnesCount64(fitting), len(m.tokens)}) {
			return ""
		}
		longer = named.String()
	}
	return longer
}

// earlierSigner returns a full name that stands below the text and above the person's. The first name there is the writer's.
func (r *Split) earlierSigner(p *Person, parts []string) string {
	own := math.MaxInt
	for i := range r.phrases {
		if named := &r.phrases[i]; named.standing <= alone && named.fit(p, parts).Words != 0 {
			own = min(own, named.first)
		}
	}
	for i := range r.phrases {
		if named := &r.phrases[i]; named.signs && named.first < own && own < math.MaxInt {
			return named.String()
		}
	}
	return ""
}

// strangersName returns any name in the text that fits nobody. Wherever it stands, it may be the rest of the complainant's:
// "van der Berg, Anna", "Mr Becker (first name Tom)".
func (r *Split) strangersName(p *Person, parts []string) string {
	fitting := p.Fit.Words
	for _, other := range p.company {
		fitting |= other.Fit.Words
	}
	for i := range r.phrases {
		named := &r.phrases[i]
		if named.proper && named.words.meaningful()<<named.offset&fitting == 0 && named.fit(p, parts).Words == 0 {
			return named.String()
		}
	}
	return ""
}

// isProperName reports whether some words can only be a person's name, and not that of a place, a product or the mail's reader.
func (s *scene) isProperName(e extent) bool {
	t, last, lead := &s.tokens[e.first], &s.tokens[e.end-1], s.prev(e.first)
	if s.addressed(s.around(e)) || last.owns {
		return false
	}
	if lead.is(title) {
		return !s.clears(e)
	}
	// A capital tells nothing at the start of a sentence, nor of a noun in another language.
	marked := s.cased && !s.foreign && properCase(last.text) && (last != t || t.pause < stop)
	isPlace := places()[last.key] != "" || countries()[last.key] != nil
	return marked && last.unknown() && !everyday(last.key) && !ofWork(last) && !isPlace && !lead.is(grammar, presenter, relation, perceives) && s.next(e.end).text == ""
}

// isQuoted reports whether the trouble may be told in the words of somebody who is mentioned before it: "Anna sent me this: my video froze".
func (s *scene) isQuoted(e extent) bool {
	if slices.ContainsFunc(s.tokens[max(0, e.first-longestClause):e.first], plainTrouble) {
		return false
	}
	c := s.clauseOf(e)
	for i := e.end - 1; i < c.end && !plainTrouble(s.tokens[i]); i++ {
		if s.tokens[i].labels && c.first < i && s.token(i+1).is(suffers, writer) {
			return true
		}
	}
	passed := slices.ContainsFunc(s.tokens[c.first:c.end], func(t token) bool { return t.key == "this" })
	// "Here is what Anna said"
	cited := s.prev(e.first).key == "what" && s.next(e.end).is(says, reports, errand) && !s.hasKind(c, perceives)
	return (passed && s.hasKind(c, errand, from) || cited) && s.troubleIn(c) < 0
}

// allStrange reports whether some words are known as nothing but a name.
func (m *message) allStrange(e extent) bool {
	return every(e, func(i int) bool { return m.tokens[i].unknown() && !everyday(m.tokens[i].key) && !ofWork(&m.tokens[i]) })
}

// looksLikeFullName reports whether some words are two or more such.
func (m *message) looksLikeFullName(e extent) bool {
	return m.allStrange(e) && e.end > e.first+1 && (!m.cased || capital(m.tokens[e.end-1].text))
}

// describesCall reports whether a name only says which call or picture had the trouble: "the call with Tom froze", "video from Grace stopped".
// Whoever writes so is at its other end.
func (m *message) describesCall(e extent) bool {
	lead := strings.Fields(m.prev(e.first-1).key + " " + m.token(e.first-1).key)
	if t := &m.tokens[e.first]; len(lead) < 2 || t.pause > space && t.opener != '/' || m.prev(e.first).is(forWord, trouble, on) || hasDigit(t.text) {
		return false
	}
	rest := extent{e.end, m.clauseOf(e).end}
	// "Call with Grace, room 7731, froze" has no other subject for the trouble.
	froze := e.end + slices.IndexFunc(m.tokens[e.end:min(e.end+longestClause, len(m.tokens))], plainTrouble)
	if froze > e.end && lead[len(lead)-1] == "with" && !m.tokens[e.end-1].labels && m.prev(froze).text == "" {
		rest.end = froze + 1
	}
	// "A freeze during a chat with Grace"
	if front := (extent{m.clauseOf(e).first, e.first}); lead[len(lead)-1] == "with" && m.troubleIn(front) >= 0 {
		return true
	}
	return inAnyLanguage(lead[len(lead)-2], event, media, shown) && m.troubleIn(rest) >= 0 && !m.hasKind(rest, reports, embeds, third, whoWord, plea)
}
