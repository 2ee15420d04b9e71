package ticketparse

import (
	"fmt"
	"slices"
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
	signs := slices.DeleteFunc(slices.Clone(t.signs), func(s sign) bool {
		return m.token(s.word).name || m.token(s.word).room
	})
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
