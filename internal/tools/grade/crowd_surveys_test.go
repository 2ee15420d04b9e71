package grade

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
)

// countedVotes counts the questions on other rooms.
type countedVotes struct {
	*offline.Rooms
	asked atomic.Int64
}

func (c *countedVotes) Votes(ctx context.Context, q *query.VotesQuestion) (*query.Votes, error) {
	c.asked.Add(1)
	return c.Rooms.Votes(ctx, q)
}

// One viewer in six has a hiccup in any ten seconds, on every relay. The last relay also fails its people in turn.
func TestACrowdsRelayIsSurveyedOnlyIfItHasMoreTroubleThanTheOthers(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const relays, viewers = 5, 240
	s := newSketch(1, 130)
	s.open(1, "fra-0", 1, 1)
	var onRelay [relays][]*extra
	for relay := range onRelay {
		onRelay[relay] = s.seat(0, fmt.Sprint("fra-", relay), viewers)
		for i, p := range onRelay[relay] {
			for at := float64(i % 60); at < 125; at += 60 {
				p.down = append(p.down, lossBout{at, at + 1, 0.3})
			}
			if relay == relays-1 {
				p.down = append(p.down, s.flaky()...)
			}
		}
	}
	ownLine, inTurn := onRelay[0][0], onRelay[relays-1][0]
	ownLine.down = []lossBout{{70, 80, 0.5}}
	rooms := &countedVotes{Rooms: offline.New(offline.Options{})}
	for _, p := range s.rooms[0] {
		if err := s.record(rooms.Rooms, s.rooms[0], p); err != nil {
			t.Fatal(err)
		}
	}
	judge := func(p *extra) []*verdict.Verdict {
		v, err := query.New(rooms, rooms.End).Verdict(t.Context(), p.room, p.name, clock.Span{From: sketchTime(60), To: sketchTime(90)}, query.Options{})
		if err != nil {
			t.Fatal(err)
		}
		return []*verdict.Verdict{v}
	}
	holdSides(t, judge(ownLine), verdict.Viewer)
	if asked := rooms.asked.Load(); asked > 0 {
		t.Errorf("a viewer's own line took %d questions on votes", asked)
	}
	if v := judge(inTurn)[0]; v.Branch != "relay-chronic" {
		t.Errorf("the relay was not surveyed: [%s] %s", v.Branch, v.Sentence)
	}
}
