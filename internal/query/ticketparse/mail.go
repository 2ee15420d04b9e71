package ticketparse

import (
	"regexp"
	"slices"
	"strings"
)

// message is one writer's text: a whole ticket, or one mail of a thread.
type message struct {
	// sender and sent are the values of its From and Date headers, or of the line that quotes it.
	sender, sent string
	// locations are the values of its LocationHeader, and the flags in it in the same form.
	locations []string
	// quoted says that it stands below another.
	quoted bool
	// foreign says that it is not in English, and further that it is in a language of which few words are known.
	foreign, further bool
	// cased says that the writer uses both capitals and small letters, so that they tell names from prose.
	cased bool
	// titled says that Every Word Has A Capital.
	titled bool
	// hasSubject says that its first line is a Subject header's.
	hasSubject bool
	// exclaims says that it ends in an exclamation mark.
	exclaims bool
	// points says that it opens with one of the pointers.
	points bool
	// oneLine says that its body is one line, so that any of its sentences may have begun one.
	oneLine bool
	// namesTrouble says that it has a word that can only tell of a trouble.
	namesTrouble bool
	// tokens has the subject and the body.
	tokens []token

	// complainant has the words of their name and id, once the message is marked.
	complainant string

	moments []*moment
	days    []*day
	// zones are those that the text gives for all its times, and hints those that the writer may be in.
	zones, hints []Zone
	// unknownZone stands as a zone does, and is none that we know.
	unknownZone string
}

const (
	fromHeader    = `from|von|de|da|van|od|от`
	sentHeader    = `sent|date|gesendet|datum|envoyé|enviado(?: el)?|fecha|data|verzonden|inviato|wysłano|skickat|sendt|отправлено`
	subjectHeader = `subject|betreff|objet|asunto|oggetto|onderwerp|assunto|temat|ämne|emne|тема`
	otherHeader   = `to|cc|bcc|an|à|para|aan|do|till|кому|reply-to|received|message-id|in-reply-to|references|return-path|delivered-to|mime-version|content-[a-z-]+|x-[a-z-]+|importance|attachments`
	dividerWords  = `forwarded message|weitergeleitete nachricht|message transféré|mensaje reenviado|original message|ursprüngliche nachricht|message d'origine|mensaje original|please type your reply above this line`
)

var (
	header = regexp.MustCompile(`(?i)^\*?(?:(` + fromHeader + `)|(` + sentHeader + `)|(` + subjectHeader + `)|` + otherHeader + `) ?:\*?\s*(.*)`)
	// runOnHeader finds the headers of a mail that has lost its line breaks.
	runOnHeader = regexp.MustCompile(`\s(Sent|Date|To|Cc|Subject): `)
	divider     = regexp.MustCompile(`(?i)^[-_# ]*(?:begin )?(?:` + dividerWords + `)[-_:# ]*$`)
	// attribution is "On DATE, NAME wrote:". The date ends with its time of day.
	attribution = regexp.MustCompile(`(?i)(?:^|\s)(?:on|am|le|el) (.{0,40}\d{4}.{0,12}?\d:\d\d(?::\d\d)?(?:\s?[ap]m)?(?: [+-]\d{4})?|.{0,30}\d{4}),? (?:(.{1,120}?) (?:wrote|a écrit|escribió) ?|(?:uhr )?schrieb (.{1,120}?)):`)
	// inAnyWording is the same in any language: a sender with an address, often after a date, and a colon at the end.
	inAnyWording = regexp.MustCompile(`(?:^|\s)(.{0,40}\d{4}.{0,12}?\d:\d\d|),? ?(.{1,120}?<[^<> ]+@[^<> ]+>)(\z)?[^:]{0,30}:$`)
	undated      = regexp.MustCompile(`(?i)^(.{1,80}) (?:wrote|writes|schrieb|a écrit|escribió) ?:$`)
	formField    = regexp.MustCompile(`^[\pL ]{1,30}: \S`)
	// receivedAt is a desk's stamp, and not a mail server's line, which names hosts and has a semicolon.
	receivedAt = regexp.MustCompile(`(?i)^\*?received ?:[^;]*\d[:h]\d\d[^;]*$`)
	anyClock   = regexp.MustCompile(`\d[:h]\d\d`)
)

