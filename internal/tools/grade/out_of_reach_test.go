package grade

import (
	"context"
	"errors"
	"testing"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/internal/tools/sim/world"
)

// outOfReach is rooms whose relays' votes cannot be read.
type outOfReach struct{ query.Rooms }

func (outOfReach) Votes(_ context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	return &query.Votes{Evidence: make([]relayvote.Evidence, len(q.Wants)), Gap: errors.New("out of reach")}, nil
}

// A sender's lost packets convict its uplink if its relay has no other rooms, but not if those are only out of reach.
func TestOtherRoomsThatAreOutOfReachConvictNobodyElse(t *testing.T) {
	t.Parallel()
	m, err := mix.New(mix.Config{Seed: 6110, Start: scenario.DefaultStart, Length: mixLength, Seats: mixSeats, Keynote: mixKeynote, Wide: true, Relays: mixRelays})
	if err != nil {
		t.Fatal(err)
	}
	const now = scenario.DefaultStart + 50_000
	r := replayOf(m)
	if err := r.untilInParallel(now); err != nil {
		t.Fatal(err)
	}
	service, asked := query.New(outOfReach{r.Rooms}, r.End), 0
	for n := range int64(1000) {
		ticket := m.Ticket(n, world.Span{To: now - mixLiveLag})
		answer, graded := ticket.Truth()
		if !graded || answer.Side != string(verdict.Relay) {
			continue
		}
		asked++
		v, err := service.Verdict(t.Context(), ticket.Room, ticket.Participant, clock.Span{From: ticket.From, To: ticket.To}, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if v.Culprit != "" && !right(&truth.Truth{Also: ticket.Guilty()}, v) {
			t.Errorf("room %s, %s (%s): %s", ticket.Room, ticket.Participant, v.Branch, v.Sentence)
		}
	}
	if asked == 0 {
		t.Error("no ticket was about a relay")
	}
}
