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

// longestDate is the most bytes of a date with its time and zone.
const longestDate = 60

// fewestWordsOfProse is more than a name, a queue or a status has.
const fewestWordsOfProse = 4

const monthName = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`

var (
	// afterwards are the headings of times that come after a ticket's writing.
	afterwards  = regexp.MustCompile(`updat|modif|chang|solved|closed|due|repl|respon|assigned`)
	ofTrouble   = regexp.MustCompile(`incident(?:date|time|on)|ofthe(?:problem|issue|incident)|unresolved`)
	zoneHeading = regexp.MustCompile(`zone|zona|fuseau|fuso|^tz|tz$|offset`)
	timeHeading = regexp.MustCompile(`date|datum|fecha|^data$|time|zeit|creat|submit|receiv|open|sent|logged|raised|written|when|eingang|erstellt|cré[ée]|дата|время|[日时時]`)
	// roomHeading has a word for a room or a meeting, and ofMeeting follows that only with what a meeting has.
	roomHeading = regexp.MustCompile(`(?i)(?:^|\PL)(?:\pL*(?:room|raum)|meeting|webinar|event|class|course|call|conference|session|stream|sala|salle|r[ée]uni[oó]n|veranstaltung|kurs)(?:s|id|name|title|num|number|no|nr|nummer|code|link|url|ref)?(?:$|\PL)`)
	ofMeeting   = regexp.MustCompile(`(?i)^\pL+(?:\PL+(?:type|host|owner|organi[sz]er|length|duration|size|quality|rating|status|date|time|start|end))+\PL*$`)
	camelCase   = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	textHeading = regexp.MustCompile(`detail|descri|beschreib|text|body|message|nachricht|problem$|issue$|comment|notes?$`)
	// lengthHeading is that of how long something took, or of who did it.
	lengthHeading = regexp.MustCompile(`spent|duration|dauer|resolution|wait|handl|minutes|hours|seconds|sla|(?:by|(?:creator|submitter)id)$`)
	// someTime is a time in any form: several numbers, a long one, or a length that counts back.
	someTime = regexp.MustCompile(`(?i)\d\D+\d|^\d{5,}$|\d ?\pL{3}|\pL{3}\.? \d|\b(?:ago|vor|hace|il y a)\b`)
	// innerDate is a date that no heading needs to announce, though it cannot be read.
	innerDate = regexp.MustCompile(`(?i)(?:^|\s)(?:\d\d?[-/]\d\d?[-/]\d\d(?:\d\d)?|\d\d\.\d\d\.\d\d(?:\d\d)?|\d{4}[-/]\d\d?[-/]\d\d?|20\d{6}T\d{4,6}Z?)(?:$|[\s,])|\d ?[月월] ?\d\d? ?[日일]|\b(?:hour|day|week)s? ago$`)
	// partOfName are the headings of a name's parts, under their fields.
	partOfName = regexp.MustCompile(`(firstname|givenname|vorname)|surname|lastname|familyname|nachname|apellido`)
	anyOffset  = regexp.MustCompile(`^\(?(?:(?:UTC|GMT) ?[+-]\d|[+-]\d\d:\d\d$)`)
	// namedZone is a zone in words, and regionalZone one that may be in the IANA database.
	namedZone    = regexp.MustCompile(`\b(?:(?:UTC|GMT)(?:[+-][\d:]+)?|[ECMP][SD]T|[CEW]ES?T|[BIJK]ST|A[ECWK][SD]T|NZ[SD]T|SGT|HKT|MSK|BRT|SAST)\b|\b(?:Eastern|Central|Mountain|Pacific) (?:Standard |Daylight )?Time\b`)
	bareZone     = regexp.MustCompile(`(?:^|\()(Eastern|Central|Mountain|Pacific)(?:$|\))`)
	zoneTalk     = regexp.MustCompile(`(?i)time ?zone|zeitzone|fuseau|zona horaria|(?:^|\ball |[;,.(] ?)times\b|times (?:are|shown)`)
	regionalZone = regexp.MustCompile(`\b[A-Z]\w+/[A-Z][\w/-]+`)
	// anyDay is a day with no year.
	anyDay     = regexp.MustCompile(`(?i)^(?:(?:last )?(?:(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?|yesterday|today)(?:$|,? \d)|(?:\d\d?(?:\.|st|nd|rd|th)?[ -]` + monthName + `|` + monthName + ` \d\d?)\b|\d\d?\.\d\d?\.(?: |$))`)
	dayHeading = regexp.MustCompile(`^(?:tag|wochentag|jour|día|dia|reported|posted|started|ts)$|day$|daysago|dayofweek|^when|^wann|(?:happened|occurred)(?:on|at)?$`)
	looseDay   = regexp.MustCompile(`(?i)^\d|^` + monthName + `\W?\d|day|(?:tag|mittwoch|gestern|di|hier|dimanche|es|sábado|domingo|ayer)$`)
	noValue    = regexp.MustCompile(`(?i)^(?:|-+|n/?a|none|null|unknown|\?)$`)
	anyDate    = regexp.MustCompile(`^(?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d|(?:\pL+,? )?(?:\pL+\.? \d\d?|\d\d?\.? (?:de )?\pL+\.?(?: de)?),? 20\d\d)\b`)
)

// checkUnusedColumns refuses a sheet with a column that could change which time, room or person a ticket means, unless the user has said which counts.
func (s *Sheet) checkUnusedColumns() error {
	used := slices.Collect(maps.Values(s.columns))
	for i, heading := range s.header {
		var field, holds string
		switch {
		case slices.Contains(used, i):
			continue
		case s.mayDateTicket(i):
			field, holds = "at", "dates, and may say when a ticket was written"
		case s.mostly(i, isZone) || zoneHeading.MatchString(plain(heading)):
			field, holds = "tz", "time zones, and may give that of a ticket's times"
		case s.namesPeople(i) && s.differs(i, "name"):
			field, holds = "name", "people, and may say who had the trouble"
		case headed(heading, otherID) && s.named["name"] == "" && s.differs(i, "participant"):
			field, holds = "participant", "people's ids, and may say who had the trouble"
		case partOfName.MatchString(plain(heading)) && !ofDesk.MatchString(heading) && !wholeNames(s.header, s.named):
			field, holds = "surname", "parts of names, and may say who wrote a ticket"
			if partOfName.FindStringSubmatch(plain(heading))[1] != "" {
				field = "firstname"
			}
		case s.tellsOfTrouble(i):
			field, holds = "text", "text, and may say where and when the trouble was"
		default:
			continue
		}
		if err := s.unlessChosen(field, heading, holds); err != nil {
			return err
		}
	}
	for i, heading := range s.header {
		if !slices.Contains(used, i) && s.mayBeRoom(i) {
			if err := s.unlessChosen("room", heading, "rooms or meetings, and may say where the trouble was"); err != nil {
				return err
			}
		}
	}
	for part, other := range map[string]string{"firstname": "surname", "surname": "firstname"} {
		if _, chosen := s.named[other]; !chosen && s.columns.has(part) && !s.columns.has(other) && !s.columns.has("name") {
			return fmt.Errorf(`the column %q holds half of each name: give the other half with --column "%s=HEADING", or do without with --column "%[2]s="`, s.header[s.columns[part]], other)
		}
	}
	if _, chosen := s.named["participant"]; !chosen && s.columns.has("participant") && isForWhom(s.named["name"]) {
		ids := s.header[s.columns["participant"]]
		return fmt.Errorf(`the ids in %q would override %q: keep them with --column %q, or pass over them with --column "participant="`, ids, s.named["name"], "participant="+ids)
	}
	return nil
}

// mayDateTicket reports whether a column has dates that may be the ticket's. Beside one that is, those of what came afterwards are harmless.
func (s *Sheet) mayDateTicket(i int) bool {
	heading := plain(s.header[i])
	hasDates := s.mostly(i, isDate) || dayHeading.MatchString(heading) && s.mostly(i, mayBeDay) || s.headedAsTime(i)
	harmless := s.columns.has("at") && afterwards.MatchString(heading) && !ofTrouble.MatchString(heading)
	return hasDates && !harmless
}

// unlessChosen refuses a column that may hold a field, if the user has not said which one does.
func (s *Sheet) unlessChosen(field, heading, holds string) error {
	if _, chosen := s.named[field]; chosen {
		return nil
	}
	other := ""
	if s.columns.has(field) {
		other = s.header[s.columns[field]]
	}
	return fmt.Errorf("the column %q holds %s: use it with --column %q, or pass over it with --column %q", heading, holds, field+"="+heading, field+"="+other)
}

// mayBeRoom reports whether a column may name the room of a row that has none. "Channel" is mostly how a ticket came, unless it has numbers.
func (s *Sheet) mayBeRoom(column int) bool {
	heading := camelCase.ReplaceAllString(s.header[column], "$1 $2")
	numbered := plain(heading) == "channel" && s.mostly(column, func(cell string) bool { return strings.ContainsAny(cell, "0123456789") })
	return (roomHeading.MatchString(heading) && !ofMeeting.MatchString(heading) || numbered) && slices.ContainsFunc(s.rows, func(r row) bool {
		return s.columns.of(&r, "room") == "" && !noValue.MatchString(r.value(column))
	})
}

// tellsOfTrouble reports whether a column may hold a part of the tickets: by its heading, or as prose in a sheet with only subjects.
func (s *Sheet) tellsOfTrouble(column int) bool {
	if slices.Contains(answerColumns, s.header[column]) {
		return false
	}
	// "Comments: sorry, I meant Monday"
	if textHeading.MatchString(plain(s.header[column])) && slices.ContainsFunc(s.rows, func(r row) bool { return hasDay(r.value(column)) && r.value(column) != s.columns.of(&r, "text") }) {
		return true
	}
	prose := s.mostly(column, func(cell string) bool { return len(strings.Fields(cell)) >= fewestWordsOfProse })
	return !s.columns.has("text") && (prose || textHeading.MatchString(plain(s.header[column])) && s.differs(column, "subject"))
}

// headedAsTime reports whether a column's heading speaks of a time, and its cells may be times in a form that is not known.
func (s *Sheet) headedAsTime(column int) bool {
	heading := plain(s.header[column])
	if !timeHeading.MatchString(heading) {
		return false
	}
	return s.mostly(column, isTime) || !lengthHeading.MatchString(heading) && !zoneHeading.MatchString(heading) && s.mostly(column, func(cell string) bool {
		return len(cell) <= longestDate && someTime.MatchString(cell)
	})
}

// checkTitle refuses a sheet whose title or footer speaks of a zone that may not be the one that its times would be read in.
func (s *Sheet) checkTitle(zone *time.Location, now time.Time) error {
	if _, chosen := s.named["tz"]; chosen {
		return nil
	}
	footer := len(s.rows)
	for footer > 0 && len(s.header) > 1 && isRemark(s.rows[footer-1].cells) {
		footer--
	}
	for _, r := range slices.Concat(s.title, s.rows[footer:]) {
		text := strings.Join(r.cells, " ")
		named := zonesIn(text)
		other := slices.ContainsFunc(named, func(name string) bool { return name != zone.String() && !shows(now.In(zone), name) })
		if other || len(named) == 0 && zoneTalk.MatchString(text) {
			return fmt.Errorf(`line %d says %q, and times would be read in %s: give the sheet's zone with --tz, and confirm it with --column "tz="`, r.line, strings.TrimSpace(text), zone)
		}
	}
	return nil
}

