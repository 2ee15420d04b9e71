package bulk

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"example.com/freezeframe/internal/query/ticketparse"
)

// zoneOfCell returns the zone that a row or the options name, and a header for a place that it may stand for as well.
// The IANA database has EST, MST and GMT as fixed offsets, while people write them all year round.
func zoneOfCell(cell string) (zone, header string) {
	switch strings.ToUpper(cell) {
	case "EST":
		return "America/New_York", ""
	case "MST":
		return "America/Denver", ticketparse.LocationHeader + ": City: Phoenix\n"
	case "GMT":
		return "UTC", ticketparse.LocationHeader + ": City: London\n"
	}
	return cell, ""
}

var (
	americanLetters = regexp.MustCompile(`[ _(\[]([ECMP])T[)\]]?\s*$`)
	bracketed       = regexp.MustCompile(`(?:[(\[]| - )([^)\]]+?)(?i: time)?(?:[)\]]|$)`)
	americanZones   = map[string]string{"E": "Eastern Time", "C": "Central Time", "M": "Mountain Time", "P": "Pacific Time"}
	americanWord    = regexp.MustCompile(`^(?:[ECMP]T|(?i:eastern|central|mountain|pacific))$`)
	europeanZones   = map[string]string{"central european": "Berlin", "eastern european": "Athens", "western european": "Lisbon"}
	bareOffset      = regexp.MustCompile(`(?:^|[ _(\[])([+-])(\d\d?)(?::?(\d\d))?(?:$|[ )\]h])`)
)

// longestPlace is the most words in a place's name.
const longestPlace = 3

// looseZoneIn returns a zone that a heading gives in small letters, in two letters or by a place: "created_at_est", "Created (ET)", "Created (New York)".
func looseZoneIn(heading string) string {
	upper := strings.ToUpper(heading)
	if letters := americanLetters.FindStringSubmatch(upper); letters != nil {
		return americanZones[letters[1]]
	}
	if place := bracketed.FindStringSubmatch(heading); place != nil && ticketparse.ZoneOfPlace(place[1]) != "" {
		return ticketparse.ZoneOfPlace(place[1])
	}
	return cmp.Or(namedZone.FindString(strings.ReplaceAll(upper, "_", " ")), hintedZoneIn(heading))
}

// hintedZoneIn returns what may be a zone anywhere in a heading: "Created (-05:00)", "Created Eastern", "Created - New York".
// A place is returned as it is written, so that it is compared with the sheet's zone and never replaces it.
func hintedZoneIn(heading string) string {
	if offset := bareOffset.FindStringSubmatch(strings.ReplaceAll(heading, "−", "-")); offset != nil {
		return fmt.Sprintf("UTC%s%02s:%s", offset[1], offset[2], cmp.Or(offset[3], "00"))
	}
	words := wordsOf(heading)
	for length := longestPlace; length > 0; length-- {
		for i := 0; i+length <= len(words); i++ {
			run := strings.Join(words[i:i+length], " ")
			if place := europeanZones[strings.ToLower(run)]; place != "" {
				return place
			}
			if americanWord.MatchString(run) {
				return americanZones[strings.ToUpper(run[:1])]
			}
			if ticketparse.ZoneOfPlace(run) != "" {
				return run
			}
		}
	}
	return ""
}

// summerPlaces are those for which people write a fixed offset's name.
var summerPlaces = map[string]string{"EST": "America/New_York", "MST": "America/Denver", "GMT": "Europe/London"}

// checkSummerTime refuses a time that depends on whether a zone such as EST is the fixed offset or the place.
func checkSummerTime(text string, at time.Time, opt Options) error {
	place, doubted := summerPlaces[opt.Zone]
	if !doubted {
		return nil
	}
	zone, err := time.LoadLocation(place)
	if err != nil {
		return err
	}
	if there, err := parseTime(text, opt.Dates, zone); err != nil || there.Equal(at) {
		return err
	}
	_, seconds := at.Zone()
	return fmt.Errorf("%s has no summer time, and %q is in summer: give --tz %s, or --tz Etc/GMT+%d for the fixed offset", opt.Zone, text, place, -seconds/3600)
}
