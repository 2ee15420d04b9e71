package ticketparse

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// otherZone returns why the time may have been read off a clock elsewhere, and what it would then mean.
func (t *Times) otherZone(m *message, p *Person, roster []string, stays []clock.Span, read Span) (why string, offers []Span) {
	in := func(zones []Zone) []Span {
		there := t.options[0]
		there.ownZone, there.zones = false, zones
		return t.elsewhere(&there, stays, read)
	}
	local := func(z Zone) bool { return sameClock(t.zones[z], read) }
	if word := t.source.changesZone(m); word != "" {
		return fmt.Sprintf("%q may change the time zone", word), append([]Span{read}, in(everyZone)...)
	}
	var signs []sign
	for _, s := range t.signs {
		word := m.token(s.word)
		// "EST (US)" says the same twice.
		if word.room || word.name && within(keyOf(s.typed), roster) || !t.options[0].ownZone && slices.ContainsFunc(s.zones, local) {
			continue
		}
		// "Ohio here" stands as a name would, but is nobody's in the room.
		if word.name {
			s.loose, s.passing = true, true
		}
		signs = append(signs, s)
	}
	// "New York" says which of the zones of +1 is the writer's.
	located := slices.ContainsFunc(signs, func(s sign) bool { return !s.passing && len(s.zones) == 1 && local(s.zones[0]) })
	for _, s := range signs {
		if other := in(s.zones); len(other) > 0 && (!located || !slices.ContainsFunc(s.zones, local)) {
			return fmt.Sprintf("The time may be that of %s", s.typed), append([]Span{read}, other...)
		}
	}
	if len(m.hints) > 0 || !t.options[0].offAnyClock() || slices.ContainsFunc(signs, func(s sign) bool { return !s.loose && (s.zones != nil || slices.ContainsFunc(s.usual, local)) }) {
		return "", nil
	}
	var anywhere string
	if i := slices.IndexFunc(signs, func(s sign) bool { return s.zones == nil && !slices.ContainsFunc(s.usual, local) }); i >= 0 {
		anywhere = signs[i].typed
	} else if anywhere = t.source.unknownTown(m, p, &t.options[0], signs); anywhere == "" {
		return "", nil
	}
	other := in(everyZone)
	if len(other) == 0 {
		return "", nil
	}
	distance := func(s Span) int64 { return max(s.From-read.From, read.From-s.From) }
	slices.SortStableFunc(other, func(a, b Span) int { return int(distance(a) - distance(b)) })
	return fmt.Sprintf("%q may be in another time zone", anywhere), append([]Span{read}, other...)
}

// regions are words that make one place or zone into another: New Mexico, Mountain View, East European.
var regions = strings.Fields("north south east west northern southern eastern western central new city view coast state baja indo asia africa europe aus")

func isRegion(t *token) bool { return slices.Contains(regions, t.key) }

// besideZone reports whether no more than "here in" parts the token at i from a zone in its sentence.
func (m *message) besideZone(i int) bool {
	first := m.phraseStart(i, func(t *token) bool { return !t.zone && (t.is(in, here, timeWord) || t.key == "the") })
	return m.token(first-1).zone && m.token(first).pause <= comma || m.token(i+1).zone && m.token(i+1).pause <= space
}

// changesZone returns a word beside a zone that may make it another: "CET +1", "Jersey City time", "London, Ontario".
// A known place is weighed as a sign instead. known is the message once its names and room are marked.
func (m *message) changesZone(known *message) string {
	for i := range m.tokens {
		t := &m.tokens[i]
		if t.used || t.signature || known.tokens[i].name || known.tokens[i].room || !m.besideZone(i) {
			continue
		}
		place, _ := m.countryOrPlaceFrom(i)
		strange := t.unknown() && !everyday(t.key) && !m.foreign && place == nil &&
			(capital(t.text) || !m.cased && (t.pause <= space || !m.next(i+1).is(trouble)))
		shifts := t.key == "plus" || strings.Trim(t.text, "+0123456789") == "" && (t.text[0] == '+' || len(t.text) <= 2 && (m.token(i-1).zone && t.pause <= dash || m.token(i+1).zone))
		if strange || shifts || isRegion(t) && (place == nil || m.token(i+1).zone) {
			return t.text
		}
	}
	return ""
}

// offAnyClock reports whether a time depends on a zone that the text does not give.
func (o *option) offAnyClock() bool { return o.ownZone && !o.relative && o.instant == 0 }

// everyZone has the whole hours, and India's half.
var everyZone = func() []Zone {
	zones := fixedZone(true, 5, 30)
	for hours := -10; hours <= 13; hours++ {
		zones = append(zones, fixedZone(hours > 0, max(hours, -hours), 0)...)
	}
	return zones
}()

// sameClock reports whether a zone's clocks show the time as it was read.
func sameClock(zone *time.Location, read Span) bool {
	at := time.UnixMilli(read.From)
	_, there := at.In(zone).Zone()
	_, here := at.In(read.Zone).Zone()
	return there == here
}
