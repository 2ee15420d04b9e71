package owner_test

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/owner"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
)

const patience = 100 * time.Millisecond

var errSlow = errors.New("some shards did not answer in time")

// busyShards take five times a ticket's patience to add up their rooms, and never give one shard's watermark in time.
type busyShards struct {
	watermark int64
	down      error        // is the gap of every answer
	seconds   atomic.Int64 // that they have been asked to add up
}

func (s *busyShards) Gather(ctx context.Context, q *query.VotesQuestion) (*owner.Gathered, error) {
	seconds := q.Wants[0].Seconds
	got := &owner.Gathered{Votes: query.Votes{Evidence: []relayvote.Evidence{{Watermark: s.watermark}}}, Slowest: []uint32{0}}
	s.seconds.Add(int64(seconds.Len()))
	switch open := q.Until == 0 || s.watermark < q.Until; {
	case seconds.Len() == 0:
	case open && !q.Whole:
		sleep.For(ctx, patience)
		got.Gap = errSlow
	default:
		sleep.For(ctx, 5*patience)
		total := relayvote.Tally{Room: relayvote.TotalID("r"), First: seconds.First, Counts: make([]relayvote.Counts, seconds.Len())}
		for i := range total.Counts {
			total.Counts[i][relayvote.Fine] = 1
		}
		got.Evidence[0].Tallies, got.Gap = []relayvote.Tally{total}, cmp.Or(s.down, ctx.Err())
	}
	return got, nil
}

func (*busyShards) Watermark(context.Context, uint32, string) (int64, bool, error) {
	return 0, false, errSlow
}

// The clock is virtual. A thousand tickets come in 10 s, each on 32 of the same 96 seconds. Open ones take two rounds every 3 s.
func TestAStormSharesTotalsThatTakeLongerThanATicketWaits(t *testing.T) {
	const first, span, asked, until = 1600, 96, 32, 2_000_000
	for name, test := range map[string]struct{ until, watermark, gatherings int64 }{
		"the room is open": {0, 0, 8}, "the relays are open": {until, 0, 8}, "all is settled": {until, until, 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			shards := &busyShards{watermark: test.watermark}
			keeper := owner.NewKeeper(shards, time.Now)
			var asking sync.WaitGroup
			var gaps atomic.Int64
			for i := range int64(1000) {
				time.Sleep(10 * time.Millisecond)
				from := first + i*37%(span-asked)
				want := relayvote.Want{Relay: relayvote.AllRelays, About: "r", Seconds: relayvote.Seconds{First: from, Next: from + asked}}
				asking.Go(func() {
					got, err := keeper.Answer(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{want}, Until: test.until}, new(notice.Board))
					if err != nil || got.Gap != nil {
						gaps.Add(1)
					} else if sum := relayvote.AddUp(got.Evidence[0].Tallies, want.Seconds); len(sum) != 1 || sum[0].Total() != asked {
						t.Errorf("%s: ticket %d has no gap, and the totals %v", name, i, sum)
					}
				})
			}
			asking.Wait()
			time.Sleep(time.Minute) // for the last gathering to end
			if got := shards.seconds.Load(); got > test.gatherings*span || gaps.Load() > 70 {
				t.Errorf("%s: the shards added up %d seconds, and %d tickets had a gap", name, got, gaps.Load())
			}
		})
	}
}

func TestTotalsThatLackAShardAreSharedWithTheirGapAndNeverSettle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shards := &busyShards{watermark: 2_000_000, down: errSlow}
		keeper := owner.NewKeeper(shards, time.Now)
		q := &query.VotesQuestion{Wants: []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: relayvote.Seconds{First: 1600, Next: 1616}}}}
		expect := func(what string, gap error, totals int, seconds int64) {
			got, err := keeper.Answer(t.Context(), q, new(notice.Board))
			synctest.Wait()
			if err != nil || !errors.Is(got.Gap, gap) || len(got.Evidence[0].Tallies) != totals || shards.seconds.Load() != seconds {
				t.Errorf("%s got %+v and %v, and the shards have added up %d seconds", what, got, err, shards.seconds.Load())
			}
		}
		expect("the first ticket", errSlow, 0, 32)
		time.Sleep(time.Second)
		expect("the second", errSlow, 1, 32)
		shards.down, q.Until = nil, shards.watermark
		expect("one that can be final, once the shard is back,", nil, 1, 48)
	})
}

