package ticketparse

import (
	"regexp"
	"strings"
	"time"
)

var digital = regexp.MustCompile(`^(\d\d?)([:.hH])(\d\d)(?::\d\d(?:[.,]\d+)?)?$`)

// The values of dayPart.
const (
	morning = 1 + iota
	afternoon
	evening
	night
)

// clockTime is a time of day as it was typed.
type clockTime struct {
	hour, minute int
	// early is the minutes of "ten to eight".
	early int
	// half is 0 or 12 if am or pm was given, and otherwise -1. full says that the form is the 24-hour clock's.
	half int
	full bool
	// dotted and bare are the forms that other numbers have too: "8.14" and "8".
	dotted, bare bool
	rough        bool // 8ish
	end          int
}

// resolutions are those of a picture, which look like times in the afternoon.
var resolutions = map[string]bool{"144p": true, "240p": true, "540p": true, "720p": true}

// clockAt reads a time of day that starts at token i.
func (m *message) clockAt(i int) (c clockTime, ok bool) {
	c, ok = m.spokenClock(i)
	if ok {
		return c, true
	}
	t := m.token(i)
	c = clockTime{half: -1, end: i + 1}
	n, isCount := t.number(4)
	switch parts := digital.FindStringSubmatch(t.text); {
	case t.used, resolutions[t.chunk]:
		return c, false
	case t.is(noon):
		return clockTime{hour: t.meaning[noon], half: -1, full: true, end: i + 1}, true
	case parts != nil:
		c.hour, c.minute, c.dotted = number(parts[1]), number(parts[3]), parts[2] == "."
		c.full = t.text[0] == '0' || strings.EqualFold(parts[2], "h") || t.piece && t.pause == glued
	case isCount && isNumber(t.text) && len(t.text) > 2:
		c.hour, c.minute, c.bare, c.full = n/100, n%100, true, len(t.text) == 4
	case isCount:
		c.hour, c.bare = n, true
		// "eight fifteen", "8 14 pm" and "20 Uhr 14"
		gap := 0
		if m.next(i + 1).is(oclock) {
			gap = 1
		}
		if minutes, end, ok := m.countAt(i + 1 + gap); ok && (m.token(i+1+gap).pause == space || t.is(count) && m.token(i+1).piece) && minutes < 60 && (len(m.token(i+1+gap).text) > 1) && (m.next(end).used || !m.next(end).is(unit, figure, month, nth)) {
			c.minute, c.end, c.bare = minutes, end, gap == 0 && (isNumber(t.text) || isNumber(m.token(i+1).text))
		}
	default:
		return c, false
	}
	m.clockSuffix(&c)
	return c, !c.bare && !c.dotted || c.valid()
}

func (m *message) clockSuffix(c *clockTime) {
	for {
		t := m.next(c.end)
		if m.token(c.end).is(ish) {
			t = m.token(c.end)
		}
		switch {
		case t.is(meridiem) && c.half < 0:
			c.half = t.meaning[meridiem]
		case t.key == "p" && t.piece:
			c.half = 12
		case t.is(plus) && c.minute == 0:
			c.minute, c.early = max(0, t.meaning[plus]), max(0, -t.meaning[plus])
		case t.is(ish):
			c.rough = true
		// "2 hours" is a length, and "20h" and "2014 hours" are times.
		case t.is(oclock) && (!t.is(unit) || !c.bare || c.full || c.hour > 5 && (t.key == "h" || m.foreign)):
		default:
			return
		}
		c.bare, c.dotted, c.end = false, false, c.end+1
	}
}

// spokenClock reads "quarter past eight", "20 to 8" and "half eight".
func (m *message) spokenClock(i int) (clockTime, bool) {
	t := m.token(i)
	minutes, end, ok := m.countAt(i)
	if t.is(fraction) {
		minutes, end, ok = t.meaning[fraction], i+1, true
	} else if m.next(end).meaning[unit] == 60 {
		end++
	} else if minutes%5 != 0 && m.next(end).is(to) || m.prev(i).is(from) {
		return clockTime{}, false
	}
	link := m.next(end)
	if linked := link.is(past, to) || t.is(fraction) && link.is(of, before); linked {
		end++
	} else {
		ok = ok && t.is(fraction) && minutes != 15
		if !ok {
			return clockTime{}, false
		}
	}
	hour, isHour := m.next(end).number(2)
	c := clockTime{hour: hour, minute: minutes, half: -1, end: end + 1}
	if m.next(end).is(noon) {
		c.hour, c.full, isHour = m.next(end).meaning[noon], true, true
	}
	if link.is(to, of, before) || minutes < 0 {
		c.minute, c.early = 0, max(minutes, -minutes)
	}
	// "Ten to twelve in the morning" is in the morning, though twelve is not.
	m.clockSuffix(&c)
	if c.early > 0 && c.hour == 12 && c.half < 0 && !c.full {
		c.hour, c.minute, c.early = 11, 60-c.early, 0
	}
	// "5 to 10 seconds" is a length.
	return c, ok && isHour && minutes <= 30 && c.valid() && !m.next(c.end).is(unit, figure, of)
}

