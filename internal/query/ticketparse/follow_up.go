package ticketparse

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// A mail with no time of its own may ask for news on the one that it quotes, or tell of a new trouble. Few words do the first,
// and any can do the second.

// followUp is what the newer messages of a thread add to the one that gives the time.
type followUp struct {
	// since has the person's hours from that time until the newest was written, the latest first.
	since []Reading
	// recurs says that a newer one tells of the trouble happening again, so that the quoted time cannot be the one that is meant.
	recurs bool
}

func (l *listing) followUp() (f followUp) {
	if !slices.ContainsFunc(l.newer, (*message).mayTellOfMore) {
		return f
	}
	between := clock.Span{To: l.WrittenBy()}
	if l.sent != nil {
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
	return followUp{l.inRooms(hours[:min(len(hours), hoursSearched)]), slices.ContainsFunc(l.newer, (*message).tellsOfRecurrence)}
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
	rs.doubt = "The newest message gives no time, and may be about a later trouble than the one that it quotes"
	rs.untied, rs.absent, rs.stays = true, false, slices.Concat(rs.since, rs.stays)
	return rs.ask(rs.doubt, likely, since)
}
