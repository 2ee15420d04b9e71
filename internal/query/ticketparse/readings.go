package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

const (
	// daysWeighed is how many of the days on which the person was there at the ticket's time are weighed, unless the text points to more.
	daysWeighed = 8
	// hoursSearched is how many hours of a person's stays are searched for episodes. Each costs as much as a dozen tickets.
	hoursSearched = 6
	// nearby is how far, in ms, from a ticket's time an episode makes "no fault" a question.
	nearby = 15 * minute
	// othersWeighed is how many of the other people whom a ticket names are looked at before it gets "no fault".
	othersWeighed = 3
)

// listing is one person's readings in the making.
type listing struct {
	*Times
	split  *Split
	person *Person
	stays  []clock.Span
	// text is the time's message, with the names and the room marked.
	text *message

	spansStated []Span
	guessed     []Span
	doubt       string
	untied      bool
}

// readings lists what the ticket may mean for one person. If unheard, their open stays count for as long as they may have lasted.
func (r *Split) readings(p *Person, t *Times, unheard bool) *Readings {
	l := &listing{Times: t, split: r, person: p, stays: t.presence(p, unheard), text: r.marked(t.source, p)}
	rs := &Readings{person: p.Candidate, complainant: p, text: l.text, times: t, doubt: t.untimed}
	plain := len(t.newer)+len(t.older) == 0 && t.source.sender == "" && t.source.locations == nil && l.text.plain() && !l.leavesADay()
	if t.untimed == "" {
		l.stateTimes()
		if !plain {
			l.stateRivals()
		}
		l.stateOpenDay(plain)
		if !plain {
			l.doubtAssumptions(&t.options[0])
		}
		rs.stated, rs.guessed, rs.doubt, rs.untied = l.inRooms(l.spansStated), l.guessed, l.doubt, l.untied
		if len(rs.stated) > len(l.spansStated) {
			rs.Doubt(cmp.Or(p.Name, p.Participant) + " was in more than one room then")
		}
		o := &t.options[0]
		// A trouble that has gone on since a time lasts up to the writing, so it is not that of an earlier day.
		if !plain && len(o.days) == 0 && len(rs.stated) == 1 && !o.goesOn {
			rs.implied = l.inRooms(l.otherDays(o))
		}
		if !plain {
			rs.remote, rs.countsBack = l.remote, o.relative
			rs.unused, rs.leftOver = l.inRooms(l.unusedSpans(o)), l.leftOver(o)
			rs.roomAside, rs.leftOpen = l.mayMoveRoom(), l.leftOpen(o)
		}
	}
	rs.stays, rs.followUp = l.inRooms(t.hours(l.stays, l.spansStated)), l.followUp()
	for i, stay := range l.stays {
		rs.presence = append(rs.presence, Reading{Room: cmp.Or(r.Room, p.Stays[i].Room), Span: Span{Span: stay}})
	}
	rs.absent = len(rs.stated) == 0 && (t.untimed == "" || len(t.present([]Person{*p}, unheard)) == 0)
	if rs.absent {
		rs.doubt, rs.remote = l.absence(), l.remote
	} else if stay := l.wholeStay(plain); stay != nil {
		rs.stated, rs.doubt = stay, ""
	}
	return rs
}

// state adds the spans that are no stated one's near neighbour, and notes why if there are any.
func (l *listing) state(spans []Span, format string, args ...any) {
	for _, s := range spans {
		if !slices.ContainsFunc(l.spansStated, func(known Span) bool { return known.Overlaps(s.Span) }) {
			l.spansStated, l.doubt = append(l.spansStated, s), cmp.Or(l.doubt, fmt.Sprintf(format, args...))
		}
	}
}

// guess is state for times that the text does not spell out. Among a dozen zones, one may well have an episode by chance.
func (l *listing) guess(spans []Span, format string, args ...any) {
	known := len(l.spansStated)
	l.state(spans, format, args...)
	l.guessed = append(l.guessed, l.spansStated[known:]...)
}

