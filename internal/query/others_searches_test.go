package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// farSearches are rooms whose searches for cohorts take a while. While they are open, a shared one is from before any report came.
type farSearches struct {
	*offline.Rooms
	trip time.Duration
	open bool
}

func (f farSearches) FindCohorts(ctx context.Context, q query.CohortsQuestion) (*cohort.Finding, error) {
	time.Sleep(f.trip)
	if f.open && q.Shared {
		return new(cohort.Finding), nil
	}
	return f.Rooms.FindCohorts(ctx, q)
}

func (f farSearches) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	votes, err := f.Rooms.Votes(ctx, q)
	if f.open {
		leaveRelaysOpen(votes)
	}
	return votes, err
}

func TestATicketsSearchesForCohortsGoTogether(t *testing.T) {
	rooms, well := offline.New(offline.Options{}), meeting{people: 2, senders: 2, seconds: 300, noCameras: true}
	for n := range 16 {
		m, relay := well, fmt.Sprint("well-", n%2)
		if freezes := (runs{{20, 28}, {80, 88}, {140, 148}, {200, 208}, {260, 268}}); n < 8 {
			m.downlink, relay = map[int]runs{0: freezes, 1: freezes}, "failing"
		}
		m.addTo(rooms, fmt.Sprint(n), relay, func(int) string { return "AS0" })
	}
	want := orPanic(rooms.Service().Verdict(t.Context(), "0", person(0), well.span(), query.Options{}))
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		got := orPanic(query.New(farSearches{Rooms: rooms, trip: time.Second}, rooms.End).Verdict(t.Context(), "0", person(0), well.span(), query.Options{}))
		if took := time.Since(began); took != time.Second || got.Digest != want.Digest {
			t.Errorf("after %s: %s", took, got.Sentence)
		}
	})
}

func TestAProvisionalVerdictAmongFewRoomsSearchesTheLatestMarks(t *testing.T) {
	m := meeting{people: 4, senders: 1, seconds: 70, noCameras: true, uplink: map[int]runs{0: {{35, 50}}}}
	rooms := fleetOfAProvider(m, 0)
	want := orPanic(rooms.Service().Verdict(t.Context(), "0", person(1), m.span(), query.Options{}))
	got := orPanic(query.New(farSearches{Rooms: rooms, open: true}, rooms.End).Verdict(t.Context(), "0", person(1), m.span(), query.Options{}))
	if got.Digest != want.Digest {
		t.Errorf("it says %q, and the reports give %q", got.Sentence, want.Sentence)
	}
}
