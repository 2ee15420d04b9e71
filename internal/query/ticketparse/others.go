package ticketparse

import (
	"slices"
	"strings"
)

// scene is a message with what it says of people as a whole. Anybody whom it mentions may be the complainant, unless it clears them.
type scene struct {
	*message
	// struck says that the writer gives the trouble as their own, and pronouns that the text has a "he", a "she" or a "they".
	struck, pronouns bool
}

func (m *message) scene() *scene {
	s := &scene{message: m, pronouns: m.find(third) != nil}
	for i := 0; i < len(m.tokens) && !s.struck; i++ {
		t, before := &m.tokens[i], m.token(i-1)
		// From the first quotation on, the words may be anybody's.
		if i > 0 && strings.ContainsRune(`"“„«>`, t.opener) && !before.used && !before.is(roomLabel, in) && !strings.Contains(before.text, "@") {
			break
		}
		// "My all-hands stream" is the writer's, and "could not hear my audio" is somebody else's trouble.
		own := t.is(suffers) && !m.prev(i).is(perceives) || t.key == "my" && !m.next(i+1).owns && !m.next(i+1).is(relation) && m.next(i+2).is(media)
		s.struck = own && !t.signature && !m.unharmed(i) && (m.hasKind(m.clauseAt(i), trouble, halts) || m.clauseHas(i, perceives))
	}
	return s
}

// mentioned is the words for somebody, with what stands around them.
type mentioned struct {
	extent
	// start is where "my colleague" or "Tom and" begins, if that stands before them.
	start int
	// front is their clause up to start, and rest what it goes on to say of them.
	front, rest extent
}

func (s *scene) around(e extent) mentioned {
	who := mentioned{extent: e, rest: extent{e.end, s.clauseOf(e).end}}
	who.start = s.phraseStart(e.first, func(t *token) bool { return t.is(title, determiner, article, relation, previous) })
	name := func(t *token) bool { return t.unknown() && capital(t.text) }
	if link := s.prev(who.start); (link.is(conjunction) || link.key == "or") && name(s.prev(who.start-1)) {
		who.start = s.phraseStart(who.start-1, name)
	}
	who.front = extent{s.clauseAt(who.start).first, who.start}
	// "Tom and Grace were fine", and "Tom, who was fine"
	if link := s.token(e.end); who.rest.first == who.rest.end && (link.key == "and" || link.key == "who") && link.pause <= comma {
		who.rest = s.clauseAt(e.end)
	}
	return who
}

// clears reports whether the text shows that somebody whom it mentions is not the complainant.
func (s *scene) clears(e extent) bool {
	who := s.around(e)
	if s.isQuoted(e) && !s.addressed(who) {
		return false
	}
	if s.addressed(who) || s.spared(who) || s.watched(who) {
		return true
	}
	// "This one is Anna's"
	if s.tokens[e.end-1].owns && s.next(e.end).text == "" {
		return false
	}
	// Beside the writer's own trouble, others matter only if they have some too, or lent their name.
	return s.struck && s.prev(who.start).key != "as" && !s.hasKind(extent{who.front.first, who.rest.end}, trouble, halts, identity, forOther) && s.troubleIn(who.rest) < 0
}

// addressed reports whether somebody is greeted or thanked, is one of us, or stands below the signature.
func (s *scene) addressed(who mentioned) bool {
	t, before := &s.tokens[who.start], s.token(who.start-1)
	thanked := before.is(signOff) && s.token(who.end).key != "and" && who.start == who.first
	return t.signature || t.opener == '@' || (before.is(greeting, footer) || thanked) && t.pause <= comma || s.vocative(who.extent) || s.prev(who.first).key == "your"
}

// vocative reports whether a name is that of the reader: "Grace," as the first line, or at the start of a line of a mail that has a sender.
func (m *message) vocative(e extent) bool {
	first, after := m.phraseStart(e.first, func(t *token) bool { return t.is(title) }), m.token(e.end)
	opens := m.sender != "" && e.end == first+1 && m.tokens[first].pause == newLine && after.pause == comma && !after.used
	return after.opener == ',' && (opens || first == 0 && after.pause == newLine)
}