var (
	subjectLine = regexp.MustCompile(`(?im)^[>* \t]*(?:` + subjectHeader + `|re|aw|fwd?|wg) ?:.*`)
	// subjectNumber and bracketedNumber have the word before the number, if there is one, and the number.
	subjectNumber   = regexp.MustCompile(`(\pL*)( ?[#\[] ?\d+\b)`)
	bracketedNumber = regexp.MustCompile(`\[(\pL*)( ?# ?\d+)\]`)
)

// withoutDeskNumbers takes out the numbers that a help desk gives its tickets, which would pass for rooms: "[#7731]", "Re: #7731".
func withoutDeskNumbers(text string) string {
	drop := func(pattern *regexp.Regexp, text string) string {
		return pattern.ReplaceAllStringFunc(text, func(found string) string {
			parts := pattern.FindStringSubmatch(found)
			if inAnyLanguage(keyOf(parts[1]), roomLabel, event, in) {
				return found
			}
			return strings.Replace(found, parts[2], " ", 1)
		})
	}
	return drop(bracketedNumber, subjectLine.ReplaceAllStringFunc(text, func(line string) string { return drop(subjectNumber, line) }))
}

// splitThread returns a ticket's messages, newest first.
func splitThread(text string, ids []string) []*message {
	thread := []*message{{}}
	bodies := []string{""}
	open := func() *message {
		last := thread[len(thread)-1]
		if last.sender != "" || strings.TrimSpace(bodies[len(bodies)-1]) != "" {
			last = &message{quoted: true}
			thread, bodies = append(thread, last), append(bodies, "")
		}
		return last
	}
	lines, depths := unquote(text)
	depth := 0
	noHeadersUntil := 0 // the end of some lines that look like headers and are no mail's
	for i := 0; i < len(lines); i++ {
		line := lines[i]
		var block [][]string
		if i >= noHeadersUntil {
			var ofMail bool
			block, ofMail = headerBlock(lines[i:], i > 0 && formField.MatchString(lines[i-1]))
			if !ofMail {
				block, noHeadersUntil = nil, i+len(block)
			}
		}
		// A form may end with "From: Anna".
		if len(block) > 1 || len(block) == 1 && (i == 0 || i+1 < len(lines)) {
			m := open()
			for _, h := range block {
				switch {
				case h[1] != "":
					m.sender = h[4]
				case isLocation(h) && len(m.locations) < maxMentions:
					m.locations = append(m.locations, h[4])
				case h[2] != "" && anyClock.MatchString(h[4]):
					m.sent = h[4]
				case m.sent == "" && receivedAt.MatchString(h[0]):
					m.sent = h[4]
				case h[2] != "", h[3] != "":
					bodies[len(bodies)-1] += h[4] + ".\n"
					m.hasSubject = true
				}
			}
			i, depth = i+len(block)-1, depths[i]
			continue
		}
		if divider.MatchString(line) {
			open()
			continue
		}
		// A long attribution is broken before its last word.
		if i+1 < len(lines) && strings.HasSuffix(lines[i+1], "wrote:") && strings.HasPrefix(line, "On ") && !strings.HasSuffix(line, ":") {
			i++
			line += " " + lines[i]
		}
		if quote := findAttribution(line); quote != nil {
			bodies[len(bodies)-1] += line[:quote[0]] + "\n"
			m := open()
			if len(thread) == 1 {
				// The line may have swallowed the few words of the mail above it.
				m = &message{quoted: true}
				thread, bodies = append(thread, m), append(bodies, "")
			}
			m.sent, m.sender = line[quote[2]:quote[3]], line[max(quote[4], quote[6]):max(quote[5], quote[7])]
			line, depth = line[quote[1]:], -1
		} else if writer := undated.FindStringSubmatch(line); writer != nil && i+1 < len(lines) && depths[i+1] > depths[i] {
			open().sender = writer[1]
			thread[len(thread)-1].quoted, line, depth = true, "", -1
		} else if line != "" {
			switch {
			case depths[i] > depth && depth >= 0:
				open().quoted = true
			case depths[i] == 0 && depth > 0:
				// An answer below the quotation is the newest message's.
				if thread[0].quoted || thread[0].sent != "" && bodies[0] != "" && len(thread) == 1 {
					thread[0].quoted = true
					thread, bodies = slices.Insert(thread, 0, &message{}), slices.Insert(bodies, 0, "")
				}
				bodies[0] += line + "\n"
				continue
			}
			depth = depths[i]
		}
		bodies[len(bodies)-1] += line + "\n"
	}
	for i, m := range thread {
		m.setText(bodies[i], ids...)
	}
	return thread
}

