package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// When is what a ticket says of the time. Which instant that is can depend on when the person was in the room.
type When struct {
	// options are the times that it gives for the trouble, and asides the others, which are only offered.
	options, asides []option
	// days and part are the day and the part of it, for a ticket with no time of day.
	days []*day
	part int

	// untimed says why the ticket has no time that can be used, if it has none.
	untimed string
	// source is the message that gives the time, and newer and older are the rest of its thread.
	source       *message
	newer, older []*message
	// signs show where its writer is.
	signs []sign
	// sent is the time in the mail's header, which its days count from.
	sent *option
	// newestSent is that of the thread's newest message.
	newestSent *option
}

// option is a moment with all that the rest of the message says of it.
type option struct {
	*moment
	typed string
	// minutes from midnight: two if it may be morning or evening.
	minutes []int
	part    int
	days    []*day
	// stamped says that it is in digits, right beside a date in digits, and so on that very day.
	stamped bool
	// zones are those that it may be in. The agent's own is one of them unless the text gives this time's.
	zones   []Zone
	ownZone bool
}

// readTimes reads all that the message says of times, days and zones.
func (m *message) readTimes() {
	m.takeDates()
	m.takeMoments()
	m.takeDays()
	m.takeOpenEnds()
	m.takeZones()
}

// troubled returns the moments that are likeliest to be the trouble's. Beside one in the trouble's clause, that is only a bare one in its sentence.
func (m *message) troubled() []*moment {
	best := roleFaint
	for _, o := range m.moments {
		best = max(best, o.role)
	}
	found := slices.DeleteFunc(slices.Clone(m.moments), func(o *moment) bool {
		beside := func(firm *moment) bool {
			return firm.role == roleFirm && m.tokens[firm.first].sentence == m.tokens[o.first].sentence
		}
		return o.role < best && (o.role < rolePlain || !m.bare(m.clauseOf(o.extent)) || !slices.ContainsFunc(m.moments, beside))
	})
	// In "22 minutes in (6:22pm)", the clock says what the rough words mean.
	if len(found) == 2 && found[0].doubt != "" && found[0].clock == nil && found[1].doubt == "" && m.tokens[found[1].first].opener == '(' {
		return found[1:]
	}
	return found
}

// readWhen returns the time of a thread, and which of its messages gives it: the newest that has a time or a day.
// "It froze again last night" is not about the time in the mail that it quotes.
func readWhen(thread []*message) (w When, source int) {
	for _, m := range thread {
		m.readTimes()
	}
	source = max(0, slices.IndexFunc(thread, func(m *message) bool { return len(m.troubled()) > 0 || len(m.daysOf(nil)) > 0 }))
	m := thread[source]
	w.source, w.newer, w.older, w.sent = m, thread[:source], thread[source+1:], readSent(m.sent)
	if m.sent == "" && !m.quoted {
		w.sent = m.takeFiling()
	}
	if source > 0 {
		w.newestSent = readSent(thread[0].sent)
	}
	if w.sent != nil && len(w.sent.zones) > 0 && w.sent.zones[0].Name != "UTC" {
		m.hints = append(m.hints, w.sent.zones...)
	}
	troubled := m.troubled()
	for _, o := range m.moments {
		if slices.Contains(troubled, o) {
			w.options = append(w.options, m.option(o))
		} else if !m.tokens[o.first].signature {
			w.asides = append(w.asides, m.option(o))
		}
	}
	w.days, w.part = m.daysOf(nil), m.partOf(nil, nil)
	w.untimed = w.whyUntimed()
	if w.untimed == "" {
		w.signs = whereabouts(thread, source)
	}
	return w, source
}

// readSent reads a Date header, in any of the forms that mail programs show.
func readSent(text string) *option {
	if text == "" {
		return nil
	}
	var m message
	m.setText(text)
	m.readTimes()
	if len(m.moments) != 1 {
		return nil
	}
	return m.asSent(m.moments[0], m.days)
}

// takeFiling takes out a form's line for when it was sent, "Submitted: 3 Jan 21:04", and returns it as a Date header's time.
// A form that has been added to, or that counts minutes back from a clock in an unknown zone, keeps the line, which then puts the day in doubt.
func (m *message) takeFiling() *option {
	if m.find(postscript, again, answer) != nil || len(m.moments) != 2 || slices.ContainsFunc(m.moments, func(o *moment) bool { return o.clock == nil }) {
		return nil
	}
	for i, o := range m.moments {
		label := o.first
		for m.token(label).pause != newLine && (m.token(label).used || m.token(label).is(at, on)) {
			label--
		}
		if !m.token(label).is(filed) || m.token(label).pause != newLine || m.token(o.end).pause != newLine && !m.token(o.end).zone {
			continue
		}
		inLine := func(d *day) bool { return d.first > label && d.first < o.first }
		sent := m.asSent(o, slices.DeleteFunc(slices.Clone(m.days), func(d *day) bool { return !inLine(d) }))
		if sent != nil {
			m.moments, m.days = slices.Delete(m.moments, i, i+1), slices.DeleteFunc(m.days, inLine)
		}
		return sent
	}
	return nil
}

// asSent returns a time of day as that of the writing, if one of its days is a date.
func (m *message) asSent(o *moment, days []*day) *option {
	if o.clock == nil || !slices.ContainsFunc(days, (*day).isDate) {
		return nil
	}
	sent := m.option(o)
	sent.days = days
	if sent.clock.half < 0 {
		sent.minutes = []int{sent.clock.hour*60 + sent.clock.minute}
	}
	return &sent
}

