package ticketparse

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// The functions here return a word that puts a part of the likeliest reading in doubt. They can be coarse. One that fires
// for nothing costs no question if the person had an episode then. One that misses leads to a time without an episode,
// and then the remote readings are judged before the ticket gets "no fault".

// marked returns a copy of the time's message in which the room and the names of those in it are marked and used.
func (r *Split) marked(m *message, p *Person) *message {
	fitting, rooms := p.Fit.Words, r.Room
	for _, other := range p.company {
		fitting |= other.Fit.Words
	}
	// If the agent has chosen the person, the roster was not searched.
	if fitting == 0 && len(r.phrases) > 0 && r.phrases[0].standing <= inProse {
		fitting = r.phrases[0].words.meaningful()
		for _, named := range r.phrases {
			if named.shows {
				fitting |= named.words.meaningful() << named.offset
			}
		}
	}
	for _, s := range p.Stays {
		if !strings.Contains(rooms, s.Room) {
			rooms += " " + s.Room
		}
	}
	known := m.marking(keyOf(p.Name+" "+p.Participant+" "+r.Mention.quote(fitting)), keyOf(rooms))
	known.complainant = keyOf(p.Name + " " + p.Participant)
	return known
}

func (m *message) marking(names, rooms string) *message {
	among := func(key, words string) bool {
		return key != "" && (strings.Contains(" "+words+" ", " "+key+" ") || key == strings.ReplaceAll(words, " ", ""))
	}
	known := *m
	known.tokens, known.complainant = slices.Clone(m.tokens), names
	for i := range known.tokens {
		t := &known.tokens[i]
		mayBeName := t.meaning == nil || t.is(alsoName) || capital(t.text) && !t.is(grammar)
		t.room = among(t.key, rooms) || t.used && (t.is(roomLabel) || webAddress.MatchString(t.text))
		t.name = !t.room && (mayBeName && among(t.key, names) || strings.Contains(t.text, "@") || honorific.MatchString(t.text))
		t.used = t.used || t.room || t.name || t.key == ""
	}
	return &known
}

// plain reports whether a marked message is in the agent's plain form: a person, a room, a time and perhaps its day and zone.
func (m *message) plain() bool {
	return m.unknownZone == "" && len(m.moments) <= 1 && len(m.days) <= 2 && every(m.all(), func(i int) bool {
		return m.tokens[i].used || m.tokens[i].is(at, on, in, from, roomLabel) && !m.tokens[i].is(since, to)
	})
}

// amended returns a word by which a newer mail may change the time of the one that it quotes.
func (w *When) amended() string {
	for _, m := range w.newer {
		if t := m.find(unit, correction, clockTalk, zoneTalk, later, livesIn, mistaken, outdated, again, too, roomLabel); t != nil {
			return t.text
		}
		if len(m.zones)+len(m.hints) > 0 && !m.tokens[len(m.tokens)-1].signature {
			return m.tokens[0].text
		}
	}
	return ""
}

// untied returns a word by which a time may not be the trouble's.
func (m *message) untied(o *option, stays []clock.Span, read []Span) string {
	// "The class on Monday at 19:00" says when it began.
	if meeting := m.find(event); meeting != nil && len(read) > 0 && o.round() && o.lasts == 0 && o.shift == 0 && slices.ContainsFunc(merge(stays), func(s clock.Span) bool {
		return read[0].Overlaps(clock.Span{From: s.From - punctual, To: s.From + punctual})
	}) {
		return meeting.text
	}
	return cmp.Or(m.tellsOfOther(o), m.partsFromTrouble(o), m.qualifier(o), m.unreadMinutes(o), m.contradictsPart(o))
}

