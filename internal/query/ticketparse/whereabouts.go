package ticketparse

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// LocationHeader is a mail header that says where the writer is, as a form would: "Country: Japan", "Phone: 020 7946 0321".
const LocationHeader = "X-Location"

// LongestPlace is the most characters of a field that are read for a place.
const LongestPlace = 200

// sign is something that shows where the writer may be, and so which clock they may have read.
type sign struct {
	typed string
	// zones are those that it points to. With none it may be anywhere.
	zones []Zone
	// word is the token of the time's message, if it may turn out to be a name or a room, or else -1.
	word int
}

// whereabouts returns the signs in a thread of where the writer of one of its messages is.
func whereabouts(thread []*message, source int) []sign {
	own := thread[source]
	found := own.signs()
	for _, m := range thread {
		for _, value := range m.locations {
			found = append(found, outside(fieldOf(value).signs())...)
		}
		if m == own || m.mayShareSender(own) {
			found = append(found, signsOfSender(m.sender)...)
		}
		if m != own && m.mayShareSender(own) {
			found = append(found, outside(m.signs())...)
		}
		if len(found) >= maxMentions {
			break
		}
	}
	return found
}

// mayShareSender reports whether two messages may have one writer.
func (m *message) mayShareSender(other *message) bool {
	first := func(sender string) string {
		word, _, _ := strings.Cut(keyOf(sender), " ")
		return word
	}
	return m.sender == "" || other.sender == "" || slices.Contains(strings.Fields(keyOf(other.sender)), first(m.sender))
}

// signs returns the places, phone numbers and addresses in a message, and the answers to a form's questions about them.
func (m *message) signs() (found []sign) {
	for i := 0; i < len(m.tokens) && len(found) < maxMentions; i++ {
		t := &m.tokens[i]
		if zones := slices.Concat(m.zonesOfPhone(i), zonesOfAddress(t)); zones != nil {
			found = append(found, sign{t.text, zones, -1})
		}
		if label := m.placeLabelAt(i); label != "" {
			found = append(found, m.signsOfValue(label, m.fieldFrom(i+1))...)
		}
		zones, end := m.countryOrPlaceFrom(i)
		if zones == nil && (!m.cased || !small(t.text)) {
			zones, end = m.townFrom(i)
			// The gazetteer has only some of the places of a name: its Cornwall and its Whitby are in Canada.
			if zones != nil && !t.used && m.standsAsPlace(i) {
				found = append(found, sign{m.quote(extent{i, end}), nil, i})
			}
		}
		switch {
		case t.used, t.labels, m.prev(i).is(roomLabel):
		// "French class" locates nobody.
		case zones != nil && !m.next(end).is(event, presenter):
			found = append(found, sign{m.quote(extent{i, end}), zones, i})
		case t.is(zoneTalk), t.unknown() && !everyday(t.key) && !strings.Contains(t.text, "/") && m.standsAsPlace(i):
			found = append(found, sign{t.text, nil, i})
		}
	}
	return found
}

// standsAsPlace reports whether the word at token i stands where a place would: "I am in Whitby", "Whitby here", "19:14 (Whitby)".
func (m *message) standsAsPlace(i int) bool {
	t, lead := &m.tokens[i], m.prev(i)
	proper := !m.foreign && (capital(t.text) || !m.cased) && !t.owns && !m.next(i+1).is(event)
	afterClock := slices.ContainsFunc(m.moments, func(o *moment) bool { return o.clock != nil && o.end == i }) && t.pause < stop
	// "Greetings from sunny Tenerife"
	first := i
	if small(lead.text) && !lead.is(from) {
		first--
	}
	writesFrom := m.prev(first).is(from) && (m.prev(first-1).is(greeting, signOff) || m.prev(first-1).key == "writing")
	follows := m.next(i + 1)
	afterZone := m.token(i-1).zone && t.pause <= comma && capital(t.text)
	// Only a word that is written as a name is made a place by so little as the words beside it.
	byLead := lead.key == "in" || writesFrom || afterClock && follows.text == ""
	byNext := follows.zone || follows.key == "office" || follows.is(here) && t.pause > space
	return lead.is(livesIn) || afterZone || proper && (byLead || byNext)
}

// shortestTown is the fewest letters of a town that counts. Shorter ones are more often initials or first names.
const shortestTown = 4

