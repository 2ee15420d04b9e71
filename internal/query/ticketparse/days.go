package ticketparse

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/name"
)

// day is one day that a message mentions. At most one of its forms is set; with none, it cannot be worked out.
type day struct {
	extent
	role role

	dates    []date // two if day and month can be read either way round
	back     []int  // so many days ago
	weekdays []time.Weekday
	// last marks "last Monday", which on a Tuesday may be eight days ago.
	last bool
	// invalid marks a date that no calendar has.
	invalid bool
	// orName says that it may be part of the person's name instead, as in Sun Li.
	orName bool
}

// date has 0 for a year or a month that is the latest that fits.
type date struct{ year, month, day int }

var numericDate = regexp.MustCompile(`^(?:(\d{4})[-/.](\d\d?)[-/.](\d\d?)|(\d\d?)([-/.])(\d\d?)[-/.](\d{4}|\d\d)|(\d\d?)(/)(\d\d?))$`)

// takeDates reads the dates, before their numbers can be taken for times.
func (m *message) takeDates() { m.takeEach(m.numericDateAt, m.writtenDateAt, m.dayOfEventAt) }

// takeDays reads the other days.
func (m *message) takeDays() {
	m.takeEach(m.daysAgoAt, m.dayWordAt, m.dayOfMonthAt)
	slices.SortFunc(m.days, func(a, b *day) int { return a.first - b.first })
	for _, d := range m.days {
		d.role = min(d.role, m.roleOfDay(d))
	}
}

func (m *message) takeEach(readers ...func(int) *day) {
	for i := 0; i < len(m.tokens) && len(m.days) <= maxMentions; i++ {
		for _, read := range readers {
			if m.tokens[i].used {
				break
			}
			if found := read(i); found != nil {
				m.use(found.extent)
				m.days = append(m.days, found)
			}
		}
	}
}

func dated(e extent, dates ...date) *day {
	dates = slices.Compact(slices.DeleteFunc(dates, func(d date) bool { return !d.valid() }))
	return &day{extent: e, role: roleFirm, dates: dates, invalid: len(dates) == 0}
}

var dottedDay = regexp.MustCompile(`^(\d\d?)\.(\d\d?)$`)

func (m *message) numericDateAt(i int) *day {
	t, e := &m.tokens[i], extent{i, i + 1}
	if !hasDigit(t.text) || m.prev(i).is(figure) || m.next(i+1).is(figure, unit) && !m.next(i+1).is(dayPart) {
		return nil
	}
	clockBeside := func(at int) bool {
		return anyClock.MatchString(m.token(at).text) || m.token(at+1).is(meridiem, oclock) || m.token(at).is(weekday)
	}
	beside := clockBeside(i+1) || m.token(i+1).is(at) && clockBeside(i+2) || clockBeside(i-1) || m.token(i-1).is(meridiem)
	if short := dottedDay.FindStringSubmatch(t.text); short != nil {
		// Without a time beside it, "20.01." is a time at the end of a sentence.
		if found := dated(e, date{0, number(short[2]), number(short[1])}); !found.invalid && !m.prev(i).is(at) && (m.prev(i).is(on) || beside && !m.token(i-1).is(weekday) || t.dotted && beside) {
			return found
		}
		return nil
	}
	if len(t.text) == 8 && isNumber(t.text) && beside && t.text[:2] == "20" {
		return dated(e, date{number(t.text[:4]), number(t.text[4:6]), number(t.text[6:])})
	}
	g := numericDate.FindStringSubmatch(t.text)
	switch {
	case g == nil:
		// "01-03" is cut in two, like the "10-15" of a range.
		if second := m.token(i + 1); !t.piece && second.piece && !m.token(i+2).piece && len(t.text) == 2 && isNumber(t.text+second.text) && (t.text[0] == '0' || second.text[0] == '0' || m.prev(i).is(on)) {
			if found := dated(extent{i, i + 2}, date{0, number(second.text), number(t.text)}, date{0, number(t.text), number(second.text)}); !found.invalid {
				return found
			}
		}
		return nil
	case g[1] != "":
		return dated(e, date{number(g[1]), number(g[2]), number(g[3])})
	case g[5] == ".":
		return dated(e, date{fullYear(g[7]), number(g[6]), number(g[4])})
	case g[5] != "":
		return dated(e, date{fullYear(g[7]), number(g[6]), number(g[4])}, date{fullYear(g[7]), number(g[4]), number(g[6])})
	}
	found := dated(e, date{0, number(g[10]), number(g[8])}, date{0, number(g[8]), number(g[10])})
	share := m.next(i+1).is(of, determiner, article) // "1/2 the picture"
	switch {
	case found.invalid || t.text == "24/7":
		return nil
	case m.prev(i).is(on, weekday) && !m.next(i+1).is(of):
	case share && !beside:
		return nil
	case share, !beside && (t.pause <= space || m.next(i+1).text != ""):
		found.role = roleAside
	}
	return found
}

