package ticketparse

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/freezeframe/internal/lane/name"
)

// standing says how a name stands in a ticket, from the likeliest to be the complainant's.
type standing int8

const (
	// The writer's: in a From header or after "I am", after a sign-off, or alone after the text.
	introduced standing = iota
	signed
	trailing
	// The subject's: after "customer" or before "reports", or alone as in "Anna, room 7731".
	declared
	alone
	// inProse opens a clause, as in "Anna joined room 7731".
	inProse
	// relayer wrote a mail above the one that tells of the trouble.
	relayer
	// unplaced stands in the prose, and nothing says as what.
	unplaced
	// bystander is greeted, seen, heard or talked about.
	bystander
)

// phrase is a run of words that may be someone's name or id.
type phrase struct {
	standing standing
	// words has the run, and any known word on either side of it, which may be part of the name too: Guest 12, Will Amadi.
	words Mention
	// offset is where they start in the reading's Mention.
	offset int
	// owns marks "Anna's video", address an e-mail address, and prose a run in lower case among others that have capitals.
	owns, address, prose bool
	// afterWriter says that the writer has told of their own trouble before it.
	afterWriter bool
	// denied marks "not Anna".
	denied bool
	// suspect says that it is more than a first name, or stands in a clause about the trouble. "Anna's video" is only what the writer saw.
	suspect bool
}

func (p *phrase) String() string { return p.words.String() }

// voice is how a ticket's writer speaks of themselves.
type voice struct {
	// firstPerson says that they say "I" or "we" at all, and suffered that the trouble was their own.
	firstPerson, suffered bool
	// struck says so in the very clause that tells of the trouble, as "I joined" does not.
	struck bool
	// forOther says that they write for somebody else.
	forOther bool
}

var honorific = regexp.MustCompile(`(?:さん|さま|様|です|先生|女士|小姐|님|씨)$`)

var particle = regexp.MustCompile(`^(?:v[ao]n|de[nrl]?|d[aiou]s?|della|l[ae]|ter|ten|[ae]l|bin|ibn|zu|af)$`)

func wordOf(t *token, filler bool) Word {
	text := honorific.ReplaceAllString(t.text, "")
	// An address may be the participant id. Otherwise its first half may spell the name.
	if local, _, isAddress := strings.Cut(text, "@"); isAddress {
		text = local
	}
	return Word{Typed: t.text, Parts: name.Parts(text), Filler: filler, Attached: true}
}

// nameLike reports whether the token at i may begin a name or an id, or go on with one.
func (m *message) nameLike(i int, goesOn bool) bool {
	t, follows := m.token(i), m.next(i+1)
	initial := utf8.RuneCountInString(t.text) == 1 && !hasDigit(t.text) && (t.dotted || goesOn && follows.text == "")
	switch {
	case t.key == "" && !strings.Contains(t.text, "@") || t.used && !slices.ContainsFunc(m.days, func(d *day) bool { return d.orName && d.first == i }):
		return false
	case t.meaning == nil, initial && (goesOn || follows.unknown()):
		return true
	case t.is(alsoName) && t.is(grammar) && len(t.text) == 2 && !goesOn: // He Wei
		return capital(t.text) && follows.unknown() && capital(follows.text)
	case t.is(alsoName):
		// "Will you" and "May I" ask.
		return t.owns || capital(t.text) && (goesOn || !follows.is(grammar, writer) || follows.is(says, reports, here, conjunction, in) || follows.key == "was" || follows.key == "is") ||
			!goesOn && follows.unknown() && small(follows.text) && (t.pause > space || m.prev(i).is(label, forWord, from, of))
	}
	// "Anna Best" is not Anna Kowalska.
	return goesOn && capital(t.text) && !allCapitals(t.text) && len(t.text) > 1 && capital(m.token(i-1).text) && !strings.Contains(t.text, " ") &&
		!t.is(grammar, trouble, here, reports, says, roomLabel, event, figure, aside, label, signOff)
}