// tellsOfOther returns a word by which the time's clause tells of something else than the trouble.
func (m *message) tellsOfOther(o *option) string {
	c := m.clauseOf(o.extent)
	if told := m.troubleIn(c); told >= 0 {
		// "It did not freeze at 20:14", and "I told the teacher about the freeze at 20:47"
		spokenOf := m.prev(told).key == "the" || m.prev(told-1).key == "the" && !m.tokens[told].is(freezes) && !m.prev(told).is(media)
		if words := m.takesBack(o); words != "" {
			return words
		}
		for i := c.first; i < max(told, o.first); i++ {
			t := &m.tokens[i]
			if t.used || i == told {
				continue
			}
			negates := t.is(denies) && !t.is(well)
			digresses := i > told && t.is(aside, errand) && !t.is(trouble)
			laterDeed := spokenOf && (m.pastTense(i) || t.key == "noticed") && !t.is(happens, starts, plea)
			if negates || digresses || laterDeed {
				return t.text
			}
		}
		return ""
	}
	next := m.clauseAt(c.end)
	if m.token(c.end).is(meanwhile, then) && m.token(c.end).sentence == m.tokens[o.first].sentence && m.troubleIn(next) >= 0 && !o.round() {
		return ""
	}
	// A clause that goes on from another with a verb of its own tells of a further event: "it froze, and I finally got the picture at 20:30".
	if verb := m.firstWord(extent{c.first, o.first}, m.isOwnVerb); verb != "" && o.shifted == 0 && (m.tokens[c.first].is(conjunction) || m.hasKind(extent{m.sentenceOf(c).first, c.first}, freezes)) {
		return verb
	}
	// A ticket is about a trouble. If no word for one is known, the time is that of the one thing that it tells of.
	if !m.hasKind(m.all(), trouble) && (!o.round() || m.hasKind(c, media)) && !m.hasKind(c, aside, errand) {
		return ""
	}
	for i := c.first; i < c.end; i++ {
		if m.frames(i) {
			continue
		}
		t := &m.tokens[i]
		deed, digresses := m.pastTense(i) && !t.is(starts, instance), t.is(aside, errand) && o.shifted == 0
		meetingsStart := t.is(event, starts) && o.round()
		if deed || digresses || t.is(again) || meetingsStart {
			return t.text
		}
	}
	// "My train was at 20:50", and "Time of call: 20:47"
	subject := m.prev(m.phraseStart(o.first, func(t *token) bool { return t.is(at, copula, determiner) }))
	strange, meetingsField := subject.unknown() && !subject.labels, subject.is(event) && subject.labels
	ownsTime := o.shifted == 0 && m.namesTrouble && (m.hasKind(c, copula) || o.round())
	if strange && ownsTime || meetingsField {
		return subject.text
	}
	// "I closed the laptop. That was at 20:47."
	if before := m.clauseAt(c.first - 1); m.hasKind(c, copula) && !m.hasRoom(c) && !m.hasRoom(before) && m.troubleIn(before) < 0 {
		for i := before.first; i < before.end; i++ {
			if m.pastTense(i) {
				return m.tokens[i].text
			}
		}
	}
	return ""
}

// takesBack returns a denial after a time by which it may not be the ticket's: "the glitch at 19:10 didn't bother me"
// beside another time, or "at 20:47 (not the time of the freeze)".
func (m *message) takesBack(o *option) string {
	own := m.clauseOf(o.extent)
	if rest := (extent{o.end, own.end}); len(m.moments) > 1 && m.saysNo(rest) {
		return m.quote(rest)
	}
	for c, end := m.clauseAt(own.end), m.sentenceOf(own).end; c.first < c.end && c.first < end; c = m.clauseAt(c.end) {
		if m.tokens[c.first].key == "not" && m.troubleIn(c) >= 0 {
			return m.quote(c)
		}
	}
	return ""
}

// isOwnVerb reports whether the token at i is a past tense that tells of something else than the trouble, its start or a complaint.
func (m *message) isOwnVerb(i int) bool {
	t := &m.tokens[i]
	return (m.pastTense(i) || t.key == "got") && !t.is(starts, instance, happens, reports)
}

func (m *message) pastTense(i int) bool {
	t := &m.tokens[i]
	return !t.used && !t.is(trouble, halts, says, perceives) && (t.is(irregular) || strings.HasSuffix(t.key, "ed"))
}