func fullYear(digits string) int {
	if len(digits) == 2 {
		return 2000 + number(digits)
	}
	return number(digits)
}

// dayNumberAt reads "3", "3rd" or "third". marked says that it was one of the last two.
func (m *message) dayNumberAt(i int) (n, end int, marked, ok bool) {
	t := m.token(i)
	if tens := t.meaning[count]; tens >= 20 && m.token(i+1).is(ordinal) {
		return tens + m.token(i + 1).meaning[ordinal], i + 2, true, true
	}
	if t.is(ordinal) {
		return t.meaning[ordinal], i + 1, true, !t.used
	}
	n, ok = t.number(2)
	if !ok || !isNumber(t.text) {
		return 0, 0, false, false
	}
	if m.token(i+1).piece && inAnyLanguage(m.token(i+1).key, nth) {
		return n, i + 2, true, true
	}
	return n, i + 1, false, true
}

// writtenDateAt reads "4 Jan", "the 4th of January 2027", "Jan 4" and "02-Jan-27".
func (m *message) writtenDateAt(i int) *day {
	joins := func(at int) bool { return m.token(at).pause <= space || m.token(at).piece }
	var d date
	n, end, _, ok := m.dayNumberAt(i)
	if ok {
		if m.next(end).is(of) {
			end++
		}
		t, follows := m.token(end), m.next(end+1)
		// In "12 May Chen", May is a person, and in "12 may be" a verb.
		beforeSurname := follows.unknown() && capital(follows.text)
		isPerson := t.is(alsoName) && t.key != "jan" && beforeSurname && end == i+1
		isVerb := t.text == "may" && follows.is(grammar) && !follows.is(at)
		if !t.is(month) || !joins(end) || isPerson || isVerb {
			return nil
		}
		d, end = date{0, m.token(end).meaning[month], n}, end+1
	} else {
		first := i + 1
		if m.next(first).key == "the" {
			first++
		}
		// In "Jan 8 pm", Jan is a person.
		n, end, _, ok = m.dayNumberAt(first)
		if !m.tokens[i].is(month) || !ok || !joins(first) || m.next(end).is(meridiem, unit, oclock, ish) {
			return nil
		}
		d = date{0, m.tokens[i].meaning[month], n}
	}
	if m.next(end).is(of) && m.foreign {
		end++
	}
	// Other numbers cannot be one of this service's years, and may be rooms.
	t := m.token(end)
	attached := isNumber(t.text) && !t.used && t.pause <= comma
	whole, short := len(t.text) == 4 && t.text >= "2020" && t.text < "2050", len(t.text) == 2 && t.piece
	if attached && (whole || short) && !m.next(end+1).is(oclock) {
		d.year, end = fullYear(t.text), end+1
	}
	return dated(extent{i, end}, d)
}

// daysAgoAt reads "3 days ago". Weeks and "a few days" are no day in particular.
func (m *message) daysAgoAt(i int) *day {
	first := i
	if m.tokens[i].is(agoFirst) {
		first++
	}
	d, ok := m.durationAt(first)
	if !ok || d.length < 24*time.Hour || first == i && !m.next(d.end).is(ago, before, after, later) {
		return nil
	}
	found := &day{extent: extent{i, d.end}, role: roleFirm}
	if first == i {
		found.end++
	}
	if days := int(d.length / (24 * time.Hour)); !d.vague && m.token(d.end - 1).meaning[unit] == 86400 && (first > i || m.token(d.end).is(ago)) {
		for more := range min(int(d.spread/(24*time.Hour)), 7) + 1 {
			found.back = append(found.back, days+more)
		}
	}
	return found
}

