package waking

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

// hall is a board, and a gateway with all of a lane. The last session is its only sender.
type hall struct {
	*Board
	gateway      *Sleepers
	sessions     []Sleeper
	woken, calls int
	heard        uint64
}

var lane = LaneOf(7, 99)

func newHall(size int) *hall {
	h := &hall{Board: NewBoard(someLanes{size: size}), gateway: NewSleepers(), sessions: make([]Sleeper, size)}
	for slot := range uint32(size) {
		h.gateway.Join(&h.sessions[slot], lane, slot, func() { h.woken++ })
	}
	h.gateway.Sends(&h.sessions[size-1])
	return h
}

// awake lets the gateway hear what the board has, and returns the slots that are awake.
func (h *hall) awake() (slots []int) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	answer, _ := h.await(ended, &h.heard)
	h.heard, h.calls = answer.Cursor, h.calls+len(answer.Calls)
	for _, c := range answer.Calls {
		h.gateway.hear(c, time.Now())
	}
	for slot := range h.sessions {
		if h.gateway.Awake(&h.sessions[slot], time.Now()) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func TestOnlyThoseAreWokenWhomAVerdictNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		size, alarms int
		tickets      []uint32
		want         int
		among        []int
	}{
		"a quiet room":                   {12, 0, nil, 0, nil},
		"one in trouble in a small room": {12, 1, nil, 12, nil},
		"a shared fault in a webinar":    {256, 20, nil, 256, nil},
		"a few in trouble in a keynote":  {8000, 160, nil, 1, []int{7999}},
		"a shared fault in a keynote":    {8000, 800, nil, 251, []int{0, 32, 7968, 7999}},
		"a ticket on a small room":       {20, 0, []uint32{3}, 20, nil},
		"tickets on a keynote":           {8000, 0, []uint32{5, 4000, 7999}, 3, []int{5, 4000, 7999}},
	} {
		bubble.Test(t, func(t *testing.T) {
			h := newHall(c.size)
			for range c.alarms {
				h.gateway.Alarm(&h.sessions[0])
			}
			h.alarm(h.gateway.takeAlarms())
			for _, slot := range c.tickets {
				h.Asked(lane.shard(), lane.id(), c.size, slot)
			}
			got := h.awake()
			if len(got) != c.want || h.woken != c.want || slices.ContainsFunc(c.among, func(slot int) bool { return !slices.Contains(got, slot) }) {
				t.Errorf("%s: %d were woken and %v are awake, want %d with %v", name, h.woken, got, c.want, c.among)
			}
			time.Sleep(callLasts)
			if got := h.awake(); len(got) > 0 {
				t.Errorf("%s: afterwards %v are awake", name, got)
			}
		})
	}
}

func TestAPersonWhoIsAskedAboutAgainAndAgainStaysAwakeOnFewCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHall(100)
		for n := range 6000 {
			h.Asked(lane.shard(), lane.id(), 100, 42)
			if got := h.awake(); !slices.Equal(got, []int{42}) {
				t.Fatalf("after %d tickets %v are awake", n, got)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if h.calls > int(time.Minute/renewAfter)+1 || h.woken > 1 {
			t.Errorf("a minute's tickets made %d calls, and woke somebody %d times", h.calls, h.woken)
		}
	})
}

func TestOnlyANewFaultIsToldAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHall(12)
		h.awake()
		waitAfter := func(event func()) time.Duration {
			time.AfterFunc(time.Second, event)
			began := time.Now()
			answer, _ := h.await(t.Context(), &h.heard)
			h.heard = answer.Cursor
			return time.Since(began) - time.Second
		}
		if waited := waitAfter(func() { h.alarm(alarms{lane: 1}) }); waited != 0 {
			t.Errorf("an alarm was told after %v", waited)
		}
		if waited := waitAfter(func() { h.Asked(1, 2, 12, 0) }); waited != unhurried {
			t.Errorf("a ticket was told after %v", waited)
		}
		if waited := waitAfter(func() {}); waited != longestWait-time.Second {
			t.Errorf("with nothing to tell, the board answered after %v", waited)
		}
	})
}

func TestASessionThatATicketWaitsForIsToldAtOnceAndAwaitedUntilItDelivers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHall(300)
		h.awake()
		h.Asked(lane.shard(), lane.id(), 300, 200)
		time.AfterFunc(time.Millisecond, func() { h.Awaited(lane.shard(), lane.id(), 200) })
		began := time.Now()
		if _, _ = h.await(t.Context(), &h.heard); time.Since(began) != time.Millisecond {
			t.Errorf("it was told after %v", time.Since(began))
		}
		gateway, now := h.gateway, time.Now()
		if got := h.awake(); !slices.Equal(got, []int{200}) || !gateway.AnyAwaited(now) || len(gateway.Hurry()) == 0 {
			t.Errorf("%v are awake, and awaited is %t", got, gateway.AnyAwaited(now))
		}
		if gateway.Delivers(&h.sessions[201], now) || !gateway.Delivers(&h.sessions[200], now) || gateway.AnyAwaited(now) {
			t.Error("its own message alone must end the wait")
		}
		h.Awaited(lane.shard(), lane.id(), 7)
		h.awake()
		if time.Sleep(awaitedFor); gateway.AnyAwaited(time.Now()) {
			t.Error("a silent session is awaited for good")
		}
	})
}

func TestThoseWhoHaveLeftAreForgotten(t *testing.T) {
	s, all, woken := NewSleepers(), make([]Sleeper, 5), [5]bool{}
	for i := range all {
		s.Join(&all[i], lane, uint32(i), func() { woken[i] = true })
	}
	for _, i := range []int{0, 2, 4} {
		s.Leave(&all[i])
	}
	now := time.Now()
	s.hear(call{Lane: lane, Whom: witnesses, N: 1}, now)
	if woken != [5]bool{1: true, 3: true} {
		t.Errorf("woken: %v", woken)
	}
	s.Leave(&all[1])
	s.Leave(&all[3])
	if s.inUse() {
		t.Errorf("%d lanes are kept", len(s.lanes))
	}
}
