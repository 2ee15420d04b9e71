package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
)

// stake is the part of a reading that a leftover may change.
type stake int8

const (
	stakeDay stake = iota
	stakeTime
	stakeZone
	stakeRoom
	// stakeNotRoom is a word after "not", which must not be the room.
	stakeNotRoom
	// stakeStart is a word for a meeting, which a round time may be the start of.
	stakeStart
	// stakeToday is the day that "yesterday" counts from.
	stakeToday
)

// leftover is a word that no reader has used, and that may change the reading. Most turn out to be the person's name
// or the room. For any other, the ticket is asked back if the person's stays leave a second answer open.
type leftover struct {
	word  string
	stake stake
	// zone is set for a place that we know, and day with stakeToday.
	zone Zone
	day  *day
}

// leftovers accounts for every unused token of the message that gives the trouble's time.
func (m *message) leftovers(o *option) (found []leftover) {
	byClock := !o.relative && o.instant == 0
	dayless := byClock && !slices.ContainsFunc(o.days, func(d *day) bool { return !d.orName })
	dayApart := byClock && !slices.ContainsFunc(o.days, func(d *day) bool { return m.tokens[d.first].sentence == m.tokens[o.first].sentence })
	strange := m.strange()
	for i := range m.tokens {
		t := &m.tokens[i]
		add := func(s stake) { found = append(found, leftover{word: t.text, stake: s}) }
		if lead := m.prev(i); lead.key == "not" || lead.is(roomLabel, in) && m.prev(i-1).key == "not" {
			add(stakeNotRoom)
		}
		if t.used {
			continue
		}
		if zone, end := m.placeFrom(i); zone != "" && byClock && o.ownZone && m.locates(extent{i, end}) {
			found = append(found, leftover{word: m.quote(extent{i, end}), stake: stakeZone, zone: Zone{Name: zone}})
		} else if zone == "" && byClock && o.ownZone && len(m.hints) == 0 && m.mayBePlace(i) {
			add(stakeTime)
		}
		if t.signature {
			continue
		}
		if byClock && m.mayMoveTime(i, o, strange) || m.mayMoveDay(i, o) {
			add(stakeTime)
		}
		if dayless && (strange && t.unknown() || m.mayBeDay(i, o)) || dayApart && m.speaksOfDays(i, o) {
			add(stakeDay)
		} else if dayless && m.opensRemark(i, o) {
			found = append(found, leftover{word: m.quote(extent{i, i + len(m.clause(t.clause))}), stake: stakeDay})
		}
		if t.is(event) && o.round() && o.lasts == 0 && o.shift == 0 {
			add(stakeStart)
		}
		if m.mayBeRoom(i, o) {
			add(stakeRoom)
		}
	}
	counted := o.relative || slices.ContainsFunc(o.days, func(d *day) bool { return len(d.back) > 0 })
	for _, d := range m.days {
		if d.orName && dayless {
			found = append(found, leftover{word: m.tokens[d.first].text, stake: stakeDay})
		} else if len(d.dates) > 0 && m.tokens[d.first].signature && (counted || dayless) || counted && !d.orName && !slices.Contains(o.days, d) && m.datesText(d, o) {
			found = append(found, leftover{word: m.quote(d.extent), stake: stakeToday, day: d})
		}
	}
	return found
}

// strange reports whether the message is in a language of which we know too few words to pass over any.
func (m *message) strange() bool {
	balance := 0
	for i := range m.tokens {
		if t := &m.tokens[i]; t.unknown() && (!capital(t.text) || allCapitals(t.text)) {
			balance++
		} else if t.meaning != nil {
			balance--
		}
	}
	return m.foreign || balance > 0
}

// locates reports whether the name of a place says where somebody is, unlike those of "French class" and "Sofia Rossi".
func (m *message) locates(e extent) bool {
	follows := m.next(e.end)
	return (!m.cased || !small(m.tokens[e.first].text)) && !follows.is(event, presenter) && (!follows.unknown() || !capital(follows.text)) || m.prev(e.first).is(in)
}

// mayBePlace reports whether the token at i is a word that we do not know, where a place would stand.
func (m *message) mayBePlace(i int) bool {
	t, lead := &m.tokens[i], m.prev(i)
	return t.unknown() && (lead.is(livesIn) || lead.is(in) && !lead.is(label) && (capital(t.text) || !m.cased && !m.foreign) && !t.signature && !m.acts(i) && !m.next(i+1).is(event))
}

// acts reports whether the words from i are somebody who does or has something, as in "at 20:14 Mark Jensen froze".
func (m *message) acts(i int) bool {
	for end := i + 3; i < end && m.token(i).unknown() && capital(m.token(i).text); i++ {
		if follows := m.next(i + 1); m.token(i).owns || follows.is(trouble, says, reports, loses, presents) || follows.key == "was" || follows.key == "is" {
			return true
		}
	}
	return false
}