func (m *message) option(o *moment) option {
	base := o
	for base.anchor != nil {
		base = base.anchor
	}
	found := option{moment: o, typed: m.quote(o.extent), days: m.daysOf(o), zones: base.zones}
	found.stamped = hasDigit(found.typed) && slices.ContainsFunc(found.days, func(d *day) bool {
		return hasDigit(m.quote(d.extent)) && d.isDate() && (d.end <= o.first && o.first-d.end <= 1 || d.first >= o.end && d.first-o.end <= 2)
	})
	found.part = m.partOf(base, found.days)
	if o.clock != nil {
		found.minutes = o.clock.minutes(found.part)
	}
	if found.zones == nil {
		found.zones = m.zones
	}
	if found.zones == nil {
		found.ownZone, found.zones = true, slices.Clone(m.hints)
		for _, other := range m.moments {
			found.zones = append(found.zones, other.zones...)
		}
	}
	return found
}

// daysOf returns the days that go with a time: those of its clause, or else of its sentence, or else of the message.
func (m *message) daysOf(o *moment) []*day {
	circles := []func(*day) bool{
		func(d *day) bool { return d.role == roleFirm },
		func(d *day) bool { return d.role > roleAside },
	}
	if m.find(correction) != nil {
		circles = circles[1:]
	} else if o != nil {
		here, anchor := m.token(o.first), m.token(cmp.Or(o.anchor, o).first)
		circles = append([]func(*day) bool{
			func(d *day) bool { return m.token(d.first).clause == here.clause && d.role > roleAside },
			func(d *day) bool { return m.token(d.first).clause == anchor.clause && !d.orName && o.anchor != nil },
			func(d *day) bool {
				return m.token(d.first).sentence == here.sentence && d.role > roleAside && (m.bare(m.clauseOf(d.extent)) || d.role == roleFirm)
			},
			func(d *day) bool { return m.token(d.first).sentence == here.sentence && d.role > roleAside },
		}, circles...)
	}
	for _, within := range circles {
		var found []*day
		for i, d := range m.days {
			// A comma does not part "Sunday, 3 January".
			beside := i > 0 && within(m.days[i-1]) && m.adjoin(m.days[i-1], d) || i+1 < len(m.days) && within(m.days[i+1]) && m.adjoin(d, m.days[i+1])
			if within(d) || beside && d.role > roleAside {
				found = append(found, d)
			}
		}
		if found != nil {
			return found
		}
	}
	return nil
}

func (m *message) adjoin(a, b *day) bool {
	return b.first <= a.end+1 && m.tokens[a.first].sentence == m.tokens[b.first].sentence
}

// partOf returns the part of the day that stands nearest to a time, in its sentence or with its day, or 0.
func (m *message) partOf(o *moment, days []*day) (part int) {
	nearest := len(m.tokens)
	for i := range m.tokens {
		t := &m.tokens[i]
		if !t.is(dayPart) || t.signature || t.is(unit) && m.prev(i).is(count) {
			continue
		}
		if o == nil {
			return t.meaning[dayPart]
		}
		withDay := slices.ContainsFunc(days, func(d *day) bool { return d.first <= i && i <= d.end })
		ofOtherDay := !withDay && (t.is(daysAgo) || m.prev(i).is(daysAgo, weekday))
		if distance := max(o.first-i, i-o.end); distance < nearest && (withDay || t.sentence == m.tokens[o.first].sentence && !ofOtherDay) {
			nearest, part = distance, t.meaning[dayPart]
		}
	}
	return part
}

// whyUntimed returns why none of the ticket's times can be used, or "".
func (w *When) whyUntimed() string {
	m := w.source
	switch {
	case max(len(m.moments), len(m.days)) > maxMentions:
		return "The ticket gives too many times"
	case len(w.options) > 0:
	case len(w.asides) > 0:
		return fmt.Sprintf("%q does not seem to be the time of the trouble", w.asides[0].typed)
	default:
		return noTimeOfDay
	}
	for _, o := range w.options {
		if o.doubt != "" {
			return o.doubt
		}
		if word := m.ahead(&o); word != "" {
			return fmt.Sprintf("%q has not come yet", word)
		}
		if o.relative && len(o.days) > 0 && !slices.Equal(o.days[0].back, []int{0}) {
			return fmt.Sprintf("%q and %q do not go together", m.quote(o.days[0].extent), o.typed)
		}
	}
	return ""
}

// ahead returns the words that put a time after the ticket's writing: "tomorrow", "next Tuesday", "in two days".
// Such a time has no reading, so an episode at that hour of another day must not answer it.
func (m *message) ahead(o *option) string {
	for _, d := range o.days {
		if len(d.weekdays) > 0 && m.prev(d.first).is(coming) && m.prev(d.first-1).key != "the" {
			return m.quote(extent{d.first - 1, d.end})
		}
	}
	if len(o.days) > 0 || o.clock == nil {
		return ""
	}
	for i := range m.tokens {
		t, words := &m.tokens[i], extent{i, i + 1}
		d, isLength := m.durationAt(i + 1)
		switch {
		case t.meaning[daysAgo] < 0:
		// "Morgen" and "mañana" are the morning only beside a time in the morning.
		case t.is(orTomorrow) && (o.clock.half == 12 || o.clock.hour > 12):
		case t.key == "in" && isLength && d.length >= 24*time.Hour && m.token(d.end).is(at):
			words.end = d.end
		default:
			continue
		}
		// In "it froze at 20:14, tomorrow I have an exam", the day goes with something else.
		between := extent{min(words.end, o.end), max(i, o.first)}
		joins := every(between, func(j int) bool { return m.tokens[j].used || m.tokens[j].is(at) && m.frames(j) })
		if joins && t.sentence == m.tokens[o.first].sentence && (i < o.first || m.next(words.end).text == "" || t.clause == m.tokens[o.first].clause) {
			return m.quote(words)
		}
	}
	return ""
}
