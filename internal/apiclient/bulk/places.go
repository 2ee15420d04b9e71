package bulk

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.com/freezeframe/internal/query/ticketparse"
)

var (
	// wordStart finds the words of a heading such as BillingCountry.
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	// ofDesk are the headings of what is the desk's or the service's, and not the customer's.
	ofDesk = regexp.MustCompile(`(?i)agent|assign|owner|relay|server|recipient|\bcc|\bip\b|(?:ticket|case|incident).?state`)
)

// placeColumn is a column that may show where a ticket's writer is, and the label under which the cluster gets its cells.
type placeColumn struct {
	index int
	label string
}

// findPlaces returns the columns of countries, towns, phone numbers and mail addresses.
// Whether such a cell changes a time depends on the person's stays, so the cluster weighs it, as it does a signature.
func (s *Sheet) findPlaces() (found []placeColumn) {
	_, chosen := s.named["place"]
	used := slices.Collect(maps.Values(s.columns))
	for i, heading := range s.header {
		heading = wordStart.ReplaceAllString(heading, "$1 $2")
		label := ticketparse.PlaceLabel(heading)
		if ticketparse.LabelsPhone(heading) {
			label = "phone"
		}
		switch {
		case chosen && (!s.columns.has("place") || s.columns["place"] != i), !chosen && (slices.Contains(used, i) || ofDesk.MatchString(heading)):
		case label != "":
			found = append(found, placeColumn{i, label})
		case chosen, s.mostly(i, ticketparse.Locates), s.mostly(i, isMailAddress):
			found = append(found, placeColumn{i, "location"})
		}
	}
	return found
}

func isMailAddress(cell string) bool {
	return strings.Contains(cell, "@") && !strings.Contains(cell, " ")
}

// locationHeaders returns the mail headers that say where a row's writer is. A row with a zone of its own needs none.
func (s *Sheet) locationHeaders(r *row) string {
	if s.columns.of(r, "tz") != "" {
		return ""
	}
	var head strings.Builder
	for _, c := range s.places {
		if value := strings.Join(strings.Fields(r.value(c.index)), " "); !noValue.MatchString(value) {
			fmt.Fprintf(&head, "%s: %s: %.*s\n", ticketparse.LocationHeader, c.label, ticketparse.LongestPlace, value)
		}
	}
	return head.String()
}
