package ticketparse

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/freezeframe/report"
)

// pause is what stands before a token, from least to most.
type pause int8

const (
	glued pause = iota // the "pm" of 8pm
	space
	colon
	dash
	comma // or a bracket, a quotation mark or a bar
	stop
	newLine
)

// token is a word, a phrase of the vocabulary, or a piece of a word such as "8:14pm".
type token struct {
	text, key string
	// chunk is the whole word that a piece is cut from, and piece says that it is not the first.
	chunk string
	piece bool
	pause pause
	// paragraph says that an empty line parts it from something before, if only from a mark or an emoji.
	paragraph bool
	// opener is the last mark before the token, dotted says that a full stop follows it, asks that a question mark does, labels that a colon does, and owns that 's did.
	opener                     rune
	dotted, asks, labels, owns bool
	meaning                    meaning

	sentence, clause int
	// used says that it has been read as a room, a time, a day or a zone.
	used bool
	// id says that it is known to be a participant's id, and so has no other meaning.
	id bool
	// zone says that it has been read as a zone.
	zone bool
	// room and name say that it is a word of the room's id or of somebody's name. That is known only once the roster has been searched.
	room, name bool
	// signature says that it stands below the writer's name.
	signature bool
}

func (t *token) is(kinds ...kind) bool {
	for _, k := range kinds {
		if _, has := t.meaning[k]; has {
			return true
		}
	}
	return false
}

// number returns the token's value if it is a number of up to so many digits, or a number's name.
func (t *token) number(digits int) (int, bool) {
	if isNumber(t.text) && len(t.text) <= digits {
		return number(t.text), !t.used
	}
	return t.meaning[count], t.is(count) && !t.used
}

// unknown reports whether it is a word that the vocabulary lacks, and that nothing has read.
func (t *token) unknown() bool {
	return t.meaning == nil && !t.used && t.key != "" && !hasDigit(t.text) && !strings.Contains(t.text, "@")
}

const (
	pauses = `,;!?()[]{}<>"“”„«»|。、،—–•·¿¡`
	// edges count only at the ends of a word.
	edges = ".:'‘’*~@/-…_=+`"
	// longestWord bounds, in bytes, how far each word's end is sought. It is twice the longest name.
	longestWord = 512
)

var (
	possessive = regexp.MustCompile(`(?i)['’]s$`)
	webAddress = regexp.MustCompile(`(?i)^(?:[a-z]+://|(?:[a-z0-9-]+\.)+[a-z]{2,}(?::\d+)?/)[^\s<>"\])]+`)
	labelled   = regexp.MustCompile(`^(\pL+)[:=]`)
	// numberPiece cuts up words such as 8:10-8:25pm, 02-Jan-2027 and 2027-01-03T19:14:05Z.
	numberPiece = regexp.MustCompile(`^(?:\d{4}-\d\d-\d\d|\d\d?[:.hH]\d\d(?::\d\d(?:[.,]\d+)?)?|\d+|\+\d\d(?::?\d\d)?|[apAP]\.[mM]|\pL+)`)
)

