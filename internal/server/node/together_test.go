package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// Tickets that come together share their calls. Each must still get its own answer, whoever is refused or gives up beside it,
// and must see a session that was registered just before it was asked.
func TestTicketsAskedTogetherGetTheAnswersOfThoseAskedAlone(t *testing.T) {
	t.Parallel()
	s := simulate(1, 24, 90*time.Second, time.Minute)
	c := start(t, 3, node.Config{LaneSize: 4, SealEvery: 300 * time.Millisecond})
	c.play(s)
	service := c.service(0)
	ask := func(ctx context.Context, n int, participant string) (v *verdict.Verdict, err error) {
		// All the nodes of this process share one queue, so the tests beside this one can fill it.
		hadATurn := within(patience, func() bool {
			v, err = service.Verdict(ctx, s.room, participant, s.span.Widen(int64(-500*n), 0), query.Options{})
			return !apierr.Is(err, apierr.Overloaded) || ctx.Err() != nil
		})
		if !hadATurn {
			t.Errorf("the ticket on %s got no turn in %v", participant, patience)
		}
		return v, err
	}
	var alone []*verdict.Verdict
	blamed := 0
	for n, session := range s.sessions {
		alone = append(alone, must(ask(c.ctx, n, session.Participant)))
		if alone[n].Culprit != "" {
			blamed++
		}
	}
	if blamed == 0 {
		t.Fatal("nobody had an episode, so little would be compared")
	}

	var asking sync.WaitGroup
	for n, session := range s.sessions {
		asking.Go(func() {
			got, err := ask(c.ctx, n, session.Participant)
			if want := alone[n]; err != nil || got.Digest != want.Digest || got.Coverage.Reports != want.Coverage.Reports {
				t.Errorf("%s: together %+v, %v\nalone %+v", session.ID, got, err, want)
			}
		})
		asking.Go(func() {
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			time.AfterFunc(rand.N(10*time.Millisecond), cancel)
			_, _ = ask(ctx, n, session.Participant)
		})
		asking.Go(func() {
			newcomer := report.Session{ID: fmt.Sprint("new-", n), Participant: fmt.Sprint("newcomer-", n)}
			_, err := c.nodes[1].Router.Registrar.Register(c.ctx, s.room, []report.Session{newcomer})
			if err == nil {
				_, err = ask(c.ctx, n, newcomer.Participant)
			}
			if err != nil {
				t.Errorf("%s: %v", newcomer.ID, err)
			}
		})
	}
	asking.Wait()
}
