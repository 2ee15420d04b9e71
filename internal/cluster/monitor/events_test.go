package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lib/bubble"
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
		c := newCourier(&monitor{Config: Config{Deliver: func(_ context.Context, e *incident.Event) error {
			at := time.Since(began)
			time.Sleep(10 * time.Millisecond)
			err := answer(e.ID, at)
			mu.Lock()
			defer mu.Unlock()
			if posted = append(posted, at); err == nil {
				delivered[e.ID] = at
			}
			return err
		}}})
		var waiting []shard.PendingEvent
		for i := range events {
			id := fmt.Sprint(i)
			waiting = append(waiting, shard.PendingEvent{Key: []byte(id), Event: incident.Event{ID: id, At: began.Add(time.Duration(i) * gap).UnixMilli(), Incident: incident.Incident{ID: id}}})
		}
		for ; len(waiting) > 0; time.Sleep(roundEvery) {
			reviews := make([]command.Review, 1)
			now := time.Now().UnixMilli()
			listed := slices.DeleteFunc(slices.Clone(waiting[:min(len(waiting), 128)]), func(e shard.PendingEvent) bool { return e.At > now })
			c.step(t.Context(), []*shard.Pulse{{Now: now, Events: listed}}, reviews)
			for _, key := range reviews[0].Delivered {
				waiting = slices.DeleteFunc(waiting, func(e shard.PendingEvent) bool { return e.ID == string(key) })
			}
		}
		c.running.Wait()
	})
	return delivered, posted
}

func TestEventsOutlastAReceiverThatIsDownOvernight(t *testing.T) {
	delivered, _ := deliverAll(t, 3, 0, func(_ string, at time.Duration) error {
		if at < 14*time.Hour {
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
	if last := slices.Max(posted); last < 23*time.Hour || last > shard.EventLife*time.Millisecond {
		t.Errorf("the last attempt was after %v", last)
	}
}

func TestAnEventThatIsRefusedWhileOthersAreTakenIsGivenUpSooner(t *testing.T) {
	// For three hours a new event comes each minute, and all are taken but the first.
	const events = 180
	var last time.Duration
	delivered, _ := deliverAll(t, events, time.Minute, func(id string, at time.Duration) error {
		if id != "0" {
			return nil
		}
		last = at
		return errRefused
	})
	if last < 45*time.Minute || last > 100*time.Minute || len(delivered) != events-1 {
		t.Errorf("the last attempt was after %v, and %d others were delivered", last, len(delivered))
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

func TestAQuickReceiverGetsABacklogInOneRound(t *testing.T) {
	if delivered, posted := deliverAll(t, 128, 0, func(string, time.Duration) error { return nil }); len(delivered) != 128 || slices.Max(posted) >= roundEvery {
		t.Errorf("%d were delivered, the last after %v", len(delivered), slices.Max(posted))
	}
}