// phrases returns the message's names.
func (m *message) phrases() (found []phrase, v voice) {
	told, end := len(m.tokens), 0
	capitals, greeted := false, ""
	for i := range m.tokens {
		t := &m.tokens[i]
		if !t.signature && (t.used || t.is(trouble)) {
			told, end = min(told, i), i+1
		}
		v.struck = v.struck || t.is(suffers) && !m.unharmed(i) && (m.inTroubleClause(i) || m.clauseHas(i, perceives))
		v.forOther = v.forOther || t.is(forOther) || m.otherSuffers(i)
		capitals = capitals || capital(t.text) && t.unknown()
		v.firstPerson = v.firstPerson || t.is(writer, suffers) && !t.signature && !t.used && !t.is(idLabel) && t.text != "US" && !m.prev(i).is(footer) && !t.dotted ||
			t.is(suffers) || t.key == "me" && !t.signature || i == 0 && t.is(loses) // "Couldn't hear"
	}
	for i := 0; i < len(m.tokens); i++ {
		if v.suffered = v.suffered || m.tokens[i].is(suffers) && !m.unharmed(i); !m.nameLike(i, false) {
			continue
		}
		e := m.runFrom(i)
		p := phrase{standing: m.standingOf(e, told, end, v), owns: m.tokens[e.end-1].owns, address: strings.Contains(m.tokens[i].text, "@"), afterWriter: v.suffered}
		p.denied = m.prev(i).key == "not"
		p.suspect = (e.end > e.first+1 || m.inTroubleClause(i)) && (!p.owns || !m.next(e.end).is(media) || p.standing == declared)
		p.prose = capitals && small(m.tokens[i].text) && !p.address && !hasDigit(m.tokens[i].text)
		for j := e.first - 1; j <= e.end; j++ {
			inside := j >= e.first && j < e.end
			if t := m.token(j); inside || !t.used && t.meaning != nil && m.token(max(j, e.first)).pause == space && !m.token(j-1).owns && (!t.is(grammar) || t.is(alsoName)) {
				p.words = append(p.words, wordOf(t, !inside))
			}
		}
		// "Hi Mark ... Thanks Mark"
		if m.token(i - 1).is(greeting) {
			greeted = m.tokens[i].key
		} else if p.standing == signed && m.tokens[i].key == greeted && m.tokens[i].pause == space {
			p.standing = bystander
		}
		found, i = append(found, p), e.end-1
	}
	return found, v
}

// otherSuffers reports whether the token at i is somebody without a name who had the trouble: "one of my students lost the picture".
func (m *message) otherSuffers(i int) bool {
	t := &m.tokens[i]
	return t.is(relation, others) && !t.signature && m.clauseHas(i, trouble, loses) && !m.clauseHas(i, suffers, too, denies, aside) && !m.prev(i).is(presenter)
}

// unharmed reports whether the words from i are like "mine was fine".
func (m *message) unharmed(i int) bool {
	return m.next(i+1).is(grammar) && m.next(i+2).is(denies) && m.next(i+2).is(aside)
}

// inTroubleClause reports whether the clause of the token at i tells of a trouble.
func (m *message) inTroubleClause(i int) bool { return has(m.clause(m.tokens[i].clause), trouble) }

// runFrom returns the words from i that seem to be one name.
func (m *message) runFrom(i int) extent {
	e := extent{i, i + 1}
	single := func(t *token) bool {
		return strings.Contains(t.text, "@") || hasDigit(t.text) && strings.ContainsAny(t.text, "-_")
	}
	for e.end < i+8 && m.next(e.end).text != "" && m.nameLike(e.end, true) && !m.token(e.end-1).owns && !single(m.token(e.end)) && !single(m.token(i)) {
		// A verb is no part of the name that follows it, but "van" is.
		if last := m.token(e.end - 1); small(last.text) && capital(m.token(e.end).text) && !particle.MatchString(last.key) {
			break
		}
		e.end++
	}
	// "Kowalska, Anna"
	word := func(at int) bool { return m.token(at).unknown() && capital(m.token(at).text) }
	if t := m.token(e.end); e.end == i+1 && t.opener == ',' && t.pause == comma && word(i) && word(e.end) && m.token(i).pause > space && m.next(e.end+1).text == "" && !m.token(i-1).is(greeting) {
		e.end++
	}
	return e
}

