package ticketparse

import (
	"slices"
	"strings"

	"example.com/freezeframe/internal/lane/clock"
)

// noTimeOfDay is why a ticket that mentions no time at all is untimed.
const noTimeOfDay = "The ticket gives no time of day"

// sameOccasion, in ms, is how near to a stay on the ticket's day another may be meant too, as after midnight.
const sameOccasion = 3 * hour

// wholeStay returns the reading of a complaint with no time of day, if the person has just one stay that it can be about.
// Stays within an hour in one room are one, as a rejoin begins another. The text cannot be about what came after it was written,
// so the reading ends there, and is the same whenever it is asked.
func (l *listing) wholeStay(plain bool) []Reading {
	m := l.text
	complains := len(m.recognised(nil)) > 0 || m.losesMedia() || plain && l.split.Room != ""
	// The stay's worst episode need not be the one "near the end".
	meansAPart := m.find(position, stage) != nil
	if l.untimed != noTimeOfDay || !complains || meansAPart || !l.dayIsSure() {
		return nil
	}
	meant, untilWritten := clock.Always, clock.Span{To: l.endOfWriting(l.written)}
	if len(m.days) > 0 {
		meant = clock.Span{}
		for _, stay := range l.staysOnDay(merge(l.stays)) {
			meant = meant.Cover(stay.Widen(sameOccasion, sameOccasion))
		}
	}
	var cover clock.Span
	for _, stay := range l.stays {
		if stay.Overlaps(meant.Intersect(untilWritten)) {
			cover = cover.Cover(stay)
		}
	}
	if cover.Empty() {
		return nil
	}
	minutes := clock.Span{From: cover.From / minute * minute, To: (cover.To + minute - 1) / minute * minute}.Intersect(untilWritten)
	if readings := l.inRooms([]Span{{minutes, l.written.Location()}}); len(readings) == 1 && minutes.Length() <= hour {
		return readings
	}
	return nil
}

// losesMedia reports whether a clause tells of a trouble with picture or sound, in words that are no known complaint: "black screen".
func (m *message) losesMedia() bool {
	for c := range m.clauses() {
		if at := m.troubleIn(c); at >= 0 && (m.hasKind(c, media) || strings.HasPrefix(m.tokens[at].key, "no ")) && !m.hasKind(c, well) {
			return true
		}
	}
	return false
}

// dayIsSure reports whether the text names no day or one plain day, and has no word that may point to another day, zone or room.
func (l *listing) dayIsSure() bool {
	m := l.text
	alone := len(l.newer)+len(l.older) == 0 && !m.quoted && (m.sent == "" || l.sent != nil)
	oneDay := len(m.days) <= 1 && len(l.days) == len(m.days) && !slices.ContainsFunc(m.days, func(d *day) bool { return d.vague() || d.invalid || d.orName })
	pointsAway := m.find(someDay, period, weekend, holiday, unit, ago, previous, excepts, resends, occasion, outdated, correction, sideRoom, coming) != nil
	isPlace := func(s sign) bool { return !m.token(s.word).name && !m.token(s.word).room }
	elsewhere := len(m.zones)+len(m.hints) > 0 || m.unknownZone != "" || slices.ContainsFunc(whereabouts([]*message{l.source}, 0), isPlace)
	return alone && oneDay && !pointsAway && (len(m.days) == 0 || !elsewhere)
}
