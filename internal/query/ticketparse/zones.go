package ticketparse

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Zone is an IANA name or, if Offset is set or the name is UTC, a fixed offset.
type Zone struct {
	Name   string
	Offset int // seconds east of UTC
}

// abbreviations stand for their places, as people write EST all year round. Where there are several, the person's stays decide.
var abbreviations = func() map[string][]Zone {
	all := map[string][]Zone{}
	for typed, places := range map[string]string{
		"z utc zulu": "UTC", "gmt": "UTC Europe/London", "bst": "Europe/London", "wet west": "Europe/Lisbon",
		"cet cest mez mesz": "Europe/Berlin", "eet eest": "Europe/Athens", "msk мск": "Europe/Moscow",
		"et est edt": "America/New_York", "ct cdt": "America/Chicago", "cst": "America/Chicago America/Mexico_City Asia/Shanghai",
		"mt mdt": "America/Denver", "mst": "America/Denver America/Phoenix", "pt pst pdt": "America/Los_Angeles", "brt": "America/Sao_Paulo",
		"ist": "Asia/Kolkata Europe/Dublin Asia/Jerusalem", "jst": "Asia/Tokyo", "kst": "Asia/Seoul", "sgt": "Asia/Singapore", "hkt": "Asia/Hong_Kong",
		"aedt": "Australia/Sydney", "aest": "Australia/Sydney Australia/Brisbane", "awst": "Australia/Perth", "nzst nzdt": "Pacific/Auckland",
		"sast": "Africa/Johannesburg", "wat": "Africa/Lagos", "pkt": "Asia/Karachi", "pht": "Asia/Manila", "wib": "Asia/Jakarta",
	} {
		for key := range strings.FieldsSeq(typed) {
			for place := range strings.FieldsSeq(places) {
				all[key] = append(all[key], Zone{Name: place})
			}
		}
	}
	return all
}()

var places = sync.OnceValue(func() map[string]string {
	all := map[string]string{}
	for zone, place := range entries("places.txt") {
		all[place] = zone
	}
	return all
})

// ZoneOfPlace returns the IANA name of a known place's zone, or "".
func ZoneOfPlace(place string) string { return places()[keyOf(place)] }

var (
	ianaZone   = regexp.MustCompile(`(?i)^(?:africa|america|asia|atlantic|australia|europe|indian|pacific|us|etc)(?:/[a-z0-9_+-]+){1,2}$`)
	zoneOffset = regexp.MustCompile(`(?i)^(utc|gmt)?([+−-])(\d\d?)(?:[:.]?(\d\d))?$`)
	// oddOffset is one such as UTC+5.5, which is not read.
	oddOffset     = regexp.MustCompile(`(?i)^(?:utc|gmt)[+−-]\d`)
	dottedLetters = regexp.MustCompile(`^(?:\pL\.){1,3}\pL$`)
	// shiftedZone is one such as CET+1, which people use both ways round.
	shiftedZone = regexp.MustCompile(`(?i)^([a-z]{2,4})[+−-]\d\d?$`)
	westOffset  = regexp.MustCompile(`^(?:0\d|1[0-2]):?[03]0$`)
)

// typedZone is a zone in a message. It has no zones if it is none that we know.
type typedZone struct {
	extent
	zones []Zone
	// hint says that it only tells where someone is.
	hint bool
}

// zoneAt reads a zone that starts at token i. afterTime says that a time of day stands just before it.
func (m *message) zoneAt(i int, afterTime bool) *typedZone {
	t := m.token(i)
	found := &typedZone{extent: extent{i, i + 1}}
	if t.used || t.text == "" {
		return nil
	}
	typed := t.text
	// "E.T." is not read, and so is asked about.
	if dottedLetters.MatchString(typed) && abbreviations[strings.ReplaceAll(t.key, " ", "")] != nil {
		return found
	}
	follows, universal := m.token(i+1), t.key == "utc" || t.key == "gmt"
	mayHaveOffset := universal && follows.pause <= dash && !follows.used
	switch {
	case mayHaveOffset && isOffset(follows):
		typed, found.end = typed+withSign(follows), i+2
	case mayHaveOffset && follows.pause != dash && strings.Contains(follows.text, ".") && oddOffset.MatchString(typed+withSign(follows)):
		found.end++
		return found
	case afterTime && t.pause == dash && westOffset.MatchString(typed):
		typed = "-" + typed
	}
	if g := zoneOffset.FindStringSubmatch(typed); g != nil && (g[1] != "" || afterTime) {
		// "CET +1" may add an hour, or say what CET is.
		if !m.token(i-1).zone || g[1]+g[4] != "" {
			found.zones = fixedZone(g[2] == "+", number(g[3]), number(g[4]))
		}
		return found
	}
	if g := shiftedZone.FindStringSubmatch(typed); g != nil && afterTime && abbreviations[strings.ToLower(g[1])] != nil || oddOffset.MatchString(typed) {
		return found
	}
	if ianaZone.MatchString(typed) {
		found.zones = []Zone{{Name: typed}}
		return found
	}
	// In lower case, "et", "ist" and "west" are words.
	found.zones = abbreviations[t.key]
	ordinary := m.next(i+1).is(timeWord) || m.next(i+1).key == "coast" || m.foreign && t.meaning != nil
	byPlace, byCase := afterTime && (!m.foreign || !small(typed)), allCapitals(typed) && len(typed) > 2
	if found.zones != nil && !ordinary && (byPlace || byCase || universal) {
		return found
	}
	twoLetters := len(typed) == 2 && found.zones != nil && !m.foreign
	lastInLowerCase := small(typed) && m.next(i+1).text == ""
	writtenAsZone := !m.cased || allCapitals(typed) || lastInLowerCase
	if place := m.placeAt(i, afterTime); place != nil || !twoLetters || !writtenAsZone {
		return place
	}
	// Away from a time, "PT" and "CT" may as well be initials or a state.
	found.hint = true
	return found
}