// stateTimes states the times that the text gives for the trouble. Two within a few minutes are one.
func (l *listing) stateTimes() {
	var cover clock.Span
	each := true
	for i := range l.options {
		spans := l.spans(&l.options[i], l.stays, false)
		each = each && len(spans) == 1
		for _, s := range spans {
			l.spansStated, cover = addSpan(l.spansStated, s), cover.Cover(s.Span)
		}
	}
	switch first := &l.options[0]; {
	case each && (len(l.spansStated) == 1 || cover.Length() <= oneOccasion):
		l.spansStated = []Span{{cover, l.spansStated[0].Zone}}
	case len(l.options) > 1:
		l.doubt = fmt.Sprintf("The ticket gives two times, %q and %q", first.typed, l.options[1].typed)
	case len(l.spansStated) > 1:
		l.doubt = fmt.Sprintf("%q may mean %s or %s, and %s was in the room at both", first.typed, l.spansStated[0], l.spansStated[1], l.person.label())
	}
}

// stateRivals states what the rest of the text points to: another time, another day, another day of writing, or another zone.
func (l *listing) stateRivals() {
	m, o := l.text, &l.options[0]
	if word := cmp.Or(l.amended(), m.untied(o, l.stays, l.spansStated)); word != "" {
		l.untied, l.doubt = true, cmp.Or(l.doubt, fmt.Sprintf("%q may not be the time of the trouble, because of %q", o.typed, word))
	}
	if word := m.otherRoom(l.split.Room == ""); word != "" {
		l.doubt = cmp.Or(l.doubt, fmt.Sprintf("The ticket may be about another room, because of %q", word))
	}
	for i := range l.asides {
		other := &l.asides[i]
		if !m.explains(other.moment, o) {
			l.state(l.spans(other, l.stays, false), "The ticket gives two times, %q and %q", o.typed, other.typed)
		}
		// "3 minutes ago" may count from a chat's stamp, or from the time of a call.
		if o.relative && other.role == roleAside && !m.next(other.end).is(present) && !m.hasKind(m.clauseOf(other.extent), joined, starts, event) && m.prev(other.first).key != "since" {
			from, then := *other, *other.moment
			from.moment, then.shift, then.before, then.after = &then, then.shift+o.shift, o.before, o.after
			l.doubt = cmp.Or(l.doubt, fmt.Sprintf("%q may count from %q", o.typed, other.typed))
			l.state(l.spans(&from, l.stays, false), "")
		}
	}
	for _, d := range m.days {
		if slices.Contains(o.days, d) && !m.stampsText(d, o) || m.tokens[d.first].name {
			continue
		}
		if m.rivals(d, o) {
			l.state(l.onDay(o, d), "%q may or may not be the day of the trouble", m.quote(d.extent))
		}
		if m.stampsText(d, o) {
			counted := l.countedFrom(d, o)
			// If the text fits no stay when it is counted from the ticket's own day, the stamp has no rival.
			if len(l.spansStated) == 0 && len(counted) == 1 && d.isDate() {
				l.spansStated = counted
			}
			l.state(counted, "The ticket may count its days from %q", m.quote(d.extent))
		}
	}
	for _, d := range m.hiddenDays() {
		l.state(l.onDay(o, d), "%q may have the day of the trouble", m.quote(d.extent))
	}
	l.stateZones(o)
}

// countedFrom returns what "yesterday" or "an hour ago" means if the text was written on another day.
func (l *listing) countedFrom(d *day, o *option) (found []Span) {
	today, there := calendarDay(l.written), *o
	there.days = slices.DeleteFunc(slices.Clone(o.days), func(other *day) bool { return !other.counted() || other == d })
	for _, written := range d.on(today) {
		if then := *l.Times; written.Before(today) {
			// It may have been written at any time of that day.
			then.written = time.Date(written.Year(), written.Month(), written.Day(), 23, 59, 0, 0, l.written.Location())
			if o.relative {
				l.doubt = cmp.Or(l.doubt, fmt.Sprintf("%q may count from %q", o.typed, l.text.quote(d.extent)))
				return nil
			}
			found = append(found, then.spans(&there, l.stays, false)...)
		}
	}
	return found
}