// standingOf says how a name stands. The message tells of the trouble in the tokens from told up to end.
func (m *message) standingOf(e extent, told, end int, v voice) standing {
	first := e.first
	for m.prev(first).is(title) || m.prev(first).is(label) && isNumber(m.tokens[e.first].text) && m.prev(first).key == "guest" {
		first--
	}
	t, lead, before, follows := m.token(first), m.prev(first), m.token(first-1), m.next(e.end)
	for lead.key == "is" || lead.is(idLabel) && !lead.is(label) && m.token(first-2).is(label) {
		first--
		lead = m.prev(first)
	}
	owns := m.tokens[e.end-1].owns
	opens := t.pause > space && !lead.is(presenter, greeting) || before.used || before.is(trouble) && first >= end && end-told > 1
	closes := !owns && (follows.text == "" || follows.used || follows.is(footer, roomLabel) || follows.is(at, in, on) && m.token(e.end+1).used || isNumber(follows.text))
	proper := !small(t.text) || hasDigit(t.text) || closes
	// How the clause goes on tells "Priya says it froze" from "Priya says hers was fine" and "Priya lost it too".
	excused := m.clauseHas(e.end, too) && follows.text != "" || m.clauseHas(e.end, aside) && !m.clauseHas(e.end, trouble) && follows.is(says, reports)
	switch {
	case isNumber(t.text) && e.end == e.first+1 && !lead.is(label) && (!opens || !closes):
		return bystander
	case first == 0 && m.token(e.end).pause == newLine && m.token(e.end).opener == ',', before.is(greeting) && t.pause <= colon, lead.is(presenter, perceives, footer), before.is(presenter) && t.pause == comma && !before.is(grammar), m.token(first - 2).is(footer), lead.is(to) && t.pause == colon:
		return bystander
	case t.opener == '@', lead.is(denies), before.is(signOff) && first <= told && t.pause < stop && told < len(m.tokens):
		return bystander
	case before.is(signOff) && first > told && proper && (closes || follows.is(from)):
		return signed
	case lead.is(intro) && proper && !owns && (len(lead.key) > 3 && lead.key != "it is" || (closes || follows.is(again)) && first < told), follows.is(here) && opens && proper,
		first < told && (lead.owns && lead.key == "it" && closes || opens && !small(t.text) && (follows.key == "speaking" || follows.key == "writing") && m.token(e.end+1).pause >= stop):
		return introduced
	case t.signature && !before.signature && closes:
		return signed
	case lead.is(label) && (proper || owns), lead.is(at) && strings.Contains(t.text, "@"), lead.is(from) && proper && quotes(m.token(e.end).opener):
		return declared
	// "Owner: Grace Okafor" and "a friend of Anna's" do not say that she had the trouble.
	case t.pause == colon && (lead.key == "by" || lead.unknown() && m.prev(first-1).text == "" && first > told), lead.is(of) && m.prev(first-1).is(relation):
		return unplaced
	case excused, follows.is(presents), follows.is(grammar) && m.next(e.end+1).is(presents):
		return bystander
	// In "Tom says that Grace lost the picture", either may be meant.
	case follows.is(loses) && (lead.is(reports, says) || lead.key == "that" && m.prev(first-1).is(reports, says)):
		return declared
	case follows.is(reports) && !lead.is(determiner), follows.is(says) && m.clauseHas(e.end, trouble) && !lead.is(determiner), lead.is(relation) && m.clauseHas(e.end, trouble) && proper:
		return declared
	case first >= end && closes && (t.pause >= stop || t.pause == dash || t.opener == '/' || t.opener == '~' || v.firstPerson && opens), t.signature && opens && closes:
		return trailing
	case t.signature:
		return bystander
	// "Room 7731 (Mark Jensen)" may name its host.
	case t.opener == '(' && before.used && !hasDigit(t.text):
		return inProse
	case opens && closes, lead.is(forWord) && closes && !v.firstPerson && !m.token(first-2).is(errand) && !m.token(first-2).is(too) && m.token(first-2).key != "as", before.is(relation) && closes:
		return alone
	case m.clauseHas(e.end, denies) && !m.clauseHas(e.end, trouble), m.offTopic(first):
		return bystander
	case opens || lead.is(conjunction, determiner) && !small(t.text) || hasDigit(t.text) || first < told && t.clause == m.token(told).clause && !lead.is(of) && !follows.is(says):
		return inProse
	case !owns || follows.is(media, trouble):
		return unplaced
	}
	return bystander
}