// countAt reads a number of up to four digits, or its name.
func (m *message) countAt(i int) (n, end int, ok bool) {
	n, ok = m.token(i).number(4)
	if ones := m.token(i + 1); ok && m.token(i).is(count) && n >= 20 && ones.is(count) && ones.meaning[count] < 10 && (ones.pause == space || ones.piece) {
		return n + ones.meaning[count], i + 2, true
	}
	return n, i + 1, ok
}

func (c clockTime) valid() bool {
	return c.hour <= 24 && c.minute < 60 && (c.hour < 24 || c.minute == 0) && (c.half != 0 || c.hour <= 12)
}

// minutes returns the minutes from midnight that c may be, in a part of the day or in none.
func (c clockTime) minutes(part int) []int {
	hours := []int{c.hour % 12, c.hour%12 + 12}
	switch {
	case c.half >= 0:
		hours = []int{c.hour%12 + c.half}
	case c.hour > 12 || c.hour == 0 || c.full && (part == 0 || part == morning || c.hour < 5):
		hours = []int{c.hour}
	// The night's small hours are in the morning.
	case part == morning || part == night && c.hour%12 < 5:
		hours = hours[:1]
	case part == afternoon && c.hour%12 > 9: // "before lunch"
	case part != 0:
		hours = hours[1:]
	}
	for i := range hours {
		hours[i] = (hours[i]*60 + c.minute - c.early + 24*60) % (24 * 60)
	}
	return hours
}

// until returns the fewest minutes that can lie between two times.
func (c clockTime) until(end clockTime) int {
	least := 24 * 60
	for _, a := range c.minutes(0) {
		for _, b := range end.minutes(0) {
			least = min(least, (b-a+24*60)%(24*60))
		}
	}
	return least
}

// duration is a length of time as it was typed. If vague, it is "a few" of a unit, and length is that unit.
type duration struct {
	length time.Duration
	vague  bool
	// spread is the further length of "10-15 minutes".
	spread time.Duration
	end    int
}

var decimal = regexp.MustCompile(`^(\d\d?)[.,]5$`)

// durationAt reads a length of time that starts at token i.
func (m *message) durationAt(i int) (d duration, ok bool) {
	t := m.token(i)
	if t.is(length) && !t.used {
		return duration{length: time.Duration(t.meaning[length]) * time.Second, end: i + 1}, true
	}
	n, end, ok := m.countAt(i)
	halves, most := 2*n, 2*n
	switch half := decimal.FindStringSubmatch(t.text); {
	case ok:
		link := end
		if m.next(end).is(to) || m.next(end).key == "or" {
			link++
		}
		if upTo, after, ok := m.countAt(link); ok && upTo > n && (link > end || m.token(end).pause == dash) {
			most, end = 2*upTo, after
		}
	case half != nil:
		halves = 2*number(half[1]) + 1
		most = halves
	case t.is(article, few):
		halves, most, d.vague = 2, 2, t.is(few)
	case t.is(unit) && m.next(i+1).is(ago) && !t.used: // "seconds ago"
		return duration{length: time.Duration(t.meaning[unit]) * time.Second, vague: true, end: i + 1}, true
	default:
		return d, false
	}
	if m.next(end).key == "or" && m.next(end+1).key == "so" {
		end += 2
	}
	size := time.Duration(m.next(end).meaning[unit]) * time.Second
	d.length, d.spread, d.end = size/2*time.Duration(halves), size/2*time.Duration(most-halves), end+1
	if m.next(d.end).key == "or" && m.next(d.end+1).key == "so" {
		d.end += 2
	}
	// "1 hour and 20 minutes"
	rest := d.end
	if m.next(rest).key == "and" {
		rest++
	}
	if minutes, end, ok := m.countAt(rest); ok && size == time.Hour && m.next(rest).text != "" && m.next(end).meaning[unit] == 60 {
		d.length, d.end = d.length+time.Duration(minutes)*time.Minute, end+1
	}
	return d, size > 0 && n < 1000
}
