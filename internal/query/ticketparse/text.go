package ticketparse

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// text is the part of a ticket that is not yet understood. What is taken from it leaves
// a gap of the same length, so that words on either side never run together.
type text struct{ string }

const gap = "\x00"

func newText(typed string) *text {
	return &text{strings.Map(func(r rune) rune {
		switch {
		case r == '\n':
			return ';'
		case r == '、' || r == '،':
			return ','
		case unicode.IsSpace(r) || unicode.IsControl(r) || r == '\ufeff' || r == '\u200b':
			return ' '
		}
		return r
	}, typed)}
}

// pattern compiles an expression that ignores case and matches whole words only.
// Dashes and underscores join words, or "u-1230" would hold a time.
func pattern(expr string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:^|[^\pL\pN_/.:-]|(?:^|\PN)[.:])(` + expr + `)(?:$|[^\pL\pN_/.:-]|[.:](?:$|\PN))`)
}

type match struct {
	text       string
	groups     []string
	start, end int
}

func (t *text) find(p *regexp.Regexp) (found []match) {
	for from := 0; from < len(t.string); {
		at := p.FindStringSubmatchIndex(t.string[from:])
		if at == nil {
			break
		}
		m := match{start: from + at[2], end: from + at[3]}
		m.text = t.string[m.start:m.end]
		for i := 4; i < len(at); i += 2 {
			m.groups = append(m.groups, t.string[from+max(at[i], 0):from+max(at[i+1], 0)])
		}
		found, from = append(found, m), m.end
	}
	return found
}

func (t *text) take(m match) {
	t.string = t.string[:m.start] + strings.Repeat(gap, m.end-m.start) + t.string[m.end:]
}

func (t *text) takeAll(p *regexp.Regexp) []match {
	found := t.find(p)
	for _, m := range found {
		t.take(m)
	}
	return found
}

type word struct {
	text       string
	start, end int
	afterPause bool // punctuation or something taken stands before it
	dotted     bool // a full stop follows, as after an initial
}

func isPause(r rune) bool { return strings.ContainsRune(gap+`,;!?()[]{}<>"“”„«»|。—–`, r) }

func isEdge(r rune) bool { return isPause(r) || strings.ContainsRune(`.:'‘’*~@/-…`, r) }

func (t *text) words() (words []word) {
	pause := true
	for at := 0; at < len(t.string); {
		r, size := utf8.DecodeRuneInString(t.string[at:])
		if r == ' ' || isEdge(r) {
			pause, at = pause || r != ' ', at+size
			continue
		}
		token := t.string[at:]
		if end := strings.IndexFunc(token, func(r rune) bool { return r == ' ' || isPause(r) }); end >= 0 {
			token = token[:end]
		}
		w := word{text: strings.TrimRightFunc(token, isEdge), start: at, afterPause: pause}
		w.end = at + len(w.text)
		w.dotted = strings.HasPrefix(token[len(w.text):], ".")
		words, pause, at = append(words, w), false, w.end
		if w.dotted && utf8.RuneCountInString(w.text) == 1 {
			at++
		}
	}
	return words
}
