package httpapi

import (
	"context"
	"net/http"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/auth"
)

func TestRefusalsKeepStepWithSavedPostsAndNoneIsHeldForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newRefusalPacer()
		prompt := func() (count int) {
			for began := time.Now(); ; count++ {
				_ = p.pace(t.Context(), func() error { return errUnsent })
				if time.Since(began) > 0 {
					if time.Since(began) != longestHold {
						t.Errorf("a refusal was held for %v", time.Since(began))
					}
					return count
				}
			}
		}
		if got := prompt(); got != refusalBurst {
			t.Errorf("a calm process refused %d at once", got)
		}
		for range 100 {
			_ = p.pace(t.Context(), func() error { return nil })
		}
		if got := prompt(); got != 10*refusalsPerTen {
			t.Errorf("after 100 posts, %d refusals went out at once", got)
		}
	})
}

func TestAFloodOfTicketsIsRefusedSlowlyButInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		refusedAfter := func(hearing time.Duration) time.Duration {
			b.cluster.onOpen = func(context.Context) error {
				time.Sleep(hearing)
				return errUnsent
			}
			came := time.Now()
			b.want(http.StatusTooManyRequests, ticketLine, b.as(auth.Agent), "")
			return time.Since(came)
		}
		if got := refusedAfter(0); got != 0 {
			t.Errorf("a calm process held a refusal for %v", got)
		}
		for range refusalBurst - 1 {
			<-b.ticketRefusals.credits
		}
		for hearing, want := range map[time.Duration]time.Duration{0: longestHold, 3 * longestHold: 3 * longestHold} {
			if got := refusedAfter(hearing); got != want {
				t.Errorf("a ticket that failed after %v was refused after %v, want %v", hearing, got, want)
			}
		}
	})
}
