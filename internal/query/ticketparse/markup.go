package ticketparse

import (
	"regexp"
	"strings"
)

// shortcodes are emoji as a chat exports them: ":wave:", ":+1::skin-tone-2:".
var shortcodes = regexp.MustCompile(`(?i)(?:^|\s)(?::(?:[a-z_]{3,30}|[+-]1|skin-tone-\d):)+`)

// flagCode is a flag's shortcode. One that is also a word must stand apart, unlike the field in "Dept:IT:Support".
var flagCode = regexp.MustCompile(`(?i::flag[-_][a-z]{2}:|:(?:us|gb|jp|kr|cn|ru):)|\B:(?:de|fr|es|it):\B`)

// withEmoji puts an emoji for each shortcode, but for those that may give a number, a time or a place.
func withEmoji(text string) string {
	text = flagCode.ReplaceAllStringFunc(text, func(found string) string {
		return strings.Map(func(r rune) rune { return r - 'A' + '🇦' }, strings.ToUpper(found[len(found)-3:len(found)-1]))
	})
	return shortcodes.ReplaceAllStringFunc(text, func(found string) string {
		for word := range strings.FieldsSeq(keyOf(strings.ReplaceAll(found, "_", " "))) {
			if word == "flag" || word == "clock" || places()[word] != "" || countries()[word] != nil || inAnyLanguage(word, count, weekday, daysAgo, month, dayPart, noon) {
				return found
			}
		}
		return found[:strings.Index(found, ":")] + "☺"
	})
}
