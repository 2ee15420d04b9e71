package ticketparse

import (
	"regexp"
	"slices"
	"strings"
)

// A reading must account for each day and each time in the text. The functions here find those that it leaves unused, or
// that contradict it.

var (
	fileName = regexp.MustCompile(`^[^@]{4,}\.\pL\w{1,3}$`)
	// datesInWords finds those in the names of files and in links: with the year first, or with it last.
	datesInWords    = regexp.MustCompile(`(?:^|\D)(?:(20[2-4]\d)[-_./]?(\d\d)[-_./]?(\d\d)|(\d\d)[-_./]?(\d\d)[-_./]?((?:20)?\d\d)(?:\D|$))`)
	clockInWord     = regexp.MustCompile(`[0-2]\d[-_.]?[0-5]\d[-_.]?[0-5]\d`)
	lettersOrDigits = regexp.MustCompile(`\pL+|\d+`)
)

// hiddenDays returns the days within the names of files and within links, such as IMG_20270102.jpg.
func (m *message) hiddenDays() (found []*day) {
	names := 0
	for i := 0; i < len(m.tokens) && names < maxMentions; i++ {
		t := &m.tokens[i]
		if !webAddress.MatchString(t.text) && (t.used || !fileName.MatchString(t.text) && !strings.Contains(t.text, "_")) {
			continue
		}
		names++
		for _, d := range daysWithin(t.text) {
			d.extent = extent{i, i + 1}
			found = append(found, d)
		}
	}
	return found
}

func daysWithin(word string) []*day {
	spelt := fieldOf(strings.Join(lettersOrDigits.FindAllString(word, -1), " "))
	spelt.takeDates()
	spelt.takeDays()
	switch g := datesInWords.FindStringSubmatch(word); {
	case g == nil:
	case g[1] != "":
		spelt.days = append(spelt.days, dated(extent{}, date{number(g[1]), number(g[2]), number(g[3])}))
	default:
		first, second, year := number(g[4]), number(g[5]), fullYear(g[6])
		spelt.days = append(spelt.days, dated(extent{}, date{year, second, first}, date{year, first, second}, date{fullYear(g[4]), second, number(g[6])}))
	}
	return slices.DeleteFunc(spelt.days, (*day).vague)
}

// onDay returns what an option would mean on another day.
func (l *listing) onDay(o *option, d *day) []Span {
	then := *o
	then.days = []*day{d}
	return l.spans(&then, l.stays, false)
}

// leavesADay reports whether the text has a day that neither goes with its time nor is part of a name.
func (l *listing) leavesADay() bool {
	return len(l.options) > 0 && slices.ContainsFunc(l.text.days, func(d *day) bool {
		return !slices.Contains(l.options[0].days, d) && !l.text.tokens[d.first].name
	})
}

// unusedSpans returns what the ticket would mean with each day and each time that it mentions, and that no stated reading uses.
// Only one of which it says that all was well is left out.
func (l *listing) unusedSpans(o *option) (spans []Span) {
	m := l.text
	cleared := func(e extent) bool {
		return m.hasKind(m.clauseOf(e), well) && !m.saysNo(m.clauseOf(e)) || m.prev(e.first).key == "not"
	}
	for _, d := range m.days {
		if !slices.Contains(o.days, d) && !d.vague() && !m.tokens[d.first].name && !cleared(d.extent) {
			spans = append(spans, l.onDay(o, d)...)
		}
	}
	var onward []Span
	for i := range l.asides {
		if other := &l.asides[i]; (other.role > roleAside || other.maybeOnset) && !cleared(other.extent) {
			spans, onward = append(spans, l.spans(other, l.stays, false)...), append(onward, l.sinceOnset(other)...)
		}
	}
	return append(slices.DeleteFunc(spans, func(s Span) bool {
		return slices.ContainsFunc(l.spansStated, func(stated Span) bool { return stated.Overlaps(s.Span) })
	}), onward...)
}

// sinceOnset returns the time since an option, if a trouble may have begun then. That is no other reading if the likeliest one lies within it.
func (l *listing) sinceOnset(o *option) []Span {
	if !o.maybeOnset || len(l.spansStated) == 0 {
		return nil
	}
	since, onset := *o, *o.moment
	since.moment, onset.goesOn = &onset, true
	return slices.DeleteFunc(l.spans(&since, l.stays, false), func(s Span) bool { return s.Overlaps(l.spansStated[0].Span) })
}

