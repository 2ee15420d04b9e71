package rules

import (
	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// What the query service and the timeline need of package episode, so that they know only one door.
type (
	// Room is a room's reports.
	Room = episode.Room
	// Question is all that one round asks of it.
	Question = episode.Question
	// Answer is what its lanes say.
	Answer = episode.Answer
	// Loss is a stretch of one stream that a person lost all or part of.
	Loss = episode.Loss
	// Lead is some viewers who seem to have lost alike.
	Lead = episode.Lead
)

// Heeding returns the room with a deadline. A judgement of it fails with late's error, soon after late first gives one.
func Heeding(room Room, late func() error) Room { return episode.Heeding(room, late) }

// Reads returns the report ends that a judgement of the span may read.
func Reads(span clock.Span) clock.Span { return episode.Reads(span) }

// AudienceGrid is the grid that a search of the span for shared episodes asks for.
func AudienceGrid(span clock.Span) window.Grid { return episode.AudienceGrid(span) }

// MayHoldSurge reports whether a step of so many seconds may hold one in which a shared episode shows.
func MayHoldSurge(c window.Cell, seconds int64) bool { return episode.MayHoldSpike(c, seconds) }
