package bulk

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// sampledRows are enough to tell what a column holds.
const sampledRows = 50

var (
	// afterwards are the headings of times that come after a ticket's writing.
	afterwards  = regexp.MustCompile(`updat|modif|chang|solved|closed|due|repl|respon|assigned`)
	zoneHeading = regexp.MustCompile(`zone|zona|fuseau|fuso|^tz|tz$|offset`)
	timeHeading = regexp.MustCompile(`date|datum|fecha|time|creat|submit|receiv`)
	anyOffset   = regexp.MustCompile(`^\(?(?:(?:UTC|GMT) ?[+-]\d|[+-]\d\d:\d\d$)`)
	anyDate     = regexp.MustCompile(`^(?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d|(?:\pL+,? )?(?:\pL+\.? \d\d?|\d\d?\.? (?:de )?\pL+\.?(?: de)?),? 20\d\d)\b`)
)

// checkUnusedColumns refuses a sheet with a column that could change which time a ticket means, unless the user has said which counts.
func (s *Sheet) checkUnusedColumns() error {
	used := slices.Collect(maps.Values(s.columns))
	for i, heading := range s.header {
		var field, holds string
		switch {
		case slices.Contains(used, i):
			continue
		case (s.mostly(i, isDate) || timeHeading.MatchString(plain(heading)) && s.mostly(i, isTime)) && (!s.columns.has("at") || !afterwards.MatchString(plain(heading))):
			field, holds = "at", "dates, and may say when a ticket was written"
		case s.mostly(i, isZone) || zoneHeading.MatchString(plain(heading)):
			field, holds = "tz", "time zones, and may give that of a ticket's times"
		default:
			continue
		}
		if _, chosen := s.named[field]; !chosen {
			other := ""
			if s.columns.has(field) {
				other = s.header[s.columns[field]]
			}
			return fmt.Errorf("the column %q holds %s: use it with --column %q, or pass over it with --column %q", heading, holds, field+"="+heading, field+"="+other)
		}
	}
	return nil
}

// mostly reports whether most of a column's first filled cells are of a kind.
func (s *Sheet) mostly(column int, is func(string) bool) bool {
	var filled, fitting int
	for i := 0; i < len(s.rows) && filled < sampledRows; i++ {
		if cells := s.rows[i].cells; column < len(cells) && strings.TrimSpace(cells[column]) != "" {
			if filled++; is(strings.TrimSpace(cells[column])) {
				fitting++
			}
		}
	}
	return 2*fitting > filled
}

// isDate passes over plain numbers of Unix seconds or days, as ids look the same.
func isDate(cell string) bool {
	return anyDate.MatchString(cell) || isTime(cell) && strings.Trim(cell, "0123456789.,") != ""
}

func isTime(cell string) bool {
	_, err := parseTime(cell, DayFirst, time.UTC)
	return err == nil || errors.Is(err, errNoClock)
}

func isZone(cell string) bool {
	_, err := time.LoadLocation(cell)
	return err == nil && strings.Contains(cell, "/") || anyOffset.MatchString(cell)
}