func (m *message) dayWordAt(i int) *day {
	t := &m.tokens[i]
	found := &day{extent: extent{i, i + 1}, role: roleFirm}
	switch {
	// "The Saturday before"
	case t.is(daysAgo, weekday) && (t.owns && m.next(i+1).is(daysAgo) || m.next(i+1).is(before) && m.next(i+2).text == ""):
		found.end++
	case t.is(daysAgo):
		found.back = []int{t.meaning[daysAgo]}
		if t.meaning[daysAgo] < 0 {
			return nil
		}
	case t.is(holiday):
		found.dates = []date{{0, t.meaning[holiday] / 100, t.meaning[holiday] % 100}}
	case t.is(weekend):
		found.weekdays = []time.Weekday{time.Saturday, time.Sunday}
	case t.is(weekday):
		return m.weekdayAt(i)
	case t.is(someDay):
	case t.unknown() && len(daysNear(t.key)) > 0:
		// Alone it may be a name, as Munday is, and "on Mondays" is no day in particular.
		near := daysNear(t.key)
		meant := m.prev(i).is(on, recent) && !strings.HasSuffix(t.key, "s") || m.next(i+1).is(event) && small(t.text) && !m.prev(i).is(on)
		switch {
		case !meant || len(near) > 1:
			found.orName = true
		case near[0] == "yesterday":
			found.back = []int{1}
		default:
			found.weekdays = []time.Weekday{time.Weekday(slices.Index(dayNames, near[0]))}
		}
	default:
		return nil
	}
	return found
}

func (m *message) weekdayAt(i int) *day {
	t, lead, follows := &m.tokens[i], m.prev(i), m.next(i+1)
	// "Mon-Fri" and "Monday to Friday" are opening hours.
	for end := i + 1; end <= i+2; end++ {
		if last := m.token(end); last.is(weekday) && (last.pause == dash && end == i+1 || follows.is(to) && end == i+2) && (last.meaning[weekday]-t.meaning[weekday]+7)%7 > 2 {
			m.use(extent{i, end + 1})
			return nil
		}
	}
	found := &day{extent: extent{i, i + 1}, role: roleFirm, weekdays: []time.Weekday{time.Weekday(t.meaning[weekday])}, last: lead.is(recent)}
	// "Sunday Okafor" stands by itself as a name does. Thursday and Saturday are hardly ever given as names.
	given := found.weekdays[0] != time.Thursday && found.weekdays[0] != time.Saturday
	firstName := given && (t.pause > space || lead.is(label, intro, signOff)) && properCase(t.text) && follows.unknown() && properCase(follows.text) && m.next(i+2).text == ""
	if !t.is(alsoName) && !firstName || lead.is(on, recent) {
		return found
	}
	switch {
	case follows.unknown() && capital(follows.text) || lead.unknown() && capital(lead.text) && m.zoneAt(i-1, true) == nil && t.pause == space:
		found.role, found.orName = roleAside, true
	case (small(t.text) || !m.cased) && t.pause != colon && (lead.is(writer, determiner, conjunction, just) || lead.is(grammar) && !follows.used && !follows.is(at, dayPart)):
		return nil // "I sat there"
	}
	return found
}