// stateZones states the time as the clocks show it where the writer seems to be.
func (l *listing) stateZones(o *option) {
	if o.clock == nil {
		return
	}
	if word := l.text.unknownZone; word != "" {
		l.doubt = cmp.Or(l.doubt, fmt.Sprintf("%q is not a time zone that is known here", word))
		l.guess(l.inZones(o, everyZone), "")
	}
	local := func(z Zone) bool { return l.isLocal(o, z) }
	signs := slices.DeleteFunc(slices.Clone(l.signs), func(s sign) bool {
		word := l.text.token(s.word)
		return word.room || word.name || !o.ownZone && !l.text.besideZone(s.word)
	})
	located := o.ownZone && (len(l.text.hints) > 0 || slices.ContainsFunc(signs, func(s sign) bool { return slices.ContainsFunc(s.zones, local) }))
	for _, s := range signs {
		switch {
		case s.zones == nil && !located:
			l.guess(l.inZones(o, everyZone), "%q may be in another time zone", s.typed)
		case s.zones == nil, slices.ContainsFunc(s.zones, local):
		case len(s.zones) == 1:
			l.state(l.inZones(o, s.zones), "The time may be that of %s", s.typed)
		default:
			l.guess(l.inZones(o, s.zones), "%s has several time zones", s.typed)
		}
	}
}

// isLocal reports whether a zone's clocks showed the same as those that an option is read by.
func (l *listing) isLocal(o *option, z Zone) bool {
	_, there := l.written.In(l.zones[z]).Zone()
	return slices.ContainsFunc(l.zonesOf(o), func(zone *time.Location) bool { _, here := l.written.In(zone).Zone(); return here == there })
}

// inZones returns what an option means in some zones, the nearest to its own first.
func (l *listing) inZones(o *option, zones []Zone) []Span {
	there := *o
	there.ownZone, there.zones = false, zones
	spans := l.spans(&there, l.stays, false)
	if len(l.spansStated) > 0 {
		nearestFirst(spans, l.spansStated[0])
	}
	return spans
}

// stateOpenDay states the time on each day of the person's stays, if the text points to a day and does not say which.
func (l *listing) stateOpenDay(plain bool) {
	o := &l.options[0]
	for _, d := range o.days {
		typed := l.text.quote(d.extent)
		// The stays alone cannot settle a day that is wrong or unknown, as they may not reach back to it.
		switch {
		case d.invalid:
			l.doubt = cmp.Or(l.doubt, fmt.Sprintf("%q is not a date", typed))
		case d.vague() && !slices.ContainsFunc(o.days, (*day).isDate), !l.agree(o.days):
			l.doubt = cmp.Or(l.doubt, fmt.Sprintf("%q does not say which day", typed))
		// "Friday Okon, 23:30" may name no day.
		case len(l.text.days) > 1 || !slices.Contains(strings.Fields(keyOf(l.person.Name)), keyOf(typed)):
			continue
		}
		l.state(l.spans(o, l.stays, true), "%q may be a day or a name", typed)
	}
	if word := l.movesDay(l.text, o); word != "" && !plain {
		l.state(l.spans(o, l.stays, true), "%s was in the room at that time on several days, and %q may point to another", l.person.label(), word)
	}
}

// agree reports whether some mentions can be of one day.
func (t *Times) agree(mentions []*day) bool {
	days := namedDays(mentions, calendarDay(t.written))
	return !slices.ContainsFunc(mentions, func(d *day) bool { return !d.vague() && len(days) > 0 && !d.allows(days[0], calendarDay(t.written)) })
}

// otherDays returns the ticket's time on the latest days on which the person was there then, but for those that are stated.
func (l *listing) otherDays(o *option) []Span {
	spans := l.spans(o, l.stays, true)
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Compare(b.From, a.From) })
	return slices.DeleteFunc(spans[:min(len(spans), daysWeighed)], l.isStated)
}

// otherDaysAndZones returns the ticket's time in every zone on each day of the person's stays, the nearest to its own first.
func (l *listing) otherDaysAndZones(o *option) []Span {
	anywhere := *o
	anywhere.ownZone, anywhere.zones = false, everyZone
	spans := l.spans(&anywhere, l.stays, true)
	if len(l.spansStated) > 0 {
		nearestFirst(spans, l.spansStated[0])
	}
	return spans[:min(len(spans), MaxJudged)]
}

func (l *listing) isStated(s Span) bool {
	return slices.ContainsFunc(l.spansStated, func(stated Span) bool { return stated.Span == s.Span })
}