// beside returns the unused tokens on either side of an extent, looking past its day, its zone and the words that lead up to it.
func (m *message) beside(e extent) (left, right int) {
	for left = e.first - 1; m.token(left+1).pause <= space && (m.token(left).used || m.token(left).is(at, on)); {
		left--
	}
	for right = e.end; m.token(right).pause <= space && m.token(right).used; {
		right++
	}
	return left, right
}

// mayMoveTime reports whether the token at i stands where a zone or a qualifier would: "20:14 finsk tid", "kwart voor 8".
func (m *message) mayMoveTime(i int, o *option, strange bool) bool {
	t := &m.tokens[i]
	left, right := o.left, o.right
	switch {
	case t.key == "or": // "7 or 8pm"
		_, before := m.prev(i).number(2)
		_, after := m.next(i + 1).number(2)
		return i == left && before || i == right && after
	case !t.unknown() || o.clock == nil || m.acts(i):
		return false
	// "The frozen picture cleared at 20:30"
	case i == left && i < o.first-1 && m.cased && !strange && small(t.text) && m.prev(i).is(media, trouble) && m.inTroubleClause(i) && !m.clauseHas(i, trouble):
		return !strings.HasSuffix(t.key, "ly")
	case i == right:
		alone := m.next(i+1).text == ""
		return t.pause <= space && (strange || !small(t.text) || i == o.end && (alone || !m.cased || o.clock.minute == 0)) || o.ownZone && (t.opener == '(' || t.opener == ',' && alone && capital(t.text))
	case i == right+1 && t.pause == space:
		return strange && m.token(right).pause == space && capital(t.text) && !m.token(right).is(grammar) && !m.token(right).is(roomLabel, greeting, signOff)
	}
	return i == o.first-1 && m.token(o.first).pause <= space && o.clock.minute == 0
}

// mayMoveDay reports whether the token at i counts from the day that the ticket names: "the previous Sunday", "Monday a week ago".
func (m *message) mayMoveDay(i int, o *option) bool {
	t := &m.tokens[i]
	return (t.is(previous, period, ago) && t.key != "back" || t.meaning[unit] >= 7*86400) && slices.ContainsFunc(o.days, func(d *day) bool {
		return len(d.dates) == 0 && m.tokens[d.first].clause == t.clause && (i == d.first-1 || i >= d.end && i <= d.end+1 && !t.is(previous))
	})
}

// speaksOfDays reports whether the token at i is a word of the calendar: "the first lesson of the year", "the night of the storm".
func (m *message) speaksOfDays(i int, o *option) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	inSentence := t.sentence == m.tokens[o.first].sentence
	switch {
	case t.is(ordinal, previous, recent) && follows.is(event, dayPart, on), t.key == "since" && (follows.text == "" || follows.is(conjunction)):
		return true
	case t.is(period, dayPart) || t.meaning[unit] >= 86400:
		return lead.is(determiner, count, few) && !m.prev(i-1).is(in, forWord) && !lead.is(forWord) && (inSentence || lead.is(determiner)) || inSentence && !t.is(dayPart) && !lead.is(article)
	}
	return inSentence && (t.is(daysAgo) || t.meaning[later] < 0 || t.is(ago, before, previous, recent) && t.key != "back" && !lead.is(grammar))
}

// opensRemark reports whether the token at i opens a clause of the time's sentence that tells of nothing that we know.
func (m *message) opensRemark(i int, o *option) bool {
	t := &m.tokens[i]
	if t.sentence != m.tokens[o.first].sentence || m.token(i-1).clause == t.clause {
		return false
	}
	clause := m.clause(t.clause)
	return !has(clause, trouble, media, suffers, aside, errand, figure, perceives, presents, says, reports, greeting, signOff, intro, here, label, writer, others) &&
		!slices.ContainsFunc(clause, func(t token) bool { return t.used }) &&
		slices.ContainsFunc(clause, func(t token) bool {
			return isNumber(t.text) && len(t.text) <= 2 || t.unknown() && small(t.text) && m.cased && !strings.Contains(t.text, "-")
		})
}