// spared reports whether somebody was fine, or only shared the trouble.
func (s *scene) spared(who mentioned) bool {
	return s.hasKind(who.rest, well) && !s.hasKind(who.rest, trouble, fails, halts, joined) && !s.negated(who.rest) ||
		s.hasKind(who.rest, too) || s.struck && s.hasKind(who.front, too)
}

// watched reports whether somebody was seen or heard, or was speaking.
func (s *scene) watched(who mentioned) bool {
	lead, follows := s.prev(who.start), s.next(who.end)
	switch {
	case lead.is(perceives), lead.key == "what", lead.is(presenter) && !lead.is(grammar, errand) && !s.hasKind(who.rest, loses, reports):
		return true
	case !s.tokens[who.end-1].owns:
	// "Grace's class", "during Grace's part", and "I lost Grace's picture"
	case (follows.is(event) || s.next(who.end+1).is(event)) && (s.struck || follows.key != "call"), lead.is(during), lead.is(suffers) && lead.is(trouble):
		return true
	}
	if s.hasKind(who.rest, trouble, halts, fails, loses) {
		return !s.hasKind(who.rest, says, reports, perceives) && (s.hasKind(who.rest, suffers) || !s.hasKind(who.rest, loses) && s.forName(who.rest))
	}
	return s.hasKind(who.front, meanwhile, perceives) && !s.hasKind(who.rest, joined, attends) || s.hasKind(who.front, fails) && follows.is(says) ||
		follows.is(presents) && !follows.is(errand) || follows.is(copula) && s.hasKind(extent{who.end, min(who.end+5, who.rest.end)}, presents)
}

// forName reports whether some words end as "Grace's slides froze for Priya" does.
func (m *message) forName(e extent) bool {
	for i := e.first + 1; i < e.end; i++ {
		if m.tokens[i].is(forWord) && m.tokens[i-1].is(trouble) && m.nameLike(i+1, false) && capital(m.token(i+1).text) {
			return true
		}
	}
	return false
}

// stills reports whether the words from token i say how somebody looked to others: "was frozen on screen", "just stopped moving".
func (m *message) stills(i int) bool {
	if m.next(i).is(copula, just) {
		i++
	}
	return m.next(i).key == "frozen" && m.next(i+1).key != "out" || m.next(i).is(halts) && m.next(i+1).key == "moving"
}

// acts reports whether some words stand where only a person's name would.
func (m *message) acts(e extent) bool {
	t, lead, follows := &m.tokens[e.first], m.prev(e.first), m.next(e.end)
	switch {
	case isNumber(t.text) && lead.is(person): // "Guest 4 froze"
		return follows.is(trouble, loses)
	case m.foreign, m.cased && !capital(t.text), everyday(t.key), hasDigit(m.quote(e)):
		return false
	case lead.is(from, of, determiner): // "for the Smiths"
		return m.prev(e.first-1).is(forWord) && strings.HasSuffix(t.key, "s") && follows.text == ""
	}
	introduced := lead.is(forWord, relation, label) || lead.key == "about"
	return follows.is(says, reports, loses) || m.tokens[e.end-1].owns && follows.is(media) || introduced && (m.cased || e.end > e.first+1)
}

// noteThirdParties notes the words for somebody without a name who may be the complainant.
func (s *scene) noteThirdParties(v *voice) {
	for i := range s.tokens {
		t, lead, e := &s.tokens[i], s.prev(i), extent{i, i + 1}
		switch {
		case t.signature || t.used:
		// "They couldn't hear me" is the writer's own trouble.
		case t.is(third, others) && s.missesWriter(i):
		// "I was told that my video froze"
		case s.struck && t.is(forOther) && (strings.HasPrefix(t.key, "asked") || strings.HasSuffix(t.key, " told")):
		// "On behalf of", and "her account"
		case t.is(forOther), t.is(identity) && (lead.owns || lead.is(third)):
			v.pronoun = t.text
		case s.hearsay(i), s.sharedMachine(i):
			v.pronoun = t.text
		// Whoever it stands for is judged where they are named, so it matters only if it has the trouble.
		case t.is(third):
			if (s.clauseHas(i, trouble, halts, loses, media, perceives) || lead.is(forWord, label, on) || s.next(i+1).is(label)) && !s.clears(e) {
				v.pronoun = t.text
			}
		case s.somebody(i) && s.involved(i) && !s.clears(e):
			v.noun = t.text
		}
	}
}

