// Package ticketparse reads a support ticket as people write it, from a line to a whole mail: who, in which room, and when.
//
// Text alone cannot say whether "7731" is a room or "Will" a name, and no word list foresees every wording. So the text
// only yields the readings that it allows, and the evidence decides between them: the rooms that exist, their rosters,
// the person's stays, and their episodes. A wording that is misunderstood leads to a time at which the person had no
// episode, while a time nearby, on another day or in another zone has one. Such a ticket is asked back.
//
// A thread is cut into messages (mail.go) and a message into tokens (token.go), which the vocabulary gives their kinds.
// Readers then take the rooms, the times, the days and the zones, and what is left may be names. The person is chosen by
// the text and the stays alone (choose.go). Then readings.go lists their readings, and weigh.go weighs those.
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
	MaxBytes = 32 << 10
	// maxMarkupBytes bounds one in HTML, whose styles and pictures are no text.
	maxMarkupBytes = 7 * MaxBytes
	// maxRooms bounds the rooms that one ticket may make the service look up, and again their rivals.
	maxRooms = 10
	// maxMentions bounds the times, and the days, of one message, as each is compared with each.
	maxMentions = 40

	example = `as in "Anna, room 7731, around 20:14"`
)

// Ticket is what a ticket's text says.
type Ticket struct {
	// Splits has one entry for each id that may be the room, likeliest first.
	Splits []Split
	// Rivals has the ids that the writer may mean as well. If one fits beside the likeliest room, the agent must be asked.
	Rivals []Split
	// Anywhere is the split in which no word is a room.
	Anywhere Split
	When     When

	// text is what was typed, in plain characters.
	text string
	// quotes says that it has several messages.
	quotes bool
}

// Split is one way to divide a ticket into a room and names.
type Split struct {
	Room string
	// Rank orders splits. Those of one rank are equally likely.
	Rank int
	// Mention is the words to look for in the room's roster.
	Mention Mention

	cast
	// named is where the text has the room.
	named roomGuess
}

// Parse reads a ticket. It fails only for one that is too long.
func Parse(typed string) (*Ticket, error) {
	shown := typed
	if len(typed) <= maxMarkupBytes {
		shown = withoutHTML(strings.ToValidUTF8(typed, " "))
	}
	// The marks of a quotation can make the text of some HTML longer than that was.
	if size := min(len(typed), len(shown)); size > MaxBytes {
		return nil, apierr.New(apierr.Invalid, "The ticket has %d bytes; the limit is %d. Leave out the older mails that it quotes.", size, MaxBytes)
	}
	text := plainForms.Replace(width.Fold.String(shown))
	// Japanese has no spaces around its numbers.
	if strings.ContainsFunc(text, func(r rune) bool { return unicode.Is(unicode.Hiragana, r) }) {
		text = inJapanese.ReplaceAllString(text, " $1 $2")
	}
	return parse(withoutDeskNumbers(withEmoji(withLines(text))), nil), nil
}

// parse keeps the ids whole, whatever marks they have.
func parse(text string, ids []string) *Ticket {
	thread := splitThread(text, ids)
	named := make([][]roomGuess, len(thread))
	for i, m := range thread {
		named[i] = m.takeNamedRooms()
	}
	t := &Ticket{text: text, quotes: len(thread) > 1}
	var source int
	t.When, source = readWhen(thread)
	t.Anywhere.cast = castOf(thread, source)
	t.Anywhere.Mention = t.Anywhere.mention()

	// The room is in the message that gives the time, or else in the newest that has one.
	guesses := named[source]
	if !slices.ContainsFunc(guesses, func(g roomGuess) bool { return g.rank < Unlikely }) {
		for i, m := range thread {
			guesses = append(guesses, named[i]...)
			if slices.ContainsFunc(named[i], func(g roomGuess) bool { return g.rank == Named }) {
				break
			}
			guesses = append(guesses, m.unnamedRooms()...)
		}
	} else if !slices.ContainsFunc(guesses, func(g roomGuess) bool { return g.rank == Named }) {
		guesses = append(guesses, thread[source].unnamedRooms()...)
	}
	slices.SortStableFunc(guesses, func(a, b roomGuess) int { return a.rank - b.rank })
	// "It froze in Team Sync" comes before the room of a mail that it quotes.
	if len(thread) > 1 {
		own := slices.DeleteFunc(slices.Clone(guesses), func(g roomGuess) bool { return g.in != thread[source] || g.rank > Unlikely })
		guesses = append(own[:min(len(own), maxRooms/2)], guesses...)
	}
	t.Splits = t.splits(guesses, thread, source)

	var rivals []roomGuess
	for i, m := range thread[:source+1] {
		rivals = append(rivals, slices.DeleteFunc(slices.Concat(named[i], m.unnamedRooms()), func(g roomGuess) bool { return g.rank > Unlikely })...)
	}
	slices.SortStableFunc(rivals, func(a, b roomGuess) int { return a.rank - b.rank })
	t.Rivals = t.splits(rivals, thread, source)
	return t
}