// senderPhrases returns the name and the address of a From header.
func senderPhrases(sender string, s standing) (found []phrase) {
	var named phrase
	for _, t := range tokenize(strings.ReplaceAll(sender, "mailto:", " ")) {
		if strings.Contains(t.text, "@") {
			found = append(found, phrase{standing: s, words: Mention{wordOf(&t, false)}, address: true})
		} else if len(found) == 0 && len(named.words) < 8 && t.opener != '(' && !(&token{meaning: languages()[0][t.key]}).is(title) {
			named.standing, named.words = s, append(named.words, wordOf(&t, false))
		}
	}
	if named.words != nil {
		found = append(found, named)
	}
	return found
}

// cast is all the names of a ticket.
type cast struct {
	phrases []phrase
	voice
	// forwarded says that the relayers only pass the complaint on.
	forwarded bool
}

// castOf returns the names in the message that tells of the trouble, and the writers of those above it.
func castOf(thread []*message, source int) (c cast) {
	m := thread[source]
	c.phrases, c.voice = m.phrases()
	c.phrases, c.forwarded = append(senderPhrases(m.sender, introduced), c.phrases...), m.forwarded
	unsigned := !slices.ContainsFunc(c.phrases, func(p phrase) bool { return p.standing <= alone })
	for i, other := range thread {
		if i == source {
			continue
		}
		phrases, _ := other.phrases()
		for _, p := range append(senderPhrases(other.sender, introduced), phrases...) {
			switch {
			case i > source || p.standing > trailing:
				p.standing = bystander
			case !unsigned || m.forwarded:
				p.standing = relayer
			}
			c.phrases = append(c.phrases, p)
		}
	}
	// With no other word, "will" or "Host" must be the name.
	if len(c.phrases) == 0 {
		for i := range m.tokens {
			if t := &m.tokens[i]; !t.used && (t.pause > space || m.token(i-1).used) && (m.next(i+1).text == "" || m.next(i+1).used) && (t.is(alsoName) || !t.is(grammar, trouble, at, roomLabel)) {
				c.phrases = append(c.phrases, phrase{standing: alone, words: Mention{wordOf(t, false)}})
			}
		}
	}
	slices.SortStableFunc(c.phrases, func(a, b phrase) int { return int(a.standing - b.standing) })
	return c
}

// mention returns the words to ask the lanes for, likeliest first, and drops the phrases for which there is no room.
func (c *cast) mention() (m Mention) {
	var kept []phrase
	for _, p := range c.phrases {
		if len(m)+len(p.words)+1 > maxWords || p.standing >= unplaced && (p.prose || len(m) > maxWords/2) {
			continue
		}
		// A word with no parts ends a name.
		if len(m) > 0 {
			m = append(m, Word{Filler: true})
		}
		p.words[0].Attached, p.offset = false, len(m)
		m, kept = append(m, p.words...), append(kept, p)
	}
	c.phrases = kept
	return m
}
