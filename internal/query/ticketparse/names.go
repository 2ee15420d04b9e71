package ticketparse

import (
	"cmp"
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
	// relayer wrote the newest mail, above the one that tells of the trouble.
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
	// shows marks "Anna's slides" and "Anna was frozen", address an e-mail address, and prose a run in lower case among others that have capitals.
	shows, address, prose bool
	// tells marks "Anna had", "Anna says" and "Anna hosted", which nobody who only watched her would write.
	tells bool
	// afterWriter says that the writer has told of their own trouble before it, or does so in what it says.
	afterWriter bool
	// heads says that it opens the text and the room follows, as in an agent's plain form.
	heads bool
	// denied marks "not Anna".
	denied bool
	// borrowed says that it is not among the complainant's own words: it is a speaker's label, another speaker's word, or a motto's author.
	borrowed bool
	// addressed says that the writer greets or thanks them.
	addressed bool
	// besideWriter says that it stands in the prose of a writer who gives the trouble as their own.
	besideWriter bool
	// cleared says that the text shows them not to be the complainant, and acts that it stands where only a person would.
	cleared, acts bool
	// first is its first token, and signs says that it is a full name that stands after the text.
	first int
	signs bool
	// signer says that it begins a line, and can be nothing but a name. "Blessings," ends in a comma.
	signer bool
	// proper says that it can only be a person's name.
	proper bool
}

func (p *phrase) String() string { return p.words.String() }

