package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
)

// horizons is a gateway's registrations, and the timekeepers of the two shards that it tells.
type horizons struct {
	*testing.T
	*ingest.Registrations

	mu       sync.Mutex
	keepers  [2]watermark.Timekeeper
	cut      bool // from the second
	commands int
	// rooms counts the rooms in all of those, and delay is how long the second shard takes to answer.
	rooms int
	delay atomic.Int64
}

func (h *horizons) Shards() int { return len(h.keepers) }

func (h *horizons) ProposeNow(ctx context.Context, shard uint32, entry []byte) ([]byte, error) {
	return h.Propose(ctx, shard, entry)
}

func (h *horizons) Propose(ctx context.Context, shard uint32, entry []byte) ([]byte, error) {
	defer sleep.For(ctx, time.Duration(int64(shard)*h.delay.Load()))
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cut && shard == 1 {
		return nil, errors.New("no route")
	}
	var await command.Await
	err := cborenc.Unmarshal(entry[2:], &await)
	h.keepers[shard].Await(await.Joining, await.For)
	h.commands++
	h.rooms += len(await.Joining)
	return nil, err
}

func withHorizons(t *testing.T, test func(h *horizons)) {
	bubble.Test(t, func(t *testing.T) {
		h := &horizons{T: t}
		h.Registrations = ingest.NewRegistrations(h)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { h.Tell(ctx) })
		running.Go(func() {
			for sleep.For(ctx, 250*time.Millisecond) {
				h.locked(func() {
					for i := range h.keepers {
						h.keepers[i].Apply(watermark.Tick{Now: time.Now().UnixMilli(), Serving: true})
					}
				})
			}
		})
		time.Sleep(time.Second)
		test(h)
	})
}

func (h *horizons) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

// begin starts a registration of a session that joined some time ago.
func (h *horizons) begin(room string, ago time.Duration) (joined int64, end func(refused bool)) {
	joined = time.Now().Add(-ago).UnixMilli()
	return joined, h.Begin(room, watermark.Joins{Earliest: joined, Likely: joined}, time.Now().UnixMilli(), 2*time.Minute)
}

// wantAt checks a room's horizon on both shards. With 0 the room does not wait.
func (h *horizons) wantAt(room string, want int64) {
	h.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	for shard := range h.keepers {
		logTime := h.keepers[shard].LogTime
		if got := logTime.InRoom(room).Horizon(); want == 0 && got != logTime.Horizon() || want != 0 && got != want {
			h.Errorf("on shard %d, room %q is %d ms behind", shard, room, logTime.Now-got)
		}
	}
}

func TestARegistrationThatTheGraceCoversCostsNothing(t *testing.T) {
	withHorizons(t, func(h *horizons) {
		_, end := h.begin("room", time.Second)
		time.Sleep(5 * time.Second)
		end(false)
		time.Sleep(time.Minute)
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.commands != 0 {
			h.Errorf("it took %d commands", h.commands)
		}
	})
}

func TestARoomWaitsForASlowRegistrationThatBeganAtTheEndOfTheGrace(t *testing.T) {
	withHorizons(t, func(h *horizons) {
		joined, end := h.begin("room", watermark.Grace*time.Millisecond)
		time.Sleep(time.Minute)
		h.wantAt("room", joined)
		h.wantAt("another", 0)
		end(false)
		time.Sleep(5 * time.Second)
		h.wantAt("room", 0)
	})
}

func TestARoomWaitsForTheRetryOfARefusedRegistration(t *testing.T) {
	withHorizons(t, func(h *horizons) {
		h.locked(func() { h.cut = true })
		first, end := h.begin("room", 0)
		end(true)
		time.Sleep(8 * time.Second)
		h.locked(func() { h.cut = false }) // so that shard is told late
		second, end := h.begin("room", 0)
		end(true)
		time.Sleep(21 * time.Second)
		h.wantAt("room", first)
		time.Sleep(6 * time.Second)
		h.wantAt("room", second)
		time.Sleep(7 * time.Second)
		h.wantAt("room", 0)
	})
}

func TestAFloodOfRefusalsHoldsItsOwnRoomsInFewCommands(t *testing.T) {
	const rooms, seconds = 2000, 14
	withHorizons(t, func(h *horizons) {
		joined := time.Now().UnixMilli()
		for range 4 * seconds {
			for room := range rooms {
				_, end := h.begin(fmt.Sprint(room), 0)
				end(true)
			}
			time.Sleep(250 * time.Millisecond)
		}
		h.wantAt("1999", joined)
		h.wantAt("another", 0)
		h.locked(func() {
			// Each room is told of once in two seconds, with about a hundred others.
			if most := len(h.keepers) * (seconds/2 + 1) * rooms / 80; h.commands > most {
				h.Errorf("it took %d commands, want at most %d", h.commands, most)
			}
		})
	})
}

func TestASlowShardIsToldOfEachWaitOnce(t *testing.T) {
	withHorizons(t, func(h *horizons) {
		h.delay.Store(int64(time.Second))
		const rooms = 100
		var joined [rooms]int64
		for i := range rooms {
			var end func(bool)
			joined[i], end = h.begin(fmt.Sprint("room-", i), time.Second)
			end(true)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(15 * time.Second)
		for i := range rooms {
			h.wantAt(fmt.Sprint("room-", i), joined[i])
		}
		h.locked(func() {
			if h.rooms != rooms*len(h.keepers) {
				h.Errorf("two shards were told of %d rooms %d times", rooms, h.rooms)
			}
		})
	})
}