// hearsay reports whether the token at i shows that the writer may only be passing a trouble on.
func (s *scene) hearsay(i int) bool {
	t, lead := &s.tokens[i], s.prev(i)
	came := func(t *token) bool {
		return slices.ContainsFunc(strings.Fields(t.key), func(word string) bool {
			return slices.Contains([]string{"got", "received", "had", "getting", "was", "were", "been"}, word)
		})
	}
	switch {
	// "There was a complaint", and "we have had complaints"
	case t.key == "complaint", t.key == "complaints", t.key == "feedback", (t.key == "report" || t.key == "reports") && s.next(i+1).is(of, embeds):
		return !s.struck && (came(lead) || lead.is(article, few, count) && came(s.prev(i-1)))
	// "Got this by text: ..."
	case t.key == "this":
		return came(lead) && !lead.is(copula) && lead.key != "had" && !slices.ContainsFunc(s.tokens[max(0, i-longestClause):i], plainTrouble) &&
			s.hasColon(i, min(i+longestNounPhrase, len(s.tokens)-1)) && !s.next(i+1).is(reference, label, frame)
	// "Apparently it froze", "I hear that it froze", and "the chat said so"
	case t.key == "apparently", t.key == "reportedly", (t.key == "hear" || t.key == "heard") && lead.is(writer) && s.next(i+1).key == "that", t.is(says) && lead.key == "chat":
		return !s.struck && s.clauseHas(i, trouble)
	}
	// The trouble is told in quotation marks, after words that lead up to them.
	quoted := i > 0 && quotes(t.opener) && t.opener != '\'' && t.opener != '‘'
	ledUpTo := s.token(i-1).labels && !s.token(i-1).is(roomLabel, event, label, frame)
	if s.struck || !quoted || !ledUpTo {
		return false
	}
	return s.clauseHas(i, trouble) && !slices.ContainsFunc(s.tokens[max(0, i-longestClause):i], plainTrouble)
}

// Words for what may be in a meeting under a name of its own, in the singular.
var (
	machines = strings.Fields("pc computer laptop desktop machine terminal kiosk tablet ipad tv television projector screen display monitor device unit system")
	sites    = strings.Fields("reception lobby foyer boardroom classroom auditorium library lab canteen desk office site branch campus shop store")
)

// sharedMachine reports whether the token at i is a machine or a site that had the trouble, and that the writer does not call their own: "our reception PC froze".
func (s *scene) sharedMachine(i int) bool {
	among := func(words []string, t *token) bool {
		return slices.ContainsFunc(strings.Fields(t.key), func(word string) bool { return slices.Contains(words, strings.TrimSuffix(word, "s")) })
	}
	t := &s.tokens[i]
	if s.struck || !among(machines, t) && !among(sites, t) || !s.hasKind(s.clauseAt(i), trouble, halts, loses) {
		return false
	}
	placed := false
	for j := i; j > i-longestNounPhrase; j-- {
		switch lead := s.prev(j); {
		case lead.key == "our":
			// "Our screen froze" is what two people before one laptop write.
			return j < i || t.key != "screen"
		case lead.key == "my":
			return false
		case lead.text == "", lead.is(determiner, article, on, in, at, conjunction):
			return placed && among(machines, t)
		default:
			placed = placed || among(sites, lead) || lead.key == "room"
		}
	}
	return false
}

