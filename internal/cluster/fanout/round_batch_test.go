package fanout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
)

// numbered returns a round on a room of a million whose question has a number, and which needs the log up to an index.
func numbered(number int, after uint64) *round {
	return &round{request: askRequest{
		ID: "keynote", Room: command.Room{Lanes: 123}, Shards: []shardRef{{After: after}},
		Questions: []*scan.Question{{Late: &clock.Span{To: int64(number)}}},
	}}
}

// echoing returns batches whose nodes take some time, and answer each question with its number. It counts the batches that they finish.
func echoing(took time.Duration, finished *atomic.Int32) *batches {
	b := newBatches()
	b.send = func(ctx context.Context, r *round, _ func(explain)) (all []heard, _ error) {
		if !sleep.For(ctx, took) {
			return nil, ctx.Err()
		}
		for _, q := range r.request.Questions {
			all = append(all, heard{laneReplies: laneReplies{Answer: scan.Answer{Late: int(q.Late.To)}}, Seen: map[uint32]uint64{0: r.request.Shards[0].After}})
		}
		finished.Add(1)
		return all, nil
	}
	return b
}

func TestBatchesDoNotGrowWithTheTicketsAndAreFewerWhenNodesAreSlow(t *testing.T) {
	inASecond := func(rounds int, took time.Duration) int32 {
		var finished atomic.Int32
		bubble.Test(t, func(t *testing.T) {
			b := echoing(took, &finished)
			var asking sync.WaitGroup
			for n := range rounds {
				asking.Go(func() {
					after := uint64(1 + n*7919%1000)
					if got, err := b.ask(t.Context(), numbered(n, after)); err != nil || got.Answer.Late != n || got.Seen[0] < after {
						t.Errorf("round %d, which needs index %d, got %+v, %v", n, after, got, err)
					}
				})
				time.Sleep(time.Second / time.Duration(rounds))
			}
			asking.Wait()
			synctest.Wait()
			if len(b.lines) != 0 {
				t.Error("the room's line outlived its rounds")
			}
		})
		return finished.Load()
	}
	few, many, slow := inASecond(500, 10*time.Millisecond), inASecond(2000, 10*time.Millisecond), inASecond(2000, 200*time.Millisecond)
	if few > 200 || many > few+few/10 || slow > many/3 {
		t.Errorf("500 rounds took %d batches, 2,000 took %d, and on slow nodes %d", few, many, slow)
	}
}

func TestAStormsFirstRoundsShareOneCensusForEachTick(t *testing.T) {
	var finished atomic.Int32
	bubble.Test(t, func(t *testing.T) {
		b := echoing(5*time.Millisecond, &finished)
		var asking sync.WaitGroup
		for n := range 1000 {
			asking.Go(func() {
				first, began := numbered(n, uint64(1+n)), time.Now()
				first.request.Questions[0].Coverage = new(scan.CoverageQuestion)
				got, err := b.ask(t.Context(), first)
				if took := time.Since(began); err != nil || got.Seen[0] <= uint64(n) || took > censusTick+5*time.Millisecond {
					t.Errorf("round %d got %+v, %v after %v", n, got, err, took)
				}
			})
			time.Sleep(time.Millisecond)
		}
		asking.Wait()
	})
	if most := int32(time.Second/censusTick) + 1; finished.Load() > most {
		t.Errorf("a second's first rounds took %d censuses", finished.Load())
	}
}

