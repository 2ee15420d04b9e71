package rules

import "strings"

// blanks has words in braces, each followed by what goes in its place. A strings.Replacer takes longer to make than a verdict's sentences do.
type blanks []string

// fill makes one pass over a text, so braces in a name stay as they are. A relay that has no name is "a relay".
func (b blanks) fill(text string) string {
	var filled strings.Builder
	for at := strings.IndexByte(text, '{'); at >= 0; at = strings.IndexByte(text, '{') {
		blank, words := b.at(text[at:])
		before := text[:at]
		if unnamed, isRelay := strings.CutSuffix(before, "relay "); isRelay && words == "" {
			before = unnamed + "a relay"
		}
		filled.WriteString(before)
		filled.WriteString(words)
		text = text[at+len(blank):]
	}
	return filled.String() + text
}

// at returns the blank with which a text begins, and its words. A brace that begins none stands for itself.
func (b blanks) at(text string) (blank, words string) {
	for i := 0; i < len(b); i += 2 {
		if strings.HasPrefix(text, b[i]) {
			return b[i], b[i+1]
		}
	}
	return "{", "{"
}