// gazetteer has the zones of all the towns of each name.
var gazetteer = zonesByKey("gazetteer.txt")

// townFrom returns the zones of the towns whose name starts at token i, unless it is made of everyday words, and where it ends.
func (m *message) townFrom(i int) (zones []Zone, end int) {
	key, strange := "", false
	for next := i + 1; next <= i+longestNounPhrase && (next == i+1 || m.next(next-1).text != ""); next++ {
		t := &m.tokens[next-1]
		key, strange = key+t.key, strange || t.unknown() && !everyday(t.key)
		if found := gazetteer()[key]; found != nil && strange && len(key) >= shortestTown {
			zones, end = found, next
		}
		key += " "
	}
	return zones, end
}

var (
	international = regexp.MustCompile(`^\+(\d{8,})`)
	// northAmerican is a number as it is written there, with no calling code.
	northAmerican = regexp.MustCompile(`^(?:1[.-])?([2-9]\d\d)[ .-][2-9]\d\d[.-]\d{4}(?:$| )`)
	phoneLabel    = regexp.MustCompile(`(?:^| )(?:tel|telefon|telephone|telefono|phone|mob|mobil|mobile|cell|handy|whatsapp|direct|fax|contact number)(?:$| )`)
	phoneMarks    = strings.NewReplacer(" ", "", "-", "", ".", "", "/", "")
)

// LabelsPhone reports whether a sheet's heading is that of phone numbers.
func LabelsPhone(heading string) bool { return phoneLabel.MatchString(keyOf(heading)) }

// zonesOfPhone returns the zones of a phone number that starts at token i, by the longest calling code that it begins with.
func (m *message) zonesOfPhone(i int) []Zone {
	if t := &m.tokens[i]; t.piece || !hasDigit(t.text) || m.prev(i).is(idLabel, roomLabel) {
		return nil
	}
	typed, digits := m.quote(extent{i, min(i+8, len(m.tokens))}), ""
	if number := international.FindStringSubmatch(phoneMarks.Replace(typed)); number != nil {
		digits = number[1]
	} else if number := northAmerican.FindStringSubmatch(typed); number != nil {
		digits = "1" + number[1]
	}
	for length := min(len(digits), 4); length > 0; length-- {
		if zones := callingCodes()[digits[:length]]; zones != nil {
			return zones
		}
	}
	return nil
}

var placeLabel = regexp.MustCompile(`(?:^| )(country|city|town|state|province|county|region|location|address|office|site|branch|campus|locale|postcode|postal|zip|` +
	`land|ort|wohnort|standort|stadt|adresse|pays|ville|pais|ciudad)(?: code| name| region)?$`)

// PlaceLabel returns the word by which a form's label or a sheet's heading asks where somebody is, or "".
func PlaceLabel(heading string) string {
	if word := placeLabel.FindStringSubmatch(keyOf(heading)); word != nil {
		return word[1]
	}
	return ""
}

// placeLabelAt returns the PlaceLabel of a label that ends with token i.
func (m *message) placeLabelAt(i int) string {
	if value := m.token(i + 1); value.pause != colon && (value.opener != ':' || !m.tokens[i].asks) || value.used {
		return ""
	}
	if m.tokens[i].key == "based" || m.tokens[i].key == "located" {
		return "location"
	}
	return PlaceLabel(m.prev(i).text + " " + m.tokens[i].text)
}

// Locates reports whether a value is, or ends in, a known place or an international phone number.
func Locates(value string) bool {
	m := fieldOf(value)
	return len(m.tokens) <= longestNounPhrase && slices.ContainsFunc(m.signs(), func(s sign) bool {
		return s.zones != nil && strings.HasSuffix(keyOf(value), keyOf(s.typed))
	})
}

func fieldOf(value string) *message {
	var m message
	m.setText(fmt.Sprintf("%.*s", LongestPlace, value))
	return &m
}

// fieldFrom returns the value of a form's field that starts at token i.
func (m *message) fieldFrom(i int) extent {
	end := i + 1
	for t := m.token(end); end < i+longestNounPhrase*2 && t.pause < stop && t.opener != '|' && !t.labels && !t.used; t = m.token(end) {
		end++
	}
	return extent{i, end}
}

// flag is an emoji, which spells its country's code in letters of their own.
var flag = regexp.MustCompile(`[🇦-🇿]{2}`)

