package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/knownbug"
)

var errRefused = errors.New("refused")

// deliverAll plays the rounds on a shard that gets so many events, one every gap, until none is left. answer is given the time since the start.
// It returns when each event was delivered, and when each post was made.
func deliverAll(t *testing.T, events int, gap time.Duration, answer func(id string, at time.Duration) error) (delivered map[string]time.Duration, posted []time.Duration) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	delivered = map[string]time.Duration{}
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began := time.Now()
		c := newCourier(&monitor{Config: Config{Deliver: func(_ context.Context, e *incident.Event, _ func() bool) error {
			at := time.Since(began)
			time.Sleep(10 * time.Millisecond)
			err := answer(e.ID, at)
			mu.Lock()
			defer mu.Unlock()
			posted = append(posted, at)
			if err == nil {
				delivered[e.ID] = at
			}
			return err
		}}})
		var waiting []incidentstore.PendingEvent
		for i := range events {
			id := fmt.Sprint(i)
			waiting = append(waiting, incidentstore.PendingEvent{Key: []byte(id), Event: incident.Event{ID: id, At: began.Add(time.Duration(i) * gap).UnixMilli(), Incident: incident.Incident{ID: id}}})
		}
		for ; len(waiting) > 0; time.Sleep(roundEvery) {
			reviews := make([]command.Review, 1)
			now := time.Now().UnixMilli()
			resting := c.resting()
			listed := slices.DeleteFunc(slices.Clone(waiting), func(e incidentstore.PendingEvent) bool {
				_, rests := slices.BinarySearch(resting, e.ID)
				return e.At > now || rests
			})
			listed = listed[:min(len(listed), 128)]
			c.step(t.Context(), time.Now(), []*shard.Pulse{{Now: now, Events: listed}}, reviews)
			for _, key := range reviews[0].Delivered {
				waiting = slices.DeleteFunc(waiting, func(e incidentstore.PendingEvent) bool { return e.ID == string(key) })
			}
		}
		c.running.Wait()
	})
	return delivered, posted
}

func TestEventsOutlastAReceiverThatIsDownForDays(t *testing.T) {
	delivered, _ := deliverAll(t, 3, 0, func(_ string, at time.Duration) error {
		if at < 75*time.Hour {
			return errRefused
		}
		return nil
	})
	if len(delivered) != 3 {
		t.Errorf("delivered %v", delivered)
	}
}

func TestAnEventIsGivenUpBeforeItsShardForgetsIt(t *testing.T) {
	_, posted := deliverAll(t, 1, 0, func(string, time.Duration) error { return errRefused })
	if last := slices.Max(posted); last < 95*time.Hour || last > incidentstore.EventLife*time.Millisecond {
		t.Errorf("the last attempt was after %v", last)
	}
}

func TestEventsThatAreRefusedAreKeptAndHoldUpNoOthers(t *testing.T) {
	// More are refused for three hours than a shard lists at once.
	const refused, events, mended = 200, 220, 3 * time.Hour
	delivered, _ := deliverAll(t, events, time.Second, func(id string, at time.Duration) error {
		if number, _ := strconv.Atoi(id); number < refused && at < mended {
			return errRefused
		}
		return nil
	})
	if last := delivered[fmt.Sprint(events-1)]; last > 10*time.Minute || len(delivered) != events {
		t.Errorf("%d were delivered, and the newest after %v", len(delivered), last)
	}
}

func TestAPauseHoldsBackAllPosts(t *testing.T) {
	delivered, posted := deliverAll(t, 40, 0, func(_ string, at time.Duration) error {
		if at == 0 {
			return &ThrottledError{Cause: errRefused, Pause: 10 * time.Minute}
		}
		return nil
	})
	if early := slices.IndexFunc(posted, func(at time.Duration) bool { return at >= 10*time.Minute }); early != postsAtOnce || len(delivered) != 40 {
		t.Errorf("%d posts came before the pause was over, and %d were delivered", early, len(delivered))
	}
}

func TestAPauseOutlastsTheMonitorThatWasAskedForIt(t *testing.T) {
	if knownbug.Expect(t, "posts in the pause") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		posts := 0
		config := Config{Deliver: func(context.Context, *incident.Event, func() bool) error {
			posts++
			return &ThrottledError{Cause: errRefused, Pause: time.Hour}
		}}
		pulse := &shard.Pulse{Events: []incidentstore.PendingEvent{{Key: []byte("1"), Event: incident.Event{ID: "1"}}}}
		for range 2 {
			c := newCourier(&monitor{Config: config})
			c.step(t.Context(), time.Now(), []*shard.Pulse{pulse}, make([]command.Review, 1))
			c.running.Wait()
			time.Sleep(time.Minute)
		}
		if posts > 1 {
			t.Errorf("the next monitor made %d posts in the pause", posts-1)
		}
	})
}

func TestAQuickReceiverGetsABacklogInOneRound(t *testing.T) {
	if delivered, posted := deliverAll(t, 128, 0, func(string, time.Duration) error { return nil }); len(delivered) != 128 || slices.Max(posted) >= roundEvery {
		t.Errorf("%d were delivered, the last after %v", len(delivered), slices.Max(posted))
	}
}

// Whatever is still on the shard, the next monitor posts again.
func TestAnEventIsNotPostedWhileAnEarlierOneCouldBeRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var posted []string
		c := newCourier(&monitor{Config: Config{Deliver: func(_ context.Context, e *incident.Event, _ func() bool) error {
			posted = append(posted, e.ID)
			return nil
		}}})
		round := func(stall time.Duration, ids ...string) {
			asked, pulse := time.Now(), &shard.Pulse{}
			for _, id := range ids {
				pulse.Events = append(pulse.Events, incidentstore.PendingEvent{Key: []byte(id), Event: incident.Event{ID: id, Incident: incident.Incident{ID: "i"}}})
			}
			time.Sleep(stall)
			c.step(t.Context(), asked, []*shard.Pulse{pulse}, make([]command.Review, 1))
			c.running.Wait()
		}
		expect := func(when string, want ...string) {
			if !slices.Equal(posted, want) {
				t.Fatalf("%s, %v were posted", when, posted)
			}
		}
		round(10*time.Second, "opened", "ended")
		expect("after a pause in which another monitor may have posted both")
		round(0, "opened", "ended")
		round(0, "opened", "ended")
		expect("while the shard still has the first", "opened")
		round(0, "ended")
		expect("once it has gone", "opened", "ended")
	})
}
