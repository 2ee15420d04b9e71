package bulk

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// headings are what ticket desks call each field, best first, in lower case and without spaces or punctuation.
var headings = map[string][]string{
	"text":        {"text", "tickettext", "description", "ticketdescription", "body", "ticketbody", "message", "firstmessage", "comment", "details", "complaint"},
	"subject":     {"subject", "summary", "title", "ticketsubject"},
	"participant": {"participant", "participantid"},
	"name":        {"requester", "requestername", "customer", "customername", "contactname", "reporter", "fullname", "name"},
	"firstname":   {"firstname", "givenname", "forename", "vorname", "prénom", "prenom"},
	"surname":     {"surname", "lastname", "familyname", "nachname", "apellido", "apellidos"},
	"room":        {"room", "roomid", "roomnumber", "roomno", "roomcode"},
	"at":          {"at", "createdat", "created", "createdtime", "createddate", "datecreated", "createdon", "submittedat", "submitted", "receivedat", "received", "opened", "requested", "requestedat", "datetimeopened", "timestamp", "date"},
	"place":       {}, // found by findPlaces, as there may be several
	"tz":          {"tz", "timezone", "requestertimezone", "usertimezone", "customertimezone"},
}

var (
	// inUTC ends the heading of a column whose times are in UTC, and inZone that of one in a zone that it abbreviates.
	inUTC  = regexp.MustCompile(`(?i)[ _(\[]*(?:UTC|GMT)(?:[+-]00?(?::?00)?)?[)\]]?\s*$`)
	inZone = regexp.MustCompile(`[ _(\[]([A-Z]{1,3}[SDE]T|(?:UTC|GMT)[+-][\d:]+)[)\]]?\s*$`)
)

// Fields lists what a column can hold.
func Fields() []string { return slices.Sorted(maps.Keys(headings)) }

func checkFields(named map[string]string) error {
	for field := range named {
		if headings[field] == nil {
			return fmt.Errorf("%q is not one of %s", field, strings.Join(Fields(), ", "))
		}
	}
	return nil
}

// columns gives each field's place in a row.
type columns map[string]int

func plain(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

func findColumns(header []string, named map[string]string) columns {
	found := columns{}
	for field, known := range headings {
		if heading, ok := named[field]; ok {
			known = []string{plain(heading)}
		}
		for _, heading := range known {
			if i := slices.IndexFunc(header, func(h string) bool {
				return heading != "" && (plain(h) == heading || plain(inUTC.ReplaceAllString(h, "")) == heading)
			}); i >= 0 {
				found[field] = i
				break
			}
		}
	}
	if wholeNames(header, named) {
		maps.DeleteFunc(found, func(field string, _ int) bool {
			return (field == "firstname" || field == "surname") && named[field] == ""
		})
	}
	// "Ticket" is the text where nothing else is, and otherwise the ticket's number.
	if i := slices.IndexFunc(header, func(h string) bool { return plain(h) == "ticket" }); i >= 0 && !found.has("text") && !found.has("subject") {
		found["text"] = i
	}
	return found
}

// wholeNames reports whether the user has chosen a column of names to which no other adds a part.
// Beside it a whole other name is somebody else's. So is any part of one, if it is of affected users.
func wholeNames(header []string, named map[string]string) bool {
	besides := func(field string) bool {
		return slices.ContainsFunc(header, func(h string) bool {
			return plain(h) != plain(named["name"]) && slices.Contains(headings[field], plain(h))
		})
	}
	return named["name"] != "" && (besides("firstname") && besides("surname") || isForWhom(named["name"]))
}

func (c columns) has(field string) bool {
	_, ok := c[field]
	return ok
}

func (c columns) usable(named map[string]string) bool {
	for field, heading := range named {
		if heading != "" && !c.has(field) {
			return false
		}
	}
	return c.has("text") || c.has("subject")
}

func (c columns) of(r *row, field string) string {
	if i, ok := c[field]; ok {
		return r.value(i)
	}
	return ""
}

// writer returns the name of a row's writer, which may be spread over several columns.
func (c columns) writer(r *row) string {
	name := c.of(r, "name")
	has := func(part string) bool {
		// Na is a name, and to leave it out would make the rest somebody else's.
		return noValue.MatchString(part) && !strings.EqualFold(part, "na") || strings.Contains(" "+strings.ToLower(strings.ReplaceAll(name, ",", " "))+" ", " "+strings.ToLower(part)+" ")
	}
	if first := c.of(r, "firstname"); !has(first) {
		name = first + " " + name
	}
	if last := c.of(r, "surname"); !has(last) {
		name += " " + last
	}
	return strings.Join(strings.Fields(name), " ")
}

// Reading says which column is read as what.
func (s *Sheet) Reading() string {
	var parts []string
	for _, field := range Fields() {
		if i, ok := s.columns[field]; ok && field != "place" {
			parts = append(parts, fmt.Sprintf("%s=%q", field, s.header[i]))
		}
	}
	for _, c := range s.places {
		parts = append(parts, fmt.Sprintf("place=%q", s.header[c.index]))
	}
	return strings.Join(parts, " ")
}