// remote lists what the ticket would mean if any one of its parts were misunderstood: the length, the person, the time, the day or the zone.
func (l *listing) remote() (found []Reading) {
	if len(l.options) == 0 || l.untimed != "" {
		return nil
	}
	o := &l.options[0]
	var spans []Span
	for _, s := range l.spansStated[:min(len(l.spansStated), 1)] {
		wider := min(nearby, (hour-s.Length())/2/minute*minute)
		found = l.inRooms([]Span{{s.Widen(wider, wider), s.Zone}})
		if length := l.text.unreadLength(); length > wider {
			spans = append(spans, Span{clock.Span{From: s.From, To: min(s.To+length, s.From+hour)}, s.Zone})
		}
		spans = append(spans, l.openHours(o, s)...)
		others := keep(l.person.company, func(p *Person) bool {
			return p.Participant != l.person.Participant && slices.ContainsFunc(l.presence(p, false), s.Overlaps)
		})
		for _, p := range others[:min(len(others), othersWeighed)] {
			found = append(found, l.split.inRooms(&p, l.presence(&p, false), []Span{s})...)
		}
	}
	for i := range l.asides {
		spans = append(spans, l.spans(&l.asides[i], l.stays, false)...)
	}
	// A time whose own clause does not tell of the trouble may be that of anything else.
	if l.text.troubleIn(l.text.clauseOf(o.extent)) < 0 || l.text.mayBeOneEnd(o) {
		hours := l.hours(l.stays, l.spansStated)
		spans = append(spans, hours[:min(len(hours), hoursSearched/2)]...)
	}
	spans = slices.Concat(spans, l.otherDays(o), l.inZones(o, everyZone))
	// A ticket that names no day may mean any, and a word that is left over may change both the day and the zone.
	if o.clock != nil && (len(o.days) == 0 || l.leftOver(o) != "") {
		spans = append(spans, l.otherDaysAndZones(o)...)
	}
	return append(found, l.inRooms(slices.DeleteFunc(spans, l.isStated))...)
}

// Elsewhere returns the readings in the other rooms that a person was in then. p has their stays in all rooms.
func (t *Times) Elsewhere(readings []Reading, p *Person) []Reading {
	spans := make([]Span, len(readings))
	for i, r := range readings {
		spans[i] = r.Span
	}
	p.Candidate = readings[0].Person
	return slices.DeleteFunc((&Split{}).inRooms(p, t.presence(p, false), spans), func(r Reading) bool { return slices.ContainsFunc(readings, r.same) })
}

func (l *listing) inRooms(spans []Span) []Reading { return l.split.inRooms(l.person, l.stays, spans) }

// inRooms returns the spans as readings, once for each room that the person was in then. stays are the spans of their Stays.
func (r *Split) inRooms(p *Person, stays []clock.Span, spans []Span) (found []Reading) {
	for _, s := range spans {
		for i, stay := range stays {
			reading := Reading{cmp.Or(r.Room, p.Stays[i].Room), p.Candidate, s}
			if stay.Overlaps(s.Span) && !slices.ContainsFunc(found, reading.same) {
				found = append(found, reading)
			}
		}
	}
	return found
}

// absence says when a person who was not there at the ticket's time last was, which shows up a wrong zone.
func (l *listing) absence() string {
	last := slices.MaxFunc(l.person.Stays, func(a, b Stay) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	given, where, there := "on that day", "room "+l.split.Room, "there"
	if l.split.Room == "" {
		where, there = "any room", "in room "+last.Room+" on"
	}
	if len(l.options) > 0 {
		given = fmt.Sprintf("at the time given (%s, %s)", l.options[0].typed, l.zonesOf(&l.options[0])[0])
	}
	counsel := "Check the time and its zone."
	if made := l.text.recognised(nil); slices.Contains(made, verdict.OfFailedJoin) || slices.Contains(made, verdict.OfBeingDropped) {
		counsel = "That fits their complaint. The reports do not measure attempts to join that did not get as far as the room, so give no all-clear, and look in the platform's log for those."
	}
	return fmt.Sprintf("%s was not in %s %s. They were last %s %s. %s", l.person.label(), where, given, there, Span{last.Span, l.written.Location()}, counsel)
}