// voice is how a ticket's writer speaks of themselves.
type voice struct {
	// firstPerson says that they say "I" or "we" at all, and suffered that the trouble was their own.
	firstPerson, suffered bool
	// noun and pronoun are words for a third party.
	noun, pronoun string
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

// freeFirstNames takes the meaning from a word that begins a full name, as Ella, Gray and Echo may, unless it can lead up to a name.
func (m *message) freeFirstNames() {
	proper := func(t *token) bool { return properCase(t.text) && !strings.Contains(t.text, " ") }
	for i := range m.tokens {
		t, last, follows := &m.tokens[i], m.next(i+1), m.next(i+2)
		stands := (t.pause > space || m.prev(i).is(label, intro, signOff, forWord)) && (follows.text == "" || follows.is(here, says, reports, loses))
		if stands && proper(t) && proper(last) && last.unknown() && !t.owns && !t.is(leadsName...) {
			t.meaning = nil
		}
	}
}

var leadsName = []kind{
	grammar, alsoName, greeting, signOff, footer, postscript, title, intro, label, contact, presenter, relation, perceives, plea, errand, denies, correction, retracts,
	roomLabel, reference, figure, event, at, from, in, on, weekday, daysAgo, dayPart, month, timeWord, livesIn, presents,
}

// nameLike reports whether the token at i may begin a name or an id, or go on with one.
func (m *message) nameLike(i int, goesOn bool) bool {
	t, follows := m.token(i), m.next(i+1)
	initial := utf8.RuneCountInString(t.text) == 1 && !hasDigit(t.text) && (t.dotted || goesOn && follows.text == "")
	switch {
	case t.key == "" && !strings.Contains(t.text, "@") || t.used && !slices.ContainsFunc(m.days, func(d *day) bool { return d.orName && d.first == i }):
		return false
	case t.meaning == nil, t.used && t.is(weekday) && !t.is(alsoName), initial && (goesOn || follows.unknown()):
		return true
	case t.is(alsoName) && t.is(grammar) && len(t.text) == 2 && !goesOn: // He Wei
		return capital(t.text) && follows.unknown() && capital(follows.text)
	case t.is(alsoName):
		// "ANNA SAID" is no full name.
		if goesOn {
			return t.owns || properCase(t.text) && !m.titled
		}
		// "may here", and "may" as the last line
		if t.pause >= stop && follows.is(here) || i > 0 && t.pause == newLine && i == len(m.tokens)-1 {
			return true
		}
		// "Will May" is a full name, unless a question goes on after it.
		if rest := m.next(i + 2); properCase(t.text) && properCase(follows.text) && follows.is(alsoName) && (rest.text == "" || rest.used || rest.is(says, reports, loses, here)) {
			return true
		}
		// "Will you" and "May I" ask.
		subject := follows.is(says, reports, here, conjunction, in) || follows.key == "was" || follows.key == "is"
		asks := follows.is(grammar, writer) && !subject
		// In "from will kowalski", only its place and the surname show a name.
		placed := t.pause > space || m.prev(i).is(label, forWord, from, of, intro, signOff) || m.prev(i).key == "as"
		beforeSurname := follows.unknown() && small(follows.text)
		return t.owns || capital(t.text) && !asks || placed && beforeSurname
	}
	// "Anna Best" is not Anna Kowalska.
	return goesOn && properCase(t.text) && !m.titled && len(t.text) > 1 && capital(m.token(i-1).text) && !strings.Contains(t.text, " ") &&
		!t.is(grammar, trouble, here, reports, says, roomLabel, event, figure, aside, label, signOff)
}

// phrases returns the message's names.
func (m *message) phrases() (found []phrase, v voice) {
	told, end := len(m.tokens), 0
	capitals, greeted, scene, signs := false, "", m.scene(), false
	scene.noteThirdParties(&v)
	byOthers, pasted, speakers := m.spokenByOthers(), m.pastedFrom(), m.unmarkedSpeakers()
	for i := range m.tokens {
		t := &m.tokens[i]
		if !t.signature && (t.used || t.is(trouble)) {
			told, end = min(told, i), i+1
		}
		capitals = capitals || capital(t.text) && t.unknown()
		v.firstPerson = v.firstPerson || m.inFirstPerson(i)
	}
	// An agent's "was it us or him?" has no writer who may be the complainant.
	if scene.pronouns && !m.token(0).is(loses) && !slices.ContainsFunc(m.tokens, func(t token) bool { return t.is(suffers) || t.is(writer) && t.key != "us" && t.key != "our" }) {
		v.firstPerson = false
	}
	for i := 0; i < len(m.tokens); i++ {
		v.suffered = v.suffered || m.tokens[i].is(suffers) && !m.unharmed(i)
		if !m.nameLike(i, false) {
			continue
		}
		e := m.runFrom(i)
		p := phrase{standing: m.standingOf(e, told, end, v), shows: m.tokens[e.end-1].owns && (e.end == i+1 || m.next(e.end).is(shown) || m.next(e.end+1).is(shown)), tells: m.next(e.end).is(loses, says, reports, attends, errand), address: strings.Contains(m.tokens[i].text, "@"), afterWriter: v.suffered}
		p.shows = p.shows || m.stills(e.end)
		p.tells = p.tells && (m.next(e.end).key != "had" || m.next(e.end+1).key != "to")
		p.afterWriter = p.afterWriter || m.speaksOfWriter(e)
		p.borrowed = i >= pasted || byOthers(i, p.standing) || m.creditsSaying(i) || m.standsApart(e, p.standing) || speakers[m.tokens[i].text] && p.standing > introduced
		closes := i >= end && (p.standing == signed || p.standing == trailing || p.standing == alone && (v.firstPerson || m.tokens[i].pause == comma))
		p.borrowed = p.borrowed || closes && m.mayBeReader(e) || m.opensToReader(e)
		p.addressed = p.standing == bystander && i < end && scene.addressed(scene.around(e))
		inText := p.standing >= inProse && !signs && !m.tokens[i].signature
		p.besideWriter = scene.struck && inText && (scene.clears(e) || m.clauseHas(e.end, suffers) && !scene.isQuoted(e))
		p.denied, p.heads = m.prev(i).key == "not", i == 0 && m.isRoomField(e.end)
		p.prose = capitals && small(m.tokens[i].text) && !p.address && !hasDigit(m.tokens[i].text)
		// "I got a spinning circle" is not signed.
		if p.standing == trailing && p.prose && m.tokens[i].pause == space {
			p.standing = unplaced
		}
		p.cleared = scene.clears(e) && (p.standing > alone || p.standing == declared && !m.prev(i).is(label)) || p.denied
		// What stands below the writer's name is a title or a firm.
		p.cleared = p.cleared || i >= end && p.standing > trailing && signs
		p.acts, p.first, p.proper = m.acts(e), i, scene.isProperName(e)
		p.signer = m.allStrange(e) && m.mayOpenLine(i) && m.token(e.end).opener != ','
		p.signs = (p.standing == signed || p.standing == trailing) && m.looksLikeFullName(e)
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
			p.standing, p.cleared, p.addressed = bystander, true, true
		}
		found, i, signs = append(found, p), e.end-1, signs || p.standing == signed || p.standing == trailing
	}
	return found, v
}

