package ticketparse

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	xlanguage "golang.org/x/text/language"
)

// The ranks of a Split.
const (
	// Named is the rank of an id after the word "room" or in a link, and respelled of the same in another case or with more words.
	Named = iota
	respelled
	// numbered and coded are words that look like ids.
	numbered
	coded
	// Unlikely is the rank from which nothing marks a word as a room.
	Unlikely
	ordinary
)

// roomGuess is some words of a message that may be a room's id.
type roomGuess struct {
	id   string
	rank int
	in   *message
	extent
}

var gluedRoom = regexp.MustCompile(`(?i)^(?:#(.+)|(?:room|rm)#?(\d+))$`)

// takeNamedRooms reads the ids that the text marks as rooms. It goes first, as an id may look like a date or a time.
func (m *message) takeNamedRooms() (found []roomGuess) {
	for i := 0; i < len(m.tokens); i++ {
		t := &m.tokens[i]
		var guesses []roomGuess
		switch glued := gluedRoom.FindStringSubmatch(t.text); {
		case t.used:
		case strings.Contains(t.text, "/") && webAddress.MatchString(t.text):
			t.used = true
			for _, id := range linkedRooms(t.text) {
				guesses = append(guesses, roomGuess{id, respelled, m, extent{i, i + 1}})
			}
		case t.is(reference):
			if id := m.afterLabel(i); hasDigit(m.token(id).text) && !anyClock.MatchString(m.token(id).text) && !m.token(id+1).piece {
				m.use(extent{id, m.digitGroups(id)})
			}
		case t.is(roomLabel, event):
			guesses = m.labelledRoom(i)
		case glued != nil:
			t.used = true
			guesses = []roomGuess{{glued[1] + glued[2], respelled, m, extent{i, i + 1}}, {t.text, respelled, m, extent{i, i + 1}}}
		}
		for _, g := range guesses {
			// "Room 7731 was fine" is no better than any other word.
			if t.signature || m.prev(i).is(denies) || m.token(i-2).is(denies) && m.token(i-2).clause == t.clause || m.next(g.end).is(grammar) && m.next(g.end+1).is(denies) && !m.next(g.end+1).is(errand) {
				g.rank = ordinary
			}
			found = append(found, g)
		}
	}
	return found
}

// afterLabel returns where the id stands in "room number is #12".
func (m *message) afterLabel(i int) int {
	for i++; m.token(i).pause <= colon && (m.token(i).is(idLabel) || m.token(i).text == "#"); {
		i++
	}
	if t := m.token(i); t.pause > dash && !quotes(t.opener) && (t.pause != newLine || t.opener != ':') {
		return -1
	}
	return i
}

func quotes(r rune) bool { return strings.ContainsRune(`"“„«'‘`, r) }

var betweenGroups = strings.NewReplacer(" ", "", "-", "")

// digitGroups returns the end of a number that may be written as "884 1207 5531".
func (m *message) digitGroups(i int) int {
	if !isNumber(m.token(i).text) {
		return m.chunkEnd(i)
	}
	end := i + 1
	for t := m.token(end); isNumber(t.text) && (t.piece || t.pause == space && len(t.text) >= 3); t = m.token(end) {
		end++
	}
	if digits := betweenGroups.Replace(m.quote(extent{i, end})); len(digits) < 9 {
		return m.chunkEnd(i)
	}
	return end
}

func (m *message) chunkEnd(i int) int {
	for i++; m.token(i).piece; {
		i++
	}
	return i
}

func (m *message) labelledRoom(labelAt int) (found []roomGuess) {
	i := m.afterLabel(labelAt)
	t, strict := m.token(i), m.tokens[labelAt].is(roomLabel)
	if t.text == "" || t.used || webAddress.MatchString(t.text) {
		return nil
	}
	add := func(id string, rank, end int) { found = append(found, roomGuess{id, rank, m, extent{i, end}}) }
	id, end := strings.TrimPrefix(t.chunk, "#"), m.digitGroups(i)
	coded := hasDigit(id) || strings.ContainsAny(id, "-_")
	switch {
	case quotes(t.opener):
		for end = i + 1; end < min(i+8, len(m.tokens)) && m.tokens[end].pause <= dash && !quotes(m.tokens[end].opener); {
			end++
		}
		id = m.quote(extent{i, end})
	case end > m.chunkEnd(i):
		add(strings.ReplaceAll(m.quote(extent{i, end}), " ", ""), Named, end)
		add(m.quote(extent{i, end}), respelled, end)
		m.use(extent{labelAt, end})
		return found
	case anyClock.MatchString(id) && digital.MatchString(t.text):
		return nil
	case !strict && (!coded || len(id) < 3 || m.token(i+1).piece && !isNumber(m.token(i+1).text) || digital.MatchString(id) || numericDate.MatchString(id) || m.next(end).is(unit, figure)):
		return nil
	case t.is(grammar, trouble, at, daysAgo, weekday, says, reports) && len(t.text) > 1 && t.pause != colon || t.key == "i":
		return nil
	}
	if !coded && !quotes(t.opener) {
		// "The room looked empty" names none, so such a word stays for the other readers.
		rank := Named
		if t.meaning != nil && !t.is(event) && !capital(t.text) {
			rank = Unlikely
		}
		add(id, rank, end)
		found = append(found, m.wordyRooms(i, max(rank, respelled))...)
		m.tokens[labelAt].used = true
		return found
	}
	add(id, Named, end)
	for _, spelling := range spellings(id) {
		add(spelling, respelled, end)
	}
	m.use(extent{labelAt, end})
	return found
}

