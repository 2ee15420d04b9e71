package ticketparse

import (
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
)

// "Since 20:00" and "until 20:30" give one end of a trouble. The few minutes around that end may well have no episode.

// takeOpenEnds marks the times from which a trouble went on, and those until which it did.
func (m *message) takeOpenEnds() {
	for _, o := range m.moments {
		// In "I have been watching since 20:00, and it just froze", the other time is the trouble's.
		hasRival := slices.ContainsFunc(m.moments, func(other *moment) bool { return other != o && other.role > roleAside })
		if c := m.clauseOf(o.extent); hasRival && m.ledBy(o, since) && !m.affirmsTrouble(c) {
			// To deny anything but a trouble, as in "it does not work", is to tell of one.
			o.role, o.maybeOnset = roleAside, o.role > roleAside || m.saysNo(c) && m.troubleIn(c) < 0
		}
		open := o.role > roleAside && o.lasts == 0 && o.length == 0
		o.goesOn = open && (m.ledBy(o, since) || m.everSince(o) || m.runsOn(o))
		// "It was fine until 19:30" gives the trouble's start.
		c := m.clauseOf(o.extent)
		o.ends = open && !o.goesOn && !hasRival && m.ledBy(o, to) && m.troubleIn(extent{c.first, o.first}) >= 0 && !m.saysNo(c) && !m.hasKind(c, well, unit, length)
	}
}

// runsOn reports whether the words after a time leave the trouble no end: "from 20:20 onwards", "from 20:30 until I left".
func (m *message) runsOn(o *moment) bool {
	follows := m.next(o.end)
	noClockFollows := follows.is(to) && len(m.moments) == 1 || follows.key == "on" && m.next(o.end+1).text == ""
	return strings.HasPrefix(follows.key, "onward") || noClockFollows && m.ledBy(o, from)
}

// affirmsTrouble reports whether a clause tells of a trouble, and not of the time without one: "I haven't had a freeze", "the first freeze".
func (m *message) affirmsTrouble(c extent) bool {
	return m.troubleIn(c) >= 0 && !m.saysNo(c) && !slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool {
		return t.is(justNow) || strings.HasPrefix(t.key, "first")
	})
}

var negations = []string{"havent", "hasnt", "hadnt", "doesnt", "dont", "didnt", "isnt", "arent", "no", "nothing", "never", "without"}

// saysNo reports whether a clause denies what it tells of, with "not" or in another way.
func (m *message) saysNo(c extent) bool {
	return m.negated(c) || slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool {
		return slices.Contains(negations, t.key)
	})
}

// ledBy reports whether a word of some kinds leads up to a time, as in "since 8 January at about 20:00".
// Only a day, and words that tell of nothing, may stand between them.
func (m *message) ledBy(o *moment, kinds ...kind) bool {
	for i := o.first - 1; i > o.first-longestClause && m.token(i).sentence == m.tokens[o.first].sentence; i-- {
		if m.tokens[i].is(kinds...) {
			return true
		}
		ofOtherTime := slices.ContainsFunc(m.moments, func(other *moment) bool { return other.end == i+1 })
		if t := &m.tokens[i]; ofOtherTime || t.is(trouble, roomLabel) || !t.used && !t.is(at, on, of, from, to, daysAgo, weekday, dayPart, determiner, frame, just, after, before, recent) {
			return false
		}
	}
	return false
}

// everSince reports whether the trouble is told of after a time with "since" or "since then", with no other time between.
func (m *message) everSince(o *moment) bool {
	for i := o.end; i < len(m.tokens) && !slices.ContainsFunc(m.moments, func(other *moment) bool { return other.first == i }); i++ {
		if m.tokens[i].key == "since" && (m.next(i+1).text == "" || m.next(i+1).is(then)) && (m.prev(i).key == "ever" || m.troubleIn(m.clauseAt(i)) >= 0) {
			return true
		}
	}
	return false
}

// mayBeOneEnd reports whether a time may be only the start or the end of the trouble, in a wording that is not known.
// That takes a word in its sentence that nothing has read, or a verb for something that goes on.
func (m *message) mayBeOneEnd(o *option) bool {
	sentence := m.sentenceOf(o.extent)
	goingOn := slices.ContainsFunc(m.tokens[sentence.first:sentence.end], func(t token) bool { return t.is(trouble) && strings.HasSuffix(t.key, "ing") })
	return o.clock != nil && o.lasts == 0 && o.length == 0 && (goingOn || m.beyondComplaint(sentence) != "")
}

// onward lengthens a span to the end of the person's stays or the time of writing, as far as one verdict reaches.
// For somebody who came later than that, it begins with their stay.
func (t *Times) onward(span clock.Span, stays []clock.Span) clock.Span {
	rest := clock.Span{From: span.From, To: min(span.From+hoursSearched*hour, t.written.UnixMilli())}
	stays = slices.DeleteFunc(merge(stays), func(stay clock.Span) bool { return stay.Intersect(rest).Empty() })
	if len(stays) > 0 && stays[0].From >= span.From+hour {
		span.From = stays[0].From / minute * minute
	}
	reach := clock.Span{From: span.From, To: min(span.From+hour, t.written.UnixMilli())}
	for _, stay := range stays {
		if there := stay.Intersect(reach); !there.Empty() {
			span.To = max(span.To, (there.To+minute-1)/minute*minute)
		}
	}
	return span
}

// backward lengthens a span to the start of the person's stay, as far as one verdict reaches.
func backward(span clock.Span, stays []clock.Span) clock.Span {
	for _, stay := range merge(stays) {
		if stay.Overlaps(span) {
			span.From = min(span.From, max(stay.From/minute*minute, span.To-hour))
		}
	}
	return span
}

// openHours returns the person's hours on the side of a stated span on which the text gives its trouble no end, the nearest first.
func (l *listing) openHours(o *option, stated Span) []Span {
	var open clock.Span
	switch m := l.text; {
	case o.lasts > 0 || o.length > 0:
	case m.ledBy(o.moment, to):
		open = clock.Span{From: stated.From - hoursSearched*hour, To: stated.From}
	case o.goesOn:
		open = clock.Span{From: stated.To, To: l.written.UnixMilli()}
	case m.ledBy(o.moment, from), m.hasKind(m.clauseOf(o.extent), starts, repeated):
		open = clock.Span{From: stated.To, To: min(stated.To+hoursSearched*hour, l.written.UnixMilli())}
	}
	var stays []clock.Span
	for _, stay := range l.stays {
		stays = append(stays, stay.Intersect(open))
	}
	hours := l.cutIntoHours(merge(slices.DeleteFunc(stays, clock.Span.Empty)), []Span{stated})
	return hours[:min(len(hours), maxChoices)]
}