// isOffset reports whether a token after "UTC" is an offset from that. A longer number with no plus may as well be the time.
func isOffset(t *token) bool {
	if !zoneOffset.MatchString(withSign(t)) {
		return false
	}
	plus := t.opener == '+' || t.text[0] == '+'
	return plus || len(t.text) <= 2 || westOffset.MatchString(t.text)
}

func withSign(t *token) string {
	if t.pause == dash {
		return "-" + t.text
	}
	if t.opener == '+' {
		return "+" + t.text
	}
	return t.text
}

func fixedZone(east bool, hours, minutes int) []Zone {
	zone := Zone{Name: fmt.Sprintf("UTC+%02d:%02d", hours, minutes), Offset: hours*3600 + minutes*60}
	switch {
	case hours > 14 || minutes > 59:
		return nil
	case zone.Offset == 0:
		zone.Name = "UTC"
	case !east:
		zone.Name, zone.Offset = strings.Replace(zone.Name, "+", "-", 1), -zone.Offset
	}
	return []Zone{zone}
}

// placeFrom returns the zone of the longest name of a place that starts at token i, if there is one, and where it ends.
func (m *message) placeFrom(i int) (zone string, end int) {
	key := m.token(i).key
	for next := i + 1; next <= i+3; next++ {
		if found := places()[key]; found != "" {
			zone, end = found, next
		}
		key += " " + m.next(next).key
	}
	return zone, end
}

// placeAt reads "Berlin time", "2pm Eastern" and "in London".
func (m *message) placeAt(i int, afterTime bool) *typedZone {
	t, lead := m.token(i), m.prev(i)
	if lead.key == "the" {
		lead = m.prev(i - 1)
	}
	found := &typedZone{extent: extent{i, i + 1}, zones: abbreviations[t.key]}
	if zone, end := m.placeFrom(i); zone != "" {
		found.end, found.zones = end, []Zone{{Name: zone}}
	}
	follows := m.next(found.end)
	switch place := found.zones != nil && (abbreviations[t.key] == nil || found.end > i+1); {
	case follows.is(timeWord) && (found.zones != nil || t.unknown() && (capital(t.text) || afterTime) || allCapitals(t.text) && afterTime):
		found.end++
	case lead.is(timeOf), lead.is(zoneTalk) && lead.is(timeWord) && (place || t.unknown()):
		found.first--
	// "20:14 Sofia Rossi" and "20:14, Sofia" name a person.
	case place && afterTime && !follows.unknown() && (t.pause == space || t.opener == '('):
	case place && (afterTime || follows.key == "office" || (lead.is(in) || t.opener == '(') && !follows.unknown()):
		found.hint = true
	case afterTime && t.unknown() && allCapitals(t.text) && len(t.text) <= 5 && strings.HasSuffix(t.text, "T") && (t.pause == space || t.opener == '('):
		found.zones = nil
	default:
		return nil
	}
	return found
}

// onlyZone reports whether the clause of a zone says no more than "all times are GMT", or is that of a time.
func (m *message) onlyZone(e extent, owner *moment) bool {
	c := m.clauseOf(e)
	if slices.ContainsFunc(m.moments, func(o *moment) bool { return o.first >= e.end && o.first < c.end }) {
		return true
	}
	for i := c.first; i < c.end; i++ {
		if (i < e.first || i >= e.end) && (!m.frames(i) && m.tokens[i].key != "times" || m.tokens[i].is(daysAgo)) && (owner == nil || i >= owner.end) {
			return false
		}
	}
	return true
}

// takeZones gives each zone to the time before it in its sentence, or else to the whole message.
func (m *message) takeZones() {
	for i := 0; i < len(m.tokens); i++ {
		var owner *moment
		for _, o := range m.moments {
			if o.clock != nil && o.anchor == nil && o.end <= i && m.tokens[o.first].sentence == m.tokens[i].sentence {
				owner = o
			}
		}
		afterTime := owner != nil && (owner.end == i || m.token(i-1).used && i-owner.end <= 2 || m.token(i-1).is(timeWord) || strings.HasSuffix(m.token(i-1).key, " time"))
		found := m.zoneAt(i, afterTime)
		if found == nil {
			continue
		}
		// After "p.m." a new sentence may have begun: "CT scan slides".
		if lead, follows := m.token(i-1), m.next(found.end); lead.dotted && lead.is(meridiem) && follows.text != "" && !follows.used && !follows.is(on, in, daysAgo, conjunction, forWord) && found.zones != nil {
			found.hint = true
		}
		switch {
		case found.zones == nil && !m.tokens[i].signature:
			m.unknownZone = m.quote(found.extent)
		// A zone that is only talked about may or may not be the time's.
		case found.hint || m.tokens[i].signature || !afterTime && !m.onlyZone(found.extent, owner):
			m.hints = append(m.hints, found.zones...)
		case owner != nil:
			owner.zones = append(owner.zones, found.zones...)
		default:
			m.zones = append(m.zones, found.zones...)
		}
		// A place that is only a hint may be a name or a room too.
		i = found.end - 1
		if !found.hint {
			m.use(found.extent)
			for j := found.first; j < found.end; j++ {
				m.tokens[j].zone = true
			}
		}
	}
}

// everyZone has the whole hours, and India's half.
var everyZone = func() []Zone {
	zones := fixedZone(true, 5, 30)
	for hours := -10; hours <= 13; hours++ {
		zones = append(zones, fixedZone(hours > 0, max(hours, -hours), 0)...)
	}
	return zones
}()