// qualifier returns a word for a time that nothing has read. A correction in any wording needs one: "more like ten past", "by the server's clock".
func (m *message) qualifier(o *option) string {
	for i := range m.tokens {
		t := &m.tokens[i]
		if t.used || t.signature {
			continue
		}
		near := t.sentence == m.tokens[o.first].sentence
		bracketed := t.opener == '(' && (m.token(i+1).opener == ')' || i == len(m.tokens)-1)
		justAfter, justBefore := i == o.end && (t.pause <= space || bracketed), i == o.first-1 && m.prev(o.first) == t
		d, isLength := m.durationAt(i)
		switch {
		case t.is(clockTalk, correction) && t.key != "actually", t.is(daysAgo) && t.clause == m.tokens[o.first].clause, t.is(fraction) && near && !m.next(i+1).is(of, determiner):
		case t.is(past) && near && m.prev(i).is(count):
		// "At 20:14 most nights" and "at 20:14 at the start of the year" are of no one day.
		case len(o.days) == 0 && t.clause == m.tokens[o.first].clause && (t.is(period) || t.is(dayPart) && strings.HasSuffix(t.key, "s")):
		case t.is(position, later) && m.placesTime(i, o):
		case isLength && d.length > margin && d.length < 24*time.Hour && (!m.lasting(i) || o.shifted != 0 || o.round()):
		// "The outage was at 20:14, but mine came after"
		case t.key == "mine" && i >= o.end && t.clause != m.tokens[o.first].clause && !m.hasKind(m.clauseAt(i), well, too, trouble, denies, plea):
		// The further languages' words for a correction or a qualifier are not listed, so any word may be one.
		case m.further && t.unknown():
		case o.round() && fileName.MatchString(t.text) && clockInWord.MatchString(t.text):
		case t.is(repeated) && o.round() && o.clock.minute == 0:
		case (justAfter || justBefore) && m.bendsTime(i, o):
		case len(t.text) <= 2 && (isNumber(t.text) || t.is(count)) && !isLength && (m.corrects(i) || m.token(i-2).zone || m.foreign && i == o.end+1):
		default:
			continue
		}
		return t.text
	}
	return ""
}

// placesTime reports whether a word such as "end" or "later", at token i, may put the trouble elsewhere than at the time itself.
func (m *message) placesTime(i int, o *option) bool {
	t, first := &m.tokens[i], &m.tokens[o.first]
	if t.sentence != first.sentence {
		return t.is(later, stage) && m.hasKind(m.clauseAt(i), trouble)
	}
	if t.clause == first.clause && (t.key == "recording" || t.key == "replay" || t.key == "playback") {
		return true
	}
	followsInClause := t.clause == first.clause && i > o.first
	// A round time may be that of the meeting, and the word then says where in it the trouble was.
	return followsInClause || o.round() && !m.hasKind(m.clauseAt(i), writer)
}

// bendsTime reports whether the word at token i, which stands right beside the time, may change what that means.
func (m *message) bendsTime(i int, o *option) bool {
	t := &m.tokens[i]
	alternative := t.key == "or" && i < o.first
	sinceOther := t.key == "since" && m.troubleIn(m.clauseAt(i)) < 0
	// Before the time, a strange word counts only if the text may be in a language that we cannot read.
	mayQualify := i > o.first || m.foreign || !m.namesTrouble
	strange := mayQualify && t.unknown() && !everyday(t.key)
	return alternative || sinceOther || t.is(into) || strange
}

// explains reports whether the text says what another time than the trouble's is of.
func (m *message) explains(other *moment, o *option) bool {
	c := m.clauseOf(other.extent)
	switch {
	case other == o.anchor, m.prev(other.first).key == "not", m.prev(other.first).is(since) && m.hasRoom(c) && m.troubleIn(c) < 0, other.clock != nil && m.stamps(other):
		return true
	case m.troubleIn(c) >= 0:
		return other.role == roleAside && c == m.clauseOf(o.extent)
	}
	// A line of its own with a day is a stamp.
	stamp := slices.ContainsFunc(m.days, func(d *day) bool { return m.tokens[d.first].sentence == m.tokens[other.first].sentence }) && m.token(c.end).pause == newLine
	return !m.corrects(other.first) && !m.hasKind(c, media, again) && (other.role <= roleFaint && m.hasOwnMatter(c) || other.role == roleAside || stamp || m.hasKind(c, aside, errand, well, starts))
}

// hasOwnMatter reports whether a clause has a verb or a noun by which its day or its time is that of something else than the trouble.
func (m *message) hasOwnMatter(c extent) bool {
	return !every(c, func(i int) bool {
		t := &m.tokens[i]
		pleads := m.next(i+1).key == "about"
		return m.frames(i) || pleads || t.is(suffers) || !m.pastTense(i) && !t.is(aside, errand, denies, well, starts, figure) && (!t.unknown() || strings.HasSuffix(t.key, "ly"))
	})
}

