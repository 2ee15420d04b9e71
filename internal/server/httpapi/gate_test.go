package httpapi

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
)

// crowd sends n requests for a room at once, each of which takes a tenth of a second, and returns their outcomes.
func crowd(g *gate, room string, n int) <-chan error {
	outcomes := make(chan error, n)
	for range n {
		go func() {
			outcomes <- g.pass(context.Background(), room, func() error {
				time.Sleep(100 * time.Millisecond)
				return nil
			})
		}()
	}
	synctest.Wait()
	return outcomes
}

func TestAStormOnTwoRoomsDoesNotStarveAThird(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newGate("tickets", admission{turns: 4, queue: 100, wait: 950 * time.Millisecond})
		storms := []<-chan error{crowd(g, "keynote", 500), crowd(g, "other keynote", 500)}
		start := time.Now()
		if err := <-crowd(g, "small", 1); err != nil || time.Since(start) > 200*time.Millisecond {
			t.Errorf("the small room got %v after %v, and should wait for one turn at most", err, time.Since(start))
		}
		served := 0
		for _, storm := range storms {
			for range 500 {
				switch err := <-storm; {
				case err == nil:
					served++
				case !apierr.Is(err, apierr.Overloaded) || !strings.Contains(err.Error(), "too many tickets"):
					t.Fatalf("got %v", err)
				}
			}
		}
		if served != 4*10-1 {
			t.Errorf("%d of the storms were served: every turn but the small room's should be used", served)
		}
		if len(g.rooms)+len(g.turns)+g.present != 0 {
			t.Errorf("the gate is not empty afterwards: %+v", g)
		}
	})
}

func TestManyStormsLeaveAPlaceForASmallRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newGate("posts", admission{turns: 20, queue: 100, wait: time.Minute})
		for lane := range 2 * queuesInAll {
			crowd(g, fmt.Sprint(lane), 500)
		}
		if err := <-crowd(g, "small", 1); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

func TestTimeLostInTheQueueIsCalledOverload(t *testing.T) {
	for queued, want := range map[time.Duration]apierr.Code{100 * time.Millisecond: apierr.Unavailable, 1200 * time.Millisecond: apierr.Overloaded} {
		bubble.Test(t, func(t *testing.T) {
			g := newGate("tickets", admission{turns: 2, queue: 1, wait: 1300 * time.Millisecond})
			leave, err := g.enter(t.Context(), "keynote")
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(queued, leave)
			ctx, cancel := context.WithTimeout(t.Context(), DefaultTicketWait)
			defer cancel()
			err = g.pass(ctx, "keynote", func() error {
				<-ctx.Done()
				return apierr.New(apierr.Unavailable, "no copy answered in time")
			})
			if !apierr.Is(err, want) {
				t.Errorf("after %v in the queue: got %v, want %s", queued, err, want)
			}
		})
	}
}

func TestAFullQueueRefusesAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newGate("exports", admission{turns: 2, queue: 1, wait: time.Second})
		for room := range 2 + queuesInAll {
			if len(crowd(g, fmt.Sprint(room), 1)) != 0 {
				t.Errorf("request %d was refused, and there is room for it", room)
			}
		}
		if len(crowd(g, "one more", 1)) != 1 {
			t.Error("the queue grew past its bound")
		}
		time.Sleep(time.Second)
	})
}
