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
	// zones are those that it points to. With none it may be anywhere, and counts only if no other sign locates the writer.
	zones []Zone
	// usual are the zones in which such a sign is at home. It locates the writer only if the desk is in one of them.
	usual []Zone
	// word is the token of the time's message, if it may turn out to be a name or a room, or else -1.
	word int
	// loose marks one that the writer may well be far from: a place that is only spoken of, a firm's name, a domain.
	loose bool
	// passing marks a word that may only sound like a town. It can raise a doubt, and settles none.
	passing bool
}

// whereabouts returns the signs in a thread of where the writer of one of its messages is.
func whereabouts(thread []*message, source int) []sign {
	own := thread[source]
	found := own.signs()
	for _, m := range thread {
		var more []sign
		for _, value := range m.locations {
			more = append(more, signsOfField(value)...)
		}
		if m == own || m.mayShareSender(own) {
			more = append(more, signsOfSender(m.sender)...)
		}
		if m != own && m.mayShareSender(own) {
			for _, s := range outside(m.signs()) {
				// The mail may be the desk's own, whose address says nothing of the customer's.
				s.loose = true
				more = append(more, s)
			}
		}
		if found = append(found, more...); len(found) >= maxMentions {
			break
		}
	}
	return append(found, own.townsInPassing()...)
}

// signsBesideZones returns the places that may say which zone of a name is meant: "EST (Sydney)", "PST here in Manila".
func (m *message) signsBesideZones() []sign {
	if !slices.ContainsFunc(m.tokens, func(t token) bool { return t.zone }) {
		return nil
	}
	return slices.DeleteFunc(append(m.signs(), m.townsInPassing()...), func(s sign) bool { return s.word < 0 || !m.besideZone(s.word) })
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
		if number, ok := m.phoneAt(i); ok {
			found = append(found, number)
		}
		if zones := zonesOfAddress(t); zones != nil {
			found = append(found, sign{typed: t.text, zones: zones, word: -1, loose: true})
		}
		if label := m.placeLabelAt(i); label != "" {
			found = append(found, m.signsOfValue(label, m.fieldFrom(i+1))...)
		}
		zones, end := m.countryOrPlaceFrom(i)
		if zones == nil || t.used {
			continue
		}
		// "French class" and "Sofia Rossi" locate nobody.
		lead, follows := m.prev(i), m.next(end)
		firm := ofWork(follows) || follows.text != "" && ofWork(m.next(end+1))
		if (!m.cased || !small(t.text) || t.pause > space && follows.is(here)) && !follows.is(event, presenter) && (!follows.unknown() || !capital(follows.text) || firm || isRegion(follows)) || lead.is(in) {
			loose := firm || follows.unknown() || lead.is(grammar) && !lead.is(in) && !t.signature
			found = append(found, sign{typed: m.quote(extent{i, end}), zones: zones, word: i, loose: loose})
		}
	}
	return found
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

// signsOfField returns what the value of a LocationHeader tells.
func signsOfField(value string) []sign { return outside(fieldOf(value).signs()) }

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
	case code != nil, label == "city", label == "town", label == "zip", label == "postcode", label == "postal", postcode.MatchString(typed),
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
	if t.key == "us" && (t.text != "US" || !m.cased || allCapitals(m.prev(i).text) || allCapitals(m.next(i+1).text)) && m.prev(i).key != "the" && !isRegion(m.next(i+1)) && (t.pause < stop || !m.next(i+1).is(person)) {
		return nil, i
	}
	return countries()[t.key], i + 1
}

var callingCodes = sync.OnceValue(func() map[string][]Zone {
	all := map[string][]Zone{}
	for zone, code := range entries("callingcodes.txt") {
		all[code] = append(all[code], Zone{Name: zone})
	}
	return all
})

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