// isRemark reports whether a row is a line of text, or a zone under its label. A spreadsheet pads it to the table's width.
func isRemark(cells []string) bool {
	filled := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return strings.TrimSpace(cell) == "" })
	return len(filled) <= 1 || len(filled) == 2 && len(filled[0]) <= len("Report time zone:") && zoneTalk.MatchString(filled[0])
}

// checkTitlesDate refuses a sheet whose only date is in its title or in a remark, as its tickets' days would count from now.
func (s *Sheet) checkTitlesDate() error {
	if _, chosen := s.named["at"]; chosen || s.columns.has("at") {
		return nil
	}
	remarks := slices.DeleteFunc(slices.Clone(s.rows), func(r row) bool {
		return !isRemark(r.cells) || s.columns.of(&r, "text")+s.columns.of(&r, "subject") != ""
	})
	for _, r := range slices.Concat(s.title, remarks) {
		if hasDay(strings.Join(r.cells, " ")) {
			return fmt.Errorf(`line %d has a date, and "yesterday" would count from now: add a column "created", or confirm that with --column "at="`, r.line)
		}
	}
	return nil
}

// hasDay reports whether a text has a date, or ends in a day's name.
func hasDay(text string) bool {
	words := strings.Fields(strings.TrimRight(text, ".!"))
	for i := range words {
		if rest := strings.Join(words[i:min(i+5, len(words))], " "); anyDate.MatchString(rest) || anyDay.MatchString(rest) {
			return true
		}
	}
	return false
}

