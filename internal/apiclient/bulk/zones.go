package bulk

import (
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
)

// looseZoneIn returns a zone that a heading gives in small letters, in two letters or by a place: "created_at_est", "Created (ET)", "Created (New York)".
func looseZoneIn(heading string) string {
	upper := strings.ToUpper(heading)
	if letters := americanLetters.FindStringSubmatch(upper); letters != nil {
		return americanZones[letters[1]]
	}
	if place := bracketed.FindStringSubmatch(heading); place != nil && ticketparse.ZoneOfPlace(place[1]) != "" {
		return ticketparse.ZoneOfPlace(place[1])
	}
	if bare := bareZone.FindStringSubmatch(heading[strings.LastIndex(heading, " ")+1:]); bare != nil {
		return bare[1] + " Time"
	}
	if offset := bracketed.FindStringSubmatch(heading); offset != nil && anyOffset.MatchString(offset[1]) {
		return "UTC" + strings.TrimLeft(offset[1], "UTCGM ")
	}
	return namedZone.FindString(strings.ReplaceAll(upper, "_", " "))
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