func findAttribution(line string) []int {
	lower := strings.ToLower(line)
	if !slices.ContainsFunc([]string{"wrote", "schrieb", "écrit", "escribió"}, func(verb string) bool { return strings.Contains(lower, verb) }) {
		if strings.HasSuffix(line, ":") && strings.Contains(line, "@") {
			return inAnyWording.FindStringSubmatchIndex(line)
		}
		return nil
	}
	return attribution.FindStringSubmatchIndex(line)
}

// unquote returns the lines without their quotation marks, and how many each had.
func unquote(text string) (lines []string, depths []int) {
	for line := range strings.Lines(text) {
		bare := strings.TrimSpace(strings.TrimLeft(line, "> \t"))
		depth := strings.Count(line[:len(line)-len(strings.TrimLeft(line, "> \t"))], ">")
		if strings.HasPrefix(bare, "From: ") {
			bare = runOnHeader.ReplaceAllString(bare, "\n$1: ")
		}
		for part := range strings.SplitSeq(bare, "\n") {
			lines, depths = append(lines, part), append(depths, depth)
		}
	}
	return lines, depths
}

// headerBlock returns the headers that the lines begin with, and whether they are a mail's. A form also has "Date:", so one of them must name a sender,
// or there must be a subject and another that do not go on from a form's field.
func headerBlock(lines []string, inForm bool) (block [][]string, ofMail bool) {
	var sender, subject bool
	for _, line := range lines {
		if !strings.Contains(line, ":") {
			break
		}
		h := header.FindStringSubmatch(line)
		if h == nil || h[1] != "" && (sender || anyClock.MatchString(h[4])) {
			break
		}
		block, sender, subject = append(block, h), sender || h[1] != "", subject || h[3] != ""
	}
	return block, sender || subject && len(block) > 1 && !inForm || len(block) > 0 && isLocation(block[0])
}

func isLocation(header []string) bool {
	name, _, _ := strings.Cut(header[0], ":")
	return strings.EqualFold(name, LocationHeader)
}

// signatureMark is the line of dashes above a signature.
var signatureMark = regexp.MustCompile(`(?m)^(?:--|__+|—)$`)

func (m *message) setText(text string, ids ...string) {
	body, signature := text, ""
	if mark := signatureMark.FindStringIndex(text); mark != nil {
		body, signature = text[:mark[0]], text[mark[1]:]
	}
	m.locations, m.oneLine = append(m.locations, flagsIn(text)...), !hasLines(body)
	m.exclaims = strings.HasSuffix(strings.TrimSpace(text), "!")
	m.points = opensWithPointer(text)
	words := tokenize(body, ids...)
	for _, t := range tokenize(signature, ids...) {
		t.signature = true
		words = append(words, t)
	}
	l := lexiconFor(words)
	m.tokens, m.foreign, m.further = annotate(words, l), l.foreign, l.foreign && l.further
	m.cased = slices.ContainsFunc(words, func(t token) bool { return properCase(t.text) }) && slices.ContainsFunc(words, func(t token) bool { return small(t.text) })
	m.titled = !m.cased && slices.ContainsFunc(m.tokens, func(t token) bool {
		return t.pause == space && t.is(grammar) && !t.is(alsoName) && len(t.key) > 1 && properCase(t.text)
	})
	m.freeFirstNames()
	m.namesTrouble = slices.ContainsFunc(m.tokens, plainTrouble)
	m.markSignature()
}

// markSignature marks the lines below a sign-off, but for a postscript and any that speak of trouble.
func (m *message) markSignature() {
	var told, below, resumed bool
	opens := true // no line of the signature has come yet
	for first := 0; first < len(m.tokens); {
		end := first + 1
		for end < len(m.tokens) && m.tokens[end].pause != newLine {
			end++
		}
		line := m.tokens[first:end]
		troubled := slices.ContainsFunc(line, func(t token) bool { return t.is(trouble) })
		resumed = resumed || line[0].is(postscript) || (below || line[0].signature) && afterthought(line, opens)
		opens = opens && !below && !line[0].signature
		for i := range line {
			line[i].signature = (line[i].signature || below) && !troubled && !resumed
		}
		below = below || told && line[0].is(signOff) && (len(line) == 1 || !line[1].is(grammar))
		told = told || troubled || slices.ContainsFunc(line, func(t token) bool { return hasDigit(t.text) })
		first = end
	}
}

