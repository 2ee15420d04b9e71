package ticketparse

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// A time that is misread is mostly a little off, or right but for its day. The functions here say where to look for the one that was meant.

const (
	// daysAround is how far from a reading its person's stays are searched, in pieces of pieceSearched ms.
	daysAround, pieceSearched = 7, 10 * minute
	// dayOff is the error in the time of day, in ms, that is as likely as an error of one day.
	dayOff = 20 * minute
)

// StaysIn returns when the person was in a room, as far as the ticket has looked.
func (rs *Readings) StaysIn(room string) (stays []clock.Span) {
	for _, stay := range rs.presence {
		if stay.Room == room {
			stays = append(stays, stay.Span.Span)
		}
	}
	return stays
}

// LikeliestParts returns so many ms of some stays: those likeliest to be meant if the span that was read is not. They are in order.
func LikeliestParts(stays []clock.Span, read clock.Span, budget int64) []clock.Span {
	var pieces []clock.Span
	for _, stay := range merge(stays) {
		stay = stay.Intersect(read.Widen(daysAround*oneDay, daysAround*oneDay))
		for from := stay.From; from < stay.To; from += pieceSearched {
			pieces = append(pieces, clock.Span{From: from, To: min(from+pieceSearched, stay.To)})
		}
	}
	LikeliestFirst(pieces, read)
	for i, piece := range pieces {
		if budget -= piece.Length(); budget < 0 {
			return merge(pieces[:i])
		}
	}
	return merge(pieces)
}

// LikeliestFirst sorts some spans by how easily each is mistaken for the one that was read.
func LikeliestFirst(spans []clock.Span, read clock.Span) {
	unlikeness := func(s clock.Span) int64 {
		apart := (s.From + s.To - read.From - read.To) / 2
		apart = max(apart, -apart)
		days := (apart + oneDay/2) / oneDay
		return days*dayOff + max(apart-days*oneDay, days*oneDay-apart)
	}
	slices.SortStableFunc(spans, func(a, b clock.Span) int { return cmp.Compare(unlikeness(a), unlikeness(b)) })
}

// EpisodeInWords returns when an episode began, and how long it lasted.
func EpisodeInWords(episode clock.Span, zone *time.Location) string {
	seconds := max(1, (episode.Length()+500)/1000)
	return fmt.Sprintf("%s for %d s", time.UnixMilli(episode.From).In(zone).Format("Mon 2 Jan 15:04:05"), seconds)
}