// rivals reports whether a day that the time does not stand with may be the trouble's all the same.
func (m *message) rivals(d *day, o *option) bool {
	c := m.clauseOf(d.extent)
	// What is said of the last day in a list is said of each: "Monday, Tuesday and Wednesday were fine".
	for _, next := range m.days {
		if next.first >= c.end && next.first <= c.end+1 && m.bare(c) && m.tokens[next.first].sentence == m.tokens[d.first].sentence && !slices.Contains(o.days, next) {
			c = m.clauseOf(next.extent)
		}
	}
	switch {
	case m.tokens[d.first].signature, o.clock == nil, m.hasKind(c, well), d.orName, m.prev(d.first).key == "not":
		return false
	case m.corrects(d.first), m.token(d.end).is(retracts, sameThing), m.hasKind(c, sameThing) && (!d.vague() || m.hasKind(c, writer)), m.hasKind(c, writer) && m.hasKind(m.clauseOf(o.extent), crowd, others):
		return true
	}
	// "For me it was Sunday" has nothing else that the day could be of.
	inList := m.token(d.end).opener == ',' && m.tokens[d.first].sentence == m.tokens[o.first].sentence
	if !d.vague() && !m.hasOwnMatter(c) && (inList || !m.stampsText(d, o)) && m.looksBack(c) {
		return true
	}
	return d.role > roleAside && (!d.vague() || m.hasKind(c, suffers)) && !m.stampsText(d, o) && (m.troubleIn(c) >= 0 || m.bare(c) || m.hasKind(c, attends))
}

// looksBack reports whether a clause may be about the past, and not about a day to come.
func (m *message) looksBack(c extent) bool {
	words := m.tokens[c.first:c.end]
	return slices.ContainsFunc(words, func(t token) bool { return t.key == "was" || t.key == "about" }) || !has(words, comes, copula, plea, writer)
}

// stampsText reports whether a day may be that on which the text was written, so that its "yesterday" counts from it.
func (m *message) stampsText(d *day, o *option) bool {
	counts := o.relative || slices.ContainsFunc(o.days, func(own *day) bool { return own.counted() && own != d })
	c := m.clauseOf(d.extent)
	quotes := d.end <= o.first && m.hasColon(d.end-1, o.first)
	if slices.Contains(o.days, d) || quotes && m.troubleIn(extent{c.first, d.first}) < 0 && m.troubleIn(c) >= 0 {
		return counts && quotes
	}
	// "I drafted this on Monday"
	ofThisText := m.tokens[c.first].is(writer) && m.next(c.first+2).key == "this"
	written := ofThisText || quotes && m.tokens[d.end-1].labels || m.hasKind(c, errand, filed) || !m.hasKind(c, writer, denies, event) && len(d.weekdays) < 2
	return counts && written && !d.orName && !m.hasKind(c, well, trouble)
}

// movesDay returns a word by which the trouble may have been on any day.
func (w *When) movesDay(m *message, o *option) string {
	undated := !slices.ContainsFunc(o.days, (*day).isDate)
	if undated && w.sent == nil && (m.quoted || m.sent != "") {
		return m.tokens[0].text
	}
	for i, other := range slices.Concat(w.newer, w.older) {
		for _, d := range other.days {
			if !d.orName && !other.tokens[d.first].signature && (i < len(w.newer) || len(o.days) == 0) {
				return other.quote(d.extent)
			}
		}
	}
	if t := m.find(resends); t != nil && undated {
		return t.text
	}
	if len(o.days) == 0 {
		return m.pointsToDay(o)
	}
	for _, d := range m.days {
		if slices.Contains(o.days, d) && !m.tiesDay(d, o) || d.vague() && undated && !d.orName && m.rivals(d, o) || m.prev(d.first).key == "not" && d.sameAs(o.days[0]) {
			return m.quote(d.extent)
		}
	}
	return ""
}

