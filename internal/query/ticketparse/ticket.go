// Package ticketparse reads a support ticket as people type it: who, in which room, and when.
//
// Text alone cannot say whether "7731" is a room or "Will" a name. So Parse only narrows the
// choice: the rooms that exist and their rosters settle it, and what stays open is refused, never guessed.
package ticketparse

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/width"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

const (
	// MaxBytes bounds a ticket's text.
	MaxBytes = 2000
	// maxRooms bounds the rooms that one ticket may make the service look up.
	maxRooms = 6

	example = `as in "Anna, room 7731, around 20:14"`
)

// Ticket is what a ticket's text says.
type Ticket struct {
	// Readings has one entry for each word that may be the room, likeliest first.
	Readings []Reading
	When     When
}

// Reading is one way to divide a ticket into a room and a person.
type Reading struct {
	Room string
	// Rank orders readings. Those of one rank are equally likely, and are tried only if no room of a lower rank exists.
	Rank    int
	Mention Mention

	words []word // all but the room
}

var (
	labelledRoom = pattern(`(?:room|rm\.?|raum)(?:\s+(?:id|number|no\.|nr\.?))?(?:\s*[:=]\s*#?|\s*#\s*|\s+)(?:["“„']([^"“”']+)["“”']|([^\s,;\x00]+))`)
	// otherNumbers are numbers that are neither a room, a person nor a time.
	otherNumbers = pattern(`(?:ticket|case|ref|order)\s*(?:id|no\.?)?\s*[:#]?\s*#?\d+|\d+(?:[.,]\d+)?\s*(?:ms|s|secs?|seconds?|mins?|minutes?|times|x|%)`)
	gluedRoom    = regexp.MustCompile(`(?i)^(?:#|room)(.+)$`)
)

// Parse reads a ticket. Its errors are refusals that say what to type instead.
func Parse(typed string) (*Ticket, error) {
	if len(typed) > MaxBytes {
		return nil, apierr.New(apierr.Invalid, "The ticket has %d bytes; the limit is %d.", len(typed), MaxBytes)
	}
	rest := newText(width.Fold.String(strings.ToValidUTF8(typed, " ")))
	labelled, err := takeLabelledRoom(rest)
	if err != nil {
		return nil, err
	}
	when, err := takeWhen(rest)
	if err != nil {
		return nil, err
	}
	rest.takeAll(otherNumbers)

	t := &Ticket{When: when}
	words := rest.words()
	if words = words[:min(len(words), maxWords)]; labelled.text != "" {
		t.readLabelled(labelled, words)
	} else {
		t.readUnlabelled(words)
	}
	if len(t.Readings) == 0 {
		return nil, NoRoom()
	}
	slices.SortStableFunc(t.Readings, func(a, b Reading) int { return a.Rank - b.Rank })
	t.Readings = t.Readings[:min(len(t.Readings), maxRooms)]
	for i := range t.Readings {
		t.Readings[i].Mention = mention(t.Readings[i].words)
	}
	return t, nil
}

// NoRoom returns the refusal for a ticket in which no word is a room.
func NoRoom() error {
	return apierr.New(apierr.Invalid, "The ticket names no room. Give the person, the room and the time, %s.", example)
}

// takeLabelledRoom takes the id after the word "room". It goes first, as an id may look like a date or a time.
func takeLabelledRoom(rest *text) (room word, err error) {
	for _, m := range rest.find(labelledRoom) {
		found := word{text: m.groups[0], end: m.end}
		if found.text == "" {
			found.text = strings.TrimRightFunc(m.groups[1], isEdge)
			if found.text == "" || !strings.ContainsAny(m.text, "#=:") && continuesPhrase(found.text) {
				continue
			}
		}
		if room.text != "" && room.text != found.text {
			if !hasDigit(found.text) {
				continue
			}
			if hasDigit(room.text) {
				return room, apierr.New(apierr.Invalid, "The ticket names two rooms, %q and %q. Ask about one at a time.", room.text, found.text)
			}
		}
		room = found
		rest.take(m)
	}
	return room, nil
}

// readLabelled also allows for an id in another case, and for one with spaces in it.
func (t *Ticket) readLabelled(room word, words []word) {
	t.add(room.text, 0, words)
	t.add(strings.ToLower(room.text), 1, words)
	t.add(strings.ToUpper(room.text), 2, words)
	first := slices.IndexFunc(words, func(w word) bool { return w.start == room.end+1 })
	for i, id := first, room.text; i >= 0 && i < len(words) && (i == first || !words[i].afterPause); i++ {
		id += " " + words[i].text
		t.add(id, 3+i-first, without(words, first, i+1))
	}
}

func (t *Ticket) readUnlabelled(words []word) {
	for i, w := range words {
		others := without(words, i, i+1)
		glued := gluedRoom.FindStringSubmatch(w.text)
		switch {
		case glued != nil && (w.text[0] == '#' || isNumber(glued[1])):
			t.add(glued[1], 0, others)
			t.add(w.text, 1, others)
		case isNumber(w.text):
			t.add(w.text, 1, others)
		case hasDigit(w.text) || strings.ContainsAny(w.text, "-_"):
			t.add(w.text, 2, others)
		case !isFiller(w.text) && len(w.text) > 1:
			t.add(w.text, Unlikely, others)
		case complaint[plain(w.text)]:
			t.add(w.text, Unlikely+1, others)
		}
	}
}

// Unlikely is the Rank from which nothing marks a word as a room.
const Unlikely = 10

func (t *Ticket) add(room string, rank int, words []word) {
	known := slices.ContainsFunc(t.Readings, func(r Reading) bool { return r.Room == room })
	if !known && report.CheckID("room", room) == nil {
		t.Readings = append(t.Readings, Reading{Room: room, Rank: rank, words: words})
	}
}

// without returns the words but for those from i up to j.
func without(words []word, i, j int) []word {
	rest := slices.Concat(words[:i], words[j:])
	if i < len(rest) {
		rest[i].afterPause = true
	}
	return rest
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

func isNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
