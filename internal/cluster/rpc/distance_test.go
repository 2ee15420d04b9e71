package rpc

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

func TestARoundTripIsTheLeastOfTheLastEchoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		c := &Client{distances: distances{peers: map[string]distance{}}}
		for _, step := range []struct {
			what, addr     string
			after, took    time.Duration
			echoes         int
			want, farthest time.Duration
		}{
			{"a peer in the same site", "a", 0, 2 * ms, 1, 0, 0},
			{"a pause", "a", 0, 900 * ms, echoesKept - 1, 0, 0},
			{"a longer route", "a", 0, 250 * ms, 1, 250 * ms, 250 * ms},
			{"a nearer peer", "b", 0, 80 * ms, 1, 80 * ms, 250 * ms},
			{"a jammed link", "a", 0, time.Minute, echoesKept, longestRoundTrip, longestRoundTrip},
			{"its end", "a", 0, 250 * ms, 1, 250 * ms, 250 * ms},
			{"the far peer's leaving", "b", forgetAfter, 80 * ms, 1, 80 * ms, 80 * ms},
		} {
			time.Sleep(step.after)
			for range step.echoes {
				c.distances.note(step.addr, step.took, false)
			}
			if got := c.RoundTrip(step.addr); got != step.want || c.Farthest() != step.farthest {
				t.Errorf("after %s the round trip is %v, and the farthest %v", step.what, got, c.Farthest())
			}
		}
	})
}

// The echo is dated a second back, as if it had waited so long for a core. Replies come in order, so it is back before the call.
func TestAShortageOfCPUAtEitherEndIsNotTakenForDistance(t *testing.T) {
	for _, starved := range []string{"neither", "caller", "peer"} {
		self, peer := listen(t, oldSecret), listen(t, oldSecret)
		self.SetStarved(starved == "caller")
		peer.SetStarved(starved == "peer")
		c := client(t, ClientConfig{Local: self})
		l := c.link(linkKey{peer.Addr(), direct, Small})
		must(l.call(t.Context(), kindCall, "echo", nil))
		c.distances.note(peer.Addr(), time.Millisecond, false)
		var farthest time.Duration
		for range 5 * echoesKept {
			l.echoSent.Store(new(time.Now().Add(-time.Second)))
			l.out.signal(kindEcho, 0)
			must(l.call(t.Context(), kindCall, "echo", nil))
			farthest = max(farthest, c.Farthest())
		}
		if (farthest > 0) != (starved == "neither") {
			t.Errorf("with %s starved, the round trip came to %v", starved, farthest)
		}
	}
}

func TestAStarvedPeerIsStillFoundToBeFarOrNearer(t *testing.T) {
	c := &Client{distances: distances{peers: map[string]distance{}}}
	for _, took := range []time.Duration{250 * time.Millisecond, 80 * time.Millisecond} {
		c.distances.note("a", took, true)
		if got := c.RoundTrip("a"); got != took {
			t.Errorf("after an echo of %v the round trip is %v", took, got)
		}
	}
}

// One-way messages go over a connection even to the process itself. Replies come in order, so an echo would be back before the second call.
// The first is queued before the connection is made, and so may be ahead of the echo.
func TestAProcessMeasuresNoDistanceToItself(t *testing.T) {
	self, other := listen(t, oldSecret), listen(t, oldSecret)
	c := client(t, ClientConfig{Local: self})
	for _, s := range []*Server{self, other} {
		for range 2 {
			must(c.link(linkKey{s.Addr(), direct, Small}).call(t.Context(), kindCall, "echo", nil))
		}
		if echoes := c.distances.to(s.Addr()).echoes; (len(echoes) == 0) != (s == self) {
			t.Errorf("the echoes are %v where the peer is the process itself: %t", echoes, s == self)
		}
	}
}
