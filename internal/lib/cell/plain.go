package cell

import (
	"regexp"
	"strings"
)

var guardsFormula = regexp.MustCompile(`([,;|\t\r\n])'([\pZ"]*[` + formulaSigns + `])`)

// Plain returns a cell without the apostrophes that Texts puts in. A help desk's export may have them for the same reason.
func Plain(text string) string {
	if !strings.Contains(text, "'") {
		return text
	}
	if rest, guarded := strings.CutPrefix(text, "'"); guarded && startsFormula.MatchString(rest) {
		text = rest
	}
	return guardsFormula.ReplaceAllString(text, "$1$2")
}
