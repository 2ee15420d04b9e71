package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
)

// When is what a ticket says of the time. Which instant that is can depend on when the person was in the room.
type When struct {
	// options are the times that it gives for the trouble, and asides the others, which are only offered.
	options, asides []option
	// days and part are the day and the part of it, for a ticket with no time of day.
	days []*day
	part int

	// timeDoubt and dayDoubt say why the agent has to be asked.
	timeDoubt, dayDoubt string
	// source is the message that gives the time, and signs show where its writer is.
	source *message
	signs  []sign
	// sent is the time in the mail's header, which its days count from.
	sent *option
}

// option is a moment with all that the rest of the message says of it.
type option struct {
	*moment
	typed string
	// left and right are the unused tokens beside it.
	left, right int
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
func (m *message) readTimes() (unknownZone string) {
	m.takeDates()
	m.takeMoments()
	m.takeDays()
	return m.takeZones()
}

// troubled returns the moments that may be the trouble's.
func (m *message) troubled() []*moment {
	best := roleFaint
	if slices.ContainsFunc(m.moments, func(o *moment) bool { return o.role > roleFaint }) {
		best = rolePlain
	}
	firm := slices.ContainsFunc(m.moments, func(o *moment) bool { return o.role == roleFirm })
	return slices.DeleteFunc(slices.Clone(m.moments), func(o *moment) bool {
		return o.role < best || firm && o.role == rolePlain && !m.bare(m.clauseOf(o.extent))
	})
}

// readWhen returns the time of a thread, and which of its messages gives it: the newest that has one.
func readWhen(thread []*message) (w When, source int) {
	unknownZones := make([]string, len(thread))
	for i, m := range thread {
		unknownZones[i] = m.readTimes()
	}
	source = max(0, slices.IndexFunc(thread, func(m *message) bool { return len(m.troubled()) > 0 }))
	m := thread[source]
	if w.sent = readSent(m.sent); m.sent == "" && !m.quoted {
		w.sent = m.takeFiling()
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
	w.timeDoubt = m.timeDoubt(&w, unknownZones[source])
	if w.timeDoubt == "" && slices.ContainsFunc(thread[:source], (*message).amends) {
		w.timeDoubt = "A newer mail may change the time of the mail that it quotes"
	}
	w.dayDoubt = cmp.Or(m.dayDoubt(&w), threadDoubt(thread, source, &w))
	if len(w.options) > 0 {
		if w.source = m; w.options[0].offAnyClock() {
			w.signs = whereabouts(thread, source)
		} else {
			w.signs = m.signsBesideZones()
		}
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
	if m.readTimes(); len(m.moments) != 1 || m.moments[0].clock == nil {
		return nil
	}
	return m.asSent(m.moments[0], m.days)
}

// asSent returns a time of day as that of the writing, if one of its days is a date.
func (m *message) asSent(o *moment, days []*day) *option {
	sent := m.option(o)
	if sent.days = days; !slices.ContainsFunc(days, func(d *day) bool { return len(d.dates) > 0 }) {
		return nil
	}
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
	found.left, found.right = m.beside(o.extent)
	found.stamped = hasDigit(found.typed) && slices.ContainsFunc(found.days, func(d *day) bool {
		return hasDigit(m.quote(d.extent)) && len(d.dates) > 0 && m.touches(d, &found)
	})
	if found.part = m.partOf(base, found.days); o.clock != nil {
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

func (m *message) timeDoubt(w *When, unknownZone string) string {
	switch {
	case max(len(m.moments), len(m.days)) > maxMentions:
		return "The ticket gives too many times"
	case len(w.options) > 0:
	case len(w.asides) > 0:
		return fmt.Sprintf("%q does not seem to be the time of the trouble", w.asides[0].typed)
	default:
		return "The ticket gives no time of day"
	}
	if unknownZone != "" {
		return fmt.Sprintf("%q is not a time zone that is known here", unknownZone)
	}
	for _, o := range w.options {
		if o.doubt != "" {
			return o.doubt
		}
		if o.relative && len(o.days) > 0 && !slices.Equal(o.days[0].back, []int{0}) {
			return fmt.Sprintf("%q and %q do not go together", m.quote(o.days[0].extent), o.typed)
		}
		if i := slices.IndexFunc(w.asides, m.mayBeNow); o.relative && i >= 0 {
			return fmt.Sprintf("%q may count from %q", o.typed, w.asides[i].typed)
		}
	}
	return ""
}

// mayBeNow reports whether a time that is not the trouble's may be that of the writing, as a chat's stamps are.
func (m *message) mayBeNow(o option) bool {
	return (o.clock != nil || o.relative && has(m.clause(m.tokens[o.first].clause), reports, says)) && m.prev(o.first).key != "since" && !has(m.clause(m.tokens[o.first].clause), joined, starts, event)
}

func (m *message) dayDoubt(w *When) string {
	for _, o := range w.options {
		for _, d := range m.days {
			typed, chosen := m.quote(d.extent), slices.Contains(o.days, d)
			lead := m.prev(d.first).key
			ahead := lead == "by" || lead == "next" || lead == "until" || lead == "till" || slices.Equal(d.back, []int{0}) && lead != "not" && !m.clauseHas(d.first, well)
			switch {
			case chosen && d.invalid:
				return fmt.Sprintf("%q is not a date", typed)
			case d.orName, o.relative, o.instant != 0:
			case chosen && d.vague() && !slices.ContainsFunc(o.days, func(d *day) bool { return len(d.dates) > 0 }):
				return fmt.Sprintf("%q does not say which day", typed)
			case len(o.days) == 0 && !ahead && !m.tokens[d.first].signature:
				return fmt.Sprintf("%q may or may not be the day of the trouble", typed)
			// "It froze on Friday. It happened again at 20:14."
			case chosen && m.tokens[d.first].sentence < m.tokens[o.first].sentence && slices.ContainsFunc(m.tokens, func(t token) bool { return t.is(again) && t.clause == m.tokens[o.first].clause }):
				return fmt.Sprintf("%q may or may not be the day of the trouble", typed)
			case !chosen && len(o.days) > 0 && !d.sameAs(o.days[0]) && (d.role == roleFirm && d.first < o.days[0].first || m.touches(d, &o)):
				return fmt.Sprintf("The ticket gives two days, %q and %q", typed, m.quote(o.days[0].extent))
			}
		}
		if t := m.find(month); t != nil && !t.is(alsoName) && len(o.days) == 0 {
			return fmt.Sprintf("%q does not say which day", t.text)
		}
		counts := o.relative || !slices.ContainsFunc(o.days, func(d *day) bool { return len(d.dates) > 0 })
		if counts && w.sent == nil && (m.quoted || m.sent != "") {
			return "The quoted mail does not say on which day it was written"
		}
	}
	return ""
}

// touches reports whether no more than a word such as "at" or "on" parts a day from a time.
func (m *message) touches(d *day, o *option) bool {
	return o.left < d.first && d.end <= o.right || d.first == o.right+1 && m.next(o.right).is(on)
}

func (d *day) sameAs(other *day) bool {
	return slices.Equal(d.dates, other.dates) && slices.Equal(d.back, other.back) && slices.Equal(d.weekdays, other.weekdays)
}

// amends reports whether a message with no time of its own has any word for a time, a place or a mistake.
func (m *message) amends() bool {
	return len(m.zones)+len(m.hints) > 0 && !m.tokens[len(m.tokens)-1].signature || m.find(unit) != nil || m.find(correction, clockTalk, zoneTalk, later, livesIn) != nil ||
		slices.ContainsFunc(m.tokens, func(t token) bool { return t.is(retracts) && !t.is(grammar, postscript) && !t.signature }) ||
		slices.ContainsFunc(m.moments, func(o *moment) bool { return o.shifted != 0 })
}

// mayAmend reports whether a day in a newer message may be meant for the mail that it quotes, whatever it is said to be of.
func (m *message) mayAmend(d *day) bool { return !d.orName && !m.tokens[d.first].signature }

// threadDoubt notices a newer message that speaks of another occasion, and an older one that has the day.
func threadDoubt(thread []*message, source int, w *When) string {
	for i, m := range thread {
		days := m.daysOf(nil)
		switch {
		case i < source && (slices.ContainsFunc(m.days, m.mayAmend) || m.find(trouble, happens, event) != nil && m.find(again, just, too) != nil):
			return "The newest mail gives no time, and may be about another one than the mail that it quotes"
		case i > source && len(days) > 0 && len(w.options) > 0 && len(w.options[0].days) == 0 && !w.options[0].relative:
			return fmt.Sprintf("%q, in a quoted mail, may or may not be the day of the trouble", m.quote(days[0].extent))
		}
	}
	return ""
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
