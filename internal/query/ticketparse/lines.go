package ticketparse

import (
	"regexp"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// Lines tell a quotation from its answer, and one speaker from the next. A ticket that is pasted from a help desk or a sheet
// may have them as HTML or as escapes, or may have lost them.

var (
	// htmlTag has only tags that no plain text has. <anna@example.org> and <Tom> are none.
	htmlTag = regexp.MustCompile(`(?i)<br\b[^<>@]*>|<img\s[^<>]*src=|</(?:p|div|span|td|li|a|b|blockquote|dd|h[1-6]|pre|section|article|body|strong|em|font)>`)
	// entity needs its semicolon, as a link may have "&copy=1".
	entity = regexp.MustCompile(`&#?\w+;`)
	// escapedBreak shows that a text's line breaks are escapes. An id such as ACME\nina or ACME\n123 does not.
	escapedBreak = regexp.MustCompile(`\\n[^\p{Ll}\d]`)
	unescaped    = strings.NewReplacer(`\r\n`, "\n", `\n`, "\n")
	// opensLine has the marks that only a line begins with, and endsLine those that only a line ends with.
	opensLine = regexp.MustCompile(`([\s.,:!?])((?:> ?)*> |From: |[<\[][\pL\d ]{1,30}[>\]] )`)
	endsLine  = regexp.MustCompile(`(\d:\d\d.{0,120}@[^<> ]+>(?: \p{Ll}[^:]{0,30})?:|@[^<> ]+>:)\s`)
	// barredLine is a quotation's, with another mark than the usual. A table's has further bars.
	// BarredSentence is what is left of one on a single line.
	barredLine     = regexp.MustCompile(`(?m)^[ \t]*[|│»:]([^|│«\n]*)$`)
	barredSentence = regexp.MustCompile(`([.:!?])\s\|\s`)
	ownLine        = regexp.MustCompile(`(?i)\s(_{4,}|[-#]{2,} ?(?:` + dividerWords + `) ?[-#]{2,})\s`)
)

// withoutHTML returns the text that some HTML shows, with its lines and its quotations marked as a plain mail has them.
func withoutHTML(text string) string {
	if !htmlTag.MatchString(text) {
		return entity.ReplaceAllStringFunc(text, html.UnescapeString)
	}
	var plain strings.Builder
	depth, hidden := 0, false
	for tags := html.NewTokenizer(strings.NewReader(text)); ; {
		kind := tags.Next()
		raw, tag := string(tags.Raw()), tags.Token()
		switch {
		case kind == html.ErrorToken:
			return plain.String()
		case kind == html.TextToken && !hidden:
			plain.WriteString(strings.ReplaceAll(tag.Data, "\n", lineStart(depth)))
		case kind == html.TextToken, kind == html.CommentToken, kind == html.DoctypeToken:
		case tag.DataAtom == 0 && !strings.Contains(tag.Data, ":") || strings.ContainsAny(tag.Data, "@/"):
			plain.WriteString(raw)
		}
		switch tag.DataAtom {
		case atom.Style, atom.Script, atom.Title:
			hidden = kind == html.StartTagToken
		case atom.Blockquote:
			if kind == html.EndTagToken {
				depth = max(0, depth-1)
			} else {
				depth = min(depth+1, deepestQuotation)
			}
			plain.WriteString(lineStart(depth))
		case atom.Br, atom.P, atom.Div, atom.Tr, atom.Li, atom.Hr, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Dt, atom.Dd, atom.Dl, atom.Ul, atom.Ol,
			atom.Pre, atom.Section, atom.Article, atom.Aside, atom.Header, atom.Footer, atom.Main, atom.Nav, atom.Address, atom.Center, atom.Figure, atom.Figcaption,
			atom.Form, atom.Fieldset, atom.Legend, atom.Details, atom.Summary, atom.Table, atom.Caption:
			plain.WriteString(lineStart(depth))
		case atom.Td, atom.Th:
			plain.WriteByte(' ')
		}
	}
}

// deepestQuotation bounds the marks that each line of some HTML gains.
const deepestQuotation = 4

func lineStart(depth int) string { return "\n" + strings.Repeat("> ", depth) }

// withLines gives a text that has no line breaks those that its marks show.
func withLines(text string) string {
	if hasLines(text) {
		return barredLine.ReplaceAllString(text, ">$1")
	}
	if escapedBreak.MatchString(text) {
		return barredLine.ReplaceAllString(unescaped.Replace(text), ">$1")
	}
	// A single bar may only set off a signature.
	if len(barredSentence.FindAllString(text, 2)) > 1 {
		text = barredSentence.ReplaceAllString(text, "$1\n> ")
	}
	text = ownLine.ReplaceAllString(text, "\n$1\n")
	return opensLine.ReplaceAllString(endsLine.ReplaceAllString(text, "$1\n"), "$1\n$2")
}

func hasLines(text string) bool { return strings.Contains(strings.TrimSpace(text), "\n") }