// tiesDay reports whether a day is surely the trouble's. It is not in "every day but Monday", "the previous Sunday" or "my exam is on Friday".
func (m *message) tiesDay(d *day, o *option) bool {
	c, own := m.clauseOf(d.extent), m.clauseOf(o.extent)
	lead := m.prev(m.phraseStart(d.first, func(t *token) bool { return t.is(on) }))
	switch follows := m.next(d.end); {
	// "All were fine except Tuesday's, which froze"
	case own.first == d.end && (m.tokens[d.end].key == "which" || m.tokens[d.end].key == "when") && m.troubleIn(own) >= 0 && !lead.is(previous):
		return true
	case lead.is(excepts) && (lead.key != "but" || lead.pause == space && d.first > o.first) && d.first != o.end, lead.is(previous),
		lead.is(forWord) && !m.tokens[d.end-1].owns && c != own && !m.hasRoom(c):
		return false
	// "The evening preceding Monday's class"
	case lead.unknown() && (m.prev(d.first-1).is(dayPart, event) || m.prev(d.first-1).key == "day") && m.prev(d.first-2).is(determiner) && strings.HasSuffix(lead.key, "ing"):
		return false
	case !d.isDate() && (follows.is(period, ago) || m.next(d.end+1).is(period, ago) || follows.is(someDay)), m.tokens[d.end-1].owns && follows.unknown() && d.first > o.first:
		return false
	case c.first < own.end && own.first < c.end || slices.Equal(d.back, []int{0}):
		return true
	case m.stepsFromDay(d, o):
		return false
	}
	// A day that leads up to the time in its sentence sets the scene.
	if m.tokens[d.first].sentence == m.tokens[o.first].sentence && d.first < o.first {
		// "I got a new router on Saturday, but it still froze at 20:35"
		inSpiteOf := m.firstWord(own, func(i int) bool { return m.tokens[i].key == "still" }) != "" && m.troubleIn(c) < 0
		return !m.hasKind(own, again) && !inSpiteOf && !m.hasKind(c, comes) && !m.prev(d.first-1).is(says)
	}
	return !m.hasKind(own, again) && (m.troubleIn(c) >= 0 || m.hasRoom(c) || m.bare(c) || m.hasKind(c, event, joined, attends, media) && !m.hasKind(c, well, comes))
}

// pointsToDay returns a word by which a ticket with no day is about an earlier one than the latest.
func (m *message) pointsToDay(o *option) string {
	for _, d := range m.days {
		t, lead := &m.tokens[d.first], m.prev(d.first)
		ahead := lead.key == "by" || lead.key == "next" || lead.is(to) || slices.Equal(d.back, []int{0}) && !m.clauseHas(d.first, well) && !lead.is(excepts)
		if !t.name && !ahead && (!t.signature || d.isDate()) {
			return t.text
		}
	}
	understood := m.namesTrouble || m.hasKind(m.all(), media)
	for i := range m.tokens {
		t, follows := &m.tokens[i], m.next(i+1)
		// A word that we do not know, beside the time or as a field of its own, may be a day in another language.
		beside := i == o.first-1 || i == o.end && t.pause <= space
		placed := t.sentence == m.tokens[o.first].sentence && (beside || !understood && i < o.first)
		strange := placed && t.meaning == nil && !everyday(t.key) && !m.prev(i).is(figure)
		length, isLength := m.durationAt(i)
		switch {
		case t.used, t.signature:
		// A month, or a number of days, that nothing has read may say how long ago it was.
		case t.is(month) && !t.is(alsoName), t.meaning[unit] == 86400 && hasDigit(m.prev(i).text),
			isLength && length.length >= 24*time.Hour && length.length <= daysWeighed*24*time.Hour:
			return t.text
		case strange, t.key == "one" && m.prev(i).unknown(), t.is(overdue, occasion), t.is(answer) && m.hasKind(m.clauseAt(i), denies, fails, forWord), t.key == "since" && follows.is(conjunction),
			t.is(dayPart, event) && follows.is(of, writer, meanwhile) && m.prev(i).is(determiner, article) && t.clause == m.tokens[o.first].clause, t.is(period, month) && !t.is(alsoName) && m.hasKind(m.clauseAt(i), trouble):
			return t.text
		// A day or a night that the time's sentence describes in any words: "on the opening day", "on quiz night".
		case t.sentence == m.tokens[o.first].sentence && (t.key == "day" || t.is(dayPart) && m.prev(i).unknown() && !m.prev(i).used),
			t.is(ordinal, previous, recent, count) && (follows.is(event, dayPart, count, of) || follows.meaning[unit] == 86400), m.numbersOccasion(i):
			return t.text
		}
	}
	return ""
}