// zonesIn returns the zones that a heading or a title names.
func zonesIn(text string) []string {
	regional := slices.DeleteFunc(regionalZone.FindAllString(text, -1), func(name string) bool {
		_, err := time.LoadLocation(name)
		return err != nil
	})
	if bare := bareZone.FindStringSubmatch(text); bare != nil {
		regional = append(regional, bare[1]+" Time")
	}
	return append(regional, namedZone.FindAllString(text, -1)...)
}

// differs reports whether a column has, in some row, another value than a field's.
func (s *Sheet) differs(column int, field string) bool {
	return slices.ContainsFunc(s.rows, func(r row) bool {
		value := r.value(column)
		return !noValue.MatchString(value) && !strings.EqualFold(value, s.columns.of(&r, field))
	})
}

// mostly reports whether most of a column's first filled cells are of a kind.
func (s *Sheet) mostly(column int, is func(string) bool) bool {
	var filled, fitting int
	for i := 0; i < len(s.rows) && filled < sampledRows; i++ {
		if value := s.rows[i].value(column); !noValue.MatchString(value) {
			filled++
			if is(value) {
				fitting++
			}
		}
	}
	return 2*fitting > filled
}

// isDate passes over plain numbers of Unix seconds or days, as ids look the same.
func isDate(cell string) bool {
	// The limits on length keep out prose that only mentions a day.
	switch {
	case anyDate.MatchString(cell), len(cell) <= longestDate && innerDate.MatchString(cell):
		return true
	case len(cell) <= len("Wednesday 30 September 10:00 PM") && anyDay.MatchString(cell):
		return true
	}
	plainNumber := strings.Trim(cell, "0123456789.,") == ""
	return !plainNumber && isTime(cell)
}

// mayBeDay is for a column whose heading says so. "Tag" is also an English one.
func mayBeDay(cell string) bool { return looseDay.MatchString(cell) }

func isTime(cell string) bool {
	_, err := parseTime(cell, DayFirst, time.UTC)
	return err == nil || errors.Is(err, errNoClock)
}

func isZone(cell string) bool {
	_, err := time.LoadLocation(cell)
	iana, short := err == nil && strings.Contains(cell, "/"), anyOffset.MatchString(cell) || bareZone.FindString(cell) == cell
	inWords := len(cell) <= len("Central European Standard Time") && (namedZone.MatchString(cell) || strings.HasSuffix(cell, " Standard Time"))
	return iana || short || inWords
}