func TestAKeynotesProbesNeverLeaveWithACensusForItsCopies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBatches()
		b.send = func(_ context.Context, r *round, _ func(explain)) ([]heard, error) {
			time.Sleep(10 * time.Millisecond)
			return slices.Repeat([]heard{{order: r.order}}, len(r.request.Questions)), nil
		}
		var asking sync.WaitGroup
		for n := range 100 {
			r, want := numbered(n, 1), "a follower"
			r.router, r.request.Room = new(Router), command.Room{Lanes: 5, Panel: []int{1}}
			if n%2 == 0 {
				r.request.Questions[0].Windows, want = new(window.Query), "the leader"
			}
			r.order = map[uint32][]string{0: {want}}
			asking.Go(func() {
				if got, err := b.ask(t.Context(), r); err != nil || got.order[0][0] != want {
					t.Errorf("round %d, which is for %s, got %+v, %v", n, want, got, err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		asking.Wait()
	})
}

func TestATicketWaitsForNoJurorsRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := echoing(time.Millisecond, new(atomic.Int32))
		var jury sync.WaitGroup
		for n := range 8 {
			jury.Go(func() { _, _ = b.ask(t.Context(), numbered(n, 1)) })
		}
		synctest.Wait()
		began := time.Now()
		_, err := b.ask(OnDearRounds(t.Context(), func() {}), numbered(8, 1))
		if took := time.Since(began); err != nil || took != time.Millisecond {
			t.Errorf("a round of 1 ms took %v: %v", took, err)
		}
		jury.Wait()
	})
}

func TestALoneTicketWaitsForNoBatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, began := echoing(time.Millisecond, new(atomic.Int32)), time.Now()
		for n := range 5 {
			_, _ = b.ask(t.Context(), numbered(n, 1))
		}
		if took := time.Since(began); took != 5*time.Millisecond {
			t.Errorf("five rounds of 1 ms took %v", took)
		}
	})
}

func TestABatchStopsOnlyOnceAllItsTicketsHaveGivenUp(t *testing.T) {
	for patience, want := range map[time.Duration]int32{time.Minute: 1, 500 * time.Millisecond: 0, time.Millisecond: 0} {
		bubble.Test(t, func(t *testing.T) {
			var finished atomic.Int32
			b := echoing(time.Second, &finished)
			// The first leaves at once, and the others share the next batch.
			for _, patience := range []time.Duration{100 * time.Millisecond, time.Millisecond, patience} {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				go func() {
					if _, err := b.ask(ctx, numbered(0, 1)); errors.Is(err, context.DeadlineExceeded) != (patience < time.Second) {
						t.Errorf("a ticket that waits for %v got %v", patience, err)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(time.Minute)
			if finished.Load() != want {
				t.Errorf("when the last ticket waits for %v, %d batches were finished", patience, finished.Load())
			}
		})
	}
}

func TestARoundThatNeedsABarrierSharesNoBatchWithOneThatDoesNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := echoing(time.Second, new(atomic.Int32))
		var asking sync.WaitGroup
		for n := range 10 {
			asking.Go(func() {
				if got, err := b.ask(t.Context(), numbered(n, uint64(n%2))); err != nil || got.Seen[0] != uint64(n%2) {
					t.Errorf("round %d got %+v, %v", n, got, err)
				}
			})
		}
		asking.Wait()
	})
}

func TestOnlyACopyThatIsOutOfOrderFailsAWholeBatch(t *testing.T) {
	for failure, shared := range map[error]bool{
		errInArchive: false, scan.ErrManyNames: false, apierr.New(apierr.Internal, "a panic"): false, apierr.New(apierr.Unavailable, "damage"): true,
	} {
		both := tour{
			askRequest: &askRequest{Batch: true, Questions: []*scan.Question{{}, {}}},
			visits:     []*visit{{questions: []int{0, 1}}, {questions: []int{0, 1}}}, response: askResponse{Replies: make([]laneReplies, 2)},
		}
		err := both.run(t.Context(), func(_ context.Context, _ *visit, sums []*shard.Sum) error {
			sums[0].Err = failure
			sums[1].Answer.Merge(&scan.Answer{Lanes: 1})
			return nil
		})
		got := both.response.Replies
		if errors.Is(err, failure) != shared || !shared && (!got[0].Alone || got[1].Alone || got[1].Answer.Lanes != 2) {
			t.Errorf("%v: the batch got %+v, %v", failure, got, err)
		}
	}
}