// numbersOccasion reports whether the token at i may count meetings from the first, as in "part 3", "session #2" and "Day-1".
func (m *message) numbersOccasion(i int) bool {
	t, lead := &m.tokens[i], m.prev(i)
	if word, count, joined := strings.Cut(t.key, " "); joined && len(count) == 1 && isNumber(count) {
		return inAnyLanguage(word, unit, event)
	}
	counts := lead.is(event, shown, dayPart, period) || lead.unknown() && !lead.labels
	return len(t.key) == 1 && isNumber(t.key) && counts && !m.next(i+1).is(unit, figure)
}

// besideZone reports whether the token at i stands within a few words of a zone, which it may make into another: "EST (Sydney)".
func (m *message) besideZone(i int) bool {
	return i >= 0 && slices.ContainsFunc(m.tokens[max(0, i-3):min(len(m.tokens), i+2)], func(t token) bool { return t.zone && t.sentence == m.tokens[i].sentence })
}

// otherRoom returns a word that denies the room, or one that may name it in a ticket that was read as naming none.
func (m *message) otherRoom(unnamed bool) string {
	for i := range m.tokens {
		t, lead := &m.tokens[i], m.prev(i)
		if lead.is(determiner) {
			lead = m.prev(i - 1)
		}
		denied := t.room && !t.is(roomLabel) && m.deniesRoom(i, lead)
		proper := t.unknown() && !t.signature && (capital(t.text) || !m.cased)
		standsAsRoom := !t.owns && (m.next(i+1).is(event) || lead.key == "in" || lead.key == "during")
		if denied || unnamed && proper && standsAsRoom {
			return t.text
		}
		if c := m.clauseAt(i); unnamed && i == c.first && m.isTitle(c) {
			return m.quote(c)
		}
	}
	return ""
}

// deniesRoom reports whether the room at token i, after the word lead, is said not to be the one: "not 7731", "not room 7731", "7731 was wrong".
func (m *message) deniesRoom(i int, lead *token) bool {
	negated := lead.key == "not" || lead.is(roomLabel) && m.prev(i-1).key == "not"
	goesOn := m.token(i+1).sentence == m.tokens[i].sentence
	return negated || m.clauseHas(i, mistaken) || goesOn && m.clauseHas(i+1, mistaken)
}

// isTitle reports whether a clause is a field of a few capitalised words that nothing has read, as a meeting's title is in "May Chen, Design Review, 15:30".
func (m *message) isTitle(c extent) bool {
	isField := m.tokens[c.first].pause == comma && m.token(c.end).pause == comma && c.end-c.first > 1
	return isField && every(c, func(i int) bool {
		return properCase(m.tokens[i].text) && !m.tokens[i].used && !m.tokens[i].signature && !m.tokens[i].is(trouble, media)
	})
}

// Untied reports whether the ticket names a split's room apart from the trouble, and speaks of another meeting or tells more of that room.
// The trouble may then have been in any room that the person was in.
func (t *Ticket) Untied(r *Split) bool {
	if r.named.in == nil {
		return false
	}
	m := r.named.in.marking("", keyOf(r.Room))
	c := m.clauseOf(r.named.extent)
	troubled := m.troubleIn(c) >= 0
	for i := range m.tokens {
		w, lead, within := &m.tokens[i], m.prev(i), i >= c.first && i < c.end
		switch {
		case w.used, w.signature:
		case w.is(sideRoom), within && w.is(denies) && !troubled:
			return true
		case troubled:
		// "The summit froze, so I went to room 7731"
		case !within && m.next(i+1).is(freezes) && (w.is(event) || w.unknown() || w.key == "one") && !m.bare(c):
			return true
		case within && (w.is(aside) && !w.is(joined) || w.is(occasion, outdated)),
			!within && i > c.first && w.is(event) && (lead.is(article, ordinal, previous) || m.prev(i-1).is(determiner) && !lead.used && !lead.is(dayPart)):
			return true
		}
	}
	return false
}
