package bulk

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	attender  = `attendee|viewer|student|learner|pupil|patient|delegate|registrant|candidate|child|trainee|beneficiary|teilnehmer(?:in)?|schüler(?:in)?`
	anyPerson = attender + `|participant|user|person|customer|client|contact|employee|member|guest|subscriber|colleague|complainant|accountholder|speaker|presenter|teacher|kunde|benutzer`
)

var (
	// forWhom are the headings of the person for whom another raised the ticket.
	forWhom = regexp.MustCompile(`(?:affected|impacted|betroffene[nr]?)(?:` + anyPerson + `|$)|^who(?:had|was|is|saw|experienced)|^which(?:` + anyPerson + `)|` +
		`^(?:nameof(?:the)?)?(?:` + attender + `)s?(?:(?:full)?names?|email(?:address)?)?$|behalf|(?:requested|raised|reported|opened|submitted|booked|logged|created|filed)for(?:$|[^m]|me)|enduser`)
	// otherPerson are headings that may be of the requester or of somebody else, and otherID those of their ids.
	otherPerson = regexp.MustCompile(`^(?:` + anyPerson + `)s?(?:(?:full)?name)?$`)
	otherID     = regexp.MustCompile(`^(?:` + anyPerson + `)id$`)

	// wrapping are the words that a form or a desk puts around a heading, and aside is a remark after one.
	wrapping = strings.Fields("custom field fields cf required optional mandatory please enter your the of s name names full if known any applicable different")
	aside    = regexp.MustCompile(`(?i)[(\[][^)\]]* [^)\]]*[)\]]|\bname(?: [-–(\[]|[,:?]).*|first (?:and|&) last`)
	// severalPeople is in a heading whose numbers are counts, and not ids.
	severalPeople = regexp.MustCompile(`(?i)(?:` + anyPerson + `)s\b`)
	headCount     = regexp.MustCompile(`^\d{1,5}$`)
	yesOrNo       = regexp.MustCompile(`(?i)^(?:yes|no|true|false)$`)
)

// isForWhom reports whether a heading, or its part within or outside brackets, is of the person for whom another raised the ticket.
func isForWhom(heading string) bool {
	parts := strings.FieldsFunc(heading, func(r rune) bool { return strings.ContainsRune("()[]", r) })
	return headed(heading, forWhom) || slices.ContainsFunc(parts, func(part string) bool { return forWhom.MatchString(plain(part)) })
}

// headed reports whether a heading is of a kind, in any wrapping: "Custom field (Student)", "Student name (as enrolled)".
func headed(heading string, kind *regexp.Regexp) bool {
	return kind.MatchString(plain(heading)) || !ofDesk.MatchString(heading) &&
		(kind.MatchString(unwrapped(heading)) || kind.MatchString(unwrapped(aside.ReplaceAllString(heading, " "))))
}

func unwrapped(heading string) string {
	return plain(strings.Join(slices.DeleteFunc(wordsOf(heading), func(word string) bool { return slices.Contains(wrapping, strings.ToLower(word)) }), ""))
}

func wordsOf(heading string) []string {
	return strings.FieldsFunc(camelCase.ReplaceAllString(heading, "$1 $2"), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// namesPeople reports whether a column may say who had the trouble, and not only how many did, or whether the writer is a guest.
func (s *Sheet) namesPeople(column int) bool {
	heading := s.header[column]
	only := func(kind *regexp.Regexp) bool {
		return !slices.ContainsFunc(s.rows, func(r row) bool { return !noValue.MatchString(r.value(column)) && !kind.MatchString(r.value(column)) })
	}
	several := severalPeople.MatchString(heading)
	if several && only(headCount) {
		return false
	}
	return isForWhom(heading) || headed(heading, otherPerson) && (several || !s.columns.has("participant")) && !only(yesOrNo)
}