// somebody reports whether the token at i is a noun that may stand for a person who is neither the writer nor named.
func (s *scene) somebody(i int) bool {
	t, lead, follows := &s.tokens[i], s.prev(i), s.next(i+1)
	known := t.is(relation, others) && t.pause != colon && s.token(i+1).pause != colon || t.is(person) && lead.is(article, again, writer, third)
	lower := t.unknown() && (small(t.text) || !s.cased) && !s.foreign
	// Only people lose the picture, or cannot hear.
	role := t.is(presenter) && !t.is(grammar) && lead.is(determiner) && lead.is(writer, third)
	common := lower && (s.cased || lead.is(determiner))
	noun := common || t.key == "team" || t.unknown() && lead.is(determiner)
	if follows.is(loses) && follows.is(trouble, fails) && (noun || role) {
		return true
	}
	// "For our CEO", and "the VP's screen"
	if role && s.prev(i-1).is(forWord) || t.unknown() && t.owns && lead.is(determiner) && (follows.key == "screen" || follows.key == "connection") {
		return true
	}
	// Any noun may be a person: "my apprentice", "a delegate says".
	somebodys := lead.is(determiner) && lead.is(writer, third) && s.prev(i-1).key != "on"
	speaks := lead.is(article, determiner) && follows.is(says, reports, loses)
	ownsMedia := t.owns && follows.is(media) && !lead.unknown()
	strange := lower && (ownsMedia || !follows.is(event, media) && (somebodys || speaks))
	if !known && (!strange || everyday(t.key)) {
		return false
	}
	// "Our client meeting" is nobody.
	if follows.is(event) && !t.owns && !strings.HasSuffix(t.key, "s") && lead.is(determiner, article) && s.struck {
		return false
	}
	// "Assistant to the CEO" is a title, and in "my colleague Anna" the name stands for her.
	titleCase, bare := properCase(t.text) && s.cased && !s.foreign, !lead.is(determiner, article) && !lead.owns
	job := titleCase && bare && (follows.text == "" || follows.is(to, of, at))
	adjoins := follows.text != "" && !t.owns
	mayBeName := adjoins && !s.cased || capital(s.token(i+1).text) && (adjoins || s.token(i+1).opener == ',')
	named := mayBeName && s.nameLike(i+1, false)
	return !job && !named && !s.ofWriter(i)
}

// ofWriter reports whether the noun at token i says what the writer is: "I am a student", "I am José, student of ...".
func (m *message) ofWriter(i int) bool {
	i = m.phraseStart(i, func(t *token) bool { return t.unknown() || t.is(article, errand, filler) })
	return m.prev(i).is(intro) && m.prev(i).is(writer) || m.prev(i).key == "as" ||
		m.tokens[i].opener == ',' && m.hasKind(m.clauseAt(i-1), intro, here) && !m.clauseHas(i, trouble, loses, says)
}

// involved reports whether the clause of a word for somebody may put them in the meeting, or make them what the ticket is about.
func (m *message) involved(i int) bool {
	lead := m.prev(m.phraseStart(i, func(t *token) bool { return t.unknown() || t.is(determiner, article, count, few, previous) }))
	return m.foreign || lead.is(forWord, of, from, label, trouble, fails) || lead.key == "about" || lead.key == "is" || lead.owns || lead.text == "" && m.next(i+1).text == "" ||
		m.clauseHas(i, trouble, halts, fails, loses, says, reports, attends, joined, event, roomLabel, identity, media, perceives, forOther)
}

// doubted returns a word for somebody who is not in the room or has no name, and who may be the complainant.
// A pronoun counts only if the complainant is the writer, as in a note it stands for the note's subject.
func (r *Split) doubted(people []Person, writer bool) string {
	if writer && r.pronoun != "" {
		return r.pronoun
	}
	if absent := r.match(people, func(p *phrase) bool { return p.acts && !p.cleared && p.standing >= declared && p.standing != relayer }).missed; len(absent) > 0 {
		return absent[0].String()
	}
	return r.noun
}

// ofWork reports whether a word shows a line of a signature to be a job or a firm.
func ofWork(t *token) bool { return workWords()[t.key] || workWords()[strings.TrimSuffix(t.key, "s")] }