// mayBeDay reports whether the token at i may name the day of a time that has none.
func (m *message) mayBeDay(i int, o *option) bool {
	t, here, lead, follows := &m.tokens[i], &m.tokens[o.first], m.prev(i), m.next(i+1)
	left, right := o.left, o.right
	inSentence := t.sentence == here.sentence
	switch {
	case isNumber(t.text):
		// A number that counts or measures nothing, and is too short to be a room.
		counts := small(follows.text) && len(follows.text) > 1 && !follows.used && !follows.is(at, on) || follows.is(figure, unit) || lead.is(figure) || lead.unknown() && small(lead.text) || t.piece || m.token(i+1).piece
		return inSentence && len(t.text) <= 2 && t.pause != colon && !counts
	case hasDigit(t.text):
		return i == o.first-1 && here.pause == space || i == o.end && t.pause == space
	case i == o.first-1 && t.pause > space && here.pause == space && capital(t.text) && len(t.text) == 2 && !t.is(at): // "So 20:20"
		return true
	case !t.unknown() || !inSentence && i != left:
		return false
	}
	field := t.pause > space && follows.text == "" && inSentence
	return field || lead.is(on) || lead.is(determiner) && m.prev(i-1).is(on) && t.clause == here.clause || i == right && t.pause <= space && !capital(t.text) ||
		i == left && inSentence && (!capital(t.text) && (i == o.first-1 || m.token(i-1).used) || i == o.first-1 || t.pause > space)
}

// mayBeRoom reports whether the token at i is a word that we do not know, where a room's name would stand.
func (m *message) mayBeRoom(i int, o *option) bool {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	if lead.is(determiner) {
		lead = m.prev(i - 1)
	}
	field := t.pause > space && t.sentence == m.tokens[o.first].sentence && (capital(follows.text) || !m.cased && follows.unknown()) && !m.acts(i)
	return t.unknown() && (capital(t.text) || !m.cased) && !t.owns && (field || follows.is(event) || lead.key == "in" || lead.key == "during")
}

// datesText reports whether a day that is not the trouble's may be the one on which the words were said: "Anna wrote on Monday: yesterday ...".
func (m *message) datesText(d *day, o *option) bool {
	return !d.vague() && len(d.back) == 0 && len(d.weekdays) < 2 && d.first < o.first && !has(m.clause(m.tokens[d.first].clause), writer, denies, trouble) ||
		d.first < o.first && m.tokens[d.first].sentence == m.tokens[o.first].sentence && m.prev(d.first).is(reports) && !m.prev(d.first-1).is(writer)
}

// unexplained returns why a ticket that reads as one span must be asked back all the same, and the times to offer.
func (r *Reading) unexplained(p *Person, t *Times, stays []clock.Span, read Span) (why string, offers []Span) {
	known := " " + keyOf(strings.Join([]string{p.Name, p.Participant, r.Room, r.named(p)}, " ")) + " "
	unknown := func(part string) bool { return !strings.Contains(known, " "+part+" ") }
	inRoom := func(fits func(room string) bool) bool {
		return slices.ContainsFunc(p.Stays, func(s Stay) bool { return s.Overlaps(read.Span) && fits(keyOf(cmp.Or(r.Room, s.Room))) })
	}
	anyDay := sync.OnceValue(func() []Span { return t.offers(stays, true) })
	for _, l := range t.leftovers {
		if l.stake == stakeNotRoom && inRoom(func(room string) bool { return room == keyOf(l.word) }) {
			return fmt.Sprintf("The ticket says that the room was not %s", l.word), t.offers(stays, false)
		}
		if honorific.MatchString(l.word) || !slices.ContainsFunc(strings.Fields(keyOf(l.word)), unknown) {
			continue
		}
		switch l.stake {
		case stakeTime:
			return fmt.Sprintf("%q was not understood, and may change the time or its zone", l.word), t.offers(stays, false)
		case stakeRoom:
			if r.Room == "" && !inRoom(func(room string) bool { return strings.Contains(room, keyOf(l.word)) }) {
				return fmt.Sprintf("%q may name a room, and none is called so", l.word), []Span{read}
			}
		case stakeDay:
			if all := anyDay(); len(all) > 1 {
				return fmt.Sprintf("%q was not understood, and may name a day. %s was in the room at that time on several", l.word, p.label()), all
			}
		case stakeZone:
			there := t.options[0]
			there.ownZone, there.zones = false, []Zone{l.zone}
			if other, _ := t.spans(&there, stays, false); len(other) > 0 && !other[0].Overlaps(read.Span) {
				return fmt.Sprintf("The time may be that of %s", l.word), append([]Span{read}, other...)
			}
		case stakeStart:
			if slices.ContainsFunc(merge(stays), func(s clock.Span) bool {
				return read.Overlaps(clock.Span{From: s.From - punctual, To: s.From + punctual})
			}) {
				return fmt.Sprintf("%q may be when the %s began", t.options[0].typed, l.word), t.offers(stays, false)
			}
		case stakeToday:
			if today := calendarDay(t.written); !slices.ContainsFunc(l.day.on(today), today.Equal) {
				return fmt.Sprintf("The ticket may count its days from %q", l.word), anyDay()
			}
		}
	}
	return "", nil
}
