package ticketparse

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	halfDay = `\s*([ap])\.?m\b\.?`
	// clockTime has the groups hour, minute and half of the day.
	clockTime = `(\d{1,2})(?:[:.h](\d\d)(?:[:.]\d\d(?:\.\d+)?)?)?(?:` + halfDay + `|\s*(?:h|hrs|uhr|o['’]?clock)\b)?`
	// zoneName has one group.
	zoneName = `(?:\s*\(?(z|(?:utc|gmt)?\s?[+−-]\d\d:?\d\d|(?:utc|gmt)(?:\s?[+−-]\d\d?)?|[ecmp][sd]?t|[cew]es?t|bst|ist|jst|kst|msk|sgt|hkt|ae[sd]t|nz[sd]t|brt)\b\)?)?`
	count    = `(\d{1,4}|an?|one|two|three|four|five|ten|fifteen|twenty|thirty|half an?|(?:a\s+)?(?:few|couple(?:\s+of)?))`
	unit     = `(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?)`
)

var (
	timeRange = pattern(`between\s+` + clockTime + `\s+and\s+` + clockTime + zoneName + `|` + clockTime + `\s*(?:[–—-]|to|until|till)\s*` + clockTime + zoneName)
	oneTime   = pattern(clockTime + zoneName)
	noon      = pattern(`noon|midday|(midnight)`)
	timeAgo   = pattern(`(?:(\d)\s*(?:h|hrs?|hours?)\s*(?:and\s+)?)?` + count + `\s*` + unit + `\.?\s+(?:ago|back|earlier)`)
	timeSince = pattern(`(?:last|past)\s+(?:()` + count + `\s*)?` + unit)
	justNow   = pattern(`(?:just\s+|right\s+)?now|(?:a\s+moment|moments)\s+ago|currently`)
	partOfDay = pattern(`(morning)|afternoon|evening|tonight|night`)
	ianaZone  = pattern(`(?:africa|america|asia|atlantic|australia|europe|indian|pacific)(?:/[a-z_-]+){1,2}|utc|gmt`)
	offset    = regexp.MustCompile(`([+−-])(\d\d?):?(\d\d)?$`)

	counts = map[string]int{"": 1, "a": 1, "an": 1, "one": 1, "two": 2, "three": 3, "four": 4, "five": 5, "ten": 10, "fifteen": 15, "twenty": 20, "thirty": 30}
	units  = map[byte]time.Duration{'s': time.Second, 'm': time.Minute, 'h': time.Hour}

	// People write EST all year round, so an abbreviation stands for its place. Those with several meanings are left out.
	zonePlaces = map[string]string{
		"et": "America/New_York", "est": "America/New_York", "edt": "America/New_York", "ct": "America/Chicago", "cdt": "America/Chicago",
		"mt": "America/Denver", "mdt": "America/Denver", "pt": "America/Los_Angeles", "pst": "America/Los_Angeles", "pdt": "America/Los_Angeles",
		"cet": "Europe/Berlin", "cest": "Europe/Berlin", "eet": "Europe/Athens", "eest": "Europe/Athens", "wet": "Europe/Lisbon", "west": "Europe/Lisbon",
		"bst": "Europe/London", "msk": "Europe/Moscow", "jst": "Asia/Tokyo", "kst": "Asia/Seoul", "sgt": "Asia/Singapore", "hkt": "Asia/Hong_Kong",
		"aedt": "Australia/Sydney", "nzst": "Pacific/Auckland", "nzdt": "Pacific/Auckland", "brt": "America/Sao_Paulo",
	}
)

func takeWhen(rest *text) (w When, err error) {
	dateTyped, err := w.takeDate(rest)
	if err != nil {
		return w, err
	}
	relative := w.takeRelative(rest)
	if err := w.takeTimeOfDay(rest); err != nil {
		return w, err
	}
	for _, m := range rest.takeAll(ianaZone) {
		if err := w.setZone(m.text); err != nil {
			return w, err
		}
	}
	switch {
	case w.minutes != nil:
		w.typed = strings.TrimSpace(dateTyped + " " + w.typed)
	case relative != "" && (dateTyped == "" || w.daysAgo != nil && *w.daysAgo == 0):
		w.relative, w.typed = true, relative
	default:
		return w, apierr.New(apierr.Invalid, `The ticket gives no time of day. Add one, such as "20:14", "8:14pm yesterday" or "5 minutes ago".`)
	}
	return w, nil
}

// takeRelative reads a time before now, and returns it as typed.
func (w *When) takeRelative(rest *text) string {
	const vague = 10 // "a few minutes ago" is any of the last so many
	found, since, now := rest.takeAll(timeAgo), rest.takeAll(timeSince), rest.takeAll(justNow)
	if len(found) == 0 {
		found, w.since = since, true
	}
	if len(found) == 0 {
		if len(now) == 0 {
			return ""
		}
		w.ago = 4 * time.Minute
		return now[0].text
	}
	m := found[0]
	howMany, size := strings.ToLower(m.groups[1]), units[strings.ToLower(m.groups[2])[0]]
	switch n, known := counts[howMany]; {
	case known:
		w.ago = time.Duration(n) * size
	case isNumber(howMany):
		w.ago = time.Duration(number(howMany)) * size
	case strings.HasPrefix(howMany, "half"):
		w.ago = size / 2
	case size == time.Hour:
		return ""
	default:
		w.ago, w.since = vague*size, true
	}
	w.ago += time.Duration(number(m.groups[0])) * time.Hour
	return m.text
}

// typedTime is one match of clockTime.
type typedTime struct{ hour, minute, half string }

