package ticketparse

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// otherOccasion returns a word that keeps the day from being certain, for a person who was there at that time on several.
func (m *message) otherOccasion(o *option) string {
	stated := slices.DeleteFunc(slices.Clone(o.days), func(d *day) bool { return d.orName })
	switch {
	case o.relative || o.instant != 0:
		return ""
	case len(stated) == 0:
		return m.strayWithNoDay()
	}
	for _, d := range m.days {
		// "On Monday. Hang on, not Monday"
		if m.prev(d.first).key == "not" && d.first > stated[0].first && d.sameAs(stated[0]) {
			return m.quote(extent{d.first - 1, d.end})
		}
		if !slices.Contains(stated, d) && !m.tokens[d.first].signature && !d.orName && !d.sameAs(stated[0]) && !m.explainsDay(d, stated[0], o) {
			return m.quote(d.extent)
		}
	}
	near := slices.ContainsFunc(stated, func(d *day) bool { return m.tokens[d.first].sentence == m.tokens[o.first].sentence })
	for i := range m.tokens {
		if !m.tokens[i].used && m.ofCalendar(i) && (!near || m.corrects(i)) {
			return m.tokens[i].text
		}
	}
	for _, d := range stated {
		if word := m.compares(d, o); word != "" {
			return word
		}
		if c := m.clauseOf(d.extent); c != m.clauseOf(o.extent) && !m.onlyDay(d, near && d.first < o.first) {
			if word := m.strayWithDay(c, o); word != "" {
				return word
			}
		}
	}
	return ""
}

// compares returns a word by which a day may be that of something else: "same as on Saturday", "first on Monday, and now again".
func (m *message) compares(d *day, o *option) string {
	if slices.Equal(d.back, []int{0}) {
		return ""
	}
	for i := d.first - 1; i >= d.first-3 && m.token(i).clause == m.tokens[d.first].clause; i-- {
		// "At like 7:55 last night"
		if i == o.first-1 && m.prev(i).key == "at" {
			break
		}
		if key := m.tokens[i].key; key == "as" || key == "like" || key == "than" || strings.HasSuffix(key, " as") || strings.HasSuffix(key, " like") {
			return m.tokens[i].text
		}
	}
	if c := m.clauseOf(d.extent); c != m.clauseOf(o.extent) && m.tellsOfNow(c) && m.troubleIn(c) < 0 && !m.hasRoom(c) && !m.bare(c) {
		return m.quote(c)
	}
	// "Friday's homework"
	if follows := m.next(d.end); m.tokens[d.end-1].owns && follows.unknown() && !m.hasRoom(extent{d.end, min(d.end+3, len(m.tokens))}) && !m.modifies(d.end, o) {
		return follows.text
	}
	if t := m.find(again); t != nil && m.clauseOf(d.extent) != m.clauseOf(o.extent) && !m.hasKind(m.clauseOf(d.extent), again) && !m.touchesAcrossComma(d, o) {
		return t.text
	}
	return ""
}

// strayWithNoDay returns a word that keeps a ticket with no day from being about the latest. Only harmless words do not.
func (m *message) strayWithNoDay() string {
	for _, d := range m.days {
		if t := &m.tokens[d.first]; d.orName && !t.name && !t.signature {
			return t.text
		}
	}
	for i := range m.tokens {
		if m.sinceDays(i) || m.resends(i) || m.numbersMeeting(i) || stamp.MatchString(m.tokens[i].text) || !m.tokens[i].used && !m.harmless(i) {
			return m.tokens[i].text
		}
	}
	return ""
}

// stamp is a date within a word, as a camera puts it in a file's name.
var stamp = regexp.MustCompile(`[\pL_-]20\d\d-?[01]\d-?[0-3]\d(?:[_T -]\d|\.\pL)`)

// numbersMeeting reports whether the token at i tells one of a series from another: "lesson 2".
func (m *message) numbersMeeting(i int) bool {
	t := &m.tokens[i]
	digits := strings.TrimPrefix(t.text, "#")
	return m.prev(i).is(event) && t.pause == space && isNumber(digits) && len(digits) <= 2 && !t.room && !t.signature && !m.token(i+1).piece &&
		!slices.ContainsFunc(m.moments, func(o *moment) bool { return o.first <= i && i < o.end })
}

