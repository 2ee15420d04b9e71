package ticketparse

import (
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// A mail with no time of its own may ask for news on the one that it quotes, or tell of a new trouble. Few words do the first,
// and any can do the second.

// followUp is what the newer messages of a thread add to the one that gives the time.
type followUp struct {
	// since has the person's hours from that time until the newest was written, the latest first.
	since []Reading
	// recurs says that the ticket tells of the trouble happening again, so that its time cannot be the one that is meant.
	recurs bool
}

func (l *listing) followUp() (f followUp) {
	f.recurs = slices.ContainsFunc(l.newer, (*message).tellsOfRecurrence) || l.untimed == "" && l.text.timesOnlyAnEarlierTrouble()
	if !f.recurs && !slices.ContainsFunc(l.newer, (*message).mayTellOfMore) {
		return f
	}
	between := clock.Span{To: l.WrittenBy()}
	if l.sent != nil && len(l.newer) > 0 {
		between.From = l.written.UnixMilli()
	}
	for _, quoted := range l.spansStated {
		between.From = max(between.From, quoted.To)
	}
	var stays []clock.Span
	for _, stay := range merge(l.stays) {
		if part := stay.Intersect(between); !part.Empty() {
			stays = append(stays, part)
		}
	}
	newest := *l.Times
	newest.written = l.followedUp
	hours := newest.cutIntoHours(stays, nil)
	f.since = l.inRooms(hours[:min(len(hours), hoursSearched)])
	return f
}

var (
	// likenings set a time beside the trouble that is told of, and nowadays put that trouble after any time that is given.
	likenings = []string{"like", "as", "wie", "comme", "como", "come", "zoals"}
	nowadays  = []string{"now", "jetzt", "gerade", "maintenant", "ahora"}
)

// timesOnlyAnEarlierTrouble reports whether the message says "again" of a trouble that has no time, and gives that of the one before:
// "frozen again, like yesterday at 20:07", "it froze at 20:07, and now it has done it again".
func (m *message) timesOnlyAnEarlierTrouble() bool {
	isTime := func(t token) bool { return t.used && !t.room && !t.name && hasDigit(t.text) }
	timed := slices.IndexFunc(m.tokens, isTime)
	if timed < 0 || slices.ContainsFunc(m.tokens[m.clauseAt(timed).end:], isTime) {
		return false
	}
	among := func(words []string) func(int) bool {
		return func(i int) bool {
			return slices.ContainsFunc(strings.Fields(m.tokens[i].key), func(word string) bool { return slices.Contains(words, word) })
		}
	}
	lead := m.phraseStart(timed, func(t *token) bool {
		return t.used || t.is(at, on, in, previous, dayPart) && !slices.Contains(likenings, t.key)
	}) - 1
	likened := lead >= 0 && among(likenings)(lead)
	for c := range m.clauses() {
		goesOn := m.hasKind(c, again) && !m.hasKind(c, well, errand) && !m.saysNo(c)
		isLater := c.first > timed && m.firstWord(c, among(nowadays)) != "" && !m.hasKind(c, plea)
		if goesOn && (isLater || likened && c.first < timed) {
			return true
		}
	}
	return false
}

// mayTellOfMore reports whether a message has more than courtesies, names and a request for an answer.
func (m *message) mayTellOfMore() bool {
	return !every(m.all(), func(i int) bool {
		t := &m.tokens[i]
		signs := t.unknown() && capital(t.text) && (i > 0 && m.clauseAt(i).end == len(m.tokens) || m.prev(i).is(greeting))
		asksForNews := m.frames(i) || t.is(plea, answer, postscript) || t.key == "any" || t.key == "news"
		return t.signature || signs || asksForNews && !t.is(again, happens)
	})
}

// tellsOfRecurrence reports whether a clause has both the trouble and a word such as "again".
func (m *message) tellsOfRecurrence() bool {
	for c := range m.clauses() {
		goesOn := slices.ContainsFunc(m.tokens[c.first:c.end], func(t token) bool { return t.is(again, repeated) || t.key == "still" })
		if goesOn && m.hasKind(c, trouble, happens) && !m.saysNo(c) && !m.hasKind(c, plea, errand) {
			return true
		}
	}
	return false
}

// supersede returns a question if the thread's newest message may be about a later trouble than the one whose time it quotes.
func (rs *Readings) supersede(s *scales, likely []judged) error {
	if len(rs.since) == 0 && !rs.recurs {
		return nil
	}
	since, err := s.weigh(rs.since)
	isNew := func(j judged) bool {
		return slices.ContainsFunc(j.Episodes, func(e apierr.Episode) bool { return e.Start >= j.From })
	}
	if err != nil || !rs.recurs && !slices.ContainsFunc(since, isNew) {
		return err
	}
	rs.doubt = "The ticket may be about a later trouble than the one whose time it gives"
	rs.untied, rs.absent, rs.stays = true, false, slices.Concat(rs.since, rs.stays)
	return rs.ask(rs.doubt, likely, since)
}
