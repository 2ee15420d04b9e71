package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/server/auth"
)

// slowSignIns is a cluster in which a sign-in's own shard is down, so that others must answer for it.
type slowSignIns struct{ *fake }

func (slowSignIns) SignedOut(context.Context, string) (bool, error) {
	time.Sleep(500 * time.Millisecond)
	return false, nil
}

func TestTheCheckOfASignInCountsTowardsItsTicketsWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newRig(t)
		cookie, _, _ := strings.Cut(b.want(http.StatusOK, "POST /auth/session", "", `{"key": "`+b.as(auth.Agent)+`"}`).Header().Get("Set-Cookie"), ";")
		b.Rooms = slowSignIns{b.cluster}
		b.cluster.onOpen = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		start := time.Now()
		b.want(http.StatusServiceUnavailable, ticketLine, "", "", "Cookie", cookie)
		if waited := time.Since(start); waited != DefaultTicketWait {
			t.Errorf("it was refused after %v", waited)
		}
	})
}