// resends reports whether the token at i says that the text was first sent earlier: "resending", "copy of my last message", "second request".
func (m *message) resends(i int) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	switch {
	case t.signature:
		return false
	case slices.Contains([]string{"resend", "resending", "resent", "re sending", "reposting", "resubmitting", "bounced", "reminder", "pasting"}, t.key):
		return true
	// "What I wrote", and "I sent you this already"
	case t.key == "wrote", t.key == "sent":
		return lead.key == "originally" || lead.is(writer) && (m.prev(i-1).key == "what" || follows.key == "this" || m.next(i+2).key == "this")
	case t.key == "sending":
		return follows.is(again) || m.next(i+2).is(again)
	case slices.Contains([]string{"message", "mail", "email", "e mail", "request", "ticket"}, t.key):
		return lead.is(ordinal) && lead.key != "first" || (lead.is(previous, ordinal, recent) || lead.key == "original") && m.token(i+1).pause >= colon && t.labels
	}
	return false
}

// resent returns a word by which "yesterday" or "an hour ago" may count from an earlier day than the ticket's.
func (m *message) resent(o *option) string {
	if !o.relative && (len(o.days) == 0 || slices.ContainsFunc(o.days, func(d *day) bool { return len(d.back) == 0 })) {
		return ""
	}
	for i := range m.tokens {
		if m.resends(i) {
			return m.tokens[i].text
		}
	}
	return ""
}

// sinceDays reports whether the token at i says that days may have passed: "sorry for the delay", "I was ill for two days".
func (m *message) sinceDays(i int) bool {
	t, c := &m.tokens[i], m.clauseAt(i)
	// "Nobody has replied", and "waiting a week"
	if !t.signature && (t.is(answer) && m.hasKind(c, denies, fails) || t.key == "waiting" && m.hasKind(c, period)) {
		return true
	}
	if t.signature || t.name || !t.is(overdue) && (t.meaning[unit] != 86400 || len(t.text) == 1 || !m.prev(i).is(count, few, article)) {
		return false
	}
	switch follows := m.next(i + 1); t.key {
	case "delay":
		return !m.hasKind(c, media, trouble) || m.hasKind(c, errand, retracts)
	case "only":
		return follows.is(present, errand, just)
	case "following", "follow":
		return follows.key == "up"
	case "update":
		return m.prev(i).key == "any" || t.asks
	case "still":
		return !m.hasKind(c, media) && (follows.is(denies, fails) || follows.key == "waiting")
	}
	return true
}

// harmless reports whether the token at i cannot point to an occasion.
func (m *message) harmless(i int) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	switch {
	case t.meaning == nil:
		return everyday(t.key) || !m.mayPick(i)
	// "One of the classes", "the time I used my phone", and "the class where we did that"
	case t.key == "one" && follows.is(of), (t.is(timeWord, event) || t.key == "the time") && follows.is(writer) && !follows.is(suffers),
		t.is(embeds, meanwhile) && t.key != "that" && (lead.is(event, timeWord, dayPart, count) || lead.key == "was") && t.pause == space:
		return false
	// "So 20:20" is German for Sunday.
	case m.foreign && len(t.text) == 2 && t.pause > space && follows.used && !t.is(at, on, in):
		return false
	case t.is(alsoName) && t.is(grammar):
		return true
	case t.is(weekday): // "I sat"
		return lead.is(writer, just, third)
	}
	return !t.is(count, month, occasion, outdated) && !m.ofCalendar(i)
}

// mayPick reports whether an unknown word stands where it could pick out an occasion. A verb cannot, and nor can its subject or its object.
func (m *message) mayPick(i int) bool {
	t, c := &m.tokens[i], m.clauseAt(i)
	first := m.phraseStart(i, func(t *token) bool { return t.meaning == nil && !t.used || t.is(filler) })
	start := m.phraseStart(first, func(t *token) bool { return t.is(determiner) || t.owns })
	switch lead := m.prev(start); {
	case m.foreign, hasDigit(t.text), m.cased && properCase(t.text) && t.pause < stop && start == first:
		return true
	// "When we had the substitute", and "my trial lesson"
	case m.tokens[c.first].is(meanwhile) && !m.token(c.first+1).name, m.next(i+1).is(event, dayPart, count):
		return true
	case len(t.key) > 5 && noNoun.MatchString(t.key):
		return false
	// A field of its own, or a word beside the time.
	case lead.text == "" || lead.used && !lead.name:
		return lead.used && !lead.room || m.next(i+1).used || c.end <= c.first+2 && m.verbless(c) && !m.hasKind(c, media)
	// "It was the big storm", and "the class with the quiz"
	case lead.is(copula):
		return m.prev(start-1).is(frame) && !m.prev(start-1).is(third) && (start < first || m.next(i+1).text != "")
	default:
		return lead.is(on, of, before, after, from, ordinal, count) || lead.key == "at" || lead.key == "as" || m.prev(start-1).is(event) && lead.is(during)
	}
}

var noNoun = regexp.MustCompile(`(?:ly|[^e]ed|ful|ous|[ai]ble|less)$`)

