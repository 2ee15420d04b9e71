package ticketparse

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	monthName  = `(jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)`
	dayOfMonth = `(\d\d?)(?:st|nd|rd|th|\.)?`
	// year leaves out the numbers that cannot be one of this service's years, as they are rooms.
	year = `(?:,?\s+(20[2-4]\d))?`
)

var (
	isoSeparator = regexp.MustCompile(`(\d{4}-\d\d-\d\d)T(\d)`)
	yearFirst    = pattern(`(\d{4})[-/.](\d\d?)[-/.](\d\d?)`)
	yearLast     = pattern(`(\d\d?)([-/.])(\d\d?)[-/.](\d{4})|(\d\d?)(/)(\d\d?)(?:/(\d\d))?`)
	dottedDay    = pattern(`(\d\d?)\.(\d\d?)\.(\d\d)?`)
	colonTime    = regexp.MustCompile(`\d:\d\d`)
	dayMonth     = pattern(dayOfMonth + `(?:\s+of\s+|\s*|-)` + monthName + `(?:-(\d{4})|` + year + `)`)
	monthDay     = pattern(monthName + `\.?\s+` + dayOfMonth + year)
	dayWord      = pattern(`(today|tonight|this\s+(?:morning|afternoon|evening)|heute)|((?:the\s+)?day\s+before\s+yesterday)|(yesterday|last\s+(?:night|evening)|gestern)|` + count + `\s+days?\s+ago`)
	// The short weekdays that are also names need a word before them.
	weekdayName = pattern(`(?:last\s+|on\s+)?(monday|tue(?:s|sday)?|wed(?:nesday)?|thurs(?:day)?|fri(?:day)?|saturday|sunday)|(?:last|on)\s+(mon|thu|sat|sun)`)
)

// takeDate reads the day, and returns it as typed.
func (w *When) takeDate(rest *text) (typed string, err error) {
	rest.string = isoSeparator.ReplaceAllString(rest.string, "$1 $2")
	for _, m := range findDates(rest) {
		dates := slices.Compact(slices.DeleteFunc(m.dates, func(d date) bool { return !d.valid() }))
		switch {
		case len(dates) == 0:
			return "", apierr.New(apierr.Invalid, "%q is not a date. Write it as 2027-01-04 or 4 Jan.", m.text)
		case w.dates != nil && !slices.Equal(w.dates, dates):
			return "", apierr.New(apierr.Invalid, "The ticket gives two dates, %q and %q. Keep one.", typed, m.text)
		}
		w.dates, typed = dates, m.text
	}
	// "This evening" stays in the text, as it also says which half of the day is meant.
	for _, m := range rest.find(dayWord) {
		ago, known := counts[strings.ToLower(m.groups[3])]
		switch {
		case m.groups[0] != "":
			ago = 0
		case m.groups[1] != "":
			ago = 2
		case isNumber(m.groups[3]):
			ago = number(m.groups[3])
		case !known:
			continue
		}
		if !partOfDay.MatchString(m.text) {
			rest.take(m)
		} else if lead := strings.IndexByte(m.text, ' '); lead > 0 {
			rest.take(match{start: m.start, end: m.start + lead})
		}
		if w.daysAgo != nil && *w.daysAgo != ago {
			return "", apierr.New(apierr.Invalid, "The ticket gives two days, %q and %q. Keep one.", typed, m.text)
		}
		if w.dates == nil {
			w.daysAgo, typed = &ago, m.text
		}
	}
	for _, m := range rest.takeAll(weekdayName) {
		if typed == "" {
			w.weekday, typed = new(time.Weekday(indexIn("sunmontuewedthufrisat", m.groups[0]+m.groups[1]))), m.text
		}
	}
	return typed, nil
}

type typedDate struct {
	text  string
	dates []date
}

func findDates(rest *text) (found []typedDate) {
	add := func(m match, dates ...date) { found = append(found, typedDate{m.text, dates}) }
	for _, m := range rest.takeAll(yearFirst) {
		add(m, date{number(m.groups[0]), number(m.groups[1]), number(m.groups[2])})
	}
	for _, m := range rest.takeAll(yearLast) {
		groups := m.groups
		if groups[0] == "" {
			groups = groups[4:]
		}
		a, b, y := number(groups[0]), number(groups[2]), fullYear(groups[3])
		if groups[1] == "." {
			add(m, date{y, b, a})
		} else {
			add(m, date{y, b, a}, date{y, a, b})
		}
	}
	// Without a time beside it, "20.01." is a time at the end of a sentence.
	if colonTime.MatchString(rest.string) {
		for _, m := range rest.takeAll(dottedDay) {
			add(m, date{fullYear(m.groups[2]), number(m.groups[1]), number(m.groups[0])})
		}
	}
	const months = "janfebmaraprmayjunjulaugsepoctnovdec"
	for _, m := range rest.takeAll(dayMonth) {
		add(m, date{number(m.groups[2] + m.groups[3]), 1 + indexIn(months, m.groups[1]), number(m.groups[0])})
	}
	for _, m := range rest.find(monthDay) {
		// In "Jan 8 pm", Jan is a person.
		if after := strings.ToLower(strings.TrimSpace(rest.string[m.end:])) + " "; !strings.HasPrefix(after, "pm ") && !strings.HasPrefix(after, "min") {
			rest.take(m)
			add(m, date{number(m.groups[2]), 1 + indexIn(months, m.groups[0]), number(m.groups[1])})
		}
	}
	return found
}

func fullYear(digits string) int {
	if len(digits) == 2 {
		return 2000 + number(digits)
	}
	return number(digits)
}

// indexIn returns which of the three-letter names in list a word starts with.
func indexIn(list, word string) int {
	for i := 0; i < len(list); i += 3 {
		if strings.EqualFold(list[i:i+3], string([]rune(word)[:3])) {
			return i / 3
		}
	}
	return 0
}

func (d date) valid() bool {
	const leapYear = 2000
	y := d.year
	if y == 0 {
		y = leapYear
	}
	t := time.Date(y, time.Month(d.month), d.day, 0, 0, 0, 0, time.UTC)
	return t.Day() == d.day && int(t.Month()) == d.month
}
