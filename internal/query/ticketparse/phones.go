package ticketparse

import (
	"regexp"
	"slices"
	"strings"
)

// shortestPhone is the fewest digits of a number with its area code, and longestPhone the most without a calling code.
const shortestPhone, longestPhone = 9, 12

var (
	international = regexp.MustCompile(`^(?:\+|00)(\d{8,})`)
	// northAmerican is a number as it is written there, with no calling code.
	northAmerican = regexp.MustCompile(`^(?:1[.-])?([2-9]\d\d)(?:\)? |[.-])[2-9]\d\d[.-]\d{4}$`)
	phoneLabel    = regexp.MustCompile(`^(?:t|m|p|ph|tel|telefon|telephone|telefono|phone|mob|mobil|mobile|cell|handy|whatsapp|direct|fax)$`)
	phoneMarks    = strings.NewReplacer(" ", "", "-", "", ".", "", "/", "", "(", "", ")", "")
)

// nationalShapes are the ways in which some countries group a number's digits, under their calling codes. The first that fits counts.
// They only save questions: a number in the desk's own shape is no sign of another zone, and any other may be from anywhere.
var nationalShapes = []struct {
	code  string
	shape *regexp.Regexp
}{
	{"44", regexp.MustCompile(`^0(?:2\d \d{4} \d{4}|1\d\d \d{3} \d{4}|(?:1[2-9]|7\d)\d\d \d{3} ?\d{3})$`)},
	{"33", regexp.MustCompile(`^0[1-9](?:[ .]\d\d){4}$`)},
	{"49", regexp.MustCompile(`^0(?:[1-9]\d{1,3}[ /-]\d{7,8}|[2-9]\d{1,3}[ /-]\d{5,6})(?:-\d{1,4})?$`)},
}

// phoneAt reads a phone number that starts at token i.
func (m *message) phoneAt(i int) (found sign, ok bool) {
	t, lead := &m.tokens[i], m.prev(i)
	if t.piece || !hasDigit(t.text) {
		return found, false
	}
	first := !lead.is(idLabel, roomLabel) && !hasDigit(lead.text)
	for last := i; last < min(i+4, len(m.tokens)) && !t.used && first; last++ {
		if number := northAmerican.FindStringSubmatch(m.quote(extent{i, last + 1})); number != nil && !m.token(last+1).piece {
			return sign{typed: number[0], zones: zonesOfNumber("1" + number[1]), word: -1}, true
		}
	}
	end := i + 1
	for end < min(i+8, len(m.tokens)) && m.tokens[end].pause <= comma && strings.Trim(m.tokens[end].text, "0123456789-./") == "" {
		end++
	}
	typed := m.quote(extent{i, end})
	digits := phoneMarks.Replace(typed)
	if number := international.FindStringSubmatch(digits); number != nil {
		zones := zonesOfNumber(number[1])
		// An order's number may begin with 00 too.
		return sign{typed: typed, zones: zones, word: -1}, t.text[0] == '+' || len(zones) < len(everyZone)
	}
	if !isNumber(digits) || len(digits) < shortestPhone || len(digits) > longestPhone || hasDigit(lead.text) {
		return found, false
	}
	// The dialling prefix, or its place below the name, tells it from an id.
	if t.pause == dash {
		lead = m.token(i - 1)
	}
	labelled := phoneLabel.MatchString(lead.key) || lead.is(idLabel) && phoneLabel.MatchString(m.prev(i-1).key)
	apart := t.pause > colon
	grouped := end > i+1 && (m.token(i+1).opener == ')' || len(digits) == 10 && (t.pause == newLine || end == len(m.tokens)))
	unmarked := !t.used && !lead.is(roomLabel, event) && (digits[0] == '0' && end > i+1 || apart && t.signature || grouped)
	return nationalPhone(typed), labelled || unmarked
}

// LabelsPhone reports whether a sheet's heading is that of phone numbers.
func LabelsPhone(heading string) bool {
	return slices.ContainsFunc(strings.Fields(keyOf(heading)), func(word string) bool { return len(word) > 2 && phoneLabel.MatchString(word) })
}

// nationalPhone returns the sign of a number that has no calling code.
func nationalPhone(typed string) sign {
	found := sign{typed: typed, word: -1}
	for _, country := range nationalShapes {
		if country.shape.MatchString(typed) {
			found.usual = callingCodes()[country.code]
			break
		}
	}
	return found
}

// zonesOfNumber returns the zones of the longest calling code that a number begins with. One that is not listed may be anywhere.
func zonesOfNumber(number string) []Zone {
	for digits := 4; digits > 0; digits-- {
		if zones := callingCodes()[number[:digits]]; zones != nil {
			return zones
		}
	}
	return everyZone
}
