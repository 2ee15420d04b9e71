package ticketparse

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// otherZone returns why the time may have been read off a clock elsewhere, and what it would then mean.
func (t *Times) otherZone(m *message, p *Person, stays []clock.Span, read Span) (why string, offers []Span) {
	in := func(zones []Zone) []Span {
		there := t.options[0]
		there.ownZone, there.zones = false, zones
		return t.elsewhere(&there, stays, read)
	}
	local := func(z Zone) bool { return sameClock(t.zones[z], read) }
	places := slices.DeleteFunc(slices.Clone(t.places), func(place typedZone) bool {
		word := &m.tokens[place.first]
		return !strings.ContainsAny(word.text, "@0123456789") && (word.name || word.room)
	})
	// "New York" says which of the zones of +1 is the writer's.
	located := slices.ContainsFunc(places, func(place typedZone) bool { return len(place.zones) == 1 && local(place.zones[0]) })
	for _, place := range places {
		if other := in(place.zones); len(other) > 0 && (!located || !slices.ContainsFunc(place.zones, local)) {
			return fmt.Sprintf("The time may be that of %s", m.quote(place.extent)), append([]Span{read}, other...)
		}
	}
	if o := &t.options[0]; len(places)+len(m.hints) > 0 || !o.offAnyClock() {
		return "", nil
	}
	if town := t.source.unknownTown(m, p, &t.options[0]); town != "" {
		if other := in(everyZone); len(other) > 0 {
			distance := func(s Span) int64 { return max(s.From-read.From, read.From-s.From) }
			slices.SortStableFunc(other, func(a, b Span) int { return int(distance(a) - distance(b)) })
			return fmt.Sprintf("%q may be a place in another time zone", town), append([]Span{read}, other...)
		}
	}
	return "", nil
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

// postcode is one of those that cannot be taken for another number: the American, the British and the Canadian.
var postcode = regexp.MustCompile(`(?i)^(?:[A-Z]{2} \d{5}(?:-\d{4})?|[A-Z]{1,2}\d[A-Z\d]? \d[A-Z][A-Z\d])$`)

// unknownTown returns a word that stands where an address has its town: below the person's name, as a field of its own or before a postcode.
// No list holds every town, so a firm's name of one word is taken for one too. known is the message once its names and room are marked.
func (m *message) unknownTown(known *message, p *Person, o *option) string {
	own, signed := strings.Fields(keyOf(p.Name)), false
	oneLine := !slices.ContainsFunc(m.tokens[1:], func(t token) bool { return t.pause == newLine })
	for i := range m.tokens {
		t, follows := &m.tokens[i], m.next(i+1)
		if slices.Contains(own, t.key) {
			signed = i >= o.end
			continue
		}
		// The first line of a signature is a name, in whatever form.
		signed = signed || t.signature && t.pause == newLine && m.token(i-1).signature
		signed = signed && !t.is(trouble, postscript)
		if signed && (!m.cased || !small(t.text)) && postcode.MatchString(t.text+" "+follows.text) {
			return t.text + " " + follows.text
		}
		if !t.unknown() || everyday(t.key) || known.tokens[i].room || m.cased && small(t.text) || len(t.key) < 3 || strings.ContainsAny(t.text, "./") || t.labels {
			continue
		}
		compass := slices.Contains([]string{"north", "south", "east", "west"}, m.prev(i).key)
		field := (t.pause > space && t.pause != colon || compass || oneLine && i == len(m.tokens)-1) && (follows.text == "" || hasDigit(follows.text) && !isNumber(follows.text))
		if signed && field || follows.key == "office" || t.pause == colon && m.prev(i).is(addressLabel) {
			return t.text
		}
	}
	return ""
}
