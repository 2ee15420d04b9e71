// Package cell keeps a spreadsheet from running people's text as a formula.
package cell

import (
	"regexp"
	"strconv"
	"strings"
)

const formulaSigns = `=+\-@＝＋－＠`

var (
	startsFormula = regexp.MustCompile(`^(?: *[\t\r\n]|[\pZ"]*[` + formulaSigns + `])`)
	// A spreadsheet splits on the separator of its own locale, whatever the file has. Quotes
	// then protect nothing, as they are not at the start of a cell. So any separator may start one.
	hidesFormula = regexp.MustCompile(`([,;|\t\r\n])([\pZ"]*[` + formulaSigns + `])`)
)

// Texts returns the cells of a CSV row, each in a form that a spreadsheet shows and does not run.
func Texts(cells []string) []string {
	shown := make([]string, len(cells))
	for i, text := range cells {
		// With another separator, a row's first number would be the start of a sum.
		if _, notNumber := strconv.ParseFloat(text, 64); (notNumber != nil || i == 0) && startsFormula.MatchString(text) {
			text = "'" + text
		}
		if strings.ContainsAny(text, ",;|\t\r\n") {
			text = hidesFormula.ReplaceAllString(text, "$1'$2")
		}
		shown[i] = text
	}
	return shown
}