// tokenize cuts a text into words, and notes what stands between them. It keeps the ids whole.
func tokenize(text string, ids ...string) (tokens []token) {
	next, lineBreaks := token{pause: newLine}, 0
	for text = strings.TrimLeftFunc(text, unicode.IsSpace); text != ""; {
		r, size := utf8.DecodeRuneInString(text)
		if r == '\n' {
			lineBreaks++
		} else if !unicode.IsSpace(r) {
			next.paragraph, lineBreaks = next.paragraph || lineBreaks > 1, 0
		}
		signed := r == '+' && len(text) > 1 && text[1] >= '0' && text[1] <= '9'
		known := idAt(text, ids)
		id := cmp.Or(known, opaqueIDAt(text))
		if isBlank(r) || id == "" && !signed && strings.ContainsRune(pauses+edges, r) {
			next.pause, text = max(next.pause, pauseOf(r)), text[size:]
			if !isBlank(r) {
				next.opener = r
			}
			continue
		}
		end := min(len(text), longestWord)
		for end < len(text) && !utf8.RuneStart(text[end]) {
			end++
		}
		word := text[:end]
		if end := strings.IndexFunc(word, func(r rune) bool { return isBlank(r) || strings.ContainsRune(pauses, r) }); end >= 0 {
			word = text[:end]
		}
		if strings.Contains(word, "/") && webAddress.MatchString(word) {
			word = strings.TrimRight(webAddress.FindString(text), pauses)
		} else if dots := strings.Index(word, ".."); dots > 0 {
			word = word[:dots]
		} else if cut := strings.IndexAny(word, ":="); cut > 0 && labelled.MatchString(word) && languages()[0][keyOf(word[:cut])] != nil {
			word = word[:cut]
		}
		word = cmp.Or(id, word[:max(size, len(strings.TrimRight(word, edges)))])
		text = text[len(word):]
		next.text, next.chunk, next.dotted, next.asks = word, word, strings.HasPrefix(text, "."), strings.HasPrefix(text, "?")
		next.labels = strings.HasPrefix(text, ":")
		if strings.ContainsAny(word, "'’") && possessive.MatchString(word) {
			next.text, next.owns = possessive.ReplaceAllString(word, ""), true
			next.chunk = next.text
		}
		next.key, next.id = keyOf(next.text), known != ""
		if id == "" {
			tokens = append(tokens, pieces(next)...)
		} else {
			tokens = append(tokens, next)
		}
		if last := &tokens[len(tokens)-1]; last.dotted && abbreviated(last, text[1:]) {
			text = text[1:]
		}
		next = token{pause: space}
	}
	return tokens
}

// opaqueID has the forms of ids in which marks are no punctuation: auth0|64f1c2, base 64, a random id that begins or ends
// with a mark, and a phone number.
var opaqueID = regexp.MustCompile(`^(?:[a-z][\w-]{3,}\|[\w-]{6,}|[\w+/-]{8,}==?|[_-][a-zA-Z0-9][\w-]{14,}|[\w-]{14,}[a-zA-Z0-9][_-]|\+\d{8,15})$`)

// opaqueIDAt returns the id that a text begins with, if it has such a form.
func opaqueIDAt(text string) string {
	end := strings.IndexAny(text[:min(len(text), report.MaxIDBytes+1)]+" ", " \n\t,;)")
	word := strings.TrimSuffix(text[:end], ".")
	if !strings.ContainsAny(word, "|=_-+") || !opaqueID.MatchString(word) || !hasDigit(word) && !strings.HasSuffix(word, "=") {
		return ""
	}
	return word
}

func isBlank(r rune) bool {
	return unicode.IsSpace(r) || unicode.IsControl(r) || unicode.Is(unicode.Cf, r) && r != '\u200c' && r != '\u200d' || unicode.Is(unicode.So, r)
}

func pauseOf(r rune) pause {
	switch {
	case r == '\n':
		return newLine
	case strings.ContainsRune(".!?。…", r):
		return stop
	case strings.ContainsRune("-–—", r):
		return dash
	case r == ':' || r == '=':
		return colon
	case strings.ContainsRune(pauses+"/", r) || unicode.Is(unicode.So, r):
		return comma
	}
	return space
}

// abbreviated reports whether the full stop after a token is its own, and does not end a sentence.
func abbreviated(t *token, rest string) bool {
	word := token{meaning: languages()[0][t.key]}
	if word.is(title) && t.text != "miss" || !hasDigit(t.text) && utf8.RuneCountInString(t.text) == 1 && !t.piece {
		return true
	}
	rest = strings.TrimLeft(rest[:min(len(rest), longestWord)], " \u00a0")
	next, _ := utf8.DecodeRuneInString(rest)
	first := rest
	if end := strings.IndexFunc(rest, isBlank); end >= 0 {
		first = rest[:end]
	}
	if isNumber(t.text) && len(t.text) <= 2 { // 3. Januar
		return inAnyLanguage(keyOf(first), month)
	}
	short := word.is(month, weekday, at, idLabel, roomLabel, unit) && len(t.key) <= 4 || word.is(meridiem) && strings.Contains(t.text, ".") || t.key == "approx" || t.key == "ver" || t.key == "reg"
	// A zone may follow, as in "2 p.m. ET", and a code, as in "no. GB123".
	return short && (!unicode.IsUpper(next) || word.is(idLabel) && hasDigit(first) || word.is(meridiem) && abbreviations[keyOf(first)] != nil)
}