// ofCalendar reports whether the token at i is a word by which occasions are told apart: "the first lesson of the year", "the night of the storm".
func (m *message) ofCalendar(i int) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	switch {
	case t.is(ordinal, previous, recent, count):
		return follows.is(event, dayPart, on, count) || follows.text == "" && !lead.is(at) && !t.is(count) || t.key == "one" && lead.is(determiner, article)
	case t.is(period) || t.meaning[unit] >= 86400 && len(t.text) > 1:
		return lead.is(determiner, count, few, ordinal, previous) && !m.lasting(i) || m.prev(i-1).is(determiner) && follows.text == "" || follows.is(of, ago, before, after)
	case t.is(dayPart):
		return (lead.key == "that" || follows.is(of, before, after, writer, meanwhile)) && lead.is(determiner, count) && !m.prev(i-1).is(in)
	case t.is(daysAgo): // "tomorrow", unless for a call
		return t.meaning[daysAgo] >= 0 || !m.hasKind(m.clauseAt(i), aside, errand, writer)
	case t.key == "every" || t.key == "both" || t.key == "each" || t.key == "different":
		return follows.is(event, dayPart, timeWord) || follows.meaning[unit] == 86400
	case t.key == "since":
		return follows.text == "" || follows.is(conjunction)
	case t.is(before) && t.meaning[later] == 0:
		return lead.is(event, count, timeWord) || follows.is(determiner, article) && !m.next(i+2).is(position)
	}
	return t.meaning[later] < 0 || t.is(ago) && t.key != "back"
}

// onlyDay reports whether a day is the trouble's whatever its clause tells of: there is no other, and it is a meeting's or leads up to the time in its sentence.
func (m *message) onlyDay(d *day, near bool) bool {
	return (m.next(d.end).is(event) || near && !m.prev(d.first-1).is(says, reports)) &&
		!slices.ContainsFunc(m.days, func(other *day) bool { return !other.orName && !other.sameAs(d) })
}

// touchesAcrossComma reports whether a day and a time stand side by side: "on Sunday, 19:44".
func (m *message) touchesAcrossComma(d *day, o *option) bool {
	return d.end == o.first && m.tokens[o.first].pause <= comma
}

// tellsOfNow reports whether a clause is in the present tense, so that its day may be one to come: "my exam is on Friday".
func (m *message) tellsOfNow(c extent) bool {
	return slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool {
		return slices.Contains([]string{"is", "are", "have", "has", "will", "need"}, t.key) || strings.HasPrefix(t.key, "i have")
	})
}

// strayWithDay returns a word by which the clause that gives the day tells of something else than the trouble or the meeting.
func (m *message) strayWithDay(c extent, o *option) string {
	near := m.tokens[c.first].sentence == m.tokens[o.first].sentence
	headed := near && m.hasColon(c.first, c.end-1) && m.tokens[c.end-1].used && !m.hasKind(c, aside)
	if headed || m.troubleIn(c) >= 0 || m.onlyNews(c) || m.hasRoom(c) && !m.hasKind(c, well) {
		return ""
	}
	for i := c.first; i < c.end; i++ {
		switch t := &m.tokens[i]; {
		case t.is(says) && !t.is(loses) && m.prev(i).is(writer): // "as I said on Monday"
			return t.text
		case m.frames(i), m.modifies(i, o), t.is(event, attends, joined, during, media, manner):
		case t.is(reports) && m.next(i+1).key == "about" && i+3 == c.end:
		// "I wish to complain about the class on Saturday"
		case t.is(plea) && m.hasKind(c, complains) && m.hasKind(extent{i, c.end}, event):
		case m.hasKind(extent{c.first, i}, event) && !t.is(well), near && m.nominal(i) && !m.personal(c):
		default:
			return t.text
		}
	}
	return ""
}