// dayNames begins in the order of time.Weekday.
var dayNames = []string{"sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "yesterday"}

// daysNear returns the names of days that a word is a slip away from.
func daysNear(key string) (near []string) {
	for _, day := range dayNames {
		if len(key) >= 5 && key[0] == day[0] && name.Near(key, day) {
			near = append(near, day)
		}
	}
	return near
}

// dayOfEventAt reads "day 2", which counts from the start of an event and so is no day in particular.
func (m *message) dayOfEventAt(i int) *day {
	_, isNumbered := m.next(i + 1).number(2)
	// "Monday night 8" and "all day 9 pm" give a time, and "day 4 Jan" a date.
	otherwise := m.prev(i).is(weekday, daysAgo) || m.token(i+2).piece || m.next(i+2).is(unit, meridiem, oclock, month)
	if m.tokens[i].meaning[unit] != 86400 || !isNumbered || otherwise {
		return nil
	}
	return &day{extent: extent{i, i + 2}, role: roleFirm}
}

// dayOfMonthAt reads "on the 3rd" and "Sunday 3".
func (m *message) dayOfMonthAt(i int) *day {
	n, end, marked, ok := m.dayNumberAt(i)
	lead, follows := m.prev(i), m.next(end)
	if lead.key == "the" {
		lead = m.prev(i - 1)
	}
	introduced := lead.is(on, weekday) || lead.is(of) && marked
	if !ok || n < 1 || n > 31 {
		return nil
	}
	// "On 3 calls" counts something. With no word to introduce it, only "3rd" or "the third" is a day.
	counts := (follows.is(timeWord, unit, figure, event) || follows.key == "one") && !lead.is(weekday)
	standsAlone := marked && (isNumber(m.tokens[i].text) || m.prev(i).key == "the")
	if counts || !introduced && !standsAlone {
		return nil
	}
	found := dated(extent{i, end}, date{0, 0, n})
	if follows.is(of) && m.next(end+1).is(grammar) && !m.next(end+1).is(determiner) { // "the first of those"
		found.dates = nil
	}
	// "On the 3rd attempt" and "on 2 devices" go on with a noun.
	if small(follows.text) && !follows.used && !follows.is(grammar, at, suffers, dayPart) && follows.key != "of the month" {
		found.role = roleAside
		if !marked || !introduced {
			return nil
		}
	}
	return found
}

// roleOfDay tells the trouble's day from one on which all was well, or on which someone wrote or paid.
func (m *message) roleOfDay(d *day) role {
	first := m.token(d.first)
	if first.signature {
		return roleAside
	}
	for i := d.first - 1; m.token(i).clause == first.clause; i-- {
		switch t := m.token(i); {
		case t.is(trouble):
			return roleFirm
		case t.is(errand) && d.first-i <= 5 && (!m.token(d.end-1).owns && !m.hasKind(extent{d.end, min(d.end+2, len(m.tokens))}, event) || t.is(denies)) && m.token(i+1).pause != colon && m.prev(d.first).key != "about", t.is(aside) && !t.is(joined), i == d.first-1 && (t.is(after, before, to) && !t.is(recent) || t.key == "since" || t.key == "by"):
			return roleAside
		}
	}
	for i := d.end; m.token(i).clause == m.token(d.end-1).clause; i++ {
		switch t := m.token(i); {
		case t.is(trouble):
			return roleFirm
		case t.is(aside) && !t.is(joined):
			return roleAside
		}
	}
	if !m.tokens[d.end-1].owns && m.offTopic(d.first) {
		return roleAside
	}
	return rolePlain
}

// offTopic reports whether the sentence of the token at i tells of something, and not of the trouble, its time or the occasion.
func (m *message) offTopic(i int) (tells bool) {
	for j := max(0, i-longestClause); j < min(len(m.tokens), i+longestClause); j++ {
		switch t := &m.tokens[j]; {
		case t.sentence != m.tokens[i].sentence:
		case t.is(trouble, media, event, joined, attends, roomLabel, perceives), slices.ContainsFunc(m.moments, func(o *moment) bool { return o.first == j }):
			return false
		case !t.used && !m.foreign && (t.is(writer) || small(t.text) && !t.is(grammar, at, on, dayPart, recent) && !strings.Contains(t.text, "-")):
			tells = true
		}
	}
	return tells
}

func (d date) valid() bool {
	const leapYear = 2000
	t := time.Date(max(d.year, leapYear), time.Month(max(d.month, 1)), d.day, 0, 0, 0, 0, time.UTC)
	return t.Day() == d.day && d.month <= 12
}

// on returns the calendar days that d can mean in a ticket written on a day. Each is its midnight in UTC.
func (d *day) on(today time.Time) (days []time.Time) {
	for _, back := range d.back {
		days = append(days, today.AddDate(0, 0, -back))
	}
	for _, w := range d.weekdays {
		back := int(today.Weekday()-w+7) % 7
		if back > 0 || !d.last {
			days = append(days, today.AddDate(0, 0, -back))
		}
		if back == 0 || d.last && back == 1 {
			days = append(days, today.AddDate(0, 0, -back-7))
		}
	}
	for _, typed := range d.dates {
		year, month := max(typed.year, 0), time.Month(typed.month)
		if typed.year == 0 {
			year = today.Year()
		}
		if typed.month == 0 {
			month = today.Month()
		}
		// The writer may be a day ahead of us.
		if time.Date(year, month, typed.day, 0, 0, 0, 0, time.UTC).After(today.AddDate(0, 0, 1)) {
			if typed.month == 0 {
				month--
			} else if typed.year == 0 {
				year--
			}
		}
		if at := time.Date(year, month, typed.day, 0, 0, 0, 0, time.UTC); at.Day() == typed.day {
			days = append(days, at)
		}
	}
	return days
}

func (d *day) vague() bool { return len(d.dates)+len(d.back)+len(d.weekdays) == 0 }

func (d *day) isDate() bool { return len(d.dates) > 0 }

// counted reports whether it counts back from the day of writing, as "yesterday" does.
func (d *day) counted() bool { return len(d.back) > 0 }

// allows reports whether d can be a calendar day. A weekday may be that of any week.
func (d *day) allows(at, today time.Time) bool {
	return slices.Contains(d.on(today), at) || slices.Contains(d.weekdays, at.Weekday())
}

func (d *day) sameAs(other *day) bool {
	return slices.Equal(d.dates, other.dates) && slices.Equal(d.back, other.back) && slices.Equal(d.weekdays, other.weekdays)
}
