// Package query answers support agents: it turns a ticket into rounds of
// questions to a room's lanes, and says how far the answer can be trusted.
//
// The cluster and diagnose differ only in their Rooms.
package query

import (
	"cmp"
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// Rooms is where the reports are.
type Rooms interface {
	// Open is the read barrier: the room's answers include all that was acknowledged before it.
	// For a room that does not exist, it or the first Ask gives apierr.UnknownRoom.
	Open(ctx context.Context, room string) (Room, error)
}

// Room is one room's lanes.
type Room interface {
	// Ask returns the merged answer of every lane, or an error.
	// It must not change the question. Several calls may run together.
	Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error)
}

// Service answers questions about rooms. No answer depends on an earlier one. It is safe for concurrent use.
// The errors that a caller can act on are refusals.
type Service struct {
	rooms     Rooms
	relays    Relays    // may be nil
	incidents Incidents // likewise
	cohorts   Cohorts   // likewise
	now       func() time.Time
	// stages has, by room, the senders whose reports recent tickets needed.
	stages    *lru.Cache[string, []string]
	timelines sharing[timelineKey, timeline.Timeline]
	counts    countMemo
	juries    *Juries // may be nil
	// crowded has the rooms in which the last search for a crowd of namesakes has found one.
	crowded *lru.Cache[string, struct{}]
}

// New returns a query service. Now is what "yesterday" and "5 minutes ago" count from.
func New(rooms Rooms, now func() time.Time) *Service {
	stages, _ := lru.New[string, []string](stagedRooms) // fails only for a size of zero
	crowded, _ := lru.New[string, struct{}](stagedRooms)
	relays, _ := rooms.(Relays)
	incidents, _ := rooms.(Incidents)
	cohorts, _ := rooms.(Cohorts)
	return &Service{
		rooms: rooms, cohorts: cohorts, relays: relays, incidents: incidents, now: now,
		stages: stages, crowded: crowded,
	}
}

// Options adjust a verdict.
type Options struct {
	// AllWitnesses lists every witness, not just the first hundred.
	AllWitnesses bool
	// Participant and Room are whom and which room a free-text ticket is about, whatever its text says.
	Participant, Room string
	// Culprit chooses among episodes that no span sets apart. The verdict is on the worst that blames this one, if any does.
	Culprit string
	// Complaints are what the verdict answers. Free text is read for them, unless they are set.
	Complaints verdict.ComplaintList `cbor:",omitempty"`
	// At is when a free-text ticket was written, in Unix ms, or 0 for now.
	At int64
}

func (d *Service) open(ctx context.Context, room string) (Room, error) {
	if err := checkID("room", room); err != nil {
		return nil, err
	}
	return d.openBounded(ctx, room)
}

func checkID(field, id string) error {
	if err := report.CheckID(field, id); err != nil {
		return apierr.New(apierr.Invalid, "%v", err)
	}
	return nil
}

// MaxSpan is the longest span of a verdict, in ms.
const MaxSpan = 3_600_000

func checkSpan(span clock.Span, limit int64) error {
	if err := cmp.Or(CheckTime("from", span.From), CheckTime("to", span.To)); err != nil {
		return err
	}
	switch {
	case span.Empty():
		return apierr.New(apierr.Invalid, "from must be before to")
	case span.Length() > limit:
		return apierr.New(apierr.Invalid, "the span is %s long; the limit is %d minutes", time.Duration(min(span.Length(), 1<<43))*time.Millisecond, limit/60_000)
	}
	return nil
}

// checkKept refuses to answer from what retention has left of a span.
func checkKept(answer *scan.Answer, reads clock.Span) error {
	return checkExpiry(answer.Expired, reads)
}

func checkExpiry(expired int64, reads clock.Span) error {
	if expired > max(reads.From, 0) {
		return apierr.New(apierr.Expired, "That time has expired, in whole or in part: this room's reports are kept from %s.",
			time.UnixMilli(expired).UTC().Format("2006-01-02 15:04:05 UTC"))
	}
	return nil
}

// shownWatermark turns the watermark of a room that is closed for good, as a recording's are, into a time.
func (d *Service) shownWatermark(watermark, passed int64) int64 {
	if watermark >= report.MaxTime {
		return max(d.now().UnixMilli(), passed)
	}
	return max(watermark, 0)
}

func unknownParticipant(room, participant string) error {
	return apierr.New(apierr.UnknownParticipant, "Room %s has no participant %q.", room, participant)
}