// splits returns those of the first guesses that can be ids, each once.
func (t *Ticket) splits(guesses []roomGuess, thread []*message, source int) (found []Split) {
	for _, g := range guesses {
		known := slices.ContainsFunc(found, func(r Split) bool { return r.Room == g.id })
		if !known && len(found) < maxRooms && report.CheckID("room", g.id) == nil {
			found = append(found, t.split(g, thread, source))
		}
	}
	return found
}

var inJapanese = regexp.MustCompile(`([0-9][0-9:]*)(\p{Hiragana})`)

var plainForms = strings.NewReplacer(" & ", " and ", "\r\n", "\n", "\r", "\n", "\u2028", "\n", "\u2029", "\n", "\u00a0", " ", "\u202f", " ", "\ufeff", "")

// split returns the ticket's names as they are if the guess is the room.
func (t *Ticket) split(g roomGuess, thread []*message, source int) Split {
	r := t.Anywhere
	if tokens := g.in.tokens[g.first:g.end]; slices.ContainsFunc(tokens, func(t token) bool { return !t.used }) {
		defer copy(tokens, slices.Clone(tokens))
		g.in.use(g.extent)
		r.cast = castOf(thread, source)
		r.Mention = r.mention()
	}
	r.Room, r.Rank, r.named = g.id, g.rank, g
	return r
}

// OnlyNames reports whether the ticket has nothing but the split's room: no name, no day and no time.
func (t *Ticket) OnlyNames(r *Split) bool {
	return !t.quotes && len(t.When.options)+len(t.When.asides)+len(t.When.days) == 0 && !slices.ContainsFunc(r.phrases, func(p phrase) bool { return p.standing < unplaced })
}

// Terse reports whether the ticket may be in the agent's plain form with a time, which costs no more than an exact question.
func (t *Ticket) Terse() bool {
	return !t.quotes && t.When.untimed == "" && !slices.ContainsFunc(t.When.source.tokens, func(t token) bool { return t.meaning != nil && !t.used && !t.is(at, on, in, from, roomLabel, alsoName) })
}

// GivesTime reports whether the ticket has a time of day, or one that counts back.
func (t *Ticket) GivesTime() bool {
	return slices.ContainsFunc(t.When.options, func(o option) bool { return o.relative || len(o.minutes) > 0 })
}

// Untimed reports whether the ticket mentions no time at all, so that only a whole stay can answer it.
func (t *Ticket) Untimed() bool { return t.When.untimed == noTimeOfDay }

// CountsBack returns words such as "5 minutes ago" that need the time of day at which the ticket was written, or "".
func (t *Ticket) CountsBack() string {
	if i := slices.IndexFunc(t.When.options, func(o option) bool { return o.relative }); i >= 0 && t.When.sent == nil {
		return t.When.options[i].typed
	}
	return ""
}

// CountsDays returns words such as "yesterday" that need the date on which the ticket was written, or "".
func (t *Ticket) CountsDays() string {
	m := t.When.source
	if i := slices.IndexFunc(m.days, (*day).counted); i >= 0 && t.When.sent == nil && !slices.ContainsFunc(m.days, (*day).isDate) {
		return m.quote(m.days[i].extent)
	}
	return ""
}

// InRoom returns the ticket as it reads if the room is known, whatever rooms it names.
func (t *Ticket) InRoom(room string) *Ticket {
	r := t.Anywhere
	if i := slices.IndexFunc(t.Splits, func(r Split) bool { return r.Room == room }); i >= 0 {
		r = t.Splits[i]
	}
	r.Room, r.Rank = room, Named
	return &Ticket{Splits: []Split{r}, Anywhere: t.Anywhere, When: t.When, text: t.text, quotes: t.quotes}
}

// NoRoom returns the refusal for a ticket in which no word is a room.
func NoRoom() error {
	return apierr.New(apierr.Invalid, "The ticket names no person and no room. Give at least the person, %s.", example)
}