func inAnyLanguage(key string, kinds ...kind) bool {
	for _, words := range languages() {
		if (&token{meaning: words[key]}).is(kinds...) {
			return true
		}
	}
	return false
}

// pieces cuts up a word that is made of numbers and words for time. Any other, such as an id, stays whole.
func pieces(whole token) []token {
	if isNumber(whole.text) || numericDate.MatchString(whole.text) || !hasDigit(whole.text) && !strings.ContainsAny(whole.text, "-/") ||
		languages()[0][whole.key] != nil || inAnyLanguage(whole.key, daysAgo, dayPart, weekday) && !hasDigit(whole.text) {
		return []token{whole}
	}
	var cut []token
	next := whole
	for rest := whole.text; rest != ""; {
		if len(cut) > 0 && next.pause == glued && (rest[0] == '-' || rest[0] == '/' && !hasDigit(cut[len(cut)-1].text+rest[1:min(2, len(rest))])) {
			next.pause, rest = dash, rest[1:]
			continue
		}
		next.text = numberPiece.FindString(rest)
		next.key, rest = keyOf(next.text), rest[len(next.text):]
		afterNumber := len(cut) > 0 && hasDigit(cut[len(cut)-1].text)
		switch {
		case next.text == "":
			return []token{whole}
		case next.text == "T" && afterNumber:
			next.pause = glued
			continue
		case hasDigit(next.text), inAnyLanguage(next.key, month, weekday, daysAgo, dayPart, count, fraction, past, ish):
		case afterNumber && (inAnyLanguage(next.key, unit, meridiem, oclock, nth) || next.key == "p" || abbreviations[next.key] != nil):
		default:
			return []token{whole}
		}
		next.dotted = whole.dotted && rest == ""
		cut = append(cut, next)
		next = token{chunk: whole.chunk, piece: true}
	}
	return cut
}

const (
	// longestPhrase is the most words of a phrase in the vocabulary.
	longestPhrase = 5
	// longestClause is the most tokens of a clause, which readers search from each of its words.
	longestClause = 48
)

// annotate joins the phrases of the vocabulary, gives each token its meaning, and numbers the sentences and clauses.
func annotate(words []token, l lexicon) (tokens []token) {
	var sentence, clause, opened int
	for i := 0; i < len(words); i++ {
		t := words[i]
		text, key := t.text, t.key
		for j := i; j < min(len(words), i+longestPhrase); j++ {
			if j > i {
				text, key = text+" "+words[j].text, key+" "+words[j].key
			}
			m, listed := l.lookUp(key)
			if !listed || words[j].id || j > i && words[j].pause != space || strings.ContainsAny(words[j].text, "@#") {
				break
			}
			if m != nil {
				t.text, t.key, t.meaning, t.dotted, t.owns = text, key, m, words[j].dotted, words[j].owns
				t.labels, t.asks = words[j].labels, words[j].asks
			}
		}
		i += strings.Count(t.text, " ")
		// A mail program breaks long lines anywhere.
		if t.pause == newLine && t.opener == 0 && !t.paragraph && len(tokens) > 0 && tokens[len(tokens)-1].wraps(&t) {
			t.pause = space
		}
		if t.pause >= stop {
			sentence++
		}
		if t.pause >= dash && !t.piece || t.is(conjunction) || len(tokens)-opened >= longestClause {
			clause, opened = clause+1, len(tokens)
		}
		t.sentence, t.clause = sentence, clause
		tokens = append(tokens, t)
	}
	return tokens
}

// wraps reports whether a sentence must go on from t, at the end of a line, to next.
func (t *token) wraps(next *token) bool {
	return t.is(at, determiner, conjunction, roomLabel, from, in, on, forWord) && t.is(grammar, roomLabel) && !capital(t.text) || next.is(meridiem, unit, ago, later, timeWord) && small(next.text)
}

func capital(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return unicode.IsUpper(first)
}

func small(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return unicode.IsLower(first)
}

func allCapitals(word string) bool {
	return utf8.RuneCountInString(word) > 1 && capital(word) && strings.ToUpper(word) == word
}

// properCase reports whether a word is written as a name is. One in capitals throughout may only be shouted.
func properCase(word string) bool { return capital(word) && !allCapitals(word) }

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

func isNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// number reads digits that a pattern has matched, and none as 0.
func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}