func flagsIn(text string) (fields []string) {
	for _, letters := range flag.FindAllString(text, maxMentions) {
		fields = append(fields, "Country: "+strings.Map(func(r rune) rune { return r - '🇦' + 'A' }, letters))
	}
	return fields
}

// outside returns the signs as those of another text than the time's message.
func outside(signs []sign) []sign {
	for i := range signs {
		signs[i].word = -1
	}
	return signs
}

// signsOfSender returns what the address in a From header tells, and a place in brackets beside the name.
func signsOfSender(sender string) []sign {
	m := fieldOf(sender)
	return outside(slices.DeleteFunc(m.signs(), func(s sign) bool { return s.word >= 0 && m.tokens[s.word].opener != '(' }))
}

// countryCode is one such as GB, alone or in a locale.
var countryCode = regexp.MustCompile(`(?i)^(?:[a-z]{2}[-_])?([a-z]{2})$`)

// signsOfValue returns what the words under a label for a place tell.
func (m *message) signsOfValue(label string, e extent) (found []sign) {
	typed := m.quote(e)
	for i := e.first; i < e.end; i++ {
		if zones, end := m.countryOrPlaceFrom(i); zones != nil {
			found, i = append(found, sign{typed: m.quote(extent{i, end}), zones: zones, word: -1}), end-1
		}
	}
	code := countryCode.FindStringSubmatch(typed)
	switch {
	case found == nil && len(typed) > 1 && typed[0] == '+' && callingCodes()[typed[1:]] != nil:
		return []sign{{typed: typed, zones: callingCodes()[typed[1:]], word: -1}}
	case found != nil, strings.ContainsAny(typed, "@/"):
		return found
	// Under another label, IL and DE are states.
	case code != nil && (label == "country" || label == "land" || label == "locale"):
		return []sign{{typed: typed, zones: domains()[strings.ToLower(code[1])], word: -1}}
	// "Location: home" names no place, but "Town: Reading" does.
	case code != nil, label == "city", label == "town", label == "zip", label == "postcode", label == "postal",
		slices.ContainsFunc(m.tokens[e.first:e.end], func(t token) bool { return t.unknown() && !everyday(t.key) }):
		return []sign{{typed: typed, word: -1}}
	}
	return nil
}

// countryOrPlaceFrom is placeFrom that also knows the countries with several zones.
func (m *message) countryOrPlaceFrom(i int) (zones []Zone, end int) {
	if zone, end := m.placeFrom(i); zone != "" {
		return []Zone{{Name: zone}}, end
	}
	t := &m.tokens[i]
	if zones := countries()[t.key+" "+m.next(i+1).key]; zones != nil {
		return zones, i + 2
	}
	if t.key == "us" && (t.text != "US" || !m.cased) && m.prev(i).key != "the" {
		return nil, i
	}
	return countries()[t.key], i + 1
}

var callingCodes = zonesByKey("callingcodes.txt")

func zonesByKey(file string) func() map[string][]Zone {
	return sync.OnceValue(func() map[string][]Zone {
		all := map[string][]Zone{}
		for zone, key := range entries(file) {
			all[key] = append(all[key], Zone{Name: zone})
		}
		return all
	})
}

var (
	domains   = byCallingCode("domains.txt")
	countries = byCallingCode("countries.txt")
)

func byCallingCode(file string) func() map[string][]Zone {
	return sync.OnceValue(func() map[string][]Zone {
		all := map[string][]Zone{}
		for code, key := range entries(file) {
			all[key] = callingCodes()[code]
		}
		return all
	})
}

// website is a firm's, which has no path, unlike a link to a room.
var website = regexp.MustCompile(`(?i)^(?:https?://|www\.)[a-z0-9.-]+$`)

// zonesOfAddress returns the zones of the country of a mail address, or of a website, if it has one.
func zonesOfAddress(t *token) []Zone {
	if !strings.Contains(t.text, "@") && (!strings.Contains(t.text, ".") || !website.MatchString(strings.TrimSuffix(t.text, "/"))) {
		return nil
	}
	labels := strings.Split(strings.ToLower(strings.TrimSuffix(t.text, "/")), ".")
	if len(labels) > 2 && labels[len(labels)-2] == "com" && labels[len(labels)-1] == "co" {
		return callingCodes()["57"]
	}
	return domains()[labels[len(labels)-1]]
}