// isRoomField reports whether the clause from token i is only a room, and a comma ends it.
func (m *message) isRoomField(i int) bool {
	c := m.clauseAt(i)
	return m.token(i).used && m.token(i).is(roomLabel) && m.bare(c) && m.token(c.end).pause == comma
}

// inFirstPerson reports whether the writer speaks of themselves at token i.
func (m *message) inFirstPerson(i int) bool {
	t := &m.tokens[i]
	// "US", an initial and "Sent from my phone" only look so.
	otherWord := t.is(idLabel) || t.text == "US" || m.prev(i).is(footer) || t.dotted
	pronoun := t.key == "me" || t.is(writer) && !t.used && !otherWord
	leftOut := i == 0 && t.is(loses) // "Couldn't hear"
	return pronoun && !t.signature || t.is(suffers) || leftOut
}

// speaksOfWriter reports whether a name's sentence goes on to the writer's own trouble, with no colon or quotation mark between: "Mark says I froze".
func (m *message) speaksOfWriter(name extent) bool {
	for i := name.end; i < name.end+longestNounPhrase && m.next(i).text != "" && !quotes(m.tokens[i].opener); i++ {
		if m.tokens[i].is(suffers) {
			return m.next(name.end).is(says, reports)
		}
	}
	return false
}

// unharmed reports whether the words from i are like "mine was fine".
func (m *message) unharmed(i int) bool {
	return m.next(i+1).is(grammar) && m.next(i+2).is(denies) && m.next(i+2).is(aside)
}