// wordyRooms returns the ids that the words from i may be, longest first: "team sync" may be Team Sync or team-sync.
func (m *message) wordyRooms(i, rank int) (found []roomGuess) {
	end := i + 1
	for end < i+3 && m.next(end).text != "" && !m.next(end).used && !m.next(end).is(grammar, trouble, at, daysAgo, weekday) && !anyClock.MatchString(m.next(end).text) {
		// "Team Sync audio" is no room's name.
		if end > i+1 && capital(m.token(end-1).text) && small(m.token(end).text) {
			break
		}
		end++
	}
	for ; end > i; end-- {
		typed := m.quote(extent{i, end})
		for _, id := range append([]string{typed}, spellings(typed)...) {
			found = append(found, roomGuess{id, rank, m, extent{i, end}})
		}
	}
	return found
}

// spellings returns the other ways in which an id may be registered.
func spellings(id string) []string {
	lower := strings.ToLower(id)
	if strings.Contains(id, " ") {
		return []string{cases.Title(xlanguage.Und).String(id), strings.ReplaceAll(lower, " ", "-")}
	}
	if strings.Trim(id, "0123456789-") == "" {
		return []string{strings.ReplaceAll(id, "-", "")}
	}
	return []string{lower, strings.ToUpper(id)}
}

// linkedRooms returns the parts of a web address that may be a room, likeliest first.
func linkedRooms(address string) (ids []string) {
	if !strings.Contains(address, "://") {
		address = "https://" + address
	}
	u, err := url.Parse(address)
	if err != nil {
		return nil
	}
	for _, query := range []string{u.RawQuery, u.Fragment} {
		values, _ := url.ParseQuery(query)
		for _, key := range []string{"room", "roomId", "room_id", "meeting", "id", "r"} {
			ids = append(ids, values[key]...)
		}
	}
	segments := strings.Split(u.EscapedPath()+"/"+u.EscapedFragment(), "/")
	for _, segment := range slices.Backward(segments) {
		if id, err := url.PathUnescape(segment); err == nil && len(id) > 1 && !strings.Contains(id, "=") {
			ids = append(ids, id)
		}
	}
	return ids[:min(len(ids), 3)]
}

// unnamedRooms returns the words that are left and may be a room, although nothing says so.
func (m *message) unnamedRooms() (found []roomGuess) {
	for i := 0; i < len(m.tokens); i++ {
		t, end := &m.tokens[i], m.digitGroups(i)
		taken := t.used || t.id || t.piece || t.signature
		amount := m.next(end).is(figure, unit) && hasDigit(t.text) || m.token(i+1).piece && m.token(i+1).is(unit)
		if taken || amount || strings.Contains(t.text, "@") || m.prev(i).is(figure, denies) {
			continue
		}
		add := func(id string, rank int) { found = append(found, roomGuess{id, rank, m, extent{i, end}}) }
		// The word before tells "in Team Sync" and "the all hands" from the rest of the prose.
		introduced := m.prev(i).is(in, determiner, event, joined) || m.prev(i).key == "during"
		switch {
		case end > m.chunkEnd(i):
			add(strings.ReplaceAll(m.quote(extent{i, end}), " ", ""), numbered)
			i = end - 1
		case isNumber(t.chunk):
			add(t.chunk, numbered)
		case hasDigit(t.chunk) || strings.ContainsAny(t.chunk, "-_") && t.meaning == nil:
			add(t.chunk, coded)
			add(spellings(t.chunk)[0], coded)
		case t.is(trouble, daysAgo, weekday, suffers, signOff, greeting) || len(t.text) < 2:
		case introduced && (capital(t.text) || m.next(i+1).unknown() || t.unknown() || t.is(event)):
			found = append(found, m.wordyRooms(i, Unlikely)...)
		case t.meaning == nil && m.next(i+1).unknown() && m.next(i+2).is(says, reports) && !m.next(i+2).is(loses): // a person
		case m.mayOpenTitle(i):
			found = append(found, m.wordyRooms(i, ordinary)...)
		}
	}
	return found
}

// mayOpenTitle reports whether a room's title may begin at token i, although no word leads up to it.
func (m *message) mayOpenTitle(i int) bool {
	t := &m.tokens[i]
	setOff := t.pause > space || m.token(i-1).used || len(m.tokens) <= 6
	titleCase := t.meaning != nil && capital(t.text) && capital(m.next(i+1).text)
	return (setOff || titleCase) && (!t.is(grammar) || t.key == "all")
}