func timeAt(groups []string) typedTime {
	return typedTime{groups[0], groups[1], strings.ToLower(groups[2])}
}

// meanings returns the minutes from midnight that t may be, likeliest first.
func (t typedTime) meanings() []int {
	hour, minutes := number(t.hour), number(t.minute)
	switch {
	case hour > 24 || minutes > 59 || hour == 24 && minutes > 0 || t.half == "a" && hour > 12:
		return nil
	case t.half == "a":
		return []int{hour%12*60 + minutes}
	case t.half == "p":
		return []int{(hour%12+12)*60 + minutes}
	case hour > 12 || t.hour[0] == '0':
		return []int{hour*60 + minutes}
	}
	return []int{hour*60 + minutes, (hour+12)%24*60 + minutes}
}

func (w *When) takeTimeOfDay(rest *text) error {
	half := ""
	for _, m := range rest.find(partOfDay) {
		if half = "p"; m.groups[0] != "" {
			half = "a"
		} else if strings.HasSuffix(strings.ToLower(m.text), "night") {
			half = "night"
		}
	}
	for _, m := range rest.find(timeRange) {
		groups := m.groups
		if groups[0] == "" {
			groups = groups[len(groups)/2:]
		}
		from, to := timeAt(groups), timeAt(groups[3:])
		// "20:14-05:00" is a time and its offset from UTC, and "2-3" is no time at all.
		if from.minute+from.half+to.half == "" || to.minute+to.half == "" || length(from, to) > 60 && offset.MatchString(m.text) && to.hour[0] == '0' {
			continue
		}
		if w.lasts = length(from, to); w.lasts > 60 {
			return apierr.New(apierr.Invalid, "%q is over an hour. A verdict covers an hour at most.", m.text)
		}
		if from.half == "" && to.half != "" && to.meanings() != nil {
			start := (to.meanings()[0] - w.lasts + 24*60) % (24 * 60)
			from = typedTime{fmt.Sprintf("%02d", start/60), strconv.Itoa(start % 60), ""}
		}
		if err := w.setTime(rest, m, from, half, groups[6]); err != nil {
			return err
		}
	}
	// A dot also stands in versions and decimals, so it marks a time only if nothing else does.
	found := rest.find(oneTime)
	for _, dotted := range []bool{false, true} {
		for _, m := range found {
			t := timeAt(m.groups)
			bare := t.minute == "" && t.half == "" && (m.groups[3] != "" || isNumber(m.text))
			if bare || dotted != (t.half == "" && strings.HasPrefix(m.text, t.hour+".")) {
				continue
			}
			if err := w.setTime(rest, m, t, half, m.groups[3]); err != nil {
				return err
			}
		}
		if w.minutes != nil {
			return nil
		}
	}
	if found := rest.find(noon); len(found) > 0 {
		m, t := found[0], typedTime{"12", "", "p"}
		if m.groups[0] != "" {
			t.half = "a"
		}
		return w.setTime(rest, m, t, "", "")
	}
	return nil
}

// length returns the fewest minutes that can lie between two times.
func length(from, to typedTime) int {
	least := 24 * 60
	for _, a := range from.meanings() {
		for _, b := range to.meanings() {
			least = min(least, (b-a+24*60)%(24*60))
		}
	}
	return least
}

func (w *When) setTime(rest *text, m match, t typedTime, half, zone string) error {
	minutes := t.meanings()
	if len(minutes) == 2 && half != "" {
		if t.half = half; half == "night" {
			// The night's small hours are in the morning.
			if t.half = "p"; number(t.hour)%12 < 5 {
				t.half = "a"
			}
		}
		minutes = t.meanings()
	}
	if half == "night" && len(minutes) == 1 && minutes[0] < 5*60 && w.daysAgo != nil && *w.daysAgo == 1 {
		minutes[0] += 24 * 60
	}
	switch {
	case minutes == nil:
		return apierr.New(apierr.Invalid, "%q is not a time of day.", m.text)
	case w.minutes != nil && !slices.Equal(w.minutes, minutes):
		return apierr.New(apierr.Invalid, `The ticket gives two times, %q and %q. Keep one, or write a range such as "20:10-20:20".`, w.typed, m.text)
	}
	w.minutes, w.typed = minutes, m.text
	rest.take(m)
	return w.setZone(zone)
}

func (w *When) setZone(typed string) error {
	lower := strings.ToLower(typed)
	switch shift := offset.FindStringSubmatch(typed); {
	case typed == "":
	case strings.Contains(typed, "/"):
		w.Zone = &Zone{Name: typed}
	case shift != nil:
		hours, minutes, sign := number(shift[2]), number(shift[3]), "+"
		if hours > 14 || minutes > 59 {
			return apierr.New(apierr.Invalid, "%q is not an offset from UTC.", typed)
		}
		east := hours*3600 + minutes*60
		if shift[1] != "+" {
			east, sign = -east, "-"
		}
		if w.Zone = (&Zone{Name: fmt.Sprintf("UTC%s%02d:%02d", sign, hours, minutes), Offset: east}); east == 0 {
			w.Zone.Name = "UTC"
		}
	case lower == "z" || lower == "utc" || lower == "gmt":
		w.Zone = cmp.Or(w.Zone, &Zone{Name: "UTC"})
	case zonePlaces[lower] != "":
		w.Zone = &Zone{Name: zonePlaces[lower]}
	default:
		return apierr.New(apierr.Invalid, `%q stands for several time zones. Write an offset such as "+05:30", or a name such as "Asia/Kolkata".`, typed)
	}
	return nil
}

// number reads digits that a pattern has matched, and none as 0.
func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}