// runFrom returns the words from i that seem to be one name.
func (m *message) runFrom(i int) extent {
	e := extent{i, i + 1}
	single := func(t *token) bool {
		return t.id || strings.Contains(t.text, "@") || hasDigit(t.text) && strings.ContainsAny(t.text, "-_")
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
	proper := !small(t.text) || hasDigit(t.text) || closes || !m.cased && e.end > e.first+1 && lead.is(intro)
	// How the clause goes on tells "Priya says it froze" from "Priya says hers was fine" and "Priya lost it too".
	troubled := m.clauseHas(e.end, trouble) || follows.is(fails) && m.failsToJoin(e.end+1)
	excused := m.clauseHas(e.end, too) && follows.text != "" || m.clauseHas(e.end, aside) && !troubled && follows.is(says, reports)
	contacted := lead.is(contact) && !owns
	full, complete := e.end > e.first+1, closes || follows.is(again)
	// "My name is" always introduces. Words as short as "I'm" do so only before the trouble is told, and if the phrase ends with the name or says where from.
	introduces := func() bool {
		if len(lead.key) > 3 && lead.key != "it is" {
			return true
		}
		goesOn := follows.is(from) || follows.is(conjunction) && !m.nameLike(e.end+1, false)
		return first < told && (complete || lead.is(writer) && full && goesOn)
	}
	// "Anna here"
	announced := func() bool {
		wholeLine := (full || t.is(alsoName)) && m.next(e.end+1).text == ""
		return follows.is(here) && opens && (proper || wholeLine)
	}
	// "It's Anna again", and "Anna speaking."
	opensCall := func() bool {
		speaking := (follows.key == "speaking" || follows.key == "writing") && m.token(e.end+1).pause >= stop
		return lead.owns && lead.key == "it" && complete || opens && !small(t.text) && speaking
	}
	// "A ticket for Anna", but not "I asked for Anna" or "the same for Anna"
	onBehalf := func() bool {
		forThem := lead.is(forWord) || lead.key == "on" && m.prev(first-1).is(trouble)
		notWriters := !v.firstPerson || !v.suffered && full && first < told
		aside := m.token(first-2).is(errand, too) || m.token(first-2).key == "as"
		return forThem && notWriters && !aside
	}
	switch {
	case isNumber(t.text) && e.end == e.first+1 && !lead.is(label) && (!opens || !closes):
		return bystander
	case m.describesCall(extent{first, e.end}):
		return unplaced
	case contacted && !v.firstPerson:
		return inProse
	// "Your name?" and then, in a chat, "Visitor: Anna Kowalska"
	case lead.is(person) && lead.labels && lead.pause == newLine && closes && m.asksName(first-2):
		return introduced
	// "Hi, Anna Kowalska from Sales"
	case before.is(greeting) && t.pause == comma && e.end > e.first+1 && follows.is(from):
		return introduced
	// "Host Mark Jensen lost the picture"
	case lead.is(presenter) && !lead.is(grammar, errand, perceives) && m.token(first-1).pause >= stop && (follows.is(reports) || follows.key == "lost"):
		return declared
	case before.is(greeting) && t.pause <= colon, lead.is(presenter, perceives, footer), before.is(presenter) && t.pause == comma && !before.is(grammar), m.token(first - 2).is(footer), lead.is(to) && t.pause == colon:
		return bystander
	// "Customer Success", below the name
	case t.signature && lead.is(label) && t.pause == space && ofWork(t):
		return bystander
	// "Assistant: Tom Lee" and "Assistant to Tom Lee", in a signature
	case t.signature && !strings.Contains(t.text, "@") && (t.pause == colon && !lead.is(label, signOff, intro, from) || lead.is(to, of, forWord) && t.pause == space):
		return bystander
	case m.labelsOther(first) && !t.signature && !follows.is(says, reports, loses):
		return unplaced
	case m.vocative(e), t.opener == '@', lead.is(denies), before.is(signOff) && first <= told && t.pause < stop && told < len(m.tokens):
		return bystander
	case before.is(signOff) && first > told && proper && (closes || follows.is(from)):
		return signed
	case lead.is(intro) && proper && !owns && introduces(), announced(), first < told && opensCall():
		return introduced
	case t.signature && !before.signature && closes:
		return signed
	case first == 0 && e.end > first+1 && !owns && follows.text != "" && !follows.used && m.hasColon(e.end-1, min(e.end+5, m.clauseOf(e).end)-1), // "Anna Kowalska on chat: ..."
		lead.is(label) && (proper || owns), lead.is(at) && strings.Contains(t.text, "@"), lead.is(from) && proper && quotes(m.token(e.end).opener):
		return declared
	// "Owner: Grace Okafor" and "a friend of Anna's" do not say that she had the trouble.
	case t.pause == colon && (lead.key == "by" || lead.unknown() && m.prev(first-1).text == "" && first > told), lead.is(of) && m.prev(first-1).is(relation):
		return unplaced
	case e.first == 0 && e.end > 1 && !owns && !v.firstPerson && m.ownsUpTo(e):
		return inProse
	case excused, follows.is(presents), follows.is(grammar) && m.next(e.end+1).is(presents):
		return bystander
	case follows.is(reports) && !lead.is(determiner), follows.is(says) && (m.clauseHas(e.end, trouble) || !follows.is(loses) && m.clauseHas(e.end, media)) && !lead.is(determiner), lead.is(relation) && m.clauseHas(e.end, trouble) && proper:
		return declared
	// "Tom Lee: please look into this" and "Tom Lee to investigate" are no signatures.
	case first >= end && !t.signature && (m.tokens[e.end-1].labels && m.token(e.end).pause == colon || follows.key == "to" && m.next(e.end+1).is(plea)):
		return unplaced
	case t.pause == newLine && t.opener == ':' && before.is(presenter), first >= end && t.pause >= stop && m.tokens[e.end-1].asks:
		return bystander
	case first >= end && closes && (t.pause >= stop || t.pause == dash || t.opener == '/' || t.opener == '~' || v.firstPerson && opens), t.signature && opens && closes:
		return trailing
	// "Grace Okafor, your class froze"
	case t.signature, opens && closes && m.token(e.end).key == "your":
		return bystander
	// "Room 7731 (Mark Jensen)" may name its host.
	case t.opener == '(' && before.used && !hasDigit(t.text):
		return inProse
	case closes && (opens || onBehalf() || before.is(relation)):
		return alone
	// "Tom Lee did not freeze", and "everyone except Tom Lee"
	case !hasDigit(t.text) && !owns && (m.clauseHas(e.end, denies) && !m.clauseHas(e.end, well) || lead.unknown() && m.cased && !m.foreign):
		return unplaced
	// A note begins with the full name of its subject, or with how they got in touch.
	case e.end > e.first+1 && first == 0 && !owns && !m.clauseHas(e.end, denies):
		return inProse
	case m.clauseHas(e.end, denies) && !m.clauseHas(e.end, trouble):
		return bystander
	case opens || lead.is(conjunction, determiner) && !small(t.text) || hasDigit(t.text) || first < told && t.clause == m.token(told).clause && !lead.is(of) && !follows.is(says):
		return inProse
	case !owns || follows.is(media, trouble):
		return unplaced
	}
	return bystander
}

// ownsUpTo reports whether the trouble is that of a note's subject, although their clause tells of something else:
// "had the same problem again", "says that it was fine and then froze".
func (m *message) ownsUpTo(name extent) bool {
	c := m.clauseOf(name)
	if m.hasKind(c, trouble) && m.hasKind(c, again) && m.next(name.end+2).key == "same" {
		return true
	}
	turn := m.clauseAt(c.end)
	if turn.end == turn.first+1 { // "and then"
		turn = m.clauseAt(turn.end)
	}
	// "Hers was fine" sets her apart from somebody else.
	apart := !every(c, func(i int) bool {
		return !m.tokens[i].is(forOther, too, relation, others) && (!m.tokens[i].is(third) || !m.next(i+1).is(copula))
	})
	return !apart && (m.next(name.end).is(says) || m.next(name.end).key == "thinks") && m.hasKind(c, well) && m.next(c.end).is(conjunction) && m.troubleIn(turn) >= 0 &&
		!m.hasKind(turn, forWord, forOther, here, third, crowd, others, relation, presenter) && !slices.ContainsFunc(m.tokens[turn.first:turn.end], func(t token) bool { return t.unknown() })
}

// asksName reports whether the token at i ends a question for the writer's name.
func (m *message) asksName(i int) bool {
	for j := i; m.token(i).asks && m.token(j).sentence == m.token(i).sentence && j > i-longestClause; j-- {
		if m.tokens[j].key == "name" {
			return m.prev(j).key == "your" || m.prev(j).key == "full" && m.prev(j-1).key == "your"
		}
	}
	return false
}

// senderPhrases returns the name and the address of a From header.
func senderPhrases(sender string, s standing) (found []phrase) {
	var named phrase
	for _, t := range tokenize(strings.ReplaceAll(sender, "mailto:", " ")) {
		if strings.Contains(t.text, "@") {
			found = append(found, phrase{standing: s, words: Mention{wordOf(&t, false)}, address: true})
		} else if len(found) == 0 && len(named.words) < 8 && t.opener != '(' && !(&token{meaning: languages()[0][t.key]}).is(title) {
			// In "Anna via Helpdesk" and "Tom on behalf of Rita", the mail only comes through them.
			named.borrowed = named.borrowed || len(named.words) > 1 && inAnyLanguage(t.key, grammar, forOther) && !inAnyLanguage(t.key, alsoName) && !particle.MatchString(t.key)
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
	// addresses are the mail addresses in the message that tells of the trouble, and in its From header.
	addresses []string
	// messages are the one that tells of the trouble, which is last, and those above it.
	messages []*message
}

func (c *cast) source() *message { return c.messages[len(c.messages)-1] }

// castOf returns the names of a thread. Only those in the message that tells of the trouble keep their standing.
func castOf(thread []*message, source int) (c cast) {
	m := thread[source]
	c.phrases, c.voice = m.phrases()
	c.phrases, c.messages = append(senderPhrases(m.sender, introduced), c.phrases...), thread[:source+1]
	for _, t := range slices.Concat(tokenize(m.sender), m.tokens) {
		if strings.Contains(t.text, "@") {
			c.addresses = append(c.addresses, t.text)
		}
	}
	for i, other := range thread {
		if i == source {
			continue
		}
		phrases, v := other.phrases()
		// What a newer mail takes back may be whose trouble it was.
		if !c.suffered || i < source && other.find(correction, retracts, mistaken) != nil {
			c.noun = cmp.Or(c.noun, v.noun)
		}
		for _, p := range append(senderPhrases(other.sender, introduced), phrases...) {
			if i == 0 && p.standing <= trailing {
				p.standing = relayer
			} else {
				p.standing = bystander
			}
			p.first, p.signs, p.proper, p.besideWriter, p.acts = 0, false, false, false, p.acts && i < source
			c.phrases = append(c.phrases, p)
		}
	}
	// "Nobody Here", typed into the search, is a name that happens to be made of words.
	if whole := m.all(); len(c.phrases) == 0 && whole.end > 1 && whole.end <= longestSpeaker && every(whole, func(i int) bool {
		return properCase(m.tokens[i].text) && !m.tokens[i].used && !m.tokens[i].is(trouble)
	}) {
		c.phrases = senderPhrases(m.quote(whole), alone)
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
