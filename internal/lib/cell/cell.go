// Package cell keeps a spreadsheet from running people's text as a formula.
package cell

import (
	"strconv"
	"strings"
)

// Texts returns the cells of a CSV row, each in a form that a spreadsheet shows and does not run.
func Texts(cells []string) []string {
	shown := make([]string, len(cells))
	for i, text := range cells {
		_, notNumber := strconv.ParseFloat(text, 64)
		if shown[i] = text; notNumber != nil && strings.IndexAny(strings.TrimLeft(text, " "), "=+-@\t\r\n＝＋－＠") == 0 {
			shown[i] = "'" + text
		}
	}
	return shown
}