// longestRemark is the most tokens of a line that is taken for a remark as it stands. A longer one may be a disclaimer.
const longestRemark = 10

// afterthought reports whether a line below the sign-off adds to the ticket or takes some of it back: "Sorry, Monday", "*19:14", "for my husband".
// Any short one with a word for a time or for somebody else does, but for office hours, a footer and the name, which comes first.
func afterthought(line []token, first bool) bool {
	var clocks, weekdays int
	var times, was bool
	for _, t := range line {
		clocks += len(anyClock.FindAllString(t.text, 2))
		if t.is(weekday) {
			weekdays++
		}
		times, was = times || t.key == "times", was || t.key == "was"
	}
	timed := clocks > 0 || times || has(line, weekday, daysAgo, someDay, fraction, later, clockTalk) || has(line, article, count) && has(line, unit)
	switch {
	case !timed && !has(line, roomLabel):
		return len(line) <= longestRemark && (has(line, forOther) && has(line, writer) || has(line, forWord) && has(line, writer) && has(line, relation))
	case line[0].is(retracts), has(line, correction, mistaken, outdated), was && !has(line, errand):
		return true
	case len(line) == 1:
		return timed && !line[0].is(alsoName)
	}
	schedule := clocks > 1 || weekdays > 1 || has(line, aside, footer, errand, to, starts, event, lasts) && !has(line, denies)
	return timed && !first && !schedule && len(line) <= longestRemark
}

// noToken is never written to.
var noToken = token{pause: newLine, sentence: -1, clause: -1}

// token returns the token at i, or an empty one on a line of its own if there is none.
func (m *message) token(i int) *token {
	if i < 0 || i >= len(m.tokens) {
		return &noToken
	}
	return &m.tokens[i]
}

// mayOpenLine reports whether the token at i begins a line, or may have done so before the lines were lost.
func (m *message) mayOpenLine(i int) bool {
	return m.tokens[i].pause == newLine || m.oneLine && m.tokens[i].pause == stop
}

// next returns the token at i if no more than a space parts it from the one before, and otherwise an empty one.
func (m *message) next(i int) *token {
	if t := m.token(i); t.pause <= space {
		return t
	}
	return m.token(-1)
}

// prev returns the token before i if no more than a colon parts them, and otherwise an empty one.
func (m *message) prev(i int) *token {
	if m.token(i).pause <= colon {
		return m.token(i - 1)
	}
	return m.token(-1)
}

// extent is the tokens from first up to end.
type extent struct{ first, end int }

func (m *message) use(e extent) {
	for i := e.first; i < e.end; i++ {
		m.tokens[i].used = true
	}
}

// quote returns tokens much as they were typed.
func (m *message) quote(e extent) string {
	var text strings.Builder
	for i := e.first; i < e.end; i++ {
		switch t := &m.tokens[i]; {
		case i == e.first || t.pause == glued:
		case t.pause == dash:
			text.WriteByte('-')
		default:
			text.WriteByte(' ')
		}
		text.WriteString(m.tokens[i].text)
	}
	return text.String()
}

// clauseHas reports whether a token of the kinds follows in the clause of the one at i, which counts too.
func (m *message) clauseHas(i int, kinds ...kind) bool {
	for clause := m.token(i).clause; i < len(m.tokens) && m.tokens[i].clause == clause; i++ {
		if m.tokens[i].is(kinds...) {
			return true
		}
	}
	return false
}

func has(tokens []token, kinds ...kind) bool {
	return slices.ContainsFunc(tokens, func(t token) bool { return t.is(kinds...) })
}

// find returns the first unused token of the kinds above the signature, or nil.
func (m *message) find(kinds ...kind) *token {
	for i := range m.tokens {
		if t := &m.tokens[i]; t.is(kinds...) && !t.used && !t.signature {
			return t
		}
	}
	return nil
}
