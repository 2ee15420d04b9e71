package ticketparse

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// Lengths of time in ms.
const (
	minute = 60_000
	day    = 24 * 60 * minute
	// margin is how far from the minute that they name people's trouble may lie.
	margin = 2 * minute
)

// When is the time that a ticket gives. Which day it means can depend on when the person was in the room.
type When struct {
	// Zone is a time zone that the text itself names, or nil.
	Zone *Zone

	typed string

	// Either a time before now: the minute that was ago, or all the time since.
	relative bool
	ago      time.Duration
	since    bool

	// Or a time of day, in minutes from midnight. "8:14" has a second meaning, for when the first finds nobody.
	minutes []int
	lasts   int // the further minutes of a range

	// With a time of day, at most one of these.
	dates   []date // two if day and month can be read either way round
	daysAgo *int
	weekday *time.Weekday
}

// Zone is an IANA name or, if Offset is set or the name is UTC, a fixed offset.
type Zone struct {
	Name   string
	Offset int // seconds east of UTC
}

type date struct{ year, month, day int } // year 0 is the latest that fits

// Likely returns what w means for someone who has been in the room for the last day, or an empty span.
func (w *When) Likely(now time.Time) clock.Span {
	if spans := w.spans([]clock.Span{{From: now.UnixMilli() - day, To: now.UnixMilli()}}, now); len(spans) > 0 {
		return spans[0]
	}
	return clock.Span{}
}

// spans returns the times that w can mean for someone who was in the room during the stays.
// More than one is an ambiguity. The ticket's time zone is now's.
func (w *When) spans(stays []clock.Span, now time.Time) []clock.Span {
	absent := func(span clock.Span) bool { return !slices.ContainsFunc(stays, span.Overlaps) }
	if w.relative {
		then := now.Add(-w.ago).Truncate(time.Minute).UnixMilli()
		span := around(then, 0)
		if w.since {
			span = clock.Span{From: then, To: now.Truncate(time.Minute).UnixMilli() + minute}
			span.From = max(span.From, span.To-60*minute)
		}
		return slices.DeleteFunc([]clock.Span{span}, absent)
	}
	days := w.days(stays, now)
	for _, minutes := range w.minutes {
		var found []clock.Span
		for _, d := range days {
			for _, at := range instants(d, minutes, now.Location()) {
				if span := around(at, w.lasts); !absent(span) {
					found = append(found, span)
				}
			}
			if len(found) > 0 && w.dates == nil {
				break
			}
		}
		if len(found) > 0 {
			return found
		}
	}
	return nil
}

func around(at int64, lasts int) clock.Span {
	if lasts > 0 {
		return clock.Span{From: at, To: at + int64(min(lasts+1, 60))*minute}
	}
	return clock.Span{From: at - margin, To: at + minute + margin}
}

// middle is the inverse of around.
func (w *When) middle(span clock.Span, now time.Time) time.Time {
	return time.UnixMilli(span.From - around(0, w.lasts).From).In(now.Location())
}

// days returns the calendar days that w can mean, latest first, each as its midnight in UTC.
func (w *When) days(stays []clock.Span, now time.Time) (days []time.Time) {
	today := calendarDay(now)
	if w.daysAgo != nil {
		return []time.Time{today.AddDate(0, 0, -*w.daysAgo)}
	}
	for _, d := range w.dates {
		at := time.Date(cmp.Or(d.year, today.Year()), time.Month(d.month), d.day, 0, 0, 0, 0, time.UTC)
		if d.year == 0 && at.After(today.AddDate(0, 0, 1)) {
			at = time.Date(today.Year()-1, time.Month(d.month), d.day, 0, 0, 0, 0, time.UTC)
		}
		if at.Day() == d.day {
			days = append(days, at)
		}
	}
	if w.dates != nil {
		return days
	}
	for _, stay := range stays {
		first := calendarDay(time.UnixMilli(stay.From).In(now.Location())).AddDate(0, 0, -1)
		last := calendarDay(time.UnixMilli(stay.To + margin).In(now.Location()))
		// A stay of over a week holds every weekday and time, so its earlier days are never the latest.
		for back := range 9 {
			if d := last.AddDate(0, 0, -back); !d.Before(first) && (w.weekday == nil || d.Weekday() == *w.weekday) {
				days = append(days, d)
			}
		}
	}
	slices.SortFunc(days, func(a, b time.Time) int { return b.Compare(a) })
	return slices.CompactFunc(days, time.Time.Equal)
}

func calendarDay(t time.Time) time.Time {
	year, month, d := t.Date()
	return time.Date(year, month, d, 0, 0, 0, 0, time.UTC)
}

// instants returns when the zone's clocks showed a time on a day: never if summer time skipped it, twice if its end repeated it.
func instants(midnight time.Time, minutes int, zone *time.Location) (found []int64) {
	shown := midnight.UnixMilli() + int64(minutes)*minute
	for _, near := range [...]int64{shown - day, shown + day} {
		_, offset := time.UnixMilli(near).In(zone).Zone()
		at := shown - int64(offset)*1000
		if _, then := time.UnixMilli(at).In(zone).Zone(); then == offset && !slices.Contains(found, at) {
			found = append(found, at)
		}
	}
	return found
}