// explainsDay reports whether the text says what another day than the trouble's is of.
func (m *message) explainsDay(d, stated *day, o *option) bool {
	c, sentence := m.clauseOf(d.extent), m.tokens[o.first].sentence
	// "Sunday and Monday were fine"
	if c.end == d.end && m.next(c.end).key == "and" && m.token(c.end+1).used {
		c.end = m.clauseAt(c.end).end
	}
	switch {
	// "It was the day before, actually"
	case m.token(c.end).is(correction) && m.token(c.end+1).pause >= stop && m.token(c.end).pause < stop:
		return false
	// A correction comes after what it corrects.
	case m.prev(d.first).is(denies), m.prev(d.first-1).is(denies) && m.tokens[d.first].pause <= colon, d.first < stated.first && m.tokens[stated.first].sentence == sentence:
		return true
	// "But I am writing about Sunday"
	case m.prev(d.first).key == "about" && m.hasKind(c, writer) && !m.hasKind(c, denies, irregular) && d.first > stated.first:
		return false
	// "Two days before I wrote"
	case d.vague() && d.end > d.first+1 && m.tokens[d.first].sentence == sentence:
		return false
	// "I wrote this on Monday" would move "last night".
	case len(stated.back) > 0 && len(d.back) == 0 && !m.hasKind(c, trouble, well) && m.prev(d.first).key != "by" &&
		slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool { return t.key == "this" }):
		return false
	}
	// "I had the same on Sunday" and "mine was on Sunday" take the time over.
	if m.corrects(d.first) || !m.hasKind(c, well) && slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool { return t.is(sameThing) }) {
		return false
	}
	// So does "I got it on Saturday".
	if m.token(d.first-1).is(on) && m.prev(d.first-1).key == "it" && m.hasKind(c, writer) && m.hasKind(c, loses, says) && !m.hasKind(c, errand, aside, too, again) {
		return false
	}
	// "The stream was Sunday" and "I attended on Sunday" tell of nothing but the meeting.
	return !every(c, func(i int) bool {
		t := &m.tokens[i]
		return m.frames(i) || t.is(event, postscript, media, suffers, attends) && !t.is(trouble, fails, joined) || t.unknown() && strings.HasSuffix(t.key, "ly")
	})
}

// movesDay returns a word that counts from the day that the ticket names: "the previous Sunday", "Monday a week ago".
func (m *message) movesDay(o *option) string {
	for _, d := range m.days {
		// "Sunday Pilates" was taken for a name, and is none.
		if m.dayAsFirstName(d) && !m.token(d.end).name && !m.tokens[d.first].signature {
			return m.quote(d.extent)
		}
	}
	for _, d := range o.days {
		for _, i := range [...]int{d.first - 1, d.end, d.end + 1} {
			t := m.token(i)
			if len(d.dates) == 0 && !t.used && t.clause == m.tokens[d.first].clause && (t.is(period, ago) && t.key != "back" || t.meaning[unit] >= 7*86400 || t.is(previous) && i < d.first) {
				return t.text
			}
		}
	}
	return ""
}

// dayInName returns a word that was read as the day, and stands as a part of the person's name: "friday okon".
func (m *message) dayInName(o *option, p *Person) string {
	for _, d := range o.days {
		t := &m.tokens[d.first]
		// "Okon, Friday" has the word once, and "Friday Okon, Friday" twice.
		once := !slices.ContainsFunc(m.days, func(other *day) bool { return other != d && m.tokens[other.first].key == t.key })
		beside := m.next(d.end).name || m.prev(d.first).name || once && (m.token(d.first-1).name || m.token(d.end).name)
		if t.is(weekday) && slices.Contains(strings.Fields(keyOf(p.Name)), t.key) && beside {
			return t.text
		}
	}
	return ""
}

// otherToday returns a day other than today on which the words may have been said, if the person was there shortly before it.
func (m *message) otherToday(o *option, today time.Time, stays []clock.Span) *day {
	afterStay := func(d time.Time) bool {
		return slices.ContainsFunc(stays, clock.Span{From: d.UnixMilli() - 7*oneDay, To: d.UnixMilli() + 2*oneDay}.Overlaps)
	}
	for _, d := range m.days {
		if days := d.on(today); m.datesText(d, o) && !slices.ContainsFunc(days, today.Equal) && slices.ContainsFunc(days, afterStay) {
			return d
		}
	}
	return nil
}

// datesText reports whether the trouble's day may count from another: "Anna wrote on Monday: yesterday ...".
func (m *message) datesText(d *day, o *option) bool {
	t, lead := &m.tokens[d.first], m.prev(d.first)
	counted := o.relative || slices.ContainsFunc(o.days, func(d *day) bool { return len(d.back) > 0 })
	switch {
	case t.signature:
		return len(d.dates) > 0 && (counted || o.instant == 0 && len(o.days) == 0)
	// "Created: 3 Jan", below the text
	case counted && (len(d.dates) > 0 || len(m.days) > 1 || o.relative) && lead.labels && lead.is(errand, filed):
		return true
	case !counted || d.orName || d.first > o.first:
		return false
	case len(d.back) == 0 && m.hasColon(d.end-1, d.end+1): // "Monday morning: ..."
		return true
	case slices.Contains(o.days, d):
		return false
	}
	return len(d.back) == 0 && len(d.weekdays) < 2 && !m.hasKind(m.clauseOf(d.extent), writer, denies, trouble) && !lead.is(to) ||
		t.sentence == m.tokens[o.first].sentence && lead.is(reports) && !m.prev(d.first-1).is(writer)
}