// partsFromTrouble returns an unread word of the time's clause, by which the time is that of something else than the trouble.
func (m *message) partsFromTrouble(o *option) string {
	c := m.clauseOf(o.extent)
	told := m.troubleIn(c)
	frozeElsewhere := m.hasKind(extent{0, c.first}, freezes) || m.hasKind(extent{c.end, len(m.tokens)}, freezes)
	for i := c.first; i < c.end; i++ {
		t := &m.tokens[i]
		switch {
		case t.used, o.shifted != 0:
			continue
		// "It didn't freeze at 20:14"
		case i < told && (t.key == "didnt" || t.key == "dont" || t.key == "never"), t.key == "nothing" && m.next(i+1).is(outdated):
			// "It froze like the one at 19:20", and "the freezing was over at 20:30"
		case told >= 0 && i > told && i < o.first && m.turnsToOther(i):
		case m.frames(i), !frozeElsewhere, m.hasKind(c, media, instance), m.hasRoom(c) && told >= 0:
			continue
		// The freeze is told in another clause, so whatever this one names has the time: "doorbell at 20:33", "my router crashed at 19:05".
		case i < o.first && (t.unknown() && len(t.key) > 1 || t.is(position) || t.is(filler) && m.prev(i).is(determiner)):
		// "Start time 20:10" may be the meeting's.
		case t.is(starts) && told < 0 && (m.prev(i).key != "it" || m.find(event) != nil):
		default:
			continue
		}
		return t.text
	}
	return ""
}

// turnsToOther reports whether the word at token i turns from the trouble to an earlier one, or to its end.
func (m *message) turnsToOther(i int) bool {
	t, lead := &m.tokens[i], m.prev(i)
	earlier := t.is(previous) && !m.next(i+1).is(media) || lead.key == "the" && t.key == "one"
	return earlier || t.is(bound) && lead.is(copula)
}

// unreadMinutes returns a word that may be the minutes of a whole hour, as in "las ocho y cuarenta". Few numbers are listed in other languages than English.
func (m *message) unreadMinutes(o *option) string {
	if !m.foreign || !o.round() || anyClock.MatchString(o.typed) {
		return ""
	}
	// A word or two link the minutes to the hour, on either side of it.
	for i := o.first - 3; i <= o.end+1; i++ {
		if _, isCount := m.token(i).number(2); isCount {
			return m.tokens[i].text
		}
	}
	if link, t := m.next(o.end), m.next(o.end+1); t.unknown() && (link.is(conjunction) || link.unknown()) {
		return t.text
	}
	return ""
}

// contradictsPart returns the part of the day that a time cannot be in, as in "yesterday morning at 20:05".
func (m *message) contradictsPart(o *option) string {
	const leeway = 2 * 60
	within := func(minutes int) bool {
		from, to := hoursOf[o.part][0]*60-leeway, hoursOf[o.part][1]*60+leeway
		return minutes >= from && minutes < to || minutes+24*60 < to
	}
	if o.clock == nil || slices.ContainsFunc(o.minutes, within) {
		return ""
	}
	c := m.clauseOf(o.extent)
	for _, t := range m.tokens[c.first:c.end] {
		if t.meaning[dayPart] == o.part {
			return t.text
		}
	}
	return ""
}

// stepsFromDay reports whether a day in another clause than the time's is only one that the text counts from, or one on
// which the writer was not there: "I missed Monday's class, and the one before froze".
func (m *message) stepsFromDay(d *day, o *option) bool {
	c, own := m.clauseOf(d.extent), m.clauseOf(o.extent)
	if m.troubleIn(c) < 0 && (m.negated(c) || m.hasKind(c, fails) && m.hasKind(c, attends, joined)) {
		return true
	}
	for i := min(d.end, own.first); i < max(c.first, own.end); i++ {
		t, follows := &m.tokens[i], m.next(i+1)
		picks := t.is(previous, recent, ordinal) && (follows.is(event, dayPart) || follows.key == "one")
		counts := t.is(before, after, later, previous) && (m.prev(i).is(event, dayPart) || m.prev(i).key == "one")
		if !t.used && (picks || counts) {
			return true
		}
	}
	return false
}