func TestARenewalTakesOneRoundAndKeepsNobodyWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shards := new(busyShards)
		keeper := owner.NewKeeper(shards, time.Now)
		q := &query.VotesQuestion{Wants: []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: relayvote.Seconds{First: 1600, Next: 1616}}}}
		_, _ = keeper.Answer(t.Context(), q, new(notice.Board))
		before := int64(2 * 16)
		for range 5 {
			time.Sleep(3200 * time.Millisecond)
			asked := time.Now()
			got, err := keeper.Answer(t.Context(), q, new(notice.Board))
			synctest.Wait()
			if added := shards.seconds.Load() - before; err != nil || got.Gap != nil || time.Since(asked) > 0 || added != 16 {
				t.Errorf("a ticket got %+v and %v after %v, and the shards added up %d seconds", got, err, time.Since(asked), added)
			}
			before += 16
		}
		time.Sleep(time.Minute) // for the last gathering to end
	})
}

func TestAnAnswerSaysHowOldItsOpenPagesAre(t *testing.T) {
	now := time.Unix(1700, 0)
	keeper := owner.NewKeeper(new(poolingShards), func() time.Time { return now })
	q := &query.VotesQuestion{Wants: []relayvote.Want{{Relay: "r", Seconds: relayvote.Seconds{First: 1600, Next: 1616}}}}
	for _, want := range []int64{0, 2000, 0, 2000} {
		if got, err := keeper.Answer(t.Context(), q, new(notice.Board)); err != nil || got.Age != want {
			t.Errorf("got %+v and %v, want an age of %d ms", got, err, want)
		}
		now = now.Add(2 * time.Second)
	}
}

// poolingShards note which relays each gathering kept out of its pool.
type poolingShards struct {
	busyShards
	apart [][]string
}

func (s *poolingShards) Gather(_ context.Context, q *query.VotesQuestion) (*owner.Gathered, error) {
	s.apart = append(s.apart, slices.Compact(slices.Sorted(slices.Values(q.Apart))))
	return &owner.Gathered{Votes: query.Votes{Evidence: make([]relayvote.Evidence, 1)}, Slowest: []uint32{0}}, nil
}

func TestAPoolServesOnlyTheRelaysThatItKeepsApart(t *testing.T) {
	shards, now := new(poolingShards), time.Unix(1700, 0)
	keeper := owner.NewKeeper(shards, func() time.Time { return now })
	keeper.Spawn = func(work func()) { work() }
	ask := func(about string, pooled, incident bool) {
		want := relayvote.Want{Relay: relayvote.AllRelays, About: about, Seconds: relayvote.Seconds{First: 1600, Next: 1616}}
		if _, err := keeper.Answer(t.Context(), &query.VotesQuestion{Wants: []relayvote.Want{want}, Pooled: pooled, Incident: incident}, new(notice.Board)); err != nil {
			t.Fatal(err)
		}
	}
	for _, about := range []string{"a", "b", "a", "b"} {
		ask(about, true, false)
		ask(about, true, true)
	}
	ask("a", false, false)
	now = now.Add(2 * time.Minute)
	ask("c", true, false)
	if want := [][]string{{"a"}, {"a", "b"}, nil, {"c"}}; !reflect.DeepEqual(shards.apart, want) {
		t.Errorf("the gatherings kept %v apart, want %v", shards.apart, want)
	}
}
